// Package pebbledb has what every Pebble database of a node shares: its format, its log, and how it meets a full disk.
package pebbledb

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options returns those to begin with. Pebble ends the process at a damaged block unless they are given a listener for that.
func Options() *pebble.Options {
	return &pebble.Options{
		FormatMajorVersion:    pebble.FormatValueSeparation,
		FS:                    pebbleFS{vfs.Default},
		Logger:                pebbleLog{},
		L0CompactionThreshold: 4,
		L0StopWritesThreshold: 1000,
	}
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
