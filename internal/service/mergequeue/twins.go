package mergequeue

import (
	"bytes"
	"context"

	"coppice.dev/coppice/internal/git/object"
)

// findTwins notes the commits of a change that another branch's queue made from a commit which has landed here too.
// Their edits must not land again. But what lies behind them is that other branch's, and is still to land.
func (l *landing) findTwins(ctx context.Context) error {
	l.twins = map[object.ID]bool{}
	for _, pushed := range l.todo {
		if isTwin, err := l.isTwin(ctx, pushed); err != nil {
			return err
		} else if isTwin {
			l.twins[pushed.id] = true
		}
	}
	return nil
}

// isTwin goes by what a commit stands for. It was made from the first of those. The others are what that was made from, which
// have the same author and message, and commits that were left out beside it, which say nothing of its own edit.
func (l *landing) isTwin(ctx context.Context, pushed commit) (bool, error) {
	for i, original := range l.originals[pushed.id] {
		on, err := l.find(ctx, original, nil)
		if err != nil || on != nil && i == 0 {
			return on != nil, err
		}
		if on == nil {
			continue
		}
		landed, err := l.commit(ctx, on.id)
		if err != nil {
			return false, err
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
