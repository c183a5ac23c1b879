package fetch

import (
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
)

const (
	// DefaultCheckoutBytes is the disk that a Fetcher uses for checkouts, unless told otherwise.
	DefaultCheckoutBytes = 4 << 30
	// maxGenerationEntries bounds the memory of the cache, at about 100 bytes each (I7).
	maxGenerationEntries = 3 << 19
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// entryKey names an object that was encoded whole, or else against base.
type entryKey struct {
	repo     cluster.RepoID
	id, base object.ID
}

// checkouts keeps the entries that were encoded for shallow and partial clones. Successive checkouts
// of trunk share nearly all their objects, so each clone encodes only what changed since the last.
//
// Entries are appended to a file. When it is full it becomes the old generation, from which those
// still in use are copied forward. Any failure is a miss.
type checkouts struct {
	dir             string
	generationBytes int64

	mu         sync.RWMutex
	young, old *generation
}

type generation struct {
	file    *os.File
	bytes   int64
	entries map[entryKey]place
}

type place struct {
	offset           int64
	length, checksum uint32
}

func newCheckouts(dir string, bytes int64) *checkouts {
	return &checkouts{dir: dir, generationBytes: bytes / 2, young: &generation{}, old: &generation{}}
}

// has reports whether an entry is young, and so sure to stay a while.
func (c *checkouts) has(key entryKey) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, ok := c.young.entries[key]
	return ok
}

// get reads an entry into buffer, or into a larger one.
func (c *checkouts) get(key entryKey, buffer []byte) ([]byte, bool) {
	c.mu.RLock()
	from := c.young
	at, young := from.entries[key]
	ok := young
	if !young {
		from = c.old
		at, ok = from.entries[key]
	}
	c.mu.RUnlock()
	if !ok {
		return nil, false
	}
	entry := slices.Grow(buffer[:0], int(at.length))[:at.length]
	if _, err := from.file.ReadAt(entry, at.offset); err != nil || crc32.Checksum(entry, castagnoli) != at.checksum {
		return nil, false
	}
	if !young {
		c.put(key, entry)
	}
	checkoutHits.Inc()
	return entry, true
}

func (c *checkouts) put(key entryKey, entry []byte) {
	size := int64(len(entry))
	if size > min(c.generationBytes, encodingBytes) {
		return
	}
	checksum := crc32.Checksum(entry, castagnoli)
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	if g := c.young; g.file == nil || g.bytes+size > c.generationBytes || len(g.entries) >= maxGenerationEntries {
		err = c.rotate()
	}
	g := c.young
	if err == nil {
		_, err = g.file.WriteAt(entry, g.bytes)
	}
	if err != nil {
		slog.Debug("an entry of a checkout was not cached", "error", err)
		return
	}
	g.entries[key], g.bytes = place{g.bytes, uint32(size), checksum}, g.bytes+size
}

func (c *checkouts) rotate() error {
	file, err := os.CreateTemp(c.dir, "checkouts-")
	if err != nil {
		return err
	}
	if c.old.file != nil {
		_ = c.old.file.Close() // a read that is under way becomes a miss
	}
	c.young, c.old = &generation{file: file, entries: map[entryKey]place{}}, c.young
	return os.Remove(file.Name())
}
