package maintain

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/wait"
)

// minRepairPause is the pause between passes that are getting somewhere, and how often an idle repairer looks for work.
const minRepairPause = 200 * time.Millisecond

// repairer keeps one shard's packs on enough nodes, and gives the redundancy check its word on them.
//
// It shares no loop and no lock with the shard scan or the expiry of pins. So the cluster's health does not wait
// for those, and they do not wait for a repair that takes hours. It costs nothing while all is well, since
// it looks only at the slots that are due:
//
//   - those in which a scan saw something to repair,
//   - all of them, once, when a redundancy check begins, which is whenever the topology changes, and
//   - those that the check is waiting for, again and again.
type repairer struct {
	*shardOwner
	progress progress
	// check is the last redundancy check that it has seen begin.
	check int64

	// mu guards requested, and the shardOwner's round.
	mu        sync.Mutex
	requested cluster.SlotSet
}

func newRepairer(w *Worker, shard cluster.ShardID) *repairer {
	r := &repairer{shardOwner: newShardOwner(w, shard)}
	r.round.holders = map[cluster.NodeID]bool{}
	return r
}

// request has the next pass look at some slots, and every pass ask some nodes what they hold.
func (r *repairer) request(slots cluster.SlotSet, holders map[cluster.NodeID]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range slots {
		r.requested[i] |= slots[i]
	}
	maps.Copy(r.round.holders, holders)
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
		if outcome.advanced || outcome.scanned == 0 && err == nil {
			pause = minRepairPause
		}
		if r.rest(ctx, pause, before) {
			pause = minRepairPause
		}
	}
}

// rest waits out a pause. It ends early, and says so, if a redundancy check has begun or been fenced since an
// earlier State, or if slots have migrated.
func (r *repairer) rest(ctx context.Context, pause time.Duration, before *cluster.State) (early bool) {
	for ; pause > 0 && wait.For(ctx, minRepairPause); pause -= minRepairPause {
		now := r.Catalog.State()
		if now.Redundancy.Since != before.Redundancy.Since || now.Redundancy.Fence != before.Redundancy.Fence ||
			now.Owners != before.Owners {
			return true
		}
	}
	return false
}

// due returns the slots for the next pass, and the nodes to ask about them.
func (r *repairer) due(state *cluster.State) ([]cluster.Slot, []cluster.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	check := state.Redundancy
	awaited := check.Fence != 0 || check.Since != r.check
	slots := slices.DeleteFunc(r.slots(state), func(slot cluster.Slot) bool {
		return !r.requested.Has(slot) && !(awaited && check.Pending.Has(slot))
	})
	r.check, r.requested = check.Since, cluster.SlotSet{}
	if len(slots) == 0 {
		return nil, nil
	}
	return slots, r.round.next(state)
}

// passOutcome is what sets the pause after a pass.
type passOutcome struct {
	scanned int
	// advanced means that it repaired a pack, or struck off a slot.
	advanced bool
}

// pass scans the slots that are due, strikes off those that are in order, and repairs the others.
// What it cannot repair is left to a later scan, unless the redundancy check is waiting for it.
func (r *repairer) pass(ctx context.Context) (outcome passOutcome, failure error) {
	slots, ids := r.due(r.Catalog.State())
	if len(slots) == 0 {
		r.progress.reset()
	}
	for first := true; len(slots) > 0; first = false {
		scan, err := r.scanSlots(ctx, ids, slots, (*shardScan).checkCopies)
		if err != nil {
			return outcome, err
		}
		failure = errors.Join(failure, scan.spareUnreadable())
		if first {
			r.progress.reset()
		}
		r.progress.add(scan.evidence.CheckProgress)
		struck := r.attest(ctx, scan)
		repaired := r.repairAll(ctx, scan.repairs.items)
		var again cluster.SlotSet
		if 0 < repaired && repaired < scan.repairs.total {
			again = scan.needRepair
		}
		r.request(again, scan.holders)
		outcome.scanned += scan.scanned()
		outcome.advanced = outcome.advanced || struck || repaired > 0
		slots = slots[len(scan.inventory.slots):]
	}
	return outcome, failure
}
