package push

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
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
	// wary ends the plan once the roots that it copies, which have rootBytes, pass muchCopyBytes.
	wary      bool
	rootBytes int64
	// crowded is set once the bound on bases has kept the line from borrowing, and absorbing is the last lender that it
	// has since chosen to copy from.
	crowded   bool
	absorbing line.ID
	// spare lets the line pass its bound on bases.
	spare bool
	// copiesFreely exempts what is copied from the limit on bytes written. The line is then trunk's and out of
	// bases, or else is one of a few that go on for good, and so take each object once.
	copiesFreely bool
}

// An approach is one way to plan a change. A line copies what it may not borrow, and that may be more than a push can write.
// It then takes spare bases. A shared line cannot borrow from any other that is not of a lower rank, so its ref must first
// move to a new line, which has no rank yet. Each such move costs two bases.
type approach int

const (
	copyLittle approach = iota
	borrowMore
	copyAll
)

// plan works out the change that moves a ref to its new tip, or refuses it.
func (g *graph) plan(ctx context.Context, u *update) (*plan, error) {
	for how := copyLittle; ; how++ {
		pl, err := g.planBy(ctx, u, how)
		if !errors.Is(err, errMuchToCopy) {
			return pl, err
		}
		g.reset(ctx)
	}
}

func (g *graph) planBy(ctx context.Context, u *update, how approach) (*plan, error) {
	isBranch := strings.HasPrefix(u.Ref, headsPrefix)
	tip, err := g.descend(ctx, u.New, !isBranch)
	if err != nil {
		return nil, err
	}
	if tip.Type != object.TypeCommit && isBranch {
		return nil, refuse(BadName, "a branch must point to a commit, and %s is a %s", tip.ID, tip.Type)
	}
	pl := &plan{graph: g, trunk: u.Ref == g.push.Repo.Trunk}
	if pl.line, err = pl.chooseLine(ctx, tip, u); err != nil {
		return nil, err
	}
	if err := pl.take(ctx, how, u); err != nil {
		return nil, err
	}
	if err := pl.order(ctx, tip); err != nil {
		return nil, err
	}
	// A partial clone may have done without what a shared line holds, and can ask only a shared line for it.
	fromShared := func(n *node) bool { return n.on != nil && n.on.Shared() }
	lends := pl.trunk || u.Ref == g.push.comingTrunk
	if lends || slices.ContainsFunc(pl.roots, fromShared) {
		pl.line = pl.line.Share()
	}
	if pl.peeled, err = g.peel(ctx, tip); err != nil {
		return nil, err
	}
	return pl, pl.recallUnsigned(ctx)
}

// recallUnsigned finds out what the queue's unsigned commits stand for, if they were sent and not copied from a line.
func (pl *plan) recallUnsigned(ctx context.Context) error {
	var sent []*pack.Root
	for _, n := range pl.roots {
		if n.unsigned && n.on == nil {
			sent = append(sent, &n.Root)
		}
	}
	err := pl.push.store.RecallUnsigned(ctx, pl.push.Repo.ID, sent)
	for _, root := range sent {
		err = cmp.Or(err, pl.charge(ctx, parentBytes*len(root.Landed)))
	}
	return err
}

// take readies the plan for an approach.
func (pl *plan) take(ctx context.Context, how approach, u *update) error {
	pl.wary = how != copyAll
	pl.spare = how == borrowMore || how == copyAll && !pl.line.Shared()
	if u.current.Exists() {
		rule := pl.push.Repo.RuleFor(u.Ref)
		outOfBases := how == copyAll && len(u.current.Line.Bases) > spareBases
		lasts := rule.NoForce && rule.NoDelete && (pl.trunk || string(rule.Refs) == u.Ref)
		pl.copiesFreely = pl.trunk && outOfBases || lasts
	}
	if how != borrowMore || !pl.line.Shared() {
		return nil
	}
	pl.line = line.New(u.Ref)
	old, err := pl.node(ctx, u.current.Tip)
	if err != nil {
		return err
	}
	if old.planned, err = pl.rely(ctx, old); err == nil && !old.planned {
		err = errMuchToCopy
	}
	return err
}

// chooseLine returns the ref's own line for a fast-forward, and otherwise a new one.
func (pl *plan) chooseLine(ctx context.Context, tip *node, u *update) (*line.Line, error) {
	if !u.current.Exists() || u.current.Tip == u.New { // the second is a Rebuild
		return line.New(u.Ref), nil
	}
	forward, err := pl.isFastForward(ctx, tip, u.current)
	forward = forward && !strings.HasPrefix(u.Ref, tagsPrefix) // Git moves a tag only with --force.
	if err == nil && u.Old.IsZero() {
		err = pl.admitUnshown(ctx, u.current, forward)
	}
	own, rule := u.current.Line, pl.push.Repo.RuleFor(u.Ref)
	switch {
	case err != nil:
		return nil, err
	case !forward && pl.push.forbidsForce(rule, u):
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

// admitUnshown decides on a push with a zero old id, to a branch that exists and that its caller owns, under a name
// that hundreds of clients share. The push has asked for this by an option.
//
// A plain push to a branch that it was not shown sends the same bytes as a lease that says "only if it does not exist".
// To refuse both may refuse most pushes of a fleet that shares a user name. So this push lands if it is a fast-forward
// from a commit that only this branch has: whoever built on that knew of the branch, and is not out to create it.
func (pl *plan) admitUnshown(ctx context.Context, current *refdb.Record, forward bool) error {
	if !forward || current.Line.Shared() {
		return errUnlisted
	}
	old, err := pl.reader.TipRoot(ctx, current)
	if err != nil {
		return err
	}
	if old.Line.ID != current.Line.ID {
		return errUnlisted
	}
	_, elsewhere, err := pl.scope.Beyond(old.Covers.With(current.Line.ID, current.Line.Len())).FindRoot(ctx, old.ID)
	if err == nil && (elsewhere || !pl.isOnlyOn(ctx, current.Ref(), old.ID)) {
		return errUnlisted
	}
	return err
}

// isOnlyOn reports whether it can be proved that no other ref's line holds a commit.
func (pl *plan) isOnlyOn(ctx context.Context, ref string, id object.ID) bool {
	elsewhere := false
	err := pl.reader.Locate(ctx, objectdb.Search{
		IDs:   []object.ID{id},
		Lacks: func(object.ID) bool { return !elsewhere },
		Try: func(ctx context.Context, records []*refdb.Record) error {
			isOwn := func(r *refdb.Record) bool { return r.Ref() == ref }
			others, err := pl.reader.SoundParts(ctx, slices.DeleteFunc(slices.Clone(records), isOwn)...)
			if err == nil && !elsewhere {
				_, elsewhere, err = others.FindRoot(ctx, id)
			}
			return err
		},
	})
	return err == nil && !elsewhere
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
				err = cmp.Or(err, pl.countCopy(ctx, n))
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
		if err := pl.charge(ctx, frontierBytes(top.Root)); err != nil {
			return err
		}
	}
	return nil
}

// append gives a root, whose parents are planned, its position and its frontiers.
func (pl *plan) append(n *node, at, entered line.Position, isTip bool) {
	n.Covers = nil
	for _, id := range n.Parents {
		n.Covers = n.Covers.Join(pl.nodes.get(id).Covers)
	}
	if isTip {
		n.Covers = n.Covers.Join(pl.line.Covers())
	}
	if isTip || n.Covers.At(pl.line.ID) >= entered {
		n.Covers = n.Covers.With(pl.line.ID, at)
	}
	n.Position, n.Needs = at, pl.line.Needs().With(pl.line.ID, at)
	// A root that is copied from another line still stands for what it did there.
	if more := pl.push.Landed[n.ID]; len(more) > 0 {
		n.Landed = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(n.Landed, more)), object.ID.Compare))
	}
	n.planned = true
	pl.roots = append(pl.roots, n)
}
