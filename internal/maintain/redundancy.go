package maintain

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/packstore"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/wait"
)

// checkPause is the rest between the surveys of a redundancy check that is getting somewhere.
const checkPause = 200 * time.Millisecond

// FenceWriters stops every writer of a pack from before an epoch, unless it has a Writing hold. Such a writer
// writes again, so first it is given the time in which a running one swaps, or takes its hold.
func FenceWriters(ctx context.Context, refs refstore.Store, epoch cluster.Epoch) error {
	wait.For(ctx, 2*ledger.RenewEvery)
	return refs.Raise(ctx, refstore.Fence{Packs: epoch})
}

// evidence is what one census has to say to the last step of a cluster.RedundancyCheck.
type evidence struct {
	cluster.CheckProgress
	// copies is how many each pack must have.
	copies int
	// doubtful holds the slots in which something is short, or could not be checked.
	doubtful cluster.SlotSet
}

// awaited reports whether the redundancy check is waiting for word on a pack.
func (c *census) awaited(name packstore.Name) bool {
	return name.Epoch < c.state.Redundancy.Fence && c.state.Redundancy.Pending.Has(name.Slot)
}

// weigh notes which of a pack's nodes were seen to have it, and reports whether the redundancy check needs more.
func (c *census) weigh(name packstore.Name, sound []cluster.NodeID) (short bool) {
	if !c.awaited(name) {
		return false
	}
	c.evidence.Packs++
	if short = len(sound) < c.evidence.copies || c.state.Zones(sound) < c.minZones; short {
		c.evidence.Short++
		c.evidence.doubtful.Add(name.Slot)
	}
	return short
}

// attest strikes off the slots that a census found in order, and reports whether it struck off and left any.
func (s *steward) attest(ctx context.Context, c *census) (struck, left bool) {
	check := c.state.Redundancy
	var shown []cluster.Slot
	for slot := range c.inventory.slots {
		// A slot that the shard did not own, or whose records could not all be read, has no floor.
		switch {
		case check.Fence == 0 || !check.Pending.Has(slot):
		case c.floors[slot].Packs < check.Fence || c.evidence.doubtful.Has(slot):
			left = true
		default:
			shown = append(shown, slot)
		}
	}
	if len(shown) == 0 {
		return false, left
	}
	err := s.Edit(ctx, func(state *cluster.State) error {
		if state.Redundancy.Since == check.Since {
			for _, slot := range shown {
				state.Redundancy.Pending.Remove(slot)
			}
		}
		return nil
	})
	note(ctx, "redundancy", err)
	return err == nil, left || err != nil
}

// checkWaits reports whether a redundancy check has come to want this shard's word since an earlier State.
func (s *steward) checkWaits(before, now *cluster.State) bool {
	if now.Redundancy.Fence == 0 || now.Redundancy.Fence == before.Redundancy.Fence && now.Owners == before.Owners {
		return false
	}
	return slices.ContainsFunc(s.slots(now), now.Redundancy.Pending.Has)
}

// repairAndReport is repair that keeps the cluster's status true. A pack that is below a write quorum, and
// cannot be mended, disproves the last redundancy check.
func (s *steward) repairAndReport(ctx context.Context, fix repair) error {
	err := s.repair(ctx, fix)
	if err == nil && fix.awaited {
		s.progress.short.Add(-1)
	}
	state := s.Catalog.State()
	atRisk := len(fix.sound) <= state.Replicas/2 && len(fix.lacking) > 0
	if err == nil || overtaken(err) || !atRisk || !state.Redundancy.Done() {
		return err
	}
	return errors.Join(err, s.Edit(ctx, func(state *cluster.State) error {
		if state.Redundancy.Done() {
			state.BeginRedundancyCheck()
		}
		return nil
	}))
}

// progress is a steward's share of a cluster.CheckProgress.
type progress struct{ packs, short atomic.Int64 }

// add counts a pass of a survey, in place of all that earlier surveys counted.
func (p *progress) add(pass cluster.CheckProgress, first bool) {
	if first {
		p.packs.Store(0)
		p.short.Store(0)
	}
	p.packs.Add(pass.Packs)
	p.short.Add(pass.Short)
}

// CheckProgress sums what this worker's stewards have found.
func (w *Worker) CheckProgress() (sum cluster.CheckProgress) {
	for s := range w.stewards.Range {
		sum.Packs += s.(*steward).progress.packs.Load()
		sum.Short += s.(*steward).progress.short.Load()
	}
	return sum
}
