package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/cenkalti/backoff/v5"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/line"
)

// holding is the slices that the store has of one line.
type holding struct {
	ref    string
	slices []savedSlice
	// spare follow those, and go beyond what the line was last known to lend.
	spare []savedSlice
	// checked is set while the last of slices is known to be the cluster's, and relied once any has been.
	checked, relied bool
	// counted is how many of its bytes the job's progress has.
	counted int64
}

type holdings map[line.ID]*holding

func (h *holding) last() transfer.Slice { return endOf(h.slices) }

func endOf(saved []savedSlice) (last transfer.Slice) {
	if len(saved) > 0 {
		last = saved[len(saved)-1].Slice
	}
	return last
}

// of returns the holding of a line, with the slices that lie within it.
func (all holdings) of(l transfer.Line) *holding {
	h := all[l.ID]
	if h == nil {
		h = &holding{ref: l.Ref}
		all[l.ID] = h
	}
	for h.last().Last > l.Length {
		last := len(h.slices) - 1
		h.slices, h.spare = slices.Clip(h.slices[:last]), slices.Concat(h.slices[last:], h.spare)
	}
	for len(h.spare) > 0 && h.spare[0].Last <= l.Length {
		h.slices, h.spare, h.checked = append(h.slices, h.spare[0]), h.spare[1:], false
	}
	return h
}

// endAround returns the end of the slice that has a position, or zero. The holding may be nil.
func (h *holding) endAround(at line.Position) line.Position {
	if h != nil {
		for _, slice := range slices.Concat(h.slices, h.spare) {
			if slice.Last >= at {
				return slice.Last
			}
		}
	}
	return 0
}

// have reports whether the store has all of a line.
func (all holdings) have(l transfer.Line) bool {
	if l.Length == 0 {
		return true
	}
	h := all.of(l)
	return h.checked && h.last().Last == l.Length
}

// lends reports whether the backup has all that a base borrows, and all that this needs in turn.
func (b *run) lends(base transfer.Base) bool { return b.closed[base.ID].Length >= base.Position }

func (b *run) lendsAll(bases []transfer.Base) bool {
	return !slices.ContainsFunc(bases, func(base transfer.Base) bool { return !b.lends(base) })
}

// saveBases saves the lines that some bases are on, and their bases in turn, but for any that have gone or are lost. Ranks fall
// at each step, so it ends. Unless it is to save exactly what is borrowed, it takes all that a ref's line has, which others may borrow.
func (b *run) saveBases(ctx context.Context, bases []transfer.Base, exactly bool) error {
	lacking := map[line.ID]transfer.Borrowing{}
	for _, base := range bases {
		if !b.lends(base) && base.Position > lacking[base.ID].Position {
			saved := cmp.Or(b.shared[base.ID], b.private[base.ID]).endAround(base.Position)
			lacking[base.ID] = transfer.Borrowing{Base: base, Saved: saved, Exactly: exactly}
		}
	}
	for asked := range slices.Chunk(slices.Collect(maps.Values(lacking)), transfer.MaxItems) {
		lines, err := call(ctx, b.Job, transfer.ReadLines, transfer.For[[]transfer.Borrowing]{Repo: b.subject.Repo, Body: asked})
		if err == nil {
			err = b.saveShared(ctx, lines, exactly)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// saveSoundBases saves, of each line, the longest of some bases that is sound. A prefix of a sound base is sound, so it bisects.
func (b *run) saveSoundBases(ctx context.Context, bases []transfer.Base) (err error) {
	byLine := map[line.ID][]transfer.Base{}
	for _, base := range bases {
		if !b.lends(base) {
			byLine[base.ID] = append(byLine[base.ID], base)
		}
	}
	for _, bases := range byLine {
		slices.SortFunc(bases, func(a, b transfer.Base) int { return cmp.Compare(a.Position, b.Position) })
		bases = slices.CompactFunc(bases, func(a, b transfer.Base) bool { return a.Position == b.Position })
		sort.Search(len(bases), func(i int) bool {
			if err == nil {
				err = b.saveBases(ctx, bases[i:i+1], true)
			}
			return !b.lends(bases[i])
		})
	}
	return err
}

func (b *run) saveShared(ctx context.Context, lines []transfer.Line, exactly bool) error {
	var bases []transfer.Base
	for _, l := range lines {
		bases = append(bases, l.Bases...)
	}
	if err := b.saveBases(ctx, bases, exactly); err != nil {
		return err
	}
	for _, l := range lines {
		if h := b.private[l.ID]; h != nil && b.shared[l.ID] == nil {
			b.shared[l.ID] = &holding{ref: h.ref, slices: slices.Clip(h.slices)}
		}
	}
	lines = slices.DeleteFunc(lines, func(l transfer.Line) bool { return b.lends(l.AsBase()) })
	if err := b.copyLines(ctx, b.shared, lines); err != nil {
		return err
	}
	for _, l := range lines {
		if b.shared.have(l) && b.lendsAll(l.Bases) {
			b.closed[l.ID] = l
		}
	}
	return nil
}

// copyLines copies what the store lacks of some lines, until it has each, or the line has gone or is lost.
func (b *run) copyLines(ctx context.Context, into holdings, lines []transfer.Line) error {
	gone := map[line.ID]bool{}
	for {
		var wants []transfer.Want
		err := retry(ctx, func() error {
			wants = nil
			for _, l := range lines {
				if !gone[l.ID] && !into.have(l) {
					h := into.of(l)
					wants = append(wants, transfer.Want{Line: l, After: h.last().Last, Root: h.last().Root})
				}
			}
			return b.copySlices(ctx, into, wants, gone)
		})
		if err != nil || len(wants) == 0 {
			return err
		}
	}
}

// copySlices copies the next slice of each line that is wanted, in one call.
func (b *run) copySlices(ctx context.Context, into holdings, wants []transfer.Want, gone map[line.ID]bool) error {
	if len(wants) == 0 {
		return nil
	}
	request := message(transfer.For[[]transfer.Want]{Repo: b.subject.Repo, Body: wants})
	return b.send(ctx, transfer.ReadSlices, request, func(answer *transfer.Reader) error {
		for _, want := range wants {
			spans, outcome, err := b.receive(answer)
			if outcome.Lasting {
				if gone[want.Line.ID] = true; answer.HasEnded() {
					return nil
				}
				continue
			}
			if err == nil && !outcome.Gone {
				err = b.note(ctx, into.of(want.Line), want.Line, outcome, spans)
			}
			if err != nil {
				return err
			}
			gone[want.Line.ID] = outcome.Gone
		}
		return nil
	})
}

// receive stores a run of chunks, and reads the outcome that follows it. It fails if that is a failure.
func (b *run) receive(answer *transfer.Reader) (spans []span, outcome transfer.Outcome, err error) {
	err = answer.Chunks(b.writer)
	spans = b.writer.endRun()
	if err == nil {
		err = answer.Message(&outcome)
	}
	if outcome.Failure != "" {
		err = errors.New(outcome.Failure)
	}
	return spans, outcome, err
}

// note takes in what became of a want whose line is still there.
func (b *run) note(ctx context.Context, h *holding, l transfer.Line, outcome transfer.Outcome, spans []span) error {
	switch {
	case outcome.Differs && h.relied:
		return backoff.Permanent(fmt.Errorf("%w, and the history of %s was changed", errUndone, l.Ref))
	case outcome.Differs:
		h.slices, h.spare = nil, nil
		return nil
	}
	if outcome.Slice != nil {
		h.slices, h.spare = append(h.slices, savedSlice{*outcome.Slice, spans}), nil
		b.Copied.Add(outcome.Slice.Size)
	}
	b.check(h)
	return backoff.Permanent(b.checkpointIfDue(ctx))
}

// check notes that a holding's slices are the cluster's.
func (b *run) check(h *holding) {
	size := sizeOf(h.slices)
	b.Bytes.Add(size - h.counted)
	h.checked, h.relied, h.counted = true, true, size
}
