package maintain

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Drains says when repair has finished moving packs off a leaving node. Its disk cannot: a copy
// stays there until the pack itself goes.
type Drains struct {
	refs    refstore.Store
	db      *refdb.DB
	disks   Disks
	catalog cluster.Catalog
	reports rate.Sometimes

	mu sync.Mutex
	// leaving holds, for each node, an epoch that began after it was told to leave, and when to begin to look.
	leaving map[cluster.NodeID]beginning
	// check is the redundancy check that leaving is good for. A removal that is called off and made again begins
	// another.
	check int64
}

// NewDrains returns a Drains that has been asked about no node.
func NewDrains(refs refstore.Store, db *refdb.DB, disks Disks, catalog cluster.Catalog) *Drains {
	return &Drains{
		refs: refs, db: db, disks: disks, catalog: catalog, reports: rate.Sometimes{Interval: 10 * time.Second},
		leaving: map[cluster.NodeID]beginning{},
	}
}

// Drained reports whether no line has a pack on a leaving node, no write under way can give it
// one, and no reader depends on it. It may be asked often.
func (d *Drains) Drained(ctx context.Context, node cluster.Node) bool {
	if !node.Roles.Has(cluster.RolePacks) {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if check := d.catalog.State().Redundancy.Since; check != d.check {
		d.check = check
		clear(d.leaving)
	}
	next, known := d.leaving[node.ID]
	if !known {
		if epoch, err := d.catalog.AdvanceEpoch(ctx); err == nil {
			d.leaving[node.ID] = beginning{epoch, time.Now().Add(pace{}.watermarkLag())}
		}
		return false
	}
	if isKeeper := d.catalog.State().KeptBy(node.ID) != (cluster.SlotSet{}); isKeeper || time.Now().Before(next.at) {
		return false
	}
	err := d.refs.Raise(ctx, refstore.Fence{Packs: next.epoch})
	var hasForsaken bool
	if err == nil {
		hasForsaken, err = d.requireUnneeded(ctx, node.ID, next.epoch)
	}
	if err == nil && hasForsaken {
		var records int
		records, err = d.requireUnborrowed(ctx, node.ID)
		d.leaving[node.ID] = beginning{next.epoch, time.Now().Add(pace{}.rest(records, 1))}
	}
	if err == nil && !node.Dead {
		var pins int
		if pins, err = d.requireUnread(ctx, node.ID); err != nil {
			d.leaving[node.ID] = beginning{next.epoch, time.Now().Add(pace{}.rest(pins, 1))}
		}
	}
	if err != nil {
		d.reports.Do(func() { slog.InfoContext(ctx, "a node is still draining", "node", node.Name, "reason", err) })
	}
	return err == nil
}

// requireUnneeded fails if a record keeps history on a node, or holds a write that may have chosen it. It
// passes over forsaken packs, which no repair will move.
func (d *Drains) requireUnneeded(ctx context.Context, id cluster.NodeID, leftBefore cluster.Epoch) (hasForsaken bool, _ error) {
	q := refstore.CensusQuery{Slots: cluster.AllSlots(), Node: id}
	covered, err := censusOfAll(ctx, d.refs, d.catalog.State(), q, func(page []refstore.Holding) error {
		for _, h := range page {
			if h.Need == refstore.Forsaken {
				hasForsaken = true
			} else if h.Need != refstore.Unsettled || h.Name.Epoch < leftBefore {
				return fmt.Errorf("pack %s still needs it", h.Name)
			}
		}
		return nil
	})
	if err == nil && len(covered) < cluster.Slots {
		err = errSlotsMigrated
	}
	return hasForsaken, err
}

// requireUnborrowed fails if a node's forsaken packs may be needed after all. A slow writer may have borrowed them just as
// they were hidden, and only a scan of every shard can tell.
func (d *Drains) requireUnborrowed(ctx context.Context, id cluster.NodeID) (records int, _ error) {
	isThere := func(k line.Pack) bool { return slices.Contains(k.Nodes, id) }
	var holders []*refdb.Record
	kept := prefixes{} // Restored repositories share the IDs of lines, which only keeps more.
	_, err := scanAllShards(ctx, d.refs, d.catalog.State(), func(r *refdb.Record) error {
		records++
		if r.Line == nil {
			return nil
		}
		if slices.ContainsFunc(r.Line.Parts(), isThere) {
			holders = append(holders, r)
		}
		if r.Exists() || servesUndo(r) {
			for _, base := range r.Line.Bases {
				kept.extend(base.ID, base.Position)
			}
		}
		return nil
	})
	for _, r := range holders {
		if kept[r.Line.ID] > r.Line.Visible() || slices.ContainsFunc(r.Needed(), isThere) {
			return records, fmt.Errorf("a former line of %s still needs it", r.Ref())
		}
	}
	return records, err
}
