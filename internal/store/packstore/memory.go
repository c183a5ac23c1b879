package packstore

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
)

// Memory is a Store for tests, which counts what it is asked to do.
type Memory struct {
	mu     sync.Mutex
	packs  map[Name][]byte
	counts Counts
}

// Counts is the work that a Memory has done.
type Counts struct {
	// Reads is the number of calls to ReadBlocks, and Blocks the number of blocks that they asked for.
	Reads, Blocks int
	// Commits is the number of packs written, and Written the number of bytes in them.
	Commits int
	Written int64
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory { return &Memory{packs: map[Name][]byte{}} }

// Counts returns the work done so far.
func (m *Memory) Counts() Counts {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.counts
}

// Names returns the packs that exist, in no order.
func (m *Memory) Names() []Name {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Keys(m.packs))
}

// List returns at most limit of the packs in a slot that come after a name, as a bucket does.
func (m *Memory) List(_ context.Context, slot cluster.Slot, after Name, limit int) ([]Location, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	compare := func(a, b Name) int {
		keyA, keyB := a.Key(), b.Key()
		return bytes.Compare(keyA[:], keyB[:])
	}
	var packs []Location
	for name, data := range m.packs {
		if name.Slot == slot && compare(name, after) > 0 {
			packs = append(packs, Location{Name: name, Size: int64(len(data))})
		}
	}
	slices.SortFunc(packs, func(a, b Location) int { return compare(a.Name, b.Name) })
	return packs[:min(len(packs), limit)], nil
}

// Create implements Store.
func (m *Memory) Create(ctx context.Context, name Name) Writer {
	return &memoryWriter{ctx: ctx, store: m, name: name}
}

// ReadBlocks implements Store.
func (m *Memory) ReadBlocks(ctx context.Context, at Location, first int64, count int) ([][]byte, error) {
	if at.Extents != nil {
		return ReadExtents(ctx, m, at, first, count)
	}
	start, end, err := at.Span(first, count)
	if err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Reads++
	m.counts.Blocks += count
	data, ok := m.packs[at.Name]
	if !ok {
		return nil, &NoCopyError{at.Name, fmt.Errorf("%s: %w", at.Name, ErrGone)}
	}
	return Split(data[start:end]), nil
}

// Delete implements Store.
func (m *Memory) Delete(_ context.Context, packs ...Location) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, at := range packs {
		delete(m.packs, at.Name)
	}
	return nil
}

type memoryWriter struct {
	bytes.Buffer
	ctx   context.Context
	store *Memory
	name  Name
}

func (w *memoryWriter) Commit() (Location, error) {
	if err := w.ctx.Err(); err != nil {
		return Location{}, err
	}
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	w.store.packs[w.name] = w.Bytes()
	w.store.counts.Commits++
	w.store.counts.Written += int64(w.Len())
	return Location{Name: w.name, Size: int64(w.Len())}, nil
}

func (w *memoryWriter) Abort() {}
