package push

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// plan is where a change goes: the line, and the roots to append to it.
type plan struct {
	*graph
	// line has the bases that the roots need, and not yet their pack.
	line   *line.Line
	roots  []*node
	peeled object.ID
	forced bool
	// trunk says that line is trunk's, and so shared from birth.
	trunk bool
	// asItIs forbids changing the line's bases at all.
	asItIs bool
	// start is the ref's tip, if asItIs is set and the ref exists.
	start objectdb.Root
	// copying holds how much of each private line the plan has chosen to copy from.
	copying line.Frontier
	// refused holds the lines that could not be borrowed for their surplus.
	refused []line.ID
}

// plan works out the change that moves a ref to its new tip, or refuses it.
func (p *push) plan(ctx context.Context, s *stored, u *update) (*plan, error) {
	g := &graph{stored: s, nodes: map[object.ID]*node{}}
	tip, err := g.node(ctx, u.New)
	if err != nil {
		return nil, err
	}
	if tip.Type != object.TypeCommit && strings.HasPrefix(u.Ref, headsPrefix) {
		return nil, refuse(BadName, "a branch must point to a commit, and %s is a %s", tip.ID, tip.Type)
	}
	pl := &plan{graph: g, trunk: u.Ref == p.Repo.Trunk}
	if pl.line, err = pl.chooseLine(ctx, tip, u); err != nil {
		return nil, err
	}
	if err := pl.order(ctx, tip); err != nil {
		return nil, err
	}
	// A partial clone may have done without what a shared line holds, and can ask only a shared line for it.
	fromShared := func(n *node) bool { return n.on != nil && n.on.Shared() }
	if pl.trunk || slices.ContainsFunc(pl.roots, fromShared) {
		pl.line = pl.line.Share()
	}
	pl.peeled, err = g.peel(ctx, tip)
	return pl, err
}

// chooseLine returns the ref's own line for a fast-forward, and otherwise a new one.
func (pl *plan) chooseLine(ctx context.Context, tip *node, u *update) (*line.Line, error) {
	if !u.current.Exists() || u.current.Tip == u.New { // the second is a Rebuild
		return line.New(u.Ref), nil
	}
	forward, err := pl.isFastForward(ctx, tip, u.current)
	forward = forward && !strings.HasPrefix(u.Ref, tagsPrefix) // Git moves a tag only with --force.
	own, rule := u.current.Line, pl.push.Repo.RuleFor(u.Ref)
	switch {
	case err != nil:
		return nil, err
	case !forward && u.Old.IsZero():
		return nil, errUnlisted
	case !forward && rule.NoForce:
		return nil, pl.push.refuseForce(rule)
	case !forward:
		pl.forced = true
		return line.New(u.Ref), nil
	case pl.reader.RefDB.Ended(own):
		return line.New(u.Ref), nil
	case !own.Shared() && own.Len() > 0 && tip.on != nil && tip.on.Shared():
		return line.New(u.Ref), nil // it was merged, and a base now holds all that its packs do
	}
	return own, nil
}

// order appends the roots that the line lacks, parents first.
//
// A depth-first walk gives each root's new ancestors the positions just before its own. So a root
// covers the line up to itself if its parents cover all that came before the walk entered it.
func (pl *plan) order(ctx context.Context, tip *node) error {
	type frame struct {
		*node
		next    int
		entered line.Position
	}
	var stack []frame
	last := pl.line.Len()
	enter := func(n *node) (err error) {
		if !n.planned {
			n.planned, err = pl.rely(ctx, n)
			if !n.planned {
				stack = append(stack, frame{node: n, entered: last})
			}
		}
		return err
	}
	if err := enter(tip); err != nil {
		return err
	}
	for len(stack) > 0 {
		top := &stack[len(stack)-1]
		if top.next < len(top.Parents) {
			top.next++
			parent, err := pl.node(ctx, top.Parents[top.next-1])
			if err == nil {
				err = enter(parent)
			}
			if err != nil {
				return err
			}
			continue
		}
		stack = stack[:len(stack)-1]
		last++
		// The tip reaches the whole line, even if it reached the old tip through another line's copy.
		pl.append(top.node, last, top.entered, len(stack) == 0)
	}
	return nil
}

// append gives a root, whose parents are planned, its position and its frontiers.
func (pl *plan) append(n *node, at, entered line.Position, isTip bool) {
	n.Covers = nil
	for _, id := range n.Parents {
		n.Covers = n.Covers.Join(pl.nodes[id].Covers)
	}
	if isTip {
		n.Covers = n.Covers.Join(pl.line.Covers())
	}
	if isTip || n.Covers.At(pl.line.ID) >= entered {
		n.Covers = n.Covers.With(pl.line.ID, at)
	}
	n.Position, n.Needs = at, pl.line.Needs().With(pl.line.ID, at)
	// A root that is copied from another line still stands for what it did there.
	n.Landed, n.planned = slices.Concat(n.Landed, pl.push.Landed[n.ID]), true
	pl.roots = append(pl.roots, n)
}
