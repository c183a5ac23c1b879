package admit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/recent"
)

// A command passes several queues, and each by itself would take an overload for a burst until it had grown there for three seconds.
// So the node remembers who asks too much of it. Until that ends, their commands are Surplus, and its permits narrow (narrowing.go).
//
// A credential asks too much once any queue has shed its work, or its requests pile up, wherever in the node they wait.
const (
	// They pile up if they have grown by over one for each pileShare of its commands, in standingSpans in a row.
	pileShare = 4
	// It ends with a span in which under one in shedShare of its commands is shed.
	shedShare = 32
)

// ErrShed is ErrOverloaded from a queue that stands, or for Surplus work.
var ErrShed = fmt.Errorf("%w", ErrOverloaded)

// Overload knows who asks too much of a node. The zero Overload is ready for use.
type Overload struct {
	// until is when it is over, unless someone is found to ask too much again. It is in Unix nanoseconds.
	until atomic.Int64

	mu      sync.Mutex
	demands recent.Map[string, *demand]
}

// demand is one credential's.
type demand struct {
	isSurplus bool
	// shedAt is when it was last shed, or began to ask too much.
	shedAt   time.Time
	underWay atomic.Int64
	// These are of the span that began then.
	began                       time.Time
	commands, shed, wasUnderWay int64
	// grownSpans is how many before it have added to the pile.
	grownSpans int
}

func (o *Overload) lasts() bool { return time.Now().UnixNano() < o.until.Load() }

// Enter counts a credential's request until it calls leave.
func (o *Overload) Enter(credential string, stage Stage) (leave func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	d := o.demandOf(credential)
	if stage.isFirst() {
		d.commands++
	}
	d.underWay.Add(1)
	return func() { d.underWay.Add(-1) }
}

// NoteShed is told of each command that has got ErrShed.
func (o *Overload) NoteShed(credential string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	d := o.demandOf(credential)
	d.shed, d.shedAt = d.shed+1, time.Now()
	o.set(d, true)
}

// StageOf returns that of a credential's next command: New or Surplus.
func (o *Overload) StageOf(credential string) Stage {
	if !o.lasts() {
		return New
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.demandOf(credential).isSurplus {
		return Surplus
	}
	return New
}

type unshedKey struct{}

// WithPatience returns the context for a credential's next command. If that is Surplus, it may wait longer by as long as none has
// been shed. In an overload that is no time at all. But bursts with pauses between them are then served whole, and so end it.
func (o *Overload) WithPatience(ctx context.Context, credential string) context.Context {
	if !o.lasts() {
		return ctx
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return context.WithValue(ctx, unshedKey{}, time.Since(o.demandOf(credential).shedAt))
}

func surplusWait(ctx context.Context) time.Duration {
	unshed, _ := ctx.Value(unshedKey{}).(time.Duration)
	return standingWait + min(unshed, trendSpan)
}

func (o *Overload) set(d *demand, isSurplus bool) {
	if isSurplus && !d.isSurplus {
		d.shedAt = time.Now()
	}
	if d.isSurplus = isSurplus; isSurplus {
		o.until.Store(d.began.Add(2 * trendSpan).UnixNano())
	}
}

// demandOf begins the credential's next span, if that is due.
func (o *Overload) demandOf(credential string) *demand {
	d, generation := o.demands.Get(credential)
	if generation == recent.Absent {
		d = new(demand)
	}
	if generation != recent.Young {
		o.demands.Put(credential, d, 0, recent.Bounds{Entries: maxUsualCredentials})
	}
	if age := time.Since(d.began); age >= trendSpan {
		underWay, isRecent := d.underWay.Load(), age < 2*trendSpan
		if d.grownSpans++; !isRecent || underWay-d.wasUnderWay <= d.commands/pileShare+longQueue {
			d.grownSpans = 0
		}
		isShedding := isRecent && d.shed*shedShare > d.commands
		d.began, d.commands, d.shed, d.wasUnderWay = time.Now(), 0, 0, underWay
		o.set(d, isShedding || d.grownSpans >= standingSpans && underWay >= minStanding)
	}
	return d
}
