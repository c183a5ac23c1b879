package packstore

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// A stream reads ahead as a file system does. Its window doubles whenever its consumer has had to wait, and otherwise
// shrinks slowly, so only a consumer that is faster than its store has much memory.
const (
	firstWindowRuns, maxWindowRuns, shrinkRuns = 4.0, 64.0, 0.125
	// maxRunsAhead bounds the windows of all streams together (I7). Past it, a stream reads one run at a time.
	maxRunsAhead = 192
	// A run that is not taken within runLife is dropped, so a consumer that stalls keeps nothing from the others.
	runLife = 5 * time.Second
)

// runBlocks is how many blocks a stream asks for in one read.
var runBlocks = limit.Of[int64](32, 1)

var runsAhead = semaphore.NewWeighted(maxRunsAhead)

// Stream yields the blocks of a pack from first up to end, a run of them at a time.
func Stream(ctx context.Context, store Store, at Location, first, end int64) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		read := func(first int64) (r run) {
			defer panics.Catch(&r.err)
			r.blocks, r.err = Read(ctx, store, at, first, int(min(runBlocks, end-first)))
			return r
		}
		ahead, window := map[int64]<-chan run{}, firstWindowRuns
		for current, next := first, first; current < end; current += runBlocks {
			horizon := min(end, current+(1+int64(window))*runBlocks)
			for next = max(next, current+runBlocks); next < horizon && runsAhead.TryAcquire(1); next += runBlocks {
				ahead[next] = readAhead(ctx, read, next)
			}
			r, taken, waited := take(ahead[current])
			delete(ahead, current)
			if !taken {
				r = read(current)
			}
			if waited {
				window = min(2*window, maxWindowRuns)
			} else {
				window = max(window-shrinkRuns, 1)
			}
			if !yield(r.blocks, r.err) || r.err != nil {
				return
			}
		}
	}
}

type run struct {
	blocks [][]byte
	err    error
}

// readAhead uses up one of runsAhead until the run has been taken or dropped.
func readAhead(ctx context.Context, read func(int64) run, first int64) <-chan run {
	result := make(chan run)
	go func() {
		defer runsAhead.Release(1)
		defer close(result)
		r := read(first)
		select {
		case result <- r:
		case <-time.After(runLife):
		case <-ctx.Done():
		}
	}()
	return result
}

// take returns a run, unless it has been dropped or was never begun.
func take(result <-chan run) (r run, taken, waited bool) {
	if result == nil {
		return run{}, false, false
	}
	select {
	case r, taken = <-result:
		return r, taken, false
	default:
		r, taken = <-result
		return r, taken, true
	}
}
