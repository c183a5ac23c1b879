package shards

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
)

// seed gives a new shard its table. The first shards of a cluster own what State says. State names a
// later shard only once slots have moved to it, so that one starts with none.
func (r *replica) seed() error {
	state := r.client.catalog.State()
	if _, ok := state.Shards[r.id]; !ok {
		return errors.New("this node has not heard of the shard yet")
	}
	t := table{era: r.era()}
	for slot, owner := range state.Owners {
		if owner == r.id {
			t.slots[slot].tenure = owned
		}
	}
	_, err := r.write([]*pb.Compare{unchanged(tableKey, 0)}, putTable(&t))
	return err
}

func putTable(t *table) *pb.RequestOp { return put(tableKey, seal(tableKey, t.encode())) }

// tableEdit is a change to the table, and whatever must be checked and written with it.
type tableEdit struct {
	slots      [cluster.Slots]slotState
	era        uint64
	conditions []*pb.Compare
	ops        []*pb.RequestOp
}

// dropMove ends the shard's move, if it has one. A mover fails at its next write.
func (e *tableEdit) dropMove() {
	e.ops = append(e.ops, put(choreKey, nil), remove(moveKey))
	for slot := range e.slots {
		if s := &e.slots[slot]; s.tenure == arriving {
			s.tenure = stale
		}
	}
}

// editTable applies edit to the present table, again if another writer comes first. It returns a
// report of a table that has the edit. Edits must be idempotent, because a caller that gets an error
// may repeat one that was applied.
func (r *replica) editTable(ctx context.Context, edit func(view, *tableEdit) error) (report, error) {
	for {
		var before report
		var e tableEdit
		err := r.lookNow(ctx, brief, func(v view) error {
			before, e.slots, e.era = report{rev: v.rev, table: v.table}, v.table.slots, v.table.era
			return edit(v, &e)
		})
		if err != nil || e.slots == before.table.slots && e.era == before.table.era && len(e.ops) == 0 {
			return before, err
		}
		after := &table{slots: e.slots, era: e.era}
		conditions := append(e.conditions, unchanged(tableKey, before.table.rev))
		rev, err := r.write(conditions, append(e.ops, putTable(after))...)
		if err == nil {
			return report{rev: rev, table: after}, nil
		}
		if !errors.Is(err, errOvertaken) {
			return report{}, fmt.Errorf("%w: %w", errNotNow, err)
		}
	}
}

// serveRaise lifts the floors of the owned slots. Those of a frozen one are final, and the caller
// lifts them at its next owner.
func (r *replica) serveRaise(ctx context.Context, in []byte, out *response) error {
	var req raiseRequest
	if err := message.Decode(in, req.fields); err != nil {
		return err
	}
	raised, err := r.editTable(ctx, func(_ view, e *tableEdit) error {
		for i := range e.slots {
			if s := &e.slots[i]; s.tenure == owned {
				s.watermark = s.watermark.Max(req.watermark)
			}
		}
		return nil
	})
	if err == nil {
		out.setBody((&page{rev: raised.rev, slots: raised.table.with(owned)}).fields)
	}
	return err
}

func (r *replica) serveReport(ctx context.Context, _ []byte, out *response) error {
	return r.lookNow(ctx, lengthy, func(v view) error {
		moveRev, err := v.modified(moveKey)
		out.setBody(report{rev: v.rev, table: v.table, receiving: moveRev != 0}.reply().fields)
		return err
	})
}
