package maintain

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Workers keep up the standby copies of shared lines and directory markers, which refdb/copies.go describes.

const (
	// copyTimeout is how long past its grace a pin of trunk waits for a copy that may name its packs to be renewed.
	copyTimeout = 5 * time.Minute
	// copiesPerRenewal is how many share their reads.
	copiesPerRenewal = 256
)

// renewCopies reports whether the copies of all the keys now match their records, and outlast a fence.
func (w *Worker) renewCopies(ctx context.Context, keys []refstore.Key, outlast refstore.Fence) bool {
	slices.SortFunc(keys, refstore.Key.Compare)
	batches := slices.Collect(slices.Chunk(slices.Compact(slices.Clone(keys)), copiesPerRenewal))
	return len(batches) == eachAtMost(ctx, 1, "copies", batches, func(ctx context.Context, keys []refstore.Key) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return w.ObjectDB.RefDB.RenewCopies(ctx, keys, outlast)
	})
}

// copyUses is what a scan found of the copies.
type copyUses struct {
	// lines and markers need copies. Copied have them.
	lines           []refstore.Key
	markers, copied findings[refstore.Key]
	misplaced       findings[*refdb.Record]
}

func (c *copyUses) add(db *refdb.DB, r *refdb.Record) {
	switch {
	case r.Key.Kind == refstore.KindCopy:
		if of, inPlace := db.Original(r); inPlace {
			c.copied.add(of)
		} else {
			c.misplaced.add(r)
		}
	case r.Kind == refdb.DirMarker:
		c.markers.add(r.Key)
	case r.NeedsCopy():
		c.lines = append(c.lines, r.Key)
	}
}

// tendCopies makes up for lost writes, moves of slots, and watermarks that a push has raised.
func (t *retirement) tendCopies(ctx context.Context, u *uses) {
	var highest refstore.Fence
	for _, watermark := range u.watermarks {
		highest = highest.Max(watermark)
	}
	t.renewCopies(ctx, slices.Concat(u.copies.lines, u.copies.markers.items, u.copies.copied.items), highest)
	each(ctx, "copies", groupBySlot(u.copies.misplaced.items), func(ctx context.Context, notes []*refdb.Record) error {
		return t.ObjectDB.RefDB.Remove(ctx, notes...)
	})
}

// dropCopies removes those of records that have been reclaimed.
func (w *Worker) dropCopies(ctx context.Context, removed []*refdb.Record) {
	var keys []refstore.Key
	for _, r := range removed {
		if r.NeedsCopy() || r.Kind == refdb.DirMarker {
			keys = append(keys, r.Key)
		}
	}
	w.renewCopies(ctx, keys, refstore.Fence{})
}

// spareCopies renews the copies that may name the packs of some pins, and returns the pins that may now be removed.
// Only trunk's wait for a copy whose shard is down, since nearly every push would need that one in an outage.
func (w *Worker) spareCopies(ctx context.Context, pins []*refdb.Record) []*refdb.Record {
	var ofTrunks, others []*refdb.Record
	for _, r := range pins {
		switch repo := w.repo(r.Key.Repo); {
		case r.Kind != refdb.ReplacedPacks:
		case repo != nil && r.Ref() == repo.Trunk:
			ofTrunks = append(ofTrunks, r)
		default:
			others = append(others, r)
		}
	}
	note(ctx, "copies", w.renewCopiesBefore(ctx, others))
	if w.renewCopiesBefore(ctx, ofTrunks) == nil {
		return pins
	}
	return slices.DeleteFunc(pins, func(r *refdb.Record) bool {
		return clock.Since(r.Time) < w.pace().grace+copyTimeout && slices.Contains(ofTrunks, r)
	})
}

func (w *Worker) renewCopiesBefore(ctx context.Context, pins []*refdb.Record) error {
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stale, err := w.ObjectDB.RefDB.CopiesBefore(brief, pins)
	if !w.renewCopies(ctx, stale, refstore.Fence{}) {
		return errors.New("a copy that names replaced packs cannot be renewed")
	}
	return err
}
