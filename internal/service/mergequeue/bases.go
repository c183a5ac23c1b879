package mergequeue

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
)

var (
	errBasesConflict = &push.Refusal{Reason: push.Conflict,
		Message: "this change and its branch have several merge bases, which conflict; pull and push again"}
	errLandedConflict = &push.Refusal{Reason: push.Conflict, Message: "commits under this change have landed, and its merges " +
		"leave it unclear which edits are its own; cherry-pick its new commits onto the branch's tip, and push again"}
)

// maxCrossings bounds how often the merge bases of merge bases may again be several, and so the depth of a recursion.
var maxCrossings = 4096

// baseTree returns the tree that a merge compares its sides with. As in Git, that is the merge of the merge bases.
// Git carries on if they conflict, and Coppice does not.
//
// But Git does not know that the queue's copy stands for a pushed commit. So a merge of the one with the other brings
// back whatever the branch has undone by then, while a later merge follows what the branch undid in between. None of
// that is the change's own work. Where there are such copies, the base is therefore the change's bare tree: what its
// merges would have made if its new commits had all been empty.
func (l *landing) baseTree(ctx context.Context, checkedOut object.ID) (base object.ID, err error) {
	if !slices.ContainsFunc(l.todo, commit.isMerge) && len(l.twins) == 0 {
		only, err := l.commit(ctx, l.bases[0])
		return only.Tree, err
	}
	r, err := l.newReplay(ctx, checkedOut)
	if err != nil {
		return base, err
	}
	if base, err = r.merge(ctx, l.bases, 0); err != nil {
		return base, err
	}
	if r.conflicted {
		return base, errBasesConflict
	}
	for _, pushed := range l.todo {
		if r.bare[pushed.id], err = r.makeBare(ctx, pushed); err != nil {
			return base, err
		}
	}
	bare := r.bare[l.last().id]
	if bare == base {
		return base, nil
	}
	if copied, err := r.metCopies(ctx); !copied || err != nil {
		return base, err
	}
	return bare, r.checkClear(ctx)
}

// mergesArePlain reports whether each merge commit of the change has just the tree that merging its parents gives.
func (l *landing) mergesArePlain(ctx context.Context, checkedOut object.ID) (bool, error) {
	r, err := l.newReplay(ctx, checkedOut)
	if err != nil {
		return false, err
	}
	for _, pushed := range l.todo {
		if !pushed.isMerge() {
			continue
		}
		if tree, err := r.merge(ctx, pushed.Parents, 0); err != nil || tree != pushed.Tree {
			return false, err
		}
	}
	return !r.conflicted, nil
}

// replay repeats the merges of a change, each with its own merge bases.
type replay struct {
	*ancestry
	checkedOut object.ID
	// bare has the bare trees of the commits that are still to land. That of any other is its own tree.
	bare map[object.ID]object.ID
	// merged has the results of merge, by the commits' ids.
	merged map[string]object.ID
	// conflicted is set by any conflict, and unclear by one that could not be settled.
	conflicted, unclear bool
}

func (l *landing) newReplay(ctx context.Context, checkedOut object.ID) (*replay, error) {
	a, err := l.newAncestry(ctx)
	return &replay{ancestry: a, checkedOut: checkedOut, bare: map[object.ID]object.ID{}, merged: map[string]object.ID{}}, err
}

// makeBare returns the bare tree of a commit, once its parents have theirs. A twin's edit is not new, and so is part of that.
func (r *replay) makeBare(ctx context.Context, pushed commit) (object.ID, error) {
	tree, err := r.merge(ctx, pushed.Parents, 0)
	if err != nil || !r.twins[pushed.id] {
		return tree, err
	}
	if tree, _, err = r.apply(ctx, pushed, tree); push.ReasonOf(err) == push.Conflict {
		err = errLandedConflict
	}
	return tree, err
}

// merge merges the bare trees of some commits, oldest first.
func (r *replay) merge(ctx context.Context, ids []object.ID, crossings int) (tree object.ID, err error) {
	if crossings > maxCrossings {
		return tree, errTooCostly
	}
	commits := make([]commit, len(ids))
	for i, id := range ids {
		if commits[i], err = r.commit(ctx, id); err != nil {
			return tree, err
		}
	}
	slices.SortStableFunc(commits, byTime)
	var sides []object.ID
	var key []byte
	for _, next := range commits {
		sides, key = append(sides, next.id), next.id.Format().Append(key, next.id)
		if len(sides) == 1 {
			tree = r.bareTree(next)
		} else if known, ok := r.merged[string(key)]; ok {
			tree = known
		} else if tree, err = r.mergeLast(ctx, sides, tree, r.bareTree(next), crossings); err != nil {
			return tree, err
		} else {
			r.merged[string(key)] = tree
		}
	}
	return tree, nil
}

func (r *replay) bareTree(c commit) object.ID {
	if tree, ok := r.bare[c.id]; ok {
		return tree
	}
	return c.Tree
}

// mergeLast merges the last of some commits into the others, given the bare tree of each side. The side with more of
// the branch wins a conflict. If the author chose otherwise, that choice is then the change's own work.
func (r *replay) mergeLast(ctx context.Context, sides []object.ID, ours, theirs object.ID, crossings int) (object.ID, error) {
	m, err := r.meet(ctx, sides)
	if err != nil {
		return ours, err
	}
	base, err := r.merge(ctx, m.bases, crossings+1)
	if err != nil {
		return ours, err
	}
	tree, conflicts, err := merge.Trees(ctx, r, base, ours, theirs, r.checkedOut)
	if len(conflicts) == 0 {
		return tree, err
	}
	r.conflicted = true
	if m.theirsCurrent {
		ours, theirs = theirs, ours
	}
	if m.oursCurrent != m.theirsCurrent {
		if tree, conflicts, err = merge.TreesFavouringOurs(ctx, r, base, ours, theirs, r.checkedOut); len(conflicts) == 0 {
			return tree, err
		}
	}
	r.unclear = true
	return ours, nil
}

// metCopies reports whether the queue has copied an ancestor of the change. The branch may have that ancestor as itself
// too, and then the copy is on the other side of some merge.
func (r *replay) metCopies(ctx context.Context) (bool, error) {
	if len(r.twins) > 0 {
		return true, nil
	}
	for id, on := range r.met {
		if on != nil && on.id != id {
			return true, nil
		}
	}
	for id := range r.walked {
		root, _, err := r.stored.FindRoot(ctx, id)
		if err != nil {
			return false, err
		}
		for _, original := range root.Landed {
			if past, err := r.builtOn(ctx, original); past || err != nil {
				return past, err
			}
		}
	}
	return false, nil
}

// checkClear refuses a change whose bare tree is a guess. That is also so if a merge brought back an edit which one of
// its parents had made again by itself, since the edit would then be lost.
func (r *replay) checkClear(ctx context.Context) error {
	if r.unclear {
		return errLandedConflict
	}
	for _, pushed := range r.todo {
		for i := 0; i < len(pushed.Parents) && pushed.isMerge(); i++ {
			parent, err := r.commit(ctx, pushed.Parents[i])
			if err != nil {
				return err
			}
			bare := r.bare[pushed.id]
			undone, _, err := merge.TreesFavouringOurs(ctx, r, parent.Tree, bare, r.bareTree(parent), r.checkedOut)
			if err != nil {
				return err
			}
			if undone != bare {
				return errLandedConflict
			}
		}
	}
	return nil
}
