package index

import (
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
	"coppice.dev/coppice/internal/support/timeouts"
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
	// sets has what was heard of each key.
	sets [][]Entry
	// A node that may lack entries, such as one back with an old disk, answers but is not synced (I8).
	answered, synced int
	// wanted are the nodes that are waited for while they are healthy, even once there is a quorum.
	wanted []cluster.Node
	// missing are those of them that have given no answer.
	missing []cluster.Node
	// wide is the largest wide quorum that a synced node has vouched for.
	wide int
	// patient is set for a view, whose reader waits for a node that is only slow.
	patient bool
	began   time.Time
	hedges  int
	failure error
}

// Get implements Store.
func (c *Client) Get(ctx context.Context, key Key, limit int) ([]Entry, error) {
	p := c.placer.current()
	return c.get(ctx, []Key{key}, limit, c.selfFirst(p, key.encode()), p.quorum(), nil)
}

// GetTagged implements Store.
func (c *Client) GetTagged(ctx context.Context, width Width, limit int, keys ...Key) ([]Entry, error) {
	p, first := c.placer.current(), keys[0].encode()
	var wanted []cluster.Node
	if width == FromAll {
		wanted = p.ranking(partitionOf(first))
	}
	return c.get(ctx, keys, limit, c.candidates(p, first), p.quorum(), wanted)
}

// get asks nodes in order, until a quorum of them that are synced have answered.
func (c *Client) get(
	ctx context.Context, keys []Key, limit int, unasked []cluster.Node, quorum int, wanted []cluster.Node,
) ([]Entry, error) {
	asked := getRequest{limit: uint64(max(limit, 0))}
	for _, key := range keys {
		asked.keys = append(asked.keys, key.encode())
	}
	req := message.Encode(asked.fields)

	tries := rpc.NewTries[answer](len(unasked), c.gets.HedgeAfter(), timeouts.IndexCall, errSlow)
	defer tries.Stop()
	answers := tries.Answers
	poll := poll{limit: max(limit, 0), unheard: slices.Clone(unasked), sets: make([][]Entry, len(keys)), wanted: wanted, began: tries.Began}
	poll.missing, poll.patient = slices.Clone(wanted), keys[0].Kind == KindView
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
			return poll.members(keys, quorum), ErrIncomplete
		case err != nil:
			return nil, err
		case overdue:
			poll.hedges++
		default:
			poll.note(a)
		}
	}
	c.gets.Observe(time.Since(poll.began))
	if poll.answered == 0 {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(poll.failure, errNoNodes))
	}
	if kind := keys[0].Kind; (kind == KindRoot || kind == KindBoundary || kind == KindFork || kind.tagged()) && poll.synced < quorum {
		// A push would take a missing entry for proof that no ref has the commit, and a listing would leave out a ref.
		return poll.members(keys, quorum), ErrIncomplete
	}
	if c.placer.current().couldBeWideQuorum(poll.missing, poll.wide) {
		return poll.members(keys, quorum), ErrIncomplete
	}
	return poll.members(keys, quorum), nil
}

// members returns the live members of each set in turn.
func (p *poll) members(keys []Key, quorum int) (all []Entry) {
	for i, set := range p.sets {
		if keys[i].Kind.tagged() {
			markMinorities(set, quorum)
		}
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

// markMinorities sorts what several nodes answered, and gives Async to the entries that no quorum of them had.
func markMinorities(heard []Entry, quorum int) {
	slices.SortFunc(heard, latestFirst)
	for len(heard) > 0 {
		copies := 1
		for copies < len(heard) && latestFirst(heard[0], heard[copies]) == 0 {
			copies++
		}
		for i := 0; i < copies && copies < quorum; i++ {
			heard[i].Consistency = Async
		}
		heard = heard[copies:]
	}
}

func (p *poll) note(a answer) {
	p.unheard = slices.DeleteFunc(p.unheard, func(n cluster.Node) bool { return n.ID == a.from })
	var reply getReply
	err := cmp.Or(a.err, message.Decode(a.reply, reply.fields))
	if err == nil && len(reply.sets) != len(p.sets) {
		err = message.ErrMalformed
	}
	sets := slices.Clone(p.sets)
	for i := 0; i < len(sets) && err == nil; i++ {
		encoded := reply.sets[i]
		sets[i], err = decodeEntries(slices.Grow(sets[i], min(p.limit+p.limit/8, 2*len(encoded)/usualEntryBytes)), encoded)
	}
	if err != nil {
		p.failure = err
		return
	}
	p.sets = sets
	p.missing = slices.DeleteFunc(p.missing, func(n cluster.Node) bool { return n.ID == a.from })
	p.answered++
	if reply.synced {
		p.synced++
		p.wide = max(p.wide, reply.wide)
	}
}

func (c *Client) enough(p *poll, quorum int) bool {
	awaited := func(n cluster.Node) bool { return slices.Contains(p.unheard, n) && !c.unhealthy(n) }
	alive := func(n cluster.Node) bool { return !c.down(n) }
	switch {
	case len(p.unheard) == 0:
		return true
	case p.synced >= quorum && c.placer.current().couldBeWideQuorum(p.missing, p.wide):
		return !slices.ContainsFunc(p.unheard, alive)
	case p.synced >= quorum:
		return !slices.ContainsFunc(p.wanted, awaited) || time.Since(p.began) >= timeouts.IndexSlow
	case p.answered == 0 || p.answered < quorum && time.Since(p.began) < timeouts.IndexDown:
		return false
	}
	return !p.patient && time.Since(p.began) >= timeouts.IndexSlow || !slices.ContainsFunc(p.unheard, alive)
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
