package rpc

import (
	"context"
	"sync/atomic"
	"time"
)

// A hedge is a second try that leaves while the first is still out. Health steers calls away from a peer that
// has been slow for some rounds; a hedge covers those rounds, and single pauses. It leaves a little
// after the 95th percentile of its kind of call, so it adds only a few calls in a hundred on any network.
const (
	firstEstimate = 100 * time.Millisecond
	// Below minHedge there is little to gain, and a collection or a timer's tick would set hedges off.
	minHedge, maxHedge = 20 * time.Millisecond, 250 * time.Millisecond
	// The estimate falls by one step for a quicker call and rises by 19 for a slower, so it rests where
	// one call in 20 is slower. A step is this part of it.
	estimateSteps, stepsUp = 512, 19
)

// Timing follows how long one kind of call takes. The zero Timing is ready for use.
type Timing struct{ p95 atomic.Int64 }

func (t *Timing) estimate() time.Duration {
	if p95 := t.p95.Load(); p95 != 0 {
		return time.Duration(p95)
	}
	return firstEstimate
}

// Observe takes how long a caller waited for its answer, hedges included.
func (t *Timing) Observe(took time.Duration) {
	p95 := t.estimate()
	if step := p95 / estimateSteps; took > p95 {
		p95 = min(p95+stepsUp*step, maxHedge)
	} else {
		p95 = max(p95-step, time.Millisecond)
	}
	t.p95.Store(int64(p95)) // If two race, one is lost, which does no harm.
}

// HedgeAfter returns how long to wait for an answer before trying elsewhere too.
func (t *Timing) HedgeAfter() time.Duration { return min(max(t.estimate()*3/2, minHedge), maxHedge) }

// Hedge runs up to n tries, of at least one, and returns the first success or else the last failure. Each
// starts when the one before it has failed or is overdue. Tries that are left are cancelled, but not awaited.
func Hedge[T any](ctx context.Context, timing *Timing, n int, try func(ctx context.Context, i int) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, began := make(chan result, n), time.Now()
	overdue := time.NewTimer(timing.HedgeAfter())
	defer overdue.Stop()
	for started, ended := 0, 0; ; {
		if i := started; i < n {
			started++
			overdue.Reset(timing.HedgeAfter())
			go func() {
				value, err := try(ctx, i)
				results <- result{value, err}
			}()
		}
		select {
		case r := <-results:
			if r.err == nil {
				timing.Observe(time.Since(began))
				return r.value, nil
			}
			ended++
			if ended == n {
				return r.value, r.err
			}
		case <-overdue.C:
		}
	}
}
