package nodes

import (
	"errors"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const writeBytes = 1 << 20

var mode = os.Getenv("TRY_BLOB")

var writeBuffers = sync.Pool{New: func() any { return new([writeBytes]byte) }}

func (fs blobChecker) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || mode == "" || !strings.HasSuffix(path, ".blob") && !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	f := &gatheredFile{File: file, buf: writeBuffers.Get().(*[writeBytes]byte)}
	if mode == "direct" && strings.HasSuffix(path, ".blob") {
		unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
	return f, nil
}

type gatheredFile struct {
	vfs.File
	buf  *[writeBytes]byte
	held int
}

func (f *gatheredFile) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := copy(f.buf[f.held:], p[written:])
		if written, f.held = written+n, f.held+n; f.held == writeBytes {
			err = f.flush()
		}
	}
	return written, err
}

func (f *gatheredFile) flush() error {
	if f.held == 0 {
		return nil
	}
	if f.held < writeBytes && mode == "direct" {
		unix.FcntlInt(f.Fd(), unix.F_SETFL, 0)
	}
	_, err := f.File.Write(f.buf[:f.held])
	f.held = 0
	return err
}

func (f *gatheredFile) Sync() error     { return errors.Join(f.flush(), f.File.Sync()) }
func (f *gatheredFile) SyncData() error { return errors.Join(f.flush(), f.File.SyncData()) }

func (f *gatheredFile) Close() error {
	err := errors.Join(f.flush(), f.File.Close())
	writeBuffers.Put(f.buf)
	f.buf = nil
	return err
}
