package objectdb_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

const trip = 100 * time.Millisecond

// farBucket takes a trip over every read.
type farBucket struct {
	packstore.Store
	reads atomic.Int64
}

func (b *farBucket) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	b.reads.Add(1)
	time.Sleep(trip)
	return b.Store.ReadBlocks(ctx, at, first, count)
}

func TestAColdSearchOfTheBucketTakesTwoTripsHoweverManyPacks(t *testing.T) {
	const packs = 30
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		var commits []object.ID
		for i := range packs {
			parents := commits[max(0, i-1):]
			tip := client.Commit(pushtest.Files{"file": fmt.Sprint(i)}, parents...)
			c.Push(pushtest.Trunk, tip, client.Pack(tip, parents...))
			commits = append(commits, tip)
		}
		for _, want := range []struct {
			commit       object.ID
			trips, reads int64
		}{{commits[packs-1], 1, 1}, {commits[0], 2, packs}} {
			bucket, began := &farBucket{Store: c.Packs}, time.Now()
			trunk := c.Gateway(c.Refs, bucket).Store.NewReader(c.Repo).Open(c.Record(pushtest.Trunk).Line)
			scope, _ := trunk.Closure(t.Context())
			_, found, err := scope.FindEntry(t.Context(), want.commit)
			if trips := int64(time.Since(began) / trip); !found || trips != want.trips || bucket.reads.Load() != want.reads {
				t.Errorf("found %v (%v) in %d trips and %d reads, want %v", found, err, trips, bucket.reads.Load(), want)
			}
		}
	})
}
