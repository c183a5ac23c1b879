package maintain

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// minRepairPause is the pause between passes that are getting somewhere, and how often an idle repairer looks for work.
const minRepairPause = 200 * time.Millisecond

// slotsPerCensus are struck off the redundancy check together. A shard that has more is asked about them side by side.
const slotsPerCensus = 256

// A pass has about pagesAtOnce of the census under way, since on a busy cluster each waits behind requests, once at the shard and
// again at the disks. Each is of a part of the slots, which has at least minPartSlots.
const pagesAtOnce, minPartSlots = 8, 32

// repairer keeps one shard's packs on enough nodes, and gives the redundancy check its word on them.
//
// It shares no loop and no lock with the shard scan or the expiry of pins. So the cluster's health does not wait
// for those, and they do not wait for a repair that takes hours. It costs nothing while all is well, since
// it looks only at the slots that are due:
//
//   - those in which a scan saw something to repair,
//   - all of them, once, when a redundancy check begins, and
//   - those that the check is waiting for, again and again.
type repairer struct {
	*shardOwner
	progress progress
	reports  rate.Sometimes
	// check is the last redundancy check that it has seen begin.
	check int64
	// copying lets one lot at a time make its repairs.
	copying sync.Mutex

	mu        sync.Mutex
	requested cluster.SlotSet
}

func newRepairer(w *Worker, shard cluster.ShardID) *repairer {
	return &repairer{shardOwner: newShardOwner(w, shard), reports: rate.Sometimes{Interval: 5 * time.Second}}
}

// request has the next pass look at some slots.
func (r *repairer) request(slots cluster.SlotSet) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requested.AddAll(&slots)
}

// run makes passes until ctx ends. While they get nowhere, as when a pack is lost, each pause is twice the last,
// until they cost no more than scans do.
func (r *repairer) run(ctx context.Context) {
	for pause := minRepairPause; ctx.Err() == nil; {
		before := r.Catalog.State()
		outcome, err := r.pass(ctx)
		if outcome.scanned > 0 || err != nil {
			note(ctx, "repair_pass", err)
		}
		pause = min(2*pause, eager.rest(outcome.scanned, r.shards()))
		hadNothingToDo := outcome.scanned == 0 && err == nil
		if outcome.advanced || hadNothingToDo {
			pause = minRepairPause
		}
		if r.rest(ctx, pause, before) {
			pause = minRepairPause
		}
	}
}

// rest waits out a pause. It ends early, and says so, if a redundancy check has begun or been fenced since an
// earlier State, if slots have migrated, or if a node has joined.
func (r *repairer) rest(ctx context.Context, pause time.Duration, before *cluster.State) (early bool) {
	for ; pause > 0 && wait.For(ctx, minRepairPause); pause -= minRepairPause {
		now := r.Catalog.State()
		checkMoved := now.Redundancy.Since != before.Redundancy.Since || now.Redundancy.Fence != before.Redundancy.Fence
		hasResized := now.Owners != before.Owners || now.LastNode != before.LastNode
		if checkMoved || hasResized {
			return true
		}
	}
	return false
}

// due returns the slots for the next pass.
func (r *repairer) due(state *cluster.State) []cluster.Slot {
	r.mu.Lock()
	defer r.mu.Unlock()
	check := state.Redundancy
	if check.Fence != 0 || check.Since != r.check {
		r.requested.AddAll(new(check.Awaited()))
	}
	slots := slices.DeleteFunc(r.slots(state), func(slot cluster.Slot) bool { return !r.requested.Has(slot) })
	r.check, r.requested = check.Since, cluster.SlotSet{}
	return slots
}

// passOutcome is what sets the pause after a pass.
type passOutcome struct {
	scanned int
	// advanced means that it repaired a pack, or struck off a slot.
	advanced bool
}

// pass takes the census of the slots that are due, strikes off those that are in order, and repairs the others.
// What it cannot repair is left to a later scan, unless the redundancy check or a leaving node is waiting for it.
func (r *repairer) pass(ctx context.Context) (outcome passOutcome, failure error) {
	r.progress.reset()
	due := r.due(r.Catalog.State())
	lots, partSlots := slices.Collect(slices.Chunk(due, slotsPerCensus)), max(len(due)/pagesAtOnce, minPartSlots)
	var mu sync.Mutex
	inParallel(ctx, len(lots), lots, func(slots []cluster.Slot) {
		part, err := r.passOver(ctx, slots, partSlots)
		mu.Lock()
		defer mu.Unlock()
		outcome = passOutcome{outcome.scanned + part.scanned, outcome.advanced || part.advanced}
		failure = cmp.Or(failure, err)
	})
	return outcome, cmp.Or(failure, ctx.Err())
}

// passOver takes the census of a lot in parts of a size, and then repairs and attests all of it together.
func (r *repairer) passOver(ctx context.Context, slots []cluster.Slot, partSlots int) (outcome passOutcome, failure error) {
	state, parts := r.Catalog.State(), slices.Collect(slices.Chunk(slots, partSlots))
	lot, covered := r.newLot(state, maxFindings), map[cluster.Slot]refstore.Fence{}
	var mu sync.Mutex
	inParallel(ctx, len(parts), parts, func(slots []cluster.Slot) {
		var q refstore.CensusQuery
		for _, slot := range slots {
			q.Slots.Add(slot)
		}
		part, scanned := r.newLot(state, max(maxFindings/len(parts), 1)), 0
		watermarks, err := r.Refs.Census(ctx, r.shard, q, func(page []refstore.Holding) error {
			part.examine(ctx, page)
			scanned += len(page)
			return ctx.Err()
		})
		mu.Lock()
		defer mu.Unlock()
		lot.add(part)
		maps.Copy(covered, watermarks)
		outcome.scanned += scanned + scannedPerNode*(1+len(part.inventory.heard))
		failure = cmp.Or(failure, err)
	})
	lot.repair(ctx)
	outcome.advanced = lot.repaired > 0
	if failure = cmp.Or(failure, ctx.Err()); failure != nil {
		return outcome, failure
	}
	outcome.advanced = lot.attest(ctx, covered) || outcome.advanced
	return outcome, nil
}

// repairLot is the work that one census finds. Its repairs are made in large batches, since each waits for its slowest.
type repairLot struct {
	*repairer
	*copyCheck
	// It makes its fixes once it has maxFixes.
	fixes              []repair
	maxFixes, repaired int
	// doubtful has the slots that the redundancy check must still wait for.
	doubtful cluster.SlotSet
	// moving has the slots with former keepers, and unmoved those that still need them.
	moving, unmoved cluster.SlotSet
}

func (r *repairer) newLot(state *cluster.State, maxFixes int) *repairLot {
	inv := &inventory{heard: map[cluster.NodeID]bool{}, epoch: r.Refs.Epoch()}
	return &repairLot{repairer: r, copyCheck: newCopyCheck(inv, state), maxFixes: maxFixes, moving: state.Redundancy.Moving()}
}

// add takes over what is left of a part, which went by the same State.
func (lot *repairLot) add(part *repairLot) {
	lot.fixes, lot.repaired = append(lot.fixes, part.fixes...), lot.repaired+part.repaired
	lot.doubtful.AddAll(&part.doubtful)
	lot.unmoved.AddAll(&part.unmoved)
}

var obstacles = map[refstore.Need]error{
	refstore.Needed:    errors.New("it is short of copies, and the nodes that could have them do not answer"),
	refstore.Unsettled: errors.New("it is still being written"),
}

// doubt keeps the redundancy check waiting for a pack, and now and then says why.
func (lot *repairLot) doubt(ctx context.Context, name packstore.Name, why error) {
	lot.doubtful.Add(name.Slot)
	lot.reports.Do(func() { slog.InfoContext(ctx, "the redundancy check waits for a pack", "pack", name, "reason", why) })
}

// awaitMove keeps the former keepers of a pack's slot, unless the pack was written to its present members.
func (lot *repairLot) awaitMove(name packstore.Name) {
	if name.Epoch < lot.state.Redundancy.Fence {
		lot.unmoved.Add(name.Slot)
	}
}

func (lot *repairLot) examine(ctx context.Context, page []refstore.Holding) {
	lot.lookUp(ctx, lot.copyCheck, page)
	for _, h := range page {
		fix, _, feasible := lot.diagnose(h.Location)
		fix.awaited = h.Need != refstore.Forsaken && lot.weigh(lot.copyCheck, h.Name, fix.sound)
		// A slow writer may have borrowed a forsaken pack just as it was hidden. So one that can follow its shard does.
		isWanted := h.Need == refstore.Needed || h.OnShard() && lot.inventory.hasSound(h.Name)
		if feasible && isWanted {
			fix.line = lineKey{h.Name.Repo, refdb.LineOf(h)}
			lot.fixes = append(lot.fixes, fix)
			continue
		}
		if fix.awaited {
			lot.doubt(ctx, h.Name, obstacles[h.Need])
		}
		if fix.pack.Location = h.Location; h.Need == refstore.Unsettled || isWanted && !lot.hasMoved(&fix) {
			lot.awaitMove(h.Name)
		}
	}
	if len(lot.fixes) >= lot.maxFixes {
		lot.repair(ctx)
	}
}

func (lot *repairLot) repair(ctx context.Context) {
	if len(lot.fixes) == 0 {
		return
	}
	lot.copying.Lock()
	repaired := lot.repairAll(ctx, lot.fixes)
	lot.copying.Unlock()
	var failed, undrained cluster.SlotSet
	for _, fix := range lot.fixes {
		if fix.failure != nil {
			failed.Add(fix.pack.Name.Slot)
		}
		if fix.failure != nil && slices.ContainsFunc(fix.pack.Nodes, func(id cluster.NodeID) bool { return lot.state.Nodes[id].Leaving }) {
			undrained.Add(fix.pack.Name.Slot) // It may have enough copies, and then no check brings the repairer back.
		}
		if !lot.hasMoved(&fix) {
			lot.awaitMove(fix.pack.Name)
		}
		stillShort := fix.failure != nil || lot.isShort(fix.sound)
		if fix.awaited && stillShort {
			lot.doubt(ctx, fix.pack.Name, cmp.Or(fix.failure, obstacles[refstore.Needed]))
		}
	}
	if lot.request(undrained); repaired > 0 {
		lot.request(failed)
	}
	lot.fixes, lot.repaired = nil, lot.repaired+repaired
}
