package index

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// maxBacklogBytes bounds the entries that one node may be behind by (I7), counting
	// putOverheadBytes for each call.
	maxBacklogBytes  = 16 << 20
	putOverheadBytes = 8 << 10

	// Postponed entries get a call of their own once they are maxPostponedBytes, or have waited
	// delayPerNode for each node of the cluster. So however large that is, they cost few calls.
	maxPostponedBytes  = 32 << 10
	delayPerNode       = 25 * time.Millisecond
	minDelay, maxDelay = 250 * time.Millisecond, 5 * time.Second
)

// MaxHintRest is the longest that a Hint waits to share a call.
const MaxHintRest = 150 * time.Millisecond

// hintRest is for the Hints of fetches, which would otherwise be most of a cluster's calls. As in Nagle's algorithm, one
// leaves at once only if its node has not been called for this long. Otherwise it waits out that rest, or rides with
// any other call. The rest grows with the square of the nodes, as their links do.
func (p *placement) hintRest() time.Duration {
	const perNode, perLink = 2 * time.Millisecond, 180 * time.Microsecond
	nodes := len(p.nodes)
	return min(time.Duration(nodes)*perNode+time.Duration(nodes*nodes)*perLink, MaxHintRest)
}

var errBacklog = errors.New("a node is too far behind")

// outbox holds what this Client has yet to send to one node, and what it knows of that node.
type outbox struct {
	backlog atomic.Int64
	handoff handoff

	mu sync.Mutex
	// postponed entries ride with the next call to the node. due is set while there are some.
	postponed []byte
	due       *time.Timer
	dueAt     time.Time
	// riders wait for the outcome of that call, and sent is when the last one left.
	riders []func(error)
	sent   time.Time
}

func (c *Client) outbox(id cluster.NodeID) *outbox {
	box, ok := c.outboxes.Load(id)
	if !ok {
		box, _ = c.outboxes.LoadOrStore(id, new(outbox))
	}
	return box.(*outbox)
}

// awaitRoom holds back Strict items, for up to timeouts.IndexSlow, while their quorum needs a node that is half as far behind
// as it may be. One refusal would cost the indexer its whole batch, and requests need the other half.
func (c *Client) awaitRoom(ctx context.Context, p *placement, items []*item) {
	crowded := func(node cluster.Node) bool { return c.outbox(node.ID).backlog.Load() > maxBacklogBytes/2 }
	mustWait := func(it *item) bool {
		if it.consistency != Strict || !slices.ContainsFunc(it.untried, crowded) {
			return false
		}
		up := slices.DeleteFunc(slices.Clone(it.untried), c.down)
		return p.couldBeQuorum(up) && !p.couldBeQuorum(slices.DeleteFunc(up, crowded))
	}
	for began := time.Now(); slices.ContainsFunc(items, mustWait); {
		if time.Since(began) >= timeouts.IndexSlow || !wait.For(ctx, replayEvery) {
			return
		}
	}
}

func (box *outbox) takePostponed() (entries []byte, riders []func(error)) {
	box.mu.Lock()
	defer box.mu.Unlock()
	if box.due != nil {
		box.due.Stop()
	}
	entries, riders = box.postponed, box.riders
	box.postponed, box.riders, box.due, box.sent = nil, nil, nil, time.Now()
	return entries, riders
}

// restLeft returns how long some items may wait to share a call, which is not at all if any is durable or urgent.
func (c *Client) restLeft(p *placement, items []*item) time.Duration {
	if slices.ContainsFunc(items, func(it *item) bool { return it.consistency != Hint && it.consistency != Async }) {
		return 0
	}
	var left time.Duration
	for _, it := range items {
		for _, node := range it.untried[:min(it.needed, len(it.untried))] {
			if node.ID != c.self {
				left = max(left, p.hintRest()-c.outbox(node.ID).sinceSent())
			}
		}
	}
	return left
}

func (box *outbox) sinceSent() time.Duration {
	box.mu.Lock()
	defer box.mu.Unlock()
	return time.Since(box.sent)
}

// postponement is how long an entry that no one waits for may wait for a call.
func (p *placement) postponement() time.Duration {
	return min(max(minDelay, delayPerNode*time.Duration(len(p.nodes))), maxDelay)
}

// sendWithin leaves entries for the next call to a node, and makes that call itself if none has left after a delay.
// If done is set it gets the outcome, and the entries ride with a call of any kind.
func (c *Client) sendWithin(delay time.Duration, node cluster.Node, entries []byte, done func(error)) {
	box := c.outbox(node.ID)
	box.mu.Lock()
	at := time.Now().Add(delay)
	if box.due == nil {
		box.due, box.dueAt = time.AfterFunc(delay, func() { c.send(node, nil, false, func([]byte, error) {}) }), at
	} else if at.Before(box.dueAt) {
		box.due.Reset(delay)
		box.dueAt = at
	}
	if done != nil && len(box.riders) == 0 {
		c.calls.BeforeNextCall(node.Addr, func(start rpc.Starter) { c.sendBy(start, node, nil, false, func([]byte, error) {}) })
	}
	if done != nil {
		box.riders = append(box.riders, done)
	}
	box.postponed = append(box.postponed, entries...)
	full := len(box.postponed) >= maxPostponedBytes
	box.mu.Unlock()
	if full {
		c.send(node, nil, false, func([]byte, error) {})
	}
}

// send starts a call with some entries and all that were postponed, if there are any.
func (c *Client) send(node cluster.Node, entries []byte, sync bool, done func([]byte, error)) {
	start := c.calls.Start
	if sync { // Only one node runs a shard's indexer, and no fallback replica can take its entries.
		start = c.detour.Start
	}
	c.sendBy(start, node, entries, sync, done)
}

func (c *Client) sendBy(start rpc.Starter, node cluster.Node, entries []byte, sync bool, done func([]byte, error)) {
	box := c.outbox(node.ID)
	postponed, riders := box.takePostponed()
	if len(postponed)+len(entries) == 0 {
		done(nil, nil)
		return
	}
	resync := box.handoff.forgotten.Load() && box.handoff.forgotten.Swap(false)
	req := putRequest{resync: resync, sync: sync}.encode(len(postponed) + len(entries))
	head := len(req)
	req = append(append(req, postponed...), entries...)
	cost := int64(len(req) + putOverheadBytes)
	sent := func(reply []byte, err error) {
		box.backlog.Add(-cost)
		if err != nil {
			missedPuts.Inc()
			if resync {
				box.handoff.forgotten.Store(true)
			}
			c.keepForHandoff(node, req[head:])
		}
		done(reply, err)
		for _, rider := range riders {
			rider(err)
		}
	}
	if box.backlog.Add(cost) > maxBacklogBytes {
		sent(nil, errBacklog)
		return
	}
	start(node.Addr, methodPut, req, sent)
}

// Flush sends what was postponed, and waits for the answers or the end of ctx. A node calls it before
// it stops.
func (c *Client) Flush(ctx context.Context) {
	nodes := c.placer.catalog.State().Nodes
	answered := make(chan struct{}, len(nodes))
	for _, node := range nodes {
		c.send(node, nil, true, func([]byte, error) { answered <- struct{}{} })
	}
	for range nodes {
		select {
		case <-answered:
		case <-ctx.Done():
			return
		}
	}
}
