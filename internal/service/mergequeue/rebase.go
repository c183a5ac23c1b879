package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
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

var errNotOnto = &push.Refusal{Reason: push.Stale, Message: protocol.ReasonStaleInfo}

// landing is one change being added to a batch.
type landing struct {
	*batch
	// met is what the change's commits and their parents are on the branch.
	met placements
	// sent are the change's commits, parents first, and todo are those that have not landed.
	sent, todo []commit
	// bases are the latest ancestors of the change that have. There are several only if it has merges.
	bases []object.ID
	// originals holds what each of todo stands for, if some queue made it earlier. What it becomes stands for that too.
	originals map[object.ID][]object.ID
	// twins are those of todo whose originals have landed.
	twins map[object.ID]bool
	// checked and mustCopy are the change's.
	checked, mustCopy bool

	// These join the batch's own only if the whole change applies.
	tip     object.ID
	commits []object.ID
	became  map[object.ID]object.ID
	undone  []object.ID
}

// add stacks a change on the batch, and returns the tips before and after. If it returns an error, or equal
// tips, it has changed nothing of the batch but its objects.
func (b *batch) add(ctx context.Context, c *change) (before, after object.ID, err error) {
	b.format = c.tip.Format() // The branch may have no tip to tell it.
	if err := b.receive(ctx, c.pack); err != nil {
		return before, after, err
	}
	l := &landing{batch: b, tip: b.tip, checked: c.checked, mustCopy: c.mustCopy, became: map[object.ID]object.ID{}}
	done, err := l.sort(ctx, c)
	if err == nil {
		b.tried = l
		err = l.findOriginals(ctx)
	}
	if err == nil {
		err = l.findTwins(ctx)
	}
	switch {
	case err != nil:
	case done != nil:
		return done.id, done.id, nil
	case c.line != line.ID{} && c.line != b.line:
		err = errLeftLine
	case !c.onto.IsZero() && c.onto != b.tip:
		err = errNotOnto
	case slices.ContainsFunc(l.todo, c.isStranger):
		err = errRewritten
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
	if err == nil {
		err = l.refuseUnshown(ctx, c)
	}
	if err == nil && c.checked && l.tip != b.tip {
		err = l.refuseRelanding(ctx)
	}
	for i := 0; i < len(l.commits) && err == nil; i++ {
		_, err = b.patchOf(ctx, l.commits[i]) // Later changes will need it, and the trees are at hand now.
	}
	if before = b.tip; err != nil || l.tip == before {
		return before, before, err
	}

	b.tip, b.commits = l.tip, append(b.commits, l.commits...)
	b.steps = append(b.steps, push.Step{Tip: l.tip, Pusher: c.pusher, User: c.user})
	b.undone, b.clean = append(b.undone, l.undone), append(b.clean, c.clean...)
	for _, pushed := range l.todo {
		// Only a commit of this change can stand for another.
		if became, ok := l.became[pushed.id]; ok && became != before {
			b.became[pushed.id] = became
			if ids := l.standsFor(became, pushed); len(ids) > 0 {
				b.landed[became] = append(b.landed[became], ids...)
			}
			b.bringsCopy = b.bringsCopy || len(l.originals[pushed.id]) > 0
		}
	}
	// A merge also brings the commits that lie behind a landed one. The push finds out what those stand for.
	if c.style == Merge && slices.ContainsFunc(l.sent, l.isNewCopy) {
		b.bringsCopy = true
	}
	return before, b.tip, nil
}

func (l *landing) findOriginals(ctx context.Context) error {
	l.originals = map[object.ID][]object.ID{}
	var unsigned []*pack.Root
	var retired []pack.Root
	count := 0
	for _, pushed := range l.todo {
		l.originals[pushed.id], count = pushed.landed, count+len(pushed.landed)
		if objectdb.MayBeUnsigned(l.reader.Repo, pushed.Commit) {
			unsigned = append(unsigned, &pack.Root{ID: pushed.id})
		}
		if pushed.retired {
			retired = append(retired, pack.Root{ID: pushed.id, Parents: pushed.Parents})
		}
	}
	if err := push.RefuseUnvouched(ctx, l.reader, retired); err != nil { // Its copy would get a signature that counts.
		return err
	}
	if err := l.reader.RecallUnsigned(ctx, l.reader.Repo.ID, unsigned); err != nil {
		return err
	}
	for _, root := range unsigned {
		l.originals[root.ID], count = root.Landed, count+len(root.Landed)
	}
	return budget.Work(ctx, count*budget.StepBytes)
}

// standsFor returns the other commits that one stands for, once some pushed commits have become it.
func (l *landing) standsFor(id object.ID, commits ...commit) (ids []object.ID) {
	for _, pushed := range commits {
		if pushed.id != id {
			ids = append(ids, pushed.id)
		}
		ids = append(ids, l.originals[pushed.id]...)
	}
	return ids
}

// isNewCopy reports whether some queue may have made a commit earlier, which the branch has not stored.
func (l *landing) isNewCopy(c commit) bool {
	isCopy := len(c.landed) > 0 || objectdb.MayBeUnsigned(l.reader.Repo, c.Commit)
	return isCopy && l.met.itself(c.id) == nil
}

func (l *landing) last() commit { return l.todo[len(l.todo)-1] }

// keep lands commits as they are.
func (l *landing) keep(commits ...commit) {
	for _, pushed := range commits {
		l.tip, l.commits, l.became[pushed.id] = pushed.id, append(l.commits, pushed.id), pushed.id
	}
}

// advance makes a commit, which some pushed commits become, and moves the tip to it.
func (l *landing) advance(ctx context.Context, headers []byte, message string, pushed ...commit) error {
	data, err := l.reader.SignLanded(appendUnproven(l.appendParts(headers, pushed), pushed), message, l.standsFor(object.ID{}, pushed...))
	if err != nil {
		return err
	}
	l.tip, err = l.Write(ctx, object.TypeCommit, data, merge.Version{})
	l.commits = append(l.commits, l.tip)
	l.becomeTip(pushed)
	return err
}

func (l *landing) becomeTip(commits []commit) {
	for _, pushed := range commits {
		l.became[pushed.id] = l.tip
	}
}

// rebase lands a copy of each commit. Like Git's rebase it leaves out merges, commits whose patch the
// branch has taken, and commits that turn out to change nothing.
func (l *landing) rebase(ctx context.Context) error {
	taken, err := l.alreadyTaken(ctx)
	if err != nil {
		return err
	}
	maps.Copy(taken, l.twins)
	picks, err := l.pickAll(ctx, taken)
	if err == nil {
		err = l.commitAll(ctx, picks)
	}
	if err != nil || !slices.ContainsFunc(l.todo, commit.isMerge) {
		return err
	}
	return l.checkNothingLost(ctx)
}

// checkNothingLost refuses a rebase that lacks something which the change's merge commits did.
func (l *landing) checkNothingLost(ctx context.Context) error {
	rebased, err := l.commit(ctx, l.tip)
	if err != nil {
		return err
	}
	tree, _, err := l.mergeWhole(ctx)
	hasNoBase := errors.Is(err, errBasesConflict) || errors.Is(err, errLandedConflict)
	switch {
	case push.ReasonOf(err) == push.Conflict && !hasNoBase:
		// A whole merge cannot leave out a patch that the branch has taken, as the rebase just did.
		if plain, failure := l.mergesArePlain(ctx, rebased.Tree); plain || failure != nil {
			return failure
		}
	case err == nil && tree != rebased.Tree:
		return &push.Refusal{Reason: push.Conflict,
			Message: "a rebase would lose what this change's merge commits did; push it with -o merge or -o squash"}
	}
	return err
}

// pick is a commit that a rebase is to land. It must be known in full before it is made, since it names what it stands for.
type pick struct {
	tree object.ID
	// pushed is the commit that it is made from, and then those after it that were left out.
	pushed []commit
	// standsIn says that those others bring an edit, or an unproven claim. Only a copy can say that it stands for them.
	standsIn bool
}

// pickAll stacks the edits of the change's commits on the tree of the batch's tip.
func (l *landing) pickAll(ctx context.Context, taken map[object.ID]bool) (picks []pick, _ error) {
	tip, err := l.commit(ctx, l.tip)
	if err != nil {
		return nil, err
	}
	tree, leftOutEdit := tip.Tree, false
	for _, pushed := range l.todo {
		lands := !pushed.isMerge() && !taken[pushed.id]
		if lands {
			if tree, lands, err = l.apply(ctx, pushed, tree); err != nil {
				return nil, err
			}
		}
		if lands {
			picks = append(picks, pick{tree: tree, pushed: []commit{pushed}})
			continue
		}
		leftOutEdit = leftOutEdit || !pushed.isMerge() || len(pushed.unproven) > 0
		if len(picks) > 0 {
			last := &picks[len(picks)-1]
			last.pushed, last.standsIn = append(last.pushed, pushed), leftOutEdit
		}
	}
	return picks, nil
}

// apply returns a tree with a commit's edit. It reports false if the commit has one, and the tree had it already.
func (l *landing) apply(ctx context.Context, pushed commit, onto object.ID) (tree object.ID, lands bool, _ error) {
	parent, err := l.commit(ctx, pushed.firstParent())
	if err != nil || parent.Tree == onto {
		return pushed.Tree, true, err
	}
	tree, err = l.mergeTrees(ctx, parent.Tree, onto, pushed.Tree)
	return tree, tree != onto || pushed.Tree == parent.Tree, err
}

// commitAll lands each pick as a copy, or as it was pushed if it sits on the tip.
func (l *landing) commitAll(ctx context.Context, picks []pick) error {
	for _, p := range picks {
		first := p.pushed[0]
		needsCopy := p.standsIn || l.mustCopy
		if first.firstParent() == l.tip && !needsCopy {
			l.keep(first)
			l.becomeTip(p.pushed)
		} else if err := l.advance(ctx, first.headersWith(p.tree, l.tip), first.message, p.pushed...); err != nil {
			return err
		}
	}
	return nil
}

// squash lands one commit, which stands for the change's tip. The commits before the tip are its parts, and the tip may undo them.
// In a checked queue a part may be a change too, so there the squash also stands for those that it keeps.
func (l *landing) squash(ctx context.Context) error {
	tree, changed, err := l.mergeWhole(ctx)
	if err == nil {
		err = l.checkNoUndoLost(ctx, tree)
	}
	if err != nil || !changed {
		return err
	}
	squashed, err := l.inOneEncoding(ctx, l.todo)
	if err != nil {
		return err
	}
	messages := make([]string, len(squashed))
	for i, pushed := range squashed {
		messages[i] = strings.TrimRight(pushed.message, "\n") + "\n"
	}
	parts, kept := l.todo[:len(l.todo)-1], map[object.ID]bool{}
	if l.checked {
		if kept, err = l.keptIn(ctx, tree, parts); err != nil {
			return err
		}
	}
	whole := []commit{l.last()}
	whole[0].parts = l.partsOf(l.last())
	for _, part := range parts {
		if kept[part.id] {
			whole = append(whole, part) // Its own parts come with it.
		} else {
			whole[0].parts, l.undone = append(whole[0].parts, l.partsOf(part)...), append(l.undone, part.id)
		}
		whole[0].parts = append(whole[0].parts, l.standsFor(object.ID{}, part)...)
	}
	return l.advance(ctx, squashed[0].headersWith(tree, l.tip), strings.Join(messages, "\n"), whole...)
}

func (l *landing) merge(ctx context.Context, ref string) error {
	tip, last := l.tip, l.last()
	tree, _, err := l.mergeWhole(ctx)
	if err == nil {
		err = l.checkNoUndoLost(ctx, tree)
	}
	if err != nil {
		return err
	}
	if !isASCII(ref) { // The message names it.
		if last, err = l.inUTF8(ctx, last); err != nil {
			return err
		}
	}
	l.keep(l.todo...)
	subject, _, _ := strings.Cut(last.message, "\n")
	message := fmt.Sprintf("Merge \"%s\" into %s\n", subject, strings.TrimPrefix(ref, "refs/heads/"))
	return l.advance(ctx, last.headersWith(tree, tip, last.id), message)
}

// mergeWhole returns the tree of the batch's tip with all of the change merged in, and whether that changed it.
func (l *landing) mergeWhole(ctx context.Context) (tree object.ID, changed bool, err error) {
	onto, err := l.commit(ctx, l.batch.tip)
	if err != nil {
		return tree, false, err
	}
	base, err := l.baseTree(ctx, onto.Tree)
	if err == nil && len(l.twins) > 0 {
		base, err = l.trimTwins(ctx, base, onto.Tree)
	}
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
