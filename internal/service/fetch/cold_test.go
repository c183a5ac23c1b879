package fetch_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
)

const bucketTrip = 25 * time.Millisecond

// farHistory has a line's packs in a bucket, and all others at hand.
type farHistory struct {
	packstore.Store
	line  *line.Line
	reads atomic.Int64
}

func (s *farHistory) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	for _, k := range s.line.Packs {
		if k.Name == at.Name {
			s.reads.Add(1)
			time.Sleep(bucketTrip)
		}
	}
	return s.Store.ReadBlocks(ctx, at, first, count)
}

func tenFiles(version any) pushtest.Files {
	files := pushtest.Files{}
	for i := range 10 {
		files[fmt.Sprintf("src/%d/file", i)] = noise(500+i) + fmt.Sprint(version)
	}
	return files
}

func TestColdRequestsAtTrunksTipMakeAFewTripsHoweverLongItsChains(t *testing.T) {
	const versions = 20
	defer func(usual int64) { line.LargePackBytes = usual }(line.LargePackBytes)
	line.LargePackBytes = 1
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		w.SetGrace(time.Hour)
		w.edit(trunk, "README", 0)
		for version := range versions {
			w.commit(trunk, tenFiles(version), w.tips[trunk])
		}
		w.Snapshot()
		tip := w.commit(trunk, pushtest.Files{"src/0/file": noise(500) + "since"}, w.tips[trunk])
		pushTo := func(ref string) func(packstore.Store) {
			return func(packs packstore.Store) {
				next := w.author.Commit(tenFiles(ref), tip)
				w.Gateway(w.Refs, packs).Push(ref, next, w.author.Pack(next, tip))
				w.Check(w.author, ref)
			}
		}
		for _, c := range []struct {
			name         string
			request      func(packstore.Store)
			trips, reads int64
		}{
			{"a shallow clone", func(packs packstore.Store) {
				w.reconnect(packs)
				w.start(trunk, "", 1)
			}, 1, 1},
			{"a lookup of the oldest file", func(packs packstore.Store) {
				scope := must(w.reconnect(packs).NewReader(w.Repo).Open(w.Record(trunk).Line).Closure(t.Context()))
				must(scope.Entry(t.Context(), w.author.Add(object.TypeBlob, []byte(pushtest.Text(fmt.Sprint("README", 0))))))
			}, 1, 1},
			// Each pack is asked whether it has the commit already.
			{"a push to a branch", pushTo(topic), 3, versions + 2},
			{"a push to trunk", pushTo(trunk), 3, versions + 2},
		} {
			far, began := &farHistory{Store: w.Packs, line: w.Record(trunk).Line}, time.Now()
			c.request(must(packstore.NewCache(far, packstore.CacheConfig{MemoryBytes: 8 << 20})))
			if trips := int64(time.Since(began) / bucketTrip); usualLimits && (trips > c.trips || far.reads.Load() > c.reads) {
				t.Errorf("%s made %d reads of the bucket in %d trips, want %d in %d", c.name, far.reads.Load(), trips, c.reads, c.trips)
			}
		}
	})
}
