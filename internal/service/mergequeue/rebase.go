package mergequeue

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/budget"
)

// A refusal names this many conflicts, and this much of each one's path.
const (
	maxConflictsNamed = 20
	maxPathBytes      = 512
)

// landing is one change being added to a batch.
type landing struct {
	*batch
	// met is what the change's commits and their parents are on the branch.
	met sightings
	// sent are the change's commits, parents first, and todo are those that have not landed.
	sent, todo []commit
	// bases are the latest ancestors of the change that have. There are several only if it has merges.
	bases []object.ID

	// These join the batch's own only if the whole change applies.
	tip     object.ID
	commits []object.ID
	became  map[object.ID]object.ID
}

// add stacks a change on the batch, and returns the tips before and after. If it returns an error, or equal
// tips, it has changed nothing of the batch but its objects.
func (b *batch) add(ctx context.Context, c *change) (before, after object.ID, err error) {
	if err := b.receive(ctx, c.pack); err != nil {
		return before, after, err
	}
	l := &landing{batch: b, tip: b.tip, became: map[object.ID]object.ID{}}
	done, err := l.sort(ctx, c)
	switch {
	case err != nil:
	case done != nil:
		return done.id, done.id, nil
	case b.tip.IsZero():
		l.keep(l.todo...)
	case len(l.bases) == 0:
		err = &push.Refusal{Reason: push.Conflict, Message: "this change shares no history with " + c.ref}
	case c.style == Merge:
		err = l.merge(ctx, c.ref)
	case c.style == Squash:
		err = l.squash(ctx)
	default:
		err = l.rebase(ctx)
	}
	for i := 0; i < len(l.commits) && err == nil; i++ {
		_, err = b.patchOf(ctx, l.commits[i]) // Later changes will need it, and the trees are at hand now.
	}
	if before = b.tip; err != nil || l.tip == before {
		return before, before, err
	}
	originals, err := l.originals(ctx)
	if err != nil {
		return before, before, err
	}

	b.tip, b.commits = l.tip, append(b.commits, l.commits...)
	b.steps = append(b.steps, push.Step{Tip: l.tip, Pusher: c.pusher, User: c.user})
	for _, pushed := range l.todo {
		// Only a commit of this change can stand for another.
		if became, ok := l.became[pushed.id]; ok && became != before {
			b.became[pushed.id] = became
			if became != pushed.id {
				b.landed[became] = append(b.landed[became], pushed.id)
			}
			if ids := originals[pushed.id]; len(ids) > 0 {
				b.landed[became], b.bringsCopy = append(b.landed[became], ids...), true
			}
		}
	}
	// A merge also brings the commits that lie behind a landed one. The push finds out what those stand for.
	if c.style == Merge && slices.ContainsFunc(l.sent, l.isNewCopy) {
		b.bringsCopy = true
	}
	return before, b.tip, nil
}

// originals returns what the change's commits stand for, if some queue made them earlier. What they become stands for that too.
func (l *landing) originals(ctx context.Context) (map[object.ID][]object.ID, error) {
	var copies []*pack.Root
	for _, pushed := range l.todo {
		if _, lands := l.became[pushed.id]; lands && objectdb.MayBeCopy([]byte(pushed.headers)) {
			copies = append(copies, &pack.Root{ID: pushed.id})
		}
	}
	if err := l.reader.RecallLanded(ctx, l.reader.Repo.ID, copies); err != nil {
		return nil, err
	}
	originals, count := map[object.ID][]object.ID{}, 0
	for _, root := range copies {
		originals[root.ID], count = root.Landed, count+len(root.Landed)
	}
	return originals, budget.Work(ctx, count*budget.StepBytes)
}

// isNewCopy reports whether some queue may have made a commit earlier, which the branch has not stored.
func (l *landing) isNewCopy(c commit) bool {
	return objectdb.MayBeCopy([]byte(c.headers)) && l.met.itself(c.id) == nil
}

func (l *landing) last() commit { return l.todo[len(l.todo)-1] }

// keep lands commits as they are.
func (l *landing) keep(commits ...commit) {
	for _, pushed := range commits {
		l.tip, l.commits, l.became[pushed.id] = pushed.id, append(l.commits, pushed.id), pushed.id
	}
}

// advance makes a commit, and moves the tip to it.
func (l *landing) advance(ctx context.Context, data []byte) (err error) {
	l.tip, err = l.Write(ctx, object.TypeCommit, data, merge.Version{})
	l.commits = append(l.commits, l.tip)
	return err
}

// rebase lands a copy of each commit. Like Git's rebase it leaves out merges, commits whose patch the
// branch has taken, and commits that turn out to change nothing.
func (l *landing) rebase(ctx context.Context) error {
	taken, err := l.alreadyTaken(ctx)
	if err != nil {
		return err
	}
	standsIn, err := l.pickAll(ctx, taken, true)
	if err == nil && standsIn {
		_, err = l.pickAll(ctx, taken, false)
	}
	if err != nil || !slices.ContainsFunc(l.todo, commit.isMerge) {
		return err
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

// pickAll stacks the commits on the batch's tip. If it may, it keeps those that are there already. It reports whether one
// that it kept has come to stand for an edit that it left out. Only a copy can do that, as no push looks up any other commit.
func (l *landing) pickAll(ctx context.Context, taken map[object.ID]bool, mayKeep bool) (standsIn bool, _ error) {
	l.tip, l.commits = l.batch.tip, nil
	clear(l.became)
	leftOut := false
	for _, pushed := range l.todo {
		onto := l.tip
		switch {
		case pushed.isMerge(), taken[pushed.id]:
		case mayKeep && pushed.firstParent() == onto:
			l.keep(pushed)
		default:
			if err := l.pick(ctx, pushed); err != nil {
				return false, err
			}
		}
		l.became[pushed.id] = l.tip
		if l.tip == onto {
			leftOut = leftOut || !pushed.isMerge()
			standsIn = standsIn || leftOut && l.became[onto] == onto
		}
	}
	return standsIn, nil
}

func (l *landing) pick(ctx context.Context, pushed commit) error {
	parent, err := l.commit(ctx, pushed.firstParent())
	if err != nil {
		return err
	}
	onto, err := l.commit(ctx, l.tip)
	if err != nil {
		return err
	}
	tree, err := l.mergeTrees(ctx, parent.Tree, onto.Tree, pushed.Tree)
	if err != nil || tree == onto.Tree && pushed.Tree != parent.Tree {
		return err
	}
	return l.advance(ctx, pushed.with(tree, pushed.message, l.tip))
}

// squash lands one commit, which stands for the change's tip alone. The commits before the tip have not
// landed, since the tip may undo them.
func (l *landing) squash(ctx context.Context) error {
	tree, changed, err := l.mergeWhole(ctx)
	if err != nil || !changed {
		return err
	}
	messages := make([]string, len(l.todo))
	for i, pushed := range l.todo {
		messages[i] = strings.TrimRight(pushed.message, "\n") + "\n"
	}
	err = l.advance(ctx, l.todo[0].with(tree, strings.Join(messages, "\n"), l.tip))
	l.became[l.last().id] = l.tip
	return err
}

func (l *landing) merge(ctx context.Context, ref string) error {
	tip, last := l.tip, l.last()
	tree, _, err := l.mergeWhole(ctx)
	if err != nil {
		return err
	}
	l.keep(l.todo...)
	subject, _, _ := strings.Cut(last.message, "\n")
	message := fmt.Sprintf("Merge \"%s\" into %s\n", subject, strings.TrimPrefix(ref, "refs/heads/"))
	return l.advance(ctx, last.with(tree, message, tip, last.id))
}

// mergeWhole returns the tree of the batch's tip with all of the change merged in, and whether that changed it.
func (l *landing) mergeWhole(ctx context.Context) (tree object.ID, changed bool, err error) {
	onto, err := l.commit(ctx, l.batch.tip)
	if err != nil {
		return tree, false, err
	}
	base, err := l.baseTree(ctx, onto.Tree)
	if err != nil {
		return tree, false, err
	}
	tree, err = l.mergeTrees(ctx, base, onto.Tree, l.last().Tree)
	return tree, tree != onto.Tree, err
}

// mergeTrees returns ours with the change from base to theirs, or a refusal that names the conflicts.
func (b *batch) mergeTrees(ctx context.Context, base, ours, theirs object.ID) (object.ID, error) {
	tree, conflicts, err := merge.Trees(ctx, b, base, ours, theirs, ours)
	if len(conflicts) == 0 {
		return tree, err
	}
	named := make([]string, min(len(conflicts), maxConflictsNamed))
	for i, c := range conflicts[:len(named)] {
		named[i] = printable(c.Path)
		if c.Why != "" {
			named[i] += " (" + c.Why + ")"
		}
	}
	list := strings.Join(named, ", ")
	if more := len(conflicts) - len(named); more > 0 {
		list += fmt.Sprintf(" and %d more", more)
	}
	return tree, &push.Refusal{Reason: push.Conflict, Message: "conflict in " + list + "; fetch, rebase and push again"}
}

// printable shortens and quotes a path that could upset a terminal or a line of the protocol.
func printable(path string) string {
	if len(path) > maxPathBytes {
		path = "..." + path[len(path)-maxPathBytes:]
	}
	if quoted := strconv.Quote(path); len(quoted) != len(path)+2 {
		return quoted
	}
	return path
}
