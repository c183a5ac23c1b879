package history

import (
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/limit"
	"coppice.dev/coppice/internal/space"
)

const (
	// DefaultCheckoutBytes is the disk that Checkouts are given, unless told otherwise.
	DefaultCheckoutBytes  = 4 << 30
	maxCheckoutEntryBytes = 128 << 20
)

// maxGenerationEntries bounds the memory of the cache, at about 100 bytes each (I7).
var maxGenerationEntries = limit.Of(3<<19, 64)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// CheckoutKey names an object that was encoded whole, or else against Base.
type CheckoutKey struct {
	Repo     cluster.RepoID
	ID, Base object.ID
}

// Checkouts keeps entries that took work to make: those encoded for shallow and partial clones, and
// objects from the ends of long chains. Successive checkouts of trunk share nearly all their objects,
// so each clone encodes only what changed since the last, and a chain is followed only that far.
//
// Entries are appended to a file. When it is full it becomes the old generation, from which those
// still in use are copied forward. Any failure is a miss.
type Checkouts struct {
	room            space.Guard
	generationBytes int64

	mu         sync.RWMutex
	young, old *generation
}

type generation struct {
	file    *os.File
	bytes   int64
	entries map[CheckoutKey]place
}

type place struct {
	offset           int64
	length, checksum uint32
}

// NewCheckouts keeps up to so many bytes in dir, in files that have no name.
func NewCheckouts(dir string, bytes int64) *Checkouts {
	return &Checkouts{room: space.Guard{Dir: dir}, generationBytes: bytes / 2, young: &generation{}, old: &generation{}}
}

// Has reports whether an entry is young, and so sure to stay a while.
func (c *Checkouts) Has(key CheckoutKey) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, ok := c.young.entries[key]
	return ok
}

// Get reads an entry into buffer, or into a larger one.
func (c *Checkouts) Get(key CheckoutKey, buffer []byte) ([]byte, bool) {
	return c.GetUpTo(key, buffer, maxCheckoutEntryBytes)
}

// GetUpTo is Get, but misses an entry of over maxBytes.
func (c *Checkouts) GetUpTo(key CheckoutKey, buffer []byte, maxBytes int64) ([]byte, bool) {
	c.mu.RLock()
	from := c.young
	at, young := from.entries[key]
	ok := young
	if !young {
		from = c.old
		at, ok = from.entries[key]
	}
	c.mu.RUnlock()
	if !ok || int64(at.length) > maxBytes {
		return nil, false
	}
	entry := slices.Grow(buffer[:0], int(at.length))[:at.length]
	if _, err := from.file.ReadAt(entry, at.offset); err != nil || crc32.Checksum(entry, castagnoli) != at.checksum {
		return nil, false
	}
	if !young {
		c.Put(key, entry)
	}
	checkoutHits.Inc()
	return entry, true
}

// Put keeps an entry, if it can.
func (c *Checkouts) Put(key CheckoutKey, entry []byte) {
	size := int64(len(entry))
	if size > min(c.generationBytes, maxCheckoutEntryBytes) || c.room.Take(len(entry)) != nil {
		return
	}
	g, offset, err := c.reserve(size)
	if err == nil {
		_, err = g.file.WriteAt(entry, offset) // with no lock, so that a slow disk holds up no reader
	}
	if err != nil {
		slog.Debug("an entry of a checkout was not cached", "error", err)
		return
	}
	at := place{offset, uint32(size), crc32.Checksum(entry, castagnoli)}
	c.mu.Lock()
	defer c.mu.Unlock()
	g.entries[key] = at
}

func (c *Checkouts) reserve(size int64) (_ *generation, offset int64, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.young; g.file == nil || g.bytes+size > c.generationBytes || len(g.entries) >= maxGenerationEntries {
		err = c.rotate()
	}
	c.young.bytes += size
	return c.young, c.young.bytes - size, err
}

func (c *Checkouts) rotate() error {
	file, err := os.CreateTemp(c.room.Dir, "checkouts-")
	if err != nil {
		return err
	}
	if c.old.file != nil {
		go c.old.file.Close() // which frees gigabytes, and makes a miss of any read that is under way
	}
	c.young, c.old = &generation{file: file, entries: map[CheckoutKey]place{}}, c.young
	return os.Remove(file.Name())
}
