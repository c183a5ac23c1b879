package admit

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"
)

// pacerCells bounds a Pacer's memory. Keys that share a cell share a pace, which is harmless.
const pacerCells = 1024

// Pacer spaces out events that share a key. A client that retries without pause does so as fast as
// it is refused, so pacing refusals is what bounds its cost to everyone else.
type Pacer struct {
	interval time.Duration
	burst    time.Duration
	maxDelay time.Duration

	seed  maphash.Seed
	start time.Time
	// due holds, as time since start, when each cell's next event is due.
	due [pacerCells]atomic.Int64
}

// NewPacer lets burst events pass at once and then one per interval, but delays none by more than maxDelay.
func NewPacer(interval time.Duration, burst int, maxDelay time.Duration) *Pacer {
	return &Pacer{
		interval: interval, burst: time.Duration(burst) * interval, maxDelay: maxDelay,
		seed: maphash.MakeSeed(), start: time.Now(),
	}
}

// Wait returns when an event for key is due, or ctx ends.
func (p *Pacer) Wait(ctx context.Context, key string) {
	delay := p.reserve(key)
	if delay <= 0 {
		return
	}
	paced.Inc()
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
}

func (p *Pacer) reserve(key string) time.Duration {
	cell, now := &p.due[maphash.String(p.seed, key)%pacerCells], time.Since(p.start)
	for {
		was := cell.Load()
		due := min(max(time.Duration(was), now)+p.interval, now+p.burst+p.maxDelay)
		if cell.CompareAndSwap(was, int64(due)) {
			return due - p.burst - now
		}
	}
}
