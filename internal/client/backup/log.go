package backup

import (
	"bytes"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/support/limit"
)

// logBatchBytes is how much of the log a restore sends at once. Each batch costs a swap in every slot.
var logBatchBytes = limit.Of(16<<20, 1<<10)

// saveLog saves the entries that have left the refs' own records. It comes after those, as the entries travel.
func (b *run) saveLog(ctx context.Context) error {
	listing := transfer.LogListing{Repo: b.subject.Repo, Has: slices.Collect(maps.Keys(b.earlier.log)), Piecemeal: true}
	for {
		page, err := call(ctx, b.Job, transfer.ReadLog, listing)
		if isEnd := page.Next == "" && page.Within.Archive == ""; err != nil || isEnd {
			return err
		}
		var pieces []logPiece
		for _, read := range page.Pieces {
			if read.Lost {
				if err := b.leaveOut(nameOfPiece(read.ID)); err != nil {
					return err
				}
				read.ID = "" // Its rows only note the gap, and must not pass for its own.
			}
			piece, had := b.earlier.log[read.ID]
			if !had {
				if _, err := b.writer.Write(read.Rows); err != nil {
					return err
				}
				piece = logPiece{read.ID, b.writer.endRun()}
				b.Copied.Add(int64(len(read.Rows)))
			}
			pieces = append(pieces, piece)
			useSpans(b.used, piece.Spans)
		}
		addPage(ctx, b, partLog, pieces)
		if err := b.checkpointIfDue(ctx); err != nil {
			return err
		}
		listing.After, listing.Within = page.Next, page.Within
	}
}

// logEnds says where each ref's log is to end. The log was read after the refs, and may tell of updates that they lack.
// So a restore takes the entries from before the backup began, and any others that come before a saved ref's own log tail.
// The log of a ref that was not saved goes on to its last deletion.
type logEnds struct {
	began time.Time
	// later holds each end that is after began, by the hash of its ref's name.
	later map[uint64]int64
	// gaps holds the end of each gap that the saved log notes.
	gaps map[int64]bool
}

var nameSeed = maphash.MakeSeed()

// findLogEnds goes once through the log. The caller must then note each saved ref.
func (s *snapshot) findLogEnds(ctx context.Context) (logEnds, error) {
	e := logEnds{s.Began, map[uint64]int64{}, map[int64]bool{}}
	return e, s.readPieces(ctx, nil, func(rows []byte) error {
		gaps, err := reflog.Gaps(rows)
		if err != nil {
			return err
		}
		for _, end := range gaps {
			e.gaps[end] = true
		}
		return reflog.Deletions(rows, func(ref string, at time.Time) {
			if !at.Before(e.of(ref)) {
				e.later[maphash.String(nameSeed, ref)] = at.UnixMicro() + 1
			}
		})
	})
}

func (e logEnds) note(ref transfer.Ref) {
	name := maphash.String(nameSeed, ref.Line.Ref)
	delete(e.later, name)
	if from := reflog.Start(ref.LogTail); from.After(e.began) {
		e.later[name] = from.UnixMicro()
	}
}

func (e logEnds) of(ref string) time.Time {
	if end, ok := e.later[maphash.String(nameSeed, ref)]; ok {
		return time.UnixMicro(end)
	}
	return e.began
}

// restoreLog sends all of it again if it is resumed, which readers of the log allow for.
func (r *restore) restoreLog(ctx context.Context) error {
	if r.target.Resumed {
		if err := r.checkLog(ctx, r.target.Repo); err != nil {
			return err
		}
	}
	return r.from.readLog(ctx, r.logEnds, nil, func(rows []byte) error {
		_, err := call(ctx, r.Job, transfer.WriteLog, transfer.For[[]byte]{Repo: r.target.Repo, Body: rows})
		return err
	})
}

// readLog hands over the rows of the log in batches, but for those of some pieces.
func (s *snapshot) readLog(ctx context.Context, ends logEnds, except map[string]bool, take func(rows []byte) error) error {
	return s.readPieces(ctx, except, func(saved []byte) error {
		rows, err := reflog.Until(saved, ends.of)
		if err != nil || len(rows) == 0 {
			return err
		}
		return take(rows)
	})
}

// readPieces is readLog with nothing cut off.
func (s *snapshot) readPieces(ctx context.Context, except map[string]bool, take func(rows []byte) error) error {
	var batch []span
	var size int64
	flush := func() error {
		var saved bytes.Buffer
		if err := copySpans(ctx, s.store, &saved, batch); err != nil {
			return err
		}
		batch, size = nil, 0
		return take(saved.Bytes())
	}
	for piece, err := range entries[logPiece](ctx, s, partLog) {
		if except[piece.ID] {
			continue
		}
		for _, s := range piece.Spans {
			batch, size = append(batch, s), size+s.Size
		}
		if err == nil && size >= int64(logBatchBytes) {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}
