package mergequeue

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/budget"
)

var errBasesConflict = &push.Refusal{Reason: push.Conflict,
	Message: "this change and its branch have several merge bases, which conflict; pull and push again"}

// baseTree returns the tree that a merge compares its sides with. Where there are several merge bases, that
// is their own merge, oldest first, as in Git. Git carries on if they conflict, and Coppice does not.
func (b *batch) baseTree(ctx context.Context, ids []object.ID, checkedOut object.ID) (tree object.ID, err error) {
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
		ancestor, err := b.baseTree(ctx, common, checkedOut)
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
