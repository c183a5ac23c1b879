// Package lru is a cache of a fixed number of bytes, which drops what was least recently used.
//
// It is for packs and objects. Each push makes some that have never been used and are about to be, and leaves others that
// were used often and never will be again. A cache that counts uses keeps the wrong ones (journal/ageing.md).
package lru

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	maxBytes int64
	sizeOf   func(V) int64

	mu     sync.Mutex
	values *simplelru.LRU[K, V]
	bytes  int64
}

// New returns an empty Cache. A value's size must not change.
func New[K comparable, V any](maxBytes int64, sizeOf func(V) int64) *Cache[K, V] {
	c := &Cache[K, V]{maxBytes: maxBytes, sizeOf: sizeOf}
	c.values, _ = simplelru.NewLRU(math.MaxInt, func(_ K, value V) { c.bytes -= sizeOf(value) }) // It fails only for a size of zero.
	return c
}

// Get counts as a use.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.values.Get(key)
}

// Peek does not count as a use.
func (c *Cache[K, V]) Peek(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.values.Peek(key)
}

// Put keeps a value, unless it is larger than the Cache.
func (c *Cache[K, V]) Put(key K, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Remove(key)
	size := c.sizeOf(value)
	if size > c.maxBytes {
		return
	}
	for c.bytes+size > c.maxBytes {
		c.values.RemoveOldest()
	}
	c.values.Add(key, value)
	c.bytes += size
}

// Remove does nothing if the key is absent.
func (c *Cache[K, V]) Remove(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Remove(key)
}

// RemoveOldestWhile drops values, the least recently used first, until it comes to one that is not stale.
func (c *Cache[K, V]) RemoveOldestWhile(isStale func(V) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, value, ok := c.values.GetOldest(); ok && isStale(value); _, value, ok = c.values.GetOldest() {
		c.values.RemoveOldest()
	}
}

// Len returns the number of values.
func (c *Cache[K, V]) Len() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.values.Len()
}
