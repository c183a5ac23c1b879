package objectdb

import (
	"cmp"
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
)

// linesPerRead bounds one read of the ref store.
var linesPerRead = limit.Of(256, 2)

// RootEntry says that a line holds a root. Roots on trunk need none, as every reader looks there.
func RootEntry(repo cluster.RepoID, id object.ID, on line.Name, now time.Time) index.Entry {
	return index.Entry{Key: rootKey(repo, id), Member: string(on.ID[:]) + on.Ref, Stamp: now}
}

// WrittenWith is the value of each RootEntry that a push writes beside a pack. If the pack is never published,
// the value distinguishes those entries from another attempt's.
func WrittenWith(pack packstore.Name) []byte { return pack.Nonce[:4] }

func rootKey(repo cluster.RepoID, id object.ID) index.Key {
	return index.Key{Kind: index.KindRoot, Repo: repo, Name: string(id[:])}
}

// IndexedLine returns the line that a RootEntry names.
func IndexedLine(e index.Entry) (name line.Name) {
	name.Ref = e.Member[copy(name.ID[:], e.Member):]
	return name
}

// IndexedLines returns every line that the index names for a root, the latest first. An index entry is written before
// its push is decided, so it counts for nothing until the line's record and packs bear it out (I4).
// Unlike the Reader's other methods, it is safe for concurrent use.
func (r *Reader) IndexedLines(ctx context.Context, id object.ID) ([]line.Name, error) {
	entries, err := r.Index.Get(ctx, rootKey(r.Repo.ID, id), index.MaxMembers)
	names := make([]line.Name, len(entries))
	for i, e := range entries {
		names[i] = IndexedLine(e)
	}
	return names, err
}

// Discover looks for a root on its IndexedLines, and passes over any copy that is severed. One that rests on a lost
// pack is the last resort.
func (r *Reader) Discover(ctx context.Context, id object.ID) (Root, bool, error) {
	var unsound Root
	names, failure := r.IndexedLines(ctx, id)
	for size := 1; len(names) > 0; size = linesPerRead { // The first nearly always holds it.
		size = min(size, len(names))
		records, errs := r.RefDB.Lines(ctx, r.Repo.ID, names[:size])
		for i, err := range errs {
			if err == nil {
				var root Root
				var found bool
				root, found, err = Scope{r.Open(records[i].Line).Whole()}.FindRoot(ctx, id)
				if found && !root.Line.lacks(ctx, root.Needs) {
					if !root.RestsOnLoss(ctx) {
						return root, true, nil
					}
					unsound = root
				}
			}
			if err != nil && !errors.Is(err, refdb.ErrNoLine) {
				failure = err
			}
		}
		names = names[size:]
	}
	if unsound.Line != nil {
		return unsound, true, nil
	}
	return Root{}, false, failure
}

// TipRoot returns the root of a record's tip.
func (r *Reader) TipRoot(ctx context.Context, record *refdb.Record) (Root, error) {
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
		err = cmp.Or(scope.Intact(), errors.New("the tip of "+record.Ref()+" is not on its line"))
	}
	return root, err
}
