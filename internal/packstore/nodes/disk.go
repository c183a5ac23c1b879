package nodes

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// format names the layout below. A newer one is refused.
const format = "coppice pack store 1\n"

// What a Disk's folder holds.
const (
	formatFile = "FORMAT"
	pebbleDir  = "pebble"  // the index, small packs and hints
	filesDir   = "files"   // large packs
	uploadsDir = "uploads" // large packs that are still arriving
	corruptDir = "corrupt" // the last Pebble that could not be opened
)

// Disk is one node's copies of packs. It looks after itself: it scrubs them, gives the space of
// deleted ones back, and removes abandoned uploads.
type Disk struct {
	dir string
	db  *pebble.DB

	// changing is held to replace, mark or delete a copy. A first write needs no lock.
	changing sync.Mutex
	packs    atomic.Int64
	bytes    atomic.Int64
	garbage  garbage
	full     atomic.Bool
	corrupt  chan pebble.DataCorruptionInfo

	stop   context.CancelFunc
	chores sync.WaitGroup
}

// OpenDisk opens or creates a Disk. Its Pebble is shared with hints, so that one fsync serves both;
// merger is theirs, or nil.
func OpenDisk(dir string, merger *pebble.Merger) (*Disk, error) {
	d := &Disk{dir: dir, corrupt: make(chan pebble.DataCorruptionInfo, 1)}
	if err := d.prepare(); err != nil {
		return nil, fmt.Errorf("opening the pack store in %s: %w", dir, err)
	}
	if err := d.openPebble(merger); err != nil {
		return nil, fmt.Errorf("opening the pack store in %s: %w", dir, err)
	}
	// Uploads are swept only now, under Pebble's lock on the folder.
	d.sweepUploads(0)
	d.checkSpace()

	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	atOpening := d.db.NewSnapshot()
	d.chores.Go(func() { d.count(ctx, atOpening) })
	d.every(ctx, spaceCheckEvery, d.checkSpace)
	d.every(ctx, uploadIdleLimit/4, func() { d.sweepUploads(uploadIdleLimit) })
	d.every(ctx, reclaimEvery, func() { d.reclaim(ctx) })
	d.chores.Go(func() { d.keepScrubbed(ctx) })
	return d, nil
}

// DB returns the Disk's Pebble. Keys that begin with 'd' or 'p' belong to packs.
func (d *Disk) DB() *pebble.DB { return d.db }

// Close must follow the end of every call to the Disk's server, and of every other use of DB.
func (d *Disk) Close() error {
	d.stop()
	d.chores.Wait()
	return d.db.Close()
}

func (d *Disk) path(elems ...string) string { return filepath.Join(d.dir, filepath.Join(elems...)) }

func (d *Disk) prepare() error {
	found, err := os.ReadFile(d.path(formatFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(found) > 0 && string(found) != format {
		return fmt.Errorf("its format is %q, and this binary knows only %q; upgrade Coppice", found, format)
	}
	for _, dir := range []string{pebbleDir, filesDir, uploadsDir} {
		if err := os.MkdirAll(d.path(dir), 0o700); err != nil {
			return err
		}
	}
	if len(found) > 0 {
		return nil
	}
	return errors.Join(
		os.WriteFile(d.path(formatFile), []byte(format), 0o600),
		syncPath(d.path(formatFile)), syncPath(d.dir), syncPath(filepath.Dir(d.dir)),
	)
}

// openPebble treats a Pebble that is corrupt as a lost disk, which repair knows how to refill.
func (d *Disk) openPebble(merger *pebble.Merger) (err error) {
	if d.db, err = pebble.Open(d.path(pebbleDir), d.pebbleOptions(merger)); !pebble.IsCorruptionError(err) {
		return err
	}
	slog.Error("the pack store is corrupt; starting empty, to be refilled from other nodes",
		"kept_in", d.path(corruptDir), "error", err)
	if err := errors.Join(
		os.RemoveAll(d.path(corruptDir)), os.Rename(d.path(pebbleDir), d.path(corruptDir)),
	); err != nil {
		return err
	}
	d.db, err = pebble.Open(d.path(pebbleDir), d.pebbleOptions(merger))
	return err
}

func (d *Disk) every(ctx context.Context, period time.Duration, chore func()) {
	d.chores.Go(func() {
		for pause(ctx, period) == nil {
			chore()
		}
	})
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}
