package mergequeue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// partsHeader names the header in which a squash, and any copy of it, lists the commits that it holds but does not stand for:
//
//	coppice-squashed ID...
//
// It counts only under the signature in objectdb.LandedHeader. The zero id says that the list may not be whole.
const partsHeader = "coppice-squashed"

// maxParts bounds that list (I7). A squash with more lists none.
const maxParts = 4 * maxCommits

// These bound the commits that are searched for squashes after one force-push, and their size (I7).
const maxDiscarded, maxDiscardedBytes = 10_000, 32 << 20

var errTooManyDiscarded = errors.New("too many commits were taken off the branch to search them")

// partsOf returns a pushed commit's parts, or the zero id if it may be a squash that lists none.
func (l *landing) partsOf(c commit) []object.ID {
	mayBeSquash := len(l.originals[c.id]) > 0 && strings.Contains(c.message, "\n\n")
	if mayBeSquash && len(c.parts) == 0 {
		return []object.ID{{}}
	}
	return slices.Clip(c.parts)
}

// appendParts adds to a new commit's headers the parts of those that it is made from.
func (l *landing) appendParts(headers []byte, from []commit) []byte {
	var parts []object.ID
	for _, c := range from {
		parts = append(parts, l.partsOf(c)...)
	}
	namesAny := slices.ContainsFunc(parts, func(id object.ID) bool { return !id.IsZero() })
	if !namesAny || len(parts) > maxParts {
		return headers
	}
	return appendIDs(headers, partsHeader, parts)
}

func appendIDs(headers []byte, name string, ids []object.ID) []byte {
	headers = append(headers, name...)
	for _, id := range ids {
		headers = fmt.Appendf(headers, " %s", id)
	}
	return append(headers, '\n')
}

func parseParts(headers string) []object.ID {
	if parts := parseIDs(headers, partsHeader); len(parts) <= maxParts {
		return parts
	}
	return nil
}

func parseIDs(headers, name string) (ids []object.ID) {
	_, rest, _ := strings.Cut(headers, "\n"+name+" ")
	list, _, _ := strings.Cut(rest, "\n")
	for text := range strings.FieldsSeq(list) {
		id, err := object.ParseID([]byte(text))
		if err != nil { // Release 0.3 signs whatever headers it is sent.
			return nil
		}
		ids = append(ids, id)
	}
	return ids
}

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
			how, err := both.overlap(ctx, gone, brought, now)
			if err != nil {
				return err
			}
			if how != "" {
				c.Drop(checks.Conflict, "this change has %s, which %s a squashed edit with %s, which was force-pushed off %s while it "+
					"waited; fetch and rebase", id, how, gone.id, c.Branch)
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
			gone, bytes = append(gone, lost), bytes+len(lost.headers)+len(lost.message)
		}
		parents, err := root.ParentRoots(ctx)
		if err != nil {
			return nil, err
		}
		due = append(due, parents...)
	}
	return gone, nil
}

// quotable is a commit whose message is decoded and ends with no newline.
type quotable struct {
	commit
	// byQueue says that a queue made it.
	byQueue bool
	// holds has the commit itself, those that it stands for, and its parts.
	holds map[object.ID]bool
}

func (b *batch) readQuotable(ctx context.Context, id object.ID, root objectdb.Root) (quotable, error) {
	stored, err := b.commit(ctx, id)
	if err != nil {
		return quotable{}, err
	}
	return newQuotable(stored, root.Landed), nil
}

// newQuotable takes a commit, and those that it stands for.
func newQuotable(c commit, landed []object.ID) quotable {
	c, _ = c.decoded()
	c.message = strings.TrimRight(c.message, "\n")
	holds := map[object.ID]bool{c.id: true}
	for _, held := range slices.Concat(landed, c.parts) {
		holds[held] = true
	}
	delete(holds, object.ID{})
	return quotable{c, len(landed) > 0, holds}
}

// overlap says whether two commits hold one that the branch now lacks, in words that are empty if they do not.
func (b *batch) overlap(ctx context.Context, one, other quotable, now *batch) (string, error) {
	if len(one.holds) > len(other.holds) {
		one, other = other, one
	}
	for id := range one.holds {
		if !other.holds[id] {
			continue
		}
		if on, err := now.find(ctx, id, nil); on == nil {
			return "shares", err
		}
	}
	if !one.mayHide(other) && !other.mayHide(one) {
		return "", nil
	}
	if shared, err := b.maySharePath(ctx, one.commit, other.commit); !shared {
		return "", err
	}
	return "may share", nil
}

func (e quotable) mayBeUnlisted() bool {
	return e.byQueue && (len(e.parts) == 0 || slices.Contains(e.parts, object.ID{}))
}

// mayHide is for a squash that does not list all its parts, as none of release 0.3 does. It reports whether its message has that
// of another commit, or of the first commit in another squash.
func (e quotable) mayHide(other quotable) bool {
	if !e.mayBeUnlisted() || e.message == other.message { // A whole copy is known by what it stands for.
		return false
	}
	first := other.message
	if other.byQueue {
		first, _, _ = strings.Cut(first, "\n\n")
	}
	return strings.Contains("\n\n"+e.message+"\n\n", "\n\n"+first+"\n\n")
}

// maySharePath reports whether two commits change one file, or too many to tell.
func (b *batch) maySharePath(ctx context.Context, one, other commit) (bool, error) {
	const maxPaths = 10_000
	changedBy := map[string]object.ID{}
	for _, c := range []commit{one, other} {
		parent, err := b.commit(ctx, c.firstParent())
		if err != nil {
			return false, err
		}
		files, whole, err := merge.Compare(ctx, b, merge.NewAttributes(b, object.ID{}), parent.Tree, c.Tree, maxPaths)
		if err != nil || !whole {
			return err == nil, err
		}
		for _, file := range files {
			for _, path := range []string{file.Old.Path, file.New.Path} {
				if by, changed := changedBy[path]; changed && by != c.id {
					return true, nil
				}
				if path != "" {
					changedBy[path] = c.id
				}
			}
		}
	}
	return false, nil
}
