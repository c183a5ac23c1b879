package land

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/push"
)

// maxPathsNamed is how many conflicting paths a refusal lists.
const maxPathsNamed = 20

// landing is one change being added to a batch.
type landing struct {
	*batch
	// todo are the change's commits that have not landed, parents first.
	todo []commit
	// bases are the latest ancestors of the change that have. There are several only if it has merges.
	bases []object.ID

	// These replace the batch's own only if the whole change applies.
	tip    object.ID
	became map[object.ID]object.ID
}

// add stacks a change on the batch, or leaves the batch's tip alone and says why not.
func (b *batch) add(ctx context.Context, c *change) push.Result {
	if err := b.receive(ctx, c); err != nil {
		return push.Result{Err: err}
	}
	l := &landing{batch: b, tip: b.tip, became: map[object.ID]object.ID{}}
	done, err := l.sort(ctx, c)
	switch {
	case err != nil:
	case done != nil:
		return push.Result{Old: done.id, New: done.id}
	case b.tip.IsZero():
		l.keep()
	case len(l.bases) == 0:
		err = &push.Refusal{Reason: push.Conflict, Message: "this change shares no history with " + c.ref}
	case c.style == Merge:
		err = l.merge(ctx, c.ref)
	case c.style == Squash:
		err = l.squash(ctx)
	default:
		err = l.rebase(ctx)
	}
	if err != nil {
		return push.Result{Err: err}
	}

	result := push.Result{Old: b.tip, New: l.tip}
	b.tip = l.tip
	maps.Copy(b.became, l.became)
	for _, pushed := range l.todo {
		if became := l.became[pushed.id]; became != pushed.id {
			b.landed[became] = append(b.landed[became], pushed.id)
		}
	}
	return result
}

func (l *landing) last() commit { return l.todo[len(l.todo)-1] }

// keep lands the commits as they are.
func (l *landing) keep() {
	for _, pushed := range l.todo {
		l.tip, l.became[pushed.id] = pushed.id, pushed.id
	}
}

// rebase lands a copy of each commit. Like Git's rebase it leaves out merges, and commits whose
// change the branch already has.
func (l *landing) rebase(ctx context.Context) error {
	merges := false
	for _, pushed := range l.todo {
		switch {
		case len(pushed.Parents) > 1:
			merges = true
		case len(pushed.Parents) == 1 && pushed.Parents[0] == l.tip:
			l.tip = pushed.id
		default:
			if err := l.pick(ctx, pushed); err != nil {
				return err
			}
		}
		l.became[pushed.id] = l.tip
	}
	if !merges {
		return nil
	}
	rebased, err := l.commit(ctx, l.tip)
	if err != nil {
		return err
	}
	tree, _, err := l.mergeWhole(ctx)
	if err == nil && tree != rebased.Tree {
		err = &push.Refusal{Reason: push.Conflict,
			Message: "a rebase would lose what this change's merge commits did; push it with -o merge or -o squash"}
	}
	return err
}

func (l *landing) pick(ctx context.Context, pushed commit) error {
	var base object.ID
	if len(pushed.Parents) > 0 {
		base = pushed.Parents[0]
	}
	parent, err := l.commit(ctx, base)
	if err != nil {
		return err
	}
	tree, changed, err := l.mergeCommits(ctx, base, l.tip, pushed)
	if err == nil && (changed || pushed.Tree == parent.Tree) {
		l.tip, err = l.writeCommit(pushed.with(tree, pushed.message, l.tip))
	}
	return err
}

func (l *landing) squash(ctx context.Context) error {
	tree, changed, err := l.mergeWhole(ctx)
	if err != nil {
		return err
	}
	if changed {
		messages := make([]string, len(l.todo))
		for i, pushed := range l.todo {
			messages[i] = strings.TrimRight(pushed.message, "\n") + "\n"
		}
		l.tip, err = l.writeCommit(l.todo[0].with(tree, strings.Join(messages, "\n"), l.tip))
	}
	for _, pushed := range l.todo {
		l.became[pushed.id] = l.tip
	}
	return err
}

func (l *landing) merge(ctx context.Context, ref string) error {
	tip, last := l.tip, l.last()
	tree, _, err := l.mergeWhole(ctx)
	if err != nil {
		return err
	}
	l.keep()
	subject, _, _ := strings.Cut(last.message, "\n")
	message := fmt.Sprintf("Merge \"%s\" into %s\n", subject, strings.TrimPrefix(ref, "refs/heads/"))
	l.tip, err = l.writeCommit(last.with(tree, message, tip, last.id))
	return err
}

// mergeWhole is mergeCommits for all of the change, onto the batch's tip. A base that lacks another's
// commits makes them look like part of the change, which could redo what the branch has since undone.
// So every base must give the same tree.
func (l *landing) mergeWhole(ctx context.Context) (tree object.ID, changed bool, err error) {
	for i, base := range l.bases {
		before := tree
		if tree, changed, err = l.mergeCommits(ctx, base, l.batch.tip, l.last()); err != nil {
			return tree, false, err
		}
		if i > 0 && tree != before {
			return tree, false, &push.Refusal{Reason: push.Conflict,
				Message: "this change merges work that landed separately and has changed since; pull and push again"}
		}
	}
	return tree, changed, nil
}

// mergeCommits returns the tree of ours with the change from base to theirs, and whether that
// differs from the tree of ours.
func (l *landing) mergeCommits(ctx context.Context, base, ours object.ID, theirs commit) (object.ID, bool, error) {
	b, err := l.commit(ctx, base)
	if err != nil {
		return object.ID{}, false, err
	}
	o, err := l.commit(ctx, ours)
	if err != nil {
		return object.ID{}, false, err
	}
	m := treeMerge{batch: l.batch}
	tree, err := m.root(ctx, b.Tree, o.Tree, theirs.Tree)
	if err == nil && len(m.conflicts) > 0 {
		paths := strings.Join(m.conflicts[:min(len(m.conflicts), maxPathsNamed)], ", ")
		if more := len(m.conflicts) - maxPathsNamed; more > 0 {
			paths += fmt.Sprintf(" and %d more", more)
		}
		err = &push.Refusal{Reason: push.Conflict, Message: "conflict in " + paths + "; fetch, rebase and push again"}
	}
	return tree, tree != o.Tree, err
}
