package refdb_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// leaseLoad counts the swaps that wait for it, which takes a second over each, and its scans.
type leaseLoad struct {
	refstore.Store
	waiting, scans atomic.Int64
}

func (s *leaseLoad) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	time.Sleep(time.Second)
	return s.Store.Swap(ctx, txn)
}

func (s *leaseLoad) ScanShard(
	ctx context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, slots ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	s.scans.Add(1)
	return s.Store.ScanShard(ctx, shard, kind, visit, slots...)
}

func TestSlowReadersTogetherPutABoundedLoadOnAShard(t *testing.T) {
	const readers, refs, grace = 20, 20, 2 * time.Second
	for name, want := range map[string]struct {
		alike bool
		swaps int64
	}{"of the same packs": {true, 2 * refs}, "each of its own": {false, 128}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := pushtest.NewCluster(t)
				c.SetGrace(grace)
				var reaches []refdb.Reach
				for i := range refs {
					ref := fmt.Sprint(topic, i)
					must(t, move(c, ref, 1))
					reaches = append(reaches, refdb.Reach{Line: c.Record(ref).Line.Name, Position: 1})
				}
				shard := &leaseLoad{Store: c.Refs}
				db := c.Gateway(shard, c.Packs).Store.RefDB
				ctx, cancel := context.WithCancel(t.Context())
				for reader := range byte(readers) {
					var pack packstore.Name
					if !want.alike {
						pack.Nonce[0] = reader
					}
					db.LeaseIfSlow(ctx, c.Repo.ID, func(yield func(packstore.Name, refdb.Reach) bool) {
						for _, reach := range reaches {
							if !yield(pack, reach) {
								return
							}
						}
					})
				}
				time.Sleep(2*grace + time.Second/10)
				if swaps, scans := shard.waiting.Load(), shard.scans.Load(); swaps == 0 || swaps > want.swaps || scans > 0 {
					t.Errorf("%d swaps wait for the shard, which has been scanned %d times", swaps, scans)
				}
				cancel()
				time.Sleep(time.Minute)
			})
		})
	}
}

func TestSlowReadersOfDroppedHistoryShareTheirScansOfTheLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, grace, watched = 50, 2 * time.Second, 10 * time.Second
		c := pushtest.NewCluster(t)
		c.SetGrace(grace)
		must(t, move(c, topic, 1))
		dropped := c.Record(topic)
		_, err := c.Store.RefDB.Update(t.Context(), refdb.Update{From: dropped})
		must(t, err)
		shard := &leaseLoad{Store: c.Refs}
		db := c.Gateway(shard, c.Packs).Store.RefDB
		ctx, cancel := context.WithCancel(t.Context())
		for range readers {
			db.LeaseIfSlow(ctx, c.Repo.ID, func(yield func(packstore.Name, refdb.Reach) bool) {
				yield(packstore.Name{}, refdb.Reach{Line: dropped.Line.Name, Position: 1})
			})
		}
		time.Sleep(watched)
		if scans := shard.scans.Load(); scans == 0 || scans > readers {
			t.Errorf("%d readers made %d scans in %v", readers, scans, watched)
		}
		cancel()
		time.Sleep(time.Minute)
	})
}
