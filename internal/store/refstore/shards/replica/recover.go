package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

var errRecovering = fmt.Errorf("%w: it was recovered, and must first hear from the catalog group and every other shard", proto.ErrNotNow)

var errSlotsLost = errors.New("no shard has a complete copy of some slots; see `coppice status`")

// Recoveries is the catalog's part in a shard's recovery. A *catalog.Catalog is one.
type Recoveries interface {
	// NoteRecovery begins an epoch, and returns a State that has it as Recovered.
	NoteRecovery(ctx context.Context, id cluster.ShardID, recoveryEpoch uint64) (*cluster.State, error)
	// NoteLoss records how many slots are lost, and reports whether the shard may serve without them.
	NoteLoss(context.Context, cluster.ShardID, cluster.SlotLoss) (bool, error)
}

func (r *replica) recoveryEpoch() uint64 { return r.etcd.RecoveryEpoch() }

// recovering reports whether the shard's table is from before a recovery, and so cannot be believed.
func (r *replica) recovering() bool {
	recoveryEpoch := r.recoveryEpoch()
	known := r.table.Load()
	isFinished := known != nil && known.RecoveryEpoch >= recoveryEpoch
	if recoveryEpoch == 0 || isFinished {
		return false
	}
	current := false
	_ = r.withSnapshot(brief, 0, func(v snapshot) error { current = v.table.RecoveryEpoch >= recoveryEpoch; return nil })
	return !current
}

// finishRecovery fences every writer that read the shard before a recovery, and gives every slot one owner again.
// The other shards' parts come first, so that if this member fails meanwhile, the next does it all again.
func (r *replica) finishRecovery(ctx context.Context) error {
	err := r.withFreshSnapshot(ctx, brief, func(snapshot) error { return nil })
	if err != nil || !r.recovering() {
		return err
	}
	fence, err := r.beginFence(ctx)
	if err != nil {
		return err
	}
	all, err := r.inquireUntilStill(ctx, fence)
	if err != nil {
		return err
	}
	s := all.afterRecovery(r.id)
	loss := cluster.SlotLoss{RecoveryEpoch: r.recoveryEpoch(), Slots: s.lost}
	if mayServe, err := r.recoveries.NoteLoss(ctx, r.id, loss); !mayServe {
		return cmp.Or(err, errSlotsLost)
	}
	for id, c := range s.claims {
		if id == r.id {
			continue
		}
		if err := r.pool.Shard(id).Call(ctx, proto.MethodClaim, c.encode(), proto.Ignored); err != nil {
			return err
		}
	}
	if s.lost > 0 {
		r.log.Error("an operator has given up some slots; push their missing branches again", "slots", s.lost)
	}
	_, err = r.editTable(ctx, func(v snapshot, e *tableEdit) error {
		if v.table.Rev != all[r.id].Rev {
			return errOvertaken
		}
		e.recoveryEpoch = r.recoveryEpoch()
		err := s.claims[r.id].apply(e)
		for slot, owner := range s.owners {
			if owner != r.id {
				yield(&e.slots[slot], owner, all[owner].Slots[slot].Generation)
			}
		}
		e.raiseAll(fence)
		return err
	})
	return err
}

// beginFence returns the watermarks that refuse whatever was built on the shard's lost writes, or by a node that has
// not heard of the recovery. It also brings the node's list of shards up to date.
//
// It begins one epoch however often the recovery is tried again, since each ends every line in the cluster.
func (r *replica) beginFence(ctx context.Context) (refstore.Fence, error) {
	if fence := r.recoveryFence.Load(); fence != nil {
		return *fence, nil
	}
	state, err := r.recoveries.NoteRecovery(ctx, r.id, r.recoveryEpoch())
	if err != nil {
		return refstore.Fence{}, err
	}
	epoch := state.Recovered
	fence := refstore.Fence{
		Packs: epoch, Lines: epoch, Names: epoch, Clock: epoch, Tags: epoch, Rows: epoch,
		Policy: state.Revision,
	}
	r.recoveryFence.Store(&fence)
	return fence, nil
}

// raiseAll lifts the watermarks of every slot, and so of both ends of one that is migrating.
func (e *tableEdit) raiseAll(to refstore.Fence) {
	for slot := range e.slots {
		e.slots[slot].Watermark = e.slots[slot].Watermark.Max(to)
	}
}

// yield points a row at the slot's new owner. A frozen row waits to be released as usual.
func yield(s *proto.SlotRow, owner cluster.ShardID, generation uint32) {
	if s.State == proto.Owned {
		s.State = proto.Stale
	}
	if s.State != proto.Frozen {
		s.Peer, s.Generation = owner, max(s.Generation, generation)
	}
}

// inquireUntilStill asks until two rounds agree, which shows that they are of one moment.
func (r *replica) inquireUntilStill(ctx context.Context, fence refstore.Fence) (slotTables, error) {
	req := message.Encode((&inquireRequest{r.id, proto.RaiseRequest{Watermark: fence}}).fields)
	for last := slotTables(nil); ; {
		now := slotTables{}
		for id, shard := range r.pool.Catalog.State().Shards {
			if id == r.id || !shard.Founded {
				continue
			}
			theirs, err := r.pool.Shard(id).AskForReport(ctx, proto.MethodInquire, req)
			if err != nil {
				return nil, err
			}
			now[id] = theirs.Table
		}
		if err := r.withSnapshot(brief, 0, func(v snapshot) error { now[r.id] = v.table; return nil }); err != nil {
			return nil, err
		}
		if now.same(last) {
			return now, now.complete()
		}
		last = now
	}
}

// serveInquire gives a recovered shard this one's table. A migration from that shard ends first, since it
// may rest on a freeze that has been forgotten.
func (r *replica) serveInquire(ctx context.Context, in []byte, out *proto.Response) error {
	var req inquireRequest
	if err := message.Decode(in, req.fields); err != nil {
		return err
	}
	now, err := r.editTable(ctx, func(_ snapshot, e *tableEdit) error {
		fromRecovered := func(s proto.SlotRow) bool { return s.State == proto.Arriving && s.Peer == req.recovered }
		if slices.ContainsFunc(e.slots[:], fromRecovered) {
			e.dropMigration()
		}
		e.raiseAll(req.raise.Watermark)
		return nil
	})
	if err == nil {
		out.SetBody(now.Reply().Fields)
	}
	return err
}

func (r *replica) serveClaim(ctx context.Context, in []byte, _ *proto.Response) error {
	c, err := decodeClaim(in)
	if err != nil {
		return err
	}
	_, err = r.editTable(ctx, func(_ snapshot, e *tableEdit) error { return c.apply(e) })
	return err
}
