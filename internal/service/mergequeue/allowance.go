package mergequeue

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// A queue is serial, so whatever one change costs there, all those behind it wait for. Each change
// therefore has a budget of its own, and at first a small one. A change that spends it is sent back, and
// comes again marked as large. A large change is first tried outside the queue, where it delays no one.
// That turns away bombs and conflicts, and fills the caches. It then gets a batch to itself, and large
// batches alternate with usual ones.
//
// Many costly changes would still add up. So once a credential has had one refused, all its changes are
// tried outside the queue first, for suspicionSpan.
var (
	usualAllowance  = allowance{limit.Of[int64](64<<20, 256<<10), time.Second, errLarge, errLarge}
	warmUpAllowance = allowance{1 << 30, 20 * time.Second, errTooCostly, errOutOfTime}
	largeAllowance  = allowance{384 << 20, 10 * time.Second, errTooCostly, errOutOfTime}
	// A change that waits for checks has no client to try it again.
	waitingAllowance = allowance{warmUpAllowance.workBytes, roundWithin, errTooCostly, errOutOfTime}
)

// An allowance is what a change may spend on being merged once.
type allowance struct {
	workBytes int64
	// timeout starts when the change first has to wait for a permit. The usual change never does.
	timeout time.Duration
	// spent is the answer to a change that needs more work, and late to one that needs more time. Only the first is the
	// change's own doing, since its node may have been paused or busy.
	spent, late error
}

const suspicionSpan = time.Minute

// These reasons are never shown to a client.
const (
	reasonLarge    push.Reason = "large"
	reasonTryFirst push.Reason = "try_first"
)

var (
	errLarge     = &push.Refusal{Reason: reasonLarge, Message: "this change must be sent again as a large one"}
	errTryFirst  = &push.Refusal{Reason: reasonTryFirst, Message: "this change must be tried outside the queue"}
	errTooCostly = &push.Refusal{Reason: push.BadPack, Message: "merging this change costs more than the merge queue " +
		"allows; rebase it yourself and push again, or land it in parts"}
	errOutOfTime = &push.Refusal{Reason: push.Busy, Message: "merging this change ran out of time, as it can while a node is down " +
		"or busy; try again shortly. If that keeps happening on a healthy cluster, rebase it yourself"}
)

func (c *change) allowance() allowance {
	if c.large {
		return largeAllowance
	}
	return usualAllowance
}

// addWithin is add, on a budget of the change's own. Whatever goes wrong, the batch is as it was.
func (b *batch) addWithin(ctx context.Context, c *change, a allowance) (result push.Result, costly bool) {
	costly, err := a.spend(ctx, c.caller, func(ctx context.Context) (err error) {
		rollBack, before := b.savepoint(), b.tip
		defer func() {
			if b.tip == before {
				rollBack()
			}
		}()
		result.Old, result.New, err = b.add(ctx, c)
		return err
	})
	if err != nil {
		result = push.Result{Err: err}
	}
	return result, costly
}

// spend does some work on a budget of its own. The work is costly if it had to wait for a permit, or spent the allowance.
func (a allowance) spend(ctx context.Context, caller admit.Caller, work func(context.Context) error) (costly bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var waited atomic.Bool
	startTimeout := func(context.Context) error {
		if !waited.Swap(true) {
			timer := time.AfterFunc(a.timeout, func() { cancel(a.late) })
			context.AfterFunc(ctx, func() { timer.Stop() })
		}
		return nil
	}
	ctx, spending := budget.Start(ctx, budget.Request{
		Caller:     caller,
		Limits:     budget.Limits{WorkBytes: a.workBytes, MemoryBytes: budget.Push.MemoryBytes},
		BeforeWait: startTimeout,
	})
	defer spending.End()

	err := panics.Guard(func() error { return work(ctx) })
	switch {
	case errors.Is(err, budget.ErrSpent):
		return true, a.spent
	case err != nil && errors.Is(context.Cause(ctx), a.late):
		return true, a.late
	}
	return waited.Load(), err
}

// pushWithin pushes a batch, which checks that its commits are connected and fit to check out. That too is bounded:
// by the allowance of one of its changes, a multiple of its size, and a little for each change. However small a change
// is, its objects must be looked for in every pack of the branch.
func (l *Lander) pushWithin(ctx context.Context, req push.Request, madeBytes int, a allowance) error {
	const ratio, lookupBytes = 16, 1 << 20
	limits := budget.Push
	limits.WorkBytes, limits.WorkRatio = a.workBytes+int64(ratio*madeBytes+lookupBytes*max(len(req.Steps), 1)), ratio
	ctx, spending := budget.Start(ctx, budget.Request{Limits: limits})
	defer spending.End()
	if req.ByQueue {
		l.fenceOwn(&req)
		allowSearch(ctx, req)
	}
	err := l.config.Pusher.Push(ctx, req)[0].Err
	if errors.Is(err, budget.ErrSpent) {
		return a.spent
	}
	return err
}

// addWaiter adds a change to a batch in the queue, unless it should have been tried outside first.
func (l *Lander) addWaiter(b *batch, w *waiter) push.Result {
	if !w.tried && l.suspects(w.change) {
		return push.Result{Err: errTryFirst}
	}
	result, costly := b.addWithin(w.ctx, w.change, w.allowance())
	if costly && result.Err != nil {
		l.wasteful.Set(w.caller.Credential, time.Now())
	}
	return result
}

// suspects reports whether a change's credential has lately wasted a queue's time.
func (l *Lander) suspects(c *change) bool {
	when, wasteful := l.wasteful.GetIfPresent(c.caller.Credential)
	return wasteful && time.Since(when) < suspicionSpan
}

// try merges a change onto its branch, outside the queue, and keeps nothing but the refusal if there is one.
func (l *Lander) try(ctx context.Context, c *change) error {
	allowances := []allowance{usualAllowance}
	if c.large {
		allowances = []allowance{warmUpAllowance, largeAllowance}
	}
	for _, a := range allowances {
		b, err := l.openBatch(ctx, l.config.Store.NewReader(c.repo), c.ref)
		if err == nil {
			result, _ := b.addWithin(ctx, c, a)
			b.close()
			err = result.Err
		}
		if push.ReasonOf(err) != "" { // The queue knows how to try again after a mere failure.
			return err
		}
	}
	return nil
}
