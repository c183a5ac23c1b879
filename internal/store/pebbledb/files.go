package pebbledb

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"coppice.dev/coppice/internal/store/packstore/segments"
	"coppice.dev/coppice/internal/support/durable"
	"coppice.dev/coppice/internal/support/space"
)

// tableRetryPause holds up each failure to write a table, since Pebble logs it and tries again at once.
const tableRetryPause = time.Second

// IsDamage reports whether an error of Pebble's means that a file or its folder is spoilt or gone. A want of room, memory or
// descriptors is no damage: it can strike every node at once, and each would drop sound files.
func IsDamage(err error) bool {
	if errors.Is(err, durable.ErrUnwritten) {
		return false
	}
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || segments.BadFile(err)
}

func isTable(name string) bool { return filepath.Ext(name) == ".sst" }

// pebbleFS fits Pebble to a disk that may be full or failing. Pebble ends the process if it cannot write its log or its manifest, so
// those writes wait for room.
type pebbleFS struct{ vfs.FS }

// Open wraps tables alone. The end of a log or of a manifest is no damage.
func (fs pebbleFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := resyncManifest(name); err != nil {
		return nil, err
	}
	file, err := fs.FS.Open(name, options...)
	switch {
	case !isTable(name):
		return file, err
	case err != nil:
		return nil, markCorruption(err)
	}
	return tableFile{file}, nil
}

// resyncManifest keeps Pebble from building on an edit whose sync failed. It would delete files that the disk's manifest still names.
// It opens a manifest only as it starts, and finds out for itself if that cannot be read.
func resyncManifest(name string) error {
	if !strings.HasPrefix(filepath.Base(name), "MANIFEST-") {
		return nil
	}
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if err == nil {
		defer file.Close()
		err = durable.Resync(file)
	}
	if errors.Is(err, durable.ErrUnwritten) {
		return err
	}
	return nil
}

// markCorruption has Pebble tell its listener of a table that cannot be read, or is cut short. By itself it tells only of bad checksums.
func markCorruption(err error) error {
	if segments.BadFile(err) || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s", pebble.ErrCorruption, err.Error())
	}
	return err
}

type tableFile struct{ vfs.File }

func (f tableFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, markCorruption(err)
}

func (fs pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return openForPebble(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs pebbleFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return openForPebble(name, func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

func openForPebble(name string, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := writeForPebble(name, open)
	if err != nil {
		return nil, err
	}
	return pebbleFile{file, name}, nil
}

// writeForPebble lets a table fail. Pebble then removes it and tries again, whereas one that waited would keep the last of the room.
func writeForPebble[T any](name string, write func() (T, error)) (T, error) {
	if isTable(name) {
		result, err := write()
		return result, holdUp(name, err)
	}
	return space.Await(func(err error) { slog.Error("the disk is full, so a store waits for room", "error", err) }, write)
}

func holdUp(name string, err error) error {
	if err != nil && isTable(name) {
		time.Sleep(tableRetryPause)
	}
	return err
}

type pebbleFile struct {
	vfs.File
	name string
}

func (f pebbleFile) Write(p []byte) (int, error) {
	written := 0
	return writeForPebble(f.name, func() (int, error) {
		n, err := f.File.Write(p[written:])
		written += n
		return written, err
	})
}

func (f pebbleFile) Sync() error     { return holdUp(f.name, f.File.Sync()) }
func (f pebbleFile) SyncData() error { return holdUp(f.name, f.File.SyncData()) }

// Preallocate has a file take room only as it is written. Pebble would allocate 9 MiB for each log that it begins, and it
// begins several after a start, which on a full disk would take the room that the node's members need.
func (pebbleFile) Preallocate(int64, int64) error { return nil }
