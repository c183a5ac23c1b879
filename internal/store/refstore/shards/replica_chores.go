package shards

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"coppice.dev/coppice/internal/support/wait"
)

const (
	// choreInterval is how often a leader looks for work unasked, and choreRetry its rest after a failure.
	choreInterval = time.Second
	choreRetry    = 50 * time.Millisecond
	// choreOps bounds the entries that one log entry copies or purges, and so the delay to swaps.
	choreOps = 256
)

// doChores seeds the shard, takes the slots that are moving here and purges those that have left, for
// as long as this member leads. All of it is safe if an old leader is doing the same.
func (r *replica) doChores(reign context.Context) {
	var lastWarned time.Time
	for reign.Err() == nil && r.leads() {
		err := r.workThroughChores(reign)
		if err == nil {
			r.awaitChores(reign)
			continue
		}
		routine := reign.Err() != nil || errors.Is(err, errOvertaken) || errors.Is(r.explain(err), errNotNow)
		if !routine && time.Since(lastWarned) > time.Minute {
			r.log.Warn("cannot finish moving slots yet", "err", err)
			lastWarned = time.Now()
		}
		wait.For(reign, choreRetry)
	}
}

func (r *replica) workThroughChores(ctx context.Context) error {
	// This also passes a barrier, for a new leader may not have applied its predecessor's last steps.
	err := r.enterEra(ctx)
	if errors.Is(err, errUnseeded) {
		return r.seed()
	}
	for moving := true; moving && err == nil; {
		moving, err = r.advanceMove(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.purge(ctx); err != nil {
		return err
	}
	return r.letGo(ctx)
}

// awaitChores returns when there may be work. Looking costs no message, so an idle shard stays idle.
func (r *replica) awaitChores(ctx context.Context) {
	for found := false; !found; {
		select {
		case <-r.wake:
		case <-time.After(choreInterval):
		case <-ctx.Done():
			return
		}
		err := r.look(brief, 0, func(v view) error {
			moveRev, err := v.modified(moveKey)
			found = moveRev != 0 || v.table.with(stale) != slotSet{} || v.table.with(frozen) != slotSet{}
			return err
		})
		found = found || err != nil
	}
}

func (r *replica) wakeChores() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// purge deletes the entries of the stale slots.
func (r *replica) purge(ctx context.Context) error {
	var first *table
	if err := r.look(brief, 0, func(v view) error { first = v.table; return nil }); err != nil {
		return err
	}
	slots := first.with(stale)
	if slots == (slotSet{}) {
		return nil
	}
	// Floors may rise meanwhile, but a slot that starts to arrive again ends the purge.
	stillStale := func(now *table) error {
		for slot, s := range first.slots {
			if s.tenure == stale && now.slots[slot] != s {
				return errOvertaken
			}
		}
		return nil
	}
	err := r.sweep(ctx, &slots, func(ops []*pb.RequestOp) error {
		for {
			var now *table
			if err := r.look(brief, 0, func(v view) error { now = v.table; return stillStale(now) }); err != nil {
				return err
			}
			_, err := r.write([]*pb.Compare{unchanged(tableKey, now.rev)}, slices.Insert(ops, 0, put(choreKey, nil))...)
			if !errors.Is(err, errOvertaken) {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	_, err = r.editTable(ctx, func(v view, e *tableEdit) error {
		for slot, s := range first.slots {
			if s.tenure == stale {
				e.slots[slot].tenure = elsewhere
			}
		}
		return stillStale(v.table)
	})
	return err
}

// sweep hands write the deletions of all entries of some slots, which nobody is writing to.
func (r *replica) sweep(ctx context.Context, slots *slotSet, write func([]*pb.RequestOp) error) error {
	return r.walkKeys(ctx, func(keys []*mvccpb.KeyValue) error {
		var ops []*pb.RequestOp
		for _, found := range keys {
			if key, ok := decodeKey(found.Key); ok && slots.has(key.Slot()) {
				ops = append(ops, remove(found.Key))
			}
		}
		for some := range slices.Chunk(ops, choreOps) {
			if err := write(some); err != nil {
				return err
			}
		}
		return nil
	})
}

// walkKeys visits the keys of all entries, a page at a time, each at the revision of its own time.
func (r *replica) walkKeys(ctx context.Context, visit func([]*mvccpb.KeyValue) error) error {
	for rest := allEntries; ; {
		done, err := r.takeScanTurn(ctx)
		if err != nil {
			return err
		}
		var keys []*mvccpb.KeyValue
		err = r.look(lengthy, 0, func(v view) error {
			for found, err := range v.walk(rest, false) {
				if keys = append(keys, found); err != nil || len(keys) == maxPageEntries {
					return err
				}
			}
			return nil
		})
		done()
		if err == nil {
			err = visit(keys)
		}
		if err != nil || len(keys) < maxPageEntries {
			return err
		}
		rest.start = append(slices.Clone(keys[len(keys)-1].Key), 0)
	}
}
