package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// taskInterval is how often a leader looks for work unasked, and taskRetry its rest after a failure.
	taskInterval = time.Second
	taskRetry    = 50 * time.Millisecond
	// taskOps bounds the entries that one log entry copies or purges, and so the delay to swaps.
	taskOps = 256
)

// runTasks does the leader's background work for as long as this member leads: it seeds a new shard, takes the
// slots that are migrating here, and purges those that have left. All of it is safe if an old leader is doing the
// same.
func (r *replica) runTasks(termCtx context.Context) {
	var lastWarned time.Time
	for termCtx.Err() == nil && r.leads() {
		err := r.finishTasks(termCtx)
		if err == nil {
			r.awaitTasks(termCtx)
			continue
		}
		routine := termCtx.Err() != nil || errors.Is(err, errOvertaken) || errors.Is(r.explain(err), proto.ErrNotNow)
		if !routine && time.Since(lastWarned) > time.Minute {
			r.log.Warn("cannot finish a recovery or a migration of slots yet", "err", err)
			lastWarned = time.Now()
		}
		wait.For(termCtx, taskRetry)
	}
}

func (r *replica) finishTasks(ctx context.Context) error {
	// This also passes a barrier, for a new leader may not have applied its predecessor's last steps.
	err := r.finishRecovery(ctx)
	if errors.Is(err, errUnseeded) {
		return r.seed()
	}
	for migrating := true; migrating && err == nil; {
		migrating, err = r.advanceMigration(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.purge(ctx); err != nil {
		return err
	}
	return r.releaseFrozen(ctx)
}

// awaitTasks returns when there may be work. Looking costs no message, so an idle shard stays idle.
func (r *replica) awaitTasks(ctx context.Context) {
	for found := false; !found; {
		select {
		case <-r.wake:
		case <-time.After(taskInterval):
		case <-ctx.Done():
			return
		}
		err := r.withSnapshot(brief, 0, func(v snapshot) error {
			migrationRev, err := v.modified(proto.MigrationKey)
			found = migrationRev != 0 || v.table.With(proto.Stale) != cluster.SlotSet{} || v.table.With(proto.Frozen) != cluster.SlotSet{}
			return err
		})
		found = found || err != nil
	}
}

func (r *replica) wakeTasks() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// purge deletes the entries of the stale slots.
func (r *replica) purge(ctx context.Context) error {
	var first *proto.Table
	if err := r.withSnapshot(brief, 0, func(v snapshot) error { first = v.table; return nil }); err != nil {
		return err
	}
	slots := first.With(proto.Stale)
	if slots == (cluster.SlotSet{}) {
		return nil
	}
	// Watermarks may rise meanwhile, but a slot that starts to arrive again ends the purge.
	stillStale := func(now *proto.Table) error {
		for slot, s := range first.Slots {
			if s.State == proto.Stale && now.Slots[slot] != s {
				return errOvertaken
			}
		}
		return nil
	}
	err := r.deleteSlots(ctx, &slots, func(ops []etcdgroup.Op) error {
		for {
			var now *proto.Table
			if err := r.withSnapshot(brief, 0, func(v snapshot) error { now = v.table; return stillStale(now) }); err != nil {
				return err
			}
			_, err := r.write([]etcdgroup.Condition{unchanged(proto.TableKey, now.Rev)}, slices.Insert(ops, 0, put(proto.TaskKey, nil))...)
			if !errors.Is(err, errOvertaken) {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	_, err = r.editTable(ctx, func(v snapshot, e *tableEdit) error {
		for slot, s := range first.Slots {
			if s.State == proto.Stale {
				e.slots[slot].State = proto.Elsewhere
			}
		}
		return stillStale(v.table)
	})
	return err
}

// deleteSlots deletes every entry of some slots, which nobody is writing to. It passes the deletions to write, a
// few at a time.
func (r *replica) deleteSlots(ctx context.Context, slots *cluster.SlotSet, write func([]etcdgroup.Op) error) error {
	return r.walkKeys(ctx, func(keys []etcdgroup.KeyValue) error {
		var ops []etcdgroup.Op
		for _, found := range keys {
			if key, ok := proto.DecodeKey(found.Key); ok && slots.Has(key.Slot()) {
				ops = append(ops, remove(found.Key))
			}
		}
		for some := range slices.Chunk(ops, taskOps) {
			if err := write(some); err != nil {
				return err
			}
		}
		return nil
	})
}

// walkKeys visits the keys of all entries, a page at a time, each at the revision of its own time.
func (r *replica) walkKeys(ctx context.Context, visit func([]etcdgroup.KeyValue) error) error {
	for rest := proto.AllEntries; ; {
		done, err := r.takeScanPermit(ctx)
		if err != nil {
			return err
		}
		var keys []etcdgroup.KeyValue
		err = r.withSnapshot(lengthy, 0, func(v snapshot) error {
			for found, err := range v.walk(rest, false) {
				if keys = append(keys, found); err != nil || len(keys) == proto.MaxPageEntries {
					return err
				}
			}
			return nil
		})
		done()
		if err == nil {
			err = visit(keys)
		}
		if err != nil || len(keys) < proto.MaxPageEntries {
			return err
		}
		rest.Start = append(slices.Clone(keys[len(keys)-1].Key), 0)
	}
}
