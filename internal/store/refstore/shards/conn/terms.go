package conn

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/trace"
)

// MaxReaders bounds the calls that wait for one shard (I7).
const MaxReaders = 1 << 15

// pollsPerFollower is how long a node stays with a follower, on average. If it stayed for good, each pause of one follower would
// leave every node with the other.
const pollsPerFollower = 128

// Rest is the least time between one node's unhurried calls to another, if so many nodes send them. Together they send it about
// 1,250 a second at most.
func Rest(senders int) time.Duration {
	return min(800*time.Microsecond*time.Duration(senders), 20*time.Millisecond)
}

// termsWaiter is sent a node's terms, or none if the call fails. It must have room for them.
type termsWaiter chan<- []proto.MemberTerm

func (termsWaiter) Weight() int { return 1 }

// AskTerms has the terms of the node at addr sent to a waiter. All who wait for one node share a call,
// whatever their shards, and that call begins after the last of them arrived.
func (p *Pool) AskTerms(addr string, rest time.Duration, waiter termsWaiter) {
	calls, ok := p.termCalls.Load(addr)
	if !ok {
		calls, _ = p.termCalls.LoadOrStore(addr, &batch.Batcher[termsWaiter]{
			MaxInFlight: batch.PipelineDepth, MaxWaiting: MaxReaders, MaxWeight: MaxReaders,
			Start: func(waiters []termsWaiter, done func()) { p.callForTerms(addr, waiters, done) },
		})
	}
	if !calls.(*batch.Batcher[termsWaiter]).AddUnhurried(waiter, rest) {
		waiter <- nil
	}
}

func (p *Pool) callForTerms(addr string, waiters []termsWaiter, done func()) {
	p.Calls.Start(addr, proto.MethodTerms, nil, func(encoded []byte, err error) {
		var reply proto.TermsReply
		if err != nil || message.Decode(encoded, reply.Fields) != nil {
			reply = nil
		} else {
			p.Allowance.Earn()
		}
		done()
		for _, waiter := range waiters {
			waiter <- reply
		}
	})
}

// TermPoll collects terms from a shard's followers, for one claim.
type TermPoll struct {
	shard   *Shard
	heard   []proto.MemberTerm
	answers chan []proto.MemberTerm
	pending int
	// first is the shard's firstFollower when the poll began.
	first uint32
	// followers are in the order in which to ask them, and so many have been asked.
	followers []string
	asked     int
	// rest is how long after the last call for terms the poll may wait to share the next.
	rest time.Duration

	// These are the memory of heard and followers, in a shard of the usual size.
	heardRoom     [4]proto.MemberTerm
	followersRoom [2]string
}

// PollTerms asks as many followers as are needed, or returns nil if too few are alive. A node asks
// the same ones for a while, or until they disappoint it, and slow ones last: ReadIndex would wait for those too.
func (s *Shard) PollTerms(followers []string, need int, rest time.Duration) *TermPoll {
	if rand.N(pollsPerFollower) == 0 {
		s.firstFollower.Add(1)
	}
	p := &TermPoll{shard: s, answers: make(chan []proto.MemberTerm, len(followers)), first: s.firstFollower.Load(), rest: rest}
	p.heard, p.followers = p.heardRoom[:0], p.followersRoom[:0]
	local := s.Local()
	var slow []string
	for i := range followers {
		switch addr := followers[(int(p.first)+i)%len(followers)]; {
		case local != nil && addr == local.Addr():
			p.heard = append(p.heard, local.CurrentTerm())
		case s.Pool.Calls.Healthy(addr):
			p.followers = append(p.followers, addr)
		case s.Pool.Calls.Alive(addr):
			slow = append(slow, addr)
		}
	}
	p.followers = append(p.followers, slow...)
	need = max(need-len(p.heard), 0)
	if need > len(p.followers) {
		return nil
	}
	p.ask(need)
	return p
}

func (p *TermPoll) ask(count int) {
	for _, addr := range p.followers[p.asked:][:count] {
		p.shard.Pool.AskTerms(addr, p.rest, p.answers)
	}
	p.asked, p.pending = p.asked+count, p.pending+count
}

// Confirms waits until the terms bear out a claim, or it is clear that they will not do so soon. If those
// that were asked are late, it asks the rest. Those get longer: when all are late the cluster is busy, and to give up is to
// do the whole read again. Both steps are second attempts.
func (p *TermPoll) Confirms(ctx context.Context, cl proto.LeaderClaim) bool {
	timing, began := &p.shard.Pool.termTiming, time.Now()
	defer trace.Of(ctx).Stage("terms", began)
	confirmed := p.await(ctx, cl, p.rest+timing.HedgeAfter())
	for hasAskedAll := false; !confirmed && !cl.OutdatedBy(p.heard) && ctx.Err() == nil; {
		limit := timeouts.Stall
		if p.mayAskAgain() {
			if hasAskedAll {
				break
			}
			p.shard.firstFollower.CompareAndSwap(p.first, p.first+1)
			p.ask(len(p.followers) - p.asked)
			hasAskedAll, limit = true, p.rest+timeouts.Failover
		}
		confirmed = p.await(ctx, cl, limit)
	}
	if p.rest == 0 {
		timing.Observe(time.Since(began))
	}
	return confirmed
}

// mayAskAgain is true if no follower is awaited or one is at fault, and otherwise goes by the node's allowance.
func (p *TermPoll) mayAskAgain() bool {
	pool := p.shard.Pool
	isAtFault := func(addr string) bool { return !pool.Calls.Healthy(addr) }
	return p.pending == 0 || slices.ContainsFunc(p.followers[:p.asked], isAtFault) || pool.Allowance.Spend(1)
}

func (p *TermPoll) await(ctx context.Context, cl proto.LeaderClaim, limit time.Duration) bool {
	var timeout <-chan time.Time
	for ; !cl.ConfirmedBy(p.heard); p.pending-- {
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

// PollFollowers begins a poll for a claim that the member at leader is about to be asked for. The catalog
// only suggests whom to ask.
func (s *Shard) PollFollowers(leader string) *TermPoll {
	state := s.Pool.Catalog.State()
	members := state.Shards[s.ID].Members
	followers := make([]string, 0, 4)
	for _, id := range members {
		if addr := state.Nodes[id].Addr; addr != leader {
			followers = append(followers, addr)
		}
	}
	return s.PollTerms(followers, len(members)/2, 0)
}
