package timeouts

import (
	"context"
	"errors"
	"time"
)

// Watch returns a context for a call that is nearly always over soon. If it lasts for a while, watch is begun on a goroutine of
// its own, and the context ends if that reports true.
func Watch(ctx context.Context, after time.Duration, watch func(context.Context) (ends bool)) (context.Context, context.CancelFunc) {
	w := newWatched(ctx, after, watch)
	return w, w.stop
}

// watched has the values of a parent, and ends with another context. It hides that one from the standard library's children,
// which would otherwise say that they were canceled when their time ran out.
type watched struct {
	context.Context
	ending context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer
}

func newWatched(ctx context.Context, after time.Duration, watch func(context.Context) bool) *watched {
	w := new(watched)
	w.start(ctx, after, func() {
		if watch(w.ending) {
			w.cancel(nil)
		}
	})
	return w
}

func (w *watched) start(parent context.Context, after time.Duration, begin func()) {
	w.Context = parent
	if p, ok := parent.(interface{ unhidden() context.Context }); ok {
		parent = p.unhidden() // It is far cheaper to follow.
	}
	w.ending, w.cancel = context.WithCancelCause(parent)
	w.timer = time.AfterFunc(after, begin)
}

func (w *watched) stop() {
	w.timer.Stop()
	w.cancel(nil)
}

func (w *watched) unhidden() context.Context { return w.ending }

func (w *watched) Done() <-chan struct{} { return w.ending.Done() }

func (w *watched) AfterFunc(f func()) (stop func() bool) { return context.AfterFunc(w.ending, f) }

func (w *watched) Err() error {
	err := w.ending.Err()
	if err != nil && errors.Is(context.Cause(w.ending), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}
