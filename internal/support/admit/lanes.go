// Package admit decides whose work goes next, and whose is turned away. Every queue is bounded in
// length and in time (I7), and callers take turns, so that one who asks for much waits only behind
// themselves.
package admit

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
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

	// While pushes and fetches both wait, a new fetch gets one turn in fetchShare.
	fetchShare = 8

	// Lanes widen only while a turn takes under quickTurn, on average over about turnMemory of them. If turns
	// take longer, the queue is at some shard or disk, and more callers would only add to it. None counts
	// as more than longestTurn, so that the few which wait for a dead shard do not speak for the rest.
	quickTurn, longestTurn, turnMemory = 250 * time.Millisecond, time.Second, 256
)

// ErrOverloaded means that a caller's turn did not come, and nothing was done.
var ErrOverloaded = errors.New("overloaded")

// Caller is who waits. Credentials take turns, and so do the users of each, so that inventing user
// names gains nothing over another credential.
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
)

// Lanes lets a bounded number of callers into the lane of each key. An idle lane takes no memory.
type Lanes[K comparable] struct {
	slots, widest int
	maxWaiting    int
	metrics       laneMetrics
	// meanTurn is that of the whole, for lanes that are a part of others.
	meanTurn *atomic.Int64
	isPart   bool

	mu    sync.Mutex
	lanes map[K]*lane
}

type lane struct {
	running int
	shares  shares
	// New fetches have a queue of their own, which has been passed over so many times in a row.
	others, fetches queue
	passedOver      int
}

type queue struct {
	turns
	overloadedUntil time.Time
}

func (at *lane) queue(stage Stage) *queue {
	if stage == NewFetch {
		return &at.fetches
	}
	return &at.others
}

// next removes the waiter whose turn it is, if any.
func (at *lane) next() *waiter {
	if at.fetches.len == 0 {
		return at.others.pop()
	}
	at.passedOver++
	if at.others.len > 0 && at.passedOver < fetchShare {
		return at.others.pop()
	}
	at.passedOver = 0
	return at.fetches.pop()
}

// NewLanes returns lanes that each run slots callers, and queue about maxWaiting more. The name
// labels their metrics.
func NewLanes[K comparable](name string, slots, maxWaiting int) *Lanes[K] {
	return NewWideningLanes[K](name, slots, slots, maxWaiting)
}

// NewWideningLanes returns lanes for short work that waits for other nodes. On a slower network the same
// load needs more slots, so each lane runs up to widest callers while the cores are not busy.
func NewWideningLanes[K comparable](name string, slots, widest, maxWaiting int) *Lanes[K] {
	return &Lanes[K]{
		slots: slots, widest: widest, maxWaiting: maxWaiting, metrics: metricsFor(name),
		meanTurn: new(atomic.Int64), lanes: map[K]*lane{},
	}
}

// NewParts returns lanes that lead into whole, and are each so many sixteenths as wide as it is at the time.
func NewParts[K comparable](name string, whole *Lanes[struct{}], sixteenths int) *Lanes[K] {
	parts := NewWideningLanes[K](name, whole.slots*sixteenths/16, whole.widest*sixteenths/16, whole.maxWaiting)
	parts.meanTurn, parts.isPart = whole.meanTurn, true
	return parts
}

// Enter waits for the caller's turn. Unless it fails, the caller must call leave, once.
func (l *Lanes[K]) Enter(ctx context.Context, key K, who Caller, stage Stage) (leave func(), err error) {
	w, timeout, reserved, err := l.join(key, who, stage)
	if w != nil {
		err = l.await(ctx, key, stage, w, timeout)
	}
	if err != nil {
		return nil, err
	}
	began := time.Now()
	return func() { l.leave(key, who, reserved, time.Since(began)) }, nil
}

func (l *Lanes[K]) hasRoom(at *lane) bool {
	return at.running < l.slots || at.running < l.widest && l.mayWiden(at)
}

// mayWiden reports whether more callers would only overlap their waits. The measures of that lag behind a burst,
// so a lane does not widen while one user holds as many slots as it has when narrow.
func (l *Lanes[K]) mayWiden(at *lane) bool {
	return l.meanTurn.Load() < int64(quickTurn) && !coresBusy.Load() && at.shares.users.heldByHog() < l.slots
}

// admitWaiters fills the room that a lane has.
func (l *Lanes[K]) admitWaiters(at *lane) {
	for l.hasRoom(at) {
		w := at.next()
		if w == nil {
			return
		}
		at.running++
		at.shares.add(w.who, +1, l.slots)
		close(w.admitted)
	}
}

func (l *Lanes[K]) await(ctx context.Context, key K, stage Stage, w *waiter, timeout time.Duration) error {
	l.metrics.waiting.Inc()
	defer l.metrics.waiting.Dec()
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-w.admitted:
		return nil
	case <-timer.C:
		return l.giveUp(key, stage, w, ErrOverloaded)
	case <-ctx.Done():
		return l.giveUp(key, stage, w, ctx.Err())
	}
}

// join admits the caller to a slot or to the reserve, refuses them, or returns their place in the queue.
func (l *Lanes[K]) join(key K, who Caller, stage Stage) (_ *waiter, timeout time.Duration, reserved bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.lanes[key]
	if at == nil {
		at = &lane{}
		l.lanes[key] = at
	}
	l.admitWaiters(at)
	if l.hasRoom(at) {
		at.running++
		at.shares.add(who, +1, l.slots)
		return nil, 0, false, nil
	}
	if at.shares.takeReserve(who, l.slots) {
		return nil, 0, true, nil
	}
	// Half of the queue is kept for callers who have no one in it.
	waiting := at.queue(stage)
	if n := waiting.len; n >= l.maxWaiting || n >= l.maxWaiting/2 && waiting.has(who) {
		waiting.overloadedUntil = time.Now().Add(overloadMemory)
		l.metrics.refused.Inc()
		return nil, 0, false, ErrOverloaded
	}
	timeout = newTimeout
	switch {
	case stage == Begun:
		timeout = begunTimeout
	case stage == Bulk:
		timeout = bulkTimeout
	case time.Now().Before(waiting.overloadedUntil):
		timeout = overloadTimeout
	}
	return waiting.push(who, stage), timeout, false, nil
}

func (l *Lanes[K]) giveUp(key K, stage Stage, w *waiter, why error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-w.admitted:
		return nil
	default:
	}
	waiting := l.lanes[key].queue(stage)
	waiting.remove(w)
	if errors.Is(why, ErrOverloaded) {
		waiting.overloadedUntil = time.Now().Add(overloadMemory)
		l.metrics.refused.Inc()
	}
	return why
}

// leave hands the caller's slot to whoever is next.
func (l *Lanes[K]) leave(key K, who Caller, reserved bool, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.lanes[key]
	if reserved {
		at.shares.reserved--
	} else {
		at.shares.add(who, -1, l.slots)
		at.running--
	}
	if !l.isPart {
		l.meanTurn.Add((int64(min(took, longestTurn)) - l.meanTurn.Load()) / turnMemory)
	}
	l.admitWaiters(at)
	if at.running+at.shares.reserved == 0 {
		delete(l.lanes, key)
	}
}
