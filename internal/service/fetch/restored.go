package fetch

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/limit"
)

// A walk compares each commit with its parents. So if one commit deletes a folder and a later one restores it, the
// folder looks new, although the client has it checked out. Git's own server reads all of the client's trees at
// every fetch. A walk reads them only once it has picked many bytes that are old enough to be in them, and then
// only where they differ from the parent of the commit at hand.

// resendAllowanceBytes is how many such bytes lead to the first comparison. Each later one takes twice as many
// as the last, since the client may lack the objects after all.
var resendAllowanceBytes = limit.Of[int64](256<<10, 256)

// resends counts what a walk may be sending in vain.
type resends struct {
	// commits are some that the client had before the fetch.
	commits []objectdb.Root
	// bytes have been picked since the last of so many comparisons.
	bytes       int64
	comparisons int
}

// wasRestored reports whether an object that the commit's parents lack turns out to be in the client's own commits.
func (p *picker) wasRestored(ctx context.Context, scope objectdb.Scope, e objectdb.Entry, isNewPath bool) (bool, error) {
	r := &p.resends
	if len(p.removals.parents) == 0 || !mayInclude(r.commits, e) {
		return false, nil
	}
	if isNewPath {
		r.bytes += e.Size // It has nothing to be encoded against.
	} else {
		r.bytes += e.End - e.Offset
	}
	if r.bytes>>r.comparisons < resendAllowanceBytes {
		return false, nil
	}
	r.bytes, r.comparisons = 0, r.comparisons+1
	scope, err := withClosures(ctx, slices.Clone(scope), r.commits)
	if err != nil {
		return false, err
	}
	lost := newRemovals(p.removals.parents[0], r.commits)
	err = p.ownRemovals(ctx, scope, &lost, object.ID{})
	return p.fates[e.ID] == owned, err
}
