package fetch

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/snapshot"
	"coppice.dev/coppice/internal/support/budget"
)

// maxPicks bounds the objects that one walk holds in memory, at about 200 bytes each (I7).
var maxPicks = 3 << 20

// fate is what becomes of an object that the picker has met.
type fate byte

const (
	unmet fate = iota
	// owned: the client has it, and all that it reaches, unless its filter excludes them.
	owned
	// omitted: the client does without it. This alone may be forgotten at any time.
	omitted
	picked
	// placing and placed: picked, and on its way into the plan or already there.
	placing
	placed
)

// picker picks objects by comparing each tree with trees that the client will have, so that its cost
// is set by the change.
type picker struct {
	*plan
	usage  *usage
	filter filter
	kept   *lasting
	// mayBeRecipe says that the client is a distant cache.
	mayBeRecipe bool
	thin        bool
	// noteTree lets the client ask later for the tree of a commit on a private line.
	noteTree func(context.Context, objectdb.Root)
	fates    map[object.ID]fate
	// checkout, if not nil, is what the plan starts with. Fates has only those of its objects that have been recalled.
	checkout *snapshot.Checkout
	// picks are those of one root, until they are arranged.
	picks []pick
	// depths holds the length of each chain in the pack since its first delta that is not as it is stored.
	depths map[object.ID]int
	memory memory
	// pending is the stack of the walk of a tree, which may be nested to any depth.
	pending []child
	// removals are those of the commit whose tree is being walked.
	removals removals
	resends  resends
	encoder  *encoder
}

// child is a tree or blob that the walk has yet to look at.
type child struct {
	id object.ID
	t  object.Type
	// olds stand at its path in the trees that the client will have.
	olds []object.ID
}

// pick is an object to send, what stood at its path before, and the base that it is stored against.
type pick struct {
	objectdb.Entry
	scope     objectdb.Scope
	old, base object.ID
}

func (s *session) newPicker() *picker {
	return &picker{
		plan: s.newPlan("walk"), usage: s.usage, filter: s.filter, kept: s.kept, thin: s.thin, noteTree: s.noteTree,
		mayBeRecipe: s.Recipes != nil,
		fates:       map[object.ID]fate{}, depths: map[object.ID]int{}, encoder: s.fetcher.encoder,
	}
}

// isPicked is for an object that has just been recalled.
func (p *picker) isPicked(id object.ID) bool { return p.fates[id] >= picked }

func (p *picker) isEmpty() bool { return p.objects == 0 && len(p.picks) == 0 }

// own notes an object of a tree that the client will have. Unless it has been met, the client has it now,
// or does without it.
func (p *picker) own(id object.ID, t object.Type) {
	switch {
	case p.fates[id] != unmet:
	case p.filter.excludes(t, 0):
		p.fates[id] = omitted
	default:
		p.fates[id] = owned
	}
}

func (p *picker) add(e objectdb.Entry, scope objectdb.Scope, old object.ID) {
	p.fates[e.ID], p.picks = picked, append(p.picks, pick{Entry: e, scope: scope, old: old})
}

// pickWanted picks a tag, tree or blob whatever the filter says.
func (p *picker) pickWanted(ctx context.Context, scope objectdb.Scope, id object.ID) error {
	if err := p.recall(ctx, id); err != nil || p.isPicked(id) {
		return err
	}
	e, err := scope.Entry(ctx, id)
	if err != nil || p.canLeanOn(id, e.Type) { // The client has it, and a delta may have been sent that needs its copy.
		return err
	}
	p.add(e, scope, object.ID{})
	if e.Type == object.TypeBlob {
		return nil
	}
	if e.Type == object.TypeTree {
		if err := p.pushChildren(ctx, scope, e, nil); err != nil {
			return err
		}
		return p.pickPending(ctx, scope)
	}
	data, err := e.Load(ctx)
	if err != nil {
		return err
	}
	tag, err := object.ParseTag(data)
	budget.Release(ctx, len(data))
	namesContent := tag.Type == object.TypeTree || tag.Type == object.TypeBlob
	if err != nil || !namesContent {
		return err // Any other target is a root, and is walked to.
	}
	return p.pickWanted(ctx, scope, tag.Target) // It is no tag, so this ends there.
}

// pickCommit picks a commit, and what its tree adds to those of others that the client will have.
func (p *picker) pickCommit(ctx context.Context, scope objectdb.Scope, root objectdb.Root, others []objectdb.Root) error {
	e, err := objectdb.Scope{positionOf(root)}.Entry(ctx, root.ID)
	if err != nil {
		return err
	}
	p.add(e, scope, object.ID{})
	if p.filter.trees && !root.Line.Shared() {
		p.noteTree(ctx, root)
		return nil
	}
	olds := make([]object.ID, len(others))
	for i, other := range others {
		olds[i] = other.Tree
	}
	p.removals = newRemovals(root, others)
	p.pending = append(p.pending, child{root.Tree, object.TypeTree, olds})
	if err := p.pickPending(ctx, scope); err != nil {
		return err
	}
	return p.dropCopies(ctx, scope)
}

// pickPending walks depth first until the stack is empty.
func (p *picker) pickPending(ctx context.Context, scope objectdb.Scope) error {
	for len(p.pending) > 0 {
		next := p.pending[len(p.pending)-1]
		p.pending = p.pending[:len(p.pending)-1]
		if err := p.pickChild(ctx, scope, next); err != nil {
			return err
		}
	}
	return nil
}

func (p *picker) pickChild(ctx context.Context, scope objectdb.Scope, c child) error {
	id, t, olds := c.id, c.t, c.olds
	for _, old := range olds {
		if err := p.recall(ctx, old); err != nil {
			return err
		}
		p.own(old, t)
	}
	if err := p.recall(ctx, id); err != nil || p.fates[id] != unmet {
		return err
	}
	if omit, err := p.omits(ctx, scope, id, t); omit || err != nil {
		p.fates[id] = omitted
		return err
	}
	e, err := scope.Entry(ctx, id)
	if err != nil {
		return err
	}
	if moved, err := p.wasMoved(ctx, scope, e); moved || err != nil {
		return err
	}
	if restored, err := p.wasRestored(ctx, scope, e, len(olds) == 0); restored || err != nil {
		return err
	}
	p.add(e, scope, cmp.Or(olds...))
	if t == object.TypeBlob {
		return nil
	}
	return p.pushChildren(ctx, scope, e, olds)
}

var errMustWait = errors.New("the plan has become large")

// pushChildren stacks what a tree adds to some old ones, with its first entry on top. It lets go of the
// trees while it waits to be a large plan, since the plans ahead of it may need their memory.
func (p *picker) pushChildren(ctx context.Context, scope objectdb.Scope, stored objectdb.Entry, olds []object.ID) error {
	first := len(p.pending)
	err := p.pushAdded(ctx, scope, stored, olds)
	if errors.Is(err, errMustWait) {
		p.pending = p.pending[:first]
		if err = p.usage.beLarge(ctx); err == nil {
			err = p.pushAdded(ctx, scope, stored, olds)
		}
	}
	slices.Reverse(p.pending[first:])
	return err
}

func (p *picker) pushAdded(ctx context.Context, scope objectdb.Scope, stored objectdb.Entry, olds []object.ID) error {
	tree, err := stored.Load(ctx)
	held, oldTrees := len(tree), make([][]byte, len(olds))
	defer func() { budget.Release(ctx, held) }()
	for i := 0; i < len(olds) && err == nil; i++ {
		oldTrees[i], err = scope.Load(ctx, olds[i])
		held += len(oldTrees[i])
	}
	if err != nil {
		return err
	}
	return stored.ID.Format().Added(tree, oldTrees, func(e object.TreeEntry, oldEntries []object.TreeEntry) error {
		if e.Mode.Type() == object.TypeCommit {
			return nil // a submodule
		}
		if p.fates[e.ID] != unmet && len(oldEntries) == 0 {
			return nil
		}
		if len(p.fates)+len(p.pending) > maxPicks {
			return errLongWalk
		}
		if p.usage.aboutToWait() {
			return errMustWait
		}
		olds := make([]object.ID, len(oldEntries))
		for i, old := range oldEntries {
			olds[i] = old.ID
		}
		p.pending = append(p.pending, child{e.ID, e.Mode.Type(), olds})
		return p.usage.spend(ctx)
	})
}

// omits is filter.omits, without a lookup in the lasting lines unless the size matters.
func (p *picker) omits(ctx context.Context, scope objectdb.Scope, id object.ID, t object.Type) (bool, error) {
	if !p.filter.concerns(t) {
		return false, nil
	}
	if !p.filter.excludes(t, 0) {
		e, err := scope.Entry(ctx, id)
		return err == nil && p.filter.omits(e, p.kept), err
	}
	fleeting, err := p.kept.mayLose(ctx, scope, id)
	return !fleeting, err
}
