package objectdb

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/panics"
)

// MendIndex writes the entries that the index lacks for some roots of a line. It returns for how many of those a miss
// would have passed for proof.
func (r *Reader) MendIndex(ctx context.Context, name line.Name, roots []pack.Root) (denied int, _ error) {
	first, err := r.unindexed(ctx, name, roots)
	if err != nil || len(first) == 0 {
		return 0, err
	}
	if err := r.RefDB.Feed().AwaitConsumer(ctx, Indexer); err != nil {
		return 0, err
	}
	missing, err := r.unindexed(ctx, name, roots)
	if err != nil || len(missing) == 0 {
		return 0, err
	}
	now, err := r.RefDB.Line(ctx, r.Repo.ID, name) // Entries are removed only after their positions.
	if errors.Is(err, refdb.ErrNoLine) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	entries := index.Batch{Store: r.Index}
	for i, gaps := range missing {
		if roots[i].Position > now.Line.Visible() {
			continue
		}
		err = cmp.Or(err, entries.Add(ctx, strictEntry(r.Repo.ID, roots[i].ID, name, clock.Now())))
		if before, was := first[i]; was && len(gaps.Open) == 0 && slices.Equal(gaps.Closed, before.Closed) {
			denied++
		}
	}
	return denied, cmp.Or(err, entries.Flush(ctx))
}

// unindexed returns which of some roots have no lasting entry for a line, each with the gaps of its partition.
func (r *Reader) unindexed(ctx context.Context, name line.Name, roots []pack.Root) (map[int]index.Gaps, error) {
	answers := make([]answer, len(roots))
	asking, ctx := panics.WithContext(ctx)
	asking.SetLimit(lookupsAtOnce)
	for i, root := range roots {
		asking.Go(func() error {
			answers[i] = r.ask(ctx, root.ID)
			return answers[i].err
		})
	}
	err, missing := asking.Wait(), map[int]index.Gaps{}
	for i, a := range answers {
		if !a.overflowed && !slices.Contains(a.lasting, name) {
			missing[i] = a.gaps
		}
	}
	return missing, err
}
