package mergequeue

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/budget"
)

var errBasesConflict = &push.Refusal{Reason: push.Conflict,
	Message: "this change and its branch have several merge bases, which conflict; pull and push again"}

// maxCrossings bounds how often the merge bases of merge bases may again be several, and so the depth of a recursion.
var maxCrossings = 4096

// baseTree returns the tree that a merge compares its sides with. Where there are several merge bases, that
// is their own merge, oldest first, as in Git. Git carries on if they conflict, and Coppice does not.
func (b *batch) baseTree(ctx context.Context, ids []object.ID, checkedOut object.ID) (object.ID, error) {
	return b.mergeOfBases(ctx, ids, checkedOut, 0)
}

func (b *batch) mergeOfBases(ctx context.Context, ids []object.ID, checkedOut object.ID, crossings int) (tree object.ID, err error) {
	if crossings > maxCrossings {
		return tree, errTooCostly
	}
	bases := make([]commit, len(ids))
	for i, id := range ids {
		if bases[i], err = b.commit(ctx, id); err != nil {
			return tree, err
		}
	}
	slices.SortStableFunc(bases, byTime)
	for i, next := range bases {
		if i == 0 {
			tree = next.Tree
			continue
		}
		common, err := b.mergeBases(ctx, bases[:i], next)
		if err != nil {
			return tree, err
		}
		ancestor, err := b.mergeOfBases(ctx, common, checkedOut, crossings+1)
		if err != nil {
			return tree, err
		}
		var conflicts []merge.Conflict
		if tree, conflicts, err = merge.Trees(ctx, b, ancestor, tree, next.Tree, checkedOut); err != nil {
			return tree, err
		}
		if len(conflicts) > 0 {
			return tree, errBasesConflict
		}
	}
	return tree, nil
}

var errLandedConflict = &push.Refusal{Reason: push.Conflict, Message: "commits under this change have landed, " +
	"and conflict with what the branch has since made of them; pull, git reset --soft to the branch's tip, commit and push again"}

// withOvertaken adds to a base what a landed commit still brings to the change.
//
// The author has merged the branch, which had the queue's copy of that commit. Git did not know that the one stood for the
// other, so it brought back whatever the branch had undone by then. That is not the change's own work, and must not land
// again. But where the two disagreed the author had to choose, and what was chosen is the change's own. And Git did follow
// what the branch undid between two of the author's merges, so each merge is repeated in turn.
//
// Authors who merge each other's work make several paths from that commit. The change is refused if the outermost two disagree.
func (l *landing) withOvertaken(ctx context.Context, base, id, checkedOut object.ID) (object.ID, error) {
	first, last := l.mergesSince(id, slices.All), l.mergesSince(id, slices.Backward)
	tree, err := l.repeatMerges(ctx, base, id, first, checkedOut)
	if err != nil || slices.EqualFunc(first, last, func(a, b commit) bool { return a.id == b.id }) {
		return tree, err
	}
	other, err := l.repeatMerges(ctx, base, id, last, checkedOut)
	if err == nil && other != tree {
		err = errLandedConflict
	}
	return tree, err
}

func (l *landing) repeatMerges(ctx context.Context, base, id object.ID, merges []commit, checkedOut object.ID) (object.ID, error) {
	landed, err := l.commit(ctx, id)
	if err != nil {
		return base, err
	}
	var forks, versions []object.ID
	seen := map[object.ID]bool{}
	for _, pushed := range append([]commit{landed}, merges...) {
		if forks, err = l.addForks(ctx, forks, pushed, seen); err != nil {
			return base, err
		}
		version, err := l.baseTree(ctx, forks, checkedOut)
		if err != nil {
			return base, err
		}
		versions = append(versions, version)
	}
	versions = append(versions, base)
	tree := landed.Tree
	for i := 1; i < len(versions) && err == nil; i++ {
		var conflicts []merge.Conflict
		if tree, conflicts, err = merge.TreesFavouringOurs(ctx, l, versions[i-1], versions[i], tree, checkedOut); len(conflicts) > 0 {
			err = errLandedConflict
		}
	}
	return tree, err
}

// mergesSince returns the merges on one path from a landed commit to the change's tip, oldest first. The path takes the
// first parent that will do, in some order.
func (l *landing) mergesSince(landed object.ID, inOrder func([]object.ID) iter.Seq2[int, object.ID]) (merges []commit) {
	descends := map[object.ID]bool{landed: true}
	onPath := func(id object.ID) bool { return descends[id] }
	for _, pushed := range l.todo {
		descends[pushed.id] = slices.ContainsFunc(pushed.Parents, onPath)
	}
	next := l.last().id
	for _, pushed := range slices.Backward(l.todo) {
		if pushed.id != next {
			continue
		}
		if len(pushed.Parents) > 1 {
			merges = append(merges, pushed)
		}
		for _, next = range inOrder(pushed.Parents) {
			if onPath(next) {
				break
			}
		}
	}
	slices.Reverse(merges)
	return merges
}

// addForks adds the latest ancestors of a pushed commit that the branch has as themselves, and passes over those that it
// has seen. Unlike mergeBases, it walks none of the branch's own history.
func (l *landing) addForks(ctx context.Context, forks []object.ID, from commit, seen map[object.ID]bool) (_ []object.ID, err error) {
	for stack := slices.Clone(from.Parents); len(stack) > 0 && err == nil; {
		id := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if seen[id] {
			continue
		}
		seen[id] = true
		if _, met := l.met[id]; !met {
			if l.met[id], err = l.find(ctx, id, nil); err != nil {
				return nil, err
			}
		}
		if on := l.met[id]; on != nil && on.id == id {
			forks, err = l.met.latest(ctx, forks, id)
			continue
		}
		from, err = l.commit(ctx, id)
		stack = append(stack, from.Parents...)
	}
	return forks, err
}

func byTime(a, b commit) int { return cmp.Compare(a.Time, b.Time) }

// mergeBases returns the latest commits that are ancestors both of one of ours and of theirs. It marks
// ancestors from each side, newest first, until all that are left lie behind a common one. If their times
// are out of order it may also return an ancestor of a base, which merges into that base trivially.
func (b *batch) mergeBases(ctx context.Context, ours []commit, theirs commit) ([]object.ID, error) {
	const fromOurs, fromTheirs, behindCommon = 1, 2, 4
	marks := map[object.ID]byte{}
	var queue []commit // the newest is last
	visit := func(c commit, mark byte) {
		marks[c.id] |= mark
		at, _ := slices.BinarySearchFunc(queue, c, byTime)
		queue = slices.Insert(queue, at, commit{Commit: object.Commit{Parents: c.Parents, Time: c.Time}, id: c.id})
	}
	for _, c := range ours {
		visit(c, fromOurs)
	}
	visit(theirs, fromTheirs)

	var common []object.ID
	for slices.ContainsFunc(queue, func(c commit) bool { return marks[c.id]&behindCommon == 0 }) {
		if err := budget.Work(ctx, 32*len(queue)); err != nil {
			return nil, err
		}
		c := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		mark := marks[c.id]
		if mark == fromOurs|fromTheirs {
			mark |= behindCommon
			if !slices.Contains(common, c.id) {
				common = append(common, c.id)
			}
		}
		for _, id := range c.Parents {
			if marks[id]&mark != mark {
				parent, err := b.commit(ctx, id)
				if err != nil {
					return nil, err
				}
				visit(parent, mark)
			}
		}
	}
	return slices.DeleteFunc(common, func(id object.ID) bool { return marks[id]&behindCommon != 0 }), nil
}
