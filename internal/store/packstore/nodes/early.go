package nodes

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// An early commit takes the trip to a pack's replicas off the path of a push.
//
// A small pack goes to the members of its shard, and one of those is the leader, which will get the swap.
// So the writer need not wait to hear that a second copy is synced, only to pass that on to a node which
// knows it already. It returns once its own copy is, with a shortfall: "a synced copy on B or on C".
// The swap carries the shortfall, and the leader proposes the swap only when Await has seen it met (I2).
//
//	writer A   --copy-->  B, the leader     B syncs it, and keeps a receipt
//	           --copy-->  C
//	           --swap, with the shortfall-->  B     B finds the receipt, or waits for it
//
// If the writer is the leader, its receipts are the replies of B and C. A leader that has no receipt,
// because its disk is slow or it has only just taken over, asks the nodes. The quorum and the rule on
// zones are the writer's business alone: it names only nodes whose copy would satisfy both.

const (
	// askEvery is how often Await asks for the receipts that have not come by themselves.
	askEvery = 50 * time.Millisecond
	// keptReceipts is the least number of packs whose receipts a node remembers (I7).
	keptReceipts = 2048
)

// shortfall is a packstore.Shortfall, decoded. A synced copy on any one of its nodes makes the pack durable.
type shortfall struct {
	name  packstore.Name
	anyOf []cluster.NodeID
}

func (s *shortfall) fields(c *message.Codec) {
	message.Nested(c, 1, &s.name, nameFields)
	message.List(c, 2, &s.anyOf, func(id *cluster.NodeID, c *message.Codec) { message.Int(c, 1, id) })
}

// mayCommitEarly reports whether the pack is durable with this node's copy and any other, and whether the
// leader of its shard is sure to have one. Neither holds with five replicas, or while a member is unwell.
func (c *Client) mayCommitEarly(l *layout, slot cluster.Slot, holders []cluster.Node) bool {
	members := l.state.Shards[l.state.Owners[slot]].Members
	if l.self == nil || len(holders) != len(members) || !slices.Contains(members, c.self) {
		return false
	}
	for _, n := range holders {
		completes := n.ID == c.self || l.durable([]cluster.Node{*l.self, n})
		if !completes || !slices.Contains(members, n.ID) || !c.willing(n) {
			return false
		}
	}
	return true
}

// Await returns once a pack that was committed early is durable, and fails if it does not soon see that.
func (c *Client) Await(ctx context.Context, lacking packstore.Shortfall) error {
	var s shortfall
	if err := message.Decode(lacking, s.fields); err != nil {
		return err
	}
	met, changed := c.receipts.check(s)
	if met {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Receipts)
	defer cancel()
	ask := time.NewTicker(askEvery)
	defer ask.Stop()
	for ; !met; met, changed = c.receipts.check(s) {
		select {
		case <-changed:
		case <-ask.C:
			c.askForReceipts(s)
		case <-ctx.Done():
			return fmt.Errorf("%w: no second copy of pack %s was confirmed", packstore.ErrUnavailable, s.name)
		}
	}
	return nil
}

// askForReceipts relies on a small pack being in a node's index only once it is synced.
func (c *Client) askForReceipts(s shortfall) {
	for _, id := range s.anyOf {
		node, err := c.node(id)
		if err != nil {
			continue
		}
		c.calls.Start(node.Addr, methodStat, nameList{s.name}.encode(), func(reply []byte, err error) {
			var copies copyList
			if err == nil && message.Decode(reply, copies.fields) == nil && len(copies) == 1 && !copies[0].Damaged {
				c.receipts.add(s.name, id)
			}
		})
	}
}

// receipts holds, for recent small packs, the nodes that this one knows to have synced them.
type receipts struct {
	mu            sync.Mutex
	recent, older map[packstore.Name]*receipt
}

type receipt struct {
	synced []cluster.NodeID
	// changed, if someone is waiting, is closed at the next addition.
	changed chan struct{}
}

func (r *receipts) add(name packstore.Name, id cluster.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.of(name)
	if !slices.Contains(e.synced, id) {
		e.synced = append(e.synced, id)
	}
	if e.changed != nil {
		close(e.changed)
		e.changed = nil
	}
}

// check reports whether a shortfall is met, or else returns a channel that is closed when it may be.
func (r *receipts) check(s shortfall) (met bool, changed <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := r.of(s.name)
	if slices.ContainsFunc(e.synced, func(id cluster.NodeID) bool { return slices.Contains(s.anyOf, id) }) {
		return true, nil
	}
	if e.changed == nil {
		e.changed = make(chan struct{})
	}
	return false, e.changed
}

func (r *receipts) of(name packstore.Name) *receipt {
	if e := r.recent[name]; e != nil {
		return e
	}
	if e := r.older[name]; e != nil {
		return e
	}
	if r.recent == nil || len(r.recent) == keptReceipts {
		r.recent, r.older = make(map[packstore.Name]*receipt, keptReceipts), r.recent
	}
	r.recent[name] = new(receipt)
	return r.recent[name]
}
