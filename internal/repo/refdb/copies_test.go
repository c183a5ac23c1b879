package refdb_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// distant is a store whose reads take a moment.
type distant struct{ refstore.Store }

func (s distant) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	time.Sleep(time.Millisecond)
	return s.Store.Read(ctx, queries...)
}

func TestCallersThatComeTogetherDoNotGoByAnOldCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := pushtest.NewCluster(t)
		must(t, move(c, pushtest.Trunk, 1))
		idle := c.Gateway(distant{c.Refs}, c.Packs).Store.RefDB
		_, err := idle.RecentTrunk(t.Context(), c.Repo)
		must(t, err)
		must(t, move(c, pushtest.Trunk, 2))
		time.Sleep(3 * time.Hour)
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				if r, err := idle.RecentTrunk(t.Context(), c.Repo); err != nil || r.Tip[0] != 2 {
					t.Errorf("a caller got a record that is hours old (%v)", err)
				}
			})
		}
		callers.Wait()
	})
}

// severed is a store whose reads fail once it is cut.
type severed struct {
	refstore.Store
	cut bool
}

func (s *severed) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if s.cut {
		return slices.Repeat([]refstore.Result{{Err: refstore.ErrUnavailable}}, len(queries))
	}
	return s.Store.Read(ctx, queries...)
}

func TestACopyFromBeforeAPurgeDoesNotServeInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := pushtest.NewCluster(t)
		c.SetGrace(time.Hour)
		must(t, move(c, pushtest.Trunk, 1))
		store := &severed{Store: c.Refs}
		db := c.Gateway(store, c.Packs).Store.RefDB
		for _, store.cut = range []bool{false, true} {
			_, err := db.RecentTrunk(t.Context(), c.Repo)
			must(t, err)
			time.Sleep(10 * time.Second)
		}
		c.Repo.Purges++
		if _, err := db.RecentTrunk(t.Context(), c.Repo); err == nil {
			t.Error("the copy still serves")
		}
	})
}
