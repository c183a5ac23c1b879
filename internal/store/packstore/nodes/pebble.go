package nodes

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"coppice.dev/coppice/internal/store/pebbledb"
)

const (
	memTableBytes   = 8 << 20
	blockCacheBytes = 64 << 20
	// minSyncInterval gathers the index entries of a busy node into fewer fsyncs. A push saves its entries while
	// it waits for two other fsyncs in turn, its pack's and its swap's.
	minSyncInterval = 2 * time.Millisecond
)

func (d *Disk) pebbleOptions(merger *pebble.Merger) *pebble.Options {
	o := pebbledb.Options()
	o.Merger, o.EventListener = merger, &pebble.EventListener{DataCorruption: d.noteCorruption}
	o.MemTableSize, o.MemTableStopWritesThreshold = memTableBytes, 4
	o.CacheSize = blockCacheBytes + 2*memTableBytes // Pebble charges its memtables to the cache.
	o.WALMinSyncInterval = func() time.Duration { return minSyncInterval }
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Names and index keys are mostly hashes.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}
