package refstore

import (
	"context"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

// A Deadline is the one wait that a request has for shards that are down. It begins with a call, and ends with the next answer
// from any shard. Once it has lasted as long as one call may, or such a shard has failed a call, the request's other calls to those
// fail at once. So a request of many steps is refused as soon as one of a single step is. A shard that is merely slow is still waited for.
//
// The nil Deadline, which is that of background work, never passes.
type Deadline struct {
	began  atomic.Pointer[time.Time]
	failed atomic.Bool
}

// DeadlineKey is the key of a *Deadline in a context.
type DeadlineKey struct{}

// WithDeadline returns the context of a request, unless ctx is one already.
func WithDeadline(ctx context.Context) context.Context {
	if DeadlineOf(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, DeadlineKey{}, new(Deadline))
}

// DeadlineOf returns the request's.
func DeadlineOf(ctx context.Context) *Deadline {
	d, _ := ctx.Value(DeadlineKey{}).(*Deadline)
	return d
}

// Begin comes before a call. It returns d.
func (d *Deadline) Begin() *Deadline {
	if d != nil && d.began.Load() == nil {
		d.began.CompareAndSwap(nil, new(time.Now()))
	}
	return d
}

// Answered comes after a shard's answer.
func (d *Deadline) Answered() {
	if d != nil {
		d.began.Store(nil)
	}
}

// Failed comes after a call that a shard has failed by being down.
func (d *Deadline) Failed() {
	if d != nil {
		d.failed.Store(true)
	}
}

// Passed reports whether the request may wait no more for a shard that is down.
func (d *Deadline) Passed() bool {
	return d != nil && d.failed.Load() || d.Waited() >= timeouts.ShardCall
}

// Waited is how long the wait has lasted.
func (d *Deadline) Waited() time.Duration {
	if d == nil {
		return 0
	}
	if began := d.began.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}
