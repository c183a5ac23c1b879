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

// weigh notes which of a pack's nodes were seen to have it, and reports whether the redundancy check needs more.
func (r *repairer) weigh(c *copyCheck, name packstore.Name, sound []cluster.NodeID) (short bool) {
	if check := &c.state.Redundancy; name.Epoch >= check.Fence || !check.Pending.Has(name.Slot) {
		return false
	}
	r.progress.packs.Add(1)
	if short = c.isShort(sound); short {
		r.progress.short.Add(1)
	}
	return short
}

func (c *copyCheck) isShort(sound []cluster.NodeID) bool {
	return len(sound) < c.copies || c.state.Zones(sound) < c.minZones
}

// attest gives the lot's word on the slots that its census covered, given their watermarks, and reports whether it struck off any.
func (lot *repairLot) attest(ctx context.Context, covered map[cluster.Slot]refstore.Fence) bool {
	check := &lot.state.Redundancy
	var fenced cluster.SlotSet
	for slot, watermark := range covered {
		if check.Fence != 0 && watermark.Packs >= check.Fence {
			fenced.Add(slot)
		}
	}
	word := cluster.Attestation{
		Since: check.Since,
		Slots: fenced.And(check.Pending.Without(lot.doubtful)), Moved: fenced.And(lot.moving.Without(lot.unmoved)),
	}
	if word.Slots.Len()+word.Moved.Len() == 0 {
		return false
	}
	err := lot.Attest(ctx, word)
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

// CheckProgress sums what this worker's repairers have found.
func (w *Worker) CheckProgress() (sum cluster.CheckProgress) {
	for r := range w.repairers.Range {
		sum.Packs += r.(*repairer).progress.packs.Load()
		sum.Short += r.(*repairer).progress.short.Load()
	}
	return sum
}
