package panics

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/support/stack"
)

// Go is the statement go, for work whose failure no one needs to hear of.
func Go(work func()) { stack.Go(func() { run(work) }) }

// AfterFunc is time.AfterFunc for such work.
func AfterFunc(d time.Duration, work func()) *time.Timer {
	return time.AfterFunc(d, func() { run(work) })
}

// WaitGroup is a sync.WaitGroup for such work.
type WaitGroup struct{ running sync.WaitGroup }

// Go starts some work.
func (g *WaitGroup) Go(work func()) {
	g.running.Add(1)
	stack.Go(func() {
		defer g.running.Done()
		run(work)
	})
}

// Wait returns once all the work has ended.
func (g *WaitGroup) Wait() { g.running.Wait() }

func run(work func()) {
	defer Catch(nil)
	work()
}

// Group is an errgroup.Group in which a panic is one more error.
type Group errgroup.Group

// WithContext returns a Group, and a context that ends with its first error.
func WithContext(ctx context.Context) (*Group, context.Context) {
	g, ctx := errgroup.WithContext(ctx)
	return (*Group)(g), ctx
}

// SetLimit makes Go wait while so many goroutines run.
func (g *Group) SetLimit(n int) { (*errgroup.Group)(g).SetLimit(n) }

// Go starts some work.
func (g *Group) Go(work func() error) { (*errgroup.Group)(g).Go(func() error { return Guard(work) }) }

// Wait returns the first error, once all the work has ended.
func (g *Group) Wait() error { return (*errgroup.Group)(g).Wait() }
