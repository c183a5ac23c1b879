package fsck

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/support/budget"
)

// core is one verification's claim on the few cores that a check may use. The verification gives it up while it waits
// for a pack, or those waits would set the pace of the whole check.
type core struct {
	taken chan struct{}
	// work is the check's maxWorkBytes.
	work *semaphore.Weighted

	mu sync.Mutex
	// waits counts the reasons not to hold it. A verification may wait for several packs at once.
	waits int
}

type coreKey struct{}

// onCore waits for a core, and does some work on it.
func (k *check) onCore(ctx context.Context, work func(context.Context) error) error {
	c := &core{taken: k.hashing, work: k.work, waits: 1}
	c.take()
	defer c.giveUp()
	return work(context.WithValue(ctx, coreKey{}, c))
}

func (c *core) take() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waits--
	if c.waits == 0 {
		c.taken <- struct{}{}
	}
}

func (c *core) giveUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waits == 0 {
		<-c.taken
	}
	c.waits++
}

// holdOffCore waits for memory, however long that takes, since a charge that failed would be reported as damage. It gives up
// the core meanwhile, which those who have the memory may need. It must be called within onCore.
func holdOffCore(ctx context.Context, bytes int64) (release func(), _ error) {
	c := ctx.Value(coreKey{}).(*core)
	c.giveUp()
	defer c.take()
	if err := c.work.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	ctx, spending := budget.StartTask(ctx, "fsck", budget.Operator)
	release = func() {
		spending.End()
		c.work.Release(bytes)
	}
	if _, err := awaitMemory(ctx, bytes); err != nil {
		release()
		return nil, err
	}
	return release, nil
}
