package nodes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/segments"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	reclaimEvery = 5 * time.Second
	// A segment goes once no more of it is live than this, which copies at most half of what it frees.
	// A node tries harder as it fills.
	sparsePercent, sparseWhenFullPercent = 33, 87
	// While a node takes over busyBytes in each reclaimEvery and has room to spare, it waits for more of a segment to die.
	sparseWhenBusyPercent, busyBytes, spareRoomFill = 10, 10 << 20, 0.2
	// maxMovingPacks bounds the index entries that a round holds at once (I7).
	maxMovingPacks = 1 << 18
	// moveBytes are moved to an fsync, which pushes share.
	moveBytes = 512 << 10
	// A node that is busy and has room to spare rests after each. That still frees 200 MiB a second.
	moveRest = 20 * time.Millisecond
)

var minReclaimBytes = limit.Of[int64](1<<20, 16<<10)

// worthARound reports whether enough has been deleted, beside what is stored or the room that is left, to read the
// whole index twice.
func worthARound(u cluster.DiskUsage) bool {
	return u.DeletedBytes >= max(minReclaimBytes, min(u.PackBytes/8, u.Room()/4))
}

// sparseAt is the percentage of live bytes up to which a segment goes.
func sparseAt(u cluster.DiskUsage, busy bool) int64 {
	fill := u.Fill()
	if busy && fill < spareRoomFill {
		return sparseWhenBusyPercent
	}
	return min(max(int64(100*fill*fill), sparsePercent), sparseWhenFullPercent)
}

// discard accounts for a copy that is no longer in the index.
func (d *Disk) discard(c Copy) {
	d.account(-1, -c.Size)
	if c.small() && c.Damaged {
		d.garbage.Add(minReclaimBytes) // It may have been all that kept its segment.
	} else if c.small() {
		d.garbage.Add(c.Size)
	}
}

func (d *Disk) passedOverUpTo(livePercent int64) (bytes int64) {
	for percent := range livePercent + 1 {
		bytes += d.passedOver[percent].Load()
	}
	return bytes
}

// keepReclaimed gives back the space of deleted small packs. Its first round is for those that were
// deleted before the node started.
func (d *Disk) keepReclaimed(ctx context.Context) {
	for due := true; ; {
		background.Note(ctx, "find_unlisted_small_packs", d.salvage(ctx))
		if !wait.For(ctx, reclaimEvery) {
			return
		}
		err := d.reclaimIfDue(ctx, due)
		due = err != nil
		background.Note(ctx, "reclaim_segments", err)
	}
}

// reclaimIfDue does a round if enough has been deleted, or the node would now take what the last round passed over.
func (d *Disk) reclaimIfDue(ctx context.Context, due bool) error {
	u, _ := d.Usage() // A disk that cannot be measured will fail its writes too.
	livePercent := sparseAt(u, d.appended.Swap(0) > busyBytes)
	u.DeletedBytes = d.garbage.Load()
	if triesHarder := d.passedOverUpTo(livePercent) >= minReclaimBytes; due || triesHarder || worthARound(u) {
		return d.reclaim(ctx, livePercent)
	}
	return nil
}

// tally is what the index names in one segment.
type tally struct {
	segments.Segment
	packs, liveBytes int64
}

// livePercent is rounded up.
func (t tally) livePercent() int64 { return (100*t.liveBytes + t.Bytes - 1) / max(t.Bytes, 1) }

// reclaim removes the segments that are mostly garbage, having moved what is left in them. So packs
// that die together are never copied.
func (d *Disk) reclaim(ctx context.Context, livePercent int64) error {
	defer d.garbage.Add(-d.garbage.Load())
	sparse, err := d.tallySegments(ctx)
	if err != nil {
		return err
	}
	var passedOver [len(d.passedOver)]int64
	for _, t := range sparse {
		if percent := t.livePercent(); percent > livePercent && percent <= sparseWhenFullPercent {
			passedOver[percent] += t.Bytes - t.liveBytes
		}
	}
	sparse = slices.DeleteFunc(sparse, func(t tally) bool { return t.livePercent() > livePercent })
	slices.SortFunc(sparse, func(a, b tally) int { return cmp.Compare(a.liveBytes, b.liveBytes) })
	var rest time.Duration
	if livePercent == sparseWhenBusyPercent {
		rest = moveRest
	}
	for len(sparse) > 0 {
		n, packs := 0, int64(0)
		for ; n < len(sparse) && packs < maxMovingPacks; n++ {
			packs += sparse[n].packs
		}
		if err := d.clear(ctx, sparse[:n], rest); err != nil {
			return err
		}
		sparse = sparse[n:]
	}
	for percent, bytes := range passedOver {
		d.passedOver[percent].Store(bytes)
	}
	return nil
}

// tallySegments takes the finished segments before it reads the index, so that no entry can come to
// name one of them afterwards.
func (d *Disk) tallySegments(ctx context.Context) ([]tally, error) {
	finished, err := d.segments.Finish()
	if err != nil {
		return nil, err
	}
	tallies, byNumber := make([]tally, len(finished)), make(map[uint64]*tally, len(finished))
	for i, s := range finished {
		tallies[i].Segment, byNumber[s.Number] = s, &tallies[i]
	}
	return tallies, d.eachEntry(ctx, func(e entry) {
		if t := byNumber[e.at.Segment]; t != nil {
			t.packs, t.liveBytes = t.packs+1, t.liveBytes+segments.Bytes(e.Size)
		}
	})
}

// clear empties some segments and removes them.
func (d *Disk) clear(ctx context.Context, sparse []tally, rest time.Duration) error {
	left := map[uint64][]entry{}
	for _, t := range sparse {
		left[t.Number] = make([]entry, 0, t.packs)
	}
	err := d.eachEntry(ctx, func(e entry) {
		if entries, ok := left[e.at.Segment]; ok {
			left[e.at.Segment] = append(entries, e)
		}
	})
	if err != nil {
		return err
	}
	for _, t := range sparse {
		emptied, err := d.moveOut(ctx, left[t.Number], rest)
		if d.indexLost.Load() {
			return errIndexLost
		}
		if err == nil && emptied {
			// The moves and deletions must be durable first, or a crash would leave entries that name it.
			if err = d.db.LogData(nil, pebble.Sync); err == nil {
				err = d.segments.Remove(t.Number)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// moveOut moves the packs of one segment to the newest, and reports whether that was all of them. A
// damaged one stays until it is repaired, since its other blocks may be the last.
func (d *Disk) moveOut(ctx context.Context, entries []entry, rest time.Duration) (emptied bool, _ error) {
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.at.Offset, b.at.Offset) })
	var moving []segments.Record
	var from []segments.Place
	emptied, bytes := true, 0
	for i, e := range entries {
		checksummed, err := d.read(nil, e.Copy, 0, chunkBlocks)
		switch {
		case err == nil:
			moving = append(moving, segments.Record{Name: e.Name, Size: e.Size, Checksummed: checksummed, Moved: true})
			from, bytes = append(from, e.at), bytes+len(checksummed)
		case errors.Is(err, packstore.ErrDamaged):
			emptied = false
		case !errors.Is(err, packstore.ErrGone):
			return false, err
		}
		isDue := bytes >= moveBytes || i == len(entries)-1
		if len(moving) > 0 && isDue {
			if err := cmp.Or(ctx.Err(), d.move(moving, from)); err != nil {
				return false, err
			}
			moving, from, bytes = moving[:0], from[:0], 0
			wait.For(ctx, rest)
		}
	}
	return emptied, nil
}

// move writes packs again, and points at them the entries that have not changed meanwhile.
func (d *Disk) move(records []segments.Record, from []segments.Place) error {
	if err := d.segments.Append(records...); err != nil {
		return err
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	for i, r := range records {
		movedBytes.Add(float64(r.Size))
		e, err := d.lookUp(r.Name)
		if err == nil && e.at == from[i] {
			err = d.setEntry(entryOf(r))
		}
		if err != nil && !errors.Is(err, packstore.ErrGone) {
			return err
		}
	}
	return nil
}
