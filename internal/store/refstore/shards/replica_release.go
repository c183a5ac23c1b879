package shards

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// everyMemberTimeout is how long a leader waits for its slowest member, looking every everyMemberPoll.
	everyMemberTimeout = 500 * time.Millisecond
	everyMemberPoll    = 10 * time.Millisecond
)

// letGo gives up the frozen slots that their new owners no longer need. A quorum of the new owner is not
// enough: recovered from a member that lagged, it would lose every ref of those slots, however old.
func (r *replica) letGo(ctx context.Context) (failure error) {
	var now *table
	if err := r.look(brief, 0, func(v view) error { now = v.table; return nil }); err != nil {
		return err
	}
	given := map[cluster.ShardID]transfer{}
	for slot, s := range now.slots {
		if s.tenure != frozen {
			continue
		}
		if given[s.peer].Slots == nil {
			given[s.peer] = transfer{From: r.id, To: s.peer, Slots: map[cluster.Slot]uint32{}}
		}
		given[s.peer].Slots[cluster.Slot(slot)] = s.generation
	}
	for _, t := range given {
		if err := r.release(ctx, t); err != nil {
			failure = err
		}
	}
	return failure
}

func (r *replica) release(ctx context.Context, t transfer) error {
	var safe slotSet
	err := r.client.shard(t.To).call(ctx, methodRelease, t.encode(), safe.fields)
	if err != nil || safe == (slotSet{}) {
		return err
	}
	defer r.wakeChores()
	_, err = r.editTable(ctx, func(_ view, e *tableEdit) error {
		for slot, generation := range t.Slots {
			if s := &e.slots[slot]; safe.has(slot) && s.tenure == frozen && s.generation == generation {
				s.tenure = stale
			}
		}
		return nil
	})
	return err
}

// serveRelease tells a source which of the slots that it froze have been taken by every member here. If
// some are not taken and no move is under way, as after a recovery, it begins one.
func (r *replica) serveRelease(ctx context.Context, in []byte, out *response) error {
	t, err := decodeTransfer(in)
	if err != nil {
		return err
	}
	var taken slotSet
	err = r.lookNow(ctx, brief, func(v view) error {
		for slot, generation := range t.Slots {
			if v.table.slots[slot].generation > generation {
				taken.add(slot)
			}
		}
		return nil
	})
	maps.DeleteFunc(t.Slots, func(slot cluster.Slot, _ uint32) bool { return taken.has(slot) })
	if err == nil && len(t.Slots) > 0 {
		err = r.receive(ctx, t)
	}
	if err != nil || !r.awaitEveryMember(ctx) {
		taken = slotSet{}
	}
	out.setBody(taken.fields)
	return err
}

// awaitEveryMember reports whether each voter has stored all that is committed now. Only a leader knows.
func (r *replica) awaitEveryMember(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, everyMemberTimeout)
	defer cancel()
	committed := r.raft.Status().GetCommit()
	lags := func(p tracker.Progress) bool { return !p.IsLearner && p.Match < committed }
	for {
		members := slices.Collect(maps.Values(r.raft.Status().Progress))
		if len(members) > 0 && !slices.ContainsFunc(members, lags) {
			return true
		}
		if !wait.For(ctx, everyMemberPoll) {
			return false
		}
	}
}
