package mergequeue

import (
	"bytes"
	"cmp"
	"context"
	"strings"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push"
)

// findTwins notes the commits of a change that another branch's queue made from a commit which has landed here too.
// Their edits must not land again. But what lies behind them is that other branch's, and is still to land.
func (l *landing) findTwins(ctx context.Context) error {
	l.twins = map[object.ID]bool{}
	// By first parents, each commit rests on one that has landed. bare has that one's tree, with the edits of the twins between.
	restsOn, bare := map[object.ID]object.ID{}, map[object.ID]object.ID{}
	for _, pushed := range l.todo {
		id, parent := pushed.id, pushed.firstParent()
		restsOn[id], bare[id] = parent, bare[parent]
		if on, isNew := restsOn[parent]; isNew {
			restsOn[id] = on
		}
		if isTwin, err := l.isTwin(ctx, pushed); err != nil {
			return err
		} else if !isTwin {
			continue
		}
		base, err := l.commit(ctx, restsOn[id])
		if err != nil {
			return err
		}
		tree, alone, err := l.standsAlone(ctx, pushed, cmp.Or(bare[id], base.Tree))
		if err != nil && push.ReasonOf(err) != push.Conflict {
			return err
		}
		if alone {
			l.twins[id], bare[id] = true, tree
		}
	}
	return nil
}

// trimTwins takes a base that has the twins' edits, and leaves out those that could not land twice: all of them if the branch has undone
// none, and else those that the change has undone. Otherwise, to back out a twin would take its original off the branch.
func (l *landing) trimTwins(ctx context.Context, with, onto object.ID) (object.ID, error) {
	plain := *l
	plain.twins = nil
	without, err := plain.baseTree(ctx, onto)
	if err != nil {
		return with, err
	}
	redone, conflicts, err := merge.Trees(ctx, l, without, onto, with, onto)
	if branchHasAll := len(conflicts) == 0 && redone == onto; branchHasAll || err != nil {
		return without, err
	}
	redone, conflicts, err = merge.Trees(ctx, l, without, l.last().Tree, with, onto)
	if err == nil && len(conflicts) == 0 {
		with, conflicts, err = merge.Trees(ctx, l, redone, with, l.last().Tree, onto)
	}
	if err == nil && len(conflicts) > 0 {
		err = errLandedConflict
	}
	return with, err
}

// standsAlone adds a commit's edit to a tree that lacks the new commits before it, and reports whether it can be taken out again
// without a trace. If not, it undoes some of their work, which must not land without it.
func (l *landing) standsAlone(ctx context.Context, pushed commit, bare object.ID) (tree object.ID, alone bool, _ error) {
	parent, err := l.commit(ctx, pushed.firstParent())
	if err == nil {
		tree, _, err = l.apply(ctx, pushed, bare)
	}
	if err != nil {
		return tree, false, err
	}
	without, err := l.mergeTrees(ctx, pushed.Tree, tree, parent.Tree)
	return tree, err == nil && without == bare, err
}

// isTwin goes by what a commit stands for. It was made from the first of those. The others are what that was made from, which
// have the same author and message, and commits that were left out beside it, which say nothing of its own edit.
func (l *landing) isTwin(ctx context.Context, pushed commit) (bool, error) {
	for i, original := range l.originals[pushed.id] {
		on, err := l.find(ctx, original, nil)
		if err != nil {
			return false, err
		}
		if on == nil {
			continue
		}
		landed, err := l.commit(ctx, on.id)
		if err != nil {
			return false, err
		}
		if i == 0 {
			// A squash names only its last commit, but has every message. A copy of less than all of it is no twin.
			return strings.HasSuffix(strings.TrimRight(pushed.message, "\n"), strings.TrimRight(landed.message, "\n")), nil
		}
		if !bytes.Equal(landed.Author, pushed.Author) || landed.message != pushed.message {
			continue
		}
		if same, err := l.touchSamePaths(ctx, pushed.id, on.id); same || err != nil {
			return same, err
		}
	}
	return false, nil
}

// touchSamePaths tells apart commits that a script made in one second, with one message.
func (l *landing) touchSamePaths(ctx context.Context, a, b object.ID) (bool, error) {
	first, err := l.patchOf(ctx, a)
	if err != nil {
		return false, err
	}
	second, err := l.patchOf(ctx, b)
	return err == nil && first.footprint == second.footprint, err
}
