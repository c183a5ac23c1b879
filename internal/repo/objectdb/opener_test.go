package objectdb_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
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

// farShards take a trip over every read.
type farShards struct{ refstore.Store }

const shardTrip = 10 * time.Millisecond

func (s farShards) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	time.Sleep(shardTrip)
	return s.Store.Read(ctx, queries...)
}

func TestTheBasesOfALineAreReadInOneTrip(t *testing.T) {
	const bases = 5
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		var parents []object.ID
		for i := range bases {
			tip := client.Commit(pushtest.Files{fmt.Sprint(i): "text"})
			lender := c.Push(fmt.Sprint("refs/heads/lender-", i), tip, client.Pack(tip))
			if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, lender.Line.Name); err != nil {
				t.Fatal(err)
			}
			parents = append(parents, tip)
		}
		merge := client.Commit(nil, parents...)
		borrower := c.Push("refs/heads/merge", merge, client.Pack(merge, parents...))
		gateway := c.Gateway(farShards{c.Refs}, c.Packs)
		for _, want := range []struct{ after, takes time.Duration }{{0, shardTrip}, {0, 0}, {refdb.CopyTTL, shardTrip}} {
			time.Sleep(want.after)
			began := time.Now()
			scope, err := gateway.Store.NewReader(c.Repo).Open(borrower.Line).Closure(t.Context())
			if took := time.Since(began); len(scope) != 1+bases || took != want.takes {
				t.Errorf("opened %d lines (%v) in %v, want %+v", len(scope), err, took, want)
			}
		}
	})
}
