package advertise

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/batch"
)

// readAhead reads tips for one request. Which refs it needs depends on which are the caller's own, and that takes two trips to learn.
// So those that it will need in any case are read during the second.
type readAhead struct {
	read func(context.Context, cluster.RepoID, []string) ([]refdb.Tip, error)
	repo cluster.RepoID
	// refs are those that call reads, in name order.
	refs []string
	call *batch.Call[[]refdb.Tip]
}

// begin takes refs in name order.
func (a *readAhead) begin(ctx context.Context, refs []string) {
	if len(refs) > 0 {
		a.refs, a.call = refs, batch.Go(func() ([]refdb.Tip, error) { return a.read(ctx, a.repo, refs) })
	}
}

// tips returns those of some refs, in no order. It reads the ones that begin was not given.
func (a *readAhead) tips(ctx context.Context, refs []string) ([]refdb.Tip, error) {
	if a.call == nil {
		return a.read(ctx, a.repo, refs)
	}
	tips, err := a.read(ctx, a.repo, slices.DeleteFunc(slices.Clone(refs), func(ref string) bool { return contains(a.refs, ref) }))
	if err != nil {
		return nil, err
	}
	early, err := a.call.Wait(ctx)
	if err != nil {
		return nil, err
	}
	for _, ref := range refs {
		if at, isEarly := slices.BinarySearch(a.refs, ref); isEarly {
			tips = append(tips, early[at])
		}
	}
	return tips, nil
}
