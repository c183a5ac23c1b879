package replica

import (
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/store/refstore"
)

// maxKeyWriters bounds the swaps that wait for one key (I7).
const maxKeyWriters = 128

// keyLocks is a fair lock for each key, with a bounded queue. However hot a key is, it has one swap in the log at a
// time, and the other writers learn that they have lost without writing to the log (promise 5).
type keyLocks struct {
	mu    sync.Mutex
	locks map[refstore.Key]*keyLock
}

type keyLock struct {
	held    chan struct{}
	writers int
}

// lock locks the key of every step. It locks none if a queue is full or ctx ends.
func (q *keyLocks) lock(ctx context.Context, steps []refstore.Step) bool {
	if len(steps) > 1 {
		// One order for all, so that no two writers wait for each other.
		steps = slices.Clone(steps)
		slices.SortFunc(steps, func(a, b refstore.Step) int { return a.Key.Compare(b.Key) })
	}
	for i, step := range steps {
		if !q.await(ctx, step.Key) {
			q.unlock(steps[:i])
			return false
		}
	}
	return true
}

func (q *keyLocks) await(ctx context.Context, key refstore.Key) bool {
	queue := q.join(key)
	if queue == nil {
		return false
	}
	select {
	case queue.held <- struct{}{}:
		return true
	case <-ctx.Done():
		q.quit(key)
		return false
	}
}

func (q *keyLocks) unlock(steps []refstore.Step) {
	for _, step := range steps {
		<-q.quit(step.Key).held
	}
}

func (q *keyLocks) join(key refstore.Key) *keyLock {
	q.mu.Lock()
	defer q.mu.Unlock()
	queue := q.locks[key]
	if queue == nil {
		queue = &keyLock{held: make(chan struct{}, 1)}
		q.locks[key] = queue
	}
	if queue.writers == maxKeyWriters {
		return nil
	}
	queue.writers++
	waitingWriters.Inc()
	return queue
}

func (q *keyLocks) quit(key refstore.Key) *keyLock {
	q.mu.Lock()
	defer q.mu.Unlock()
	queue := q.locks[key]
	queue.writers--
	if queue.writers == 0 {
		delete(q.locks, key)
	}
	waitingWriters.Dec()
	return queue
}
