// Package admit decides whose work goes next, and whose is turned away. Every queue is bounded in
// length and in time (I7), and callers take turns, so that one who asks for much waits only behind
// themselves.
package admit

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// A burst or a change of leader must refuse no one, so a caller waits out either.
	newPatience = 1500 * time.Millisecond
	// Once that has not been enough, a long queue would only add delay, so new work gives up soon.
	overloadPatience = 50 * time.Millisecond
	overloadMemory   = 500 * time.Millisecond
	// Work that has begun was paid for in part already, and is the last to be refused.
	begunPatience = 5 * time.Second
	bulkPatience  = time.Minute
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
	// New work is the first request of a push or fetch.
	New Stage = "new"
	// Begun work follows a request that was served.
	Begun Stage = "begun"
	// Bulk work is a long transfer, which waits behind others as long.
	Bulk Stage = "bulk"
)

// Lanes lets a fixed number of callers into the lane of each key. An idle lane takes no memory.
type Lanes[K comparable] struct {
	slots      int
	maxWaiting int
	metrics    laneMetrics

	mu    sync.Mutex
	lanes map[K]*lane
}

type lane struct {
	running         int
	shares          shares
	waiting         turns
	overloadedUntil time.Time
}

// NewLanes returns lanes that each run slots callers, and queue about maxWaiting more. The name
// labels their metrics.
func NewLanes[K comparable](name string, slots, maxWaiting int) *Lanes[K] {
	return &Lanes[K]{slots: slots, maxWaiting: maxWaiting, metrics: metricsFor(name), lanes: map[K]*lane{}}
}

// Enter waits for the caller's turn. Unless it fails, the caller must call leave, once.
func (l *Lanes[K]) Enter(ctx context.Context, key K, who Caller, stage Stage) (leave func(), err error) {
	w, patience, reserved, err := l.join(key, who, stage)
	if w != nil {
		err = l.await(ctx, key, w, patience)
	}
	if err != nil {
		return nil, err
	}
	return func() { l.leave(key, who, reserved) }, nil
}

func (l *Lanes[K]) await(ctx context.Context, key K, w *waiter, patience time.Duration) error {
	l.metrics.waiting.Inc()
	defer l.metrics.waiting.Dec()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-w.admitted:
		return nil
	case <-timer.C:
		return l.giveUp(key, w, ErrOverloaded)
	case <-ctx.Done():
		return l.giveUp(key, w, ctx.Err())
	}
}

// join admits the caller to a slot or to the reserve, refuses them, or returns their place in the queue.
func (l *Lanes[K]) join(key K, who Caller, stage Stage) (_ *waiter, patience time.Duration, reserved bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.lanes[key]
	if at == nil {
		at = &lane{}
		l.lanes[key] = at
	}
	if at.running < l.slots {
		at.running++
		at.shares.add(who, +1, l.slots)
		return nil, 0, false, nil
	}
	if at.shares.takeReserve(who, l.slots) {
		return nil, 0, true, nil
	}
	// Half of the queue is kept for callers who have no one in it.
	if n := at.waiting.len; n >= l.maxWaiting || n >= l.maxWaiting/2 && at.waiting.has(who) {
		at.overloadedUntil = time.Now().Add(overloadMemory)
		l.metrics.refused.Inc()
		return nil, 0, false, ErrOverloaded
	}
	patience = newPatience
	switch {
	case stage == Begun:
		patience = begunPatience
	case stage == Bulk:
		patience = bulkPatience
	case time.Now().Before(at.overloadedUntil):
		patience = overloadPatience
	}
	return at.waiting.push(who, stage), patience, false, nil
}

func (l *Lanes[K]) giveUp(key K, w *waiter, why error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-w.admitted:
		return nil
	default:
	}
	at := l.lanes[key]
	at.waiting.remove(w)
	if errors.Is(why, ErrOverloaded) {
		at.overloadedUntil = time.Now().Add(overloadMemory)
		l.metrics.refused.Inc()
	}
	return why
}

// leave hands the caller's slot to whoever is next.
func (l *Lanes[K]) leave(key K, who Caller, reserved bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := l.lanes[key]
	if reserved {
		at.shares.reserved--
	} else {
		at.shares.add(who, -1, l.slots)
		at.running--
		if next := at.waiting.pop(); next != nil {
			at.running++
			at.shares.add(next.who, +1, l.slots)
			close(next.admitted)
		}
	}
	if at.running+at.shares.reserved == 0 {
		delete(l.lanes, key)
	}
}
