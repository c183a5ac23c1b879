package land

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/packstore"
	"coppice.dev/coppice/internal/push"
	"coppice.dev/coppice/internal/refstore"
)

const (
	// A node queues this many changes, and this many bytes of them, for all branches together.
	maxQueuedChanges = 4096
	maxQueuedBytes   = 256 << 20
	// One swap lands this many changes, and stops taking more at this many bytes.
	maxBatchChanges = 64
	maxBatchBytes   = 8 << 20
	// maxFailures is how often a batch is tried again after the stores have failed it.
	maxFailures = 3
)

var errQueueFull = &push.Refusal{Reason: push.Busy, Message: "the landing queue is full; try again shortly"}

// queues holds the branches for which changes wait on this node. Each has a goroutine while it does.
type queues struct {
	mu             sync.Mutex
	byRef          map[refstore.Key]*queue
	changes, bytes int
}

type queue struct{ waiting []*ticket }

// ticket is a change's place in a queue.
type ticket struct {
	*change
	// abandoned is closed when its sender stops waiting.
	abandoned <-chan struct{}
	result    push.Result
	done      chan struct{}
}

// enqueue waits for a change to land through this node's queue.
func (l *Lander) enqueue(ctx context.Context, c *change) push.Result {
	t := &ticket{change: c, abandoned: ctx.Done(), done: make(chan struct{})}
	key := refstore.Key{Repo: c.repo.ID, Name: c.ref}
	first, err := l.queues.join(key, t)
	if err != nil {
		return push.Result{Err: err}
	}
	if first {
		go l.drain(context.WithoutCancel(ctx), key)
	}
	select {
	case <-t.done:
		return t.result
	case <-ctx.Done():
		return push.Result{Err: refstore.ErrUnknown}
	}
}

func (qs *queues) join(key refstore.Key, t *ticket) (first bool, err error) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.changes == maxQueuedChanges || qs.bytes+len(t.pack) > maxQueuedBytes {
		return false, errQueueFull
	}
	if first = qs.byRef[key] == nil; first {
		qs.byRef[key] = &queue{}
	}
	qs.byRef[key].waiting = append(qs.byRef[key].waiting, t)
	qs.count(t, +1)
	return first, nil
}

func (qs *queues) count(t *ticket, sign int) {
	qs.changes += sign
	qs.bytes += sign * len(t.pack)
	queued.Add(float64(sign))
}

// next lets go of the last batch and takes the next. When there is none, the queue ends.
func (qs *queues) next(key refstore.Key, last []*ticket) []*ticket {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for _, t := range last {
		qs.count(t, -1)
		close(t.done)
	}
	q := qs.byRef[key]
	n := 0
	for bytes := 0; n < min(len(q.waiting), maxBatchChanges) && bytes < maxBatchBytes; n++ {
		bytes += len(q.waiting[n].pack)
	}
	if n == 0 {
		delete(qs.byRef, key)
	}
	batch := slices.Clone(q.waiting[:n])
	q.waiting = slices.Delete(q.waiting, 0, n)
	return batch
}

func (l *Lander) drain(ctx context.Context, key refstore.Key) {
	for batch := l.queues.next(key, nil); len(batch) > 0; batch = l.queues.next(key, batch) {
		ctx, cancel := context.WithTimeout(ctx, landWithin)
		l.settle(ctx, batch)
		cancel()
	}
}

// settle gives each ticket its result. It builds the batch again as long as plain pushes move the
// branch first, and a few times after a failure. That also settles a swap whose outcome was unknown:
// either it landed, and its changes are recognised, or the next swap rules it out.
func (l *Lander) settle(ctx context.Context, tickets []*ticket) {
	inDoubt, failures := false, 0
	for {
		waiting := slices.DeleteFunc(slices.Clone(tickets), (*ticket).giveUp)
		if len(waiting) == 0 {
			return
		}
		reader := l.config.Store.NewReader(waiting[0].repo)
		err := l.landBatch(ctx, reader, waiting)
		if err == nil && !inDoubt {
			return
		}
		inDoubt = inDoubt || errors.Is(err, refstore.ErrUnknown)
		refusal, refused := errors.AsType[*push.Refusal](err)
		switch {
		case err == nil:
		case ctx.Err() != nil:
		case refused && (refusal.Reason == push.Stale || refusal.Reason == push.Busy):
			continue
		case refused && len(waiting) > 1 && !inDoubt:
			for _, t := range waiting { // some merge made a harmful object: find whose
				l.settle(ctx, []*ticket{t})
			}
			return
		case !refused && failures < maxFailures:
			if failures++; errors.Is(err, packstore.ErrGone) {
				reader.Restart()
			}
			time.Sleep(time.Duration(failures) * 10 * time.Millisecond)
			continue
		}
		for _, t := range waiting {
			if err != nil {
				t.result = push.Result{Err: err}
			}
			if inDoubt && t.result.Err != nil {
				t.result.Err = fmt.Errorf("%w: %s", refstore.ErrUnknown, t.result.Err.Error())
			}
		}
		return
	}
}

// giveUp reports whether no one waits for the change any more.
func (t *ticket) giveUp() bool {
	select {
	case <-t.abandoned:
		t.result = push.Result{Err: refstore.ErrUnknown}
		return true
	default:
		return false
	}
}
