package s3

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/wait"
)

func TestAReadEndsSoonAfterTheBucketIsBack(t *testing.T) {
	for name, c := range map[string]struct {
		// Reads that begin within the outage hang, and the others take their delay.
		outage, delay, want time.Duration
		attempts            int64
	}{
		"quick":    {0, time.Millisecond, time.Millisecond, 1},
		"slow":     {0, 2500 * time.Millisecond, 2500 * time.Millisecond, 3},
		"was down": {4500 * time.Millisecond, time.Millisecond, 5001 * time.Millisecond, 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			var attempts, running atomic.Int64
			began := time.Now()
			_, err := hedged(t.Context(), func(ctx context.Context) (struct{}, error) {
				attempts.Add(1)
				running.Add(1)
				defer running.Add(-1)
				if time.Since(began) < c.outage {
					wait.For(ctx, time.Hour)
				}
				wait.For(ctx, c.delay)
				return struct{}{}, ctx.Err()
			})
			synctest.Wait()
			if took := time.Since(began); err != nil || took != c.want || attempts.Load() != c.attempts || running.Load() > 0 {
				t.Errorf("%s: got %v after %v and %d attempts, and %d run on", name, err, took, attempts.Load(), running.Load())
			}
		})
	}
}
