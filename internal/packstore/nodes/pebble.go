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
	memTableBytes   = 32 << 20
	blockCacheBytes = 64 << 20
	// fileBytes counts the packs that a table refers to, so Pebble's 2 MiB would make a great many files.
	fileBytes = 16 << 20
	// separateFromBytes is the size from which a pack goes to a blob file, which compactions of the
	// tree leave alone.
	separateFromBytes = 512
	// minSyncInterval gathers the packs and hints of a busy node into fewer fsyncs.
	minSyncInterval = 500 * time.Microsecond
)

func (d *Disk) pebbleOptions(merger *pebble.Merger) *pebble.Options {
	o := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		FS:                 blobFS{vfs.Default, d},
		Merger:             merger,
		Logger:             pebbleLog{},
		EventListener: &pebble.EventListener{
			DataCorruption: d.noteCorruption, BlobFileRewriteBegin: d.rewrites.begin,
		},
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		// Pebble charges its memtables to the cache.
		CacheSize:             blockCacheBytes + 2*memTableBytes,
		L0CompactionThreshold: 4,
		L0StopWritesThreshold: 1000,
		WALMinSyncInterval:    func() time.Duration { return minSyncInterval },
	}
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = fileBytes
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Packs are compressed already, and hints are mostly hashes.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		garbage := 0.3
		if d.rewrites.paused() != "" {
			garbage = 1 // That is, never rewrite.
		}
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           separateFromBytes,
			MaxBlobReferenceDepth: 100,
			// With a minimum age, a quiet node would never come back to a file that was too young.
			RewriteMinimumAge:  0,
			TargetGarbageRatio: garbage,
		}
	}
	o.Experimental.SpanPolicyFunc = pebble.MakeStaticSpanPolicyFunc(
		pebble.DefaultComparer.Compare,
		pebble.KeyRange{Start: []byte{dataPrefix + 1}, End: []byte{0xff}},
		pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency},
	)
	return o
}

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
