package mergequeue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// A node queues this many changes, and this many bytes of them, for all branches together.
	maxQueuedChanges = 4096
	maxQueuedBytes   = 256 << 20
	// Past that it takes half as much again, from credentials that have under one part in reserveShare of it.
	reserveShare = 8
	// One swap lands this many changes, and stops taking more at this many bytes.
	maxBatchChanges = 64
	maxBatchBytes   = 8 << 20
	// maxFailures is how often a change is tried again after the stores have failed it.
	maxFailures = 3
	// A queue has stalled once it has gone this long without a try that ended in a landing or a refusal.
	stalledAfter = 10 * time.Second
)

var errQueueFull = &push.Refusal{Reason: push.Busy, Message: "the merge queue is full; try again shortly"}

// queues holds the branches for which changes wait on this node. Each has a goroutine while it does.
type queues struct {
	mu    sync.Mutex
	byRef map[refstore.Key]*queue
	load
	byCredential map[string]load
}

// load is what some changes take of the queues.
type load struct{ changes, bytes int }

func (l load) with(w *waiter, sign int) load {
	return load{l.changes + sign, l.bytes + sign*len(w.pack)}
}

// within reports whether a load is at most a fraction of the limits.
func (l load) within(numerator, denominator int) bool {
	return l.changes <= maxQueuedChanges*numerator/denominator && l.bytes <= maxQueuedBytes*numerator/denominator
}

type queue struct {
	usual, large []*waiter
	// largeIsNext is set after a usual batch.
	largeIsNext bool
	// lap is that of the last large change to have been taken.
	lap int
	// moved is when it began, or last ended a try that did not fail.
	moved time.Time
}

// waiter is a change's place in a queue.
type waiter struct {
	*change
	// ctx is done when its sender stops waiting, which ends the work on it.
	ctx    context.Context
	result push.Result
	done   chan struct{}

	// tried is set if the change has been merged outside the queue.
	tried bool
	// lap is set if the change is large.
	lap      int
	failures int
	// gone counts those of its failures in which a pack was gone.
	gone int
	// inDoubt is set once a swap that would land it has had an unknown outcome.
	inDoubt bool
}

// enqueue waits for a change to land through this node's queue.
func (l *Lander) enqueue(ctx context.Context, c *change) push.Result {
	if !c.large && !l.suspects(c) {
		if result := l.await(ctx, c, false); push.ReasonOf(result.Err) != reasonTryFirst {
			return result
		}
	}
	if err := l.try(ctx, c); err != nil {
		return push.Result{Err: err}
	}
	return l.await(ctx, c, true)
}

// await joins the queue, and returns the waiter's result.
func (l *Lander) await(ctx context.Context, c *change, tried bool) push.Result {
	w := &waiter{change: c, ctx: ctx, tried: tried, done: make(chan struct{})}
	key := c.key()
	first, err := l.queues.join(key, w)
	if err != nil {
		return push.Result{Err: err}
	}
	if first {
		go l.drain(key)
	}
	select {
	case <-w.done:
		return w.result
	case <-ctx.Done():
		return push.Result{Err: refstore.ErrUnknown}
	}
}

func (qs *queues) join(key refstore.Key, w *waiter) (first bool, err error) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	all, own := qs.with(w, +1), qs.byCredential[w.caller.Credential]
	if reserved := all.within(3, 2) && own.within(1, reserveShare); !all.within(1, 1) && !reserved {
		return false, errQueueFull
	}
	if bytes := int64(len(w.pack)); !budget.Memory.Take(w.caller.Credential, bytes, budget.SizeOf(bytes)) {
		return false, errQueueFull
	}
	q := qs.byRef[key]
	if q == nil {
		q, first = &queue{moved: time.Now()}, true
		qs.byRef[key] = q
	}
	if w.large {
		q.addLarge(w)
	} else {
		q.usual = append(q.usual, w)
	}
	qs.count(w, +1)
	return first, nil
}

// addLarge has credentials take turns: each has one large change in a lap. So one that has many delays another's by one of them.
func (q *queue) addLarge(w *waiter) {
	w.lap = q.lap + 1
	for _, other := range q.large {
		if other.caller.Credential == w.caller.Credential {
			w.lap = other.lap + 1
		}
	}
	at, _ := slices.BinarySearchFunc(q.large, w.lap+1, func(other *waiter, lap int) int { return cmp.Compare(other.lap, lap) })
	q.large = slices.Insert(q.large, at, w)
}

// leave gives a waiter's result to its sender.
func (qs *queues) leave(w *waiter) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.count(w, -1)
	budget.Memory.Give(w.caller.Credential, int64(len(w.pack)))
	close(w.done)
}

func (qs *queues) noteMoving(key refstore.Key) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.byRef[key].moved = time.Now()
}

func (qs *queues) hasStalled(key refstore.Key) bool {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byRef[key]
	return q != nil && time.Since(q.moved) > timeouts.Stretched(stalledAfter)
}

func (qs *queues) count(w *waiter, sign int) {
	qs.load = qs.with(w, sign)
	if own := qs.byCredential[w.caller.Credential].with(w, sign); own.changes > 0 {
		qs.byCredential[w.caller.Credential] = own
	} else {
		delete(qs.byCredential, w.caller.Credential)
	}
	queued.Add(float64(sign))
}

// next takes the next batch. When there is none, the queue ends.
func (qs *queues) next(key refstore.Key) []*waiter {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byRef[key]
	from, most := &q.usual, maxBatchChanges
	if isTurnOfLarge := q.largeIsNext && len(q.large) > 0; len(q.usual) == 0 || isTurnOfLarge {
		from, most = &q.large, 1
	}
	q.largeIsNext = from == &q.usual
	n := 0
	for bytes := 0; n < min(len(*from), most) && bytes < maxBatchBytes; n++ {
		bytes += len((*from)[n].pack)
	}
	if n == 0 {
		delete(qs.byRef, key)
	}
	batch := slices.Clone((*from)[:n])
	if n > 0 && batch[0].large {
		q.lap = batch[0].lap
	}
	*from = slices.Delete(*from, 0, n)
	return batch
}

func (l *Lander) drain(key refstore.Key) {
	for batch := l.queues.next(key); len(batch) > 0; batch = l.queues.next(key) {
		l.landAll(batch)
	}
}

// sizer chooses how many waiters a try takes. A batch that takes longer to build than the branch stands still would lose for
// ever, so each loss halves it. But if a single change loses too, size may not be the cause, and small batches only make more
// races to win. So it then tries all that are left again, for up to half of the time.
type sizer struct {
	// most is the size of a try, unless that is to take all.
	most int
	all  bool
	// began is when the last try did. None is to take all before restUntil.
	began, restUntil time.Time
}

func (s *sizer) next(waiting int) int {
	s.began = time.Now()
	if s.all {
		return waiting
	}
	return min(s.most, waiting)
}

func (s *sizer) lost(size int) {
	if s.all {
		s.restUntil = time.Now().Add(time.Since(s.began))
	}
	s.most = min(s.most, (size+1)/2)
	s.all = size == 1 && time.Until(s.restUntil) <= 0
}

// landAll answers each waiter. It builds the batch again as long as plain pushes move the branch first, and
// a few times after a failure. That also resolves a swap whose outcome was unknown: either it landed, and
// its changes are recognised, or the next swap rules it out.
func (l *Lander) landAll(waiters []*waiter) {
	turn, endTurn := context.WithCancel(context.Background())
	defer endTurn()
	size, nextTurn := sizer{most: len(waiters), all: true}, time.Now().Add(turnAfter)
	for len(waiters) > 0 {
		taken := size.next(len(waiters))
		for _, w := range waiters {
			w.result = push.Result{}
		}
		err := panics.Guard(func() (err error) {
			taken, err = l.landBatch(waiters[:taken])
			return err
		})
		batch, rest := waiters[:taken], waiters[taken:]
		if slices.ContainsFunc(batch, func(w *waiter) bool { return isVerdict(cmp.Or(err, w.result.Err)) }) {
			l.queues.noteMoving(batch[0].key())
		}

		// If the push was refused or keeps failing, one change may be to blame. Each then goes alone.
		hasFailed := err != nil && !lostRace(err) && !inDoubt(err)
		suspect := hasFailed && (push.ReasonOf(err) != "" || batch[0].failures > 0)
		var again []*waiter
		for _, w := range batch {
			switch {
			case suspect && len(batch) > 1:
				l.landAll([]*waiter{w})
			case w.conclude(err):
				l.queues.leave(w)
			default:
				again = append(again, w)
			}
		}
		switch {
		case push.ReasonOf(err) == push.Stale && time.Now().After(nextTurn):
			l.takeTurn(turn, batch[0].change)
			size, nextTurn = sizer{most: len(waiters), all: true}, time.Now().Add(maxTurn+turnAfter)
		case lostRace(err):
			size.lost(len(batch))
		case len(again) > 0:
			time.Sleep(time.Duration(again[0].failures) * 10 * time.Millisecond)
		}
		waiters = append(again, rest...)
	}
}

// conclude reports whether a waiter's result is final, given what became of its batch.
func (w *waiter) conclude(batchErr error) bool {
	// A conflict may have been with a change that did not land after all. A cost is the change's own.
	overran := errors.Is(w.result.Err, w.allowance().spent) || errors.Is(w.result.Err, w.allowance().late)
	if batchErr != nil && !overran {
		inSwap := w.result.Err == nil
		w.result, w.inDoubt = push.Result{Err: batchErr}, w.inDoubt || inSwap && inDoubt(batchErr)
	}
	switch err := w.result.Err; {
	case err == nil:
		return true
	case w.ctx.Err() != nil:
		w.inDoubt = true
	case overran, errors.Is(err, errNotOnto):
	case lostRace(err):
		return false
	case push.ReasonOf(err) == "" && w.failures < maxFailures:
		w.failures++
		if errors.Is(err, packstore.ErrGone) {
			w.gone++
		}
		return false
	}
	if w.inDoubt {
		w.result.Err = fmt.Errorf("%w: %s", refstore.ErrUnknown, w.result.Err.Error())
	}
	return true
}

// isVerdict reports whether a try ended in a landing or a refusal, and not in a failure.
func isVerdict(err error) bool { return err == nil || push.ReasonOf(err) != "" }

func lostRace(err error) bool {
	return push.ReasonOf(err) == push.Stale || push.ReasonOf(err) == push.Busy
}

func inDoubt(err error) bool {
	return errors.Is(err, refstore.ErrUnknown) || errors.Is(err, panics.ErrPanic)
}
