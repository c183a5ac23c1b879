package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
)

// IsRef is false for a shared line.
func (item Item) IsRef() bool { return !item.Ref.Tip.IsZero() }

func (item Item) size() (bytes int64) {
	for _, slice := range item.Slices {
		bytes += slice.Size
	}
	return bytes
}

// check refuses an item that would make no sound record.
func (item Item) check() error {
	l := item.Ref.Line
	if !strings.HasPrefix(l.Ref, "refs/") || strings.Contains(l.Ref, "\x00") {
		return refusef("%.100q is not the name of a ref", l.Ref)
	}
	borrowsAll := item.IsRef() && (l.Shared() || l.Length == 0)
	fits, end := borrowsAll == (len(item.Slices) == 0), l.Length
	for _, slice := range slices.Backward(item.Slices) {
		holdsSome := slice.After < slice.Last && slice.Size > 0
		fits, end = fits && holdsSome && slice.Last == end, slice.After
	}
	if !fits || item.size() < 0 {
		return refusef("the slices of %s do not make up its line", l.Ref)
	}
	return nil
}

// progress knows only of the losses that are marked, so ReadBack comes first.
func (s *Service) progress(ctx context.Context, asked For[[]Item]) ([]Restored, error) {
	records, err := s.recordsOf(ctx, asked)
	if err != nil {
		return nil, err
	}
	restored, finished := make([]Restored, len(records)), s.Catalog.State().RepoByID(asked.Repo).Served()
	isWrittenOff := func(l *line.Line) bool { return finished && l.Intact(l.Visible()) == nil }
	for i, r := range records {
		switch saved := asked.Body[i].Ref; {
		case r == nil || r.Line == nil:
		case r.Line.FirstLost() != nil && !isWrittenOff(r.Line):
			return nil, s.giveUp(ctx, asked.Repo, r.Line.Ref)
		case r.Exists() && r.Tip == saved.Tip && r.Line.ID != saved.Line.ID: // Only a whole history gets a new line.
			restored[i] = Restored{true, saved.Line.Length}
		default:
			restored[i] = Restored{true, r.Line.Len()}
		}
	}
	return restored, nil
}

func (s *Service) writeLines(ctx context.Context, in *Reader, out *Writer) error {
	return writeAll(ctx, in, out, struct{}{}, s.restoring, s.writeItem)
}

// parcel is an entry of a request whose bytes follow it.
type parcel interface {
	size() int64
	check() error
}

// writeAll does a step that takes parcels. It writes the small ones side by side, and each of the others as it arrives.
func writeAll[T parcel](
	ctx context.Context, in *Reader, out *Writer, answer any,
	find func(context.Context, cluster.RepoID) (*cluster.Repo, error), write func(context.Context, *cluster.Repo, T, io.Reader) error,
) error {
	var asked For[[]T]
	if err := in.Message(&asked); err != nil {
		return err
	}
	repo, err := find(ctx, asked.Repo)
	if err != nil {
		return err
	}
	writing, ctx := panics.WithContext(ctx)
	writing.SetLimit(heldAtOnce.Items)
	room := semaphore.NewWeighted(heldAtOnce.Bytes)
	take := func(item T) error {
		size := item.size()
		if err := item.check(); err != nil {
			return err
		} else if size > heldAtOnce.Bytes/4 {
			return write(ctx, repo, item, io.LimitReader(in, size))
		}
		if err := room.Acquire(ctx, size); err != nil {
			return err
		}
		held := make([]byte, size)
		if _, err := io.ReadFull(in, held); err != nil {
			return err
		}
		writing.Go(func() error {
			defer room.Release(size)
			ctx, cancel := context.WithTimeout(ctx, stepTimeout)
			defer cancel()
			return write(ctx, repo, item, bytes.NewReader(held))
		})
		return nil
	}
	for i := 0; i < len(asked.Body) && err == nil; i++ {
		err = take(asked.Body[i])
	}
	if err := cmp.Or(writing.Wait(), err); err != nil {
		return err
	}
	out.Message(answer)
	return out.Flush()
}

// writeItem stores each slice as a pack, and then names it in the record (I2).
func (s *Service) writeItem(ctx context.Context, repo *cluster.Repo, item Item, data io.Reader) error {
	if item.IsRef() && item.Ref.Tip.Format() != repo.ObjectFormat {
		return refusef("the backup's id for %s is not of the repository's format", item.Ref.Line.Ref)
	}
	if len(item.Slices) == 0 {
		return s.createRecord(ctx, repo, item, nil)
	}
	for _, slice := range item.Slices {
		if err := s.writePack(ctx, repo, item, slice, data); err != nil {
			return fmt.Errorf("restoring the history of %s: %w", item.Ref.Line.Ref, err)
		}
	}
	return nil
}

var errSpoilt = errors.New("a slice does not match its checksum")

func (s *Service) newPack(ctx context.Context, repo cluster.RepoID, name line.Name, slice Slice) *refdb.PendingPack {
	return s.Store.RefDB.NewPendingPack(ctx, s.Store.Packs, repo, name.Ref).Spread(slice.Size * slicesPerLine)
}

// receive makes a slice durable, if it has its checksum.
func receive(pending *refdb.PendingPack, slice Slice, data io.Reader) error {
	sum := NewSum()
	if _, err := io.CopyN(io.MultiWriter(pending, sum), data, slice.Size); err != nil {
		return err
	}
	if sum.Sum32() != slice.Sum {
		return errSpoilt
	}
	_, err := pending.Commit()
	return err
}

func (s *Service) writePack(ctx context.Context, repo *cluster.Repo, item Item, slice Slice, data io.Reader) error {
	name := item.Ref.Line.Name()
	pending := s.newPack(ctx, repo.ID, name, slice)
	defer pending.Close()
	if err := receive(pending, slice, data); err != nil {
		return err
	}
	if slice.After == 0 {
		return s.createRecord(ctx, repo, item, pending)
	}
	r, err := s.Store.RefDB.RestorePack(ctx, name, pending, slice.After, slice.Last)
	if err != nil {
		return err
	}
	return s.keepShort(ctx, r.Line)
}

// keepShort compacts a line that is near its limit of packs, since workers would not keep up (I7).
func (s *Service) keepShort(ctx context.Context, l *line.Line) error {
	if run := l.Overflow(); run != nil {
		if _, err := s.Store.Compact(ctx, l.Name, run, s.Store.Packs); !errors.Is(err, refdb.ErrOutdated) {
			return err
		}
	}
	return nil
}

// createRecord writes an item's record, with its first pack if it has any.
//
// A shared line goes into a pin, since the backup may have more of it than its ref had reached when that was read. The
// ref begins a new line, which borrows its part.
func (s *Service) createRecord(ctx context.Context, repo *cluster.Repo, item Item, pending *refdb.PendingPack) error {
	saved := item.Ref.Line
	if item.IsRef() && saved.Shared() {
		saved = Line{Ref: saved.Ref, Bases: append([]Base{saved.AsBase()}, saved.Bases...)}
	}
	l := saved.withoutPacks()
	if pending != nil {
		l = l.Append(pending.Location(), int(item.Slices[0].Last))
	}
	if !item.IsRef() {
		return s.Store.RefDB.RestoreShared(ctx, repo.ID, l, pending)
	}
	r := item.Ref.record(l)
	if saved.Ref == repo.Trunk {
		r.Line = r.Line.Share()
	}
	if repo.RuleFor(saved.Ref).TTL > 0 { // or it might expire as soon as it is back
		r.Time = clock.Now()
	}
	return s.Store.RefDB.RestoreRef(ctx, repo.ID, r, pending)
}
