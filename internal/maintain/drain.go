package maintain

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// Drains says when repair has finished moving packs off a leaving node. Its disk cannot: a copy
// stays there until the pack itself goes.
type Drains struct {
	refs    refstore.Store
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
func NewDrains(refs refstore.Store, catalog cluster.Catalog) *Drains {
	return &Drains{
		refs: refs, catalog: catalog, reports: rate.Sometimes{Interval: 10 * time.Second},
		leaving: map[cluster.NodeID]beginning{},
	}
}

// Drained reports whether no line has a pack on a leaving node, and no write under way can give it
// one. It may be asked often.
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
	if time.Now().Before(next.at) {
		return false
	}
	err := d.refs.Raise(ctx, refstore.Fence{Packs: next.epoch})
	if err == nil {
		err = d.requireUnneeded(ctx, node.ID, next.epoch)
	}
	if err != nil {
		d.reports.Do(func() { slog.InfoContext(ctx, "a node is still draining", "node", node.Name, "reason", err) })
	}
	return err == nil
}

// requireUnneeded fails if a record keeps history on a node, or holds a write that may have chosen it.
func (d *Drains) requireUnneeded(ctx context.Context, id cluster.NodeID, leftBefore cluster.Epoch) error {
	q := refstore.CensusQuery{Slots: cluster.AllSlots(), Node: id}
	covered, err := censusOfAll(ctx, d.refs, d.catalog.State(), q, func(page []refstore.Holding) error {
		for _, h := range page {
			if h.Need != refstore.Unsettled || h.Name.Epoch < leftBefore {
				return fmt.Errorf("pack %s still needs it", h.Name)
			}
		}
		return nil
	})
	if err == nil && covered != q.Slots {
		return errSlotsMigrated
	}
	return err
}
