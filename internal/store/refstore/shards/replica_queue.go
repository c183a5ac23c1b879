package shards

import (
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/store/refstore"
)

// maxKeyWriters bounds the swaps that wait for one key (I7).
const maxKeyWriters = 128

// keyQueues gives the writers of each key their turns, in order of arrival. So however hot a key is,
// it has one swap in the log at a time, and the others have lost before they get there (promise 5).
type keyQueues struct {
	mu     sync.Mutex
	queues map[refstore.Key]*keyQueue
}

type keyQueue struct {
	turn    chan struct{}
	writers int
}

// enter takes a turn at the key of every step. It takes none if a queue is full or ctx ends.
func (q *keyQueues) enter(ctx context.Context, steps []refstore.Step) bool {
	if len(steps) > 1 {
		// One order for all, so that no two writers wait for each other.
		steps = slices.Clone(steps)
		slices.SortFunc(steps, func(a, b refstore.Step) int { return a.Key.Compare(b.Key) })
	}
	for i, step := range steps {
		if !q.await(ctx, step.Key) {
			q.leave(steps[:i])
			return false
		}
	}
	return true
}

func (q *keyQueues) await(ctx context.Context, key refstore.Key) bool {
	queue := q.join(key)
	if queue == nil {
		return false
	}
	select {
	case queue.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		q.quit(key)
		return false
	}
}

func (q *keyQueues) leave(steps []refstore.Step) {
	for _, step := range steps {
		<-q.quit(step.Key).turn
	}
}

func (q *keyQueues) join(key refstore.Key) *keyQueue {
	q.mu.Lock()
	defer q.mu.Unlock()
	queue := q.queues[key]
	if queue == nil {
		queue = &keyQueue{turn: make(chan struct{}, 1)}
		q.queues[key] = queue
	}
	if queue.writers == maxKeyWriters {
		return nil
	}
	queue.writers++
	waitingWriters.Inc()
	return queue
}

func (q *keyQueues) quit(key refstore.Key) *keyQueue {
	q.mu.Lock()
	defer q.mu.Unlock()
	queue := q.queues[key]
	queue.writers--
	if queue.writers == 0 {
		delete(q.queues, key)
	}
	waitingWriters.Dec()
	return queue
}
