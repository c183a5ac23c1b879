package push

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/limit"
)

var (
	// A push copies up to maxCopyBytes from other refs' private lines, for all its refs together, and shares
	// the lines beyond that. A copy of up to freeCopyBytes costs less than sharing, and is not counted.
	maxCopyBytes     = limit.Of[int64](1<<20, 2<<10)
	freeCopyBytes    = limit.Of[int64](16<<10, 1<<10)
	maxCopyPositions = limit.Of[line.Position](256, 3)

	// A line that has this many bases copies instead of taking more. The bound on shared lines is
	// lower, so that a branch can always borrow a few of them, bases and all.
	maxPrivateBases = limit.Of(24, 5)
	maxSharedBases  = limit.Of(7, 3)
	// A line goes past its bound, by up to spareBases, rather than copy from one of hugeLineBytes.
	// Otherwise the eighth force-push of trunk would copy all since the seventh.
	spareBases    = limit.Of(57, 2)
	hugeLineBytes = limit.Of[int64](64<<20, 8<<10)

	// A plan tries another approach rather than copy muchCopyBytes, which is most of what a push may write. Each root counts
	// for at least minRootBytes, since it takes work too.
	muchCopyBytes = limit.Of[int64](128<<20, 16<<10)
	minRootBytes  = limit.Of[int64](4<<10, 0)
	// maxAbsorbedBytes bounds what a plan copies in order to have fewer bases than it may.
	maxAbsorbedBytes = muchCopyBytes / 2
)

// errMuchToCopy ends a wary plan.
var errMuchToCopy = errors.New("the plan copies too much")

// errSurplus says that a root can be borrowed only along with history that the line must not carry.
var errSurplus = errors.New("the base has surplus")

// rely reports whether the line can do without a copy of a root, because it has the root already or
// has now taken a base that does.
func (pl *plan) rely(ctx context.Context, n *node) (bool, error) {
	if n.on == nil || n.on.ID == pl.line.ID {
		return n.on != nil, nil
	}
	if pl.asItIs {
		return pl.reaches(ctx, objectdb.Root{Root: n.Root, Line: n.on})
	}
	borrowed, err := pl.borrow(ctx, n)
	if errors.Is(err, errSurplus) {
		return pl.borrowCopy(ctx, n)
	}
	return borrowed, err
}

// countCopy counts a root that a wary plan is about to append, if it is stored already.
func (pl *plan) countCopy(ctx context.Context, n *node) error {
	if !pl.wary || n.on == nil {
		return nil
	}
	from, err := n.on.Pack(ctx, n.on.PackAt(n.Position))
	if err != nil {
		return err
	}
	entries, err := from.Stretch(ctx, n.Position-1, n.Position)
	pl.rootBytes += max(entries.Bytes(), minRootBytes)
	if err == nil && pl.rootBytes > muchCopyBytes {
		err = errMuchToCopy
	}
	return err
}

// borrowCopy borrows a root from a line that has already had to copy it, if there is one. So many refs
// that are stranded on one side branch copy it once.
func (pl *plan) borrowCopy(ctx context.Context, n *node) (bool, error) {
	if slices.Contains(pl.refused, n.on.ID) {
		return false, nil
	}
	pl.refused = append(pl.refused, n.on.ID)
	root, found, _ := pl.reader.Discover(ctx, n.ID) // without it there is still the copy to make
	if !found || root.Line.ID == n.on.ID || root.Line.ID == pl.line.ID {
		return false, nil
	}
	other := node{Root: root.Root, on: root.Line}
	borrowed, err := pl.borrow(ctx, &other)
	if !borrowed {
		if errors.Is(err, errSurplus) {
			err = nil
		}
		return false, err
	}
	*n = other
	return true, pl.add(ctx, root.Line.Line)
}

// borrow gives the line the bases that a root of another needs, sharing that line if need be. It reports
// false if the root should be copied instead.
func (pl *plan) borrow(ctx context.Context, n *node) (bool, error) {
	from := n.on.Line
	if pl.absorbs(from, n.Position) {
		return false, nil
	}
	if !from.Shared() {
		if pl.affordsCopy(from, n.Position) {
			return false, nil
		}
		if next, err := pl.borrowing(ctx, from.Share(), n); next == nil {
			return false, err
		}
		record, err := pl.reader.RefDB.Share(ctx, pl.push.Repo.ID, from.Name)
		if errors.Is(err, refdb.ErrNoLine) {
			err = refdb.ErrOutdated
		}
		if err != nil {
			return false, err
		}
		from = pl.reader.Open(record.Line).Line
	}
	next, err := pl.borrowing(ctx, from, n)
	if next != nil {
		pl.line = next
	}
	return next != nil, err
}

// absorbs reports whether a new line, which has had to copy for want of bases, should copy from a small lender too. If it
// stopped as soon as it could, it would have the most bases that a line may, so each branch that was stacked on it would
// copy all that it did, and more. As in a size-tiered compaction, a commit is copied again only into a far larger line.
func (pl *plan) absorbs(from *line.Line, upTo line.Position) bool {
	hasNoBase := len(pl.line.Bases) == 0 && pl.line.Len() == 0
	if !pl.crowded || !hasNoBase || !pl.wary {
		return false
	}
	involvesTrunk := pl.trunk || from.Ref == pl.push.Repo.Trunk
	if involvesTrunk || len(from.Bases) == 0 {
		return false
	}
	if pl.absorbing != from.ID {
		bytes := from.Bytes(upTo)
		isSmall := bytes <= 2*pl.rootBytes && pl.rootBytes+max(bytes, int64(upTo)*minRootBytes) <= maxAbsorbedBytes
		if !isSmall {
			return false
		}
		pl.absorbing = from.ID
	}
	return true
}

// affordsCopy reports whether a prefix of a private line is small enough to copy from, and counts it if so.
func (pl *plan) affordsCopy(from *line.Line, upTo line.Position) bool {
	counted := pl.copying.At(from.ID)
	if upTo <= counted {
		return true
	}
	bytes := from.Bytes(upTo)
	if upTo > maxCopyPositions || bytes > maxCopyBytes {
		return false
	}
	if bytes > freeCopyBytes && pl.push.copiedBytes.Add(bytes-from.Bytes(counted)) > maxCopyBytes {
		return false
	}
	pl.copying = pl.copying.With(from.ID, upTo)
	return true
}

// borrowing returns the line with the bases that a root of another needs, or nil if it may not have them.
func (pl *plan) borrowing(ctx context.Context, from *line.Line, n *node) (*line.Line, error) {
	next, ok := pl.line.Borrow(from, n.Needs, n.Covers)
	if !ok {
		return nil, nil
	}
	if len(next.Bases) > max(pl.maxBases(from, n.Position), len(pl.line.Bases)) {
		pl.crowded = true
		return nil, nil
	}
	for _, base := range next.Bases {
		if had, _ := pl.line.Base(base.ID); had.Position >= base.Position {
			continue
		}
		lender := from
		if base.ID != from.ID {
			open, err := pl.reader.OpenBase(ctx, base)
			if err != nil {
				return nil, err
			}
			lender = open.Line
		}
		if base.Position > lender.Visible() {
			return nil, nil
		}
		if base.Covered < base.Position && !pl.mayCarry(ctx, base) {
			return nil, errSurplus
		}
	}
	return next, nil
}

// maxBases is the line's bound, when the alternative is to copy from a prefix of another.
func (pl *plan) maxBases(from *line.Line, upTo line.Position) int {
	bound, spare := maxSharedBases, from.Bytes(upTo) >= hugeLineBytes
	if !pl.trunk && !pl.line.Shared() {
		bound, spare = maxPrivateBases, spare || from.Ref == pl.push.Repo.Trunk // whatever bases trunk has
	}
	switch {
	case !spare && !pl.spare:
		return bound
	case pl.copiesFreely: // It leaves room for the branches that are made from it.
		return maxSharedBases + spareBases
	}
	return bound + spareBases
}

// mayCarry reports whether the line may take a base that has surplus, which it may if another ref reaches
// all of the base. A worker rebuilds the line if that stops being so. Trunk is too large to rebuild.
func (pl *plan) mayCarry(ctx context.Context, base line.Base) bool {
	isOwn := pl.own != nil && pl.own.ID == base.ID
	if pl.trunk || isOwn {
		return false
	}
	trunk, err := pl.reader.RefDB.RecentTrunk(ctx, pl.push.Repo)
	if err == nil && trunk.Exists() && (trunk.Line.ID == base.ID || trunk.Line.Covers().At(base.ID) >= base.Position) {
		return true
	}
	return pl.hasRef(ctx, base.Name)
}

// hasRef reports whether a line is known to be some ref's. It asks the shard once, since a plan that has to copy comes
// back for each commit.
func (g *graph) hasRef(ctx context.Context, name line.Name) bool {
	has, asked := g.lenders[name.ID]
	if !asked {
		lender, err := g.reader.RefDB.Line(ctx, g.push.Repo.ID, name)
		has = err == nil && lender.Exists()
		g.lenders[name.ID] = has
	}
	return has
}
