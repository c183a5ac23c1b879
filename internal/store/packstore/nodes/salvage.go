package nodes

import (
	"cmp"
	"context"
	"errors"
	"os"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
)

// A damaged Pebble loses index entries, and a segment that no entry names looks like garbage. So the loss
// is noted first, in a file that outlasts a restart, and no segment goes until all have been salvaged.
var errIndexLost = errors.New("the index must first be rebuilt from the segments")

// noteIndexLost needs d.changing, until the entries have gone.
func (d *Disk) noteIndexLost() error {
	d.indexLost.Store(true)
	return cmp.Or(os.WriteFile(d.path(lostFile), nil, 0o600), syncPath(d.dir))
}

// indexIsComplete is false from the loss of some entries to the end of their salvage.
func (d *Disk) indexIsComplete() bool {
	_, err := os.Stat(d.path(lostFile))
	return errors.Is(err, os.ErrNotExist) && !d.indexLost.Load()
}

// salvage restores the entries that the index has lost, if any, which is quicker than repair. Some are of
// packs that were deleted, and workers delete those again.
func (d *Disk) salvage(ctx context.Context) error {
	if !d.indexLost.Swap(false) {
		return nil
	}
	err := d.indexUnlisted(ctx)
	d.changing.Lock()
	defer d.changing.Unlock()
	if err != nil || d.indexLost.Load() { // More may have been lost meanwhile.
		d.indexLost.Store(true)
		return err
	}
	return os.Remove(d.path(lostFile))
}

func (d *Disk) indexUnlisted(ctx context.Context) error {
	finished, err := d.segments.Finish()
	if err != nil || len(finished) == 0 {
		return err
	}
	end := segments.Place{Segment: finished[len(finished)-1].Number + 1}
	if err := d.segments.Replay(ctx, segments.Place{}, end, d.relist); err != nil {
		return err
	}
	return d.db.Flush() // A log that was cut short would lose these entries for good, since no replay reaches them.
}

// relist has the index name a sound record, unless it has a sound copy of that pack.
func (d *Disk) relist(r segments.Record) error {
	d.lockToPut(r.Name)
	defer d.putting.Unlock(r.Name)
	d.changing.Lock()
	defer d.changing.Unlock()
	switch c, err := d.stat(r.Name); {
	case errors.Is(err, packstore.ErrGone):
		d.account(1, r.Size)
	case err != nil || !c.Damaged:
		return err
	}
	return d.setEntry(entryOf(r))
}
