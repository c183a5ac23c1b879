package index

import (
	"context"
	"sync"

	"coppice.dev/coppice/internal/support/limit"
)

// EntriesPerPut is how many entries a Batch writes at a time.
var EntriesPerPut = limit.Of(1024, 3)

// Batch gathers entries, from any number of goroutines, into few calls.
type Batch struct {
	Store   Store
	mu      sync.Mutex
	entries []Entry
}

// Add writes an entry by the next Flush. Its error may be that of earlier entries.
func (b *Batch) Add(ctx context.Context, entry Entry) error {
	b.mu.Lock()
	b.entries = append(b.entries, entry)
	full := len(b.entries) == EntriesPerPut
	b.mu.Unlock()
	if full {
		return b.Flush(ctx)
	}
	return nil
}

// Flush writes the entries that are left.
func (b *Batch) Flush(ctx context.Context) error {
	b.mu.Lock()
	entries := b.entries
	b.entries = nil
	b.mu.Unlock()
	if len(entries) == 0 {
		return nil
	}
	return b.Store.Put(ctx, entries...)
}
