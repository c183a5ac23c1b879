package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// tips reads the tips of refs, and gives an Err to those whose shards are down. It fails if a shard is overloaded, or if the
// cluster has no other, since the caller could then do nothing with the answer.
func (v *Lister) tips(ctx context.Context, repo cluster.RepoID, refs []string) ([]refdb.Tip, error) {
	if len(refs) == 0 || len(v.catalog.State().Shards) <= 1 {
		return v.neededTips(ctx, repo, refs)
	}
	tips := v.refDB.TipsInReach(ctx, repo, refs)
	if at := slices.IndexFunc(tips, func(tip refdb.Tip) bool { return errors.Is(tip.Err, admit.ErrOverloaded) }); at >= 0 {
		return nil, tips[at].Err
	}
	if ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", refstore.ErrUnavailable, ctx.Err())
	}
	return tips, nil
}

// neededTips reads the tips of refs that the caller cannot do without.
func (v *Lister) neededTips(ctx context.Context, repo cluster.RepoID, refs []string) ([]refdb.Tip, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	tips := v.refDB.Tips(ctx, repo, refs)
	for _, tip := range tips {
		if tip.Err != nil {
			return nil, fmt.Errorf("reading %s: %w", tip.Ref, tip.Err)
		}
	}
	return tips, nil
}

// list returns the refs of a range that it has read, with any error.
func (v *Lister) list(ctx context.Context, r refstore.Range) (tips []refdb.Tip, _ error) {
	for tip, err := range v.refDB.List(ctx, r) {
		if err != nil {
			return tips, err
		}
		tips = append(tips, tip)
	}
	return tips, nil
}

func (v *Lister) lacksAShard() bool {
	return slices.ContainsFunc(v.catalog.State().ShardsInUse(), v.isDown)
}

// whileUp returns a context for work that needs every shard, and that the request can do without. It ends if the ref store calls one down.
func (v *Lister) whileUp(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if v.lacksAShard() {
		cancel()
	}
	watch := panics.AfterFunc(timeouts.ShardDown, func() {
		for !v.lacksAShard() && wait.For(ctx, timeouts.Listing) {
		}
		cancel()
	})
	return ctx, func() { watch.Stop(); cancel() }
}

func exists(tip refdb.Tip) bool { return tip.Err == nil && !tip.ID.IsZero() }

func absent(tip refdb.Tip) bool { return tip.Err == nil && tip.ID.IsZero() }

func refsOf(tips []refdb.Tip) []string {
	refs := make([]string, len(tips))
	for i, tip := range tips {
		refs[i] = tip.Ref
	}
	return refs
}

func contains(sorted []string, ref string) bool {
	_, found := slices.BinarySearch(sorted, ref)
	return found
}
