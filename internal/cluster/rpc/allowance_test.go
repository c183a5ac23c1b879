package rpc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/support/wait"
)

func TestWhenEveryCallIsLateOnlyATenthAreMadeTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, each = 1000, 10 * time.Millisecond
		var allowance Allowance
		timing, seconds := &Timing{Patience: each / 4}, make(chan struct{}, calls)
		for range calls {
			_, err := HedgeIf(t.Context(), timing, 2, func(int) bool { return allowance.Spend(1) }, func(ctx context.Context, try int) (bool, error) {
				if try > 0 {
					seconds <- struct{}{}
				}
				return wait.For(ctx, each), nil
			})
			if err != nil {
				t.Fatal(err)
			}
			allowance.Earn()
		}
		if most := attemptsAtOnce + calls/10 + int(calls*each/attemptEvery); len(seconds) > most || len(seconds) < calls/10 {
			t.Errorf("%d of %d calls were made twice", len(seconds), calls)
		}
	})
}

func TestATryThatFailsIsFollowedWhateverTheAllowance(t *testing.T) {
	got, err := HedgeIf(t.Context(), new(Timing), 2, func(int) bool { return false }, func(_ context.Context, try int) (int, error) {
		if try == 0 {
			return 0, ErrNotSent
		}
		return try, nil
	})
	if got != 1 || err != nil {
		t.Errorf("got %d, %v", got, err)
	}
}
