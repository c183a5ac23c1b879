package shards

import (
	"context"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// methodTerms asks a node for the term of each shard that it serves. replica_barrier.go says why.
const methodTerms rpc.Method = "refs.terms"

type termsReply []memberTerm

func (r *termsReply) fields(c *message.Codec) {
	message.List(c, 1, (*[]memberTerm)(r), (*memberTerm).fields)
}

func (s *Server) serveTerms(context.Context, []byte) ([]byte, error) {
	var reply termsReply
	for r := range s.replicas.Range {
		reply = append(reply, r.(*replica).currentTerm())
	}
	return message.Encode(reply.fields), nil
}

// termsWaiter is sent a node's terms, or none if the call fails. It must have room for them.
type termsWaiter chan<- []memberTerm

func (termsWaiter) weight() int { return 1 }

// askTerms has the terms of the node at addr sent to a waiter. All who wait for one node share a call,
// whatever their shards, and that call begins after the last of them arrived.
func (c *Client) askTerms(addr string, waiter termsWaiter) {
	calls, ok := c.termCalls.Load(addr)
	if !ok {
		calls, _ = c.termCalls.LoadOrStore(addr, &batcher[termsWaiter]{
			lanes: overlapLanes, maxWaiting: maxReaders, maxWeight: maxReaders,
			start: func(waiters []termsWaiter, done func()) { c.callForTerms(addr, waiters, done) },
		})
	}
	if !calls.(*batcher[termsWaiter]).add(waiter) {
		waiter <- nil
	}
}

func (c *Client) callForTerms(addr string, waiters []termsWaiter, done func()) {
	c.calls.Start(addr, methodTerms, nil, func(encoded []byte, err error) {
		var reply termsReply
		if err != nil || message.Decode(encoded, reply.fields) != nil {
			reply = nil
		}
		done()
		for _, waiter := range waiters {
			waiter <- reply
		}
	})
}

// termPoll collects terms from a shard's followers, for one claim.
type termPoll struct {
	shard   *shard
	heard   []memberTerm
	answers chan []memberTerm
	pending int
	// first is the shard's firstFollower when the poll began.
	first uint32
	// spare are the followers that have not been asked.
	spare []string
}

// pollTerms asks as many followers as are needed, or returns nil if too few are alive. A node asks
// the same ones until they disappoint it, and slow ones last: ReadIndex would wait for those too.
func (s *shard) pollTerms(followers []string, need int) *termPoll {
	p := &termPoll{shard: s, answers: make(chan []memberTerm, len(followers)), first: s.firstFollower.Load()}
	local := s.local.Load()
	var slow []string
	for i := range followers {
		switch addr := followers[(int(p.first)+i)%len(followers)]; {
		case local != nil && addr == local.addr():
			p.heard = append(p.heard, local.currentTerm())
		case s.client.calls.Healthy(addr):
			p.spare = append(p.spare, addr)
		case s.client.calls.Alive(addr):
			slow = append(slow, addr)
		}
	}
	p.spare = append(p.spare, slow...)
	need = max(need-len(p.heard), 0)
	if need > len(p.spare) {
		return nil
	}
	p.ask(need)
	return p
}

func (p *termPoll) ask(count int) {
	for _, addr := range p.spare[:count] {
		p.shard.client.askTerms(addr, p.answers)
	}
	p.spare, p.pending = p.spare[count:], p.pending+count
}

// confirms waits until the terms bear out a claim, or it is clear that they will not do so soon. If those
// that were asked are late, it asks the rest.
func (p *termPoll) confirms(ctx context.Context, cl leaderClaim) bool {
	timing, began := &p.shard.client.termTiming, time.Now()
	confirmed := p.await(ctx, cl, timing.HedgeAfter())
	if !confirmed && !cl.outdatedBy(p.heard) && ctx.Err() == nil {
		p.shard.firstFollower.CompareAndSwap(p.first, p.first+1)
		p.ask(len(p.spare))
		confirmed = p.await(ctx, cl, timing.HedgeAfter())
	}
	timing.Observe(time.Since(began))
	return confirmed
}

func (p *termPoll) await(ctx context.Context, cl leaderClaim, limit time.Duration) bool {
	var timeout <-chan time.Time
	for ; !cl.confirmedBy(p.heard); p.pending-- {
		if p.pending == 0 {
			return false
		}
		if timeout == nil && len(p.answers) == 0 {
			timeout = time.After(limit)
		}
		select {
		case terms := <-p.answers:
			p.heard = append(p.heard, terms...)
		case <-timeout:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// pollFollowers begins a poll for a claim that the member at leader is about to be asked for. The catalog
// only suggests whom to ask.
func (s *shard) pollFollowers(leader string) *termPoll {
	state := s.client.catalog.State()
	members := state.Shards[s.id].Members
	addrs := make([]string, len(members))
	for i, id := range members {
		addrs[i] = state.Nodes[id].Addr
	}
	return s.pollTerms(slices.DeleteFunc(addrs, func(addr string) bool { return addr == leader }), len(members)/2)
}
