package mergequeue

import (
	"errors"
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
)

func TestQueuedChangesCountAgainstTheNodesAllowance(t *testing.T) {
	before := budget.Memory.Bytes()
	budget.Memory.Allow(before + 16<<20)
	defer budget.Memory.Allow(0)
	qs, large := &New(Config{}).queues, &change{pack: make([]byte, 10<<20)}
	first := &waiter{change: large, done: make(chan struct{})}
	if _, err := qs.join(refstore.Key{}, first); err != nil {
		t.Fatal(err)
	}
	if _, err := qs.join(refstore.Key{}, &waiter{change: large}); !errors.Is(err, errQueueFull) {
		t.Errorf("a change that does not fit got %v", err)
	}
	qs.leave(first)
	if left := budget.Memory.Bytes() - before; left > 0 {
		t.Errorf("%d bytes are still counted", left)
	}
}
