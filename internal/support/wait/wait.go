// Package wait lets time pass, for no longer than a context lasts.
package wait

import (
	"context"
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
