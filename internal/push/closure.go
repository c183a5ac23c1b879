package push

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/history"
	"coppice.dev/coppice/internal/line"
)

// maxTreeDepth is Git's own bound on nested directories.
const maxTreeDepth = 2048

// prover finds the objects that each new root adds to a line, and so proves the line closed (I1).
// What a root's parents have at the same path is known to be there, so it reads only the trees that
// changed, and looks up only what neither the parents nor the pack explain.
type prover struct {
	*plan
	open *history.Line
	// needed is what the present root may rely on: the line as it was, then its bases.
	needed history.Scope
	// source is the private line that the present root is copied from, if any.
	source history.Scope
	// known holds the objects met so far, whether they were there or have been added.
	known map[object.ID]fact
	added []*addition
	// lookups counts those for objects that were sent, until known has them all.
	lookups int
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

func factOf(e history.Entry) fact { return fact{t: e.Type, depth: e.Depth, at: e.Position} }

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
	if pr.added, pr.source = pr.added[:0], nil; root.on != nil && !root.on.Shared() {
		pr.source = history.Scope{root.on.Whole()}
	}
	switch root.Type {
	case object.TypeCommit:
		err = pr.commit(ctx, root)
	case object.TypeTag:
		err = pr.annotatedTag(ctx, root)
	case object.TypeTree, object.TypeBlob:
		err = pr.object(ctx, root.ID, root.Type, nil, 0)
	}
	return pr.added, err
}

func (pr *prover) commit(ctx context.Context, root *node) error {
	for _, id := range root.Parents {
		if err := expectType(id, pr.nodes[id].Type, object.TypeCommit); err != nil {
			return err
		}
	}
	if _, err := pr.add(ctx, root.ID, root.Type, nil); err != nil {
		return err
	}
	return pr.object(ctx, root.Tree, object.TypeTree, pr.parentTrees(root), 0)
}

func (pr *prover) annotatedTag(ctx context.Context, root *node) error {
	tag, err := pr.tag(ctx, root.ID)
	if err != nil {
		return err
	}
	if _, err := pr.add(ctx, root.ID, root.Type, nil); err != nil {
		return err
	}
	if len(root.Parents) > 0 {
		return expectType(tag.Target, pr.nodes[tag.Target].Type, tag.Type)
	}
	return pr.object(ctx, tag.Target, tag.Type, nil, 0)
}

// object sees to it that the line has a tree or a blob, and all that it refers to.
func (pr *prover) object(ctx context.Context, id object.ID, t object.Type, previous []object.ID, depth int) error {
	if slices.Contains(previous, id) {
		return nil
	}
	within, err := pr.scopeOf(ctx, id)
	if err != nil {
		return err
	}
	if f, err := pr.held(ctx, within, id); err != nil {
		return err
	} else if f.exists() {
		return expectType(id, f.t, t)
	}
	tree, err := pr.add(ctx, id, t, previous)
	if err != nil || t != object.TypeTree {
		return err
	}
	if depth == maxTreeDepth {
		return refuse(BadPack, "tree %s is nested over %d deep", id, maxTreeDepth)
	}
	return pr.entries(ctx, id, tree, previous, depth)
}

// scopeOf returns where an object is looked for before it is added. One that was sent, or that comes with
// a root which is being copied, need only be kept from entering the line twice; that spares a search
// of trunk, which in a large repository reads a dozen blocks. Any other is most likely in a base.
func (pr *prover) scopeOf(ctx context.Context, id object.ID) (history.Scope, error) {
	if _, sent := pr.push.incoming.find(id); sent {
		return pr.scopeOfSent(ctx)
	}
	if _, copied, err := pr.source.FindEntry(ctx, id); copied || err != nil {
		return pr.needed[:1], err
	}
	return pr.needed, nil
}

// entries proves those entries of a new tree that differ from its previous versions'.
func (pr *prover) entries(ctx context.Context, id object.ID, tree []byte, previous []object.ID, depth int) error {
	parents := make([][]byte, len(previous))
	for i, id := range previous {
		var err error
		if parents[i], err = pr.content(ctx, id); err != nil {
			return err
		}
	}
	var failure error
	fault := object.Added(tree, parents, func(e object.TreeEntry, olds []object.TreeEntry) error {
		t := e.Mode.Type()
		if t == object.TypeCommit {
			return nil // a submodule's commit is in another repository
		}
		if failure = pr.object(ctx, e.ID, t, idsOf(olds), depth+1); failure == nil && e.IsGitmodules() {
			failure = pr.gitmodules(ctx, e.ID)
		}
		return failure
	})
	if failure != nil {
		return failure
	}
	return malformed(object.TypeTree, id, fault)
}

func idsOf(entries []object.TreeEntry) []object.ID {
	ids := make([]object.ID, len(entries))
	for i, e := range entries {
		ids[i] = e.ID
	}
	return ids
}

func (pr *prover) gitmodules(ctx context.Context, id object.ID) error {
	if pr.push.Lenient {
		return nil
	}
	blob, err := pr.content(ctx, id)
	if err != nil {
		return err
	}
	return malformed(object.TypeBlob, id, object.CheckGitmodules(blob))
}

// held returns what is known of an object that this push has met or that a scope holds.
func (pr *prover) held(ctx context.Context, within history.Scope, id object.ID) (fact, error) {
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

// add notes an object for writing, checks it if it is new to the repository, and returns its
// content unless it is a blob.
func (pr *prover) add(ctx context.Context, id object.ID, t object.Type, previous []object.ID) ([]byte, error) {
	from, err := pr.locate(ctx, id)
	if err != nil {
		return nil, err
	}
	if err := expectType(id, from.t, t); err != nil {
		return nil, err
	}
	a := &addition{id: id, previous: previous, origin: from}
	pr.added = append(pr.added, a)
	pr.known[id] = fact{t: t, pending: uint32(len(pr.added))}
	if t == object.TypeBlob {
		return nil, nil
	}
	data, err := pr.content(ctx, id)
	if err != nil || !from.sent || pr.push.Lenient {
		return data, err
	}
	return data, malformed(t, id, object.Check(t, data))
}

func expectType(id object.ID, got, want object.Type) error {
	if got != want {
		return refuse(BadPack, "object %s is a %s, and is used as a %s", id, got, want)
	}
	return nil
}
