// Package wait lets time pass, for no longer than a context lasts.
package wait

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/process"
)

// For returns after d, or sooner if ctx ends. It reports whether ctx is still live, so that a loop
// which rests for no time at all still stops.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Until is For with a time to wake at.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }

// InCrowd is For between two tries at a node that so many callers may be trying at once. Past 100 callers it waits longer
// in proportion, and with jitter, so that their tries do not take the CPU that the node needs to get ready for them.
func InCrowd(ctx context.Context, d time.Duration, callers int) bool {
	const few = 100
	if callers > few {
		d = time.Duration(float64(d) * float64(callers) / few * (0.5 + rand.Float64()))
	}
	return For(ctx, d)
}

// phase keeps the beats of different processes apart.
var phase process.Var[atomic.Int64]

func ownPhase() time.Duration {
	own := phase.Get()
	if own.Load() == 0 {
		own.CompareAndSwap(0, 1+rand.Int64N(int64(time.Hour)))
	}
	return time.Duration(own.Load())
}

// Beat is For until the next multiple of a period. Loops that poll use it, so that they wake the process together: to
// be woken costs an idle node far more than what it then does.
func Beat(ctx context.Context, period time.Duration) bool { return For(ctx, UntilBeat(period)) }

// UntilBeat is how long Beat would wait.
func UntilBeat(period time.Duration) time.Duration { return UntilBeatAfter(0, period) }

// UntilBeatAfter is how long it is until the first beat after d has passed.
func UntilBeatAfter(d, period time.Duration) time.Duration {
	return d + period - (time.Duration(time.Now().UnixNano())+ownPhase()+d)%period
}
