package fsck

import (
	"context"
	"sync"
)

// core is one verification's claim on the few cores that a check may use. The verification gives it up while it waits
// for a pack, or those waits would set the pace of the whole check.
type core struct {
	taken chan struct{}

	mu sync.Mutex
	// waits counts the reasons not to hold it. A verification may wait for several packs at once.
	waits int
}

type coreKey struct{}

// onCore waits for a core, and does some work on it.
func (k *check) onCore(ctx context.Context, work func(context.Context) error) error {
	c := &core{taken: k.hashing, waits: 1}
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
