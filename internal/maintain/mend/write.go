package mend

import (
	"context"
	"io"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
)

// maxDiffBytes is the size of the largest object that is stored as a delta.
const maxDiffBytes = 16 << 20

// writer writes a gap's roots, each with the objects that it adds to the line. Objects are not checked for
// form: each is named by something that has survived, so it is the very one that was accepted before.
type writer struct {
	*gap
	out *pack.Writer
	// needs is that of the root in hand, and added is the objects that it adds.
	needs line.Frontier
	added []addition
	// taken holds the objects that have been added. Those that have been written too have a Position.
	taken map[object.ID]pack.Entry
	// loans holds those that are due by each position, and early those that no root has reached yet.
	loans map[line.Position][]loan
	early map[object.ID]bool
}

// addition is an object, and its version in the first parent that has one.
type addition struct{ id, previous object.ID }

func (g *gap) write(ctx context.Context, out io.Writer, roots []*root, scratchDir string) error {
	w := &writer{
		gap: g, out: pack.NewWriter(out, g.after, scratchDir),
		needs: g.before.Needs, taken: map[object.ID]pack.Entry{},
		loans: map[line.Position][]loan{}, early: map[object.ID]bool{},
	}
	for _, c := range g.claims {
		due := c.needs.At(g.line.ID)
		w.loans[due] = append(w.loans[due], c.loans...)
	}
	defer w.out.Discard()
	for _, r := range roots {
		if err := w.gather(ctx, r); err != nil {
			return err
		}
		w.out.StartRoot(r.Root)
		for _, a := range w.added {
			if err := w.writeObject(ctx, a, r.Position); err != nil {
				return err
			}
		}
	}
	for _, c := range g.claims {
		last := roots[min(c.needs.At(g.line.ID), g.last)-g.after-1]
		if slices.ContainsFunc(last.Needs, func(m line.Mark) bool { return !c.needs.Includes(m) }) {
			return cannot("%s would need more than a ref that rests on it has", last.ID)
		}
	}
	return w.out.Close()
}

// gather finds the objects that a root adds, and what it needs and covers.
func (w *writer) gather(ctx context.Context, r *root) error {
	var trees []object.ID
	for _, parent := range r.inside {
		r.Covers, trees = r.Covers.Join(parent.Covers), append(trees, parent.Tree)
	}
	for _, parent := range r.outside {
		r.Covers, trees, w.needs = r.Covers.Join(parent.Covers), append(trees, parent.Tree), w.needs.Join(parent.Needs)
	}
	w.added, w.taken[r.ID] = append(w.added[:0], addition{id: r.ID}), pack.Entry{}
	var err error
	switch {
	case r.Type == object.TypeCommit:
		err = w.require(ctx, r.Tree, object.TypeTree, trees)
	case r.Type == object.TypeTree:
		err = w.requireEntries(ctx, r.ID, nil)
	case r.Type == object.TypeTag && len(r.Parents) == 0:
		err = w.requireTarget(ctx, r.ID)
	}
	if err == nil {
		err = w.lend(ctx, w.loans[r.Position])
	}
	if r.covers == r.Position && len(w.early) == 0 {
		r.Covers = r.Covers.With(w.line.ID, r.covers)
	}
	w.needs = w.needs.With(w.line.ID, r.Position)
	r.Needs = w.needs
	return err
}

// lend adds the loans that no root has brought by now. Whatever was said to cover this far does reach them, as
// they were no later before. The gap's own roots may not, and so cover nothing more until one does.
func (w *writer) lend(ctx context.Context, loans []loan) error {
	early := maps.Clone(w.early)
	for _, l := range loans {
		added := len(w.added)
		if err := w.require(ctx, l.id, l.t, nil); err != nil {
			return err
		}
		if len(w.added) > added {
			early[l.id] = true
		}
	}
	w.early = early
	return nil
}

func (w *writer) requireTarget(ctx context.Context, id object.ID) error {
	data, err := w.content(ctx, id)
	if err != nil {
		return err
	}
	tag, err := object.ParseTag(data)
	if err != nil {
		return err
	}
	return w.require(ctx, tag.Target, tag.Type, nil)
}

// require sees to it that the root in hand has a tree or a blob, and all that it refers to.
func (w *writer) require(ctx context.Context, id object.ID, t object.Type, previous []object.ID) error {
	delete(w.early, id)
	if _, taken := w.taken[id]; taken || slices.Contains(previous, id) {
		return nil
	}
	if held, err := w.held(ctx, id); held || err != nil {
		return err
	}
	a := addition{id: id}
	if len(previous) > 0 {
		a.previous = previous[0]
	}
	w.added, w.taken[id] = append(w.added, a), pack.Entry{}
	if t != object.TypeTree {
		return nil
	}
	return w.requireEntries(ctx, id, previous)
}

func (w *writer) requireEntries(ctx context.Context, id object.ID, previous []object.ID) error {
	trees := make([][]byte, 1+len(previous))
	for i, id := range append([]object.ID{id}, previous...) {
		var err error
		if trees[i], err = w.content(ctx, id); err != nil {
			return err
		}
	}
	return object.Added(trees[0], trees[1:], func(e object.TreeEntry, olds []object.TreeEntry) error {
		if e.Mode.Type() == object.TypeCommit {
			return nil // a submodule
		}
		var previous []object.ID
		for _, old := range olds {
			previous = append(previous, old.ID)
		}
		return w.require(ctx, e.ID, e.Mode.Type(), previous)
	})
}

// held reports whether an object survives within what the root in hand needs. A line holds each object once,
// so one that comes after the gap was borrowed here, and the root then needs the base that has it.
func (w *writer) held(ctx context.Context, id object.ID) (bool, error) {
	own, onLine, err := w.survivors().FindEntry(ctx, id)
	if err != nil || onLine && own.Position <= w.after {
		return onLine, err
	}
	e, found, err := w.bases.FindEntry(ctx, id)
	switch {
	case err != nil:
		return false, err
	case found && w.needs.Includes(line.Mark{Line: e.Line.ID, Position: e.Position}):
		return true, nil
	case !onLine:
		return false, nil
	case !found:
		return false, cannot("%s is needed before the position that holds it", id)
	}
	holder, err := e.Line.Root(ctx, e.Position)
	w.needs = w.needs.Join(holder.Needs)
	return true, err
}

func (w *writer) content(ctx context.Context, id object.ID) ([]byte, error) {
	o, err := w.object(ctx, id)
	return o.Data, err
}

func (w *writer) writeObject(ctx context.Context, a addition, at line.Position) error {
	e := pack.Entry{ID: a.id, Position: at}
	if sent, ok := w.sent.Find(a.id); ok && sent.Base.IsZero() && sent.Size > maxDiffBytes {
		e.Type, e.Size = sent.Type, sent.Size
		w.taken[a.id] = e
		w.out.StartEntry(e)
		return w.sent.WriteEntry(w.out, sent)
	}
	o, err := w.object(ctx, a.id)
	if err != nil {
		return err
	}
	e.Type, e.Size = o.Type, int64(len(o.Data))
	var entry []byte
	base := w.taken[a.previous]
	if base.Type == e.Type && base.Depth < pack.MaxDepth && max(base.Size, e.Size) <= maxDiffBytes {
		previous, err := w.content(ctx, base.ID)
		if err != nil {
			return err
		}
		if delta := packfile.Diff(previous, o.Data); delta != nil {
			entry, e.Depth, e.BaseAt = packfile.AppendDelta(nil, base.ID, delta), base.Depth+1, base.Position
		}
	}
	if entry == nil {
		entry = packfile.AppendWhole(nil, o.Type, o.Data)
	}
	w.taken[a.id] = e
	w.out.StartEntry(e)
	_, err = w.out.Write(entry)
	return err
}
