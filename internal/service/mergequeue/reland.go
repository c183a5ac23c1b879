package mergequeue

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push"
)

// A squash from before release 0.5 does not stand for the changes that landed beneath it, and their outcomes may be gone. Nothing says
// which branches have such squashes, so each candidate of a checked queue looks for one since its change forked.

// maxClues bounds those of one commit (I7). One that has more is read by every search.
const maxClues = 64

// clues tell which commits a stored one may hold without standing for them. They are checksums of ids, or of subjects.
type clues struct {
	at      line.Position
	sums    []uint32
	tooMany bool
}

var noClues = &clues{}

func clueOf(text string) uint32 {
	subject, _, _ := strings.Cut(text, "\n")
	return crc32.ChecksumIEEE([]byte(subject))
}

func (b *batch) cluesAt(ctx context.Context, on *objectdb.Line, at line.Position) (*clues, error) {
	root, err := on.Root(ctx, at)
	if err != nil || len(root.Landed) == 0 {
		return noClues, err
	}
	stored, err := b.commit(ctx, root.ID)
	if err != nil {
		return nil, err
	}
	defer b.Release(ctx, len(stored.headers)+len(stored.message))
	copied, found := newQuotable(stored, root.Landed), &clues{at: at}
	for _, part := range copied.parts {
		found.sums = append(found.sums, clueOf(part.String()))
	}
	if copied.mayBeUnlisted() {
		paragraphs := strings.Split(copied.message, "\n\n")
		for _, paragraph := range paragraphs[:len(paragraphs)-1] { // The last is of the commit that it stands for.
			found.sums = append(found.sums, clueOf(paragraph))
		}
	}
	if len(found.sums) > maxClues {
		found.sums, found.tooMany = nil, true
	}
	return found, nil
}

// refuseRelanding refuses a change that would bring back an edit which landed beneath such a squash, and has since been undone.
func (l *landing) refuseRelanding(ctx context.Context) error {
	parts, sought := make([]quotable, len(l.todo)), map[uint32]bool{}
	for i, pushed := range l.todo {
		parts[i] = newQuotable(pushed, nil)
		sought[clueOf(pushed.id.String())], sought[clueOf(parts[i].message)] = true, true
	}
	for _, span := range l.storedSinceFork() {
		err := l.patches.clues.each(ctx, span, l.cluesAt, func(c *clues) error {
			if !c.tooMany && !slices.ContainsFunc(c.sums, func(sum uint32) bool { return sought[sum] }) {
				return nil
			}
			one := objectdb.Span{Line: span.Line, After: c.at - 1, Last: c.at}
			return l.eachStoredCopy(ctx, one, func(id object.ID, landed []object.ID) error { return l.refuseIfIn(ctx, id, landed, parts) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *landing) refuseIfIn(ctx context.Context, id object.ID, landed []object.ID, parts []quotable) error {
	stored, err := l.commit(ctx, id)
	if err != nil {
		return err
	}
	defer l.Release(ctx, len(stored.headers)+len(stored.message))
	squash := newQuotable(stored, landed)
	held := slices.DeleteFunc(slices.Clone(parts), func(part quotable) bool { return !squash.holds[part.id] && !squash.mayHide(part) })
	if len(held) == 0 {
		return nil
	}
	stack := l.todo[:1+slices.IndexFunc(l.todo, func(c commit) bool { return c.id == held[len(held)-1].id })]
	kept, err := l.keptIn(ctx, squash.Tree, stack)
	if err != nil || len(kept) == 0 {
		return err
	}
	stays, err := l.keptIn(ctx, l.start.Tree, stack)
	for _, part := range held {
		if err == nil && kept[part.id] && !stays[part.id] {
			return &push.Refusal{Reason: push.Conflict, Message: fmt.Sprintf("%s has landed as a part of the squash %s, and the "+
				"branch has changed that since; fetch, rebase what is still to land, and push again", part.id, id)}
		}
	}
	return err
}
