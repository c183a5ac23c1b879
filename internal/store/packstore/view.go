package packstore

import "context"

// Caching is a Store that keeps blocks in front of another. A caller that reads in an unusual way picks one of
// its two views, with Sequential or Uncached, and reads through that.
type Caching interface {
	Store
	Sequential() Store
	Uncached() Store
}

// Sequential returns a view of store for reads that go once through much of a pack, such as those of a clone.
// What they read displaces no block that lookups need.
func Sequential(store Store) Store {
	if cache, ok := store.(Caching); ok {
		return cache.Sequential()
	}
	return store
}

// Uncached returns a view of store whose reads come from storage itself, and are kept by no cache.
func Uncached(store Store) Store {
	if cache, ok := store.(Caching); ok {
		return cache.Uncached()
	}
	return store
}

// Sequential implements Caching.
func (c *Cache) Sequential() Store { return sequentialCache{c} }

// Uncached implements Caching.
func (c *Cache) Uncached() Store { return Uncached(c.store) }

type sequentialCache struct{ *Cache }

func (c sequentialCache) ReadBlocks(ctx context.Context, at Location, first int64, count int) ([][]byte, error) {
	return c.read(ctx, at, first, count, c.passing)
}
