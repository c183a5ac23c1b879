package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// A line and a position name one root for ever, so a slice can stand in for the positions of a lost pack, and no
// borrower has to change. Each slice is one swap, so an interruption costs at most that one.

// Loss is a record that has lost packs: a line, a file in Git LFS, or one pack of the ref log.
type Loss struct {
	Line   line.Name
	Length line.Position
	// Gaps are the line's runs of lost packs. Former says that its ref has left it.
	Gaps   []Gap
	Former bool

	File lfs.Pointer

	// Piece is the id of a LogPiece, whose archive is in Slot. Pack is its name, and Beside are the ids of all that archive's pieces.
	Piece  string
	Slot   cluster.Slot
	Pack   string
	Beside []string
}

// Gap is the positions after After, up to Last.
type Gap struct{ After, Last line.Position }

// LossListing asks for the losses among the next records of a kind, after a name.
type LossListing struct {
	Repo  cluster.RepoID
	Kind  refstore.Kind
	After string
}

// LossPage answers a LossListing. Next is empty at the end.
type LossPage struct {
	Losses []Loss
	Next   string
}

// Patch is what a backup has for a Loss. The Size bytes that go with it are its Slices, the file, or the piece's rows.
type Patch struct {
	Loss
	Size   int64
	Slices []LinkedSlice
}

// LinkedSlice is a Slice, and the root at its After.
type LinkedSlice struct {
	Slice
	Follows object.ID
	// Doubted says that the repository does not remember the backup, which may have other commits at the same positions.
	Doubted bool
	// Unproven says that the backup may have taken the slice from one that was doubted. Either kind is verified before it is used.
	Unproven bool
}

// Patched answers WritePatches.
type Patched struct{ Unfit []Unfit }

// Unfit says why some slices for a ref's history were left out. Partly is set if others were used.
type Unfit struct {
	Ref, Reason string
	Partly      bool
}

func (s *Service) listLosses(ctx context.Context, asked LossListing) (page LossPage, _ error) {
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return page, err
	}
	for r, err := range s.Store.RefDB.Page(ctx, asked.Repo, asked.Kind, asked.After, recordsPerPage) {
		if err != nil {
			return page, err
		}
		page.Next = r.Key.Name
		if r.Line != nil && r.Line.Intact(r.Line.Visible()) != nil {
			page.Losses = append(page.Losses, lossesOf(r)...)
		}
	}
	return page, nil
}

func lossesOf(r *refdb.Record) (losses []Loss) {
	switch r.Kind {
	case refdb.LFSFile:
		return []Loss{{File: r.Pointer()}}
	case refdb.Archive:
		var pieces []string
		for _, k := range r.Line.Packs {
			pieces = append(pieces, pieceID(k.Location))
		}
		for i, k := range r.Line.Packs {
			if k.Lost {
				losses = append(losses, Loss{Piece: pieces[i], Slot: k.Name.Slot, Pack: k.Name.String(), Beside: pieces})
			}
		}
		return losses
	default:
		return []Loss{{Line: r.Line.Name, Length: r.Line.Len(), Gaps: gapsOf(r.Line), Former: !r.Exists()}}
	}
}

func gapsOf(l *line.Line) (gaps []Gap) {
	for i, k := range l.Packs {
		switch {
		case !k.Lost:
		case i > 0 && l.Packs[i-1].Lost:
			gaps[len(gaps)-1].Last = k.Last
		default:
			gaps = append(gaps, Gap{k.After, k.Last})
		}
	}
	return gaps
}

func (p Patch) size() int64 { return p.Size }

func (p Patch) check() error {
	rest := p.Size
	for _, slice := range p.Slices {
		if slice.Size <= 0 || slice.Size > rest {
			return refusef("the slices of %.100q do not have the size that is given", p.Line.Ref)
		}
		rest -= slice.Size
	}
	isTooLarge := p.Piece != "" && p.Size > maxMessageBytes
	if p.Size <= 0 || isTooLarge {
		return refusef("a patch cannot have %d bytes", p.Size)
	}
	return nil
}

func (s *Service) writePatches(ctx context.Context, in *Reader, out *Writer) error {
	var mu sync.Mutex
	var done Patched
	return writeAll(ctx, in, out, &done, s.served, func(ctx context.Context, repo *cluster.Repo, p Patch, data io.Reader) error {
		switch {
		case p.File.Valid():
			return s.patchFile(ctx, repo.ID, p.File, data)
		case p.Piece != "":
			return s.patchLog(ctx, repo.ID, p.Loss, data)
		}
		unfit, err := s.patchSlices(ctx, repo, p, data)
		if unfit.Reason != "" {
			mu.Lock()
			defer mu.Unlock()
			done.Unfit = append(done.Unfit, unfit)
		}
		return err
	})
}

// patchSlices reports the earliest slice that did not fit. One that is sent twice goes by its second try.
func (s *Service) patchSlices(ctx context.Context, repo *cluster.Repo, p Patch, data io.Reader) (Unfit, error) {
	unfit, earliest := Unfit{Ref: p.Line.Ref}, line.Position(0)
	for _, slice := range p.Slices {
		if slice.After <= earliest {
			unfit.Reason = ""
		}
		filled, err := s.patchLine(ctx, repo, p.Line, slice, data)
		unfit.Partly = unfit.Partly || filled
		switch {
		case err == nil, errors.Is(err, refdb.ErrNoLine): // A line that has been reclaimed meanwhile needs nothing.
		case !errors.Is(err, fsck.ErrUnfit):
			return unfit, fmt.Errorf("mending the history of %s: %w", p.Line.Ref, err)
		case unfit.Reason == "":
			unfit.Reason, earliest = err.Error(), slice.After
		}
	}
	return unfit, nil
}

// patchFile passes over a file that has been sent again, or deleted, since it was listed.
func (s *Service) patchFile(ctx context.Context, repo cluster.RepoID, file lfs.Pointer, data io.Reader) error {
	whileLost := func(ctx context.Context, watermark int64) (int64, error) {
		_, err := lfsdb.Find(ctx, s.Store, repo, file.OID)
		if err == nil && s.Catalog.State().Revision < watermark {
			err = s.Catalog.Sync(ctx)
		}
		return s.Catalog.State().Revision, err
	}
	if err := s.putFile(ctx, repo, file, data, whileLost); !errors.Is(err, lfsdb.ErrNoFile) {
		return err
	}
	return nil
}

func (s *Service) patchLog(ctx context.Context, repo cluster.RepoID, loss Loss, data io.Reader) error {
	rows, err := io.ReadAll(data)
	if err != nil {
		return err
	}
	return reflog.Refill(ctx, s.Store, repo, loss.Slot, rows, func(k line.Pack) bool { return pieceID(k.Location) == loss.Piece })
}

// patchLine stores a slice, and fills from it the start of each gap that begins within it.
func (s *Service) patchLine(ctx context.Context, repo *cluster.Repo, name line.Name, slice LinkedSlice, data io.Reader) (some bool, _ error) {
	whole := s.newPack(ctx, repo.ID, name, slice.Slice)
	defer whole.Close()
	if err := receive(whole, slice.Slice, data); err != nil {
		return false, err
	}
	saved, err := pack.Open(ctx, packstore.Uncached(s.Store.Packs), whole.Location())
	if err != nil {
		return false, err
	}
	r, err := s.Store.RefDB.Line(ctx, repo.ID, name)
	if err != nil {
		return false, err
	}
	if err := s.compareRoots(ctx, repo, r.Line, slice, saved); err != nil {
		return false, err
	}
	if err := compareTip(ctx, r, slice, saved); err != nil {
		return false, err
	}
	fill := func(after, last line.Position) error {
		pending := whole
		if after != slice.After || last != slice.Last { // The whole slice then goes as an orphan.
			pending = s.newPack(ctx, repo.ID, name, slice.Slice)
			defer pending.Close()
			if err := pack.WriteSlice(ctx, pending, []*pack.Reader{saved}, after, last); err != nil {
				return err
			}
			if _, err := pending.Commit(); err != nil {
				return err
			}
		}
		if slice.Doubted || slice.Unproven {
			if err := s.try(ctx, repo, r.Line, pending.Location(), Gap{after, last}, slice.Doubted); err != nil {
				return err
			}
		}
		filled, err := s.Store.RefDB.Refill(ctx, name, pending, after, last)
		if err != nil {
			return err
		}
		r, some = filled, true
		return s.keepShort(ctx, filled.Line)
	}
	for _, gap := range gapsOf(r.Line) {
		if slice.After <= gap.After && gap.After < slice.Last {
			if err := fill(gap.After, min(gap.Last, slice.Last)); err != nil {
				return some, err
			}
		}
	}
	return some, nil
}

// try verifies a pack as if it filled some lost positions. The same commits may have had other needs and covers in a future
// that was undone, and once they are in the line no mend can take them out.
func (s *Service) try(ctx context.Context, repo *cluster.Repo, l *line.Line, with packstore.Location, gap Gap, doubted bool) error {
	trial, _, ok := l.Refill(with, gap.After, gap.Last)
	if !ok {
		return refdb.ErrOutdated
	}
	return fsck.New(s.Store, nil, s.Catalog).Try(ctx, repo, trial, gap.After, gap.Last, doubted)
}

// compareRoots refuses a slice unless it agrees with the line at each end of each pack that has survived beside it.
func (s *Service) compareRoots(ctx context.Context, repo *cluster.Repo, l *line.Line, slice LinkedSlice, saved *pack.Reader) error {
	if after, last := saved.Positions(); after != slice.After || last != slice.Last {
		return refusef("the backup is damaged: a slice does not hold the positions that it should")
	}
	reader := s.Store.NewReader(repo)
	open := reader.Open(l)
	for _, k := range l.Packs {
		first, last := max(k.After+1, slice.After), min(k.Last, slice.Last)
		if k.Lost || first > last {
			continue
		}
		for _, at := range []line.Position{first, last} {
			kept, err := open.Root(ctx, at)
			if reader.NoteUnreadable(ctx, err) { // The caller's next round sees to that pack.
				break
			}
			sent := pack.Root{ID: slice.Follows}
			if err == nil && at > slice.After {
				sent, err = saved.Root(ctx, at)
			}
			if err != nil {
				return err
			} else if sent.ID != kept.ID {
				return anotherHistory(at, sent.ID, kept.ID)
			}
		}
	}
	return nil
}

// compareTip refuses a slice that ends the line with another root than its tip. A line that has borrowed more since its
// last root may have its tip on a base.
func compareTip(ctx context.Context, r *refdb.Record, slice LinkedSlice, saved *pack.Reader) error {
	end := r.Line.Len()
	hasEnd := slice.After < end && end <= slice.Last
	if !hasEnd || r.Tip.IsZero() {
		return nil
	}
	sent, err := saved.Root(ctx, end)
	if err != nil || sent.ID == r.Tip {
		return err
	}
	borrowedSince := slices.ContainsFunc(r.Line.Bases, func(b line.Base) bool { return b.Position > sent.Needs.At(b.ID) })
	onlyTipCanTell := slice.Doubted && r.Line.Packs[len(r.Line.Packs)-1].Lost
	if borrowedSince && !onlyTipCanTell {
		return nil
	}
	return anotherHistory(end, sent.ID, r.Tip)
}

func anotherHistory(at line.Position, sent, kept object.ID) error {
	return refusef("the backup has another history: %s at position %d, where the cluster has %s; choose another with --backup", sent, at, kept)
}
