package shards

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// busyRest is the least that a writer waits before it tries a full queue again.
const busyRest = 10 * time.Millisecond

var txnBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Swap implements refstore.Store.
func (c *Client) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if err := txn.Check(); err != nil {
		return refstore.Absent, err
	}
	slot := txn.Slot()
	ctx, cancel := timeouts.WithLimit(ctx, timeouts.ShardCall, func() time.Duration { return c.shardOf(slot).Patience() })
	defer cancel()
	if txn.Partial {
		if c.shardOf(slot).Unreachable() {
			return refstore.Absent, errDown
		}
		defer c.cancelOnceDown(ctx, slot, cancel).Stop()
	}
	body := txnBuffers.Get().(*[]byte) // Each call copies it into an envelope.
	defer txnBuffers.Put(body)
	*body = proto.AppendTxn((*body)[:0], txn)
	for try := 1; ; try++ {
		s := c.shardOf(slot)
		reply, err := s.swap(ctx, *body)
		if err != nil && txn.Partial && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			err = s.markIfLate(err)
		}
		if err != nil {
			return refstore.Absent, err
		}
		rest, outOfTime := backoff(try), errBetweenOwners
		switch reply.Verdict {
		case proto.Moved:
			c.redirect(slot, reply.Peer)
		case proto.Busy:
			if reply.Rationed { // To wait would keep the caller's permit from others.
				return refstore.Absent, refstore.ErrRationed
			}
			// Most queues clear with one write, as when everyone wants to make the same marker.
			rest, outOfTime = busyRest+rand.N(busyRest*time.Duration(try)), refstore.ErrBusy
		default:
			if err = reply.Err(s.ID); !errors.Is(err, refstore.ErrUnknown) {
				refstore.DeadlineOf(ctx).Answered()
			}
			return reply.Version, err
		}
		if !wait.For(ctx, rest) {
			return refstore.Absent, outOfTime
		}
	}
}

// swap sends a transaction until some member may have got it.
func (s *shard) swap(ctx context.Context, body []byte) (proto.SwapReply, error) {
	defer s.Await().End()
	for {
		addr, err := s.Locate(ctx)
		if err != nil {
			return proto.SwapReply{}, err
		}
		var reply proto.SwapReply
		err = s.Try(ctx, addr, proto.MethodSwap, body, reply.Fields)
		if conn.Undone(err) {
			continue
		}
		if err != nil {
			return reply, fmt.Errorf("%w: shard %d: %w", refstore.ErrUnknown, s.ID, err)
		}
		return reply, nil
	}
}
