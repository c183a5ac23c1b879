package etcdgroup

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"coppice.dev/coppice/internal/support/durable"
)

// resyncLog keeps a member from building on entries whose sync failed: all that it logged after them would be lost with the page
// cache. Only the last file can have any. If that cannot be opened or locked, inspect finds out why.
func resyncLog(dir string) error {
	files, _ := os.ReadDir(datadir.ToWALDir(dir))
	files = slices.DeleteFunc(files, func(f os.DirEntry) bool { return !strings.HasSuffix(f.Name(), ".wal") })
	if len(files) == 0 {
		return nil
	}
	last, err := fileutil.TryLockFile(filepath.Join(datadir.ToWALDir(dir), files[len(files)-1].Name()), os.O_RDWR, 0)
	if err != nil {
		return nil //nolint:nilerr // The member cannot start on it either.
	}
	defer last.Close()
	if err := durable.Resync(last.File); err != nil {
		return fmt.Errorf("syncing the log: %w", err)
	}
	return nil
}

// resyncDatabase keeps a member from building on a commit whose last sync failed. The next would reuse the pages of the commit
// before, which is the last that the disk knows of. bbolt syncs all else before it writes either of its first two pages,
// so only those can be behind. If the file cannot be opened or read, inspect finds out why.
func resyncDatabase(dir string) error {
	file, err := os.OpenFile(datadir.ToBackendFileName(dir), os.O_RDWR, 0)
	if err != nil {
		return nil //nolint:nilerr // The member cannot start on it either.
	}
	defer file.Close()
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		err = durable.Rewrite(file, 2*os.Getpagesize())
	}
	if isHindrance(err) {
		return fmt.Errorf("syncing the database: %w", err)
	}
	return nil
}

// inspectDurably is inspect for a member that is about to start.
func inspectDurably(dir string) (Progress, error) {
	if err := cmp.Or(resyncLog(dir), resyncDatabase(dir)); err != nil {
		return Progress{}, err
	}
	return inspect(dir)
}
