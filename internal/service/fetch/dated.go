package fetch

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/recent"
)

// datedCache keeps values for a short while, each with the moment at which it was true. It is safe for concurrent use.
type datedCache[K comparable, V any] struct {
	most recent.Bounds

	mu     sync.Mutex
	values recent.Map[K, dated[V]]
}

type dated[V any] struct {
	value V
	asOf  time.Time
}

// put adds a value that was true at some moment, or later.
func (c *datedCache[K, V]) put(key K, value V, bytes int, asOf time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Put(key, dated[V]{value, asOf}, int64(bytes), c.most)
}

// get returns the zero value unless the key has one that is younger than maxAge.
func (c *datedCache[K, V]) get(key K, maxAge time.Duration) (none V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if entry, _ := c.values.Get(key); time.Since(entry.asOf) < maxAge {
		return entry.value
	}
	return none
}

func (c *datedCache[K, V]) delete(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Delete(key)
}
