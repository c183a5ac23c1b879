package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/admit"
)

const (
	// A pack is large from largeRepairBytes. The rest say how many are repaired at a time, in one shard.
	largeRepairBytes                          = 256 << 10
	largeRepairLines, largeRepairPacksPerLine = 8, 8
	smallRepairLines, smallRepairPacksPerLine = 512, 16
)

// repair is a pack that is short of copies or of zones, or that lists a node which is going.
type repair struct {
	line lineKey
	pack line.Pack
	// Sound nodes have a copy and are staying. Lacking nodes should have one and do not. Departing ones
	// are dead or leaving.
	sound, lacking, departing []cluster.NodeID
	// stranded means that the pack names its shard, whose members cannot keep it.
	stranded bool
	// awaited means that the redundancy check is waiting for this repair.
	awaited bool

	// added are the nodes that the repair has given a copy, and that the pack did not list.
	added []cluster.NodeID
	// failure is why the repair is not complete.
	failure error
}

// staying returns the nodes that the pack lists, but for the departing.
func (fix *repair) staying() []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(fix.pack.Nodes), func(id cluster.NodeID) bool {
		return slices.Contains(fix.departing, id)
	})
}

// copyCheck holds packs to a topology, by what their nodes have said.
type copyCheck struct {
	inventory *inventory
	state     *cluster.State
	// stayingNodes counts the pack nodes that are staying, but for those that did not answer.
	stayingNodes int
	// Each pack must have so many copies, in so many zones.
	copies, minZones int
	// stranded has the answers of strands.
	stranded map[cluster.ShardID]bool
}

func newCopyCheck(inv *inventory, state *cluster.State) *copyCheck {
	c := &copyCheck{inventory: inv, state: state, copies: state.Copies(), minZones: state.MinZones(), stranded: map[cluster.ShardID]bool{}}
	c.countStayingNodes()
	return c
}

func (c *copyCheck) countStayingNodes() {
	c.stayingNodes = len(slices.DeleteFunc(c.state.PackNodes(), func(n cluster.Node) bool {
		heard, asked := c.inventory.heard[n.ID]
		return asked && !heard
	}))
}

// diagnose sorts out the nodes of a pack. It reports whether the pack is short of copies or zones, and whether a repair
// has anywhere to go: those that do not must not crowd out the others. A node that is merely down is waited for,
// until the cluster gives it up as dead.
func (c *copyCheck) diagnose(at packstore.Location) (fix repair, short, feasible bool) {
	if !c.askedAbout(at) {
		return fix, false, false
	}
	if fix.pack.Location = at; followsShard(at) {
		return c.diagnoseOnShard(fix)
	}
	stock := c.inventory.packs[at.Name]
	for _, id := range at.Nodes {
		switch n := c.state.Nodes[id]; {
		case !n.Works(cluster.RolePacks):
			fix.departing = append(fix.departing, id)
		case stock != nil && slices.Contains(stock.sound, id):
			fix.sound = append(fix.sound, id)
		case c.inventory.heard[id]:
			fix.lacking = append(fix.lacking, id)
		}
	}
	staying, heard := fix.staying(), len(fix.sound)+len(fix.lacking)
	allHaveAnswered := heard == len(at.Nodes) && heard >= c.state.Replicas
	if at.Name.Epoch >= c.inventory.epoch && allHaveAnswered {
		return fix, false, false // Its copies may have arrived since they were listed.
	}
	narrow := c.state.Zones(staying) < c.minZones
	canGrow := (len(staying) < c.state.Replicas || narrow) && heard < c.stayingNodes
	canShrink := len(fix.departing) > 0 && heard >= c.state.Replicas
	return fix, len(fix.sound) < c.state.Replicas || narrow, len(fix.lacking) > 0 || canGrow || canShrink
}

// repairAll returns how many of the repairs succeeded. Small packs mostly wait for calls, and large ones
// mostly copy, so each kind has its own pool and neither holds up the other.
func (r *repairer) repairAll(ctx context.Context, fixes []repair) int {
	r.copyToMembers(ctx, fixes)
	small, large := map[lineKey][]*repair{}, map[lineKey][]*repair{}
	var repaired atomic.Int64
	for i, fix := range fixes {
		switch isDone := followsShard(fix.pack.Location) && len(fix.lacking) == 0 && !fix.stranded; {
		case isDone:
			note(ctx, "repair", r.report(ctx, &fixes[i]))
			repaired.Add(1)
		case fix.pack.Size < largeRepairBytes:
			small[fix.line] = append(small[fix.line], &fixes[i])
		default:
			large[fix.line] = append(large[fix.line], &fixes[i])
		}
	}
	pool := func(byLine map[lineKey][]*repair, lines, packs int) {
		inParallel(ctx, lines, slices.Collect(maps.Values(byLine)), func(ofLine []*repair) {
			r.repairLine(ctx, ofLine, packs)
			repaired.Add(int64(eachAtMost(ctx, packs, "repair", ofLine, r.report)))
		})
	}
	var pools sync.WaitGroup
	pools.Go(func() { pool(small, smallRepairLines, smallRepairPacksPerLine) })
	pools.Go(func() { pool(large, largeRepairLines, largeRepairPacksPerLine) })
	pools.Wait()
	return int(repaired.Load())
}

// repairLine copies some packs of one line under their own names, a few at a time, and leaves the outcome
// in each repair. However many the packs, it swaps the record at most twice: once to list the new nodes, and
// once to drop the departing ones.
//
// It deletes nothing. A copy that a record has stopped listing stays until the pack goes, or the mover has it shed.
func (w *Worker) repairLine(ctx context.Context, fixes []*repair, width int) {
	inParallel(ctx, width, fixes, func(fix *repair) {
		w.copyToLacking(ctx, fix)
		if !followsShard(fix.pack.Location) {
			w.copyToSpares(ctx, fix, fix.staying())
		} else if fix.stranded || len(fix.departing) > 0 {
			w.takeOffShard(ctx, fix)
		}
	})
	w.relist(ctx, fixes, width)
}

// relist has the packs of one line list the nodes that were added, and then drop those that are departing.
func (w *Worker) relist(ctx context.Context, fixes []*repair, width int) {
	w.relocate(ctx, fixes, func(fix *repair) []cluster.NodeID {
		if len(fix.added) == 0 {
			return fix.pack.Nodes
		}
		return slices.Concat(fix.staying(), fix.added, fix.departing)
	})
	inParallel(ctx, width, fixes, func(fix *repair) { w.confirmAdded(ctx, fix) })
	// To be listed is not to have a copy, so departing nodes stay listed until enough others, in enough
	// zones, are known to have one. A departing node may well be the only one outside a zone that holds
	// many, since fallback replicas are whichever nodes were healthy.
	w.relocate(ctx, fixes, func(fix *repair) []cluster.NodeID {
		if !w.enough(fix.sound) || followsShard(fix.pack.Location) {
			return fix.pack.Nodes
		}
		return fix.staying()
	})
}

// enough reports whether a pack on just these nodes would need no repair.
func (w *Worker) enough(ids []cluster.NodeID) bool {
	state := w.Catalog.State()
	return len(ids) >= state.Replicas && state.Zones(ids) >= w.minZones.Of(state, (*cluster.State).MinZones)
}

// copyToLacking copies a pack to the nodes that it lists, and that lack it. One that is full, or whose file
// system is too damaged to take the pack, is to be replaced.
func (w *Worker) copyToLacking(ctx context.Context, fix *repair) {
	for _, id := range fix.lacking {
		err := w.Disks.CopyTo(ctx, id, fix.pack.Location)
		if err == nil {
			fix.sound = append(fix.sound, id)
		} else if errors.Is(err, packstore.ErrFull) || errors.Is(err, packstore.ErrDamaged) {
			fix.departing = append(fix.departing, id)
		}
		fix.failure = errors.Join(fix.failure, err)
	}
}

// copyToSpares copies a pack to further nodes, until enough of those that are staying could be listed.
func (w *Worker) copyToSpares(ctx context.Context, fix *repair, staying []cluster.NodeID) {
	state := w.Catalog.State()
	if w.enough(staying) {
		return
	}
	failure := errors.New("no pack node can take another copy")
	for _, id := range w.Disks.Spares(ctx, fix.pack.Location, staying) {
		with := append(slices.Clip(staying), id)
		helps := len(staying) < state.Replicas || state.Zones(with) > state.Zones(staying)
		isWanted := !w.enough(staying) && helps
		if !isWanted || slices.Contains(fix.departing, id) {
			continue
		}
		if failure = w.Disks.CopyTo(ctx, id, fix.pack.Location); failure == nil {
			staying, fix.added = with, append(fix.added, id)
		}
	}
	if len(fix.added) == 0 {
		fix.failure = errors.Join(fix.failure, failure)
	}
}

// confirmAdded counts new copies as sound, if departing nodes wait for that. A node that loses its disk fetches
// only the packs that list it. So a new copy counts if it is there after it was listed, and not if it was there before.
func (w *Worker) confirmAdded(ctx context.Context, fix *repair) {
	for _, id := range fix.added {
		if len(fix.departing) == 0 || !slices.Contains(fix.pack.Nodes, id) {
			continue
		}
		err := w.Disks.CopyTo(ctx, id, fix.pack.Location)
		if err == nil {
			fix.sound = append(fix.sound, id)
		}
		fix.failure = errors.Join(fix.failure, err)
	}
}

// relocate has some packs of one line list other nodes, in their record and in their repairs.
func (w *Worker) relocate(ctx context.Context, fixes []*repair, nodes func(*repair) []cluster.NodeID) {
	var moving []*repair
	var moves []refdb.Relocation
	for _, fix := range fixes {
		if to := nodes(fix); !slices.Equal(to, fix.pack.Nodes) {
			moving, moves = append(moving, fix), append(moves, refdb.Relocation{Pack: fix.pack, To: to})
		}
	}
	if len(moves) == 0 {
		return
	}
	admit.Yield(ctx)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := w.ObjectDB.RefDB.Relocate(ctx, fixes[0].line.Name, moves...)
	// A pack only ever goes from its line to a pin, so they are tried in that order.
	isLeft := func(move refdb.Relocation) bool { return err != nil || !move.Done(r.Line) }
	inPin, failure := make([]bool, len(moves)), err
	if wasRead := err == nil || errors.Is(err, refdb.ErrNoLine); wasRead && slices.ContainsFunc(moves, isLeft) {
		inPin, failure = w.ObjectDB.RefDB.RelocateStandIns(ctx, fixes[0].line.Name, moves...)
	}
	for i, fix := range moving {
		if inPin[i] || !isLeft(moves[i]) {
			fix.pack.Nodes = moves[i].To
		} else {
			fix.failure = errors.Join(fix.failure, cmp.Or(failure, refdb.ErrOutdated))
		}
	}
}

// explain tells a repair that failed from one whose pack has been reclaimed since the scan.
func (w *Worker) explain(ctx context.Context, fix *repair) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := w.ObjectDB.RefDB.Line(ctx, fix.line.repo, fix.line.Name)
	same := func(k line.Pack) bool { return k.Name == fix.pack.Name }
	if errors.Is(err, refdb.ErrNoLine) || err == nil && !slices.ContainsFunc(r.Line.Parts(), same) {
		pins, err := w.ObjectDB.RefDB.StandIns(ctx, fix.line.repo, fix.line.Name)
		needs := func(pin *refdb.Record) bool { return slices.ContainsFunc(pin.Needed(), same) }
		if err == nil && !slices.ContainsFunc(pins, needs) {
			return refdb.ErrOutdated
		}
	}
	return fmt.Errorf("pack %s of %s: %w", fix.pack.Name, fix.line.Ref, fix.failure)
}
