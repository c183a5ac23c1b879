package nodes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
	"coppice.dev/coppice/internal/support/keylock"
	"coppice.dev/coppice/internal/support/wait"
)

// What a Disk's folder holds.
const (
	formatFile  = "FORMAT"
	pebbleDir   = "pebble"   // the list of copies
	segmentsDir = "segments" // small packs
	filesDir    = "files"    // large packs
	uploadsDir  = "uploads"  // large packs that are still arriving
	corruptDir  = "corrupt"  // the last Pebble that could not be opened
	lostFile    = "LOST"     // there until a damaged index has been rebuilt
)

// Disk is one node's copies of packs. It looks after itself: it scrubs them, gives the space of
// deleted ones back, and removes abandoned uploads.
type Disk struct {
	// Held is etcdgroup.Host.Held. It must be set before the Disk is served, if that keeps sideloads.
	Held func() (isHeld func(name string) bool, _ error)

	dir      string
	lock     *pebble.Lock
	db       *pebble.DB
	segments *segments.Log
	// refilling is set by SetRefilling.
	refilling atomic.Bool
	// indexLost is set while the segments may hold packs that the index lacks.
	indexLost atomic.Bool
	// editing puts the changes of the index in one order, and guards its fingerprint.
	editing     sync.Mutex
	fingerprint uint64
	newest      newest

	// changing is held to replace, mark, move or delete a copy. A first write needs no lock.
	changing sync.Mutex
	packs    atomic.Int64
	bytes    atomic.Int64
	// garbage is the bytes of small packs that were deleted since space was last reclaimed.
	garbage atomic.Int64
	// passedOver is the dead bytes of the segments that the last round left, by the percentage of each that was live.
	passedOver [sparseWhenFullPercent + 1]atomic.Int64
	full       atomic.Bool
	// appended is the bytes of small packs that were stored since reclaiming was last considered.
	appended atomic.Int64
	// unmeasured is the bytes of small packs that were written since one of them had the disk measured.
	unmeasured atomic.Int64
	// unwritten is the bytes of small packs that are on their way to the disk.
	unwritten atomic.Int64
	// putting has the writes of one small pack take turns: its writer's, and any number of repairs.
	putting keylock.Locks[packstore.Name]
	// corrupt has a table that failed its checksums, and suspect a reason to scrub now.
	corrupt chan pebble.DataCorruptionInfo
	suspect chan struct{}

	stop  context.CancelFunc
	tasks sync.WaitGroup
}

// SetRefilling has the disk list nothing while its node fetches all its packs. Workers then wait for it as for a node
// that is down. Otherwise they would copy the same packs, one to a call, and crowd out the quicker way.
func (d *Disk) SetRefilling(refilling bool) { d.refilling.Store(refilling) }

// OpenDisk opens or creates a Disk.
func OpenDisk(dir string) (*Disk, error) {
	d := &Disk{dir: dir, corrupt: make(chan pebble.DataCorruptionInfo, 1), suspect: make(chan struct{}, 1)}
	if err := d.open(); err != nil {
		return nil, fmt.Errorf("opening the pack store in %s: %w", dir, err)
	}
	// Uploads are expired only now, under the lock on the folder.
	d.expireUploads(0)
	d.checkSpace()

	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	d.every(ctx, spaceCheckEvery, d.checkSpace)
	d.every(ctx, uploadIdleLimit/4, func() { d.expireUploads(uploadIdleLimit) })
	d.tasks.Go(func() { d.keepReclaimed(ctx) })
	d.tasks.Go(func() { d.keepScrubbed(ctx) })
	d.tasks.Go(func() { d.containCorruption(ctx) })
	return d, nil
}

// DB returns the Disk's Pebble. Keys that begin with 'p' or 's' belong to packs.
func (d *Disk) DB() *pebble.DB { return d.db }

// Close must follow the end of every call to the Disk's server, and of every other use of DB.
func (d *Disk) Close() error {
	d.stop()
	d.tasks.Wait()
	d.segments.Close()
	return errors.Join(d.db.Close(), d.lock.Close())
}

func (d *Disk) path(elems ...string) string { return filepath.Join(d.dir, filepath.Join(elems...)) }

func (d *Disk) every(ctx context.Context, period time.Duration, task func()) {
	d.tasks.Go(func() {
		for wait.For(ctx, period) {
			task()
		}
	})
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}
