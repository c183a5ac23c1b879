package packstore

import (
	"fmt"
	"os"
	"sync"

	"coppice.dev/coppice/internal/support/space"
)

// ring is the disk tier of a Cache: a file of cells, reused oldest first. Nothing in it is trusted
// or synced. A cell that was overwritten, torn or never written fails its checksum, and is a miss.
type ring struct {
	file  *os.File // nil if there is no disk tier
	cells int
	room  space.Guard

	mu     sync.Mutex
	where  map[blockID]cell
	owners []blockID
	next   int
}

type cell struct{ index, size int32 }

func newRing(dir string, size int64) (*ring, error) {
	r := &ring{cells: int(size / ChecksummedBlockBytes), room: space.Guard{Dir: dir}, where: map[blockID]cell{}}
	if r.cells == 0 {
		return r, nil
	}
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		r.file, err = os.CreateTemp(dir, "blocks")
	}
	if err != nil {
		return nil, fmt.Errorf("making the block cache: %w", err)
	}
	// With no name, the file goes when the process does, however that happens.
	return r, os.Remove(r.file.Name())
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
	if r.file == nil {
		return
	}
	var checksummed []byte
	for i, block := range blocks {
		if r.room.Take(len(block)) != nil {
			return
		}
		id := blockID{name, first + int64(i)}
		checksummed = AppendChecksummed(checksummed[:0], name, id.n, block)
		if _, err := r.file.WriteAt(checksummed, r.claim(id, len(block))); err != nil {
			return // A full or failing disk makes a poor cache, and no more than that.
		}
	}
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
