package maintain

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

var errCrashed = fmt.Errorf("%w: the process has crashed", refstore.ErrUnavailable)

// process is the way to the stores for one gateway or worker. Each call has two steps, its request
// and its reply, and at one of them the whole process pauses for ages, or crashes.
type process struct {
	// at counts the steps that matter from 1. At zero nothing happens.
	at      int
	crashes bool
	// matters, if set, picks the calls that count.
	matters func(call string) bool
	// commitTakes is how long each pack takes to store.
	commitTakes time.Duration

	mu      sync.Mutex
	steps   int
	wakesAt time.Time
}

func (p *process) struck() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.wakesAt.IsZero()
}

func (p *process) step(call string) error {
	p.mu.Lock()
	if p.matters == nil || p.matters(call) {
		p.steps++
		if p.steps == p.at {
			p.wakesAt = time.Now().Add(ages)
		}
	}
	wakesAt := p.wakesAt
	p.mu.Unlock()
	if p.crashes && !wakesAt.IsZero() {
		return errCrashed
	}
	time.Sleep(time.Until(wakesAt))
	return nil
}

// call makes a call even if its context has ended during a pause, as one already sent would be.
func (p *process) call(name string, runOwnerLoops func(context.Context) error) error {
	if err := p.step(name); err != nil {
		return err
	}
	err := runOwnerLoops(context.Background())
	if p.step(name) != nil {
		return refstore.ErrUnknown
	}
	return err
}

func (p *process) refs(w *world) processRefs   { return processRefs{w.Refs, p} }
func (p *process) packs(w *world) processPacks { return processPacks{w.Packs, p} }

type processRefs struct {
	*refstore.Memory
	p *process
}

func (s processRefs) Read(_ context.Context, queries ...refstore.Query) (results []refstore.Result) {
	err := s.p.call("read", func(ctx context.Context) error { results = s.Memory.Read(ctx, queries...); return nil })
	if err != nil {
		return slices.Repeat([]refstore.Result{{Err: errCrashed}}, len(queries))
	}
	return results
}

func (s processRefs) Swap(_ context.Context, txn refstore.Txn) (v refstore.Version, err error) {
	err = s.p.call("swap", func(ctx context.Context) error { v, err = s.Memory.Swap(ctx, txn); return err })
	return v, err
}

func (s processRefs) Raise(_ context.Context, watermark refstore.Fence) error {
	return s.p.call("raise", func(ctx context.Context) error { return s.Memory.Raise(ctx, watermark) })
}

func (s processRefs) ScanShard(
	_ context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, only ...cluster.Slot,
) (watermarks map[cluster.Slot]refstore.Fence, err error) {
	err = s.p.call("scan", func(ctx context.Context) error {
		watermarks, err = s.Memory.ScanShard(ctx, shard, kind, visit, only...)
		return err
	})
	return watermarks, err
}

type processPacks struct {
	*packstore.Memory
	p *process
}

func (s processPacks) ReadBlocks(
	_ context.Context, at packstore.Location, first int64, count int,
) (blocks [][]byte, err error) {
	err = s.p.call("blocks", func(ctx context.Context) error {
		blocks, err = s.Memory.ReadBlocks(ctx, at, first, count)
		return err
	})
	return blocks, err
}

func (s processPacks) Delete(_ context.Context, packs ...packstore.Location) error {
	return s.p.call("delete", func(ctx context.Context) error { return s.Memory.Delete(ctx, packs...) })
}

func (s processPacks) Create(_ context.Context, name packstore.Name) packstore.Writer {
	return processWriter{s.Memory.Create(context.Background(), name), s.p}
}

type processWriter struct {
	packstore.Writer
	p *process
}

func (w processWriter) Commit() (at packstore.Location, err error) {
	time.Sleep(w.p.commitTakes)
	err = w.p.call("commit", func(context.Context) error { at, err = w.Writer.Commit(); return err })
	return at, err
}

// AbortStale finds nothing to do: these packs are written in one step.
func (processPacks) AbortStale(context.Context, func(packstore.Name) bool) (int, error) {
	return 0, nil
}

func (processPacks) Problem() error              { return nil }
func (processPacks) Renew(context.Context) error { return nil }
