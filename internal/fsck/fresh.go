package fsck

import (
	"context"
	"sync"

	"coppice.dev/coppice/internal/packstore"
)

const (
	// freshBytes is how much of what it has read back a check keeps, from packs of up to maxFreshPackBytes.
	freshBytes, maxFreshPackBytes = 64 << 20, 8 << 20
	// packOverheadBytes is more than it takes to remember a pack, which may be only a few hundred bytes.
	packOverheadBytes = 2 << 10
)

// fresh is a Store that keeps the packs last read back, for the proofs that follow at once. A proof holds
// one of a few cores, so its waits would set the pace of the whole check. The gateway's cache will not do:
// once full, it turns away what has been read only once.
type fresh struct {
	packstore.Store

	mu     sync.RWMutex
	blocks map[packstore.Name][][]byte
	// order has the oldest first, and bytes is their size.
	order []packstore.Location
	bytes int64
}

func newFresh(store packstore.Store) *fresh {
	return &fresh{Store: store, blocks: map[packstore.Name][][]byte{}}
}

// ReadBlocks implements packstore.Store.
func (f *fresh) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	f.mu.RLock()
	blocks, ok := f.blocks[at.Name]
	f.mu.RUnlock()
	if _, _, err := at.Span(first, count); !ok || err != nil {
		return f.Store.ReadBlocks(ctx, at, first, count)
	}
	return blocks[first:][:count], nil
}

// readBack reads all of a pack from storage itself.
func (f *fresh) readBack(ctx context.Context, at packstore.Location) error {
	var kept [][]byte
	err := packstore.ReadBack(ctx, f.Store, at, func(blocks [][]byte) {
		if at.Size <= maxFreshPackBytes {
			kept = append(kept, blocks...)
		}
	})
	if err == nil && kept != nil {
		f.keep(at, kept)
	}
	return err
}

func (f *fresh) keep(at packstore.Location, blocks [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blocks[at.Name], f.order = blocks, append(f.order, at)
	f.bytes += at.Size + packOverheadBytes
	for ; f.bytes > freshBytes; f.order = f.order[1:] {
		delete(f.blocks, f.order[0].Name)
		f.bytes -= f.order[0].Size + packOverheadBytes
	}
}
