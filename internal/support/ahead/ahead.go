// Package ahead reads ahead of a consumer that needs its items in order.
package ahead

import (
	"context"
	"iter"
	"sync"

	"coppice.dev/coppice/internal/support/panics"
)

// Window bounds the items that are loaded or loading at once (I7). One item is let in whatever its size.
type Window struct {
	Items int
	Bytes int64
}

// Load yields what load returns for each item, in order, while later ones load side by side.
func Load[In, Out any](
	ctx context.Context, window Window, items []In, size func(In) int64, load func(context.Context, In) (Out, error),
) iter.Seq2[Out, error] {
	type result struct {
		out  Out
		err  error
		done chan struct{}
	}
	return func(yield func(Out, error) bool) {
		var loading sync.WaitGroup
		defer loading.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var queue []*result
		var bytes int64
		fits := func(item In) bool {
			return len(queue) == 0 || len(queue) < window.Items && bytes+size(item) <= window.Bytes
		}
		for i := range items {
			for next := i + len(queue); next < len(items) && fits(items[next]); next++ {
				r := &result{done: make(chan struct{})}
				queue, bytes = append(queue, r), bytes+size(items[next])
				loading.Go(func() {
					defer close(r.done)
					defer panics.Catch(&r.err)
					r.out, r.err = load(ctx, items[next])
				})
			}
			first := queue[0]
			<-first.done
			if !yield(first.out, first.err) {
				return
			}
			queue[0] = nil
			queue, bytes = queue[1:], bytes-size(items[i])
		}
	}
}
