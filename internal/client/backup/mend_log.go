package backup

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/reflog"
)

// A pack of the ref log gets a new id whenever it is merged, refilled or restored. So a backup that lacks the id of a
// lost pack may still have most of its entries: in other pieces, or in the refs' own log tails.

// mendLog adds to the archives of some lost packs all that the backup has for their slots. Readers drop the repeats.
// The backup then has nothing more of those packs, and they may be given up.
func (m *mending) mendLog(ctx context.Context, lost []transfer.Loss) error {
	slots, listed := map[cluster.Slot]bool{}, map[string]bool{}
	for _, loss := range lost {
		slots[loss.Slot] = true
		for _, id := range loss.Beside {
			listed[id] = true
		}
	}
	send := func(rows []byte) error { return m.sendRows(ctx, rows, slots) }

	ends, err := m.from.findLogEnds(ctx)
	if err != nil {
		return err
	}
	var tails []byte
	for ref, err := range entries[savedRef](ctx, m.from, partRefs) {
		if err == nil && len(tails) >= logBatchBytes {
			err, tails = send(tails), nil
		}
		if err != nil {
			return err
		}
		ends.note(ref.Ref)
		if len(ref.LogTail) > 0 {
			tails = append(tails, reflog.Row(ref.Line.Ref, ref.LogTail)...)
		}
	}
	if err := send(tails); err != nil {
		return err
	}
	if err := m.from.readLog(ctx, ends, listed, send); err != nil {
		return err
	}
	for _, loss := range lost {
		m.done.Exhausted = append(m.done.Exhausted, loss.Pack)
	}
	return nil
}

// sendRows sends the rows that belong to some slots.
func (m *mending) sendRows(ctx context.Context, rows []byte, slots map[cluster.Slot]bool) error {
	bySlot, err := reflog.BySlot(m.subject.Repo, rows)
	request := transfer.For[[]byte]{Repo: m.subject.Repo}
	for slot := range slots {
		request.Body = append(request.Body, bySlot[slot]...)
	}
	if err == nil && len(request.Body) > 0 {
		_, err = call(ctx, m.Job, transfer.MendLog, request)
	}
	return err
}
