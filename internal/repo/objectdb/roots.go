package objectdb

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// RootReader is the refstore.RootReader, from which each member of a shard fills its table of commits. It is a function that
// waits for the Store, since a member may run before its node can read a pack.
type RootReader func(context.Context) (*Store, error)

// RootReader returns the one that reads through s.
func (s *Store) RootReader() RootReader {
	return func(context.Context) (*Store, error) { return s, nil }
}

// LineOf leaves out the lines that hold no history.
func (RootReader) LineOf(e refstore.Entry) (_ refstore.LineID, last uint32, held bool) {
	if e.Key.Kind != refstore.KindRef && e.Key.Kind != refstore.KindPin || !strings.HasPrefix(e.Key.Name, "refs/") {
		return refstore.LineID{}, 0, false
	}
	r, err := refdb.Decode(e)
	if err != nil || r.Kind != refdb.Live && r.Kind != refdb.FormerLine { // Whoever reads a damaged record is told.
		return refstore.LineID{}, 0, false
	}
	return r.Line.ID, uint32(r.Line.Len()), true
}

// ReadRoots fails if a pack cannot be read just now. It passes over one that is lost, since the record changes when that is back.
func (open RootReader) ReadRoots(ctx context.Context, e refstore.Entry, after uint32, visit func(refstore.Root) error) (uint32, error) {
	s, err := open(ctx)
	if err != nil {
		return after, err
	}
	r, err := refdb.Decode(e)
	if err != nil {
		return after, err
	}
	through, isWhole := line.Position(after), true
	for _, k := range r.Line.Packs[r.Line.PackAt(through+1):] {
		if failure := s.eachRoot(ctx, k, line.Position(after), visit); failure != nil {
			if err := s.passOver(ctx, r, k, failure); err != nil {
				return uint32(through), fmt.Errorf("reading the commits of %s: %w", r.Ref(), err)
			}
			isWhole = false
		} else if isWhole {
			through = k.Last
		}
	}
	if !isWhole && !r.Tip.IsZero() { // Whoever was listed the tip must hear that it is lost, and not that it does not exist.
		err = visit(refstore.Root{Position: uint32(r.Line.Len()) + 1, ID: bytesOf(r.Tip)})
	}
	return uint32(through), err
}

// passOver fails unless the table may do without a pack that could not be read.
func (s *Store) passOver(ctx context.Context, r *refdb.Record, k line.Pack, failure error) error {
	if k.Lost {
		return ctx.Err()
	}
	if errors.Is(failure, pack.ErrDamaged) { // Its checksums are sound, so no wait would mend it.
		slog.ErrorContext(ctx, "a pack is malformed, and its commits cannot be found by id; run `coppice fsck`", "ref", r.Ref(), "error", failure)
		return nil
	}
	if repo, err := s.RefDB.Repo(r.Key.Repo); repo == nil {
		return err
	}
	_, err := s.NoteReadBack(ctx, r.Line.Name, k, failure)
	return err
}

// eachRoot visits the roots that a line has in a pack, after some position.
func (s *Store) eachRoot(ctx context.Context, k line.Pack, after line.Position, visit func(refstore.Root) error) error {
	p, err := pack.Open(ctx, s.inPassing(k.Location), k.Location)
	if err != nil {
		return err
	}
	for position := max(k.After, after) + 1; position <= k.Last; position++ {
		root, err := p.Root(ctx, position)
		if err != nil {
			return err
		}
		filed := refstore.Root{Position: uint32(position), ID: bytesOf(root.ID)}
		if root.Type == object.TypeCommit {
			filed.Tree = bytesOf(root.Tree)
		}
		if err := visit(filed); err != nil {
			return err
		}
	}
	return nil
}

func bytesOf(id object.ID) []byte { return id.Format().Bytes(&id) }

// idOf undoes bytesOf.
func idOf(b []byte) (id object.ID) {
	copy(id[:], b)
	return id
}

func nameOf(l refstore.Line) line.Name { return line.Name{Ref: l.Ref, ID: l.ID} }
