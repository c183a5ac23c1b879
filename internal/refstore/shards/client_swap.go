package shards

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/refstore"
)

// unknownError is ErrUnknown, with what a later try needs in order to count as the same call.
type unknownError struct {
	shard cluster.ShardID
	since int64
	cause string
}

func (e *unknownError) Error() string {
	return fmt.Sprintf("%v: shard %d: %s", refstore.ErrUnknown, e.shard, e.cause)
}

func (e *unknownError) Unwrap() error { return refstore.ErrUnknown }

// Swap implements refstore.Store.
func (c *Client) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if err := txn.Check(); err != nil {
		return refstore.Absent, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	first, _ := errors.AsType[*unknownError](txn.Unsettled)
	for try := 1; ; try++ {
		s := c.shard(c.currentRoutes().owners[txn.Slot()])
		reply, err := s.swap(ctx, txn, first)
		if err != nil {
			return refstore.Absent, err
		}
		switch {
		case reply.verdict == moved:
			c.redirect(txn.Slot(), reply.peer)
			if !sleep(ctx, backoff(try)) {
				return refstore.Absent, errBetweenOwners
			}
		case first == nil && (reply.verdict == recreated || reply.verdict == forgotten):
			// No earlier try is at large, so this call may as well have begun now.
		case reply.verdict == forgotten:
			return refstore.Absent, first
		default:
			return reply.version, reply.err(s.id)
		}
	}
}

// swap sends a transaction until some member may have got it.
func (s *shard) swap(ctx context.Context, txn refstore.Txn, first *unknownError) (swapReply, error) {
	for {
		addr, err := s.locate(ctx)
		if err != nil {
			return swapReply{}, err
		}
		req := swapRequest{txn, s.rev.Load()}
		doubt := unknownError{s.id, req.since, "the write was not confirmed in time"}
		if first != nil {
			doubt.shard, doubt.since, req.since = first.shard, first.since, first.since
			if first.shard != s.id {
				req.since = 0
			}
		}
		in, err := s.try(ctx, addr, methodSwap, req.encode())
		if undone(err) {
			continue
		}
		if err != nil {
			doubt.cause = err.Error()
		} else if reply := readSwapReply(in); in.Done() == nil && reply.verdict != unknown {
			return reply, nil
		}
		return swapReply{}, &doubt
	}
}

func (s swapReply) err(shard cluster.ShardID) error {
	switch s.verdict {
	case applied:
		return nil
	case conflict, recreated:
		return &refstore.ConflictError{Current: s.current}
	case fenced:
		return &refstore.FencedError{Floor: s.floor}
	case busy:
		return refstore.ErrBusy
	case full:
		return fmt.Errorf("%w: shard %d is full; delete refs, or add nodes with the refs role", refstore.ErrUnavailable, shard)
	}
	return fmt.Errorf("%w: shard %d runs a newer Coppice", refstore.ErrUnknown, shard)
}
