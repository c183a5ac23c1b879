package nodes

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	memTableBytes   = 8 << 20
	blockCacheBytes = 64 << 20
	// minSyncInterval gathers the index entries of a busy node into fewer fsyncs. A push saves its entries while
	// it waits for two other fsyncs in turn, its pack's and its swap's.
	minSyncInterval = 2 * time.Millisecond
)

func (d *Disk) pebbleOptions(merger *pebble.Merger) *pebble.Options {
	o := &pebble.Options{
		FormatMajorVersion:          pebble.FormatValueSeparation,
		FS:                          pebbleFS{vfs.Default},
		Merger:                      merger,
		Logger:                      pebbleLog{},
		EventListener:               &pebble.EventListener{DataCorruption: d.noteCorruption},
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		// Pebble charges its memtables to the cache.
		CacheSize:             blockCacheBytes + 2*memTableBytes,
		L0CompactionThreshold: 4,
		L0StopWritesThreshold: 1000,
		WALMinSyncInterval:    func() time.Duration { return minSyncInterval },
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Names and index keys are mostly hashes.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}

type pebbleLog struct{}

func (pebbleLog) Infof(format string, args ...any) {
	slog.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (pebbleLog) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf is called when an fsync fails, or a write that had room. Nothing can be promised about the disk after that.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}
