package hint

import (
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/clock"
)

// Memory is a Store for tests, which counts what it is asked to do.
type Memory struct {
	mu     sync.Mutex
	sets   map[Key][]Hint
	counts Counts
}

// Counts is the number of calls that a Memory has had.
type Counts struct{ Puts, Gets int }

// NewMemory returns an empty Memory.
func NewMemory() *Memory { return &Memory{sets: map[Key][]Hint{}} }

// Counts returns the calls made so far.
func (m *Memory) Counts() Counts {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.counts
}

// Put implements Store.
func (m *Memory) Put(_ context.Context, hints ...Hint) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Puts++
	for _, h := range hints {
		h.Urgency = Safe
		m.sets[h.Key] = merge(append(m.sets[h.Key], h))
	}
	return nil
}

// Get implements Store.
func (m *Memory) Get(_ context.Context, key Key, limit int) ([]Hint, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Gets++
	return live(slices.Clone(m.sets[key]), limit, clock.Earliest()), nil
}

// Glance implements Store.
func (m *Memory) Glance(ctx context.Context, key Key, limit int) ([]Hint, error) {
	return m.Get(ctx, key, limit)
}
