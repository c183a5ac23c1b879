package nodes

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"

	"coppice.dev/coppice/internal/packstore"
)

const (
	blobSuffix = ".blob"
	// directBytes is the size of a write that bypasses the page cache. Go aligns so large a buffer to
	// a page, as such a write needs.
	directBytes = 512 << 10
)

// blobFS is Pebble's file system, with care taken over the blob files that hold small packs.
type blobFS struct {
	vfs.FS
	disk *Disk
}

// Open keeps a blob file with a corrupt footer from Pebble 2.1, which would panic.
func (fs blobFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, blobSuffix) {
		return file, err
	}
	if _, err = readBlobFooter(file); err == nil {
		return file, nil
	}
	file.Close()
	if pebble.IsCorruptionError(err) {
		fs.disk.scrubSoon()
		err = fmt.Errorf("the footer of %s is corrupt: %w", path, packstore.ErrDamaged)
	}
	return nil, err
}

func readBlobFooter(file vfs.File) (*blob.FileReader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	return blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
}

// Create writes a blob file past the page cache, where the system allows. Most copies of a pack are
// never read, and finding fresh pages for them cost more than anything else that a pack node did.
func (fs blobFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == rewriteCategory {
		if err := fs.disk.checkRewrite(); err != nil {
			return nil, err
		}
	}
	file, err := fs.FS.Create(path, category)
	if err != nil || !strings.HasSuffix(path, blobSuffix) || setDirect(file.Fd(), true) != nil {
		return file, err
	}
	return &directFile{File: file, buffer: directBuffers.Get().(*[directBytes]byte)}, nil
}

var directBuffers = sync.Pool{New: func() any { return new([directBytes]byte) }}

// directFile is a file that is only appended to, then synced and closed.
type directFile struct {
	vfs.File
	buffer *[directBytes]byte
	held   int
}

func (f *directFile) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := copy(f.buffer[f.held:], p[written:])
		if written, f.held = written+n, f.held+n; f.held == directBytes {
			err = f.flush()
		}
	}
	return written, err
}

// flush falls back on the page cache for what the disk will not take directly, such as the file's end.
func (f *directFile) flush() error {
	data := f.buffer[:f.held]
	if f.held = 0; len(data) == 0 {
		return nil
	}
	n, err := f.File.Write(data)
	if errors.Is(err, syscall.EINVAL) && setDirect(f.Fd(), false) == nil {
		_, err = f.File.Write(data[n:])
	}
	return err
}

func (f *directFile) Sync() error     { return errors.Join(f.flush(), f.File.Sync()) }
func (f *directFile) SyncData() error { return errors.Join(f.flush(), f.File.SyncData()) }

// SyncTo has no dirty pages to hurry along.
func (f *directFile) SyncTo(int64) (fullSync bool, _ error) { return false, nil }

func (f *directFile) Close() (err error) {
	if f.buffer != nil {
		err = f.flush()
		directBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return errors.Join(err, f.File.Close())
}
