package backup

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// These bound the finished backups and the checkpoints that a backup takes from (I7).
	maxBackups, maxCheckpoints = 4, 8
	// Slices under smallBytes may be copied again, to keep a store tidy. That is so for a line whose last maxSmallSlices
	// are all small, and for a small line in a large bundle of which under a sparseRatio-th is still in use.
	maxSmallSlices = 16
	sparseRatio    = 4
)

var smallBytes = limit.Of[int64](1<<20, 1<<10)

// earlier is what a backup can take over from the latest one, and from any that were interrupted.
type earlier struct {
	// backups and checkpoints are the ids that the store had when the run began. It has opened some of them.
	backups, checkpoints []string
	opened               int
	cursors              []*cursor
	// pages holds the files of the latest backup's parts, by their digests.
	pages map[string]file
	log   map[string]logPiece
	lfs   map[string]savedFile
	// mayTidy lets the run pass over what the store has, and hasTidied says that it has.
	mayTidy, hasTidied bool
}

// cursor goes through the refs of one backup, in step with the new one.
type cursor struct {
	next func() (savedRef, error, bool)
	stop func()
	// waiting has been read, and is beyond the refs that were asked for.
	waiting *savedRef
}

// openEarlier finds what the store has already.
func (b *run) openEarlier(ctx context.Context) error {
	lasting, err := listLasting(ctx, b.Store)
	if err != nil {
		return err
	}
	b.earlier.pages, b.earlier.log, b.earlier.lfs = map[string]file{}, map[string]logPiece{}, map[string]savedFile{}
	backups, err := withFallbacks(ctx, b.Store, b.earlier.backups)
	for _, id := range backups[:min(len(backups), maxBackups)] {
		if err == nil {
			err = b.tolerate(b.takeFrom(ctx, backupsDir, id, lasting))
		}
	}
	for _, id := range slices.Backward(b.earlier.checkpoints) {
		if err == nil && b.earlier.opened <= maxCheckpoints {
			err = b.tolerate(b.takeFrom(ctx, partialDir, id, lasting))
		}
	}
	return err
}

// tolerate makes a warning of damage to an earlier backup, since this one can do without.
func (b *run) tolerate(err error) error {
	if isDamage(err) {
		b.Warn(fmt.Sprintf("copying again what an earlier backup had: %v", err))
		return nil
	}
	return err
}

func (b *run) takeFrom(ctx context.Context, dir, id string, lasting map[string]int64) error {
	s, err := open(ctx, b.Store, dir, id)
	if err != nil || len(s.Parts) == 0 || s.isCutShort {
		return err
	}
	b.earlier.opened++
	if dir == backupsDir {
		b.TotalRefs.Store(s.Refs)
		b.TotalBytes.Store(s.Bytes)
	}
	for name, f := range s.files {
		if lasting[name] == f.Size {
			f.Used = max(f.Used, b.writer.files[name].Used)
			b.writer.files[name] = f
		}
	}
	for _, pages := range s.Parts {
		for _, name := range pages {
			if f, lasts := b.writer.file(name); lasts && dir == backupsDir { // A checkpoint's pages are soon deleted.
				b.earlier.pages[f.SHA256] = f
			}
		}
	}
	if err := b.takeSlices(ctx, s); err != nil {
		return err
	}
	for piece, err := range entries[logPiece](ctx, s, partLog) {
		if err != nil {
			return err
		}
		if piece.ID != "" && b.reusable(piece.Spans, true) {
			b.earlier.log[piece.ID] = piece
		}
	}
	for f, err := range entries[savedFile](ctx, s, partLFS) {
		if err != nil {
			return err
		}
		if b.reusable(f.Spans, f.Size < smallBytes) {
			b.earlier.lfs[f.OID] = f
		}
	}
	return checkPresent(s.files, lasting)
}

// takeSlices takes none that the repository does not vouch for. Disks that were put back give out the same positions again,
// and even the same commit may then need other lines.
func (b *run) takeSlices(ctx context.Context, s *snapshot) error {
	if s.Checkpoint == 0 || !s.rememberedBy(b.subject) {
		return nil
	}
	refs := &cursor{}
	refs.next, refs.stop = iter.Pull2(entries[savedRef](ctx, s, partRefs))
	b.earlier.cursors = append(b.earlier.cursors, refs)
	return visit(entries[savedLine](ctx, s, partLines), func(l savedLine) { b.offer(b.shared, l.Line, l.Slices) })
}

// recall offers the earlier slices of the refs up to a name.
func (b *run) recall(upTo string) error {
	for _, c := range b.earlier.cursors {
		for {
			if c.waiting == nil {
				ref, err, more := c.next()
				if err != nil || !more {
					if err := b.tolerate(err); err != nil {
						return err
					}
					break
				}
				c.waiting = &ref
			}
			if c.waiting.Line.Ref > upTo {
				break
			}
			b.offer(b.private, c.waiting.Line, c.waiting.Slices)
			c.waiting = nil
		}
	}
	return nil
}

// offer keeps the usable ones of some earlier slices, unless others of that line go further.
func (b *run) offer(to holdings, l transfer.Line, saved []savedSlice) {
	tidy := sizeOf(saved) < smallBytes
	if i := slices.IndexFunc(saved, func(s savedSlice) bool { return !b.reusable(s.Spans, tidy) }); i >= 0 {
		saved = saved[:i]
	}
	large := len(saved)
	for large > 0 && saved[large-1].Size < smallBytes {
		large--
	}
	if len(saved)-large >= maxSmallSlices && b.earlier.tidies() {
		saved = saved[:large]
	}
	offered, had := &holding{ref: l.Ref, slices: saved}, to[l.ID]
	if had == nil || offered.last().Last > had.last().Last {
		to[l.ID] = offered
	}
}

// reusable reports whether the files of some spans are there. To be tidy, they must also be well used, or a few
// small refs would keep a prune from deleting any bundle.
func (b *run) reusable(spans []span, tidy bool) bool {
	return !slices.ContainsFunc(spans, func(s span) bool {
		f, stored := b.writer.file(s.File)
		sparse := f.Size >= smallBytes && f.Used < f.Size/sparseRatio
		return !stored || tidy && sparse && b.earlier.tidies()
	})
}

// tidies reports whether something untidy is to be passed over, and notes that.
func (e *earlier) tidies() bool {
	e.hasTidied = e.mayTidy
	return e.mayTidy
}
