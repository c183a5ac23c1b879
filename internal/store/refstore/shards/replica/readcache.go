package replica

import (
	"sync"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/recent"
)

const (
	// readCacheBytes bounds one generation of a read cache, counting cachedEntryBytes for each key besides its own (I7).
	readCacheBytes, cachedEntryBytes = 16 << 20, 160
)

// readCache caches the entries that wide reads have lately asked for, and is invalidated from the shard's log. An
// advertisement reads the same hundred keys again and again, of which few have changed, and etcd takes twenty times
// as long as a map to find one.
//
// The cache is never stale. Before a snapshot uses it, the cache drops every key that the log has changed up to
// that snapshot's revision. So a snapshot gets from the cache exactly what it would get from etcd (I4).
type readCache struct {
	mu sync.Mutex
	// rev is how far it has followed the log.
	rev     int64
	entries recent.Map[refstore.Key, cachedEntry]
}

// cachedEntry is the state of a key from since, up to the revision of the read cache.
type cachedEntry struct {
	since   int64
	version refstore.Version
	value   []byte
}

// updateReadCache brings the read cache up to a snapshot, which must be lengthy. If the log cannot say at once what has
// changed, it forgets everything.
func (r *replica) updateReadCache(v snapshot) {
	c := &r.readCache
	c.mu.Lock()
	defer c.mu.Unlock()
	if v.rev <= c.rev {
		return
	}
	followed := v.rev-c.rev <= LogWindow
	if followed {
		_, err := r.readLog(v, c.rev, func(changed change) error {
			key, _ := proto.DecodeKey(changed.key)
			c.entries.Delete(key)
			return nil
		})
		followed = err == nil
	}
	c.rev = v.rev
	if !followed {
		c.entries = recent.Map[refstore.Key, cachedEntry]{}
	}
}

// entry is snapshot.state, for a snapshot that the cache has been brought up to.
func (c *readCache) entry(v snapshot, key refstore.Key) (refstore.Entry, error) {
	if known, ok := c.find(key); ok && known.since <= v.rev {
		return refstore.Entry{Key: key, Version: known.version, Value: known.value}, nil
	}
	readCacheMisses.Inc()
	e, err := v.state(key)
	c.mu.Lock()
	defer c.mu.Unlock()
	// If the read cache has moved on, it may have passed a change to this key.
	if err == nil && c.rev == v.rev {
		c.keep(key, cachedEntry{v.rev, e.Version, e.Value})
	}
	return e, err
}

func (c *readCache) find(key refstore.Key) (cachedEntry, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, found := c.entries.Get(key)
	if found == recent.Old {
		c.keep(key, known)
	}
	return known, found != recent.Absent
}

func (c *readCache) keep(key refstore.Key, state cachedEntry) {
	c.entries.Put(key, state, int64(len(key.Name)+len(state.value)+cachedEntryBytes), recent.Bounds{Bytes: readCacheBytes})
}
