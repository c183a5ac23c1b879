package history

import (
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/line"
)

// maxHintedLines is how many of the lines that hints name for one root are tried.
const maxHintedLines = 16

// RootHint says that a line holds a root. Roots on trunk need none, as every reader looks there.
func RootHint(repo cluster.RepoID, id object.ID, on line.Name, now time.Time) hint.Hint {
	return hint.Hint{Key: rootKey(repo, id), Member: string(on.ID[:]) + on.Ref, Stamp: now}
}

func rootKey(repo cluster.RepoID, id object.ID) hint.Key {
	return hint.Key{Kind: hint.KindRoot, Repo: repo, Name: string(id[:])}
}

// HintedLine returns the line that a RootHint names.
func HintedLine(h hint.Hint) (name line.Name) {
	name.Ref = h.Member[copy(name.ID[:], h.Member):]
	return name
}

// Discover looks for a root on the lines that hints name for it. A hint is written before its push
// is decided, so it counts for nothing until the line's record and index bear it out (I4).
func (r *Reader) Discover(ctx context.Context, id object.ID) (Root, bool, error) {
	hints, failure := r.Hints.Get(ctx, rootKey(r.Repo.ID, id), maxHintedLines)
	for _, h := range hints {
		record, err := r.Ledger.Line(ctx, r.Repo.ID, HintedLine(h))
		if err == nil {
			var root Root
			var found bool
			if root, found, err = (Scope{r.Open(record.Line).Whole()}).FindRoot(ctx, id); found {
				return root, true, nil
			}
		}
		if err != nil && !errors.Is(err, ledger.ErrNoLine) {
			failure = err
		}
	}
	return Root{}, false, failure
}

// TipRoot returns the root of a record's tip.
func (r *Reader) TipRoot(ctx context.Context, record *ledger.Record) (Root, error) {
	scope, err := r.Open(record.Line).Within(ctx, record.Line.Needs())
	if err != nil {
		return Root{}, err
	}
	// The tip is the last position of the line, or of a base, unless it was found on a side branch.
	for _, span := range scope {
		if span.Last == 0 {
			continue
		}
		if root, err := span.Line.Root(ctx, span.Last); err != nil || root.ID == record.Tip {
			return root, err
		}
	}
	root, found, err := scope.FindRoot(ctx, record.Tip)
	if err == nil && !found {
		err = errors.New("the tip of " + record.Ref() + " is not on its line")
	}
	return root, err
}
