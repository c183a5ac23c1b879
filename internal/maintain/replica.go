package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/refstore"
)

// ReplicaRebuild has a pack node that has just started fetch the packs that records expect of it and that it
// lacks. Workers would get to them too; but whoever is about to stop the next node needs to know that
// it has been done.
type ReplicaRebuild struct {
	Self cluster.NodeID
	// Wiped says that the node came back with an empty disk.
	Wiped   bool
	Catalog cluster.Catalog
	Refs    refstore.Store
	RefDB   *refdb.DB
	Disks   *nodes.Client

	copied atomic.Int64
	// watermark is zero until the writes that began before the wipe have been fenced.
	watermark cluster.Epoch
}

// Run returns how many packs it fetched, not counting those that were written since the wipe. Under load some
// of those are always on their way, so they are no sign of progress.
//
// It scans the records once, unless they are too many to remember: what is written after that is sent to this
// node as to any other.
func (b *ReplicaRebuild) Run(ctx context.Context) (copied int64, err error) {
	unfinished := b.fence(ctx)
	for more := true; more && err == nil; {
		var short findings[lineKey]
		_, err = scanAllShards(ctx, b.Refs, b.Catalog.State(), func(r *refdb.Record) error {
			if r.Kind == refdb.WriteLease && r.Packs[0].Name.Epoch < b.watermark {
				unfinished = fmt.Errorf("a write to %s may be counting on a copy that was wiped", r.Ref())
			}
			lacking, err := b.lacking(ctx, r.Line)
			if len(lacking) > 0 {
				short.add(lineKey{r.Key.Repo, r.Line.Name})
			}
			return err
		})
		// Copies share their fsyncs, and a node that is not ready has nothing better to do.
		if failed := len(short.items) - eachAtMost(ctx, smallRepairLines, "replica_rebuild", short.items, b.fill); failed > 0 {
			err = cmp.Or(err, ctx.Err(), fmt.Errorf("%d lines have a pack that no node can give", failed))
		}
		more = short.total > len(short.items)
	}
	return b.copied.Swap(0), cmp.Or(err, unfinished)
}

// fence stops the writers that counted a copy on the disk that was wiped, and have yet to swap. Their
// packs would escape the scan, and be published with fewer copies than a quorum (I2). They write again.
func (b *ReplicaRebuild) fence(ctx context.Context) error {
	if !b.Wiped || b.watermark != 0 {
		return nil
	}
	epoch, err := b.Catalog.AdvanceEpoch(ctx)
	if err != nil {
		return err
	}
	if err = FenceWriters(ctx, b.Refs, epoch); err == nil {
		b.watermark = epoch
	}
	return err
}

// lacking returns the packs of a line that list this node, and of which it has no sound copy.
func (b *ReplicaRebuild) lacking(ctx context.Context, l *line.Line) ([]packstore.Location, error) {
	if l == nil {
		return nil, nil
	}
	var listed []packstore.Location
	var names []packstore.Name
	for _, k := range l.Packs {
		if slices.Contains(k.Nodes, b.Self) {
			listed, names = append(listed, k.Location), append(names, k.Name)
		}
	}
	held, err := b.Disks.Stat(ctx, b.Self, names...) // A call to oneself stays in the process.
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(listed, func(at packstore.Location) bool {
		return slices.ContainsFunc(held, func(c nodes.Copy) bool { return c.Name == at.Name && !c.Damaged })
	}), nil
}

// fill gives this node its share of a line as that is now. A pack that no node has was either reclaimed
// or lost, and only the record can tell which.
func (b *ReplicaRebuild) fill(ctx context.Context, key lineKey) error {
	failures := map[packstore.Name]error{}
	for {
		r, err := b.RefDB.Line(ctx, key.repo, key.Name)
		if errors.Is(err, refdb.ErrNoLine) {
			return nil
		} else if err != nil {
			return err
		}
		lacking, err := b.lacking(ctx, r.Line)
		var lost error
		known := len(failures)
		for _, at := range lacking {
			if failure := failures[at.Name]; failure != nil {
				lost = fmt.Errorf("pack %s of %s: %w", at.Name, key.Ref, failure)
			} else if failure = b.Disks.CopyTo(ctx, b.Self, at); failure != nil {
				failures[at.Name] = failure
			} else if b.watermark == 0 || at.Name.Epoch < b.watermark {
				b.copied.Add(1)
			}
		}
		if len(failures) == known {
			return cmp.Or(err, lost)
		}
	}
}
