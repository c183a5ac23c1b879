package shards

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// busyRest is the least that a writer waits before it tries a full queue again.
const busyRest = 10 * time.Millisecond

// Swap implements refstore.Store.
func (c *Client) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if err := txn.Check(); err != nil {
		return refstore.Absent, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	slot, body := txn.Slot(), encodeTxn(txn)
	for try := 1; ; try++ {
		s := c.shard(c.currentRoutes().owners[slot])
		reply, err := s.swap(ctx, body)
		if err != nil {
			return refstore.Absent, err
		}
		rest, outOfTime := backoff(try), errBetweenOwners
		switch reply.verdict {
		case moved:
			c.redirect(slot, reply.peer)
		case busy:
			// Most crowds vanish with one write, as when everyone wants to make the same marker.
			rest, outOfTime = busyRest+rand.N(busyRest*time.Duration(try)), refstore.ErrBusy
		default:
			return reply.version, reply.err(s.id)
		}
		if !wait.For(ctx, rest) {
			return refstore.Absent, outOfTime
		}
	}
}

// swap sends a transaction until some member may have got it.
func (s *shard) swap(ctx context.Context, body []byte) (swapReply, error) {
	for {
		addr, err := s.locate(ctx)
		if err != nil {
			return swapReply{}, err
		}
		var reply swapReply
		err = s.try(ctx, addr, methodSwap, body, reply.fields)
		if undone(err) {
			continue
		}
		if err != nil {
			return reply, fmt.Errorf("%w: shard %d: %w", refstore.ErrUnknown, s.id, err)
		}
		return reply, nil
	}
}

func (s swapReply) err(shard cluster.ShardID) error {
	switch s.verdict {
	case applied:
		return nil
	case conflict:
		return &refstore.ConflictError{Current: s.current}
	case fenced:
		return &refstore.FencedError{Watermark: s.watermark}
	case unmet:
		return refstore.ErrUnmet
	case full:
		return fmt.Errorf("%w: shard %d is full; delete refs, or add nodes with the refs role", refstore.ErrUnavailable, shard)
	}
	return fmt.Errorf("%w: shard %d did not confirm the write", refstore.ErrUnknown, shard)
}
