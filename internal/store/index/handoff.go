package index

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

// Hinted handoff: a writer keeps the entries that a node has missed, within bounds (I7), and sends them again. Past
// those bounds it forgets them, and tells the node to resync. A node that resyncs compares all its partitions with
// other nodes', and counts for no read until it has. That would be too dear for a short fault, above all since a
// writer that was itself cut off would ask it of every node at once.
const (
	maxHandoffBytes = 8 << 20
	// maxHandoffAge keeps a late entry from outliving the memory of its removal.
	maxHandoffAge = minRemovalTTL
	replayEvery   = 50 * time.Millisecond
	// A node that seems down is tried through others too, or a cut link would have it resync every maxHandoffAge.
	replaysPerRelay = 40
)

// handoff holds the entries that a node should have had from this Client, and did not get.
type handoff struct {
	// forgotten is set if some were not kept. The next call to reach the node tells it to resync.
	forgotten atomic.Bool

	mu        sync.Mutex
	entries   [][]byte
	bytes     int
	replaying bool
}

// keepForHandoff keeps entries for a node until it takes them.
func (c *Client) keepForHandoff(node cluster.Node, entries []byte) {
	h := &c.outbox(node.ID).handoff
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.forgotten.Load() || h.bytes+len(entries) > maxHandoffBytes {
		h.forgotten.Store(true)
		return
	}
	h.entries, h.bytes = append(h.entries, entries), h.bytes+len(entries)
	if !h.replaying {
		h.replaying = true
		go c.replay(node, h)
	}
}

func (c *Client) replay(node cluster.Node, h *handoff) {
	ctx, cancel := context.WithTimeout(context.Background(), maxHandoffAge)
	defer cancel()
	for req := h.nextCall(); req != nil; req = h.nextCall() {
		for try := 0; !c.accepts(ctx, node, req, try%replaysPerRelay == 0); try++ {
			if ctx.Err() != nil {
				h.forgotten.Store(true)
				break
			}
			time.Sleep(replayEvery)
		}
	}
}

func (c *Client) accepts(ctx context.Context, node cluster.Node, req []byte, mayRelay bool) bool {
	call := c.calls.Call
	if c.down(node) {
		if !mayRelay {
			return false
		}
		call = c.detour.Relay
	}
	_, err := call(ctx, node.Addr, methodPut, req)
	return err == nil
}

// nextCall takes the oldest entries as a request. It returns nil, and ends the replay, if there are none.
func (h *handoff) nextCall() []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.entries) == 0 {
		h.entries, h.replaying = nil, false
		return nil
	}
	req := putRequest{}.encode(min(h.bytes, pageBytes))
	for ; len(h.entries) > 0 && len(req) < pageBytes; h.entries = h.entries[1:] {
		req = append(req, h.entries[0]...)
		h.bytes -= len(h.entries[0])
	}
	return req
}
