package view

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/refstore"
)

const (
	// patience is how long a listing waits for something that it could do without. It spans a change
	// of leader, because leaving a ref out can cost its owner a refused push.
	patience = 750 * time.Millisecond
	// A shard that has used that up is probed in the background, and no listing waits for it until
	// it answers, or until maxSuspicion has passed.
	probeInterval = 50 * time.Millisecond
	maxSuspicion  = 5 * time.Minute
)

// tips reads the tips of refs, and leaves out those whose shard is slow. It fails only if the cluster
// has no other shard, since the caller could then do nothing with the answer.
func (v *Views) tips(ctx context.Context, repo cluster.RepoID, refs []string) ([]ledger.Tip, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	state := v.catalog.State()
	if len(state.Shards) <= 1 {
		return v.neededTips(ctx, repo, refs)
	}
	var unread []ledger.Tip
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref string) bool {
		_, slow := v.slow.Load(shardOf(state, repo, ref))
		if slow {
			unread = append(unread, ledger.Tip{Ref: ref, Err: refstore.ErrUnavailable})
		}
		return slow
	})
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	tips := v.ledger.Tips(brief, repo, refs)
	for _, tip := range tips {
		if tip.Err != nil && ctx.Err() == nil {
			v.suspect(shardOf(state, repo, tip.Ref), repo, tip.Ref)
		}
	}
	return append(tips, unread...), ctx.Err()
}

// neededTips reads the tips of refs that the caller cannot do without.
func (v *Views) neededTips(ctx context.Context, repo cluster.RepoID, refs []string) ([]ledger.Tip, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	tips := v.ledger.Tips(ctx, repo, refs)
	for _, tip := range tips {
		if tip.Err != nil {
			return nil, fmt.Errorf("reading %s: %w", tip.Ref, tip.Err)
		}
	}
	return tips, nil
}

func shardOf(state *cluster.State, repo cluster.RepoID, ref string) cluster.ShardID {
	return state.Owners[refstore.Key{Kind: refstore.KindRef, Repo: repo, Name: ref}.Slot()]
}

// suspect marks a shard as slow until it answers for ref.
func (v *Views) suspect(shard cluster.ShardID, repo cluster.RepoID, ref string) {
	if _, known := v.slow.LoadOrStore(shard, true); known {
		return
	}
	go func() {
		defer v.slow.Delete(shard)
		for until := time.Now().Add(maxSuspicion); time.Now().Before(until); time.Sleep(probeInterval) {
			ctx, cancel := detached(patience)
			err := v.ledger.Tips(ctx, repo, []string{ref})[0].Err
			cancel()
			if err == nil {
				return
			}
		}
	}()
}

func exists(tip ledger.Tip) bool { return tip.Err == nil && !tip.ID.IsZero() }
