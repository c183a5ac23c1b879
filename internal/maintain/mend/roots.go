package mend

import (
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/panics"
)

// object returns an object of the gap, or of what that rests on, which the clone leaves out.
func (g *gap) object(ctx context.Context, id object.ID) (objectdb.Object, error) {
	if e, ok := g.sent.Find(id); ok {
		data, err := g.sent.Content(ctx, e)
		return objectdb.Object{Type: e.Type, Data: data}, err
	}
	e, found, err := append(objectdb.Scope{{Line: g.line, Last: g.after}}, g.bases...).FindEntry(ctx, id)
	if err != nil {
		return objectdb.Object{}, err
	} else if !found {
		return objectdb.Object{}, cannot("the clone did not send %s", id)
	}
	return e.Object(ctx)
}

// root is one of the gap's.
type root struct {
	pack.Root
	// inside is its parents in the gap, and outside those that survive, earlier on the line or on a base.
	inside  []*root
	outside []objectdb.Root
	// number is its place in the walk, which has parents first.
	number int
	bounds
	// covers is a position up to which it reaches everything.
	covers line.Position
}

// bounds are the positions that a root may have.
type bounds struct{ earliest, latest line.Position }

// findRoots returns the gap's roots, parents first, in the order that one push of them all would give.
//
// A commit that a base has was, as a rule, borrowed. But the line may have copied it before it took that
// base. That is certain if a claim can find it nowhere else. If the walk still finds too few, there were more
// copies, and one borrowed commit after another is taken for one, until the count is right.
func (g *gap) findRoots(ctx context.Context, attempt *guess) ([]*root, error) {
	wants, copied := g.wants(), map[object.ID]bool{}
	for _, id := range wants {
		copied[id] = true
	}
	for size := int(g.last - g.after); ; {
		w := walk{gap: g, copied: copied, met: map[object.ID]*root{}}
		for _, id := range slices.Concat(wants, g.followers) {
			if err := w.descend(ctx, id); err != nil {
				return nil, err
			}
		}
		if err := w.guessEnd(ctx, size); err != nil {
			return nil, err
		}
		switch {
		case len(w.roots) == size:
			return w.roots, nil
		case len(w.roots) > size || len(w.borrowed) == 0:
			return nil, cannot("%d commits were lost, and the clone's history has %d in their place", size, len(w.roots))
		case attempt.number > 0: // This is too slow for the first, which nearly always does.
			w.borrowed = w.suspects()
		}
		copied[g.likeliestCopy(ctx, w.borrowed, attempt)] = true
	}
}

// maxGuesses bounds the attempts at a gap whose copies can only be guessed at.
const maxGuesses = 16

// guess is one attempt to tell which commits the gap had copied.
type guess struct {
	number int
	random *rand.Rand
	// blind is set once a choice had to be made with no advice, so that another attempt could end otherwise.
	blind bool
	// indexed keeps the index's answers, from one attempt to the next.
	indexed map[object.ID]*bool
}

// likeliestCopy chooses among some commits that a base has. The index names the line for each that it held, unless
// the line is trunk's. Failing that it is the first, as copies are older than the bases that they stood in for. A
// second attempt takes the last, and the others any.
func (g *gap) likeliestCopy(ctx context.Context, borrowed []object.ID, attempt *guess) object.ID {
	if len(borrowed) == 1 {
		return borrowed[0]
	}
	if g.line.Ref != g.line.Repo().Trunk {
		g.askIndex(ctx, borrowed, attempt.indexed)
		if i := slices.IndexFunc(borrowed, func(id object.ID) bool { return *attempt.indexed[id] }); i >= 0 {
			return borrowed[i]
		}
	}
	attempt.blind = true
	switch attempt.number {
	case 0:
		return borrowed[0]
	case 1:
		return borrowed[len(borrowed)-1]
	}
	return borrowed[attempt.random.IntN(len(borrowed))]
}

// askIndex notes, for each commit that it has not yet asked about, whether the index names the gap's line.
func (g *gap) askIndex(ctx context.Context, ids []object.ID, indexed map[object.ID]*bool) {
	reader := g.reader(g.line.Repo())
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for _, id := range ids {
		if indexed[id] != nil {
			continue
		}
		named := new(bool)
		indexed[id] = named
		lookups.Go(func() (err error) {
			defer panics.Catch(&err)
			names, err := reader.IndexedLines(ctx, id)
			*named = slices.Contains(names, g.line.Name)
			return err
		})
	}
	_ = lookups.Wait() // It is only advice.
}

type walk struct {
	*gap
	copied map[object.ID]bool
	met    map[object.ID]*root
	roots  []*root
	// borrowed is the commits that were found on a base, and might have been in the gap.
	borrowed []object.ID
}

// descend adds the roots that an id reaches, depth first.
func (w *walk) descend(ctx context.Context, id object.ID) error {
	type frame struct {
		*root
		next int
	}
	stack := []frame{{root: &root{Root: pack.Root{Parents: []object.ID{id}}}}}
	for {
		top := &stack[len(stack)-1]
		if top.next == len(top.Parents) {
			if len(stack) == 1 {
				return nil
			}
			top.number, w.roots = len(w.roots), append(w.roots, top.root)
			stack = stack[:len(stack)-1]
			continue
		}
		id := top.Parents[top.next]
		top.next++
		if parent := w.met[id]; parent != nil {
			top.inside = append(top.inside, parent)
			continue
		}
		survivor, found, err := w.survivor(ctx, id)
		if err != nil {
			return err
		} else if found {
			top.outside = append(top.outside, survivor)
			continue
		}
		parent, err := w.load(ctx, id)
		if err != nil {
			return err
		}
		w.met[id], top.inside = parent, append(top.inside, parent)
		stack = append(stack, frame{root: parent})
	}
}

// suspects returns some borrowed commits, of which one at least was a copy. If a claim reaches one that it does not
// need, it is that one. If a claim reaches fewer roots than it covers, it is among those which the claim reaches.
func (w *walk) suspects() []object.ID {
	suspects := w.borrowed
	for _, c := range w.claims {
		if !c.certain || len(c.surviving) > 0 {
			continue
		}
		var stack []*root
		for _, id := range c.orphaned {
			stack = append(stack, w.met[id])
		}
		var borrowed []object.ID
		reached := map[*root]bool{}
		for len(stack) > 0 {
			r := stack[len(stack)-1]
			if stack = stack[:len(stack)-1]; r == nil || reached[r] {
				continue
			}
			reached[r], stack = true, append(stack, r.inside...)
			for _, parent := range r.outside {
				if !slices.Contains(w.borrowed, parent.ID) {
					continue
				} else if !c.needs.Includes(parent.Mark()) {
					return []object.ID{parent.ID}
				}
				borrowed = append(borrowed, parent.ID)
			}
		}
		if w.after+line.Position(len(reached)) < c.covers && len(borrowed) > 0 && len(borrowed) < len(suspects) {
			suspects = borrowed
		}
	}
	return suspects
}

// survivor looks for a parent that is not in the gap. A line holds each object once, so a parent that the line
// has after the gap was borrowed here.
func (w *walk) survivor(ctx context.Context, id object.ID) (objectdb.Root, bool, error) {
	own, onLine, err := w.survivors().FindRoot(ctx, id)
	if err != nil || onLine && own.Position <= w.after || !onLine && w.copied[id] {
		return own, onLine, err
	}
	r, found, err := w.bases.FindRoot(ctx, id)
	switch {
	case err != nil:
	case onLine && (!found || w.copied[id]):
		err = cannot("%s is needed before the position that holds it", id)
	case found && !onLine:
		w.borrowed = append(w.borrowed, id)
	}
	return r, found, err
}

func (g *gap) load(ctx context.Context, id object.ID) (*root, error) {
	o, err := g.object(ctx, id)
	if err != nil {
		return nil, err
	}
	r := &root{Root: pack.Root{ID: id, Type: o.Type}, bounds: bounds{g.after + 1, g.last}}
	switch o.Type {
	case object.TypeCommit:
		commit, err := object.ParseCommit(o.Data)
		r.Tree, r.Parents, r.Time = commit.Tree, commit.Parents, commit.Time
		return r, err
	case object.TypeTag:
		tag, err := object.ParseTag(o.Data)
		if tag.Type == object.TypeCommit || tag.Type == object.TypeTag {
			r.Parents = []object.ID{tag.Target}
		}
		return r, err
	default:
		return r, nil
	}
}

// lookupsAtOnce bounds the calls to the index that a mend has under way.
const lookupsAtOnce = 64

// recallLanded gives each root the pushed commits that the merge queue made it from. Without those the queue would
// land a change again, or take an edit that undoes one for no change at all.
func (g *gap) recallLanded(ctx context.Context, roots []*root) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupsAtOnce)
	for _, r := range roots {
		lookups.Go(func() (err error) {
			defer panics.Catch(&err)
			r.Landed, err = g.store.IndexedLanded(ctx, g.record.Key.Repo, r.ID)
			return err
		})
	}
	return lookups.Wait()
}
