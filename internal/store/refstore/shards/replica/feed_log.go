package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/panics"
)

// pass offers the consumer the log as far as it now goes, and then word of any changes that it has missed.
func (f *feeder) pass(ctx context.Context) error {
	var end int64
	err := f.withSnapshot(brief, 0, func(v snapshot) error {
		end = v.rev
		if f.at.rev == 0 {
			return f.load(v)
		}
		return nil
	})
	for err == nil && f.at.rev < end {
		if f.backlog.IsFull() {
			return nil
		}
		err = f.offerLog(ctx)
	}
	if errors.Is(err, etcdgroup.ErrCompacted) {
		next := cursor{rev: end}
		next.missAll()
		f.advance(next, false)
		err = nil
	}
	if err == nil && f.at.untold {
		err = f.offerMissed(ctx)
	}
	return err
}

// offer advances the cursor if the consumer takes a batch.
func (f *feeder) offer(ctx context.Context, b refstore.Batch, next cursor) error {
	hasNews := len(b.Changes)+len(b.Missed) > 0
	if hasNews {
		b.Backlog = f.backlog
		f.feed.working.Store(!f.refused)
		err := panics.Guard(func() error { return f.feed.Take(ctx, b) })
		f.feed.working.Store(false)
		f.refused = err != nil
		if err != nil {
			return errors.New(err.Error()) // It may be another shard's, and must not pass for this one's.
		}
	}
	f.advance(next, hasNews)
	return nil
}

// offerLog passes the next swaps in the log, or else one handover.
func (f *feeder) offerLog(ctx context.Context) error {
	var batch refstore.Batch
	var h *handover
	next, size := f.at, 0
	err := f.withSnapshot(lengthy, 0, func(v snapshot) (err error) {
		batch.Policy = v.table.Highest.Policy
		next.rev, err = f.readLog(v, f.at.rev, func(c change) (err error) {
			switch full := size >= proto.PageBytes || h != nil; {
			case full && c.number == 0:
				return errEnough
			case bytes.Equal(c.key, proto.TableKey):
				// What came before does not wait with it, or two shards that had traded slots could wait for each other.
				if h, err = f.handoverAt(v.at(c.rev)); h != nil && c.rev > f.at.rev+1 {
					h, err = nil, errEnough
				}
			case !c.task && c.isRecord():
				var swapped refstore.Change
				swapped.Before, swapped.Entry, err = v.states(c, 0)
				batch.Changes, size = append(batch.Changes, swapped), size+len(c.key)+len(c.value)+len(swapped.Before.Value)
			}
			return err
		})
		return err
	})
	if err == nil && h != nil {
		err = f.takeOver(ctx, h, &next)
	}
	if err != nil {
		return err
	}
	return f.offer(ctx, batch, next)
}

// handover is a revision at which slots came or went. It has no swaps.
type handover struct {
	before, after *proto.Table
	// migration is the one that brought them, if any did.
	migration *migration
}

// handoverAt is for a revision that wrote the table. It returns nil if that only seeded it, or raised watermarks.
func (r *replica) handoverAt(v snapshot) (*handover, error) {
	before, err := r.tableAt(v.at(v.rev - 1))
	if errors.Is(err, errUnseeded) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	after, err := r.tableAt(v)
	if err != nil || after.SameSlots(before) && after.RecoveryEpoch == before.RecoveryEpoch {
		return nil, err
	}
	h := &handover{before: before, after: after}
	stored, written, err := v.get(proto.MigrationKey)
	if written == v.rev {
		h.migration, err = decodeMigration(stored)
	}
	return h, err
}

// takeOver moves a cursor past a handover. A slot that has migrated here is as whole as the consumer had it at the source.
// Any other that has come is a recovery's, and so is not.
func (f *feeder) takeOver(ctx context.Context, h *handover, c *cursor) error {
	wholeThere, err := f.awaitSource(ctx, h.migration)
	if err != nil {
		return err
	}
	if h.after.RecoveryEpoch != h.before.RecoveryEpoch {
		c.missAll()
	}
	for slot := range cluster.Slot(cluster.Slots) {
		switch came := h.after.Owned.Has(slot) && !h.after.Slots[slot].Same(h.before.Slots[slot]); {
		case came && wholeThere.Has(slot):
			c.whole.Add(slot)
		case came:
			c.whole.Remove(slot)
			c.untold = true
		}
	}
	return nil
}

// awaitSource returns the slots that the consumer had whole at a migration's source, once it has passed their last change there.
func (f *feeder) awaitSource(ctx context.Context, m *migration) (whole cluster.SlotSet, _ error) {
	if m == nil {
		return whole, nil
	}
	state := f.pool.Catalog.State()
	if _, exists := state.Shards[m.From]; !exists && m.From <= state.LastShard {
		return whole, nil // It has been retired.
	}
	req := proto.FeedRequest{Consumer: f.feed.Name, Rev: m.Rev}
	p, err := f.pool.Shard(m.From).Page(ctx, proto.MethodAwaitFeed, message.Encode(req.Fields))
	if err != nil {
		return whole, err
	}
	if p.Behind {
		return whole, fmt.Errorf("slots have come from shard %d, where it is behind", m.From)
	}
	return p.Slots, nil
}

// offerMissed names the slots that the shard has at the cursor, and that are not whole.
func (f *feeder) offerMissed(ctx context.Context) error {
	var batch refstore.Batch
	next := f.at
	next.untold = false
	err := f.withSnapshot(brief, f.at.rev, func(v snapshot) error {
		missed := v.table.Owned.Without(f.at.whole)
		batch.Missed, batch.Policy = slices.Collect(missed.All), v.table.Highest.Policy
		next.whole.AddAll(&missed)
		return nil
	})
	if err != nil {
		return err
	}
	return f.offer(ctx, batch, next)
}
