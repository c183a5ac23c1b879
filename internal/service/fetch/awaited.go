package fetch

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/lru"
)

// A fetch comes a round trip after its listing, and seconds later from a large clone or to a full machine. Meanwhile a busy gateway
// is sent thousands of other bundles, nearly all of which are fetched at once. So a bundle is set aside until it has been fetched
// as often as it was listed, and only those that are still awaited compete for room.
const (
	awaitedTTL = 30 * time.Second
	// maxAwaitedBytes bounds them (I7). Each counts as minAwaitedBytes or more, since it keeps the whole reply that it came in.
	maxAwaitedBytes, minAwaitedBytes = 64 << 20, 32 << 10
)

// awaitedBundles is safe for concurrent use.
type awaitedBundles struct {
	mu      sync.Mutex
	bundles *lru.Cache[tipKey, *awaitedBundle]
}

type awaitedBundle struct {
	dated[*bundle]
	fetches int
}

func newAwaitedBundles() *awaitedBundles {
	size := func(a *awaitedBundle) int64 { return int64(max(a.value.bytes(), minAwaitedBytes)) }
	return &awaitedBundles{bundles: lru.New[tipKey](maxAwaitedBytes, size)}
}

// add awaits one more fetch of a bundle, whose tip was a ref's at some moment.
func (c *awaitedBundles) add(key tipKey, b *bundle, asOf time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bundles.RemoveOldestWhile(func(a *awaitedBundle) bool { return time.Since(a.asOf) >= awaitedTTL })
	next := &awaitedBundle{dated[*bundle]{b, asOf}, 1}
	if before, ok := c.bundles.Peek(key); ok {
		next.fetches += before.fetches
	}
	c.bundles.Put(key, next)
}

// take counts a fetch, and returns its bundle if that is younger than maxAge.
func (c *awaitedBundles) take(key tipKey, maxAge time.Duration) *bundle {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, ok := c.bundles.Peek(key)
	if !ok || time.Since(a.asOf) >= maxAge {
		return nil
	}
	if a.fetches--; a.fetches == 0 {
		c.bundles.Remove(key)
	}
	return a.value
}
