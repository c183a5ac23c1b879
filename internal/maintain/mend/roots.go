package mend

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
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
	// unsigned is what objectdb.MayBeUnsigned says of it.
	unsigned bool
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
// Each commit that the walk finds was in the gap, since something that has survived needs it and can find it nowhere else.
// So if they are as many as the gap's positions, they are all. If they are fewer, the line had copied commits that a base
// has too, or has been cut and has no tip. Nothing then says which the others were.
func (g *gap) findRoots(ctx context.Context) ([]*root, error) {
	wants := g.wants()
	w := walk{gap: g, claimed: map[object.ID]bool{}, met: map[object.ID]*root{}}
	for _, id := range wants {
		w.claimed[id] = true
	}
	for _, id := range slices.Concat(wants, g.followers) {
		if err := w.descend(ctx, id); err != nil {
			return nil, err
		}
	}
	if size := int(g.last - g.after); len(w.roots) != size {
		return nil, cannot("%d commits were lost, and the clone's history has %d in their place", size, len(w.roots))
	}
	return w.roots, nil
}

type walk struct {
	*gap
	// claimed is the commits that were in the gap even if a base has them too.
	claimed map[object.ID]bool
	met     map[object.ID]*root
	roots   []*root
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

// survivor looks for a parent that is not in the gap. A line holds each object once, so a parent that the line
// has after the gap was borrowed here.
func (w *walk) survivor(ctx context.Context, id object.ID) (objectdb.Root, bool, error) {
	own, onLine, err := w.survivors().FindRoot(ctx, id)
	if err != nil || onLine && own.Position <= w.after || !onLine && w.claimed[id] {
		return own, onLine, err
	}
	r, found, err := w.bases.FindRoot(ctx, id)
	if err == nil && onLine && (!found || w.claimed[id]) {
		err = cannot("%s is needed before the position that holds it", id)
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
		r.Landed, r.unsigned = objectdb.SignedLanded(g.line.Repo(), o.Data), objectdb.MayBeUnsigned(g.line.Repo(), commit)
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
