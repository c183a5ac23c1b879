package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wire"
)

type answer struct {
	from  cluster.NodeID
	reply []byte
	err   error
}

// poll is what one Get has heard so far.
type poll struct {
	limit   int
	unheard []cluster.Node
	// heard has, for each key, the copy of its set that each answer gave. They are encoded, and sound.
	heard [][][]byte
	// A node that may lack entries, such as one back with an old disk, answers but is not synced (I8).
	answered, synced int
	// wanted are the nodes that are waited for while they are healthy, even once there is a quorum.
	wanted  []cluster.Node
	began   time.Time
	hedges  int
	failed  []cluster.NodeID
	failure error
}

// Get implements Store.
func (c *Client) Get(ctx context.Context, key Key, limit int) ([]Entry, error) {
	p := c.placer.current()
	return c.get(ctx, p, []Key{key}, limit, c.selfFirst(p, key.encode()), nil)
}

// GetTagged implements Store.
func (c *Client) GetTagged(ctx context.Context, width Width, limit int, keys ...Key) ([]Entry, error) {
	p, first := c.placer.current(), keys[0].encode()
	var wanted []cluster.Node
	if width == FromAll {
		wanted = p.ranking(partitionOf(first))
	}
	return c.get(ctx, p, keys, limit, c.candidates(p, first), wanted)
}

// get asks nodes in order, until a quorum of them that are synced have answered.
func (c *Client) get(ctx context.Context, p *placement, keys []Key, limit int, unasked, wanted []cluster.Node) ([]Entry, error) {
	if err := budget.Work(ctx, len(keys)*budget.ReadBytes); err != nil {
		return nil, err
	}
	asked := getRequest{limit: uint64(max(limit, 0))}
	for _, key := range keys {
		asked.keys = append(asked.keys, key.encode())
	}
	asked.roster = p.roster(partitionOf(asked.keys[0]))
	req, quorum := message.Encode(asked.fields), p.quorum()

	tries := rpc.NewTries[answer](len(unasked), c.gets.HedgeAfter(), timeouts.Stretched(timeouts.IndexCall), errSlow)
	defer tries.Stop()
	answers := tries.Answers
	poll := poll{limit: max(limit, 0), unheard: slices.Clone(unasked), heard: make([][][]byte, len(keys)), wanted: wanted, began: tries.Began}
	for !c.enough(&poll, quorum) {
		width := max(quorum+poll.hedges, len(wanted))
		for len(unasked) > 0 && poll.synced+len(poll.unheard)-len(unasked) < width {
			id := unasked[0].ID
			c.calls.Start(unasked[0].Addr, methodGet, req, func(reply []byte, err error) {
				answers <- answer{id, reply, err}
			})
			unasked = unasked[1:]
		}
		switch a, overdue, err := tries.Next(ctx); {
		case errors.Is(err, errSlow) && poll.answered > 0:
			return poll.members(keys, quorum), poll.shortfall()
		case err != nil:
			return nil, err
		case overdue:
			if c.mayHedge(&poll, quorum, len(unasked)) {
				poll.hedges++
			}
		default:
			poll.note(a)
		}
	}
	c.gets.Observe(time.Since(poll.began))
	if keys[0].Kind.needsQuorum() && poll.synced < quorum {
		c.askThroughOthers(ctx, &poll, p.owners(partitionOf(asked.keys[0])), req, quorum)
	}
	if poll.answered == 0 {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(poll.failure, errNoNodes))
	}
	if keys[0].Kind.needsQuorum() && poll.synced < quorum {
		// A push would take a missing entry for proof that no ref has the commit.
		return poll.members(keys, quorum), poll.shortfall()
	}
	return poll.members(keys, quorum), nil
}

// shortfall is the error of a poll that has no quorum.
func (p *poll) shortfall() error {
	if p.synced > 0 {
		return ErrMinority
	}
	return ErrIncomplete
}

// askThroughOthers tries to make up a quorum from the owners that seem down, since only the links to them may be.
func (c *Client) askThroughOthers(ctx context.Context, p *poll, owners []cluster.Node, req []byte, quorum int) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Failover)
	defer cancel()
	answers, awaited := make(chan answer, len(owners)), 0
	for _, owner := range owners {
		hasAnswered := !hasNode(p.unheard, owner.ID) && !slices.Contains(p.failed, owner.ID)
		if !hasAnswered && c.down(owner) {
			awaited++
			go func() {
				reply, err := c.detour.Relay(ctx, owner.Addr, methodGet, req)
				answers <- answer{owner.ID, reply, err}
			}()
		}
	}
	for ; awaited > 0 && p.synced < quorum; awaited-- {
		p.note(<-answers)
	}
}

// members returns the live members of each set in turn.
func (p *poll) members(keys []Key, quorum int) (all []Entry) {
	for i, copies := range p.heard {
		least := 0
		if keys[i].Kind.tagged() {
			least = quorum
		}
		set := union(copies, least)
		if p.answered > 1 { // One node's answer is a set already.
			set = merge(set)
		}
		set = live(set, min(p.limit, keys[i].Kind.maxMembers()), clock.Earliest())
		for j := range set {
			set[j].Key = keys[i]
		}
		if i == 0 {
			all = set
		} else {
			all = append(all, set...)
		}
	}
	return all
}

// union returns the entries of some copies of a set, in order and once each, and gives Async to those that are in
// fewer than least. Each copy is in order already, and most are the same, so it passes through them side by side.
func union(copies [][]byte, least int) []Entry {
	var cursors []cursor
	longest := 0
	for _, encoded := range copies {
		if i := slices.IndexFunc(cursors, func(c cursor) bool { return bytes.Equal(c.encoded, encoded) }); i >= 0 {
			cursors[i].copies++
		} else if len(encoded) > 0 {
			rest := wire.NewReader(encoded)
			cursors = append(cursors, cursor{encoded: encoded, copies: 1, head: readEntry(rest), rest: rest})
			longest = max(longest, len(encoded))
		}
	}
	set := slices.Grow([]Entry(nil), longest/usualEntryBytes)
	for len(cursors) > 0 {
		next, found := cursors[0].head, 0
		for i := 1; i < len(cursors); i++ {
			if latestFirst(cursors[i].head, next) < 0 {
				next = cursors[i].head
			}
		}
		for i := len(cursors) - 1; i >= 0; i-- {
			c := &cursors[i]
			if latestFirst(c.head, next) != 0 {
				continue
			}
			found += c.copies
			if c.rest.More() {
				c.head = readEntry(c.rest)
			} else {
				cursors = slices.Delete(cursors, i, i+1)
			}
		}
		if found < least {
			next.Consistency = Async
		}
		set = append(set, next)
	}
	return set
}

// cursor is a place in an encoded set, of which so many copies were heard.
type cursor struct {
	encoded []byte
	copies  int
	head    Entry
	rest    *wire.Reader
}

// decode fails unless the answer has so many sound sets.
func (a answer) decode(sets int) (reply getReply, _ error) {
	err := cmp.Or(a.err, message.Decode(a.reply, reply.fields))
	malformed := func(encoded []byte) bool { return !isSound(encoded) }
	if err == nil && (len(reply.sets) != sets || slices.ContainsFunc(reply.sets, malformed)) {
		err = message.ErrMalformed
	}
	return reply, err
}

func (p *poll) note(a answer) {
	p.unheard = slices.DeleteFunc(p.unheard, func(n cluster.Node) bool { return n.ID == a.from })
	reply, err := a.decode(len(p.heard))
	if err != nil {
		p.failed, p.failure = append(p.failed, a.from), err
		return
	}
	for i, encoded := range reply.sets {
		p.heard[i] = append(p.heard[i], encoded)
	}
	p.answered++
	if reply.synced {
		p.synced++
	}
}

// mayHedge reports whether an overdue read should ask another node. Fallback replicas have nothing to add while the owners are only
// busy, and every late read would ask them all.
func (c *Client) mayHedge(p *poll, quorum, unasked int) bool {
	ownerLeft := quorum+p.hedges < c.placer.current().replicas
	awaitsTheDead := slices.ContainsFunc(p.unheard[:len(p.unheard)-unasked], c.down)
	return ownerLeft || awaitsTheDead || time.Since(p.began) >= timeouts.IndexSlow
}

func (c *Client) enough(p *poll, quorum int) bool {
	awaited := func(n cluster.Node) bool { return slices.Contains(p.unheard, n) && !c.unhealthy(n) }
	alive := func(n cluster.Node) bool { return !c.down(n) }
	awaitsQuorum := p.answered < quorum && time.Since(p.began) < timeouts.IndexDown
	switch {
	case len(p.unheard) == 0:
		return true
	case p.synced >= quorum:
		return !slices.ContainsFunc(p.wanted, awaited) || time.Since(p.began) >= timeouts.IndexSlow
	case p.answered == 0 || awaitsQuorum:
		return false
	}
	return time.Since(p.began) >= timeouts.IndexSlow || !slices.ContainsFunc(p.unheard, alive)
}

// selfFirst is candidates, with this node ahead of the other owners.
func (c *Client) selfFirst(p *placement, key []byte) []cluster.Node {
	nodes := c.candidates(p, key)
	i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.ID == c.self })
	if i > 0 && p.owns(c.self, partitionOf(key)) {
		return slices.Concat(nodes[i:i+1], nodes[:i], nodes[i+1:])
	}
	return nodes
}
