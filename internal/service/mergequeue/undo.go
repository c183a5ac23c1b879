package mergequeue

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/budget"
)

// Up to fewDisputed commits are merged one by one, since that usually spares a search of the branch. Those merges
// stop after one part in sparingShare of a large change's allowance, and leave the other commits to the search.
const fewDisputed, sparingShare = 32, 8

// checkNoUndoLost refuses a change whose merged tree keeps an edit that the change takes back, and that a squash brought.
//
//	fork ── S              S is a squash of L and U, and stands only for U.
//	   └─── L ── U
//	        └─── D         D undoes L. Seen from the fork the two cancel, so a merge would keep what S has of L.
//
// L cannot be the base instead, since U may have undone any part of it. If D deletes a file that L added, no tree shows whether
// that is lost, since the branch may have renamed the file.
func (l *landing) checkNoUndoLost(ctx context.Context, merged object.ID) error {
	isDeleted := map[object.ID]bool{}
	isDisputed := func(pushed commit) (bool, error) {
		parent, err := l.commit(ctx, pushed.firstParent())
		if err != nil || pushed.isMerge() {
			return false, err
		}
		if isDeleted[pushed.id], err = merge.Deletes(ctx, l, parent.Tree, pushed.Tree, l.last().Tree); isDeleted[pushed.id] || err != nil {
			return true, err
		}
		return merge.Disputed(ctx, l, parent.Tree, pushed.Tree, l.last().Tree, merged)
	}
	losesUndo := func(pushed commit) (bool, error) {
		if isDeleted[pushed.id] {
			return true, nil
		}
		return l.losesUndo(ctx, pushed, merged)
	}

	suspects, err := keepIf(l.todo[:len(l.todo)-1], isDisputed)
	if err == nil && len(suspects) <= fewDisputed {
		enough := budget.Worked(ctx) + largeAllowance.workBytes/sparingShare
		suspects, err = keepIf(suspects, func(pushed commit) (bool, error) {
			if budget.Worked(ctx) > enough {
				return true, nil
			}
			return losesUndo(pushed)
		})
	}
	if err != nil || len(suspects) == 0 {
		return err
	}
	if suspects, err = l.squashedSinceFork(ctx, suspects); err != nil {
		return err
	}
	if suspects, err = keepIf(suspects, losesUndo); len(suspects) == 0 {
		return err
	}
	return &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("this change undoes an edit of %s, which has landed as a part "+
		"of a squash, so a merge would keep that edit; fetch, rebase and push again", suspects[0].id)}
}

func keepIf(commits []commit, wanted func(commit) (bool, error)) (kept []commit, _ error) {
	for _, c := range commits {
		if ok, err := wanted(c); err != nil {
			return nil, err
		} else if ok {
			kept = append(kept, c)
		}
	}
	return kept, nil
}

// losesUndo reports whether a merged tree may lack what the rest of the change did to the edit of one of its commits.
func (l *landing) losesUndo(ctx context.Context, pushed commit, merged object.ID) (bool, error) {
	parent, err := l.commit(ctx, pushed.firstParent())
	if err != nil {
		return false, err
	}
	rollBack := l.savepoint() // None of these trees is to land.
	defer rollBack()
	redone, conflicts, err := merge.TreesFavouringOurs(ctx, l, parent.Tree, pushed.Tree, l.last().Tree, merged)
	if err != nil {
		return false, err
	}
	if len(conflicts) > 0 {
		redone = pushed.Tree
	}
	undone, conflicts, err := merge.Trees(ctx, l, redone, merged, l.last().Tree, merged)
	return len(conflicts) > 0 || undone != merged, err
}

// squashedSinceFork returns those of some commits of the change that a squash on the branch holds, or may hold.
func (l *landing) squashedSinceFork(ctx context.Context, commits []commit) ([]commit, error) {
	sought, held := make([]quotable, len(commits)), map[object.ID]bool{}
	for i, pushed := range commits {
		sought[i] = newQuotable(pushed, l.originals[pushed.id])
	}
	err := l.eachCopySinceFork(ctx, func(copied quotable) error {
		isSquash := len(copied.parts) > 0
		for _, part := range sought {
			listed := copied.holds[part.id] || slices.ContainsFunc(l.originals[part.id], func(id object.ID) bool { return copied.holds[id] })
			held[part.id] = held[part.id] || isSquash && listed || copied.mayHide(part)
		}
		return budget.Work(ctx, len(sought)*(scanBytes+len(copied.message)))
	})
	return slices.DeleteFunc(commits, func(c commit) bool { return !held[c.id] }), err
}

// eachCopySinceFork visits the commits that a queue made, which the branch has and the change is not built on.
func (l *landing) eachCopySinceFork(ctx context.Context, visit func(quotable) error) error {
	read := func(id object.ID, landed []object.ID) error {
		if len(landed) == 0 {
			return nil
		}
		c, err := l.commit(ctx, id)
		if err != nil {
			return err
		}
		defer l.Release(ctx, len(c.headers)+len(c.message))
		return visit(newQuotable(c, landed))
	}
	for _, id := range l.batch.commits {
		if err := read(id, l.landed[id]); err != nil {
			return err
		}
	}
	for _, span := range l.storedSinceFork() {
		if err := l.eachStoredCopy(ctx, span, read); err != nil {
			return err
		}
	}
	return nil
}

// storedSinceFork returns what the branch has stored, less the change's own ancestors.
func (l *landing) storedSinceFork() objectdb.Scope {
	var covered line.Frontier
	for id := range l.met {
		if root := l.met.itself(id); root != nil {
			covered = covered.Join(root.Covers)
		}
	}
	return l.stored.Beyond(covered)
}

func (b *batch) eachStoredCopy(ctx context.Context, span objectdb.Span, visit func(id object.ID, landed []object.ID) error) error {
	for at := span.After + 1; at <= span.Last; at++ {
		if err := budget.Work(ctx, scanBytes); err != nil {
			return err
		}
		root, err := span.Line.Root(ctx, at)
		if err != nil {
			return err
		}
		if len(root.Landed) == 0 {
			continue
		}
		reached, err := b.start.Reaches(ctx, root) // A base may hold commits that the branch does not reach.
		if reached && err == nil {
			err = visit(root.ID, root.Landed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
