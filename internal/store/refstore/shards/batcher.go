package shards

import (
	"cmp"
	"sync"
	"time"
)

const (
	// maxBatchGap is the longest that an item waits for the batch before it, while there is a lane.
	maxBatchGap = 4 * time.Millisecond
	// overlapLanes bounds the batches in flight (I7), where they may overlap.
	overlapLanes = 32
)

// batcher shares one piece of work among the items that were waiting when it began. A batch closes
// before its work starts, so the work is always later than the arrival of every item in it: that is
// what keeps a shared read linearizable.
//
// Batches are pipelined. One leaves as soon as none is in flight, so a lone item waits for nothing.
// Otherwise it leaves half of a usual batch's time after the last one did, so no item waits a whole
// round trip, and a peer that slows down is sent fewer and larger batches.
type batcher[T interface{ weight() int }] struct {
	// lanes is the number of batches that may be in flight.
	lanes int
	// minGap, if set, is the least time between batches that overlap.
	minGap time.Duration
	// maxWaiting bounds the items that wait, and a batch takes no more once it has maxWeight (I7).
	maxWaiting, maxWeight int
	// start begins the work of a batch, and must not block. The work ends by calling done.
	start func(batch []T, done func())

	mu      sync.Mutex
	waiting []T
	running int
	// began is when the latest batch did, and gap is how long after that the next may. It is zero until one has ended.
	began time.Time
	gap   time.Duration
	// rest is the least that a waiting item allows.
	rest  time.Duration
	alarm *time.Timer
}

// inBackground makes a batcher's start from work that blocks.
func inBackground[T any](work func([]T)) func([]T, func()) {
	return func(batch []T, done func()) {
		go func() {
			work(batch)
			done()
		}()
	}
}

// add puts an item in the next batch, unless too many are waiting.
func (b *batcher[T]) add(item T) bool { return b.addUnhurried(item, 0) }

// addUnhurried is add for an item that is no reason to start a batch until some rest has passed since the last began.
func (b *batcher[T]) addUnhurried(item T, rest time.Duration) bool {
	b.mu.Lock()
	room, sooner := len(b.waiting) < b.maxWaiting, len(b.waiting) == 0 || rest < b.rest
	if room {
		b.waiting = append(b.waiting, item)
	}
	if sooner {
		b.rest = rest
	}
	b.mu.Unlock()
	if sooner {
		b.dispatch()
	}
	return room
}

// dispatch starts the batches that are due. Whatever it leaves waiting, the alarm or the end of a
// batch dispatches.
func (b *batcher[T]) dispatch() {
	for batch := b.take(); batch != nil; batch = b.take() {
		began := time.Now()
		b.start(batch, func() { b.finish(time.Since(began)) })
	}
}

func (b *batcher[T]) finish(took time.Duration) {
	b.mu.Lock()
	b.running--
	gap := min(took/2, maxBatchGap)
	b.gap = (3*cmp.Or(b.gap, gap) + gap) / 4
	b.mu.Unlock()
	b.dispatch()
}

// take closes a batch, if one is due.
func (b *batcher[T]) take() []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 || b.running >= b.lanes {
		return nil
	}
	now := time.Now()
	pause := b.rest
	if b.running > 0 {
		pause = max(pause, cmp.Or(b.gap, maxBatchGap), b.minGap)
	}
	if early := pause - now.Sub(b.began); early > 0 {
		b.setAlarm(early)
		return nil
	}
	if b.alarm != nil {
		b.alarm.Stop()
	}
	n := 0
	for weight := 0; n < len(b.waiting) && weight < b.maxWeight; n++ {
		weight += b.waiting[n].weight()
	}
	batch := b.waiting[:n:n]
	b.waiting, b.began = b.waiting[n:], now
	if len(b.waiting) == 0 {
		b.waiting = nil
	}
	b.running++
	return batch
}

func (b *batcher[T]) setAlarm(after time.Duration) {
	if b.alarm == nil {
		b.alarm = time.AfterFunc(after, b.dispatch)
	} else {
		b.alarm.Reset(after)
	}
}
