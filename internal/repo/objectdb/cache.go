package objectdb

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/git/object"
)

// maxWideTrees keeps a search of the wide trees short.
const maxWideTrees = 64

// objectCache keeps inflated objects. Small ones are kept by how often they are used. Wide trees, which
// are those over MaxCachedObjectBytes, are kept by how lately: each change to a folder makes a version
// that has never been used and is about to be, which a count of uses would turn away.
// They borrow up to half of the cache, and one of them up to a quarter.
type objectCache struct {
	small *otter.Cache[objectKey, Object]
	bytes int64

	mu sync.Mutex
	// wide is in order of use, latest last.
	wide []wideTree
	// wideBytes changes only under mu. While it is zero, a miss takes no lock.
	wideBytes atomic.Int64
}

type wideTree struct {
	key objectKey
	Object
}

func newObjectCache(bytes int64) *objectCache {
	return &objectCache{bytes: bytes, small: otter.Must(&otter.Options[objectKey, Object]{
		MaximumWeight: uint64(bytes),
		Weigher:       func(_ objectKey, o Object) uint32 { return uint32(cap(o.Data)) + cacheOverheadBytes },
	})}
}

func isWideTree(t object.Type, size int64) bool {
	return t == object.TypeTree && size > MaxCachedObjectBytes
}

func (c *objectCache) get(key objectKey) (Object, bool) {
	if o, ok := c.small.GetIfPresent(key); ok || c.wideBytes.Load() == 0 {
		return o, ok
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	at := c.findWide(key)
	if at < 0 {
		return Object{}, false
	}
	tree := c.wide[at]
	c.wide = append(slices.Delete(c.wide, at, at+1), tree)
	return tree.Object, true
}

func (c *objectCache) put(key objectKey, o Object) {
	switch size := int64(len(o.Data)); {
	case size <= MaxCachedObjectBytes:
		c.small.Set(key, o)
	case isWideTree(o.Type, size) && size <= c.bytes/4:
		c.putWide(wideTree{key, o})
	}
}

func (c *objectCache) putWide(tree wideTree) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at := c.findWide(tree.key); at >= 0 {
		c.dropWide(at)
	}
	c.wide = append(c.wide, tree)
	c.wideBytes.Add(int64(cap(tree.Data)))
	for c.wideBytes.Load() > c.bytes/2 || len(c.wide) > maxWideTrees {
		c.dropWide(0)
	}
	c.small.SetMaximum(uint64(c.bytes - c.wideBytes.Load()))
}

func (c *objectCache) findWide(key objectKey) int {
	for at := range c.wide {
		if c.wide[at].key == key {
			return at
		}
	}
	return -1
}

func (c *objectCache) dropWide(at int) {
	c.wideBytes.Add(-int64(cap(c.wide[at].Data)))
	c.wide = slices.Delete(c.wide, at, at+1)
}
