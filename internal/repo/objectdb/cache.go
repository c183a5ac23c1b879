package objectdb

import (
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/lru"
)

// objectCache keeps inflated objects of up to MaxCachedObjectBytes, and wider trees that take up to a quarter of it.
type objectCache struct {
	*lru.Cache[objectKey, Object]
	maxTreeBytes int64
}

func newObjectCache(bytes int64) *objectCache {
	return &objectCache{lru.New[objectKey](bytes, func(o Object) int64 { return int64(cap(o.Data)) + cacheOverheadBytes }), bytes / 4}
}

func isWideTree(t object.Type, size int64) bool {
	return t == object.TypeTree && size > MaxCachedObjectBytes
}

func (c *objectCache) offer(key objectKey, o Object) {
	size := int64(len(o.Data))
	fitsAsTree := o.Type == object.TypeTree && size <= c.maxTreeBytes
	if fitsAsTree || size <= MaxCachedObjectBytes {
		c.Put(key, o)
	}
}
