package shards

import (
	"sync"
	"time"
)

// batcher shares one piece of work among the items that were waiting when it began. A batch closes
// before its work starts, so the work is always later than the arrival of every item in it: that is
// what keeps a shared read linearizable. A lone item waits for nothing.
type batcher[T interface{ weight() int }] struct {
	// lanes is the number of batches that may run at once. One starts beside another only if that has
	// already taken laneGap: quick work is best done in turn, and slow work must overlap.
	lanes   int
	laneGap time.Duration
	// maxWaiting bounds the items that wait, and a batch takes no more once it has maxWeight (I7).
	maxWaiting, maxWeight int
	work                  func([]T)

	mu      sync.Mutex
	waiting []T
	running int
	// began is when the latest batch did.
	began time.Time
}

// add puts an item in the next batch, unless too many are waiting.
func (b *batcher[T]) add(item T) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) >= b.maxWaiting {
		return false
	}
	b.waiting = append(b.waiting, item)
	if b.mayBegin(b.running) {
		b.running, b.began = b.running+1, time.Now()
		go b.drain()
	}
	return true
}

func (b *batcher[T]) mayBegin(others int) bool {
	return others == 0 || others < b.lanes && time.Since(b.began) >= b.laneGap
}

func (b *batcher[T]) drain() {
	for batch := b.take(true); len(batch) > 0; batch = b.take(false) {
		b.work(batch)
	}
}

// take closes a batch. If it is empty, the caller has given up its lane.
func (b *batcher[T]) take(first bool) []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 || !first && !b.mayBegin(b.running-1) {
		b.running--
		return nil
	}
	n := 0
	for weight := 0; n < len(b.waiting) && weight < b.maxWeight; n++ {
		weight += b.waiting[n].weight()
	}
	batch := b.waiting[:n:n]
	if b.waiting, b.began = b.waiting[n:], time.Now(); len(b.waiting) == 0 {
		b.waiting = nil
	}
	return batch
}
