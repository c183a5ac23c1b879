package rpc

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/stack"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A hedge is a second try that leaves while the first is still out. Health steers calls away from a peer that
// has been slow for some rounds; a hedge covers those rounds, and single pauses. It leaves a little
// after the 95th percentile of its kind of call, so it adds only a few calls in a hundred on any network.
const (
	// The estimate falls by one step for a quicker call and rises by 19 for a slower, so it rests where
	// one call in 20 is slower. A step is this part of it.
	estimateSteps, stepsUp = 512, 19
	// The median moves by one step either way.
	medianSteps = 32
)

// Timing follows how long one kind of call takes. The zero Timing is ready for use.
type Timing struct {
	// Patience, if set, is the delay of every hedge. It is for calls that are sent so many at a time that all are late.
	Patience time.Duration

	p95, median atomic.Int64
}

func (t *Timing) estimate() time.Duration {
	if p95 := t.p95.Load(); p95 != 0 {
		return time.Duration(p95)
	}
	return timeouts.Stall
}

// Observe takes how long a caller waited for its answer, hedges included.
func (t *Timing) Observe(took time.Duration) {
	p95 := t.estimate()
	step := p95 / estimateSteps
	if took > p95 {
		p95 = min(p95+stepsUp*step, timeouts.MaxHedge)
	} else {
		p95 = max(p95-step, time.Millisecond)
	}
	t.p95.Store(int64(p95)) // If two race, one is lost, which does no harm.

	median := max(time.Duration(t.median.Load()), timeouts.MinHedge/2)
	if took > median {
		median = min(median+median/medianSteps, timeouts.Probe/2)
	} else {
		median -= median / medianSteps
	}
	t.median.Store(int64(median))
}

// HedgeAfter returns how long to wait for an answer before trying elsewhere too. Below the least delay there
// is little to gain, and a collection or a timer's tick would set hedges off. The greatest delay gives way to twice the median,
// since in an overloaded cluster every call would outlast it, and be made again.
func (t *Timing) HedgeAfter() time.Duration {
	usual := min(max(t.estimate()*3/2, timeouts.MinHedge), timeouts.MaxHedge)
	return cmp.Or(t.Patience, max(usual, 2*time.Duration(t.median.Load())))
}

// Tries is the waiting side of one hedged request, and starts no goroutine. Its user sends each try, has the
// answer put on Answers, and calls Next until it has heard enough. Requests that need a quorum use it directly,
// since each has its own rule for what is enough and whom to ask next. Others use FirstAnswer or Hedge.
type Tries[T any] struct {
	// Answers has room for every try, so a late one never blocks.
	Answers chan T
	Began   time.Time

	overdue *time.Ticker
	timeout time.Duration
	tooSlow error
}

// NewTries begins a request of at most n tries, which is overdue every hedgeAfter. If it is overdue when timeout
// has passed, it fails with tooSlow; a timeout of zero is none. The caller must call Stop.
func NewTries[T any](n int, hedgeAfter, timeout time.Duration, tooSlow error) Tries[T] {
	return Tries[T]{make(chan T, n), time.Now(), time.NewTicker(hedgeAfter), timeout, tooSlow}
}

// Next waits for an answer, or until the request is overdue and may deserve another try.
func (t Tries[T]) Next(ctx context.Context) (answer T, overdue bool, err error) {
	select {
	case answer = <-t.Answers:
		return answer, false, nil
	case <-t.overdue.C:
		if t.timeout > 0 && time.Since(t.Began) >= t.timeout {
			err = t.tooSlow
		}
		return answer, true, err
	case <-ctx.Done():
		return answer, false, ctx.Err()
	}
}

// HedgeAfter makes the request overdue at a new interval, from now.
func (t Tries[T]) HedgeAfter(interval time.Duration) { t.overdue.Reset(interval) }

// Stop releases the timer.
func (t Tries[T]) Stop() { t.overdue.Stop() }

// ErrTooSlow means that FirstAnswer gave up on tries that were still out.
var ErrTooSlow = errors.New("no answer in time")

// FirstAnswer starts up to n tries, each when the one before it has failed or is overdue, until accept takes an
// answer or has refused them all. Start must not block, and must see that one answer is sent. The last try has
// timeout to answer, unless that is zero. If mayHedge is not nil, it is asked before a try that is overdue is followed by another.
func FirstAnswer[T any](
	ctx context.Context, timing *Timing, n int, timeout time.Duration, mayHedge func(late int) bool,
	start func(i int, answers chan<- T), accept func(T) bool,
) (accepted bool, _ error) {
	tries := NewTries[T](n, timing.HedgeAfter(), 0, nil)
	defer tries.Stop()
	var lastBegan time.Time
	for started, refused, isDue := 0, 0, true; refused < n; {
		if started < n && isDue {
			start(started, tries.Answers)
			started, lastBegan = started+1, time.Now()
		}
		last := started == n && timeout > 0
		if last {
			tries.HedgeAfter(timeout)
		} else {
			tries.HedgeAfter(timing.HedgeAfter())
		}
		answer, overdue, err := tries.Next(ctx)
		switch {
		case err != nil:
			return false, err
		case overdue && last:
			return false, ErrTooSlow
		case overdue:
			isLost := timeout > 0 && time.Since(lastBegan) >= timeout
			isDue = started < n && (isLost || mayHedge == nil || mayHedge(started-1))
		case accept(answer):
			timing.Observe(time.Since(tries.Began))
			return true, nil
		default:
			refused, isDue = refused+1, true
		}
	}
	return false, nil
}

// Hedge is FirstAnswer for tries that block, of which there must be at least one. It returns the first success or
// else the last failure. Each try gets a goroutine; those that are left are cancelled, but not awaited.
func Hedge[T any](ctx context.Context, timing *Timing, n int, try func(ctx context.Context, i int) (T, error)) (T, error) {
	return HedgeIf(ctx, timing, n, nil, try)
}

// HedgeIf is Hedge with FirstAnswer's mayHedge.
func HedgeIf[T any](
	ctx context.Context, timing *Timing, n int, mayHedge func(late int) bool, try func(ctx context.Context, i int) (T, error),
) (T, error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	start := func(i int, results chan<- result) {
		stack.Go(func() {
			var r result
			defer func() { results <- r }()
			defer panics.Catch(&r.err)
			r.value, r.err = try(ctx, i)
		})
	}
	var last result
	_, err := FirstAnswer(ctx, timing, n, 0, mayHedge, start, func(r result) bool {
		last = r
		return r.err == nil
	})
	return last.value, cmp.Or(err, last.err)
}
