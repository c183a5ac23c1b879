package maintain

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// growing has one shard until it has grown, and is then twoSets.
type growing struct {
	*world
	grown *atomic.Bool
}

func (c growing) State() *cluster.State {
	state := twoSets{c.world}.State()
	if !c.grown.Load() {
		state.Shards, state.Owners = map[cluster.ShardID]cluster.Shard{1: {}}, c.world.State().Owners
	}
	return state
}

func TestCopiesAreInPlaceSecondsAfterSlotsHaveMoved(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for i := range 20 {
			w.grow(fmt.Sprintf("refs/heads/%d/topic", i), 1)
		}
		catalog := growing{w, new(atomic.Bool)}
		db := refdb.New(w.Refs, w.Cache, catalog)
		worker := New(Config{Catalog: catalog, Refs: w.Refs, ObjectDB: w.Gateway(w.Refs, w.Packs).Store})
		worker.ObjectDB.RefDB = db
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go worker.followMoves(ctx)
		time.Sleep(time.Minute + layoutEvery/2)
		if catalog.grown.Store(true); !worker.CopiesBehind() {
			t.Error("the cluster would be called balanced")
		}
		time.Sleep(2 * layoutEvery)
		placed := 0
		for note := range db.Page(ctx, w.Repo.ID, refstore.KindCopy, "", 0) {
			if _, inPlace := db.Original(note); inPlace {
				placed++
			}
		}
		if placed != 21 || worker.CopiesBehind() {
			t.Errorf("trunk and 20 directories have %d copies in place, and the worker is behind: %t", placed, worker.CopiesBehind())
		}
	})
}
