package shards

import "sync"

// batcher shares one piece of work among the items that were waiting when it began. A batch closes
// before its work starts, so the work is always later than the arrival of every item in it: that is
// what keeps a shared read linearizable. A lone item waits for nothing.
type batcher[T interface{ weight() int }] struct {
	// lanes is the number of batches that may run at once.
	lanes int
	// maxWaiting bounds the items that wait, and a batch takes no more once it has maxWeight (I7).
	maxWaiting, maxWeight int
	work                  func([]T)

	mu      sync.Mutex
	waiting []T
	running int
}

// add puts an item in the next batch, unless too many are waiting.
func (b *batcher[T]) add(item T) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) >= b.maxWaiting {
		return false
	}
	b.waiting = append(b.waiting, item)
	if b.running < b.lanes {
		b.running++
		go b.drain()
	}
	return true
}

func (b *batcher[T]) drain() {
	for batch := b.take(); len(batch) > 0; batch = b.take() {
		b.work(batch)
	}
}

// take closes a batch. If it is empty, the caller has given up its lane.
func (b *batcher[T]) take() []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := 0
	for weight := 0; n < len(b.waiting) && weight < b.maxWeight; n++ {
		weight += b.waiting[n].weight()
	}
	batch := b.waiting[:n:n]
	if b.waiting = b.waiting[n:]; len(b.waiting) == 0 {
		b.waiting = nil
	}
	if n == 0 {
		b.running--
	}
	return batch
}
