package nodes

// A node answers from its index, and removes the segments that no entry names. So at each start, before it does
// either, it audits the index. Two things may have happened while it was stopped, and neither gives an error.
//
// A file may be missing or cut short, as after a repair of the file system. Each entry is compared with its file.
//
// Entries may be missing. Pebble takes damage to its MANIFEST or to a log for the end of that file, and opens
// without some of its writes. If those are the last, the replay of the segments makes up for them. If they are not,
// the fingerprint shows it. That is a checksum of the set of names in the index, which every change writes anew.

import (
	"cmp"
	"hash/fnv"
	"log/slog"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/wire"
)

var fingerprintKey = []byte("sum")

// fingerprintOf is a name's share of the fingerprint, which is the sum of those shares.
func fingerprintOf(name packstore.Name) uint64 {
	hash := fnv.New64a()
	hash.Write(indexKey(name))
	return hash.Sum64()
}

// indexEdit is one atomic change of the index. Only an indexed batch can fail to grow, and its batch is not one.
type indexEdit struct {
	disk        *Disk
	batch       *pebble.Batch
	fingerprint uint64
}

// editIndex is the only way to change the index. It leaves the fsync to its caller.
func (d *Disk) editIndex(change func(*indexEdit)) error {
	d.editing.Lock()
	defer d.editing.Unlock()
	edit := indexEdit{disk: d, batch: d.db.NewBatch(), fingerprint: d.fingerprint}
	defer edit.batch.Close()
	change(&edit)
	var value wire.Writer
	value.Uint(edit.fingerprint)
	_ = edit.batch.Set(fingerprintKey, value, nil)
	err := edit.batch.Commit(pebble.NoSync)
	if err == nil {
		d.fingerprint = edit.fingerprint
	}
	return err
}

func (edit *indexEdit) set(e entry) {
	if _, ok := edit.disk.find(e.Name); ok {
		edit.fingerprint -= fingerprintOf(e.Name)
	}
	edit.add(e)
}

// add is set for a name that has no entry.
func (edit *indexEdit) add(e entry) {
	edit.disk.newest.add(e.Name)
	edit.fingerprint += fingerprintOf(e.Name)
	_ = edit.batch.Set(indexKey(e.Name), e.encode(), nil)
}

// remove takes the name of an entry that exists.
func (edit *indexEdit) remove(name packstore.Name) {
	edit.fingerprint -= fingerprintOf(name)
	_ = edit.batch.Delete(indexKey(name), nil)
}

func (edit *indexEdit) setIndexed(end segments.Place) {
	_ = edit.batch.Set(indexedKey, appendPlace(nil, end), nil)
}

// audit counts the copies, marks those that their files are too short to hold, and has the segments salvaged if they
// may hold what the index lacks. It reads no pack.
func (d *Disk) audit() error {
	finished, err := d.segments.Finish()
	if err != nil {
		return err
	}
	a := &auditor{Disk: d, segmentBytes: make(map[uint64]int64, len(finished))}
	for _, s := range finished {
		a.segmentBytes[s.Number] = s.Bytes
	}
	var slots errgroup.Group
	slots.SetLimit(cores.Count)
	for slot := range cluster.Slot(cluster.Slots) {
		slots.Go(func() error { return a.checkSlot(slot) })
	}
	if err := slots.Wait(); err != nil {
		return err
	}
	d.newest.complete(a.latest)
	if a.marked > 0 {
		slog.Error("some packs' files are missing or cut short; they will be fetched from other nodes", "packs", a.marked)
		d.scrubSoon() // Others may have kept their length, and lost their contents.
	}
	if a.found == d.fingerprint {
		return nil
	}
	slog.Warn("the pack store's index may have lost entries, and is being rebuilt from the segments")
	d.fingerprint = a.found
	return d.noteIndexLost()
}

// auditor is what an audit has seen so far.
type auditor struct {
	*Disk
	segmentBytes map[uint64]int64

	mu sync.Mutex
	// found is the fingerprint of the entries that are there.
	found  uint64
	latest cluster.Epoch
	marked int
}

func (a *auditor) checkSlot(slot cluster.Slot) (failure error) {
	var found uint64
	var packs, bytes int64
	var latest cluster.Epoch
	var misfits []entry
	err := a.walk(indexKey(packstore.Name{Slot: slot}), indexKey(packstore.Name{Slot: slot + 1}), func(e entry) bool {
		found, packs, bytes = found+fingerprintOf(e.Name), packs+1, bytes+e.Size
		latest = max(latest, e.Name.Epoch)
		if !e.Damaged && !a.fits(e) {
			misfits = append(misfits, e)
		}
		return true
	})
	if err != nil && !isDamage(err) { // A corrupt table is left to containCorruption, and the fingerprint shows that it hid something.
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.found, a.latest, a.marked = a.found+found, max(a.latest, latest), a.marked+len(misfits)
	a.account(packs, bytes)
	for _, e := range misfits {
		if e.small() && !a.indexLost.Load() {
			failure = cmp.Or(failure, a.noteIndexLost()) // The pack may have moved, and Pebble have lost the entry that said so.
		}
		failure = cmp.Or(failure, a.markDamaged(e))
	}
	return failure
}

// fits reports whether a copy's file is there, and goes on as far as the copy does.
func (a *auditor) fits(e entry) bool {
	end := e.at.Offset + packstore.ChecksummedSize(e.Size)
	if e.small() {
		return end <= a.segmentBytes[e.at.Segment]
	}
	info, err := os.Stat(a.filePath(e.Name))
	if err != nil {
		return !isDamage(err)
	}
	return end <= info.Size()
}
