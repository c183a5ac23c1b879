package batch

import (
	"cmp"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/stack"
)

const (
	// maxBatchGap is the longest that an item waits for the batch before it, while another may be in flight.
	maxBatchGap = 4 * time.Millisecond
	// PipelineDepth bounds the batches in flight (I7), where they may overlap.
	PipelineDepth = 32
)

// Batcher shares one piece of work among the items that were waiting when it began. A batch closes
// before its work starts, so the work is always later than the arrival of every item in it: that is
// what keeps a shared read linearizable.
//
// Batches are pipelined. One leaves as soon as none is in flight, so a lone item waits for nothing.
// Otherwise it leaves half of a usual batch's time after the last one did, so no item waits a whole
// round trip, and a peer that slows down is sent fewer and larger batches.
type Batcher[T interface{ Weight() int }] struct {
	// MaxInFlight is the number of batches that may be in flight.
	MaxInFlight int
	// MinGap, if set, is the least time between batches that overlap, until Plenty of items wait.
	MinGap time.Duration
	Plenty int
	// MaxWaiting bounds the items that wait, and a batch takes no more once it has MaxWeight (I7).
	MaxWaiting, MaxWeight int
	// Start begins the work of a batch, and must not block. The work ends by calling done.
	Start func(batch []T, done func())
	// Abandoned, if set, reports whether an item's caller has left. Such an item is dropped when its turn comes, so a backlog of
	// them cannot keep out the callers who still wait. It must not block.
	Abandoned func(T) bool

	mu      sync.Mutex
	waiting []T
	running int
	// began is when the latest batch did, and usual is how long one takes. That is zero until one has ended.
	began time.Time
	usual time.Duration
	// rest is the least that a waiting item allows.
	rest  time.Duration
	alarm *time.Timer
}

// InBackground makes a Batcher's Start from work that blocks.
func InBackground[T any](work func([]T)) func([]T, func()) {
	return func(batch []T, done func()) {
		stack.Go(func() {
			work(batch)
			done()
		})
	}
}

// Add puts an item in the next batch, unless too many are waiting.
func (b *Batcher[T]) Add(item T) bool { return b.AddUnhurried(item, 0) }

// AddUnhurried is Add for an item that is no reason to start a batch until some rest has passed since the last began.
func (b *Batcher[T]) AddUnhurried(item T, rest time.Duration) bool {
	b.mu.Lock()
	room, sooner := len(b.waiting) < b.MaxWaiting, len(b.waiting) == 0 || rest < b.rest
	if room {
		b.waiting = append(b.waiting, item)
	}
	if sooner {
		b.rest = rest
	}
	plenty := len(b.waiting) == b.Plenty
	b.mu.Unlock()
	if sooner || plenty {
		b.dispatch()
	}
	return room
}

// dispatch starts the batches that are due. Whatever it leaves waiting, the alarm or the end of a
// batch dispatches.
func (b *Batcher[T]) dispatch() {
	for batch := b.take(); batch != nil; batch = b.take() {
		began := time.Now()
		b.Start(batch, func() { b.finish(time.Since(began)) })
	}
}

func (b *Batcher[T]) finish(took time.Duration) {
	b.mu.Lock()
	b.running--
	took = min(took, max(4*b.usual, 2*maxBatchGap)) // One stall says little of the next batch.
	b.usual = (3*cmp.Or(b.usual, took) + took) / 4
	b.mu.Unlock()
	b.dispatch()
}

// take closes a batch, if one is due.
func (b *Batcher[T]) take() []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 || b.running >= b.MaxInFlight {
		return nil
	}
	now := time.Now()
	pause := b.rest
	if b.running > 0 {
		pause = max(pause, min(cmp.Or(b.usual/2, maxBatchGap), maxBatchGap))
	}
	if b.running > 0 && len(b.waiting) < b.Plenty {
		pause = max(pause, b.MinGap)
	}
	if early := pause - now.Sub(b.began); early > 0 {
		b.setAlarm(early)
		return nil
	}
	if b.alarm != nil {
		b.alarm.Stop()
	}
	batch := b.fill()
	if len(batch) == 0 {
		return nil
	}
	b.began = now
	b.running++
	return batch
}

// fill removes the oldest items, until those that are still wanted weigh enough.
func (b *Batcher[T]) fill() []T {
	seen, kept := 0, 0
	for weight := 0; seen < len(b.waiting) && weight < b.MaxWeight; seen++ {
		if item := b.waiting[seen]; b.Abandoned == nil || !b.Abandoned(item) {
			b.waiting[kept] = item
			kept++
			weight += item.Weight()
		}
	}
	batch := b.waiting[:kept:kept]
	if b.waiting = b.waiting[seen:]; len(b.waiting) == 0 {
		b.waiting = nil
	}
	return batch
}

func (b *Batcher[T]) setAlarm(after time.Duration) {
	if b.alarm == nil {
		b.alarm = time.AfterFunc(after, b.dispatch)
	} else {
		b.alarm.Reset(after)
	}
}

// SetMinGap changes MinGap while the Batcher is in use. Items that wait already may still wait out the old one.
func (b *Batcher[T]) SetMinGap(gap time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.MinGap = gap
}

// Usual is how long batches have lately taken.
func (b *Batcher[T]) Usual() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.usual
}

// Backlog is the number of items that wait for a batch.
func (b *Batcher[T]) Backlog() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.waiting)
}

// Pause starts no batch until resume is called. Tests use it to stand for a slow disk.
func (b *Batcher[T]) Pause() (resume func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running += b.MaxInFlight
	return func() {
		b.mu.Lock()
		b.running -= b.MaxInFlight
		b.mu.Unlock()
		b.dispatch()
	}
}
