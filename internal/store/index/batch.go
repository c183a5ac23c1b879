package index

import (
	"cmp"
	"context"
	"sync"

	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// EntriesPerPut is how many entries a Batch writes at a time.
var EntriesPerPut = limit.Of(1024, 3)

// A Batch may have so many writes under way, of so many entries in all. Each may wait for an fsync.
const maxPutsUnderWay, maxEntriesUnderWay = 512, 32 << 10

// Batch gathers entries, from any number of goroutines, into few calls. It must be flushed.
type Batch struct {
	Store Store

	limiting sync.Once
	puts     panics.Group

	mu      sync.Mutex
	entries []Entry
	failure error
}

// Add writes an entry by the next Flush. Its error is that of earlier entries.
func (b *Batch) Add(ctx context.Context, entry Entry) error {
	b.mu.Lock()
	var full []Entry
	if b.entries = append(b.entries, entry); len(b.entries) == EntriesPerPut {
		full, b.entries = b.entries, nil
	}
	failure := b.failure
	b.mu.Unlock()
	b.put(ctx, full)
	return failure
}

// Flush returns once every entry has been written. No Add may be under way.
func (b *Batch) Flush(ctx context.Context) error {
	b.put(ctx, b.entries)
	b.entries = nil
	return b.puts.Wait()
}

func (b *Batch) put(ctx context.Context, entries []Entry) {
	if len(entries) == 0 {
		return
	}
	b.limiting.Do(func() { b.puts.SetLimit(min(maxPutsUnderWay, maxEntriesUnderWay/EntriesPerPut)) })
	b.puts.Go(func() error {
		err := b.Store.Put(ctx, entries...)
		b.mu.Lock()
		defer b.mu.Unlock()
		b.failure = cmp.Or(b.failure, err)
		return err
	})
}
