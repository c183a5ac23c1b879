package index

import (
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster/clock"
)

// Memory is a Store for tests, which counts what it is asked to do.
type Memory struct {
	mu     sync.Mutex
	sets   map[Key][]Entry
	counts Counts
}

// Counts is the number of calls that a Memory has had.
type Counts struct{ Puts, Gets int }

// NewMemory returns an empty Memory.
func NewMemory() *Memory { return &Memory{sets: map[Key][]Entry{}} }

// Counts returns the calls made so far.
func (m *Memory) Counts() Counts {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.counts
}

// Put implements Store.
func (m *Memory) Put(_ context.Context, hints ...Entry) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Puts++
	for _, h := range hints {
		h.Consistency = Quorum
		set := merge(append(m.sets[h.Key], h))
		m.sets[h.Key] = set[:min(len(set), h.Key.Kind.maxMembers())]
	}
	return nil
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, key Key, limit int) ([]Entry, error) {
	return m.GetOne(ctx, key, limit)
}

// GetOne implements Store.
func (m *Memory) GetOne(_ context.Context, key Key, limit int, others ...Key) (hints []Entry, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Gets++
	for _, key := range append([]Key{key}, others...) {
		hints = append(hints, live(slices.Clone(m.sets[key]), min(limit, key.Kind.maxMembers()), clock.Earliest())...)
	}
	return hints, nil
}
