package budget

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestOneRequestAtATimeMayPassItsBudgetByWhatIsBoundedOtherwise(t *testing.T) {
	onNode(t, func(t *testing.T) {
		const allowance, plan = 1708 << 20, 824 << 20 // A node of 4 GiB, and two million commits.
		Memory.Allow(allowance)
		defer Memory.Allow(0)
		var holding atomic.Int64
		var all sync.WaitGroup
		for _, credential := range []string{"ann", "bob"} {
			all.Go(func() {
				ctx, b := start(t.Context(), credential, Push)
				defer b.End()
				if err := errors.Join(HoldBounded(ctx, plan), Hold(ctx, hugeBytes)); err != nil {
					t.Error(err)
				}
				if holding.Add(1) > 1 || !errors.Is(Hold(ctx, 1), ErrSpent) {
					t.Error("two have passed their budgets at once, or the rest of one has no limit")
				}
				time.Sleep(30 * time.Second)
				holding.Add(-1)
			})
		}
		all.Wait()

		for limits, bytes := range map[Limits]int64{Push: allowance, Light: freeBytes + 1} {
			ctx, b := start(t.Context(), "ann", limits)
			began := time.Now()
			if err := HoldBounded(ctx, bytes); !errors.Is(err, ErrSpent) || time.Since(began) > 0 {
				t.Errorf("%d bytes, which can never be had, gave %v after %v", bytes, err, time.Since(began))
			}
			b.End()
		}
	})
}

func TestOfHugeRequestsThatWaitForEachOtherOneFinishes(t *testing.T) {
	onNode(t, func(t *testing.T) {
		Memory.Allow(1200 << 20)
		defer Memory.Allow(0)
		var finished atomic.Int64
		var all sync.WaitGroup
		for _, credential := range []string{"ann", "bob"} {
			all.Go(func() {
				ctx, b := start(t.Context(), credential, Push)
				defer b.End()
				err := Keep(ctx, 420<<20)
				time.Sleep(time.Second)
				if errors.Join(err, HoldBounded(ctx, 440<<20)) == nil {
					finished.Add(1)
				}
				time.Sleep(time.Second)
			})
		}
		if all.Wait(); finished.Load() == 0 {
			t.Error("all were refused, though each fits alone")
		}
	})
}
