package maintain

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// scannedPerSecond is how many records and copies each kind of scan may look at, over the whole
	// cluster. So scans cost the same small share of a core however much is stored. But each
	// shard may look at scannedPerShardSecond, so that a larger cluster gets round its data no more slowly.
	scannedPerSecond, scannedPerShardSecond = 20_000, 2_000
	// A shard scan gives way to requests after so many records.
	recordsPerYield = 4096
	// A scan pauses no more after maxStroll, since its shard keeps all history meanwhile.
	maxStroll = 90 * time.Second
	// scannedPerNode is what it counts as to ask a node, which in a large cluster takes a new connection.
	scannedPerNode = 100
	// sideBySide is how many small tasks of one scan are under way at a time. They mostly wait, and
	// they must keep up with pushes even when every call is slow.
	sideBySide = 64
	// callTimeout bounds a step that should be quick, so that a hung node stalls no loop.
	callTimeout = 10 * time.Second
)

// maxFindings bounds the work of each kind that a scan takes on (I7).
var maxFindings = 50_000

// pace derives every interval from the grace period.
type pace struct{ grace time.Duration }

// eager is the pace of work that an operator is waiting for.
var eager = pace{}

// tick is how often the epoch advances, and pins are expired.
func (p pace) tick() time.Duration { return min(max(p.grace/4, time.Second), 30*time.Second) }

// watermarkLag is how long watermarks stay behind the epoch, and how long a silent writer keeps its pin. A
// writer must stall for this long to be fenced.
func (p pace) watermarkLag() time.Duration {
	return min(max(p.grace, 10*refdb.RenewEvery), time.Minute)
}

// rest is how long to wait after scanning some items in one of so many shards.
func (p pace) rest(items, shards int) time.Duration {
	return max(p.tick(), time.Duration(items)*restPerItem(shards))
}

func restPerItem(shards int) time.Duration {
	return min(time.Duration(shards)*time.Second/scannedPerSecond, time.Second/scannedPerShardSecond)
}

// A stroll has a scan that no one waits for take half of its rest along the way. At full speed it would take a core or two
// from a machine for seconds, and from every machine at once. The zero stroll never pauses.
type stroll struct {
	perRecord time.Duration
	began     time.Time
	records   int
	rested    time.Duration
}

func newStroll(shards int) stroll {
	return stroll{perRecord: restPerItem(shards) / 2, began: time.Now()}
}

// step is called for each record, by one goroutine at a time.
func (s *stroll) step(ctx context.Context) {
	if s.records++; s.records%recordsPerYield != 0 || s.perRecord == 0 {
		return
	}
	if early := min(time.Duration(s.records)*s.perRecord, maxStroll) - time.Since(s.began); early > 0 {
		wait.For(ctx, early)
		s.rested += early
	}
}

// repeat does a task until ctx ends, and waits in between for as long as the task says, or until the grace period changes.
func (w *Worker) repeat(ctx context.Context, name string, task func(context.Context) (time.Duration, error)) {
	for {
		grace := w.pace().grace
		rest, err := task(ctx)
		note(ctx, name, err)
		if !cluster.Rest(ctx, w.Catalog, grace, rest) {
			return
		}
	}
}

// each does a small task for every item, and returns how many succeeded.
func each[T any](ctx context.Context, name string, items []T, task func(context.Context, T) error) int {
	return eachAtMost(ctx, sideBySide, name, items, task)
}

func eachAtMost[T any](
	ctx context.Context, width int, name string, items []T, task func(context.Context, T) error,
) int {
	var done atomic.Int64
	inParallel(ctx, width, items, func(item T) {
		err := task(ctx, item)
		note(ctx, name, err)
		if err == nil {
			done.Add(1)
		}
	})
	return int(done.Load())
}

// inParallel visits items, at most width at a time, until ctx ends.
func inParallel[T any](ctx context.Context, width int, items []T, visit func(T)) {
	var next atomic.Int64
	var running sync.WaitGroup
	for range min(width, len(items)) {
		running.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(items)) && ctx.Err() == nil; i = next.Add(1) - 1 {
				visit(items[i])
			}
		})
	}
	running.Wait()
}

// findings is some of what a scan found to do, and a count of all of it.
type findings[T any] struct {
	items []T
	total int
}

func (f *findings[T]) add(item T) {
	f.total++
	if f.total <= maxFindings {
		f.items = append(f.items, item)
	}
}

// overtaken reports whether a task failed only because a push or another worker got there first.
func overtaken(err error) bool {
	_, conflict := errors.AsType[*refstore.ConflictError](err)
	return conflict || errors.Is(err, refdb.ErrOutdated) || errors.Is(err, refdb.ErrNoLine) ||
		errors.Is(err, refdb.ErrMoved)
}
