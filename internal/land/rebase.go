package land

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/push"
)

// maxPathsNamed is how many conflicting paths a refusal lists.
const maxPathsNamed = 20

// landing is one change being added to a batch.
type landing struct {
	*batch
	// todo are the change's commits that have not landed, parents first.
	todo []commit
	// base is the latest ancestor of the change that has.
	base object.ID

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
	case l.base.IsZero():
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

// sort finds which commits of a change are still to land, and on what they rest. If the change has
// landed before, it returns what its tip became.
func (l *landing) sort(ctx context.Context, c *change) (*onBranch, error) {
	// met holds the commits seen so far: nil for those that are still to land.
	met := map[object.ID]*onBranch{}
	var latest int64
	for _, id := range c.commits {
		pushed, err := l.commit(ctx, id)
		if err != nil {
			return nil, err
		}
		var covered line.Frontier
		for _, parent := range pushed.Parents {
			if _, ok := met[parent]; !ok {
				if met[parent], err = l.find(ctx, parent, nil); err != nil {
					return nil, err
				}
				if met[parent] == nil {
					return nil, &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf(
						"this change builds on %s, which was force-pushed off %s; fetch and rebase", parent, c.ref)}
				}
			}
			if on := met[parent]; on != nil && on.id == parent {
				covered = covered.Join(on.covers)
			}
		}
		if met[id], err = l.find(ctx, id, covered); err != nil {
			return nil, err
		}
		if met[id] != nil {
			continue
		}
		l.todo = append(l.todo, pushed)
		for _, parent := range pushed.Parents {
			if on := met[parent]; on != nil && on.later >= latest {
				l.base, latest = parent, on.later
			}
		}
	}
	return met[c.tip], nil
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
	tree, _, err := l.mergeCommits(ctx, l.base, l.batch.tip, l.last())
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
	tree, changed, err := l.mergeCommits(ctx, l.base, l.tip, l.last())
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
	tree, _, err := l.mergeCommits(ctx, l.base, tip, last)
	if err != nil {
		return err
	}
	l.keep()
	subject, _, _ := strings.Cut(last.message, "\n")
	message := fmt.Sprintf("Merge \"%s\" into %s\n", subject, strings.TrimPrefix(ref, "refs/heads/"))
	l.tip, err = l.writeCommit(last.with(tree, message, tip, last.id))
	return err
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
