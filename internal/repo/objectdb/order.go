package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
)

// Mending may put a line's roots in another order, and keeps true what other roots need and cover of that line. But
// it cannot always tell what a root reaches if that root rests on a second lost pack. So the frontiers of such a root
// are in doubt. Readers allow for that while the second pack is marked as lost, and the mark comes off only once
// they have been checked (found.go).

// linesAtOnce is how many lines EachBorrower visits at a time.
const linesAtOnce = 32

// ErrReordered means that what a root needs or covers is untrue of a line as that has been mended.
var ErrReordered = errors.New("it does not fit the order in which its history was mended")

// SureCovers returns the root's covers, less any that are in doubt of the lines that are open. Even to cover all
// that was mended is in doubt, since the mend of a line that has been cut may have guessed which commits it held.
func (r Root) SureCovers(ctx context.Context) (line.Frontier, error) {
	open := r.Line.reader.lines
	mended := func(m line.Mark) bool {
		return m != r.Mark() && open[m.Line] != nil && m.Position <= open[m.Line].Mended
	}
	outdated := func(b line.Base) bool { return open[b.ID] != nil && open[b.ID].Mends < b.Mends }
	if !slices.ContainsFunc(r.Covers, mended) && !slices.ContainsFunc(r.Line.Bases, outdated) {
		return r.Covers, nil
	}
	scope, err := r.Closure(ctx) // This also finds out a Reader that has opened the old order.
	if err != nil || scope.Intact() == nil {
		return r.Covers, err
	}
	return slices.DeleteFunc(slices.Clone(r.Covers), mended), nil
}

// Doubted takes the closure of a line that has some bases. It returns the mended positions beyond it, to which
// something that the line reaches may have moved.
func (s Scope) Doubted(bases []line.Base) (doubted Scope) {
	if s.Intact() == nil {
		return nil
	}
	for _, span := range s.mendedSince(bases) {
		if last := min(span.Line.Mended, span.Line.Visible()); span.Last < last {
			doubted = append(doubted, Span{span.Line, span.Last, last})
		}
	}
	return doubted
}

// mendedSince returns the spans whose lines may have been reordered since a borrower last looked at them.
func (s Scope) mendedSince(bases []line.Base) Scope {
	return slices.DeleteFunc(slices.Clone(s), func(span Span) bool {
		outdated := func(b line.Base) bool { return b.ID == span.Line.ID && b.Mends != span.Line.Mends }
		return span.Line.Mended == 0 || !slices.ContainsFunc(bases, outdated)
	})
}

// CheckOrder fails with ErrReordered unless what the root needs and covers of mended lines is true. It takes the word
// of the root's ancestors. A Reader that skips lost packs passes any root that rests on one.
func (r Root) CheckOrder(ctx context.Context) error {
	scope, err := r.Closure(ctx)
	mended := func(span Span) bool { return span.Line.Mended > 0 && r.Covers.At(span.Line.ID) <= span.Line.Mended }
	if err != nil || !slices.ContainsFunc(scope, mended) || r.Line.reader.SkipLost && scope.Intact() != nil {
		return err
	}
	parents := make([]Root, len(r.Parents))
	for i, id := range r.Parents {
		var found bool
		if parents[i], found, err = scope.FindRoot(ctx, id); !found {
			return cmp.Or(err, fmt.Errorf("%w: %s is beyond what it needs", ErrReordered, id))
		}
	}
	for _, span := range scope {
		if span.Last == 0 || !mended(span) {
			continue
		}
		last, err := span.Line.Root(ctx, span.Last)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(last.Needs, func(m line.Mark) bool { return !r.Needs.Includes(m) }) {
			return fmt.Errorf("%w: %s needs more than it does", ErrReordered, last.ID)
		}
		if err := r.checkCovers(ctx, span.Line, parents); err != nil {
			return err
		}
	}
	return nil
}

// checkCovers goes back along a line, from the last position that the root covers to the first that it need not
// be shown to reach.
func (r Root) checkCovers(ctx context.Context, l *Line, parents []Root) error {
	var covered line.Position
	reached := map[object.ID]bool{r.ID: true}
	reach := func(root Root) {
		covered, reached[root.ID] = max(covered, root.Covers.At(l.ID)), true
		for _, id := range root.Parents {
			reached[id] = true
		}
	}
	for _, parent := range parents {
		reach(parent)
	}
	for at := r.Covers.At(l.ID); at > covered; at-- {
		root, err := l.Root(ctx, at)
		for i := 0; i < len(parents) && err == nil && !reached[root.ID]; i++ {
			reached[root.ID], err = parents[i].Reaches(ctx, root)
		}
		switch {
		case err != nil:
			return err
		case !reached[root.ID]:
			return fmt.Errorf("%w: it is said to cover %s, which it does not reach", ErrReordered, root.ID)
		case root.ID != r.ID:
			reach(root)
		}
	}
	return nil
}

// checkUses fails with ErrReordered if the root's entries link to, or have a delta against, an object beyond what it
// needs. That can be only where it needs more of a mended base than it covers.
func (r Root) checkUses(ctx context.Context) error {
	scope, err := r.Closure(ctx)
	surplus := func(span Span) bool { return r.Covers.At(span.Line.ID) < span.Last && span.Last < span.Line.Mended }
	if err != nil || !slices.ContainsFunc(scope[1:], surplus) || r.Line.reader.SkipLost && scope.Intact() != nil {
		return err
	}
	use := func(id object.ID) error {
		if id.IsZero() {
			return nil
		}
		if _, found, err := scope.FindEntry(ctx, id); found || err != nil {
			return err
		}
		return fmt.Errorf("%w: %s is beyond what it needs", ErrReordered, id)
	}
	p, err := r.Line.Pack(ctx, r.Line.PackAt(r.Position))
	if err != nil {
		return err
	}
	stretch, err := p.Stretch(ctx, r.Position-1, r.Position)
	if err != nil {
		return err
	}
	for e, err := range p.Entries(ctx, stretch) {
		if err == nil {
			err = Entry{e, r.Line, p}.eachUse(ctx, use)
		}
		if err != nil {
			return err
		}
	}
	return use(r.Tree)
}

// eachUse visits the base of the entry's delta, which is zero if it has none, and then all that it links to if it is a tree.
func (e Entry) eachUse(ctx context.Context, use func(object.ID) error) error {
	base, err := e.Base(ctx)
	if err == nil {
		err = use(base)
	}
	if err != nil || e.Type != object.TypeTree {
		return err
	}
	tree, err := e.Object(ctx)
	if err != nil {
		return err
	}
	return object.Added(tree.Data, nil, func(link object.TreeEntry, _ []object.TreeEntry) error {
		if link.Mode.Type() == object.TypeCommit {
			return nil // a submodule
		}
		return use(link.ID)
	})
}

// AsRoot returns what a record says of its tip, in the form of a root that has the tip as its parent.
func (l *Line) AsRoot(tip object.ID) Root {
	if tip.IsZero() { // The line has been cut.
		return Root{pack.Root{Needs: l.Needs()}, l}
	}
	return Root{pack.Root{Parents: []object.ID{tip}, Needs: l.Needs(), Covers: l.Covers()}, l}
}

// CheckOrder checks all that rests on a record's line after some position: its own roots, and those of its
// borrowers. The line need not be published yet. Roots that rest on a pack which is marked as lost are passed over.
func (s *Store) CheckOrder(ctx context.Context, r *refdb.Record, after line.Position, borrowers []line.Name) error {
	check := func(ctx context.Context, record *refdb.Record, after line.Position) error {
		reader := s.NewReader(&cluster.Repo{ID: r.Key.Repo})
		reader.SkipLost = true
		reader.Open(r.Line)
		_, err := reader.checkOrder(ctx, record, after)
		return err
	}
	checks, ctx := panics.WithContext(ctx)
	checks.SetLimit(linesAtOnce)
	checks.Go(func() error { return check(ctx, r, after) })
	for _, name := range borrowers {
		checks.Go(func() error {
			borrower, err := s.RefDB.Line(ctx, r.Key.Repo, name)
			if errors.Is(err, refdb.ErrNoLine) {
				return nil
			} else if err != nil {
				return err
			}
			return check(ctx, borrower, 0)
		})
	}
	return checks.Wait()
}

// checkOrder checks a record's roots after some position, and its tip. With an error it returns how far it got, which
// is zero for a line that has no root.
func (r *Reader) checkOrder(ctx context.Context, record *refdb.Record, after line.Position) (line.Position, error) {
	at, err := r.Open(record.Line).checkOrder(ctx, after, record)
	if errors.Is(err, ErrReordered) && !record.Exists() {
		return at, fmt.Errorf("an earlier history of %s, kept for a grace period: %w", record.Ref(), err)
	} else if err != nil {
		return at, fmt.Errorf("%s: %w", record.Ref(), err)
	}
	return 0, nil
}

func (l *Line) checkOrder(ctx context.Context, after line.Position, record *refdb.Record) (line.Position, error) {
	tip := record.Tip
	if sound, err := l.Unsevered(ctx); err != nil {
		return 0, err
	} else if sound != l {
		l, tip = sound, object.ID{}
	}
	for at := after + 1; at <= l.Visible(); at++ {
		if l.skips(l.PackAt(at)) {
			return 0, nil
		}
		root, err := l.Root(ctx, at)
		if errors.Is(err, line.ErrLost) {
			return 0, nil // All the rest is checked when that pack is back.
		} else if err == nil {
			err = root.CheckOrder(ctx)
		}
		if err == nil {
			err = root.checkUses(ctx)
		}
		if err != nil && !errors.Is(err, line.ErrLost) {
			return at, err
		}
	}
	end := l.AsRoot(tip)
	if !record.Exists() { // Only the ref's next push would have gone by what the record covers.
		end.Covers = nil
	}
	if err := end.CheckOrder(ctx); !errors.Is(err, line.ErrLost) {
		return l.Visible(), err
	}
	return 0, nil
}

// EachBorrower visits, several at a time, the records whose lines borrow a record's line past some position.
func (s *Store) EachBorrower(
	ctx context.Context, of *refdb.Record, after line.Position, visit func(context.Context, *refdb.Record) error,
) error {
	if !of.Line.Shared() {
		return nil
	}
	visits, ctx := panics.WithContext(ctx)
	visits.SetLimit(linesAtOnce)
	for r, err := range s.RefDB.Scan(ctx, of.Key.Repo) {
		if err != nil {
			return cmp.Or(visits.Wait(), err)
		}
		if r.Line == nil {
			continue
		}
		if base, _ := r.Line.Base(of.Line.ID); base.Position > after {
			visits.Go(func() error { return visit(ctx, r) })
		}
	}
	return visits.Wait()
}
