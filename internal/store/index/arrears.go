package index

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

// A node that is told to catch up compares all its shelves, and counts for no read until it has. That is
// too dear for a short fault, above all since a writer that was itself cut off would tell it to every node
// at once. So a writer keeps what a node has missed, within bounds (I7), and sends that again.
const (
	maxArrearsBytes = 8 << 20
	// maxArrearsAge keeps a late hint from outliving the memory of its removal.
	maxArrearsAge = minRemovalTTL
	repayEvery    = 50 * time.Millisecond
	// doubtFor is how long other writers may take to notice that a node is back, and repay it too.
	doubtFor = 5 * time.Second
)

// arrears are the hints that a node should have had from this Client, and did not get.
type arrears struct {
	// forgotten is set if some were not kept. The next call to reach the node tells it to catch up.
	forgotten atomic.Bool

	mu       sync.Mutex
	entries  [][]byte
	bytes    int
	repaying bool
	repaid   time.Time
}

// owe keeps entries for a node until it takes them.
func (c *Client) owe(node cluster.Node, entries []byte) {
	a := &c.debt(node.ID).arrears
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.forgotten.Load() || a.bytes+len(entries) > maxArrearsBytes {
		a.forgotten.Store(true)
		return
	}
	a.entries, a.bytes = append(a.entries, entries), a.bytes+len(entries)
	if !a.repaying {
		a.repaying = true
		go c.repay(node, a)
	}
}

func (c *Client) repay(node cluster.Node, a *arrears) {
	ctx, cancel := context.WithTimeout(context.Background(), maxArrearsAge)
	defer cancel()
	for req := a.nextCall(); req != nil; req = a.nextCall() {
		for !c.accepts(ctx, node, req) {
			if ctx.Err() != nil {
				a.forgotten.Store(true)
				break
			}
			time.Sleep(repayEvery)
		}
	}
}

func (c *Client) accepts(ctx context.Context, node cluster.Node, req []byte) bool {
	if c.down(node) {
		return false
	}
	_, err := c.calls.Call(ctx, node.Addr, methodPut, req)
	return err == nil
}

// nextCall takes the oldest entries as a request. It returns nil, and ends the repaying, if there are none.
func (a *arrears) nextCall() []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.entries) == 0 {
		a.entries, a.repaying, a.repaid = nil, false, time.Now()
		return nil
	}
	req := putRequest{}.encode(min(a.bytes, pageBytes))
	for ; len(a.entries) > 0 && len(req) < pageBytes; a.entries = a.entries[1:] {
		req = append(req, a.entries[0]...)
		a.bytes -= len(a.entries[0])
	}
	return req
}

// inDoubt reports whether the node may lack hints, this writer's or another's, and not know it.
func (a *arrears) inDoubt() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.forgotten.Load() || a.repaying || time.Since(a.repaid) < doubtFor
}
