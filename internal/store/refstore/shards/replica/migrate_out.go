package replica

import (
	"context"
	"maps"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wait"
)

// serveFollow sends a destination the swaps made since its copy.
func (r *replica) serveFollow(ctx context.Context, in []byte, out *proto.Response) error {
	req, err := proto.DecodeScanRequest(in)
	if err != nil {
		return err
	}
	r.pins.pin(req.Since)
	return r.withFreshSnapshot(ctx, lengthy, func(v snapshot) error {
		p, err := r.changes(v, req)
		if err == nil {
			out.SetPage(p)
		}
		return err
	})
}

// serveFreeze stops serving all the slots of a transfer, or none, and reports their last watermarks.
func (r *replica) serveFreeze(ctx context.Context, in []byte, out *proto.Response) error {
	t, err := proto.DecodeTransfer(in)
	if err != nil {
		return err
	}
	last, err := r.editTable(ctx, func(v snapshot, e *tableEdit) error {
		if !t.Possible(v.table) {
			return proto.ErrSlotsGone
		}
		for slot := range t.Slots {
			e.slots[slot].State, e.slots[slot].Peer = proto.Frozen, t.To
		}
		return nil
	})
	if err == nil {
		out.SetBody(last.Reply().Fields)
	}
	return err
}

// everyMemberPoll is how often a leader looks whether its slowest member has caught up.
const everyMemberPoll = 10 * time.Millisecond

// releaseFrozen gives up the frozen slots that their new owners no longer need. A quorum of the new owner is not
// enough: recovered from a member that lagged, it would lose every ref of those slots, however old.
func (r *replica) releaseFrozen(ctx context.Context) (failure error) {
	var now *proto.Table
	if err := r.withSnapshot(brief, 0, func(v snapshot) error { now = v.table; return nil }); err != nil {
		return err
	}
	given := map[cluster.ShardID]proto.Transfer{}
	for slot, s := range now.Slots {
		if s.State != proto.Frozen {
			continue
		}
		if given[s.Peer].Slots == nil {
			given[s.Peer] = proto.Transfer{From: r.id, To: s.Peer, Slots: map[cluster.Slot]uint32{}}
		}
		given[s.Peer].Slots[cluster.Slot(slot)] = s.Generation
	}
	for _, t := range given {
		if err := r.release(ctx, t); err != nil {
			failure = err
		}
	}
	return failure
}

func (r *replica) release(ctx context.Context, t proto.Transfer) error {
	var safe cluster.SlotSet
	err := r.pool.Shard(t.To).Call(ctx, proto.MethodRelease, t.Encode(), proto.SlotSetFields(&safe))
	if err != nil || safe == (cluster.SlotSet{}) {
		return err
	}
	defer r.wakeTasks()
	_, err = r.editTable(ctx, func(_ snapshot, e *tableEdit) error {
		for slot, generation := range t.Slots {
			s := &e.slots[slot]
			isFrozenForIt := s.State == proto.Frozen && s.Generation == generation
			if safe.Has(slot) && isFrozenForIt {
				s.State = proto.Stale
			}
		}
		return nil
	})
	return err
}

// serveRelease tells a source which of the slots that it froze have been taken by every member here. If
// some are not taken and no migration is under way, as after a recovery, it begins one.
func (r *replica) serveRelease(ctx context.Context, in []byte, out *proto.Response) error {
	t, err := proto.DecodeTransfer(in)
	if err != nil {
		return err
	}
	var taken cluster.SlotSet
	err = r.withFreshSnapshot(ctx, brief, func(v snapshot) error {
		for slot, generation := range t.Slots {
			if v.table.Slots[slot].Generation > generation {
				taken.Add(slot)
			}
		}
		return nil
	})
	maps.DeleteFunc(t.Slots, func(slot cluster.Slot, _ uint32) bool { return taken.Has(slot) })
	if err == nil && len(t.Slots) > 0 {
		err = r.receive(ctx, t)
	}
	if err != nil || !r.awaitEveryMember(ctx) {
		taken = cluster.SlotSet{}
	}
	out.SetBody(proto.SlotSetFields(&taken))
	return err
}

// awaitEveryMember reports whether each voter has stored all that is committed now. Only a leader knows.
func (r *replica) awaitEveryMember(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, proto.EveryMemberTimeout)
	defer cancel()
	committed := r.etcd.CommitIndex()
	for !r.etcd.EveryVoterHas(committed) {
		if !wait.For(ctx, everyMemberPoll) {
			return false
		}
	}
	return true
}
