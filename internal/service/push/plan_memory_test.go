package push_test

import (
	"errors"
	"fmt"
	"testing"

	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/budget"
)

// The limit on objects bounds the plan already. With the budget too, a quarter of that many commits would be refused.
func TestThePlanOfAPushDoesNotCountAgainstItsMemory(t *testing.T) {
	const commits, leftBytes = 500, 256 << 10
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

func TestAPushPaysForTheObjectsThatItCopies(t *testing.T) {
	c, git, first := start(t)
	files := Files{}
	for i := range 6000 {
		files[fmt.Sprint(i%100, "/", i)] = fmt.Sprint(i)
	}
	branch := git.Commit(files, first)
	c.Push(topic, branch, git.Pack(branch, first))
	files["more"] = "text"
	squash := git.Commit(files, first)
	for _, memoryBytes := range []int64{1 << 20, 8 << 20} {
		limits := budget.Push
		limits.MemoryBytes = memoryBytes
		err := tryWithin(t, limits, c, topic, squash, git.Pack(squash, first, branch))
		if isTooLittle := memoryBytes == 1<<20; errors.Is(err, budget.ErrSpent) != isTooLittle || !isTooLittle && err != nil {
			t.Errorf("with %d bytes of memory, a squash of 6,000 files gave %v", memoryBytes, err)
		}
	}
}
