package index

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// JudgeSlow has a client find one node slow, and no other.
func JudgeSlow(c *Client, slow string) { c.slow = func(addr string) bool { return addr == slow } }

// WithholdHandoff has a client never send a node what it has missed, nor tell it so.
func WithholdHandoff(c *Client, id cluster.NodeID) {
	h := &c.outbox(id).handoff
	for ; ; time.Sleep(time.Millisecond) {
		h.mu.Lock()
		idle := !h.replaying
		h.replaying = true
		h.mu.Unlock()
		if idle {
			return
		}
	}
}

// DelayReads has a node answer each read late, as under overload.
func DelayReads(calls *rpc.Server, s *Server, by time.Duration) {
	calls.Handle(methodGet, func(ctx context.Context, body []byte) ([]byte, error) {
		time.Sleep(by)
		return s.get(ctx, body)
	})
}

// Ranking returns the nodes that should keep a set, and after them its fallback replicas.
func Ranking(c *Client, key Key) []cluster.Node {
	return c.placer.current().ranking(partitionOf(key.encode()))
}

// TellOfMissedWrites does to a node what a writer does that has forgotten entries which the node missed.
func TellOfMissedWrites(s *Server) { s.missed.Store(true) }

const MaxHandoffAge = maxHandoffAge
