package advertise

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
)

// memo is a stale-while-revalidate cache of one value: it may be a little old, and is reloaded in the background.
type memo[T any] struct {
	mu    sync.Mutex
	value T
	// asOf is when the last load ended, whether or not it succeeded.
	asOf time.Time
	// loading is closed when the load under way ends, or has kept its callers long enough.
	loading chan struct{}
	// loaded is closed only when it ends.
	loaded chan struct{}
	// generation tells a load whether its result has been overtaken.
	generation int
}

// get returns the value. It starts a load if the value is older than ttl, and waits a while for that
// load if it is twice as old. So a busy gateway never waits, and a quiet one is never far behind.
func (m *memo[T]) get(ctx context.Context, ttl time.Duration, load func(context.Context, T) (T, error)) T {
	m.mu.Lock()
	value, age := m.value, time.Since(m.asOf)
	if age >= ttl {
		m.startLoad(load)
	}
	loading := m.loading
	m.mu.Unlock()
	if age < 2*ttl {
		return value
	}
	select {
	case <-loading:
	case <-ctx.Done():
	}
	return m.cached()
}

// await returns the value once the load under way, or else a new one, has ended.
func (m *memo[T]) await(ctx context.Context, load func(context.Context, T) (T, error)) T {
	m.mu.Lock()
	m.startLoad(load)
	loaded := m.loaded
	m.mu.Unlock()
	select {
	case <-loaded:
	case <-ctx.Done():
	}
	return m.cached()
}

// startLoad needs mu, and does nothing if a load is under way.
func (m *memo[T]) startLoad(load func(context.Context, T) (T, error)) {
	if m.loading == nil {
		m.loading, m.loaded = make(chan struct{}), make(chan struct{})
		go m.reload(m.loading, m.loaded, m.generation, m.value, load)
	}
}

func (m *memo[T]) reload(loading, loaded chan struct{}, generation int, old T, load func(context.Context, T) (T, error)) {
	defer close(loaded)
	release := sync.OnceFunc(func() { close(loading) })
	defer release()
	defer time.AfterFunc(timeouts.Listing, release).Stop()
	ctx, cancel := detached(readTimeout)
	defer cancel()
	var value T
	err := panics.Guard(func() (err error) {
		value, err = load(ctx, old)
		return err
	})
	if err != nil {
		slog.Debug("a listing goes on with what it knew before", "err", err)
		value = old
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.generation == generation {
		m.value, m.asOf, m.loading = value, time.Now(), nil
	}
}

func (m *memo[T]) cached() T {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.value
}

// set records a value that was learned some other way.
func (m *memo[T]) set(value T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.value, m.asOf, m.loading = value, time.Now(), nil
	m.generation++
}
