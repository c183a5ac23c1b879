package packstore

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/lru"
)

const (
	// sequentialBlocks is the most blocks that a read may ask for and still count as a lookup.
	sequentialBlocks = 8
	// FreshBytes is the size of the largest pack that is cached as it is written. That of a force-push has its whole branch.
	FreshBytes = 1 << 20
	// usualIndexBytes is more than the index of a usual push takes, at the end of its pack.
	usualIndexBytes = 4 << 10
	// blockOverheadBytes is about what it takes to remember a block.
	blockOverheadBytes = 160
)

// CacheConfig bounds a Cache.
type CacheConfig struct {
	MemoryBytes int64
	// DiskBytes of Dir are used for blocks that had to come from afar. Zero uses none.
	Dir       string
	DiskBytes int64
	// Self is this node. Packs that it holds are not put on its disk a second time.
	Self cluster.NodeID
}

// Cache is a Store that remembers the blocks of another. Blocks never change, so none is ever stale,
// and losing them costs only time. However many callers want a block at once, it is read once.
type Cache struct {
	store Store
	self  cluster.NodeID
	// hot holds what lookups read. What long reads pass through goes to passing, where others who
	// read the same can share it, and where it displaces nothing that is hot.
	hot, passing *blockCache
	disk         *ring

	mu       sync.Mutex
	inFlight map[blockID]*sharedRead
}

type blockCache = lru.Cache[blockID, []byte]

type blockID struct {
	name Name
	n    int64
}

// NewCache puts a cache in front of store.
func NewCache(store Store, config CacheConfig) (*Cache, error) {
	disk, err := newRing(config.Dir, config.DiskBytes)
	if err != nil {
		return nil, err
	}
	return &Cache{
		store:    store,
		self:     config.Self,
		hot:      newBlockCache(config.MemoryBytes - config.MemoryBytes/4),
		passing:  newBlockCache(config.MemoryBytes / 4),
		disk:     disk,
		inFlight: map[blockID]*sharedRead{},
	}, nil
}

func newBlockCache(size int64) *blockCache {
	return lru.New[blockID](size, func(block []byte) int64 { return int64(cap(block) + blockOverheadBytes) })
}

// Close gives the Cache's disk space back.
func (c *Cache) Close() error { return c.disk.close() }

// ReadBlocks implements Store. A read of many blocks counts as sequential.
func (c *Cache) ReadBlocks(ctx context.Context, at Location, first int64, count int) ([][]byte, error) {
	if count > sequentialBlocks {
		return c.read(ctx, at, first, count, c.passing)
	}
	return c.read(ctx, at, first, count, c.hot)
}

// read keeps the blocks that it has to load in tier.
func (c *Cache) read(ctx context.Context, at Location, first int64, count int, tier *blockCache) ([][]byte, error) {
	if _, _, err := at.Span(first, count); err != nil {
		return nil, err
	}
	blocks, hits := make([][]byte, count), 0
	for i := range blocks {
		blocks[i] = c.inMemory(blockID{at.Name, first + int64(i)}, tier)
		if blocks[i] != nil {
			hits++
		}
	}
	memoryHits.Add(float64(hits))
	if hits < count {
		if err := c.fill(ctx, at, first, blocks, tier); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func (c *Cache) inMemory(id blockID, tier *blockCache) []byte {
	if block, ok := tier.Get(id); ok {
		return block
	}
	if tier == c.passing {
		block, _ := c.hot.Peek(id)
		return block
	}
	block, ok := c.passing.Get(id)
	if ok {
		c.hot.Put(id, block)
	}
	return block
}

// Delete implements Store.
func (c *Cache) Delete(ctx context.Context, packs ...Location) error {
	for _, at := range packs {
		for n := range at.Blocks() {
			id := blockID{at.Name, n}
			c.hot.Remove(id)
			c.passing.Remove(id)
			c.disk.forget(id)
		}
	}
	return c.store.Delete(ctx, packs...)
}

// Create implements Store. A small pack is cached at once, since its fetches are about to arrive.
func (c *Cache) Create(ctx context.Context, name Name) Writer {
	return &cachingWriter{Writer: c.store.Create(ctx, name), cache: c, fresh: freshBuffers.Get().(*bytes.Buffer)}
}

// OfferIndex caches the end of a small pack that another node wrote, given with its checksums. Each member of a shard reads the
// index of a pack just after it has stored it. The Cache keeps no part of checksummed.
func (c *Cache) OfferIndex(name Name, checksummed []byte) {
	first := max(ContentSize(int64(len(checksummed)))-usualIndexBytes, 0) / BlockBytes
	if _, isOwn := c.hot.Peek(blockID{name, first}); isOwn {
		return
	}
	blocks, _ := VerifyBlocks(name, first, checksummed[first*ChecksummedBlockBytes:]) // Its reader will meet any damage.
	for i, block := range blocks {
		c.passing.Put(blockID{name, first + int64(i)}, bytes.Clone(block))
	}
}

var freshBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

type cachingWriter struct {
	Writer
	cache *Cache
	fresh *bytes.Buffer // nil once the pack is too large, or committed
}

func (w *cachingWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if w.fresh != nil && w.fresh.Len()+n <= FreshBytes {
		w.fresh.Write(p[:n])
	} else {
		w.fresh = nil
	}
	return n, err
}

func (w *cachingWriter) Commit() (Location, error) {
	at, err := w.Writer.Commit()
	if err == nil {
		w.keep(at.Name)
	}
	return at, err
}

func (w *cachingWriter) Sideload() (Location, []byte) {
	at, checksummed := Sideload(w.Writer)
	if checksummed != nil {
		w.keep(at.Name)
	}
	return at, checksummed
}

func (w *cachingWriter) keep(name Name) {
	if w.fresh == nil {
		return
	}
	for n, block := range Split(w.fresh.Bytes()) {
		w.cache.hot.Put(blockID{name, int64(n)}, bytes.Clone(block))
	}
	w.fresh.Reset()
	freshBuffers.Put(w.fresh)
	w.fresh = nil
}

// worthDisk reports whether reading a pack again would cost much more than reading the local disk.
func (c *Cache) worthDisk(at Location) bool {
	for part := range at.Parts {
		if !slices.Contains(part.Nodes, c.self) {
			return at.InBucket() || at.Size > FreshBytes
		}
	}
	return false
}
