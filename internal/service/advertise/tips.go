package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A shard or a slot that is down is probed in the background, and no listing waits for it until it answers, or
	// until maxSkip has passed.
	probeInterval = 50 * time.Millisecond
	maxSkip       = 5 * time.Minute
	// A listing gives up on a shard that is down at downProbes probes in a row. Overloaded nodes often miss one.
	downProbes = 10
)

// tips reads the tips of refs, and gives an Err to those that cannot be read. A shard that is only slow is
// waited for, so that what a client is shown does not depend on how busy some machine is. It fails if that shard is
// overloaded, or if the cluster has no other, since the caller could then do nothing with the answer.
func (v *Lister) tips(ctx context.Context, repo cluster.RepoID, refs []string) ([]refdb.Tip, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	state := v.catalog.State()
	if len(state.Shards) <= 1 {
		return v.neededTips(ctx, repo, refs)
	}
	tips := make([]refdb.Tip, 0, len(refs)+1)
	for refs = slices.Clone(refs); ctx.Err() == nil; {
		refs = slices.DeleteFunc(refs, func(ref string) bool {
			slot := slotOf(repo, ref)
			skipped := v.isSkipped(slot) || v.isSkipped(state.Owners[slot])
			if skipped {
				tips = append(tips, refdb.Tip{Ref: ref, Err: refstore.ErrUnavailable})
			}
			return skipped
		})
		if len(refs) == 0 {
			break
		}
		asked, down := refs, v.anyDown(repo, refs)
		tryPeers := sync.OnceFunc(func() { v.tryPeers(repo, asked) })
		up, stop := whileUp(ctx, func() bool { tryPeers(); return down() })
		answers, again := v.refDB.Tips(up, repo, refs), []string(nil)
		interrupted := up.Err() != nil
		stop()
		for _, tip := range answers {
			if tip.Err != nil && ctx.Err() == nil {
				switch shard := shardOf(state, repo, tip.Ref); {
				case v.isDown(shard):
					v.skipUntilBack(shard, v.refDB.Tips, repo, tip.Ref, func() bool { return v.isDown(shard) })
				case interrupted:
					again = append(again, tip.Ref)
					continue
				case errors.Is(tip.Err, admit.ErrOverloaded):
					return nil, tip.Err
				case errors.Is(tip.Err, refstore.ErrUnavailable): // as between the two steps of a migration
					v.skipUntilBack(slotOf(repo, tip.Ref), v.refDB.Tips, repo, tip.Ref, func() bool { return true })
				}
			}
			tips = append(tips, tip)
		}
		refs = again
	}
	v.askPeers(ctx, repo, tips)
	return tips, ctx.Err()
}

// peersOf is the way to a shard through other gateways, as a key of Lister.skipped.
type peersOf cluster.ShardID

// tryPeers finds out in the background whether other gateways reach those shards of some refs that seem down. Until they do, no
// listing waits for them.
func (v *Lister) tryPeers(repo cluster.RepoID, refs []string) {
	for _, ref := range refs {
		if shard := shardOf(v.catalog.State(), repo, ref); v.isDown(shard) {
			v.skipUntilBack(peersOf(shard), v.refDB.TipsByPeer, repo, ref, func() bool { return v.isDown(shard) })
		}
	}
}

// askPeers replaces the unread tips of shards that only this node cannot reach. Git would blame a rival for each that is left.
func (v *Lister) askPeers(ctx context.Context, repo cluster.RepoID, tips []refdb.Tip) {
	places := map[cluster.ShardID][]int{}
	for i, tip := range tips {
		if tip.Err != nil {
			shard := shardOf(v.catalog.State(), repo, tip.Ref)
			places[shard] = append(places[shard], i)
		}
	}
	var asking panics.WaitGroup
	for shard, unread := range places {
		if v.isSkipped(peersOf(shard)) || !v.isDown(shard) {
			continue
		}
		asking.Go(func() {
			brief, cancel := context.WithTimeout(ctx, timeouts.Optional)
			defer cancel()
			var refs []string
			for _, at := range unread {
				refs = append(refs, tips[at].Ref)
			}
			for i, tip := range v.refDB.TipsByPeer(brief, repo, refs) {
				if tip.Err == nil {
					tips[unread[i]] = tip
				} else if ctx.Err() == nil {
					v.tryPeers(repo, refs[:1])
				}
			}
		})
	}
	asking.Wait()
}

// anyDown returns a function that reports whether the shard of one of some refs is down.
func (v *Lister) anyDown(repo cluster.RepoID, refs []string) func() bool {
	shards := sync.OnceValue(func() (shards []cluster.ShardID) {
		for _, ref := range refs {
			shards = append(shards, shardOf(v.catalog.State(), repo, ref))
		}
		slices.Sort(shards)
		return slices.Compact(shards)
	})
	return func() bool { return slices.ContainsFunc(shards(), v.isDown) }
}

// whileUp returns a context that ends, once timeouts.Listing has passed, if something stays down.
func whileUp(ctx context.Context, down func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	watch := panics.AfterFunc(timeouts.Listing, func() {
		for inARow := 0; inARow < downProbes && wait.Beat(ctx, probeInterval); {
			inARow++
			if !down() {
				inARow = 0
			}
		}
		cancel()
	})
	return ctx, func() { watch.Stop(); cancel() }
}

// neededTips reads the tips of refs that the caller cannot do without.
func (v *Lister) neededTips(ctx context.Context, repo cluster.RepoID, refs []string) ([]refdb.Tip, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	ctx, cancel := timeouts.WithStretched(ctx, readTimeout)
	defer cancel()
	tips := v.refDB.Tips(ctx, repo, refs)
	for _, tip := range tips {
		if tip.Err != nil {
			return nil, fmt.Errorf("reading %s: %w", tip.Ref, tip.Err)
		}
	}
	return tips, nil
}

func slotOf(repo cluster.RepoID, ref string) cluster.Slot {
	return refstore.Key{Kind: refstore.KindRef, Repo: repo, Name: ref}.Slot()
}

func shardOf(state *cluster.State, repo cluster.RepoID, ref string) cluster.ShardID {
	return state.Owners[slotOf(repo, ref)]
}

func (v *Lister) isSkipped(shardOrSlot any) bool {
	_, skipped := v.skipped.Load(shardOrSlot)
	return skipped
}

type tipReader func(context.Context, cluster.RepoID, []string) []refdb.Tip

// skipUntilBack has listings do without a shard or a slot, while it is down and gives no answer about ref.
func (v *Lister) skipUntilBack(shardOrSlot any, read tipReader, repo cluster.RepoID, ref string, down func() bool) {
	if _, known := v.skipped.LoadOrStore(shardOrSlot, true); known {
		return
	}
	go func() {
		defer panics.Catch(nil)
		defer v.skipped.Delete(shardOrSlot)
		for until := time.Now().Add(maxSkip); time.Now().Before(until) && down(); time.Sleep(probeInterval) {
			ctx, cancel := detached(readTimeout)
			err := read(ctx, repo, []string{ref})[0].Err
			cancel()
			if !errors.Is(err, refstore.ErrUnavailable) {
				return
			}
		}
	}()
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
