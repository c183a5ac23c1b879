package refdb

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/batch"
)

// maxSharedNotes bounds the notes that a node remembers (I7). One that is forgotten is only written again.
const maxSharedNotes = 16 << 10

// leaseWriters is what all the read leases of a node share. While a shard is slow so is every reader, and if each wrote its
// own notes at its own pace, they would keep the shard slow for good.
type leaseWriters struct {
	// renewAt has when each note that has been written, or is about to be, is next due.
	renewAt *otter.Cache[noteContent, time.Time]
	// places has a *semaphore.Weighted for each shard, so that one which is down holds up no other.
	places sync.Map
	// scans has a *batch.Shared[leasesBySlot] for each shard.
	scans sync.Map
}

// A node's readers scan a shard's leases at most once in leaseScanRest, and for leaseScanTimeout at most.
const leaseScanRest, leaseScanTimeout = time.Second / 2, time.Minute

// scan returns a shard's leases, as they were at some time after the call, or only some if it fails. They must not be changed.
func (w *leaseWriters) scan(ctx context.Context, db *DB, shard cluster.ShardID) leasesBySlot {
	shared, _ := w.scans.LoadOrStore(shard, new(batch.Shared[leasesBySlot]))
	sets, _ := shared.(*batch.Shared[leasesBySlot]).NextAfter(leaseScanRest, func() (leasesBySlot, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseScanTimeout)
		defer cancel()
		leases := db.ReadLeases()
		return leases.sets, leases.scan(ctx, shard)
	}).Wait(ctx) // Each lease that was read is real, and the reader's next pass asks again.
	return sets
}

// noteContent is the same for two notes that keep the same packs, for readers who go equally far.
type noteContent struct {
	repoSlot
	leased [sha256.Size]byte
}

func contentOf(key refstore.Key, leased []byte) noteContent {
	return noteContent{repoSlot{key.Repo, key.Slot()}, sha256.Sum256(leased)}
}

func newLeaseWriters() *leaseWriters {
	return &leaseWriters{renewAt: otter.Must(&otter.Options[noteContent, time.Time]{MaximumSize: maxSharedNotes})}
}

// share writes a note, unless one with the same content has most of its time left. A note outlasts its reader, and so serves any.
func (w *leaseWriters) share(ctx context.Context, shard cluster.ShardID, note noteContent, ttl time.Duration, write func() error) error {
	var isDue bool
	w.renewAt.Compute(note, func(at time.Time, _ bool) (time.Time, otter.ComputeOp) {
		if isDue = !time.Now().Before(at); isDue {
			at = time.Now().Add(ttl / 4)
		}
		return at, otter.WriteOp
	})
	if !isDue {
		return nil
	}
	known, _ := w.places.LoadOrStore(shard, semaphore.NewWeighted(leaseNotesAtOnce))
	places := known.(*semaphore.Weighted)
	err := places.Acquire(ctx, 1)
	if err == nil {
		defer places.Release(1)
		err = write()
	}
	if err != nil {
		w.renewAt.Invalidate(note)
	}
	return err
}
