package batch

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/stack"
	"coppice.dev/coppice/internal/support/trace"
)

// Shared is a call that all who are waiting share. The zero value makes one call at a time.
type Shared[T any] struct {
	// Pipelined lets calls overlap, as a Batcher's batches do.
	Pipelined bool

	mu    sync.Mutex
	next  *Call[T]
	calls *Batcher[*Call[T]]
}

// Call is one call of a Shared. It goes on whether or not anyone waits for it.
type Call[T any] struct {
	work  func() (T, error)
	done  chan struct{}
	value T
	err   error
}

// Next returns a call that has yet to begin. It does the work of the first who asked for it.
func (s *Shared[T]) Next(work func() (T, error)) *Call[T] { return s.NextAfter(0, work) }

// NextAfter is Next for a call that is not to begin until some rest has passed since the last one did.
func (s *Shared[T]) NextAfter(rest time.Duration, work func() (T, error)) *Call[T] {
	s.mu.Lock()
	if s.calls == nil {
		s.calls = &Batcher[*Call[T]]{MaxInFlight: 1, MaxWaiting: 1, MaxWeight: 1, Start: InBackground(s.run)}
		if s.Pipelined {
			s.calls.MaxInFlight = PipelineDepth
		}
	}
	first := s.next == nil
	if first {
		s.next = &Call[T]{work: work, done: make(chan struct{})}
	}
	call := s.next
	s.mu.Unlock()
	if first {
		s.calls.AddUnhurried(call, rest)
	}
	return call
}

func (s *Shared[T]) run(calls []*Call[T]) {
	s.mu.Lock()
	s.next = nil
	s.mu.Unlock()
	calls[0].run()
}

// Weight is for a Batcher.
func (*Call[T]) Weight() int { return 1 }

func (c *Call[T]) run() {
	defer close(c.done)
	defer panics.Catch(&c.err)
	c.value, c.err = c.work()
}

// Go begins a call at once, and shares it with no one.
func Go[T any](work func() (T, error)) *Call[T] {
	c := &Call[T]{work: work, done: make(chan struct{})}
	stack.Go(c.run)
	return c
}

// Done is closed when the call has ended.
func (c *Call[T]) Done() <-chan struct{} { return c.done }

// Wait returns the outcome of the call, or the error of ctx if that ends first.
func (c *Call[T]) Wait(ctx context.Context) (none T, _ error) {
	defer trace.Of(ctx).Stage("shared_work", time.Now())
	select {
	case <-c.done:
		return c.value, c.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
