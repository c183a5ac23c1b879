package line

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
)

// ID identifies a line within its repository, and is never reused there. A restored repository has the ids of its
// original, since packs hold them, so whatever spans repositories must key on refdb.LineKey.
type ID [12]byte

// NewID returns an id that nothing has had.
func NewID() (id ID) {
	rand.Read(id[:])
	return id
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Name is enough to find a line: it is in the record of Ref, or in one of Ref's pins.
type Name struct {
	Ref string
	ID  ID
}

// Position counts the roots of a line from 1. Position 0 is the empty prefix.
type Position uint32

// Rank orders shared lines so that bases form no cycle.
type Rank uint32

// Private is the rank of a line that is not shared.
const Private Rank = 0

// Base is "that line, up to this position".
type Base struct {
	Name
	Rank     Rank
	Position Position
	// Covered is how much of the base the borrower's tip is known to reach. The rest may hold side
	// branches that it does not, and is called surplus.
	Covered Position
}

// Pack holds the positions of a line after After, up to Last.
type Pack struct {
	packstore.Location
	After, Last Position
	// Lost is set while no sound copy of the pack is to be had.
	Lost bool
}

// Line is an append-only log of roots, parents first, each with the objects that it adds. It holds
// each object once, and every prefix of it is closed once its bases are added (I1).
type Line struct {
	Name
	// Born is the epoch that the transaction which began the line relied on.
	Born cluster.Epoch
	Rank Rank
	// Bases include the bases' own bases, highest rank first.
	Bases []Base
	// Packs cover every position, in order.
	Packs []Pack
	// Cold is the position up to which the entries have been recompressed for long-term storage.
	Cold Position
	// Hidden counts the last positions, which no ref reaches any more and which are on their way out.
	Hidden Position
	// Renumbered is the last position that a mend before format 3 may have given to another root. Only the migration reads it.
	Renumbered Position
	// Doubted, if not zero, is the first position whose root may go by the order from before such a mend. See Bound.
	Doubted Position
	// Snapshot is kept only of trunk's line. Encode leaves it to the record.
	Snapshot Snapshot
}

// New returns an empty, private line for a ref.
func New(ref string) *Line { return &Line{Name: Name{Ref: ref, ID: NewID()}} }

// Len is the last position.
func (l *Line) Len() Position {
	if len(l.Packs) == 0 {
		return 0
	}
	return l.Packs[len(l.Packs)-1].Last
}

// PackAt returns the index of the pack that holds position p, or len(l.Packs) if none does yet.
func (l *Line) PackAt(p Position) int {
	i, _ := slices.BinarySearchFunc(l.Packs, p, func(k Pack, p Position) int { return cmp.Compare(k.Last, p) })
	return i
}

// Bytes is the size of the packs that hold the prefix up to p.
func (l *Line) Bytes(p Position) (n int64) {
	for _, k := range l.Packs {
		if k.After < p {
			n += k.Size
		}
	}
	return n
}

// Needs is the line and its bases, less what is hidden.
func (l *Line) Needs() Frontier {
	f := make(Frontier, 0, len(l.Bases)+1)
	for _, b := range l.Bases {
		f = append(f, Mark{b.ID, b.Position})
	}
	return f.With(l.ID, l.Visible())
}

// Covers is what the tip of the line's ref is known to reach.
func (l *Line) Covers() (f Frontier) {
	for _, b := range l.Bases {
		f = f.With(b.ID, b.Covered)
	}
	return f.With(l.ID, l.Len())
}

// Base returns the base on the line with that id.
func (l *Line) Base(id ID) (Base, bool) {
	if i := slices.IndexFunc(l.Bases, func(b Base) bool { return b.ID == id }); i >= 0 {
		return l.Bases[i], true
	}
	return Base{}, false
}

// Shared reports whether other lines may borrow this one.
func (l *Line) Shared() bool { return l.Rank != Private }

// Share returns the line with a rank above all its bases'.
func (l *Line) Share() *Line {
	next := *l
	if !l.Shared() {
		next.Rank = 1
		if len(l.Bases) > 0 {
			next.Rank += l.Bases[0].Rank
		}
	}
	return &next
}

// Borrow returns the line with the bases that it takes to reach a root of the shared line from, given
// what that root needs and covers. It reports false if that could make a cycle.
func (l *Line) Borrow(from *Line, needs, covers Frontier) (*Line, bool) {
	// If from rests on l, then l has been given a lower rank, whatever this copy of it says.
	_, restsOnThis := from.Base(l.ID)
	ranksTooHigh := l.Shared() && from.Rank >= l.Rank
	mayCycle := restsOnThis || ranksTooHigh
	if mayCycle || !from.Shared() {
		return nil, false
	}
	next := *l
	next.Bases = slices.Clone(l.Bases)
	for _, m := range needs {
		if i := slices.IndexFunc(next.Bases, func(b Base) bool { return b.ID == m.Line }); i >= 0 {
			base := &next.Bases[i]
			base.Position, base.Covered = max(base.Position, m.Position), max(base.Covered, covers.At(m.Line))
			continue
		}
		base, ok := from.Base(m.Line)
		if !ok {
			base = Base{Name: from.Name, Rank: from.Rank}
		}
		base.Position, base.Covered = m.Position, covers.At(m.Line)
		next.Bases = append(next.Bases, base)
	}
	slices.SortStableFunc(next.Bases, func(a, b Base) int { return cmp.Compare(b.Rank, a.Rank) })
	return &next, true
}

// Append returns the line with one more pack, of that many positions.
func (l *Line) Append(at packstore.Location, positions int) *Line {
	next := *l
	next.Packs = append(slices.Clip(l.Packs), Pack{Location: at, After: l.Len(), Last: l.Len() + Position(positions)})
	return &next
}

// Replace returns the line with one pack in place of a run of them that holds the same positions.
// It reports false if the line no longer has that run.
func (l *Line) Replace(run []Pack, with packstore.Location) (*Line, bool) {
	i := l.PackAt(run[0].Last)
	same := func(a, b Pack) bool { return a.Name == b.Name && a.After == b.After }
	if i+len(run) > len(l.Packs) || !slices.EqualFunc(l.Packs[i:i+len(run)], run, same) {
		return nil, false
	}
	next := *l
	compacted := Pack{Location: with, After: run[0].After, Last: run[len(run)-1].Last}
	next.Packs = slices.Concat(l.Packs[:i], []Pack{compacted}, l.Packs[i+len(run):])
	return &next, true
}

// Lends reports whether this copy of a base's line is new enough to have the base's positions, and a rank.
func (l *Line) Lends(base Base) bool { return l.Shared() && l.Len() >= base.Position }

// Bound returns what a root needs and covers, given what its pack says. That is the same, unless the root is Doubted. It then
// goes by the line's bases, which the migration has made safe in either order.
func (l *Line) Bound(at Position, needs, covers Frontier) (_, _ Frontier) {
	if l.Doubted == 0 || at < l.Doubted {
		return needs, covers
	}
	var sure Frontier
	if covers.At(l.ID) == at {
		sure = sure.With(l.ID, at)
	}
	for _, b := range l.Bases {
		needs, sure = needs.With(b.ID, b.Position), sure.With(b.ID, min(covers.At(b.ID), b.Covered))
	}
	return needs, sure
}
