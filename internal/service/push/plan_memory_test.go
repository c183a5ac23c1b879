package push_test

import (
	"testing"

	"coppice.dev/coppice/internal/support/budget"
)

// The limit on objects bounds the plan already. With the budget too, a quarter of that many commits would be refused.
func TestThePlanOfAPushDoesNotCountAgainstItsMemory(t *testing.T) {
	const commits, leftBytes = 4000, 1 << 20
	c, git, first := start(t)
	tip := edits(git, first, "README", commits)
	ctx, spending := budget.Start(t.Context(), budget.Request{Limits: budget.Push})
	defer spending.End()
	if err := budget.Hold(ctx, budget.Push.MemoryBytes-leftBytes); err != nil {
		t.Fatal(err)
	}
	if err := c.Pusher.Push(ctx, c.Request(topic, zero, tip, git.Pack(tip, first)))[0].Err; err != nil {
		t.Error(err)
	}
}
