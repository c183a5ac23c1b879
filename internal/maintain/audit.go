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

// auditPause is the rest between the surveys of an audit that is getting somewhere.
const auditPause = 200 * time.Millisecond

// FenceWriters stops every writer of a pack from before an epoch, unless it has a Writing hold. Such a writer
// writes again, so first it is given the time in which a running one swaps, or takes its hold.
func FenceWriters(ctx context.Context, refs refstore.Store, epoch cluster.Epoch) error {
	wait.For(ctx, 2*ledger.RenewEvery)
	return refs.Raise(ctx, refstore.Fence{Packs: epoch})
}

// evidence is what one census has to say to the last step of a cluster.Audit.
type evidence struct {
	cluster.AuditProgress
	// copies is how many each pack must have.
	copies int
	// doubtful holds the slots in which something is short, or could not be checked.
	doubtful cluster.SlotSet
}

// audits reports whether the audit is waiting for word on a pack.
func (c *census) audits(name packstore.Name) bool {
	return name.Epoch < c.state.Audit.Fence && c.state.Audit.Pending.Has(name.Slot)
}

// weigh notes which of a pack's nodes were seen to have it, and reports whether the audit needs more.
func (c *census) weigh(name packstore.Name, sound []cluster.NodeID) (short bool) {
	if !c.audits(name) {
		return false
	}
	c.evidence.Packs++
	if short = len(sound) < c.evidence.copies || c.state.Zones(sound) < c.minZones; short {
		c.evidence.Short++
		c.evidence.doubtful.Add(name.Slot)
	}
	return short
}

// attest strikes off the slots that a census found in order, and reports whether it left any.
func (s *steward) attest(ctx context.Context, c *census) (left bool) {
	audit := c.state.Audit
	var shown []cluster.Slot
	for slot := range c.inventory.slots {
		// A slot that the shard did not own, or whose records could not all be read, has no floor.
		switch {
		case audit.Fence == 0 || !audit.Pending.Has(slot):
		case c.floors[slot].Packs < audit.Fence || c.evidence.doubtful.Has(slot):
			left = true
		default:
			shown = append(shown, slot)
		}
	}
	if len(shown) == 0 {
		return left
	}
	err := s.Edit(ctx, func(state *cluster.State) error {
		if state.Audit.Since == audit.Since {
			for _, slot := range shown {
				state.Audit.Pending.Remove(slot)
			}
		}
		return nil
	})
	note(ctx, "audit", err)
	return left || err != nil
}

// auditCalls reports whether an audit has come to want this shard's word since an earlier State.
func (s *steward) auditCalls(before, now *cluster.State) bool {
	if now.Audit.Fence == 0 || now.Audit.Fence == before.Audit.Fence && now.Owners == before.Owners {
		return false
	}
	return slices.ContainsFunc(s.slots(now), now.Audit.Pending.Has)
}

// repairAndReport is repair that keeps the cluster's status true. A pack that is below a write quorum, and
// cannot be mended, disproves the last audit.
func (s *steward) repairAndReport(ctx context.Context, fix repair) error {
	err := s.repair(ctx, fix)
	if err == nil && fix.audited {
		s.progress.short.Add(-1)
	}
	state := s.Catalog.State()
	atRisk := len(fix.sound) <= state.Replicas/2 && len(fix.lacking) > 0
	if err == nil || overtaken(err) || !atRisk || !state.Audit.Done() {
		return err
	}
	return errors.Join(err, s.Edit(ctx, func(state *cluster.State) error {
		if state.Audit.Done() {
			state.BeginAudit()
		}
		return nil
	}))
}

// progress is a steward's share of a cluster.AuditProgress.
type progress struct{ packs, short atomic.Int64 }

// add counts a pass of a survey, in place of all that earlier surveys counted.
func (p *progress) add(pass cluster.AuditProgress, first bool) {
	if first {
		p.packs.Store(0)
		p.short.Store(0)
	}
	p.packs.Add(pass.Packs)
	p.short.Add(pass.Short)
}

// AuditProgress sums what this worker's stewards have found.
func (w *Worker) AuditProgress() (sum cluster.AuditProgress) {
	for s := range w.stewards.Range {
		sum.Packs += s.(*steward).progress.packs.Load()
		sum.Short += s.(*steward).progress.short.Load()
	}
	return sum
}
