package mergequeue

import (
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
)

// A squash names only its last commit. The others are known by what it has of them: their messages, and their edits.

// maxDiscarded bounds the commits that are searched for squashes after one force-push (I7).
const maxDiscarded = 10_000

var errTooManyDiscarded = errors.New("too many commits were taken off the branch to search them")

// dropIfSquashedOff drops a change that has a part of a squash which the branch had before, and lacks now. Kept has its commits.
func (v *branchView) dropIfSquashedOff(ctx context.Context, c *checks.Change, kept, before, now *batch) error {
	if _, known := v.discarded[before]; !known {
		copies, err := discardedCopies(ctx, before, now)
		if err != nil {
			return err
		}
		v.discarded[before] = copies
	}
	if len(v.discarded[before]) == 0 {
		return nil
	}
	both, err := v.lander.openBatchAt(ctx, v.reader, &refdb.Record{})
	if err != nil {
		return err
	}
	defer both.close()
	both.stored = slices.Concat(kept.stored, before.stored)
	for _, id := range c.Commits {
		part, err := both.commit(ctx, id)
		if err != nil {
			return err
		}
		part, _ = part.decoded()
		for _, squash := range v.discarded[before] {
			if has, err := both.hasPart(ctx, squash, part); err != nil {
				return err
			} else if has {
				c.Drop(checks.Conflict, "this change has %s, whose edit is in the squash %s, which was force-pushed off %s while it waited; "+
					"fetch and rebase", id, squash.id, c.Branch)
				return nil
			}
		}
	}
	return nil
}

// discardedCopies returns the commits that a queue has made, and that a branch had before and lacks now.
func discardedCopies(ctx context.Context, before, now *batch) (copies []commit, _ error) {
	seen := map[object.ID]bool{}
	for due := []objectdb.Root{before.start}; len(due) > 0; due = due[1:] {
		root := due[0]
		if seen[root.ID] {
			continue
		}
		seen[root.ID] = true
		if len(seen) > maxDiscarded {
			return nil, errTooManyDiscarded
		}
		on, err := now.find(ctx, root.ID, nil)
		if err != nil {
			return nil, err
		}
		if on != nil && on.id == root.ID { // So is all that lies behind it.
			continue
		}
		if on == nil && len(root.Landed) > 0 {
			made, err := before.commit(ctx, root.ID)
			if err != nil {
				return nil, err
			}
			made, _ = made.decoded()
			copies = append(copies, made)
		}
		parents, err := root.ParentRoots(ctx)
		if err != nil {
			return nil, err
		}
		due = append(due, parents...)
	}
	return copies, nil
}

// hasPart reports whether a commit has another's message before its last, and would be changed by undoing that other's edit.
func (b *batch) hasPart(ctx context.Context, squash, part commit) (bool, error) {
	if !strings.Contains("\n\n"+squash.message, "\n\n"+strings.TrimRight(part.message, "\n")+"\n\n") {
		return false, nil
	}
	parent, err := b.commit(ctx, part.firstParent())
	if err != nil {
		return false, err
	}
	rollBack := b.savepoint()
	defer rollBack()
	without, err := b.mergeTrees(ctx, part.Tree, squash.Tree, parent.Tree)
	if reason := push.ReasonOf(err); reason != "" && reason != push.Busy { // It cannot be undone there.
		return true, nil
	}
	return without != squash.Tree, err
}
