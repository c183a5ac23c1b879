package timeouts

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestATimeoutStretchesWithStrainThatComesAfterItBegan(t *testing.T) {
	const ms = time.Millisecond
	for strain, want := range map[Strain]time.Duration{
		{}:                                       time.Second,
		{Queueing: 5 * ms, MachineLag: 40 * ms}:  time.Second,
		{Queueing: 30 * ms, MachineLag: 60 * ms}: 3 * time.Second,
		{MachineLag: 200 * ms}:                   4 * time.Second,
		{MachineLag: time.Hour}:                  6 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			defer FollowStrain(nil)
			began := time.Now()
			ctx, cancel := WithStretched(t.Context(), time.Second)
			defer cancel()
			child, cancel := context.WithCancel(ctx)
			defer cancel()
			time.Sleep(900 * ms)
			FollowStrain(func() Strain { return strain })
			<-child.Done()
			if cause := context.Cause(ctx); !errors.Is(cause, context.DeadlineExceeded) {
				t.Errorf("its cause is %v", cause)
			}
			if took := time.Since(began); took != want || !errors.Is(child.Err(), context.DeadlineExceeded) {
				t.Errorf("under %+v it ended after %v with %v", strain, took, child.Err())
			}
		})
	}
}

func TestAStretchFadesOnceTheStrainHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		strain := Strain{MachineLag: time.Hour}
		FollowStrain(func() Strain { return strain })
		defer FollowStrain(nil)
		for _, want := range []time.Duration{6 * time.Second, 3 * time.Second, time.Second} {
			if got := Stretched(time.Second); got != want {
				t.Errorf("a second is %v, and not %v", got, want)
			}
			strain = Strain{}
			time.Sleep(fadeTime / 2)
		}
	})
}

func TestAStretchedTimeoutEndsAsItsParentDoes(t *testing.T) {
	revoked := errors.New("revoked")
	parent, end := context.WithCancelCause(t.Context())
	ctx, cancel := WithStretched(parent, time.Hour)
	defer cancel()
	end(revoked)
	if !errors.Is(ctx.Err(), context.Canceled) || !errors.Is(context.Cause(ctx), revoked) {
		t.Errorf("it ended with %v, for %v", ctx.Err(), context.Cause(ctx))
	}
}
