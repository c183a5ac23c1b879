// Package wait lets time pass, for no longer than a context lasts.
package wait

import (
	"context"
	"math/rand/v2"
	"time"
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

// phase keeps the beats of different processes apart.
var phase = rand.N(time.Hour)

// Beat is For until the next multiple of a period. Loops that poll use it, so that they wake the process together: to
// be woken costs an idle node far more than what it then does.
func Beat(ctx context.Context, period time.Duration) bool { return For(ctx, UntilBeat(period)) }

// UntilBeat is how long Beat would wait.
func UntilBeat(period time.Duration) time.Duration { return UntilBeatAfter(0, period) }

// UntilBeatAfter is how long it is until the first beat after d has passed.
func UntilBeatAfter(d, period time.Duration) time.Duration {
	return d + period - (time.Duration(time.Now().UnixNano())+phase+d)%period
}
