package replica

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// seed gives a new shard its table. The first shards of a cluster own what State says. State names a
// later shard only once slots have moved to it, so that one starts with none.
func (r *replica) seed() error {
	state := r.pool.Catalog.State()
	if _, ok := state.Shards[r.id]; !ok {
		return errors.New("this node has not heard of the shard yet")
	}
	t := proto.Table{RecoveryEpoch: r.recoveryEpoch()}
	for slot, owner := range state.Owners {
		if owner == r.id {
			t.Slots[slot].State = proto.Owned
		}
	}
	_, err := r.write([]etcdgroup.Condition{unchanged(proto.TableKey, 0)}, putTable(&t))
	return err
}

func putTable(t *proto.Table) etcdgroup.Op {
	return put(proto.TableKey, proto.AddChecksum(proto.TableKey, t.Encode()))
}

// tableEdit is a change to the table, and whatever must be checked and written with it.
type tableEdit struct {
	slots         [cluster.Slots]proto.SlotRow
	recoveryEpoch uint64
	conditions    []etcdgroup.Condition
	ops           []etcdgroup.Op
}

// dropMigration ends the shard's migration, if it has one. A migrator fails at its next write.
func (e *tableEdit) dropMigration() {
	e.ops = append(e.ops, put(proto.TaskKey, nil), remove(proto.MigrationKey))
	for slot := range e.slots {
		if s := &e.slots[slot]; s.State == proto.Arriving {
			s.State = proto.Stale
		}
	}
}

// editTable applies edit to the present table, again if another writer comes first. It returns a
// report of a table that has the edit. Edits must be idempotent, because a caller that gets an error
// may repeat one that was applied.
func (r *replica) editTable(ctx context.Context, edit func(snapshot, *tableEdit) error) (proto.Report, error) {
	for {
		var before proto.Report
		var e tableEdit
		err := r.withFreshSnapshot(ctx, brief, func(v snapshot) error {
			before, e.slots, e.recoveryEpoch = proto.Report{Rev: v.rev, Table: v.table}, v.table.Slots, v.table.RecoveryEpoch
			return edit(v, &e)
		})
		if err != nil || e.slots == before.Table.Slots && e.recoveryEpoch == before.Table.RecoveryEpoch && len(e.ops) == 0 {
			return before, err
		}
		after := &proto.Table{Slots: e.slots, RecoveryEpoch: e.recoveryEpoch, NewestPeer: before.Table.NewestPeer}
		for _, s := range &after.Slots {
			after.NewestPeer = max(after.NewestPeer, s.Peer)
		}
		conditions := append(e.conditions, unchanged(proto.TableKey, before.Table.Rev))
		rev, err := r.write(conditions, append(e.ops, putTable(after))...)
		if err == nil {
			return proto.Report{Rev: rev, Table: after}, nil
		}
		if !errors.Is(err, errOvertaken) {
			return proto.Report{}, fmt.Errorf("%w: %w", proto.ErrNotNow, err)
		}
	}
}

// serveRaise lifts the watermarks of the owned slots. Those of a frozen one are final, and the caller
// lifts them at its next owner.
func (r *replica) serveRaise(ctx context.Context, in []byte, out *proto.Response) error {
	var req proto.RaiseRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	raised, err := r.editTable(ctx, func(_ snapshot, e *tableEdit) error {
		for i := range e.slots {
			if s := &e.slots[i]; s.State == proto.Owned {
				s.Watermark = s.Watermark.Max(req.Watermark)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	out.SetBody((&proto.Page{Rev: raised.Rev, Slots: raised.Table.With(proto.Owned)}).Fields)
	return nil
}

func (r *replica) serveReport(ctx context.Context, _ []byte, out *proto.Response) error {
	return r.withFreshSnapshot(ctx, lengthy, func(v snapshot) error {
		migrationRev, err := v.modified(proto.MigrationKey)
		out.SetBody(proto.Report{Rev: v.rev, Table: v.table, Receiving: migrationRev != 0}.Reply().Fields)
		return err
	})
}
