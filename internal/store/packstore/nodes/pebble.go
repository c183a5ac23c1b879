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
		FS:                          unallocatedFS{vfs.Default},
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

// unallocatedFS has files take room only as they are written. Pebble would allocate 9 MiB for each log that it begins, and it
// begins several after a start, which on a full disk would take the room that the node's members need.
type unallocatedFS struct{ vfs.FS }

func (fs unallocatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return unallocated(fs.FS.Create(name, category))
}

func (fs unallocatedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return unallocated(fs.FS.ReuseForWrite(old, name, category))
}

type unallocatedFile struct{ vfs.File }

func unallocated(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unallocatedFile{file}, nil
}

func (unallocatedFile) Preallocate(int64, int64) error { return nil }

type pebbleLog struct{}

func (pebbleLog) Infof(format string, args ...any) {
	slog.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (pebbleLog) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf is called when a write or an fsync fails. Nothing can be promised about the disk after that.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}
