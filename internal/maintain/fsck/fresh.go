package fsck

import (
	"bytes"
	"context"
	"sync"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/recent"
)

// freshBytes is how much of what it has read a check keeps, and maxFreshPackBytes the largest pack that it keeps as it
// reads it back.
var freshBytes, maxFreshPackBytes int64 = 256 << 20, 8 << 20

// blockOverheadBytes is more than it takes to remember a block, which may be only a few hundred bytes.
const blockOverheadBytes = 256

// windowBytes is how much a check reads back ahead of its verifications, so that those find it still kept.
func windowBytes() int64 { return freshBytes * 3 / 8 }

// fresh is a Store that keeps the blocks last used: those just read back, for the verifications that follow at
// once, and those of trunk, which every verification searches. In the gateway's cache, they would push out
// what requests need.
type fresh struct {
	packstore.Store
	*freshBlocks
}

// freshBlocks is shared by a fresh and its sequential view.
type freshBlocks struct {
	mu     sync.Mutex
	blocks recent.Map[blockKey, []byte]
}

type blockKey struct {
	pack  packstore.Name
	index int64
}

func newFresh(store packstore.Store) *fresh {
	return &fresh{store, new(freshBlocks)}
}

// Sequential implements packstore.Caching.
func (f *fresh) Sequential() packstore.Store {
	return &fresh{packstore.Sequential(f.Store), f.freshBlocks}
}

// Uncached implements packstore.Caching.
func (f *fresh) Uncached() packstore.Store { return packstore.Uncached(f.Store) }

// ReadBlocks implements packstore.Store.
func (f *fresh) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if blocks := f.kept(at.Name, first, count); blocks != nil {
		return blocks, nil
	}
	if c, ok := ctx.Value(coreKey{}).(*core); ok {
		c.giveUp()
		defer c.take()
	}
	blocks, err := f.Store.ReadBlocks(ctx, at, first, count)
	if err == nil {
		f.keep(at.Name, first, blocks)
	}
	return blocks, err
}

// readBack reads all of a pack from storage itself.
func (f *fresh) readBack(ctx context.Context, at packstore.Location) error {
	var kept [][]byte
	err := packstore.ReadBack(ctx, f.Store, at, func(blocks [][]byte) {
		if at.Size <= maxFreshPackBytes {
			kept = append(kept, blocks...)
		}
	})
	if err == nil {
		f.keep(at.Name, 0, kept)
	}
	return err
}

// kept returns nil unless it has all the blocks.
func (f *freshBlocks) kept(pack packstore.Name, first int64, count int) (blocks [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range int64(count) {
		key := blockKey{pack, first + i}
		block, found := f.blocks.Get(key)
		if found == recent.Absent {
			return nil
		} else if found == recent.Old {
			f.add(key, bytes.Clone(block)) // or it would keep all that was read with it
		}
		blocks = append(blocks, block)
	}
	return blocks
}

func (f *freshBlocks) keep(pack packstore.Name, first int64, blocks [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, block := range blocks {
		f.add(blockKey{pack, first + int64(i)}, block)
	}
}

func (f *freshBlocks) add(key blockKey, block []byte) {
	f.blocks.Put(key, block, int64(len(block))+blockOverheadBytes, recent.Bounds{Bytes: freshBytes / 2})
}
