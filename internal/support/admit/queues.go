// Package admit is admission control: it decides whose work goes next, and whose is refused.
//
// Its main type is Queues, a semaphore for each key with fair queueing in front of it. Gate lets work in as fast as the cores
// finish it. Pacer is a rate limiter, and Retries detects clients that retry in a loop.
//
// Every queue is bounded in length and in time (I7). Callers are served round-robin, so one who asks for much waits
// only behind their own requests.
package admit

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/trace"
)

const (
	maxWait = time.Minute
	// Git does not try a clone again, and a thousand may be ahead of it.
	maxDownloadWait = time.Hour

	// Queues widen only while a permit is held for less than quickHold, on average over about holdSamples of them. If
	// permits are held for longer, the bottleneck is some shard or disk, and more callers would only add to its
	// backlog. No sample counts as more than longestHold, so that the few requests which wait for a dead shard do not
	// speak for the rest.
	quickHold, longestHold, holdSamples = 750 * time.Millisecond, time.Second, 64
)

// ErrOverloaded means that a caller got no permit, and nothing was done.
var ErrOverloaded = errors.New("overloaded")

// Caller is who waits. Credentials are served round-robin, and so are the users of each, so that inventing user names
// gains nothing over another credential.
type Caller struct {
	Credential string
	User       string
}

// Stage says how much is lost if a request is refused.
type Stage string

// The stages.
const (
	// New work is the first request of a command. It is what an overload sheds.
	New Stage = "new"
	// Surplus work is New, and its credential asks too much of the node. See Overload.
	Surplus Stage = "surplus"
	// Begun work follows a request that was served.
	Begun Stage = "begun"
	// Unforeseen work has begun, but needs something that its first request could not tell. So that could not be shed in its place.
	Unforeseen Stage = "unforeseen"
	// Bulk work is a long transfer, which waits behind others as long.
	Bulk Stage = "bulk"
	// Download is a long fetch, which waits for its turn however many are ahead.
	Download Stage = "download"
)

func (s Stage) isFirst() bool { return s == New || s == Surplus }

// Queues is a set of semaphores, one for each key, such as a ref or a shard. Each has a fixed number of permits and a
// bounded queue of waiters. An idle key takes no memory.
//
// A caller who finds no free permit meets three rules:
//
//	Reserve   If another caller holds most of the permits, this one may enter at once. See reserve.go and spare.go.
//	Order     Waiters are served round-robin by credential and then by user. See fairQueue.
//	Shedding  A burst waits, but a queue that goes on growing refuses New work. See backlog.
type Queues[K comparable] struct {
	permits, widest int
	spares          int
	maxWaiting      int
	metrics         queueMetrics
	// stage is what a trace calls a wait here.
	stage string
	// load is shared by a queue and its subqueues.
	load       *load
	isSubqueue bool
	// sixteenths is each queue's share of the whole's permits.
	sixteenths int
	// window is what each queue's is at first.
	window window

	mu     sync.Mutex
	queues map[K]*queue
	// idle is the last to be forgotten. It counts no holders, and its memory goes to the next key.
	idle *queue
}

type load struct {
	// meanHold is the mean time for which a permit is held, and inSubqueues counts those who wait in one.
	meanHold, inSubqueues atomic.Int64
	narrowing             narrowing
}

// queue is the semaphore of one key.
type queue struct {
	running int
	// window, if the queues have one, is in place of the permits.
	window  window
	reserve reserve
	spares  spares
	waiting backlog
	// meanHold is as in load, but for this key alone.
	meanHold time.Duration
	// watched is set while a timer follows the trend of the backlog.
	watched bool
}

// pool is where a permit comes from.
type pool int

const (
	ordinaryPool pool = iota
	reservePool
	sparePool
)

// NewQueues returns queues that each have so many permits, and room for maxWaiting waiters of one credential and
// twice as many in all. The name labels their metrics.
func NewQueues[K comparable](name string, permits, maxWaiting int) *Queues[K] {
	return NewWideningQueues[K](name, permits, permits, maxWaiting)
}

// NewWideningQueues returns queues for short work that waits for other nodes. On a slower network the same
// load needs more permits, so each queue has up to widest of them while that work stays quick.
func NewWideningQueues[K comparable](name string, permits, widest, maxWaiting int) *Queues[K] {
	return &Queues[K]{
		permits: permits, widest: widest, maxWaiting: maxWaiting, metrics: metricsFor(name), stage: name + "_queue",
		load: new(load), sixteenths: 16, queues: map[K]*queue{},
	}
}

// NewSubqueues returns queues that lead into whole, and are each so many sixteenths as wide as it is at the time, or
// as it is when narrow if their own work is slow.
// Those who wait in them are part of its backlog, so it sheds New work even if the pile is all in front of it.
func NewSubqueues[K comparable](name string, whole *Queues[struct{}], sixteenths int) *Queues[K] {
	sub := NewWideningQueues[K](name, whole.permits*sixteenths/16, whole.widest*sixteenths/16, whole.maxWaiting)
	sub.load, sub.isSubqueue, sub.sixteenths = whole.load, true, sixteenths
	return sub
}

// NarrowIn has the queues and their subqueues narrow during an overload.
func (l *Queues[K]) NarrowIn(overload *Overload) *Queues[K] {
	l.load.narrowing.overload = overload
	return l
}

// Enter waits for a permit. Unless it fails, the caller must call leave, once.
func (l *Queues[K]) Enter(ctx context.Context, key K, who Caller, stage Stage) (leave func(), err error) {
	w, from, err := l.join(key, who, stage)
	if w != nil {
		err = l.await(ctx, key, stage, w)
		from = w.from
	}
	if err != nil {
		return nil, err
	}
	return l.leaver(key, who, from, stage), nil
}

// TryEnter is Enter for a permit that is free. It returns nil if none is.
func (l *Queues[K]) TryEnter(key K, who Caller, stage Stage) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, from, taken := l.take(key, who); taken {
		return l.leaver(key, who, from, stage)
	}
	return nil
}

// Waiting counts those who wait for a key's permits.
func (l *Queues[K]) Waiting(key K) (count int) {
	l.with(key, func(at *queue) { count = at.waiting.len })
	return count
}

func (l *Queues[K]) leaver(key K, who Caller, from pool, stage Stage) func() {
	began := time.Now()
	return func() { l.leave(key, who, from, stage, time.Since(began)) }
}

// with calls use under the lock, unless the key is idle.
func (l *Queues[K]) with(key K, use func(*queue)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := l.queues[key]; at != nil {
		use(at)
	}
}

func (l *Queues[K]) hasRoom(at *queue) bool {
	if l.window.least > 0 {
		return at.window.hasRoom(at.running, at.waiting.len)
	}
	if !l.load.narrowing.allows(at.running, l.sixteenths) {
		return false
	}
	return at.running < l.permits || at.running < l.widest && l.mayWiden(at)
}

// mayWiden reports whether more callers would only overlap their waits. The measure of that lags behind a burst,
// so a queue does not widen while one user holds as many permits as it has when narrow.
func (l *Queues[K]) mayWiden(at *queue) bool {
	isQuick := max(time.Duration(l.load.meanHold.Load()), at.meanHold) < quickHold
	return isQuick && at.reserve.users.heldByHog() < l.permits
}

// count notes that a caller has taken or returned a permit.
func (l *Queues[K]) count(at *queue, who Caller, from pool, change int) {
	at.spares.add(who, change)
	switch from {
	case ordinaryPool:
		at.running += change
		at.reserve.add(who, change, l.permits)
	case reservePool:
		at.reserve.inUse += change
	case sparePool:
		at.spares.inUse += change
	}
}

// admitWaiters hands out a queue's free permits.
func (l *Queues[K]) admitWaiters(at *queue) {
	for at.waiting.len > 0 && l.hasRoom(at) {
		l.admit(at, at.waiting.next(), ordinaryPool)
	}
}

// admitNewcomers hands out its free spare permits.
func (l *Queues[K]) admitNewcomers(at *queue) {
	waiting := &at.waiting.fairQueue
	for w := at.spares.firstIn(waiting); w != nil; w = at.spares.firstIn(waiting) {
		waiting.remove(w)
		l.admit(at, w, sparePool)
	}
}

func (l *Queues[K]) admit(at *queue, w *waiter, from pool) {
	l.count(at, w.who, from, +1)
	w.from = from
	w.answer <- nil
}

func (l *Queues[K]) await(ctx context.Context, key K, stage Stage, w *waiter) error {
	l.metrics.waiting.Inc()
	defer l.metrics.waiting.Dec()
	defer trace.Of(ctx).Stage(l.stage, w.joined)
	if l.isSubqueue {
		l.load.inSubqueues.Add(1)
		defer l.load.inSubqueues.Add(-1)
	}
	patience, why := maxWait, ErrOverloaded
	switch stage {
	case Download:
		patience = maxDownloadWait
	case Surplus:
		patience, why = surplusWait(ctx), ErrShed
	}
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case err := <-w.answer:
		return err
	case <-timer.C:
	case <-ctx.Done():
		why = ctx.Err()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(w.answer) == 0 {
		l.dismiss(l.queues[key], w, why)
	}
	return <-w.answer
}

func (l *Queues[K]) dismiss(at *queue, w *waiter, why error) {
	at.waiting.remove(w)
	if errors.Is(why, ErrOverloaded) {
		l.metrics.refused.Inc()
	}
	w.answer <- why
}

// take gives the caller a permit of a key's queue, if some pool has one for them.
func (l *Queues[K]) take(key K, who Caller) (at *queue, from pool, taken bool) {
	if at = l.queues[key]; at == nil {
		if at, l.idle = l.idle, nil; at == nil {
			at = &queue{spares: newSpares(l.spares)}
		}
		*at = queue{reserve: at.reserve, spares: at.spares, window: l.window}
		l.queues[key] = at
	}
	l.admitWaiters(at)
	if from, taken = l.poolFor(at, who); taken {
		l.count(at, who, from, +1)
	}
	return at, from, taken
}

// join gives the caller a permit from some pool, or refuses them, or returns their place in the backlog.
func (l *Queues[K]) join(key K, who Caller, stage Stage) (_ *waiter, from pool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, from, taken := l.take(key, who)
	if taken {
		return nil, from, nil
	}
	// One credential may fill half of the queue, and half of that is kept for its users who have no one in it.
	own, all := at.waiting.lenOf(who.Credential), at.waiting.len
	if sheddable := at.waiting.sheddable.Len(); !stage.isFirst() { // New work takes no room from work that has begun.
		own, all = own-sheddable, all-sheddable
	}
	overShare := own >= l.maxWaiting || own >= l.maxWaiting/2 && at.waiting.has(who)
	if all >= 2*l.maxWaiting || overShare {
		at.waiting.joined++
		l.metrics.refused.Inc()
		return nil, 0, ErrOverloaded
	}
	if (stage.isFirst() || stage == Unforeseen) && !at.watched {
		at.watched, at.waiting.trend = true, trend{began: time.Now(), upstream: l.upstream()}
		time.AfterFunc(reviewInterval, func() { l.watch(key, at) })
	}
	return at.waiting.join(who, stage), 0, nil
}

// upstream counts those who wait in subqueues, on their way to this queue.
func (l *Queues[K]) upstream() int {
	if l.isSubqueue {
		return 0
	}
	return int(l.load.inSubqueues.Load())
}

// watch reviews a backlog until no one waits, and it does not stand.
func (l *Queues[K]) watch(key K, at *queue) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at.waiting.review(l.upstream(), func(w *waiter) { l.dismiss(at, w, ErrShed) })
	at.watched = at.waiting.stands() || at.waiting.len+l.upstream() > 0
	if at.watched {
		time.AfterFunc(reviewInterval, func() { l.watch(key, at) })
	} else {
		at.waiting.trend = trend{}
	}
	l.forgetIfIdle(key, at)
}

func (l *Queues[K]) poolFor(at *queue, who Caller) (_ pool, open bool) {
	switch {
	case l.hasRoom(at):
		return ordinaryPool, true
	case at.reserve.isOpenTo(who, l.permits):
		return reservePool, true
	}
	return sparePool, at.spares.areOpenTo(who)
}

// leave hands the caller's permit to whoever is next.
func (l *Queues[K]) leave(key K, who Caller, from pool, stage Stage, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.queues[key]
	l.count(at, who, from, -1)
	isQuickStart := stage.isFirst() && took < quickHold // A flood of those must not hide that pushes are slow.
	switch {
	case isQuickStart:
	case l.isSubqueue:
		at.meanHold += (min(took, longestHold) - at.meanHold) / holdSamples
	default:
		l.load.meanHold.Add((int64(min(took, longestHold)) - l.load.meanHold.Load()) / holdSamples)
	}
	if !l.isSubqueue && !stage.isFirst() {
		l.load.narrowing.learn(took, l.permits, l.widest)
	}
	l.admitWaiters(at)
	l.admitNewcomers(at)
	l.forgetIfIdle(key, at)
}

func (l *Queues[K]) forgetIfIdle(key K, at *queue) {
	if !at.watched && at.running+at.reserve.inUse+at.spares.inUse == 0 {
		delete(l.queues, key)
		l.idle = at
	}
}
