package maintain

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// A standby copy's place depends on the owners of slots and the members of shards, and a recovery voids every copy. So the
// cluster's owner renews them all after any such change, and does not leave that to retirement, which scans every record.

// maxSharedRefs bounds those of one repository that are found by their label (I7). Others have copies already, or wait for retirement.
const maxSharedRefs = 4096

// copiesFit reports whether the copies that were written under one State are found and believed under another.
func copiesFit(then, now *cluster.State) bool {
	sameMembers := func(a, b cluster.Shard) bool { return slices.Equal(a.Members, b.Members) }
	return len(now.Shards) <= 1 || then.Owners == now.Owners && then.Recovered == now.Recovered && maps.EqualFunc(then.Shards, now.Shards, sameMembers)
}

// CopiesBehind reports whether this worker has yet to renew the standby copies, as the cluster's owner.
func (w *Worker) CopiesBehind() bool {
	renewed := w.copiesRenewed.Load()
	return renewed != nil && !copiesFit(renewed, w.Catalog.State())
}

// followMoves keeps the copies where readers look for them, until ctx ends.
func (w *Worker) followMoves(ctx context.Context) {
	w.copiesRenewed.Store(new(cluster.State))
	defer w.copiesRenewed.Store(nil)
	w.repeat(ctx, "move_copies", func(ctx context.Context) (time.Duration, error) {
		if !w.CopiesBehind() {
			return layoutEvery, nil
		}
		began, state := time.Now(), w.Catalog.State()
		err := w.renewAllCopies(ctx, state)
		if err == nil {
			w.copiesRenewed.Store(state)
		}
		return max(layoutEvery, time.Since(began)), err
	})
}

func (w *Worker) renewAllCopies(ctx context.Context, state *cluster.State) error {
	var keys []refstore.Key
	var failure error
	renew := func() {
		if !w.renewCopies(ctx, keys, refstore.Fence{Lines: state.Recovered, Names: state.Recovered}) {
			failure = errors.New("some standby copies cannot be renewed")
		}
		keys = keys[:0]
	}
	add := func(key refstore.Key) {
		if keys = append(keys, key); len(keys) == maxFindings {
			renew()
		}
	}
	for repo := range state.Repos.All() {
		brief, cancel := context.WithTimeout(ctx, callTimeout)
		refs, err := w.ObjectDB.RefDB.SharedRefs(brief, repo.ID, maxSharedRefs)
		cancel()
		if err != nil {
			return err
		}
		for _, ref := range refs {
			add(refstore.Key{Kind: refstore.KindRef, Repo: repo.ID, Name: ref})
		}
	}
	renew() // Trunks come first.
	for _, kind := range []refstore.Kind{refstore.KindMarker, refstore.KindCopy} {
		covered := map[cluster.Slot]refstore.Fence{}
		for _, shard := range shardsOf(state) {
			slots, err := w.Refs.ScanShard(ctx, shard, kind, func(e refstore.Entry) error {
				key := e.Key
				if kind == refstore.KindCopy { // It may be of a former line, which has no label.
					key, _ = w.ObjectDB.RefDB.Original(&refdb.Record{Key: key})
				}
				if key.Name != "" {
					add(key)
				}
				return nil
			})
			if err != nil {
				return err
			}
			maps.Copy(covered, slots)
		}
		if len(covered) < cluster.Slots {
			return errSlotsMigrated
		}
	}
	renew()
	return failure
}
