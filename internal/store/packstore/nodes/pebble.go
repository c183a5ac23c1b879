package nodes

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/store/pebbledb"
)

const (
	memTableBytes   = 8 << 20
	blockCacheBytes = 64 << 20
	// flushesPerCompaction is small, since a listing searches each flush.
	flushesPerCompaction = 4
	// minSyncInterval gathers the changes of a busy node into fewer fsyncs.
	minSyncInterval = 2 * time.Millisecond
)

// merger has the name that Pebble has stored since the first release. Only the migration reads what was merged: lists, which it joins.
var merger = &pebble.Merger{Name: "coppice.hints.1", Merge: pebble.DefaultMerger.Merge}

func (d *Disk) pebbleOptions() *pebble.Options {
	o := pebbledb.Options(flushesPerCompaction)
	o.Merger, o.EventListener = merger, &pebble.EventListener{DataCorruption: d.noteCorruption}
	o.MemTableSize, o.MemTableStopWritesThreshold = memTableBytes, 4
	o.CacheSize = blockCacheBytes + 2*memTableBytes // Pebble charges its memtables to the cache.
	o.WALMinSyncInterval = func() time.Duration { return minSyncInterval }
	// Names are mostly hashes.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}
