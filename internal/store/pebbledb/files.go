package pebbledb

import (
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"coppice.dev/coppice/internal/support/space"
)

// tableRetryPause holds up the failure of a table that has no room, since Pebble logs it and tries again at once.
const tableRetryPause = time.Second

// pebbleFS fits Pebble to a disk that may be full. Pebble ends the process if it cannot write its log or its manifest, so
// those writes wait for room.
type pebbleFS struct{ vfs.FS }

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
	if filepath.Ext(name) == ".sst" {
		result, err := write()
		if space.RanOut(err) {
			time.Sleep(tableRetryPause)
		}
		return result, err
	}
	return space.Await(func(err error) { slog.Error("the disk is full, so a store waits for room", "error", err) }, write)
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

// Preallocate has a file take room only as it is written. Pebble would allocate 9 MiB for each log that it begins, and it
// begins several after a start, which on a full disk would take the room that the node's members need.
func (pebbleFile) Preallocate(int64, int64) error { return nil }
