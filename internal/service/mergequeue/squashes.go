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

// These bound the commits that are searched for squashes after one force-push, and their messages (I7).
const maxDiscarded, maxDiscardedBytes = 10_000, 32 << 20

var errTooManyDiscarded = errors.New("too many commits were taken off the branch to search them")

// dropIfSquashedOff drops a change that has an edit which the branch had before and lacks now, where either of them has that
// as a part of a squash. Kept has the change's commits.
func (v *branchView) dropIfSquashedOff(ctx context.Context, c *checks.Change, kept, before, now *batch) error {
	if _, known := v.discarded[before]; !known {
		gone, err := discardedCommits(ctx, before, now)
		if err != nil {
			return err
		}
		v.discarded[before] = gone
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
		root, _, err := kept.stored.FindRoot(ctx, id)
		if err != nil {
			return err
		}
		brought, err := both.readQuotable(ctx, id, root)
		if err != nil {
			return err
		}
		for _, gone := range v.discarded[before] {
			if shared, err := both.overlap(ctx, gone, brought); err != nil {
				return err
			} else if shared {
				c.Drop(checks.Conflict, "this change has %s, which shares a squashed edit with %s, which was force-pushed off %s while it "+
					"waited; fetch and rebase", id, gone.id, c.Branch)
				return nil
			}
		}
	}
	return nil
}

// discardedCommits returns those that a branch had before, and lacks now.
func discardedCommits(ctx context.Context, before, now *batch) (gone []quotable, _ error) {
	seen, bytes := map[object.ID]bool{}, 0
	for due := []objectdb.Root{before.start}; len(due) > 0; due = due[1:] {
		root := due[0]
		if seen[root.ID] {
			continue
		}
		seen[root.ID] = true
		if len(seen) > maxDiscarded || bytes > maxDiscardedBytes {
			return nil, errTooManyDiscarded
		}
		on, err := now.find(ctx, root.ID, nil)
		if err != nil {
			return nil, err
		}
		if on != nil && on.id == root.ID { // So is all that lies behind it.
			continue
		}
		if on == nil {
			lost, err := before.readQuotable(ctx, root.ID, root)
			if err != nil {
				return nil, err
			}
			gone, bytes = append(gone, lost), bytes+len(lost.message)
		}
		parents, err := root.ParentRoots(ctx)
		if err != nil {
			return nil, err
		}
		due = append(due, parents...)
	}
	return gone, nil
}

// quotable is a stored commit, whose message is decoded and ends with no newline.
type quotable struct {
	commit
	// mayBeSquash says that a queue made it.
	mayBeSquash bool
}

func (b *batch) readQuotable(ctx context.Context, id object.ID, root objectdb.Root) (quotable, error) {
	stored, err := b.commit(ctx, id)
	if err != nil {
		return quotable{}, err
	}
	stored, _ = stored.decoded()
	stored.message = strings.TrimRight(stored.message, "\n")
	return quotable{stored, len(root.Landed) > 0}, nil
}

// quotes reports whether a squash's message has that of another commit, or of the first commit in another squash.
func (e quotable) quotes(other quotable) bool {
	if !e.mayBeSquash || e.message == other.message { // A whole copy is known by what it names.
		return false
	}
	first := other.message
	if other.mayBeSquash {
		first, _, _ = strings.Cut(first, "\n\n")
	}
	return strings.Contains("\n\n"+e.message+"\n\n", "\n\n"+first+"\n\n")
}

// overlap reports whether two commits have a part in common. Of two squashes that do, one has the other's first.
func (b *batch) overlap(ctx context.Context, one, other quotable) (bool, error) {
	if has, err := b.hasPart(ctx, one, other); has || err != nil {
		return has, err
	}
	return b.hasPart(ctx, other, one)
}

// hasPart reports whether a commit quotes another, and would be changed by undoing that other's edit.
func (b *batch) hasPart(ctx context.Context, squash, part quotable) (bool, error) {
	if !squash.quotes(part) {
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
