package fetch

import (
	"context"
	"errors"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/packstore"
)

// A search's last steps sweep many lines, and all of them if what is wanted does not exist. So they
// leave an outline of each line, by which later searches pass over it without reading anything.

// maxSweptRecords bounds the refs, and the holds, whose lines are searched as a last resort.
const maxSweptRecords = 2048

// ruledOut reports whether an outline shows that its tip reaches nothing that is missing.
func (s *search) ruledOut(o *history.Outline) bool {
	if o == nil || s.lookups > maxSweptLookups {
		return false
	}
	s.lookups += len(s.missing)
	unsearched := func(base line.Mark) bool { return s.searched[base.Line] < base.Position }
	if slices.ContainsFunc(o.Bases, unsearched) || slices.ContainsFunc(s.missing, o.MayHold) {
		return false
	}
	if o.Shared {
		s.searched[o.Line] = max(s.searched[o.Line], o.Position)
	}
	return true
}

// sweep searches the lines of records, and returns the last failure.
func (s *search) sweep(ctx context.Context, records iter.Seq2[*ledger.Record, error]) (failure error) {
	for record, err := range records {
		if err == nil && record.Line != nil && s.lookups <= maxSweptLookups {
			var o *history.Outline
			if o, err = s.reader.Outline(ctx, record); err == nil && !s.ruledOut(o) {
				err = s.on(ctx, record)
			}
		}
		// A hold may have been reclaimed meanwhile.
		reclaimed := errors.Is(err, packstore.ErrGone) && record != nil && record.Kind == ledger.Former
		if err != nil && !reclaimed {
			failure = err
		}
		if len(s.missing) == 0 || bucketFailed(err) {
			break
		}
	}
	return failure
}

// bucketFailed reports whether an error rules out a sweep of many lines. Each would fail in its turn, and
// the searches that piled up so would swamp the bucket once it was back.
func bucketFailed(err error) bool { return errors.Is(err, packstore.ErrBucket) }

// lines yields the current record of each line that still has one, or the error in reading it.
func (s *search) lines(ctx context.Context, names []line.Name) iter.Seq2[*ledger.Record, error] {
	return func(yield func(*ledger.Record, error) bool) {
		for batch := range slices.Chunk(names, recordsPerRead/2) {
			records, errs := s.reader.Ledger.Lines(ctx, s.Repo.ID, batch)
			for i, record := range records {
				if !errors.Is(errs[i], ledger.ErrNoLine) && !yield(record, errs[i]) {
					return
				}
			}
		}
	}
}

// onSharedLines reads each line's own record, as the copy in its hint may be too old to hold the id.
func (s *search) onSharedLines(ctx context.Context) error {
	copies, failure := s.reader.Ledger.SharedLines(ctx, s.Repo.ID)
	names := make([]line.Name, len(copies))
	for i, hinted := range copies {
		names[i] = hinted.Line.Name
	}
	return errors.Join(failure, s.sweep(ctx, s.lines(ctx, names)))
}

// onListedLines needs no hint, so in a small repository it finds whatever any ref reaches.
func (s *search) onListedLines(ctx context.Context) error {
	if bucketFailed(s.failure) {
		return nil
	}
	failure := s.list(ctx)
	var refs []string
	for tip, ref := range s.listed {
		if len(refs) < maxSweptRecords && !s.ruledOut(s.reader.KnownOutline(line.Name{Ref: ref}, tip)) {
			refs = append(refs, ref)
		}
	}
	return errors.Join(failure, s.sweep(ctx, s.records(ctx, refs)))
}

// inHolds finds a tip that was force-pushed away or deleted since the client was shown it.
func (s *search) inHolds(ctx context.Context) error {
	if bucketFailed(s.failure) {
		return nil
	}
	var names []line.Name
	for held, err := range s.reader.Ledger.HeldLines(ctx, s.Repo.ID, maxSweptRecords) {
		if err != nil {
			return err
		}
		if !s.ruledOut(s.reader.KnownOutline(held.Name, held.Tip)) {
			names = append(names, held.Name)
		}
	}
	return s.sweep(ctx, s.lines(ctx, names))
}
