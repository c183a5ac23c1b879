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
	// maxCheckpoints bounds those that a backup takes from (I7).
	maxCheckpoints = 8
	// Slices under smallBytes may be copied again, to keep a store tidy. That is so for a line whose last maxSmallSlices
	// are all small, and for a small line in a large bundle of which under a sparseRatio-th is still in use.
	maxSmallSlices = 16
	sparseRatio    = 4
)

var smallBytes = limit.Of[int64](1<<20, 1<<10)

// earlier is what a backup can take over from the latest one, and from any that were interrupted.
type earlier struct {
	// ids are those of all the store's backups and checkpoints.
	ids, checkpoints []string
	cursors          []*cursor
	// pages holds the files of the latest backup's parts, by their digests.
	pages map[string]file
	log   map[string]logPiece
	lfs   map[string]savedFile
}

// cursor goes through the refs of one backup, in step with the new one.
type cursor struct {
	next func() (savedRef, error, bool)
	stop func()
	// waiting has been read, and is beyond the refs that were asked for.
	waiting *savedRef
	doubted bool
}

// checkSuccession refuses a store unless its latest backup is of this repository, or is the one from which it was
// restored. A name proves nothing. Restores take the latest backup and prunes keep it, so a stranger's would displace the real ones.
func (b *run) checkSuccession(ctx context.Context) error {
	ids, err := listManifests(ctx, b.Store, backupsDir)
	if err != nil {
		return err
	}
	for _, id := range slices.Backward(ids) {
		switch m, err := readManifest(ctx, b.Store, manifestPath(backupsDir, id)); {
		case id == b.subject.RestoredFrom:
			return nil
		case isDamage(err): // The one before it will tell.
		case err != nil, m.Origin == b.subject.Origin:
			return err
		default:
			return fmt.Errorf("the latest backup there, %s, is of another repository, which was called %s, "+
				"and this one was not restored from it; back up to a new place", id, m.Repo)
		}
	}
	return nil
}

// openEarlier finds what the store has already.
func (b *run) openEarlier(ctx context.Context) error {
	if err := b.checkSuccession(ctx); err != nil {
		return err
	}
	backups, err := listManifests(ctx, b.Store, backupsDir)
	if err != nil {
		return err
	}
	checkpoints, err := listManifests(ctx, b.Store, partialDir)
	if err != nil {
		return err
	}
	lasting, err := listLasting(ctx, b.Store)
	if err != nil {
		return err
	}
	b.earlier = earlier{
		ids: slices.Concat(backups, checkpoints), checkpoints: checkpoints,
		pages: map[string]file{}, log: map[string]logPiece{}, lfs: map[string]savedFile{},
	}
	if len(backups) > 0 {
		err = b.tolerate(b.takeFrom(ctx, backupsDir, backups[len(backups)-1], lasting))
	}
	for _, id := range checkpoints[max(0, len(checkpoints)-maxCheckpoints):] {
		if err == nil {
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
	if err != nil {
		return err
	}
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
	refs := &cursor{doubted: b.subject.Doubts(id)}
	refs.next, refs.stop = iter.Pull2(entries[savedRef](ctx, s, partRefs))
	b.earlier.cursors = append(b.earlier.cursors, refs)
	for l, err := range entries[savedLine](ctx, s, partLines) {
		if err != nil {
			return err
		}
		b.offer(b.shared, l.Line, l.Slices, refs.doubted)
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
			b.offer(b.private, c.waiting.Line, c.waiting.Slices, c.doubted)
			c.waiting = nil
		}
	}
	return nil
}

// offer keeps the usable ones of some earlier slices, unless others of that line go further.
func (b *run) offer(to holdings, l transfer.Line, saved []savedSlice, doubted bool) {
	tidy := sizeOf(saved) < smallBytes
	if i := slices.IndexFunc(saved, func(s savedSlice) bool { return !b.reusable(s.Spans, tidy) }); i >= 0 {
		saved = saved[:i]
	}
	large := len(saved)
	for large > 0 && saved[large-1].Size < smallBytes {
		large--
	}
	if len(saved)-large >= maxSmallSlices {
		saved = saved[:large]
	}
	offered, had := &holding{ref: l.Ref, slices: saved, doubted: doubted}, to[l.ID]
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
		return !stored || tidy && sparse
	})
}
