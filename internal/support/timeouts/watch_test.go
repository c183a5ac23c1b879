package timeouts

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWatchBeginsLateAndEndsItsContextOnlyIfItSaysSo(t *testing.T) {
	for _, ends := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			var watched time.Duration
			limited, cancel := WithStretched(t.Context(), time.Minute)
			defer cancel()
			ctx, stop := Watch(limited, time.Second, func(context.Context) bool {
				watched = time.Since(began)
				return ends
			})
			defer stop()
			<-ctx.Done()
			synctest.Wait()
			wantAt, want := time.Minute, context.DeadlineExceeded
			if ends {
				wantAt, want = time.Second, context.Canceled
			}
			if took := time.Since(began); watched != time.Second || took != wantAt || !errors.Is(ctx.Err(), want) {
				t.Errorf("it was watched after %v, and ended after %v with %v", watched, took, ctx.Err())
			}
		})
	}
}

func TestAWatchThatIsStoppedNeverBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := Watch(t.Context(), time.Second, func(context.Context) bool {
			t.Error("it began")
			return false
		})
		stop()
		time.Sleep(time.Minute)
		if !errors.Is(ctx.Err(), context.Canceled) {
			t.Errorf("it ended with %v", ctx.Err())
		}
	})
}
