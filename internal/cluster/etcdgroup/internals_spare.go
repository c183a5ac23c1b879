package etcdgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"coppice.dev/coppice/internal/support/space"
)

// The spare, which is the next file of the log.
//
// etcd allocates it in advance, and cannot go on without it. An attempt that fails even keeps whatever room it found. So the
// member makes its own, whose room it takes only from a disk that has plenty, and gives back when the disk has no more.
//
// This assumes that etcd names its first spare "0.tmp", gives up if it cannot open that, and can write to an empty one.

// A spareFile is the spare of one log.
type spareFile struct {
	// wanted says whether it should have its room.
	wanted    func(allocated bool) bool
	allocated atomic.Bool
	unsettled signal
}

func sparePath(logDir string, count int) string {
	return filepath.Join(logDir, fmt.Sprint(count%2, ".tmp"))
}

// removeSpares is for a stopped member. A crash leaves one behind.
func removeSpares(dir string) error {
	logDir := datadir.ToWALDir(dir)
	return errors.Join(os.RemoveAll(sparePath(logDir, 0)), os.RemoveAll(sparePath(logDir, 1)))
}

// blockSpares keeps etcd from making a spare as it opens a log on a short disk, until supplySpares takes over.
func blockSpares(dir string) {
	if disk, err := space.Measure(dir); err == nil && disk.FreeBytes < plentyBytes {
		_ = os.Mkdir(sparePath(datadir.ToWALDir(dir), 0), 0o700) // There may be no log yet.
	}
}

// supplySpares takes the place of etcd's supply, until the log is closed. No one may be writing to it.
func supplySpares(dir string, log *wal.WAL, wanted func(allocated bool) bool) *spareFile {
	etcds := reflect.ValueOf(log).Elem().FieldByName("fp")
	supply := reflect.NewAt(etcds.Type().Elem(), etcds.UnsafePointer()).Interface()
	files := *hiddenField[chan *fileutil.LockedFile](supply, "filec")
	failure, closing := hiddenField[chan error](supply, "errc"), hiddenField[chan struct{}](supply, "donec")
	close(*closing)
	for range *failure { // It is closed once etcd's supply has stopped.
	}
	failed, closed := make(chan error, 1), make(chan struct{})
	*failure, *closing = failed, closed

	s := &spareFile{wanted: wanted, unsettled: make(signal, 1)}
	err := removeSpares(dir)
	go func() {
		defer close(failed)
		for count, taken := 0, true; err == nil && taken; count++ {
			taken, err = s.offer(sparePath(datadir.ToWALDir(dir), count), files, closed)
		}
		failed <- err
	}()
	return s
}

// offer makes a file, and looks after it until the log takes it or is closed.
func (s *spareFile) offer(path string, to chan<- *fileutil.LockedFile, closed <-chan struct{}) (taken bool, _ error) {
	file, err := fileutil.LockFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileutil.PrivateFileMode)
	if err != nil {
		return false, err
	}
	for s.allocated.Store(false); ; {
		allocated := s.wanted(s.allocated.Load()) && fileutil.Preallocate(file.File, walSegmentBytes, true) == nil
		if !allocated {
			_ = file.Truncate(0) // It holds only zeros, at any length.
		}
		s.allocated.Store(allocated)
		select {
		case to <- file:
			return true, nil
		case <-closed:
			return false, errors.Join(os.Remove(path), file.Close())
		case <-s.unsettled:
		}
	}
}

// review has it take or give back its room, if that is called for.
func (s *spareFile) review() {
	if allocated := s.allocated.Load(); s.wanted(allocated) != allocated {
		s.unsettled.raise()
	}
}
