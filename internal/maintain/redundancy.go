package maintain

import (
	"context"
	"errors"
	"sync/atomic"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// FenceWriters stops every writer of a pack from before an epoch, unless it has a write lease. Such a writer
// writes again, so first it is given the time in which a running one swaps, or takes its lease.
func FenceWriters(ctx context.Context, refs refstore.Store, epoch cluster.Epoch) error {
	wait.For(ctx, 2*refdb.RenewEvery)
	return refs.Raise(ctx, refstore.Fence{Packs: epoch})
}

// evidence is what one scan has to say to the last step of a cluster.RedundancyCheck.
type evidence struct {
	cluster.CheckProgress
	// copies is how many each pack must have.
	copies int
	// doubtful holds the slots in which something is short, or could not be checked.
	doubtful cluster.SlotSet
}

// awaited reports whether the redundancy check is waiting for word on a pack.
func (scan *shardScan) awaited(name packstore.Name) bool {
	return name.Epoch < scan.state.Redundancy.Fence && scan.state.Redundancy.Pending.Has(name.Slot)
}

// weigh notes which of a pack's nodes were seen to have it, and reports whether the redundancy check needs more.
func (scan *shardScan) weigh(name packstore.Name, sound []cluster.NodeID) (short bool) {
	if !scan.awaited(name) {
		return false
	}
	scan.evidence.Packs++
	if short = len(sound) < scan.evidence.copies || scan.state.Zones(sound) < scan.minZones; short {
		scan.evidence.Short++
		scan.evidence.doubtful.Add(name.Slot)
	}
	return short
}

// attest strikes off the slots that a scan found in order, and reports whether it struck off any.
func (r *repairer) attest(ctx context.Context, scan *shardScan) bool {
	check := scan.state.Redundancy
	var shown []cluster.Slot
	for slot := range scan.inventory.slots {
		// A slot that the shard did not own, or whose records could not all be read, has no watermark.
		fenced := check.Fence != 0 && scan.watermarks[slot].Packs >= check.Fence
		if fenced && check.Pending.Has(slot) && !scan.evidence.doubtful.Has(slot) {
			shown = append(shown, slot)
		}
	}
	if len(shown) == 0 {
		return false
	}
	err := r.Edit(ctx, func(state *cluster.State) error {
		if state.Redundancy.Since == check.Since {
			for _, slot := range shown {
				state.Redundancy.Pending.Remove(slot)
			}
		}
		return nil
	})
	note(ctx, "redundancy", err)
	return err == nil
}

// report returns how a repair ended, and keeps the cluster's status true. A pack that is below a write quorum,
// and cannot be mended, disproves the last redundancy check.
func (r *repairer) report(ctx context.Context, fix *repair) error {
	if fix.failure == nil {
		if fix.awaited {
			r.progress.short.Add(-1)
		}
		return nil
	}
	err, state := r.explain(ctx, fix), r.Catalog.State()
	atRisk := len(fix.sound) <= state.Replicas/2 && len(fix.lacking) > 0
	if overtaken(err) || !atRisk || !state.Redundancy.Done() {
		return err
	}
	return errors.Join(err, r.Edit(ctx, func(state *cluster.State) error {
		if state.Redundancy.Done() {
			state.BeginRedundancyCheck()
		}
		return nil
	}))
}

// progress is a repairer's share of a cluster.CheckProgress.
type progress struct{ packs, short atomic.Int64 }

func (p *progress) reset() {
	p.packs.Store(0)
	p.short.Store(0)
}

func (p *progress) add(found cluster.CheckProgress) {
	p.packs.Add(found.Packs)
	p.short.Add(found.Short)
}

// CheckProgress sums what this worker's repairers have found.
func (w *Worker) CheckProgress() (sum cluster.CheckProgress) {
	for r := range w.repairers.Range {
		sum.Packs += r.(*repairer).progress.packs.Load()
		sum.Short += r.(*repairer).progress.short.Load()
	}
	return sum
}
