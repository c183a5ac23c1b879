package shards

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/store/refstore"
)

func (r *replica) serveReceive(ctx context.Context, in []byte, _ *response) error {
	t, err := decodeTransfer(in)
	if err != nil {
		return err
	}
	return r.receive(ctx, t)
}

// receive starts a move to this shard, unless one is under way.
func (r *replica) receive(ctx context.Context, t transfer) error {
	defer r.wakeChores()
	_, err := r.editTable(ctx, func(v view, e *tableEdit) error {
		if rev, err := v.modified(moveKey); rev != 0 || err != nil {
			return err
		}
		for slot, generation := range t.Slots {
			s := e.slots[slot]
			if s.tenure == owned || s.generation > generation || s.tenure == frozen && s.generation == generation {
				return errSlotsGone
			}
			e.slots[slot] = slotState{tenure: arriving, generation: generation, peer: t.From}
		}
		e.conditions = []*pb.Compare{unchanged(moveKey, 0)}
		e.ops = []*pb.RequestOp{(&move{transfer: t, Phase: phaseClear}).put()}
		return nil
	})
	return err
}

// currentMove returns the move that is bringing slots here, if there is one.
func (r *replica) currentMove() (m *move, err error) {
	err = r.look(brief, 0, func(v view) error {
		stored, rev, err := v.get(moveKey)
		if rev != 0 {
			if m, err = decodeMove(stored); err == nil {
				m.stored = rev
			}
		}
		return err
	})
	return m, err
}

// advanceMove takes one step of the shard's move, and reports whether there was one.
func (r *replica) advanceMove(ctx context.Context) (bool, error) {
	m, err := r.currentMove()
	if m == nil || err != nil {
		return false, err
	}
	switch source := r.client.shard(m.From); m.Phase {
	case phaseClear:
		err = r.clear(ctx, m, source)
	case phaseCopy:
		err = r.copyPage(ctx, m, source)
	case phaseFollow:
		err = r.follow(ctx, m, source)
	case phaseFlip:
		err = r.flip(ctx, m, source)
	case phaseRelease:
		err = r.conclude(ctx, m, (*tableEdit).dropMove)
	default:
		err = errNewerFormat
	}
	switch {
	case errors.Is(err, errCompacted):
		// The slots may be frozen by now, so the move starts over rather than give up.
		m.Phase = phaseClear
		err = r.record(m)
	case errors.Is(err, errSlotsGone):
		err = r.conclude(ctx, m, (*tableEdit).dropMove)
	}
	return true, err
}

func (r *replica) clear(ctx context.Context, m *move, source *shard) error {
	slots := m.set()
	err := r.sweep(ctx, &slots, func(ops []*pb.RequestOp) error { return r.record(m, ops...) })
	if err != nil {
		return err
	}
	now, err := source.report(ctx)
	if err != nil {
		return err
	}
	if !m.possible(now.table) {
		return errSlotsGone
	}
	m.Phase, m.Rev, m.Next = phaseCopy, now.rev, allEntries.start
	return r.record(m)
}

func (r *replica) copyPage(ctx context.Context, m *move, source *shard) error {
	req := scanRequest{span: span{m.Next, allEntries.end}, rev: m.Rev, slots: m.set(), limit: maxPageEntries}
	p, err := source.page(ctx, methodScan, req.encode())
	if err != nil {
		return err
	}
	return r.store(m, p.entries, func() {
		m.Next = p.next
		if !p.more() {
			m.Phase = phaseFollow
		}
	})
}

// follow replays one page of the source's log, and turns to the flip once that was the last and short.
func (r *replica) follow(ctx context.Context, m *move, source *shard) error {
	req := scanRequest{span: allEntries, since: m.Rev, slots: m.set()}
	p, err := source.page(ctx, methodFollow, req.encode())
	if err != nil {
		return err
	}
	return r.store(m, latest(p.entries), func() {
		m.Rev = p.rev
		if !p.behind && len(p.entries) < pageEntries {
			m.Phase = phaseFlip
		}
	})
}

func (r *replica) flip(ctx context.Context, m *move, source *shard) error {
	began := time.Now()
	last, err := source.askForReport(ctx, methodFreeze, m.transfer.encode())
	for err == nil && m.Rev < last.rev {
		err = r.follow(ctx, m, source)
	}
	if err != nil {
		return err
	}
	m.Phase = phaseRelease
	err = r.conclude(ctx, m, func(e *tableEdit) {
		e.ops = []*pb.RequestOp{put(choreKey, nil), m.put()}
		for slot, generation := range m.Slots {
			e.slots[slot] = slotState{tenure: owned, generation: generation + 1, watermark: last.table.slots[slot].watermark}
		}
	})
	if err == nil {
		slotsMoved.Add(float64(len(m.Slots)))
		movePauseSeconds.Observe(time.Since(began).Seconds())
		r.log.Info("took over slots", "from", m.From, "slots", len(m.Slots), "pause", time.Since(began))
	}
	return err
}

// conclude edits the table as a write of the move.
func (r *replica) conclude(ctx context.Context, m *move, edit func(*tableEdit)) error {
	_, err := r.editTable(ctx, func(v view, e *tableEdit) error {
		rev, err := v.modified(moveKey)
		if err == nil && rev != m.stored {
			return errOvertaken
		}
		e.conditions = []*pb.Compare{unchanged(moveKey, rev)}
		edit(e)
		return err
	})
	return err
}

// store writes copies of entries, with the versions that they had, and then the progress made.
func (r *replica) store(m *move, entries []refstore.Entry, progress func()) error {
	var ops []*pb.RequestOp
	size := 0
	for _, e := range entries {
		if size >= commitBytes || len(ops) == choreOps {
			if err := r.record(m, ops...); err != nil {
				return err
			}
			ops, size = nil, 0
		}
		key := encodeKey(e.Key)
		size += len(key) + len(e.Value)
		if e.Version == refstore.Absent {
			ops = append(ops, remove(key))
		} else {
			ops = append(ops, put(key, encodeValue(key, e.Version, e.Value)))
		}
	}
	progress()
	return r.record(m, ops...)
}

// record stores the move, and applies ops with it.
func (r *replica) record(m *move, ops ...*pb.RequestOp) error {
	ops = append([]*pb.RequestOp{put(choreKey, nil), m.put()}, ops...)
	rev, err := r.write([]*pb.Compare{unchanged(moveKey, m.stored)}, ops...)
	if err == nil {
		m.stored = rev
	}
	return err
}
