package hint

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

const (
	// maxBacklogBytes bounds the hints that one node may be behind by (I7), counting
	// putOverheadBytes for each call.
	maxBacklogBytes  = 16 << 20
	putOverheadBytes = 8 << 10

	// Postponed hints get a call of their own once they are maxPostponedBytes, or have waited
	// delayPerNode for each node of the cluster. So however large that is, they cost few calls.
	maxPostponedBytes  = 32 << 10
	delayPerNode       = 25 * time.Millisecond
	minDelay, maxDelay = 250 * time.Millisecond, 5 * time.Second
)

var errBacklog = errors.New("a node is too far behind")

// debt is what a node has not yet had from this Client.
type debt struct {
	backlog atomic.Int64
	arrears arrears

	mu sync.Mutex
	// postponed entries ride with the next call to the node. due is set while there are some.
	postponed []byte
	due       *time.Timer
}

func (c *Client) debt(id cluster.NodeID) *debt {
	d, ok := c.debts.Load(id)
	if !ok {
		d, _ = c.debts.LoadOrStore(id, new(debt))
	}
	return d.(*debt)
}

func (d *debt) takePostponed() (entries []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.due != nil {
		d.due.Stop()
	}
	entries, d.postponed, d.due = d.postponed, nil, nil
	return entries
}

func (c *Client) sendLater(p *placement, node cluster.Node, entry []byte) {
	d := c.debt(node.ID)
	d.mu.Lock()
	if d.due == nil {
		delay := min(max(minDelay, delayPerNode*time.Duration(len(p.nodes))), maxDelay)
		d.due = time.AfterFunc(delay, func() { c.send(node, nil, false, func(error) {}) })
	}
	d.postponed = append(d.postponed, entry...)
	full := len(d.postponed) >= maxPostponedBytes
	if d.mu.Unlock(); full {
		c.send(node, nil, false, func(error) {})
	}
}

// send starts a call with some entries and all that were postponed, if there are any.
func (c *Client) send(node cluster.Node, entries []byte, sync bool, done func(error)) {
	debt := c.debt(node.ID)
	postponed := debt.takePostponed()
	if len(postponed)+len(entries) == 0 {
		done(nil)
		return
	}
	catchUp := debt.arrears.forgotten.Load() && debt.arrears.forgotten.Swap(false)
	req := putRequest{catchUp: catchUp, sync: sync}.encode(len(postponed) + len(entries))
	head := len(req)
	req = append(append(req, postponed...), entries...)
	cost := int64(len(req) + putOverheadBytes)
	sent := func(_ []byte, err error) {
		if debt.backlog.Add(-cost); err != nil {
			missedPuts.Inc()
			if catchUp {
				debt.arrears.forgotten.Store(true)
			}
			c.owe(node, req[head:])
		}
		done(err)
	}
	if debt.backlog.Add(cost) > maxBacklogBytes {
		sent(nil, errBacklog)
		return
	}
	c.calls.Start(node.Addr, methodPut, req, sent)
}

// Flush sends what was postponed, and waits for the answers or the end of ctx. A node calls it before
// it stops.
func (c *Client) Flush(ctx context.Context) {
	nodes := c.placer.catalog.State().Nodes
	answered := make(chan struct{}, len(nodes))
	for _, node := range nodes {
		c.send(node, nil, true, func(error) { answered <- struct{}{} })
	}
	for range nodes {
		select {
		case <-answered:
		case <-ctx.Done():
			return
		}
	}
}
