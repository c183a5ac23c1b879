package maintain

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

// onNode is packs in memory that say they are on a pack node.
type onNode struct{ *packstore.Memory }

func (n onNode) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return nodeWriter{n.Memory.Create(ctx, name)}
}

type nodeWriter struct{ packstore.Writer }

func (w nodeWriter) Commit() (packstore.Location, error) {
	at, err := w.Writer.Commit()
	at.Nodes = []cluster.NodeID{1}
	return at, err
}

// noDisks is for a scan of a cluster that has no pack node to ask.
type noDisks struct {
	Disks
	packs packstore.Store
}

// DeleteOn is for the sweep of extents, which lists no disk.
func (d noDisks) DeleteOn(ctx context.Context, _ cluster.NodeID, names ...packstore.Name) (err error) {
	for _, name := range names {
		err = errors.Join(err, d.packs.Delete(ctx, packstore.Location{Name: name}))
	}
	return err
}

func (noDisks) Spares(context.Context, packstore.Location, []cluster.NodeID) []cluster.NodeID {
	return nil
}

// badBucket is packs in memory that can be made slow to list and delete, or made to refuse everything.
type badBucket struct {
	processPacks
	slow, refusing atomic.Bool
	// unrenewable keeps its marker as it is.
	unrenewable atomic.Bool
	// slowUploads take ages.
	slowUploads atomic.Bool
	// withholds is how many more reads get an error that is the object's own.
	withholds atomic.Int64
}

func (b *badBucket) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	if b.slowUploads.Load() {
		return slowUpload{b.processPacks.Create(ctx, name), ctx}
	}
	return b.processPacks.Create(ctx, name)
}

type slowUpload struct {
	packstore.Writer
	ctx context.Context
}

func (u slowUpload) Commit() (packstore.Location, error) {
	wait.For(u.ctx, ages)
	return u.Writer.Commit()
}

func (b *badBucket) Renew(context.Context) error {
	if b.unrenewable.Load() {
		return packstore.ErrBucket
	}
	return nil
}

func (b *badBucket) Problem() error {
	if b.refusing.Load() {
		return packstore.ErrBucket
	}
	return nil
}

func (b *badBucket) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if err := b.Problem(); err != nil {
		return nil, err
	}
	if b.withholds.Add(-1) >= 0 {
		return nil, packstore.ErrWithheld
	}
	return b.Memory.ReadBlocks(ctx, at, first, count)
}

func (b *badBucket) List(ctx context.Context, slot cluster.Slot, after packstore.Name, limit int) ([]packstore.Location, error) {
	if b.slow.Load() {
		wait.For(ctx, callTimeout/2)
	}
	return b.Memory.List(ctx, slot, after, limit)
}

// tieredWorld has a trunk whose first few commits have aged into the bucket.
type tieredWorld struct {
	*world
	nodes  onNode
	bucket *badBucket
	// stopWorker leaves compaction to the pushes.
	stopWorker func()
}

func inTieredWorld(t *testing.T, test func(w tieredWorld)) {
	synctest.Test(t, func(t *testing.T) {
		w := tieredWorld{world: emptyWorld(t), nodes: onNode{packstore.NewMemory()}}
		w.bucket = &badBucket{processPacks: (&process{}).packs(w.world)}
		cache, err := packstore.NewCache(packstore.Tiered{Nodes: w.nodes, Bucket: w.bucket}, packstore.CacheConfig{MemoryBytes: 64 << 20})
		if err != nil {
			t.Fatal(err)
		}
		w.Cluster = w.Gateway(w.Refs, cache)
		w.RunIndexer()
		creds := rpctest.Credentials(t)
		server := rpc.NewServer(creds)
		calls := rpc.NewClient(creds, "self", server)
		worker := New(Config{
			Self: 1, Catalog: w.world, Calls: calls, Refs: w.Refs, ObjectDB: w.Store, Disks: noDisks{packs: w.nodes}, Bucket: w.bucket,
		})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { worker.Run(ctx, server) })
		w.stopWorker = func() { stop(); running.Wait() }
		defer server.Close()
		defer calls.Close()
		defer w.stopWorker()

		w.root = w.commit(trunk)
		time.Sleep(ages)
		if !w.Record(trunk).Line.Packs[0].InBucket() {
			t.Fatal("trunk has not moved to the bucket")
		}
		test(w)
	})
}

func TestASlowBucketDoesNotHoldUpReclaimingOnTheNodes(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		w.bucket.slow.Store(true)
		time.Sleep(2 * minBucketListingEvery)
		w.grow("refs/heads/topic", 1)
		w.remove("refs/heads/topic")
		time.Sleep(ages)
		if left := w.nodes.Names(); len(left) > 0 {
			t.Errorf("%v are still on the nodes", left)
		}
	})
}

func TestAPackIsMarkedForAsLongAsTheBucketKeepsWithholdingIt(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		isMarked := func() bool { return w.Record(trunk).Line.FirstLost() != nil }
		time.Sleep(2 * ages)
		w.bucket.withholds.Store(1)
		for range ages / (100 * time.Millisecond) {
			time.Sleep(100 * time.Millisecond)
			if isMarked() {
				w.t.Fatal("one refusal marked the pack")
			}
		}
		for _, reads := range []int64{1 << 60, 0} {
			w.bucket.withholds.Store(reads)
			time.Sleep(2 * ages)
			if isMarked() != (reads > 0) {
				w.t.Errorf("with %d reads to be refused, the pack is marked: %t", reads, isMarked())
			}
		}
	})
}

func TestABacklogOfSmallMovesHoldsUpNoLargeOne(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		const small, large, shared = 100, "refs/heads/large", "refs/heads/shared"
		w.bucket.slowUploads.Store(true)
		for i := range small {
			w.grow(fmt.Sprint("refs/heads/small", i), 1)
		}
		time.Sleep(ages)
		w.growLarge(large, w.root)
		// A shared line's large tier is compressed on its way.
		file := make([]byte, line.LargePackBytes)
		rand.Read(file)
		tip := w.client.Commit(pushtest.Files{"large": string(file)}, w.root)
		w.Push(shared, tip, w.client.Pack(tip, w.root))
		w.share(shared)
		time.Sleep(2 * ages)
		for _, ref := range []string{large, shared} {
			if !w.Record(ref).Line.Packs[0].InBucket() {
				t.Errorf("%s waits behind the small ones", ref)
			}
		}
	})
}

func TestManySmallMovesWaitForTheBucketTogether(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		const small = 30
		w.bucket.slowUploads.Store(true)
		for i := range small {
			w.grow(fmt.Sprint("refs/heads/small", i), 1)
		}
		time.Sleep(3 * ages)
		for i := range small {
			if !w.Record(fmt.Sprint("refs/heads/small", i)).Line.Packs[0].InBucket() {
				t.Fatalf("branch %d waits behind the others", i)
			}
		}
	})
}

func TestALineStaysShortWhileTheBucketRefuses(t *testing.T) {
	t.Parallel()
	for _, workers := range []bool{true, false} {
		inTieredWorld(t, func(w tieredWorld) {
			w.grow(trunk, 1) // which leaves what later pushes need in the cache
			w.bucket.refusing.Store(true)
			most := 24
			if !workers {
				w.stopWorker()
				most = line.MaxPacks
			}
			for range 2 * line.MaxPacks {
				w.grow(trunk, 1)
				time.Sleep(time.Second)
				if packs := len(w.Record(trunk).Line.Packs); packs > most {
					t.Fatalf("trunk has %d packs; workers: %v", packs, workers)
				}
			}
		})
	}
}

func TestAScanNoticesALostPackAndItsReturn(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		at := w.Record(trunk).Line.Packs[0].Location
		blocks, _ := w.bucket.ReadBlocks(t.Context(), at, 0, int(at.Blocks()))
		w.bucket.Delete(t.Context(), at)
		time.Sleep(ages)
		tip := w.client.Commit(pushtest.Files{"more": "text"}, w.root)
		if err := w.Try(trunk, tip, w.client.Pack(tip)); err == nil || w.Record(trunk).Line.FirstLost() == nil {
			t.Fatalf("the loss went unnoticed, and a push gave %v", err)
		}

		again := w.bucket.Memory.Create(t.Context(), at.Name)
		again.Write(slices.Concat(blocks...))
		again.Commit()
		time.Sleep(ages)
		w.Push(trunk, tip, w.client.Pack(tip))
	})
}

// moving is a catalog in which the bucket has an address, and a revision.
type moving struct {
	cluster.Catalog
	bucket   string
	revision int64
}

func (m *moving) State() *cluster.State {
	state := m.Catalog.State()
	state.Bucket, state.Revision = m.bucket, m.revision
	return state
}

func TestAPackThatWentToTheOldBucketIsNotPublishedAfterAMove(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		moved, heard bool
		want         error
	}{
		"NoMove":               {},
		"TheWorkerHasHeard":    {true, true, refdb.ErrOutdated},
		"TheWorkerHasNotHeard": {true, false, refdb.ErrOutdated},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t) // whose packs have no nodes, as if they were in a bucket
			catalog, l := &moving{w, "s3://old", 7}, w.Record(trunk).Line
			db := refdb.New(w.Refs, w.Cache, catalog)
			pending := db.NewPendingPack(t.Context(), w.Packs, w.Repo.ID, trunk)
			defer pending.Close()
			pending.Write([]byte("a pack"))
			pending.Commit()
			if test.moved {
				db.Enforce(t.Context(), 8)
			}
			if test.heard {
				catalog.bucket, catalog.revision = "s3://new", 8
			}
			if _, err := db.Rewrite(t.Context(), refdb.Rewrite{Line: l.Name, Run: l.Packs}, pending); !errors.Is(err, test.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// awaitBucket waits until a ref's line ends with a pack in the bucket, and returns that pack.
func (w tieredWorld) awaitBucket(ref string) packstore.Location {
	for {
		if packs := w.Record(ref).Line.Packs; packs[len(packs)-1].InBucket() {
			return packs[len(packs)-1].Location
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// soundDisks vouches for every copy. A small pack is read back all the same.
type soundDisks struct{}

func (soundDisks) Verify(context.Context, cluster.NodeID, packstore.Location) error { return nil }

func (w tieredWorld) check() fsck.Report {
	return fsck.New(w.Store, soundDisks{}, w).Check(w.t.Context(), w.Repo, func(fsck.Report) {})
}

func TestAPackThatTheBucketLosesSoonIsMadeAgainFromThoseThatItReplaced(t *testing.T) {
	t.Parallel()
	const topic = "refs/heads/topic"
	for name, harm := range map[string]func(tieredWorld, packstore.Location){
		"ItIsKept": func(tieredWorld, packstore.Location) {},
		"NoOneNotices": func(w tieredWorld, at packstore.Location) {
			w.bucket.Delete(w.t.Context(), at)
		},
		"FsckNotices": func(w tieredWorld, at packstore.Location) {
			w.bucket.Delete(w.t.Context(), at)
			w.check()
		},
		"TheBucketIsDownMeanwhile": func(w tieredWorld, at packstore.Location) {
			w.bucket.Delete(w.t.Context(), at)
			w.bucket.refusing.Store(true)
			time.Sleep(ages)
			w.bucket.refusing.Store(false)
		},
		"OlderFoldersThatTheMarkerCouldNotStopDeleteIt": func(w tieredWorld, at packstore.Location) {
			w.bucket.unrenewable.Store(true)
			time.Sleep(ages)
			w.bucket.Delete(w.t.Context(), at)
			w.bucket.unrenewable.Store(false)
		},
		"ItsOwnSuccessorIsLostToo": func(w tieredWorld, at packstore.Location) {
			time.Sleep(grace / 2)
			l := w.Record(topic).Line
			if _, err := w.Store.Compact(w.t.Context(), l.Name, l.Packs, w.bucket); err != nil {
				w.t.Fatal(err)
			}
			w.bucket.Delete(w.t.Context(), at, w.awaitBucket(topic))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inTieredWorld(t, func(w tieredWorld) {
				w.grow(topic, 2)
				harm(w, w.awaitBucket(topic))
				time.Sleep(2 * ages)
				if report, left := w.check(), w.nodes.Names(); !report.OK || len(left) > 0 {
					w.t.Errorf("the nodes have %d packs left, and fsck says %+v", len(left), report.Failures)
				}
			})
		})
	}
}

// A scan may read the record while another task is making the pack again, and come to it afterwards.
func TestALostPackIsMadeAgainOnlyOnce(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		const topic = "refs/heads/topic"
		w.grow(topic, 2)
		at := w.awaitBucket(topic)
		w.stopWorker()
		w.bucket.Delete(w.t.Context(), at)
		w.check()
		l, before := w.Record(topic).Line, len(w.nodes.Names())
		worker := New(Config{Catalog: w.world, Refs: w.Refs, ObjectDB: w.Store})
		for range 2 {
			worker.readBack(w.t.Context(), linePack{line: l.Name, pack: l.Packs[0]})
		}
		if made := len(w.nodes.Names()) - before; made != 1 || !l.Packs[0].Lost {
			w.t.Errorf("%d packs were made in the place of %+v", made, l.Packs[0])
		}
	})
}

// That is how a pack looks in a move of the bucket, if the nodes that had its predecessors have been removed.
func TestAPackThatIsAbsentForAWhileIsNotGivenUpForPredecessorsThatAreGone(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		const topic = "refs/heads/topic"
		w.grow(topic, 1)
		old := w.Record(topic).Locations()
		at := w.awaitBucket(topic)
		blocks, _ := w.bucket.ReadBlocks(t.Context(), at, 0, int(at.Blocks()))
		w.bucket.Delete(t.Context(), at)
		w.nodes.Delete(t.Context(), old...)
		time.Sleep(ages)

		again := w.bucket.Memory.Create(t.Context(), at.Name)
		again.Write(slices.Concat(blocks...))
		again.Commit()
		time.Sleep(ages)
		if report := w.check(); !report.OK {
			w.t.Errorf("fsck says %+v", report.Failures)
		}
	})
}

func TestATrimmedPackThatTheBucketLosesSoonIsMadeAgain(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		const topic = "refs/heads/topic"
		first := w.grow(topic, 1)
		w.grow(topic, 2)
		w.share(topic)
		w.point("refs/tags/v1", first)
		time.Sleep(ages)
		l := w.Record(topic).Line
		w.remove(topic)
		for l.Len() > 1 {
			time.Sleep(100 * time.Millisecond)
			r, err := w.Store.RefDB.Line(w.t.Context(), w.Repo.ID, l.Name)
			if err != nil {
				w.t.Fatal(err)
			}
			l = r.Line
		}
		if !l.Packs[0].InBucket() {
			w.t.Fatal("the trimmed pack is not in the bucket")
		}
		w.bucket.Delete(w.t.Context(), l.Packs[0].Location)
		time.Sleep(2 * ages)
		if report := w.check(); !report.OK {
			w.t.Errorf("fsck says %+v", report.Failures)
		}
	})
}

// The packs from before both of the lost ones go on past the cut.
func TestAPackIsMadeAgainThoughTheBucketLosesBothATrimAndACompaction(t *testing.T) {
	t.Parallel()
	const topic = "refs/heads/topic"
	inTieredWorld(t, func(w tieredWorld) {
		w.stopWorker()
		w.grow(topic, 1)
		// The second pack has two commits, and the cut falls between them.
		second := w.client.Commit(pushtest.Files{"file": "kept"}, w.tips[topic])
		third := w.client.Commit(pushtest.Files{"file": "dropped"}, second)
		w.Push(topic, third, w.client.Pack(third, w.tips[topic]))
		w.tips[topic] = third
		w.grow(topic, 1)
		w.share(topic)
		w.point("refs/tags/v1", second)
		l := w.Record(topic).Line
		w.remove(topic)
		ctx, worker := w.t.Context(), New(Config{Catalog: w.world, Refs: w.Refs, ObjectDB: w.Store})
		r, err := w.Store.Compact(ctx, l.Name, l.Packs, w.bucket)
		if err != nil {
			w.t.Fatal(err)
		}
		compacted := r.Line.Packs[0].Location
		if r, err = w.Store.RefDB.Hide(ctx, r, w.Record("refs/tags/v1").Line.Needs(), grace); err == nil {
			_, err = w.Store.RefDB.Cut(ctx, r)
		}
		if err == nil {
			r, err = w.Store.RefDB.Line(ctx, w.Repo.ID, l.Name)
		}
		if err == nil {
			r, err = worker.trim(ctx, r, rewriteTask{run: r.Line.Packs, to: w.bucket})
		}
		if err != nil {
			w.t.Fatal(err)
		}
		w.bucket.Delete(ctx, compacted, r.Line.Packs[0].Location)
		err = worker.readBack(ctx, linePack{line: l.Name, pack: r.Line.Packs[0]})
		if report := w.check(); err != nil || !report.OK {
			w.t.Errorf("making it again gave %v, and fsck says %+v", err, report.Failures)
		}
	})
}

func TestNoCensusWaitsForAnUploadToTheBucket(t *testing.T) {
	t.Parallel()
	inTieredWorld(t, func(w tieredWorld) {
		const ref = "refs/heads/topic"
		w.bucket.slowUploads.Store(true)
		w.grow(ref, 1)
		time.Sleep(ages)
		leases := slices.DeleteFunc(w.records(), func(r *refdb.Record) bool { return !r.Kind.IsLease() })
		if len(leases) != 1 {
			t.Fatalf("the upload has %d leases", len(leases))
		}
		if held := refdb.Holdings(refstore.Entry{Key: leases[0].Key, Version: leases[0].Version, Value: leases[0].Encode()}); len(held) > 0 {
			t.Errorf("the census has %v", held)
		}
		time.Sleep(ages)
		if !w.Record(ref).Line.Packs[0].InBucket() {
			t.Error("the upload was not published")
		}
	})
}
