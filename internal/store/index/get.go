package index

import (
	"cmp"
	"context"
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
	// The answer of the trusted node, if it is synced, has decided the poll.
	trusted cluster.NodeID
	decided bool
	began   time.Time
	hedges  int
	failure error
}

// Get implements Store.
func (c *Client) Get(ctx context.Context, key Key, limit int) ([]Entry, error) {
	p := c.placer.current()
	return c.get(ctx, []Key{key}, limit, c.selfFirst(p, partitionOf(key.encode())), p.quorum(), false)
}

// GetOne implements Store.
func (c *Client) GetOne(ctx context.Context, key Key, limit int, others ...Key) ([]Entry, error) {
	p := c.placer.current()
	nodes := ranked(p, partitionOf(key.encode()), c.passesOver)
	keys := append([]Key{key}, others...)
	trusted := len(nodes) > 0 && !c.outbox(nodes[0].ID).handoff.inDoubt()
	return c.get(ctx, keys, limit, nodes, p.quorum(), trusted)
}

// get asks nodes in order, until a quorum of them that are synced have answered. If it may
// trust the first, it asks that one alone for as long as it has hope of it.
func (c *Client) get(
	ctx context.Context, keys []Key, limit int, unasked []cluster.Node, quorum int, trustFirst bool,
) ([]Entry, error) {
	asked := getRequest{limit: uint64(max(limit, 0))}
	for _, key := range keys {
		asked.keys = append(asked.keys, key.encode())
	}
	req := message.Encode(asked.fields)

	tries := rpc.NewTries[answer](len(unasked), c.gets.HedgeAfter(), timeouts.IndexCall, errSlow)
	defer tries.Stop()
	answers := tries.Answers
	poll := poll{limit: max(limit, 0), unheard: slices.Clone(unasked), sets: make([][]Entry, len(keys)), began: tries.Began}
	if trustFirst {
		poll.trusted = unasked[0].ID
	}
	for !c.enough(&poll, quorum) {
		width := quorum + poll.hedges
		if c.awaitsTrusted(&poll) {
			width = 1
		}
		for len(unasked) > 0 && poll.synced+len(poll.unheard)-len(unasked) < width {
			id := unasked[0].ID
			c.calls.Start(unasked[0].Addr, methodGet, req, func(reply []byte, err error) {
				answers <- answer{id, reply, err}
			})
			unasked = unasked[1:]
		}
		switch a, overdue, err := tries.Next(ctx); {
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
	if keys[0].Kind == KindRoot && poll.synced < quorum {
		// A push would take a missing entry for proof that no ref has the commit.
		return poll.members(keys), ErrIncomplete
	}
	return poll.members(keys), nil
}

// members returns the live members of each set in turn.
func (p *poll) members(keys []Key) (all []Entry) {
	for i, set := range p.sets {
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
	p.answered++
	if reply.synced {
		p.synced++
		p.decided = p.decided || a.from == p.trusted
	}
}

// awaitsTrusted reports whether the trusted node may yet answer. It alone has the latest entries of consistency One,
// so a quorum of others is no substitute until it can be passed over.
func (c *Client) awaitsTrusted(p *poll) bool {
	return p.trusted != 0 && len(p.unheard) > 0 && p.unheard[0].ID == p.trusted &&
		!c.passesOver(p.unheard[0]) && time.Since(p.began) < timeouts.IndexSlow
}

func (c *Client) enough(p *poll, quorum int) bool {
	switch {
	case p.decided || p.synced >= quorum || len(p.unheard) == 0:
		return true
	case p.answered == 0 || p.answered < quorum && time.Since(p.began) < timeouts.IndexDown:
		return false
	}
	alive := func(n cluster.Node) bool { return !c.down(n) }
	return time.Since(p.began) >= timeouts.IndexSlow || !slices.ContainsFunc(p.unheard, alive)
}

// selfFirst is candidates, with this node ahead of the other owners.
func (c *Client) selfFirst(p *placement, s partition) []cluster.Node {
	nodes := c.candidates(p, s)
	i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.ID == c.self })
	if i > 0 && p.owns(c.self, s) {
		return slices.Concat(nodes[i:i+1], nodes[:i], nodes[i+1:])
	}
	return nodes
}
