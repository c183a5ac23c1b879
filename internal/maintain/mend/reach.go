package mend

import (
	"context"
	"maps"
	"math"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// A commit may reach a root of the gap through another line's copy of it. Here s has trunk's m as its parent, and
// covers develop up to 2 though none of its parents is lost:
//
//	develop   d1 d2           lost
//	trunk     a  d1 d2 m      m merged develop, and had to copy it
//	staging   s               began at d2, and moved on to m

// reach returns commits that a rule's commits reach, among which are all such roots of the gap. It returns nil if it
// cannot tell, because the way leads through another lost pack and the clone has not sent that.
func (g *gap) reach(ctx context.Context, r rule) (map[object.ID]bool, error) {
	reached, inside, outside := map[object.ID]bool{}, slices.Clone(r.roots), slices.Clone(r.surviving)
	for len(inside)+len(outside) > 0 {
		if last := len(inside) - 1; last >= 0 {
			root := inside[last]
			if inside = inside[:last]; !reached[root.ID] {
				reached[root.ID], inside, outside = true, append(inside, root.inside...), append(outside, root.outside...)
			}
			continue
		}
		survivor := outside[len(outside)-1]
		outside = outside[:len(outside)-1]
		if root := g.byID[survivor.ID]; root != nil {
			inside = append(inside, root)
			continue
		} else if reached[survivor.ID] {
			continue
		}
		reached[survivor.ID] = true
		parents, orphaned, err := g.parentsToFollow(ctx, survivor)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(orphaned, g.lacks) {
			return nil, nil
		}
		entered, _, err := g.enter(ctx, orphaned)
		if err != nil {
			return nil, err
		}
		inside, outside = append(inside, entered...), append(outside, parents...)
	}
	return reached, nil
}

func (g *gap) lacks(id object.ID) bool {
	_, sent := g.sent.Find(id)
	return !sent && g.byID[id] == nil
}

// parentsToFollow returns a surviving root's parents, or none if it needs neither the gap nor a copy of any of it.
func (g *gap) parentsToFollow(ctx context.Context, r objectdb.Root) (surviving []objectdb.Root, orphaned []object.ID, _ error) {
	needed, err := r.Closure(ctx)
	leads := r.Needs.At(g.line.ID) > g.after
	for i := 0; i < len(needed) && !leads && err == nil; i++ {
		var first line.Position
		first, err = g.firstCopy(ctx, needed[i].Line)
		leads = first <= needed[i].Last
	}
	if !leads || err != nil {
		return nil, nil, err
	}
	for _, id := range r.Parents {
		switch parent, found, err := needed.FindRoot(ctx, id); {
		case err != nil:
			return nil, nil, err
		case found:
			surviving = append(surviving, parent)
		default:
			orphaned = append(orphaned, id)
		}
	}
	return surviving, orphaned, nil
}

// firstCopy returns a position before which a line has no copy of any root of the gap. A private line is walked
// rather than searched, as it is likely to be much shorter than the gap.
func (g *gap) firstCopy(ctx context.Context, l *objectdb.Line) (line.Position, error) {
	if first, known := g.firstCopies[l.ID]; known || !l.Shared() {
		return first, nil
	}
	copies, err := objectdb.Scope{l.Whole()}.FindEntries(ctx, slices.Collect(maps.Keys(g.byID)))
	if err != nil {
		return 0, err
	}
	first := line.Position(math.MaxUint32)
	for _, e := range copies {
		first = min(first, e.Position)
	}
	g.firstCopies[l.ID] = first
	return first, nil
}
