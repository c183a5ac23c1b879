package packstore

import (
	"fmt"
	"sync"

	"coppice.dev/coppice/internal/support/space"
)

// ring is the disk tier of a Cache: a file of cells, reused oldest first. Nothing in it is trusted
// or synced. A cell that was overwritten, torn or never written fails its checksum, and is a miss.
type ring struct {
	file  *space.CacheFile // nil if there is no disk tier
	cells int

	mu     sync.Mutex
	where  map[blockID]cell
	owners []blockID
	next   int
}

type cell struct{ index, size int32 }

func newRing(dir string, size int64) (*ring, error) {
	r := &ring{cells: int(size / ChecksummedBlockBytes), where: map[blockID]cell{}}
	if r.cells == 0 {
		return r, nil
	}
	var err error
	if r.file, err = space.NewCacheFile(dir, r.forgetAll); err != nil {
		return nil, fmt.Errorf("making the block cache: %w", err)
	}
	return r, nil
}

func (r *ring) close() error {
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}

func (r *ring) get(id blockID) []byte {
	r.mu.Lock()
	at, ok := r.where[id]
	r.mu.Unlock()
	if !ok {
		return nil
	}
	checksummed := make([]byte, at.size+SumBytes)
	if _, err := r.file.ReadAt(checksummed, int64(at.index)*ChecksummedBlockBytes); err != nil {
		return nil
	}
	blocks, err := VerifyBlocks(id.name, id.n, checksummed)
	if err != nil {
		return nil
	}
	return blocks[0]
}

func (r *ring) put(name Name, first int64, blocks [][]byte) {
	if r.file == nil || !r.makeRoom(len(blocks)) {
		return
	}
	var checksummed []byte
	for i, block := range blocks {
		id := blockID{name, first + int64(i)}
		checksummed = AppendChecksummed(checksummed[:0], name, id.n, block)
		if _, err := r.file.WriteAt(checksummed, r.claim(id, len(block))); err != nil {
			return // A full or failing disk makes a poor cache, and no more than that.
		}
	}
}

// makeRoom reports whether so many cells may be written. On a disk that is getting full, it ends the lap early.
func (r *ring) makeRoom(cells int) bool {
	fitAfter := func(cell int) bool { return r.file.Fits(int64(min(cell+cells, r.cells)) * ChecksummedBlockBytes) }
	r.mu.Lock()
	next := r.next
	r.mu.Unlock()
	if fitAfter(next) {
		return true
	} else if !fitAfter(0) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.next = 0
	return true
}

// claim gives the oldest cell to a block, and returns its offset.
func (r *ring) claim(id blockID, size int) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	at := cell{index: int32(r.next), size: int32(size)}
	if r.next == len(r.owners) {
		r.owners = append(r.owners, id)
	} else if old := r.owners[r.next]; r.where[old].index == at.index {
		delete(r.where, old)
	}
	r.owners[r.next], r.where[id] = id, at
	r.next = (r.next + 1) % r.cells
	return int64(at.index) * ChecksummedBlockBytes
}

func (r *ring) forget(id blockID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.where, id)
}

func (r *ring) forgetAll() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.where, r.owners, r.next = map[blockID]cell{}, nil, 0
}
