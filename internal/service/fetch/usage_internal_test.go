package fetch

import (
	"errors"
	"testing"

	"coppice.dev/coppice/internal/support/budget"
)

func TestALargePlanIsChargedAsItGrows(t *testing.T) {
	ctx, spent := budget.Start(t.Context(), budget.Request{Limits: budget.Limits{MemoryBytes: 100}})
	defer spent.End()
	for range 2 {
		planner := usage{leavePlanners: func() {}}
		within, beyond := planner.keep(ctx, 100), planner.keep(ctx, 1)
		if within != nil || !errors.Is(beyond, budget.ErrSpent) {
			t.Errorf("got %v and then %v", within, beyond)
		}
		planner.release(ctx)
	}
}

func TestALargePlanCountsAsMemoryUntilItIsMade(t *testing.T) {
	ctx, spending := budget.Start(t.Context(), budget.Request{Limits: budget.Limits{WorkBytes: 1 << 40, MemoryBytes: 4 << 20}})
	defer spending.End()
	planner := usage{leavePlanners: func() {}}
	var err error
	for items := 0; err == nil && items < 1<<17; items++ {
		err = planner.spend(ctx)
	}
	planner.release(ctx)
	if after := budget.Count(ctx, 4<<20); !errors.Is(err, budget.ErrSpent) || after != nil {
		t.Errorf("the plan ended with %v, and what came after it with %v", err, after)
	}
}
