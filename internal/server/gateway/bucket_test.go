package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// hungBucket takes a minute to fail each read of one ref's packs.
type hungBucket struct {
	packstore.Store
	ref string
}

func (b hungBucket) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.Name.Slot == (refstore.Key{Repo: at.Name.Repo, Name: b.ref}).Slot() {
		time.Sleep(time.Minute)
		return nil, packstore.ErrBucket
	}
	return b.Store.ReadBlocks(ctx, at, first, count)
}

func TestAHungBucketDelaysOnlyThoseWhoNeedIt(t *testing.T) {
	const old = "refs/heads/old"
	var sound *pushtest.Cluster
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		cache, err := packstore.NewCache(hungBucket{c.Packs, old}, packstore.CacheConfig{MemoryBytes: 1 << 20})
		if err != nil {
			t.Fatal(err)
		}
		sound = c
		return c.Gateway(c.Refs, cache)
	}, func(t *testing.T, s *site) {
		first, cold := s.First, s.Client.Commit(pushtest.Files{"cold": "history"}, s.First)
		sound.Push(old, cold, s.Client.Pack(cold, first))

		var waiting sync.WaitGroup
		defer waiting.Wait()
		s.First = cold
		for i := range 600 { // more than a node has permits
			body := s.pushOf(fmt.Sprint("refs/heads/on-old-", i), object.ID{}, fmt.Sprint(i))
			waiting.Go(func() { s.push(fmt.Sprint("user", i), s.writer, bytes.NewReader(body)) })
		}
		s.First = first
		time.Sleep(2 * time.Second)
		s.servesAtOnce("refs/heads/topic")
	})
}
