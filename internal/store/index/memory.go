package index

import (
	"context"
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

// Sets returns how many keys have been written to.
func (m *Memory) Sets() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.sets)
}

// Lose forgets every entry, and opens a gap as nodes would.
func (m *Memory) Lose() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.sets)
	gap := newGap()
	for on := range partition(partitions) {
		m.sets[gapKey(on)] = []Entry{gap.opening(on, nil)}
	}
	return m
}

// AllGaps implements Store.
func (m *Memory) AllGaps(context.Context) (all []Entry, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for on := range partition(partitions) {
		all = append(all, m.sets[gapKey(on)]...)
	}
	return all, nil
}

// Put implements Store.
func (m *Memory) Put(_ context.Context, entries ...Entry) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Puts += min(len(entries), 1)
	for i, e := range entries {
		e.Consistency = Quorum
		m.sets[e.Key] = append(m.sets[e.Key], e)
		if i+1 == len(entries) || entries[i+1].Key != e.Key {
			m.sets[e.Key] = trim(e.Key.Kind, merge(m.sets[e.Key]))
		}
	}
	return nil
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, key Key, limit int) ([]Entry, error) {
	return m.GetTagged(ctx, FromQuorum, limit, key)
}

// GetTagged implements Store.
func (m *Memory) GetTagged(_ context.Context, _ Width, limit int, keys ...Key) (entries []Entry, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Gets++
	for _, key := range keys {
		entries = append(entries, live(m.set(key), min(limit, key.Kind.maxMembers()), clock.Earliest())...)
	}
	return entries, nil
}

// LacksQuorum implements Store.
func (*Memory) LacksQuorum(Key) bool { return false }
