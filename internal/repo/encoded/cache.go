// Package encoded is a gateway's disk cache of pack entries that took work to make: objects from the ends of long chains
// of deltas, and new deltas for clients that lack the stored ones' bases.
package encoded

import (
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
)

const (
	// DefaultBytes is the disk that a Cache is given, unless told otherwise.
	DefaultBytes = 4 << 30
	// MaxEntryBytes is the size of the largest entry that is kept.
	MaxEntryBytes = 128 << 20
)

// maxEntries bounds a Cache's memory, at about 150 bytes each (I7).
var maxEntries = limit.Of(1<<19, 32)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Key names an object that was encoded whole, or else against Base.
type Key struct {
	Repo     cluster.RepoID
	ID, Base object.ID
}

// Cache is a ring in a nameless file. Nothing in it is trusted: an entry that has been overwritten or damaged fails its
// checksum, and is a miss. It is safe for concurrent use.
type Cache struct {
	dir   string
	bytes int64
	// newFile is space.NewCacheFile, but in tests.
	newFile func(dir string, emptied func()) (*space.CacheFile, error)

	// making is held while the file is made. No one waits for it, since the disk may hang.
	making sync.Mutex
	file   atomic.Pointer[space.CacheFile]

	mu     sync.Mutex
	places map[Key]place
	// order has the keys of places, oldest first.
	order []Key
	// written counts bytes over all laps of the ring.
	written int64
}

// place is where an entry is. Its start counts as Cache.written does.
type place struct {
	start            int64
	length, checksum uint32
}

// New returns a Cache that keeps up to so many bytes on the disk of dir.
func New(dir string, bytes int64) *Cache {
	c := &Cache{dir: dir, bytes: bytes, newFile: space.NewCacheFile, places: map[Key]place{}}
	c.makeFile()
	return c
}

// Dir is the folder for nameless files that the Cache was given.
func (c *Cache) Dir() string { return c.dir }

// Has reports whether an entry is likely to be there.
func (c *Cache) Has(key Key) bool {
	_, found := c.find(key)
	return found
}

func (c *Cache) find(key Key) (place, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, found := c.places[key]
	return at, found
}

// Get reads an entry of up to maxBytes into buffer, or into a larger one. Any failure is a miss.
func (c *Cache) Get(key Key, buffer []byte, maxBytes int64) ([]byte, bool) {
	at, found := c.find(key)
	if !found || int64(at.length) > maxBytes {
		return nil, false
	}
	entry := slices.Grow(buffer[:0], int(at.length))[:at.length]
	if _, err := c.file.Load().ReadAt(entry, at.start%c.bytes); err != nil || crc32.Checksum(entry, castagnoli) != at.checksum {
		return nil, false
	}
	if now, _ := c.find(key); now != at { // Another entry may have been written over it meanwhile.
		return nil, false
	}
	hits.Inc()
	return entry, true
}

// Put keeps an entry, if it can.
func (c *Cache) Put(key Key, entry []byte) {
	if int64(len(entry)) > min(c.bytes, MaxEntryBytes) || !c.makeRoom(int64(len(entry))) {
		return
	}
	if start, claimed := c.claim(key, int64(len(entry)), crc32.Checksum(entry, castagnoli)); claimed {
		_, _ = c.file.Load().WriteAt(entry, start%c.bytes) // A failing disk makes a poor cache, and no more than that.
	}
}

// makeRoom reports whether there is a file in which so many bytes may be written. On a disk that is getting full, it ends the lap early.
func (c *Cache) makeRoom(bytes int64) bool {
	c.makeFile()
	file := c.file.Load()
	c.mu.Lock()
	next := c.written
	c.mu.Unlock()
	switch {
	case file == nil:
		return false
	case file.Fits(min(next%c.bytes+bytes, c.bytes)):
		return true
	case !file.Fits(bytes):
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.written = max(c.written, next-next%c.bytes+c.bytes)
	return true
}

// makeFile tries to make the file, unless there is one or another caller is trying.
func (c *Cache) makeFile() {
	if !c.making.TryLock() {
		return
	}
	defer c.making.Unlock()
	if c.file.Load() == nil {
		file, _ := c.newFile(c.dir, c.forgetAll) // The next entry tries again.
		c.file.Store(file)
	}
}

func (c *Cache) forgetAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.places, c.order = map[Key]place{}, nil
	c.written += c.bytes - c.written%c.bytes // The file is empty, so it grows from its start.
}

// claim gives a new entry the place of the oldest ones.
func (c *Cache) claim(key Key, length int64, checksum uint32) (start int64, claimed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, has := c.places[key]; has {
		return 0, false
	}
	start = c.written
	if restOfLap := c.bytes - start%c.bytes; restOfLap < length {
		start += restOfLap
	}
	c.written = start + length
	c.places[key], c.order = place{start, uint32(length), checksum}, append(c.order, key)
	for len(c.order) > maxEntries || c.places[c.order[0]].start < c.written-c.bytes {
		delete(c.places, c.order[0])
		c.order = c.order[1:]
	}
	return start, true
}
