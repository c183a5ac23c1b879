package push

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// entryWorkBytes is the work of comparing an entry with one tree.
const entryWorkBytes = 128

// prover finds the objects that each new root adds to a line, and so proves the line closed (I1).
// What a root's parents have at the same path is known to be there, so it reads only the trees that
// changed, and looks up only what neither the parents nor the pack explain.
type prover struct {
	*plan
	open *objectdb.Line
	// needed is what the present root may rely on: the line as it was, then its bases.
	needed objectdb.Scope
	// source is the private line that the present root is copied from, if any.
	source objectdb.Scope
	// known holds the objects met so far, whether they were there or have been added.
	known map[object.ID]fact
	added []*addition
	// reused says that the present root has, at a new path, an object that it does not add.
	reused bool
	// lookups counts those for objects that were sent, until known has them all.
	lookups int

	// root is the one being proved. It is checked strictly unless it is old, or the push is lenient.
	root   object.ID
	strict bool
	// fresh says that no line has the root yet.
	fresh     bool
	checkouts checkouts
}

// fact is what is known about an object that the line has or is getting. A push may have
// millions, so it is small and has no pointer.
type fact struct {
	t     object.Type
	depth uint8
	at    line.Position
	// pending is the object's place in added, counting from 1, until it has been written.
	pending uint32
}

func factOf(e objectdb.Entry) fact { return fact{t: e.Type, depth: e.Depth, at: e.Position} }

// exists is false for the fact about an object that has not been met.
func (f fact) exists() bool { return f.t != 0 }

// addition is an object to write.
type addition struct {
	id object.ID
	// previous is the parents' versions of it, which are the best bases for a delta.
	previous []object.ID
	origin
	started bool
}

// prove returns the objects that a root adds, itself first.
func (pr *prover) prove(ctx context.Context, root *node) (_ []*addition, err error) {
	if pr.needed, err = pr.open.Within(ctx, root.Needs); err != nil {
		return nil, err
	}
	pr.added, pr.source = pr.added[:0], nil
	if root.on != nil && !root.on.Shared() {
		pr.source = objectdb.Scope{root.on.Whole()}
	}
	pr.root, pr.fresh = root.ID, root.on == nil
	pr.strict = pr.fresh && !pr.push.Lenient
	pr.reused = false
	switch root.Type {
	case object.TypeCommit:
		err = pr.commit(ctx, root)
	case object.TypeTag:
		err = pr.annotatedTag(ctx, root)
	case object.TypeTree, object.TypeBlob:
		err = pr.object(ctx, root.ID, root.Type, nil, place{})
	}
	return pr.added, err
}

func (pr *prover) commit(ctx context.Context, root *node) error {
	for _, id := range root.Parents {
		if err := expectType(id, pr.nodes[id].Type, object.TypeCommit); err != nil {
			return err
		}
	}
	if err := pr.addRoot(ctx, root); err != nil {
		return err
	}
	return pr.object(ctx, root.Tree, object.TypeTree, pr.parentTrees(root), place{})
}

func (pr *prover) annotatedTag(ctx context.Context, root *node) error {
	tag, err := pr.tag(ctx, root.ID)
	if err != nil {
		return err
	}
	if err := pr.addRoot(ctx, root); err != nil {
		return err
	}
	if len(root.Parents) > 0 {
		return expectType(tag.Target, pr.nodes[tag.Target].Type, tag.Type)
	}
	return pr.object(ctx, tag.Target, tag.Type, nil, place{})
}

// object sees to it that the line has a tree or a blob, and all that it refers to.
func (pr *prover) object(ctx context.Context, id object.ID, t object.Type, previous []object.ID, at place) error {
	if slices.Contains(previous, id) {
		return nil
	}
	within, err := pr.scopeOf(ctx, id)
	if err != nil {
		return err
	}
	f, err := pr.held(ctx, within, id)
	pr.reused = pr.reused || f.exists() && f.pending == 0
	switch {
	case err != nil:
		return err
	case f.t == object.TypeTree && t == object.TypeTree && pr.strict:
		return pr.graft(ctx, id, previous, at)
	case f.exists():
		return expectType(id, f.t, t)
	}
	a, err := pr.add(ctx, id, t, previous)
	if err != nil || t != object.TypeTree {
		return err
	}
	return pr.entries(ctx, a, at)
}

// scopeOf returns where an object is looked for before it is added. One that was sent, or that comes with
// a root which is being copied, need only be kept from entering the line twice; that spares a search
// of trunk, which in a large repository reads a dozen blocks. Any other is most likely in a base.
func (pr *prover) scopeOf(ctx context.Context, id object.ID) (objectdb.Scope, error) {
	if _, sent := pr.push.incoming.find(id); sent {
		return pr.scopeOfSent(ctx)
	}
	if _, copied, err := pr.source.FindEntry(ctx, id); copied || err != nil {
		return pr.needed[:1], err
	}
	return pr.needed, nil
}

// entries proves those entries of a new tree that differ from its previous versions'.
func (pr *prover) entries(ctx context.Context, a *addition, at place) error {
	if at.depth == maxTreeDepth {
		return errTooDeep(a.id)
	}
	check := func(tree []byte) error { return pr.check(ctx, a, tree) }
	return pr.compare(ctx, a.id, a.previous, check, func(e object.TreeEntry, olds []object.TreeEntry) error {
		if t := e.Mode.Type(); t != object.TypeCommit { // A submodule's commit is in another repository.
			if err := pr.object(ctx, e.ID, t, idsOf(olds), at.below(e.Name)); err != nil {
				return err
			}
		}
		if !pr.strict {
			return nil
		}
		return pr.checkEntry(ctx, a.id, e, at.below(e.Name))
	})
}

// compare shows check a tree, unless check is nil, and then visits the entries that its previous versions lack.
func (pr *prover) compare(
	ctx context.Context, id object.ID, previous []object.ID,
	check func(tree []byte) error, visit func(e object.TreeEntry, olds []object.TreeEntry) error,
) error {
	trees, held := make([][]byte, 0, 1+len(previous)), 0
	defer func() { budget.Release(ctx, held) }()
	for _, next := range append([]object.ID{id}, previous...) {
		tree, err := pr.hold(ctx, next)
		if err != nil {
			return err
		}
		trees, held = append(trees, tree), held+len(tree)
	}
	if err := budget.Work(ctx, held+budget.StepBytes); err != nil {
		return err
	}
	if check != nil {
		if err := check(trees[0]); err != nil {
			return err
		}
	}
	var failure error
	fault := object.Added(trees[0], trees[1:], func(e object.TreeEntry, olds []object.TreeEntry) error {
		if failure = budget.Work(ctx, len(trees)*entryWorkBytes); failure == nil {
			failure = visit(e, olds)
		}
		return failure
	})
	if failure != nil {
		return failure
	}
	return malformed(object.TypeTree, id, fault)
}

// idsOf returns the distinct ids of some entries.
func idsOf(entries []object.TreeEntry) []object.ID {
	ids := make([]object.ID, 0, len(entries))
	for _, e := range entries {
		if !slices.Contains(ids, e.ID) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// check refuses a new object that a strict client would.
func (pr *prover) check(ctx context.Context, a *addition, data []byte) error {
	if !a.sent || !pr.strict {
		return nil
	}
	return pr.unlessStored(ctx, a.id, malformed(a.t, a.id, object.Check(a.t, data)))
}

// held returns what is known of an object that this push has met or that a scope holds.
func (pr *prover) held(ctx context.Context, within objectdb.Scope, id object.ID) (fact, error) {
	if f := pr.known[id]; f.exists() {
		return f, nil
	}
	e, found, err := within.FindEntry(ctx, id)
	if !found {
		return fact{}, err
	}
	f := factOf(e)
	pr.known[id] = f
	return f, nil
}

// addRoot notes a commit or a tag for writing, and checks it.
func (pr *prover) addRoot(ctx context.Context, root *node) error {
	a, err := pr.add(ctx, root.ID, root.Type, nil)
	if err != nil || !pr.strict {
		return err
	}
	data, err := pr.content(ctx, root.ID)
	if err != nil {
		return err
	}
	return pr.check(ctx, a, data)
}

// add notes an object for writing.
func (pr *prover) add(ctx context.Context, id object.ID, t object.Type, previous []object.ID) (*addition, error) {
	from, err := pr.locate(ctx, id)
	if err != nil {
		return nil, err
	}
	if err := expectType(id, from.t, t); err != nil {
		return nil, err
	}
	a := &addition{id: id, previous: previous, origin: from}
	if from.sent && pr.fresh {
		pr.push.unneeded.Add(-1)
		pr.push.unneededBytes.Add(-from.entryBytes)
	}
	pr.added = append(pr.added, a)
	pr.known[id] = fact{t: t, pending: uint32(len(pr.added))}
	return a, nil
}

func expectType(id object.ID, got, want object.Type) error {
	if got != want {
		return refuse(BadPack, "object %s is a %s, and is used as a %s", id, got, want)
	}
	return nil
}
