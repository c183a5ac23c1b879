package admit

import (
	"context"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/trace"
)

// Pacer is a rate limiter for each key, by the generic cell rate algorithm. A client that retries without pause
// does so as fast as it is answered, so pacing it is what bounds its cost to everyone else.
type Pacer struct {
	interval time.Duration
	burst    time.Duration
	maxDelay time.Duration

	start time.Time
	// due holds, as time since start, when each key's next event is due.
	due []atomic.Int64
}

// NewPacer takes keys from 0 to keys-1. For each it lets burst events pass at once and then one per
// interval, but delays none by more than maxDelay.
func NewPacer(keys int, interval time.Duration, burst int, maxDelay time.Duration) *Pacer {
	return &Pacer{
		interval: interval, burst: time.Duration(burst) * interval, maxDelay: maxDelay,
		start: time.Now(), due: make([]atomic.Int64, keys),
	}
}

// Wait returns when an event for key is due, or ctx ends.
func (p *Pacer) Wait(ctx context.Context, key int) {
	delay := p.reserve(key)
	if delay <= 0 {
		return
	}
	paced.Inc()
	defer trace.Of(ctx).Stage("paced", time.Now())
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
}

// Allow reports whether an event for key is due now. If so, it counts as so many events.
func (p *Pacer) Allow(key, events int) bool {
	cell, now := &p.due[key], time.Since(p.start)
	was := cell.Load()
	due := max(time.Duration(was), now)
	return due+p.interval <= now+p.burst && cell.CompareAndSwap(was, int64(due+time.Duration(events)*p.interval))
}

func (p *Pacer) reserve(key int) time.Duration {
	cell, now := &p.due[key], time.Since(p.start)
	for {
		was := cell.Load()
		due := min(max(time.Duration(was), now)+p.interval, now+p.burst+p.maxDelay)
		if cell.CompareAndSwap(was, int64(due)) {
			return due - p.burst - now
		}
	}
}
