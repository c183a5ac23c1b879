package push

import (
	"context"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/keylock"
)

// refLocks lets one push at a time on this gateway go further with a ref. So of many pushes that contend for
// it, only one decodes and stores its pack, and the others wake to find that they are stale. The lock only
// saves work: it is the swap that decides (I3). Admission bounds how many wait (I7).
type refLocks struct {
	keys keylock.Locks[refstore.Key]
	// unlocks counts the calls of unlock, by slot. It tells a push whether a holder came and went during its read.
	unlocks [cluster.Slots]atomic.Uint32
}

func (l *refLocks) unlock(key refstore.Key) {
	l.unlocks[key.Slot()].Add(1)
	l.keys.Unlock(key)
}

// tryLock locks a ref until the push is closed. If another push has the lock it reports false, and the
// channel is closed when that push lets go.
func (p *push) tryLock(key refstore.Key) (unlocked <-chan struct{}, ok bool) {
	unlocked, ok = p.pusher.locks.keys.TryLock(key)
	if ok {
		p.locked = &key
	}
	return unlocked, ok
}

// precheckAndLock returns once an update is finished, or has the lock and a record that no earlier holder
// has changed.
func (p *push) precheckAndLock(ctx context.Context, key refstore.Key, u *update) {
	unlocks := &p.pusher.locks.unlocks[key.Slot()]
	for {
		before := unlocks.Load()
		p.readAndCompare(ctx, []*update{u})
		if u.finished || p.locked != nil {
			return
		}
		unlocked, ok := p.tryLock(key)
		if ok && unlocks.Load() == before {
			return
		}
		if ok {
			continue // The record may be from before the last holder's swap.
		}
		select {
		case <-unlocked:
		case <-ctx.Done():
			u.finish(ctx.Err())
			return
		}
	}
}
