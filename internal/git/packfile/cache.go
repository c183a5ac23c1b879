package packfile

import (
	"sync"

	"coppice.dev/coppice/internal/support/limit"
)

const (
	// Each pack has freeCacheBytes for the asking. It takes more from the shared budget, up to
	// maxCacheBytes.
	freeCacheBytes = 4 << 20
	maxCacheBytes  = 64 << 20

	itemOverheadBytes = 96
)

// keptBlobBytes is the largest blob that is kept in case a delta needs it. Few do, and inflating
// into a reused window is cheaper than into fresh memory.
var keptBlobBytes = limit.Of[int64](8<<10, 512)

// A cache holds inflated entries, and drops the least recently used. An item is the object if its
// record is resolved, and the delta if not.
type cache struct {
	mu       sync.Mutex
	items    map[number]*item
	ring     item // ring.older is the newest item, and ring.newer the oldest
	used     int64
	borrowed int64 // from cacheBudget
}

type item struct {
	number       number
	data         []byte
	newer, older *item
}

func (c *cache) init() {
	c.items = make(map[number]*item)
	c.ring.newer, c.ring.older = &c.ring, &c.ring
}

func (c *cache) get(n number) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	it := c.items[n]
	if it == nil {
		return nil, false
	}
	it.unlink()
	c.link(it)
	return it.data, true
}

// take is get, and also removes the item.
func (c *cache) take(n number) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	it := c.items[n]
	if it == nil {
		return nil, false
	}
	c.remove(it)
	return it.data, true
}

func (c *cache) put(n number, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cost := int64(len(data)) + itemOverheadBytes
	if c.items[n] != nil || !c.grow(cost) && cost > freeCacheBytes+c.borrowed {
		return
	}
	for c.used+cost > freeCacheBytes+c.borrowed {
		c.remove(c.ring.newer)
	}
	it := &item{number: n, data: data}
	c.link(it)
	c.items[n] = it
	c.used += cost
}

// hasRoom reports whether an item of this size would fit in the first maxBytes, with nothing dropped.
func (c *cache) hasRoom(size, maxBytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used+size <= maxBytes && c.grow(size+itemOverheadBytes)
}

// grow tries to make room for cost without dropping anything.
func (c *cache) grow(cost int64) bool {
	lack := c.used + cost - freeCacheBytes - c.borrowed
	if lack <= 0 {
		return true
	}
	if c.used+cost > maxCacheBytes || !cacheBudget.TryAcquire(lack) {
		return false
	}
	c.borrowed += lack
	return true
}

func (c *cache) release() {
	if c.borrowed > 0 {
		cacheBudget.Release(c.borrowed)
	}
	c.items, c.ring, c.borrowed = nil, item{}, 0
}

func (c *cache) link(it *item) {
	it.newer, it.older = &c.ring, c.ring.older
	it.newer.older, it.older.newer = it, it
}

func (it *item) unlink() { it.newer.older, it.older.newer = it.older, it.newer }

func (c *cache) remove(it *item) {
	it.unlink()
	delete(c.items, it.number)
	c.used -= int64(len(it.data)) + itemOverheadBytes
}
