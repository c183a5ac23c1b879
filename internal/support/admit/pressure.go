package admit

import (
	"context"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/process"
	"coppice.dev/coppice/internal/support/wait"
)

// A node is short of cores when work that could run has to wait for one. Go's scheduler measures that wait.
// Unlike a count of requests in flight, it does not rise when the network is slow, and unlike CPU time, it
// does rise when another process takes the cores.
const (
	measureEvery = 50 * time.Millisecond
	// The cores are busy if more than one in busyShare of the goroutines that became ready waited busyWait to run.
	busyWait, busyShare = 2 * time.Millisecond, 5
	// maxYield bounds the time that one piece of background work gives way for, so that none starves.
	maxYield = 4 * measureEvery
)

// coresBusy stays false in a process that does not MeasureCores.
var coresBusy atomic.Bool

// MeasureCores follows the scheduler's queueing until ctx ends, for Queues that widen and for Yield.
func MeasureCores(ctx context.Context) {
	if process.Simulation != nil {
		return // Simulated work takes no time, however busy the real machine is.
	}
	defer coresBusy.Store(false)
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	var lastAll, lastLong uint64
	for wait.Beat(ctx, measureEvery) {
		metrics.Read(sample)
		waits := sample[0].Value.Float64Histogram()
		firstLong, _ := slices.BinarySearch(waits.Buckets, busyWait.Seconds())
		all, long := sum(waits.Counts), sum(waits.Counts[firstLong:])
		busy := (long-lastLong)*busyShare > all-lastAll
		coresBusy.Store(busy)
		if busy {
			busySeconds.Add(measureEvery.Seconds())
		}
		lastAll, lastLong = all, long
	}
}

func sum(counts []uint64) (total uint64) {
	for _, count := range counts {
		total += count
	}
	return total
}

// Yield holds background work back while requests wait for cores, but only for a moment.
func Yield(ctx context.Context) {
	for waited := time.Duration(0); coresBusy.Load() && waited < maxYield; waited += measureEvery {
		wait.For(ctx, measureEvery)
	}
}
