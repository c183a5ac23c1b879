package index

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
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

// CountReads counts the calls that read a node's sets.
func CountReads(calls *rpc.Server, s *Server, count *atomic.Int64) {
	calls.Handle(methodGet, func(ctx context.Context, body []byte) ([]byte, error) {
		count.Add(1)
		return s.get(ctx, body)
	})
}

// Ranking returns the nodes that should keep a set, and after them its fallback replicas.
func Ranking(c *Client, key Key) []cluster.Node {
	return c.placer.current().ranking(partitionOf(key.encode()))
}

// TellOfMissedWrites does to a node what a writer does that has forgotten entries which the node missed.
func TellOfMissedWrites(s *Server) { s.missed.Store(true) }

// RestUntilRoused returns once a node has begun a rest that only urgent work ends. Its later rests are as usual, so
// that it makes up for a round in which a call fails.
func RestUntilRoused(s *Server) {
	s.Close()
	ctx, stop := context.WithCancel(context.Background())
	s.stop = stop
	resting, usual, rested := make(chan struct{}), usualPacing(), false
	s.tasks.Go(func() {
		s.runAntiEntropy(ctx, func(took time.Duration, backOff bool) time.Duration {
			if rested {
				return usual(took, backOff)
			}
			rested = true
			close(resting)
			return math.MaxInt64
		})
	})
	<-resting
}

// CountPages has a node count the pages that it is asked for. One of an earlier release reads one partition for each.
func CountPages(calls *rpc.Server, s *Server, count *atomic.Int64, earlierRelease bool) {
	calls.Handle(methodPage, func(ctx context.Context, body []byte) ([]byte, error) {
		count.Add(1)
		var req pageRequest
		if earlierRelease && message.Decode(body, req.fields) == nil {
			req.then = nil
			body = message.Encode(req.fields)
		}
		return s.page(ctx, body)
	})
}

// CountPagedSets has a node count the sets that others fetch from it.
func CountPagedSets(calls *rpc.Server, s *Server, count *atomic.Int64) {
	calls.Handle(methodPage, func(ctx context.Context, body []byte) ([]byte, error) {
		var p page
		reply, err := s.page(ctx, body)
		message.Decode(reply, p.fields)
		count.Add(int64(len(p.sets)))
		return reply, err
	})
}

// CountHandedOver has a node count the whole sets that others hand to it.
func CountHandedOver(calls *rpc.Server, s *Server, count *atomic.Int64) {
	calls.Handle(methodPut, func(ctx context.Context, body []byte) ([]byte, error) {
		var req putRequest
		if message.Decode(body, req.fields) == nil && req.whole {
			count.Add(int64(len(req.sets)))
		}
		return s.put(ctx, body)
	})
}

const MaxHandoffAge = maxHandoffAge

// AsksForSync reports whether the body of a put has its node wait for an fsync.
func AsksForSync(body []byte) bool {
	var req putRequest
	return decodeSets(body, req.fields, &req.sets) != nil || req.sync
}

// ReadStuckPages has a client read the pages of a node that promises more of them, and sends no set.
func ReadStuckPages(ctx context.Context, c *Client, calls *rpc.Server, node cluster.Node) error {
	calls.Handle(methodPage, func(context.Context, []byte) ([]byte, error) { return message.Encode((&page{more: true}).fields), nil })
	return c.eachPage(ctx, node, firstPage([]partition{0}), func([]encodedSet) error { return nil })
}

// FillBacklog has a node owe as many answers as it may, until the function that it returns is called.
func FillBacklog(c *Client, id cluster.NodeID) (answer func()) {
	c.outbox(id).backlog.Add(maxBacklogBytes)
	return func() { c.outbox(id).backlog.Add(-maxBacklogBytes) }
}

// OpenGap has a node open a gap in a key's partition.
func OpenGap(s *Server, key Key) error {
	return s.table.openGap([]partition{partitionOf(key.encode())})
}

// ClosersAhead returns how many nodes' turns a node waits for before it closes its gap.
func ClosersAhead(ctx context.Context, s *Server) int {
	return s.closersAhead(ctx, &ownGap{Gap: s.table.ownGap.Load().Gap, opened: time.Now()})
}
