package nodes

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
)

const (
	// uploadIdleLimit is how long an upload lives without a word from its writer, who sends one every
	// keepAliveEvery. Removing an upload too soon fails its Commit, and loses nothing.
	uploadIdleLimit = time.Minute
	keepAliveEvery  = 5 * time.Second
	// syncEveryBlocks keeps an upload's dirty pages few, so that they never hold up a push's fsync.
	syncEveryBlocks = 4 * chunkBlocks
)

// upload is a large pack on its way to a node. All its state there is one file. Two may carry the
// same pack, so each has a random id.
type upload struct {
	name packstore.Name
	id   uint64
}

func (d *Disk) uploadPath(u upload) string {
	return d.path(uploadsDir, fmt.Sprintf("%s.%x", u.name, u.id))
}

// append adds checksummed blocks to an upload, which block 0 begins. With no blocks it keeps it alive.
// The other blocks may come in any order. None that was acknowledged can be missing at the end, since an upload that has
// expired, or has met a restart, is gone as a whole.
func (d *Disk) append(u upload, first int64, checksummed []byte) error {
	if err := d.roomForLarge(int64(len(checksummed))); err != nil {
		return err
	}
	if len(checksummed) == 0 {
		return os.Chtimes(d.uploadPath(u), time.Time{}, time.Now())
	}
	flags := os.O_WRONLY
	if first == 0 {
		flags |= os.O_CREATE
	}
	f, err := os.OpenFile(d.uploadPath(u), flags, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(checksummed, first*packstore.ChecksummedBlockBytes)
	if err == nil && (first+chunkBlocks)%syncEveryBlocks == 0 {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// finish makes an upload a durable copy, in place of any other.
func (d *Disk) finish(u upload, size int64) error {
	f, err := os.Open(d.uploadPath(u))
	if err != nil {
		return err
	}
	if err := errors.Join(expectSize(f, packstore.ChecksummedSize(size)), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := d.install(u, size); segments.BadFile(err) {
		// The pack can have no other path here, so repair must turn to another node.
		return fmt.Errorf("%w, and cannot be replaced until the file system is checked: %w", packstore.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	return d.flush(Copy{Name: u.name, Size: size})
}

// flush makes a copy's place in its folder and in the index durable.
func (d *Disk) flush(c Copy) (err error) {
	if !c.small() {
		err = errors.Join(syncPath(filepath.Dir(d.filePath(c.Name))), syncPath(d.path(filesDir)))
	}
	return errors.Join(err, d.db.LogData(nil, pebble.Sync))
}

func (d *Disk) install(u upload, size int64) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	path := d.filePath(u.name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := os.Rename(d.uploadPath(u), path); err != nil {
		return err
	}
	if _, err := d.stat(u.name); err != nil {
		d.account(1, size)
	}
	return d.setEntry(entry{Copy: Copy{Name: u.name, Size: size}})
}

func (d *Disk) abort(u upload) { os.Remove(d.uploadPath(u)) }

func expectSize(f *os.File, size int64) error {
	info, err := f.Stat()
	if err == nil && info.Size() != size {
		return fmt.Errorf("%s has %d bytes where its writer sent %d", info.Name(), info.Size(), size)
	}
	return err
}

// expireUploads removes the uploads that have been idle for so long.
func (d *Disk) expireUploads(idle time.Duration) {
	entries, err := os.ReadDir(d.path(uploadsDir))
	if err != nil {
		slog.Warn("cannot look for abandoned uploads", "error", err)
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()).Abs() >= idle {
			os.Remove(d.path(uploadsDir, entry.Name()))
		}
	}
}
