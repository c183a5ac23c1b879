package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/packstore"
)

// repair is a pack that is short of copies, or that lists a node which is going.
type repair struct {
	line lineKey
	pack line.Pack
	// sound counts the copies on nodes that are staying. Lacking nodes should have one and do not.
	// Departing ones are dead or leaving.
	sound              int
	lacking, departing []cluster.NodeID
}

// checkCopies notes the packs of a line that need repair. A node that is merely down is waited for,
// until the cluster gives it up as dead.
func (c *census) checkCopies(key lineKey, l *line.Line) {
	for _, k := range l.Packs {
		if k.InBucket() || !c.askedAbout(k.Location) {
			continue
		}
		fix, stock := repair{line: key, pack: k}, c.inventory.packs[k.Name]
		for _, id := range k.Nodes {
			switch n := c.state.Nodes[id]; {
			case !n.Works(cluster.RolePacks):
				fix.departing = append(fix.departing, id)
			case stock != nil && slices.Contains(stock.sound, id):
				fix.sound++
			case c.inventory.heard[id]:
				fix.lacking = append(fix.lacking, id)
			}
		}
		staying, heard := len(k.Nodes)-len(fix.departing), fix.sound+len(fix.lacking)
		if k.Name.Epoch >= c.inventory.epoch && heard == len(k.Nodes) && heard >= c.state.Replicas {
			continue // its copies may have arrived since they were listed
		}
		if fix.sound < c.state.Replicas {
			c.shortPacks++
		}
		// Repairs that have nowhere to go must not crowd out the others.
		canGrow := staying < c.state.Replicas && heard < c.homes
		canShrink := len(fix.departing) > 0 && heard >= c.state.Replicas
		if len(fix.lacking) > 0 || canGrow || canShrink {
			c.repairs.add(fix)
		}
	}
}

// repair copies a pack under its own name. It deletes nothing: a copy that a record has stopped
// listing may be listed again by the time a paused worker's deletion arrives, so it stays until the
// pack itself goes.
func (w *Worker) repair(ctx context.Context, fix repair) error {
	var failure error
	for _, id := range fix.lacking {
		err := w.Disks.CopyTo(ctx, id, fix.pack.Location)
		if err == nil {
			fix.sound++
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
// until enough others are known to have one.
func (w *Worker) rehome(ctx context.Context, fix repair) error {
	replicas, to := w.Catalog.State().Replicas, fix.pack.Location
	to.Nodes = slices.DeleteFunc(slices.Clone(to.Nodes), func(id cluster.NodeID) bool {
		return slices.Contains(fix.departing, id)
	})
	var failure error
	if len(to.Nodes) < replicas {
		failure = errors.New("no pack node can take another copy")
		for _, id := range w.Disks.Spares(to.Nodes) {
			if len(to.Nodes) == replicas || slices.Contains(fix.departing, id) {
				continue
			}
			if failure = w.Disks.CopyTo(ctx, id, fix.pack.Location); failure == nil {
				to.Nodes, fix.sound = append(to.Nodes, id), fix.sound+1
			}
		}
	}
	if fix.sound >= replicas && len(fix.departing) > 0 {
		return w.relocate(ctx, fix, to)
	}
	if to.Nodes = append(to.Nodes, fix.departing...); len(to.Nodes) > len(fix.pack.Nodes) {
		return w.relocate(ctx, fix, to)
	}
	return failure
}

func (w *Worker) relocate(ctx context.Context, fix repair, to packstore.Location) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	_, err := w.History.Ledger.Relocate(ctx, fix.line.Name, fix.pack, to)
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
