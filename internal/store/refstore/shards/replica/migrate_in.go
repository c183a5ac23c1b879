package replica

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func (r *replica) serveReceive(ctx context.Context, in []byte, _ *proto.Response) error {
	t, err := proto.DecodeTransfer(in)
	if err != nil {
		return err
	}
	return r.receive(ctx, t)
}

// receive starts a migration to this shard, unless one is under way.
func (r *replica) receive(ctx context.Context, t proto.Transfer) error {
	defer r.wakeTasks()
	_, err := r.editTable(ctx, func(v snapshot, e *tableEdit) error {
		if rev, err := v.modified(proto.MigrationKey); rev != 0 || err != nil {
			return err
		}
		for slot, generation := range t.Slots {
			s := e.slots[slot]
			isHandingOver := s.State == proto.Frozen && s.Generation == generation
			if s.State == proto.Owned || s.Generation > generation || isHandingOver {
				return proto.ErrSlotsGone
			}
			e.slots[slot] = proto.SlotRow{State: proto.Arriving, Generation: generation, Peer: t.From}
		}
		e.conditions = []etcdgroup.Condition{unchanged(proto.MigrationKey, 0)}
		e.ops = []etcdgroup.Op{(&migration{Transfer: t, Phase: phaseClear}).put()}
		return nil
	})
	return err
}

// currentMigration returns the migration that is bringing slots here, if there is one.
func (r *replica) currentMigration() (m *migration, err error) {
	err = r.withSnapshot(brief, 0, func(v snapshot) (err error) { m, err = v.migration(); return err })
	return m, err
}

func (v snapshot) migration() (m *migration, _ error) {
	stored, rev, err := v.get(proto.MigrationKey)
	if rev != 0 {
		if m, err = decodeMigration(stored); err == nil {
			m.stored = rev
		}
	}
	return m, err
}

// advanceMigration takes one step of the shard's migration, and reports whether there was one.
func (r *replica) advanceMigration(ctx context.Context) (bool, error) {
	m, err := r.currentMigration()
	if m == nil || err != nil {
		return false, err
	}
	switch source := (migrationSource{r.pool.Shard(m.From), r}); m.Phase {
	case phaseClear:
		err = r.clear(ctx, m, source)
	case phaseCopy:
		err = r.copyPage(ctx, m, source)
	case phaseFollow:
		err = r.follow(ctx, m, source)
	case phaseFlip:
		err = r.flip(ctx, m, source)
	case phaseRelease:
		err = r.conclude(ctx, m, (*tableEdit).dropMigration)
	default:
		err = proto.ErrNewerFormat
	}
	switch {
	case errors.Is(err, proto.ErrCompacted):
		// The slots may be frozen by now, so the migration starts over rather than give up.
		m.Phase = phaseClear
		err = r.record(m)
	case errors.Is(err, proto.ErrSlotsGone):
		err = r.conclude(ctx, m, (*tableEdit).dropMigration)
	}
	return true, err
}

func (r *replica) clear(ctx context.Context, m *migration, source migrationSource) error {
	slots := m.Set()
	err := r.deleteSlots(ctx, &slots, func(ops []etcdgroup.Op) error { return r.record(m, ops...) })
	if err != nil {
		return err
	}
	now, err := source.report(ctx, proto.MethodReport, nil)
	if err != nil {
		return err
	}
	if !m.Possible(now.Table) {
		return proto.ErrSlotsGone
	}
	m.Phase, m.Rev, m.Next = phaseCopy, now.Rev, proto.AllEntries.Start
	return r.record(m)
}

func (r *replica) copyPage(ctx context.Context, m *migration, source migrationSource) error {
	rest := proto.Span{Start: m.Next, End: proto.AllEntries.End}
	req := proto.ScanRequest{Span: rest, Rev: m.Rev, Slots: m.Set(), Limit: proto.MaxPageEntries}
	p, err := source.page(ctx, proto.MethodScan, req.Encode())
	if err != nil {
		return err
	}
	return r.store(m, p.Entries, func() {
		m.Next = p.Next
		if !p.More() {
			m.Phase = phaseFollow
		}
	})
}

// follow replays one page of the source's log, and turns to the flip once that was the last and short.
func (r *replica) follow(ctx context.Context, m *migration, source migrationSource) error {
	req := proto.ScanRequest{Span: proto.AllEntries, Since: m.Rev, Slots: m.Set()}
	p, err := source.page(ctx, proto.MethodFollow, req.Encode())
	if err != nil {
		return err
	}
	return r.store(m, latest(p.Entries), func() {
		m.Rev = p.Rev
		if !p.Behind && len(p.Entries) < proto.PageEntries {
			m.Phase = phaseFlip
		}
	})
}

func (r *replica) flip(ctx context.Context, m *migration, source migrationSource) error {
	began := time.Now()
	last, err := source.report(ctx, proto.MethodFreeze, m.Transfer.Encode())
	for err == nil && m.Rev < last.Rev {
		err = r.follow(ctx, m, source)
	}
	if err != nil {
		return err
	}
	m.Phase = phaseRelease
	err = r.conclude(ctx, m, func(e *tableEdit) {
		e.ops = []etcdgroup.Op{put(proto.TaskKey, nil), m.put()}
		for slot, generation := range m.Slots {
			watermark := e.slots[slot].Watermark.Max(last.Table.Slots[slot].Watermark) // A recovery may have raised it since.
			e.slots[slot] = proto.SlotRow{State: proto.Owned, Generation: generation + 1, Watermark: watermark}
		}
	})
	if err == nil {
		slotsMigrated.Add(float64(len(m.Slots)))
		migrationPauseSeconds.Observe(time.Since(began).Seconds())
		r.log.Info("took over slots", "from", m.From, "slots", len(m.Slots), "pause", time.Since(began))
	}
	return err
}

// conclude edits the table as a write of the migration.
func (r *replica) conclude(ctx context.Context, m *migration, edit func(*tableEdit)) error {
	_, err := r.editTable(ctx, func(v snapshot, e *tableEdit) error {
		rev, err := v.modified(proto.MigrationKey)
		if err == nil && rev != m.stored {
			return errOvertaken
		}
		e.conditions = []etcdgroup.Condition{unchanged(proto.MigrationKey, rev)}
		edit(e)
		return err
	})
	return err
}

// store writes copies of entries, with the versions that they had, and then the progress made.
func (r *replica) store(m *migration, entries []refstore.Entry, progress func()) error {
	var ops []etcdgroup.Op
	size := 0
	for _, e := range entries {
		if size >= commitBytes || len(ops) == taskOps {
			if err := r.record(m, ops...); err != nil {
				return err
			}
			ops, size = nil, 0
		}
		key := proto.EncodeKey(e.Key)
		size += len(key) + len(e.Value)
		if e.Version == refstore.Absent {
			ops = append(ops, remove(key))
		} else {
			ops = append(ops, put(key, proto.EncodeValue(key, e.Version, e.Value)))
		}
	}
	progress()
	return r.record(m, ops...)
}

// record stores the migration, and applies ops with it.
func (r *replica) record(m *migration, ops ...etcdgroup.Op) error {
	ops = append([]etcdgroup.Op{put(proto.TaskKey, nil), m.put()}, ops...)
	rev, err := r.write([]etcdgroup.Condition{unchanged(proto.MigrationKey, m.stored)}, ops...)
	if err == nil {
		m.stored = rev
	}
	return err
}
