package mergequeue

import (
	"context"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
)

func TestAChangeThatWaitsForANodeIsToldToTryAgainAndNotCalledCostly(t *testing.T) {
	brief := largeAllowance
	brief.timeout = time.Millisecond
	_, err := brief.spend(t.Context(), admit.Caller{}, func(ctx context.Context) error {
		if err := budget.Work(ctx, usualAllowance.workBytes); err != nil {
			return err
		}
		<-ctx.Done() // The node that has its packs never answers.
		return ctx.Err()
	})
	if push.ReasonOf(err) != push.Busy || strings.Contains(err.Error(), "cost") {
		t.Errorf("it is told %q", err)
	}
}
