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
