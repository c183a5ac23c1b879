package maintain

import (
	"context"
	"fmt"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// requireUnread fails if a node has the last copy of a pack that compaction has replaced, and that a slow reader may still need.
// No repair moves those. While a node is leaving, readers take their leases at once, so only a very new pin is in doubt.
func (d *Drains) requireUnread(ctx context.Context, id cluster.NodeID) (pins int, _ error) {
	state, leases := d.catalog.State(), d.db.ReadLeases()
	var read []packstore.Name
	visit := func(e refstore.Entry) error {
		pins++
		pin, err := refdb.Decode(e)
		if err != nil || pin.Kind != refdb.ReplacedPacks {
			return err
		}
		if isRead := clock.Since(pin.Time) < leasesTake || isBeingRead(ctx, leases, pin); !isRead {
			return nil
		}
		for _, at := range pin.Packs {
			for part := range at.Parts {
				if !part.InBucket() {
					read = append(read, part.Name)
				}
			}
		}
		return nil
	}
	for _, shard := range shardsOf(state) {
		if _, err := d.refs.ScanShard(ctx, shard, refstore.KindPin, visit); err != nil {
			return pins, err
		}
	}
	return pins, d.requireCopiesElsewhere(ctx, id, read)
}

// requireCopiesElsewhere fails if a node has one of some packs, and no node that is staying does. A reader asks them all too.
func (d *Drains) requireCopiesElsewhere(ctx context.Context, id cluster.NodeID, names []packstore.Name) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.LastChance)
	defer cancel()
	here, err := d.disks.Stat(ctx, id, names...)
	if err != nil || len(here) == 0 {
		return err
	}
	names = make([]packstore.Name, len(here))
	for i, c := range here {
		names[i] = c.Name
	}
	var elsewhere sync.Map
	inParallel(ctx, sideBySide, d.catalog.State().PackNodes(), func(n cluster.Node) {
		copies, _ := d.disks.Stat(ctx, n.ID, names...) // One that does not answer has none.
		for _, c := range copies {
			if !c.Damaged {
				elsewhere.Store(c.Name, nil)
			}
		}
	})
	for _, name := range names {
		if _, found := elsewhere.Load(name); !found {
			return fmt.Errorf("it has the last copy of pack %s, which a slow clone or backup is reading", name)
		}
	}
	return nil
}
