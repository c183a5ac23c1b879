// This file joins package migrate in the build that devcluster.NewerBinary makes. No released step rewrites records.

package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// Bounds on a rewrite (I7). A slot's batch is sent once it has batchBytes, or refstore.MaxSteps records.
const (
	batchBytes           = 64 << 10
	swapsPerShardAtATime = 8
	maxResendPause       = 5 * time.Second
)

// An Edit returns a record's new value, or nil to leave it as it is. It is called from many goroutines, and may be
// given a record that it has rewritten before.
type Edit func(refstore.Entry) ([]byte, error)

// RewriteRecords applies an edit to every record of a kind, in every repository. It scans all shards at once, and
// swaps the records of one slot together. A record that changes meanwhile is edited again.
func (s Stores) RewriteRecords(ctx context.Context, kind refstore.Kind, edit Edit) error {
	var mu sync.Mutex
	scanned := map[cluster.Slot]refstore.Fence{}
	shards, ctx := errgroup.WithContext(ctx)
	for id, shard := range s.Catalog.State().Shards {
		if !shard.Founded {
			continue
		}
		shards.Go(func() error {
			slots, err := s.rewriteShard(ctx, id, kind, edit)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(scanned, slots)
			return err
		})
	}
	if err := shards.Wait(); err != nil {
		return err
	}
	if len(scanned) < cluster.Slots {
		return fmt.Errorf("%d slots were on their way between shards", cluster.Slots-len(scanned))
	}
	return nil
}

func (s Stores) rewriteShard(ctx context.Context, id cluster.ShardID, kind refstore.Kind, edit Edit) (map[cluster.Slot]refstore.Fence, error) {
	swaps, ctx := errgroup.WithContext(ctx)
	swaps.SetLimit(swapsPerShardAtATime)
	send := func(steps []refstore.Step) { swaps.Go(func() error { return s.swap(ctx, steps, edit) }) }
	batches := map[cluster.Slot][]refstore.Step{}
	slots, err := s.Refs.ScanShard(ctx, id, kind, func(e refstore.Entry) error {
		step, err := edit.step(e)
		if step == nil {
			return err
		}
		slot := e.Key.Slot()
		batch := append(batches[slot], step...)
		if len(batch) > refstore.MaxSteps || (refstore.Txn{Steps: batch}).Size() > batchBytes {
			send(batches[slot])
			batch = step
		}
		batches[slot] = batch
		return nil
	})
	for _, batch := range batches {
		send(batch)
	}
	return slots, cmp.Or(swaps.Wait(), err)
}

// step returns the write that an edit makes of an entry, if any.
func (edit Edit) step(e refstore.Entry) ([]refstore.Step, error) {
	if e.Version == refstore.Absent {
		return nil, nil
	}
	value, err := edit(e)
	if value == nil || err != nil {
		return nil, err
	}
	return []refstore.Step{{Key: e.Key, Expect: e.Version, Put: value}}, nil
}

// swap writes a batch. If any of its records has changed, it takes them one by one, as they now are.
func (s Stores) swap(ctx context.Context, steps []refstore.Step, edit Edit) error {
	if len(steps) == 0 {
		return nil
	}
	err := s.send(ctx, refstore.Txn{Steps: steps})
	conflict, ok := errors.AsType[*refstore.ConflictError](err)
	if !ok {
		return err
	}
	for _, current := range conflict.Current {
		step, err := edit.step(current)
		if err = cmp.Or(err, s.swap(ctx, step, edit)); err != nil {
			return err
		}
	}
	return nil
}

// send rides out an election or a lost reply, which would otherwise cost a whole new scan. A transaction that was applied
// conflicts with itself the second time.
func (s Stores) send(ctx context.Context, txn refstore.Txn) error {
	for pause := 10 * time.Millisecond; ; pause *= 2 {
		_, err := s.Refs.Swap(ctx, txn)
		passing := errors.Is(err, refstore.ErrUnknown) || errors.Is(err, refstore.ErrUnavailable) || errors.Is(err, refstore.ErrBusy)
		if worthResending := passing && pause <= maxResendPause; !worthResending || !wait.For(ctx, pause) {
			return err
		}
	}
}
