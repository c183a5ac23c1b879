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

// checker is Git's connectivity check. It finds the objects that each new root adds to a line, and so shows the
// line to be closed (I1). What a root's parents have at the same path is known to be there, so it reads only the
// trees that changed, and looks up only what neither the parents nor the pack explain.
type checker struct {
	*plan
	open *objectdb.Line
	// needed is what the present root may rely on: the line as it was, then its bases.
	needed objectdb.Scope
	// source is the private line that the present root is copied from, if any.
	source objectdb.Scope
	// known holds the objects met so far, whether they were there or have been added.
	known map[object.ID]fact
	// added has those of the present root, of which so many are copied.
	added  []pending
	copied int
	// chargedBytes is the memory that has been held for all those.
	chargedBytes int
	// reused says that the present root has, at a new path, an object that it does not add.
	reused bool
	// lookups counts those for objects that were sent, until known has them all.
	lookups int

	// root is the one being checked. It is checked strictly unless it is old, or the push is lenient.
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
	class sizeClass
	at    line.Position
	// pending is the object's place in added, counting from 1, until it has been written.
	pending uint32
}

func factOf(e objectdb.Entry) fact {
	return fact{t: e.Type, depth: e.Depth, class: classOf(e.Size), at: e.Position}
}

// exists is false for the fact about an object that has not been met.
func (f fact) exists() bool { return f.t != 0 }

// addition is an object to write.
type addition struct {
	id object.ID
	// previous is the parents' versions of it, which are the best bases for a delta.
	previous []object.ID
	origin
}

// pending is an addition that waits for its turn, as millions may. It has no origin if it was sent, since the pack knows that.
type pending struct {
	id       object.ID
	previous []object.ID
	from     *origin
	started  bool
}

// checkConnectivity fills added with the objects that a root adds, itself first.
func (ch *checker) checkConnectivity(ctx context.Context, root *node) (err error) {
	if ch.needed, err = ch.open.Within(ctx, root.Needs); err != nil {
		return err
	}
	clear(ch.added)
	ch.added, ch.copied, ch.source = ch.added[:0], 0, nil
	if root.on != nil && !root.on.Shared() {
		ch.source = objectdb.Scope{root.on.Whole()}
	}
	ch.root, ch.fresh = root.ID, root.on == nil
	ch.strict = ch.fresh && !ch.push.Lenient && !ch.push.salvaging
	ch.reused = false
	switch root.Type {
	case object.TypeCommit:
		err = ch.commit(ctx, root)
	case object.TypeTag:
		err = ch.annotatedTag(ctx, root)
	case object.TypeTree, object.TypeBlob:
		err = ch.object(ctx, root.ID, root.Type, nil, place{})
	}
	return err
}

func (ch *checker) commit(ctx context.Context, root *node) error {
	for _, id := range root.Parents {
		if err := expectType(id, ch.nodes.get(id).Type, object.TypeCommit); err != nil {
			return err
		}
	}
	if err := ch.addRoot(ctx, root); err != nil {
		return err
	}
	return ch.object(ctx, root.Tree, object.TypeTree, ch.parentTrees(root), place{})
}

func (ch *checker) annotatedTag(ctx context.Context, root *node) error {
	tag, err := ch.tag(ctx, root.ID)
	if err != nil {
		return err
	}
	if err := ch.addRoot(ctx, root); err != nil {
		return err
	}
	if len(root.Parents) > 0 {
		return expectType(tag.Target, ch.nodes.get(tag.Target).Type, tag.Type)
	}
	return ch.object(ctx, tag.Target, tag.Type, nil, place{})
}

// object sees to it that the line has a tree or a blob, and all that it refers to.
func (ch *checker) object(ctx context.Context, id object.ID, t object.Type, previous []object.ID, at place) error {
	if slices.Contains(previous, id) {
		return nil
	}
	if err := ch.chargeObjects(ctx); err != nil {
		return err
	}
	within, err := ch.scopeOf(ctx, id)
	if err != nil {
		return err
	}
	f, err := ch.held(ctx, within, id)
	ch.reused = ch.reused || f.exists() && f.pending == 0
	areTrees := f.t == object.TypeTree && t == object.TypeTree
	switch {
	case err != nil:
		return err
	case areTrees && ch.strict:
		return ch.graft(ctx, id, previous, at)
	case f.exists():
		return expectType(id, f.t, t)
	}
	a, err := ch.add(ctx, id, t, previous)
	if err != nil || t != object.TypeTree {
		return err
	}
	return ch.entries(ctx, &a, at)
}

// scopeOf returns where an object is looked for before it is added. One that was sent, or that comes with
// a root which is being copied, need only be kept from entering the line twice; that spares a search
// of trunk, which in a large repository reads a dozen blocks. Any other is most likely in a base.
func (ch *checker) scopeOf(ctx context.Context, id object.ID) (objectdb.Scope, error) {
	if _, sent := ch.push.incoming.find(id); sent {
		return ch.scopeOfSent(ctx)
	}
	if _, copied, err := ch.source.FindEntry(ctx, id); copied || err != nil {
		return ch.needed[:1], err
	}
	return ch.needed, nil
}

// entries checks those entries of a new tree that differ from its previous versions'.
func (ch *checker) entries(ctx context.Context, a *addition, at place) error {
	if at.depth == maxTreeDepth {
		return errTooDeep(a.id)
	}
	check := func(tree []byte) error { return ch.check(ctx, a, tree) }
	return ch.compare(ctx, a.id, a.previous, check, func(e object.TreeEntry, olds []object.TreeEntry) error {
		if t := e.Mode.Type(); t != object.TypeCommit { // A submodule's commit is in another repository.
			if err := ch.object(ctx, e.ID, t, idsOf(olds), at.below(e.Name)); err != nil {
				return err
			}
		}
		if !ch.strict {
			return nil
		}
		return ch.checkEntry(ctx, a.id, e, at.below(e.Name))
	})
}

// compare shows check a tree, unless check is nil, and then visits the entries that its previous versions lack.
func (ch *checker) compare(
	ctx context.Context, id object.ID, previous []object.ID,
	check func(tree []byte) error, visit func(e object.TreeEntry, olds []object.TreeEntry) error,
) error {
	trees, held := make([][]byte, 0, 1+len(previous)), 0
	defer func() { budget.Release(ctx, held) }()
	for _, next := range append([]object.ID{id}, previous...) {
		tree, err := ch.hold(ctx, next)
		if err != nil {
			return err
		}
		trees, held = append(trees, tree), held+len(tree)
	}
	if check != nil {
		if err := check(trees[0]); err != nil {
			return err
		}
	}
	var failure error
	fault := id.Format().Added(trees[0], trees[1:], func(e object.TreeEntry, olds []object.TreeEntry) error {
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
func (ch *checker) check(ctx context.Context, a *addition, data []byte) error {
	if !a.sent || !ch.strict {
		return nil
	}
	return ch.unlessStored(ctx, a.id, malformed(a.t, a.id, a.id.Format().Check(a.t, data)))
}

// held returns what is known of an object that this push has met or that a scope holds.
func (ch *checker) held(ctx context.Context, within objectdb.Scope, id object.ID) (fact, error) {
	if f := ch.known[id]; f.exists() {
		return f, nil
	}
	e, found, err := within.FindEntry(ctx, id)
	if !found {
		return fact{}, err
	}
	f := factOf(e)
	ch.known[id] = f
	return f, nil
}

// addRoot notes a commit or a tag for writing, and checks it.
func (ch *checker) addRoot(ctx context.Context, root *node) error {
	a, err := ch.add(ctx, root.ID, root.Type, nil)
	if err != nil || !ch.strict {
		return err
	}
	data, err := ch.content(ctx, root.ID)
	if err != nil {
		return err
	}
	return ch.check(ctx, &a, data)
}

// add notes an object for writing.
func (ch *checker) add(ctx context.Context, id object.ID, t object.Type, previous []object.ID) (addition, error) {
	from, err := ch.locate(ctx, id)
	if err != nil {
		return addition{}, err
	}
	if err := expectType(id, from.t, t); err != nil {
		return addition{}, err
	}
	if err := ch.charge(ctx, object.MaxIDBytes*(cap(previous)-usualParents)); err != nil {
		return addition{}, err
	}
	p := pending{id: id, previous: previous}
	if !from.sent {
		p.from, ch.copied = new(from), ch.copied+1
	}
	if from.sent && ch.fresh {
		ch.push.unneeded.Add(-1)
		ch.push.unneededBytes.Add(-from.entryBytes)
	}
	ch.added = append(ch.added, p)
	ch.known[id] = fact{t: t, pending: uint32(len(ch.added))}
	return addition{id, previous, from}, nil
}

func expectType(id object.ID, got, want object.Type) error {
	if got != want {
		return refuse(BadPack, "object %s is a %s, and is used as a %s", id, got, want)
	}
	return nil
}
