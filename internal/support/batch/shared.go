package batch

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/panics"
)

// Shared makes one call at a time. All who arrive during a call share the next. The zero value is ready for use.
type Shared[T any] struct {
	mu        sync.Mutex
	next      *Call[T]
	running   bool
	restUntil time.Time
}

// Call is one call of a Shared. It goes on whether or not anyone waits for it.
type Call[T any] struct {
	work  func() (T, error)
	done  chan struct{}
	value T
	err   error
}

// Next returns a call that has yet to begin. It does the work of the first who asked for it.
func (s *Shared[T]) Next(work func() (T, error)) *Call[T] {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = &Call[T]{work: work, done: make(chan struct{})}
	}
	if !s.running {
		s.running = true
		go s.run()
	}
	return s.next
}

// Rest keeps the next call from beginning for a while. Only the work of a call may use it.
func (s *Shared[T]) Rest(d time.Duration) { s.restUntil = time.Now().Add(d) }

func (s *Shared[T]) run() {
	for more := true; more; {
		time.Sleep(time.Until(s.restUntil))
		s.mu.Lock()
		c := s.next
		s.next = nil
		s.mu.Unlock()

		c.run()

		s.mu.Lock()
		more = s.next != nil
		s.running = more
		s.mu.Unlock()
	}
}

func (c *Call[T]) run() {
	defer close(c.done)
	defer panics.Catch(&c.err)
	c.value, c.err = c.work()
}

// Go begins a call at once, and shares it with no one.
func Go[T any](work func() (T, error)) *Call[T] {
	c := &Call[T]{work: work, done: make(chan struct{})}
	go c.run()
	return c
}

// Done is closed when the call has ended.
func (c *Call[T]) Done() <-chan struct{} { return c.done }

// Wait returns the outcome of the call, or the error of ctx if that ends first.
func (c *Call[T]) Wait(ctx context.Context) (none T, _ error) {
	select {
	case <-c.done:
		return c.value, c.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
