package maintain

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/packstore"
)

// repair is a pack that is short of copies or of zones, or that lists a node which is going.
type repair struct {
	line lineKey
	pack line.Pack
	// Sound nodes have a copy and are staying. Lacking nodes should have one and do not. Departing ones
	// are dead or leaving.
	sound, lacking, departing []cluster.NodeID
	// awaited means that the redundancy check is waiting for this repair.
	awaited bool
}

// staying returns the nodes that the pack lists, but for the departing.
func (fix repair) staying() []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(fix.pack.Nodes), func(id cluster.NodeID) bool {
		return slices.Contains(fix.departing, id)
	})
}

// checkCopies notes the packs of a line that need repair. A node that is merely down is waited for,
// until the cluster gives it up as dead.
func (c *census) checkCopies(key lineKey, l *line.Line) {
	for _, k := range l.Packs {
		if k.InBucket() {
			continue
		}
		if !c.askedAbout(k.Location) {
			c.weigh(k.Name, nil)
			continue
		}
		fix, stock := repair{line: key, pack: k}, c.inventory.packs[k.Name]
		for _, id := range k.Nodes {
			switch n := c.state.Nodes[id]; {
			case !n.Works(cluster.RolePacks):
				fix.departing = append(fix.departing, id)
			case stock != nil && slices.Contains(stock.sound, id):
				fix.sound = append(fix.sound, id)
			case c.inventory.heard[id]:
				fix.lacking = append(fix.lacking, id)
			}
		}
		fix.awaited = c.weigh(k.Name, fix.sound)
		staying, heard := fix.staying(), len(fix.sound)+len(fix.lacking)
		if k.Name.Epoch >= c.inventory.epoch && heard == len(k.Nodes) && heard >= c.state.Replicas {
			continue // its copies may have arrived since they were listed
		}
		narrow := c.state.Zones(staying) < c.minZones
		if len(fix.sound) < c.state.Replicas || narrow {
			c.shortPacks++
		}
		// Repairs that have nowhere to go must not crowd out the others.
		canGrow := (len(staying) < c.state.Replicas || narrow) && heard < c.homes
		canShrink := len(fix.departing) > 0 && heard >= c.state.Replicas
		if len(fix.lacking) > 0 || canGrow || canShrink {
			c.repairs.add(fix)
		}
	}
}

// repairAll returns how many of the repairs succeeded. Those of one line go one after another, since
// each swaps the line's record, and side by side they would only make each other try again.
func (s *steward) repairAll(ctx context.Context, fixes []repair) int {
	byLine := map[lineKey][]repair{}
	for _, fix := range fixes {
		byLine[fix.line] = append(byLine[fix.line], fix)
	}
	var repaired atomic.Int64
	large := semaphore.NewWeighted(largeRepairsSideBySide)
	repairOne := func(ctx context.Context, fix repair) error {
		if fix.pack.Size >= largeRepairBytes {
			if err := large.Acquire(ctx, 1); err != nil {
				return err
			}
			defer large.Release(1)
		}
		return s.repairAndReport(ctx, fix)
	}
	each(ctx, "repair_line", slices.Collect(maps.Values(byLine)), func(ctx context.Context, ofLine []repair) error {
		repaired.Add(int64(eachAtMost(ctx, 1, "repair", ofLine, repairOne)))
		return nil
	})
	return int(repaired.Load())
}

// repair copies a pack under its own name. It deletes nothing: a copy that a record has stopped
// listing may be listed again by the time a paused worker's deletion arrives, so it stays until the
// pack itself goes.
func (w *Worker) repair(ctx context.Context, fix repair) error {
	var failure error
	for _, id := range fix.lacking {
		err := w.Disks.CopyTo(ctx, id, fix.pack.Location)
		if err == nil {
			fix.sound = append(fix.sound, id)
		} else if errors.Is(err, packstore.ErrFull) {
			fix.departing = append(fix.departing, id)
		}
		failure = errors.Join(failure, err)
	}
	if err := w.rehome(ctx, fix); err != nil || failure != nil {
		return w.explain(ctx, fix, errors.Join(failure, err))
	}
	return nil
}

// rehome gives a pack new nodes. To be listed is not to have a copy, so departing nodes stay listed
// until enough others, in enough zones, are known to have one. A departing node may well be the only
// one outside a zone that holds many, since stand-ins are whichever nodes were healthy.
func (w *Worker) rehome(ctx context.Context, fix repair) error {
	state, staying := w.Catalog.State(), fix.staying()
	minZones := w.minZones.Of(state, (*cluster.State).MinZones)
	enough := func(ids []cluster.NodeID) bool { return len(ids) >= state.Replicas && state.Zones(ids) >= minZones }
	var added []cluster.NodeID
	var failure error
	if !enough(staying) {
		failure = errors.New("no pack node can take another copy")
		for _, id := range w.Disks.Spares(staying) {
			with := append(slices.Clip(staying), id)
			helps := len(staying) < state.Replicas || state.Zones(with) > state.Zones(staying)
			if enough(staying) || !helps || slices.Contains(fix.departing, id) {
				continue
			}
			if failure = w.Disks.CopyTo(ctx, id, fix.pack.Location); failure == nil {
				staying, added = with, append(added, id)
			}
		}
	}
	if len(added) > 0 {
		if failure = w.relocate(ctx, &fix, slices.Concat(staying, fix.departing)); failure != nil {
			return failure
		}
	}
	if len(fix.departing) == 0 || !enough(slices.Concat(fix.sound, added)) {
		return failure
	}
	// A node that loses its disk fetches only the packs that list it. So a new copy counts if it is there
	// after it was listed, and not if it was there before.
	for _, id := range added {
		if err := w.Disks.CopyTo(ctx, id, fix.pack.Location); err != nil {
			return err
		}
	}
	return w.relocate(ctx, &fix, staying)
}

// relocate has a pack's record, and the repair, list other nodes.
func (w *Worker) relocate(ctx context.Context, fix *repair, ids []cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	from := fix.pack
	fix.pack.Nodes = ids
	_, err := w.History.Ledger.Relocate(ctx, fix.line.Name, from, fix.pack.Location)
	return err
}

// explain tells a repair that failed from one whose pack has been reclaimed since the survey.
func (w *Worker) explain(ctx context.Context, fix repair, failure error) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	r, err := w.History.Ledger.Line(ctx, fix.line.repo, fix.line.Name)
	same := func(k line.Pack) bool { return k.Name == fix.pack.Name }
	if errors.Is(err, ledger.ErrNoLine) || err == nil && !slices.ContainsFunc(r.Line.Packs, same) {
		return ledger.ErrOutdated
	}
	return fmt.Errorf("pack %s of %s: %w", fix.pack.Name, fix.line.Ref, failure)
}
