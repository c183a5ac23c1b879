// Package admit is admission control: it decides whose work goes next, and whose is refused.
//
// Its main type is Queues, a semaphore for each key with fair queueing in front of it. Pacer is a rate limiter,
// Heat finds the key that is most in demand, Retries detects clients that retry in a loop, and MeasureCores detects
// that the node is short of CPU.
//
// Every queue is bounded in length and in time (I7). Callers are served round-robin, so one who asks for much waits
// only behind their own requests.
package admit

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// A burst or a change of leader must refuse no one, so a caller waits out either.
	newTimeout = 1500 * time.Millisecond
	// Once that has not been enough, a long queue would only add delay, so new work gives up soon.
	overloadTimeout = 50 * time.Millisecond
	overloadMemory  = 500 * time.Millisecond
	// Work that has begun was paid for in part already, and is the last to be refused.
	begunTimeout = 5 * time.Second
	bulkTimeout  = time.Minute
	// Git does not try a clone again, and a thousand may be ahead of it.
	downloadTimeout = time.Hour

	// While pushes and fetches both wait, one permit in fetchShare goes to a new fetch.
	fetchShare = 8

	// Queues widen only while a permit is held for less than quickHold, on average over about holdSamples of them. If
	// permits are held for longer, the bottleneck is some shard or disk, and more callers would only add to its
	// backlog. No sample counts as more than longestHold, so that the few requests which wait for a dead shard do not
	// speak for the rest.
	quickHold, longestHold, holdSamples = 250 * time.Millisecond, time.Second, 256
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
	// New work is a first request, such as a push's advertisement.
	New Stage = "new"
	// NewFetch is the first request of a fetch. It is the first to be refused, since a push saves someone's work.
	NewFetch Stage = "new fetch"
	// Begun work follows a request that was served.
	Begun Stage = "begun"
	// Bulk work is a long transfer, which waits behind others as long.
	Bulk Stage = "bulk"
	// Download is a long fetch, which waits for its turn however many are ahead.
	Download Stage = "download"
)

// Queues is a set of semaphores, one for each key, such as a ref or a shard. Each has a fixed number of permits and a
// bounded queue of waiters. An idle key takes no memory.
//
// A caller who finds no free permit meets three rules:
//
//	Reserve   If another caller holds most of the permits, this one may enter at once. See reserve.go and spare.go.
//	Order     Waiters are served round-robin by credential and then by user. See fairQueue.
//	Timeout   The wait depends on the Stage. After one refusal, new work waits only briefly for a while,
//	          as in CoDel, so that an overloaded node answers quickly and builds no standing queue.
type Queues[K comparable] struct {
	permits, widest int
	spares          int
	maxWaiting      int
	metrics         queueMetrics
	// meanHold is the mean time for which a permit is held. Subqueues read that of the queue they lead into.
	meanHold   *atomic.Int64
	isSubqueue bool
	// staysWide, if not nil, says that long holds and busy cores are no reason to narrow.
	staysWide func() bool

	mu     sync.Mutex
	queues map[K]*queue
}

// queue is the semaphore of one key.
type queue struct {
	running int
	reserve reserve
	spares  spares
	// New fetches have a wait list of their own, which has been passed over so many times in a row.
	others, fetches waitList
	passedOver      int
}

// pool is where a permit comes from.
type pool int

const (
	ordinaryPool pool = iota
	reservePool
	sparePool
)

type waitList struct {
	fairQueue
	overloadedUntil time.Time
}

func (at *queue) waitList(stage Stage) *waitList {
	if stage == NewFetch {
		return &at.fetches
	}
	return &at.others
}

// next removes the waiter who is to be served next, if any.
func (at *queue) next() *waiter {
	if at.fetches.len == 0 {
		return at.others.pop()
	}
	at.passedOver++
	if at.others.len > 0 && at.passedOver < fetchShare {
		return at.others.pop()
	}
	if at.others.len == 0 { // Pushes that gave up soon would go on leaving their permits to fetches.
		at.others.overloadedUntil = time.Time{}
	}
	at.passedOver = 0
	return at.fetches.pop()
}

// NewQueues returns queues that each have so many permits, and room for maxWaiting waiters of one credential and
// twice as many in all. The name labels their metrics.
func NewQueues[K comparable](name string, permits, maxWaiting int) *Queues[K] {
	return NewWideningQueues[K](name, permits, permits, maxWaiting)
}

// NewWideningQueues returns queues for short work that waits for other nodes. On a slower network the same
// load needs more permits, so each queue has up to widest of them while the cores are not busy.
func NewWideningQueues[K comparable](name string, permits, widest, maxWaiting int) *Queues[K] {
	return &Queues[K]{
		permits: permits, widest: widest, maxWaiting: maxWaiting, metrics: metricsFor(name),
		meanHold: new(atomic.Int64), queues: map[K]*queue{},
	}
}

// WideWhile has the queues, and any that are later made to lead into them, stay wide while a condition holds.
func (l *Queues[K]) WideWhile(holds func() bool) *Queues[K] {
	l.staysWide = holds
	return l
}

// NewSubqueues returns queues that lead into whole, and are each so many sixteenths as wide as it is at the time.
func NewSubqueues[K comparable](name string, whole *Queues[struct{}], sixteenths int) *Queues[K] {
	sub := NewWideningQueues[K](name, whole.permits*sixteenths/16, whole.widest*sixteenths/16, whole.maxWaiting)
	sub.meanHold, sub.staysWide, sub.isSubqueue = whole.meanHold, whole.staysWide, true
	return sub
}

// Enter waits for a permit. Unless it fails, the caller must call leave, once.
func (l *Queues[K]) Enter(ctx context.Context, key K, who Caller, stage Stage) (leave func(), err error) {
	w, timeout, from, err := l.join(key, who, stage)
	if w != nil {
		err = l.await(ctx, key, stage, w, timeout)
		from = w.from
	}
	if err != nil {
		return nil, err
	}
	began := time.Now()
	return func() { l.leave(key, who, from, time.Since(began)) }, nil
}

func (l *Queues[K]) hasRoom(at *queue) bool {
	return at.running < l.permits || at.running < l.widest && l.mayWiden(at)
}

// mayWiden reports whether more callers would only overlap their waits. The measures of that lag behind a burst,
// so a queue does not widen while one user holds as many permits as it has when narrow.
func (l *Queues[K]) mayWiden(at *queue) bool {
	hasSlack := l.meanHold.Load() < int64(quickHold) && !coresBusy.Load()
	staysWide := l.staysWide != nil && l.staysWide()
	return (hasSlack || staysWide) && at.reserve.users.heldByHog() < l.permits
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
	for l.hasRoom(at) {
		w := at.next()
		if w == nil {
			return
		}
		l.admit(at, w, ordinaryPool)
	}
}

// admitNewcomers hands out its free spare permits.
func (l *Queues[K]) admitNewcomers(at *queue) {
	for _, waiting := range [...]*fairQueue{&at.others.fairQueue, &at.fetches.fairQueue} {
		for w := at.spares.firstIn(waiting); w != nil; w = at.spares.firstIn(waiting) {
			waiting.remove(w)
			l.admit(at, w, sparePool)
		}
	}
}

func (l *Queues[K]) admit(at *queue, w *waiter, from pool) {
	l.count(at, w.who, from, +1)
	w.from = from
	close(w.admitted)
}

func (l *Queues[K]) await(ctx context.Context, key K, stage Stage, w *waiter, timeout time.Duration) error {
	l.metrics.waiting.Inc()
	defer l.metrics.waiting.Dec()
	limit := context.WithTimeout
	if timeout == newTimeout || timeout == begunTimeout { // These outlast a pause, and under strain every pause is longer.
		limit = timeouts.WithStretched
	}
	patience, cancel := limit(ctx, timeout)
	defer cancel()
	select {
	case <-w.admitted:
		return nil
	case <-patience.Done():
		return l.giveUp(key, stage, w, cmp.Or(ctx.Err(), ErrOverloaded))
	}
}

// join gives the caller a permit from some pool, or refuses them, or returns their place in the wait list.
func (l *Queues[K]) join(key K, who Caller, stage Stage) (_ *waiter, timeout time.Duration, from pool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.queues[key]
	if at == nil {
		at = &queue{spares: newSpares(l.spares)}
		l.queues[key] = at
	}
	l.admitWaiters(at)
	if from, open := l.poolFor(at, who); open {
		l.count(at, who, from, +1)
		return nil, 0, from, nil
	}
	// One credential may fill half of the queue, and half of that is kept for its users who have no one in it.
	waiting := at.waitList(stage)
	own := waiting.lenOf(who.Credential)
	overShare := own >= l.maxWaiting || own >= l.maxWaiting/2 && waiting.has(who)
	if waiting.len >= 2*l.maxWaiting || overShare {
		waiting.overloadedUntil = time.Now().Add(overloadMemory)
		l.metrics.refused.Inc()
		return nil, 0, 0, ErrOverloaded
	}
	timeout = newTimeout
	switch {
	case stage == Begun:
		timeout = begunTimeout
	case stage == Bulk:
		timeout = bulkTimeout
	case stage == Download:
		timeout = downloadTimeout
	case time.Now().Before(waiting.overloadedUntil):
		timeout = overloadTimeout
	}
	return waiting.push(who, stage), timeout, 0, nil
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

func (l *Queues[K]) giveUp(key K, stage Stage, w *waiter, why error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-w.admitted:
		return nil
	default:
	}
	waiting := l.queues[key].waitList(stage)
	waiting.remove(w)
	if errors.Is(why, ErrOverloaded) {
		waiting.overloadedUntil = time.Now().Add(overloadMemory)
		l.metrics.refused.Inc()
	}
	return why
}

// leave hands the caller's permit to whoever is next.
func (l *Queues[K]) leave(key K, who Caller, from pool, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.queues[key]
	l.count(at, who, from, -1)
	if !l.isSubqueue {
		l.meanHold.Add((int64(min(took, longestHold)) - l.meanHold.Load()) / holdSamples)
	}
	l.admitWaiters(at)
	l.admitNewcomers(at)
	if at.running+at.reserve.inUse+at.spares.inUse == 0 {
		delete(l.queues, key)
	}
}
