package advertise

import (
	"context"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/panics"
)

// memo is a stale-while-revalidate cache of one value: it may be a little old, and is reloaded in the background.
type memo[T any] struct {
	mu    sync.Mutex
	value T
	// asOf is when the value was set, or the last load ended. No one waits for the load that follows one that failed.
	asOf    time.Time
	failed  bool
	loading *batch.Call[any]
}

// get returns the value. It starts a load if the value is older than ttl, and waits for that if it is twice as old. So a busy gateway
// never waits, and a quiet one is never far behind. With no ttl it always waits.
func (m *memo[T]) get(ctx context.Context, ttl time.Duration, load func(context.Context, T) (T, error)) T {
	m.mu.Lock()
	old, asOf, age := m.value, m.asOf, time.Since(m.asOf)
	if age >= ttl && m.loading == nil {
		m.loading = inBackground(func(ctx context.Context) error {
			var value T
			err := panics.Guard(func() (err error) { value, err = load(ctx, old); return err })
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.loading = nil; m.asOf.Equal(asOf) { // Otherwise a later value has been set.
				if m.asOf, m.failed = time.Now(), err != nil; err == nil {
					m.value = value
				}
			}
			return err
		})
	}
	loading, waits := m.loading, age >= 2*ttl && !m.failed || ttl == 0
	m.mu.Unlock()
	if waits {
		_, _ = loading.Wait(ctx) // The old value will do.
	}
	return m.cached()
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
	m.value, m.asOf, m.failed = value, time.Now(), false
}
