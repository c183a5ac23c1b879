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

// repair is a pack that is short of copies.
type repair struct {
	line lineKey
	pack line.Pack
	// lacking nodes should have a sound copy and do not. Departing ones are dead or leaving.
	lacking, departing []cluster.NodeID
}

// checkCopies notes the packs of a line that are short of copies. A node that is merely down is
// waited for, until the cluster gives it up as dead.
func (c *census) checkCopies(key lineKey, l *line.Line) {
	for _, k := range l.Packs {
		if k.InBucket() {
			continue
		}
		fix, stock, unheard := repair{line: key, pack: k}, c.inventory.packs[k.Name], 0
		for _, id := range k.Nodes {
			switch n := c.state.Nodes[id]; {
			case n.Roles&cluster.RolePacks == 0 || n.Dead || n.Leaving:
				fix.departing = append(fix.departing, id)
			case !c.inventory.heard[id]:
				unheard++
			case k.Name.Epoch < c.inventory.epoch && (stock == nil || !slices.Contains(stock.sound, id)):
				fix.lacking = append(fix.lacking, id)
			}
		}
		staying := len(k.Nodes) - len(fix.departing)
		if staying-unheard-len(fix.lacking) < c.state.Replicas {
			c.shortPacks++
		}
		// Repairs that have nowhere to go must not crowd out the others.
		if spare := c.homes > staying-unheard; len(fix.lacking) > 0 || spare && staying < c.state.Replicas {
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
		if errors.Is(err, packstore.ErrFull) {
			fix.departing = append(fix.departing, id)
		}
		failure = errors.Join(failure, err)
	}
	if err := w.rehome(ctx, fix); err != nil || failure != nil {
		return w.explain(ctx, fix, errors.Join(failure, err))
	}
	return nil
}

// rehome gives a pack new nodes. A departing node stays listed until another has taken its place.
func (w *Worker) rehome(ctx context.Context, fix repair) error {
	replicas, to := w.Catalog.State().Replicas, fix.pack.Location
	to.Nodes = slices.DeleteFunc(slices.Clone(to.Nodes), func(id cluster.NodeID) bool {
		return slices.Contains(fix.departing, id)
	})
	staying := len(to.Nodes)
	if staying >= replicas {
		return nil
	}
	failure := errors.New("no pack node can take another copy")
	for _, id := range w.Disks.Spares(to.Nodes) {
		if len(to.Nodes) == replicas || slices.Contains(fix.departing, id) {
			continue
		}
		if failure = w.Disks.CopyTo(ctx, id, fix.pack.Location); failure == nil {
			to.Nodes = append(to.Nodes, id)
		}
	}
	if len(to.Nodes) == staying {
		return failure
	}
	to.Nodes = append(to.Nodes, fix.departing[:min(len(fix.departing), replicas-len(to.Nodes))]...)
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
