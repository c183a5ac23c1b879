package fsck

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
)

// trip is how long a read of the bucket takes, on the fake clock of package synctest.
const trip = time.Minute

type farBucket struct{ *packstore.Memory }

func (b farBucket) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(trip)
	return b.Memory.ReadBlocks(ctx, at, first, count)
}

// grow pushes commits to a ref, each in a pack of its own, and returns the last.
func grow(c *pushtest.Cluster, client *pushtest.Client, ref string, tip object.ID, commits int) object.ID {
	for i := range commits {
		next := client.Commit(pushtest.Files{"file": pushtest.Text(fmt.Sprint(ref, i))}, tip)
		c.Push(ref, next, client.Pack(next, tip))
		tip = next
	}
	return tip
}

func TestThePacksOfALineAreReadOnceAndSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		root := client.Commit(pushtest.Files{"file": "first"})
		c.Push(pushtest.Trunk, root, client.Pack(root))
		grow(c, client, pushtest.Trunk, root, 20)
		c.LinesWith(root) // The table's reads are not the check's.
		before, began := c.Packs.Counts(), time.Now()
		report := run(t, c.Gateway(c.Refs, farBucket{c.Packs}))
		reads, trips := c.Packs.Counts().Reads-before.Reads, time.Since(began)/trip
		if !report.OK || report.Packs != 21 || reads != 21 || trips != 1 {
			t.Errorf("%d reads, %d in a row, and the report is %+v", reads, trips, report)
		}
	})
}

// withPackNodes is a catalog with so many pack nodes, and perhaps a bucket.
type withPackNodes struct {
	cluster.Catalog
	nodes  cluster.NodeID
	bucket string
}

func (w withPackNodes) State() *cluster.State {
	state := w.Catalog.State()
	state.Nodes, state.Bucket = map[cluster.NodeID]cluster.Node{}, w.bucket
	for i := range w.nodes {
		state.Nodes[i+1] = cluster.Node{ID: i + 1, Roles: cluster.RolePacks}
	}
	return state
}

func TestNodesAreAskedForMorePacksAtOnceThanABucketIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const branches = 3 * packsAtOnce
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		for i := range branches {
			tip := client.Commit(pushtest.Files{"file": fmt.Sprint(i)})
			c.Push(fmt.Sprint("refs/heads/topic", i), tip, client.Pack(tip))
		}
		for catalog, want := range map[withPackNodes]time.Duration{{c, 3, ""}: 1, {c, 24, ""}: 1, {c, 24, "s3://b"}: 3} {
			began := time.Now()
			report := New(c.Gateway(c.Refs, farBucket{c.Packs}).Store, nil, catalog).Check(t.Context(), c.Repo, func(Report) {})
			if trips := time.Since(began) / trip; !report.OK || trips != want {
				t.Errorf("%d nodes and the bucket %q: %d reads in a row, and OK is %v", catalog.nodes, catalog.bucket, trips, report.OK)
			}
		}
	})
}

func TestACheckReadsNoFurtherAheadThanItCanKeep(t *testing.T) {
	defer func(usual int64) { freshBytes = usual }(freshBytes)
	freshBytes = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		const branches = 40
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		for i := range branches {
			file := make([]byte, freshBytes/16)
			rand.Read(file)
			tip := client.Commit(pushtest.Files{"file": string(file)})
			c.Push(fmt.Sprint("refs/heads/topic", i), tip, client.Pack(tip))
		}
		// The only core is taken for a while, as by a long verification.
		k := New(c.Store, nil, c).begin(c.Repo)
		k.hashing = make(chan struct{}, 1)
		k.hashing <- struct{}{}
		time.AfterFunc(trip, func() {
			if ahead := k.tally.bytes.Load(); ahead == 0 || ahead > freshBytes/2 {
				t.Errorf("%d bytes have been read back, and wait to be verified", ahead)
			}
			<-k.hashing
		})
		err := k.run(t.Context())
		if report := k.tally.report(true); err != nil || !report.OK || report.Packs != branches {
			t.Errorf("it ends in %v, and the report is %+v", err, report)
		}
	})
}

func TestTheArchivesOfTheRefLogAreReadSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const archives = 20
		c := pushtest.NewCluster(t)
		for slot := range cluster.Slot(archives) {
			archiveOnePack(t, c, slot)
		}
		began := time.Now()
		report := run(t, c.Gateway(c.Refs, farBucket{c.Packs}))
		if trips := time.Since(began) / trip; !report.OK || report.Packs != archives || trips != 1 {
			t.Errorf("%d reads in a row, and the report is %+v", trips, report)
		}
	})
}

func archiveOnePack(t *testing.T, c *pushtest.Cluster, slot cluster.Slot) {
	from, err := c.Store.RefDB.Archive(t.Context(), c.Repo.ID, slot)
	if err != nil {
		t.Fatal(err)
	}
	pending := c.Store.RefDB.NewPendingPack(t.Context(), c.Packs, c.Repo.ID, from.Ref())
	defer pending.Close()
	fmt.Fprint(pending, "entries")
	at, err := pending.Commit()
	if err == nil {
		to := *from
		to.Line = from.Line.Append(at, 1)
		err = c.Store.RefDB.SwapArchive(t.Context(), refdb.Archiving{From: from, To: &to, PendingPack: pending})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAVerificationThatWaitsForAPackHoldsNoCore(t *testing.T) {
	defer func(usual int64) { maxFreshPackBytes = usual }(maxFreshPackBytes)
	maxFreshPackBytes = 0
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		k := New(c.Gateway(c.Refs, farBucket{c.Packs}).Store, nil, c).begin(c.Repo)
		k.hashing = make(chan struct{}, 1)
		began := time.Now()
		var verifying sync.WaitGroup
		for i := range 8 {
			tip := client.Commit(pushtest.Files{"file": pushtest.Text(i)})
			r := c.Push(fmt.Sprint("refs/heads/topic", i), tip, client.Pack(tip))
			verifying.Go(func() {
				if err := k.verifyRef(t.Context(), r); err != nil {
					t.Error(err)
				}
			})
		}
		verifying.Wait()
		if trips := time.Since(began) / trip; trips != 2 {
			t.Errorf("%d reads in a row", trips)
		}
	})
}

type farShard struct{ *refstore.Memory }

func (s farShard) Read(_ context.Context, queries ...refstore.Query) []refstore.Result {
	time.Sleep(trip)
	return s.Memory.Read(context.Background(), queries...)
}

func TestAVerificationThatWaitsForItsBasesHoldsNoCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		k := New(c.Gateway(farShard{c.Refs}, c.Packs).Store, nil, c).begin(c.Repo)
		k.hashing = make(chan struct{}, 1)
		var borrowers []*refdb.Record
		for i := range 8 {
			root, topic := client.Commit(pushtest.Files{"file": pushtest.Text(i)}), fmt.Sprint("refs/heads/topic", i)
			lender := c.Push(fmt.Sprint("refs/heads/lender", i), root, client.Pack(root))
			if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, lender.Line.Name); err != nil {
				t.Fatal(err)
			}
			grow(c, client, topic, root, 1)
			borrowers = append(borrowers, c.Record(topic))
		}
		began := time.Now()
		var verifying sync.WaitGroup
		for _, r := range borrowers {
			verifying.Go(func() {
				if err := k.extend(t.Context(), &verification{}, r, 0); err != nil {
					t.Error(err)
				}
			})
		}
		verifying.Wait()
		if trips := time.Since(began) / trip; trips != 1 {
			t.Errorf("%d reads in a row", trips)
		}
	})
}

func TestAPackThatOnlyTheCacheHasIsAFailure(t *testing.T) {
	c := sample(t)
	cache, err := packstore.NewCache(c.Packs, packstore.CacheConfig{MemoryBytes: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	at := c.Record(topic).Locations()[0]
	if _, err := cache.ReadBlocks(t.Context(), at, 0, int(at.Blocks())); err != nil {
		t.Fatal(err)
	}
	c.Packs.Delete(t.Context(), at)
	if report := run(t, c.Gateway(c.Refs, cache)); report.OK || !strings.Contains(report.Failures[0].Message, "cannot be read") {
		t.Errorf("the report is %+v", report)
	}
}

func TestABorrowerDoesNotWaitForTheVerificationOfLaterTrunkCommits(t *testing.T) {
	c := sample(t)
	k := New(c.Store, nil, c).begin(c.Repo)
	if err := k.verifyRef(t.Context(), c.Record(pushtest.Trunk)); err != nil {
		t.Fatal(err)
	}
	extending := k.verificationOf(c.Record(pushtest.Trunk).Line.ID)
	extending.mu.Lock()
	defer extending.mu.Unlock()
	if err := k.verifyRef(t.Context(), c.Record(topic)); err != nil {
		t.Error(err)
	}
}

func TestBranchesDoNotEachWaitForPacksThatTrunkGainedDuringTheCheck(t *testing.T) {
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	root := client.Commit(pushtest.Files{"file": "first"})
	c.Push(pushtest.Trunk, root, client.Pack(root))
	const branches = 20
	for i := range branches {
		grow(c, client, fmt.Sprint("refs/heads/topic", i), root, 1)
	}
	// Trunk counts as verified, but its pack has not been read, as when it is the result of a later compaction.
	k := New(c.Store, nil, c).begin(c.Repo)
	trunk := c.Record(pushtest.Trunk).Line
	k.verificationOf(trunk.ID).sound.Store(uint64(trunk.Len()))
	c.LinesWith(root) // The table's reads are not the check's.
	before := c.Packs.Counts().Reads
	for i := range branches {
		if err := k.verifyRef(t.Context(), c.Record(fmt.Sprint("refs/heads/topic", i))); err != nil {
			t.Fatal(err)
		}
	}
	if reads := c.Packs.Counts().Reads - before; reads != branches+1 {
		t.Errorf("%d reads for %d packs", reads, branches+1)
	}
}

func TestEveryRefIsCheckedOnceWhereverAPageEnds(t *testing.T) {
	defer func(usual int) { firstRefsPerPage = usual }(firstRefsPerPage)
	firstRefsPerPage = 2
	c, client := pushtest.NewCluster(t), pushtest.NewClient()
	root := client.Commit(pushtest.Files{"file": "first"})
	c.Push(pushtest.Trunk, root, client.Pack(root))
	// Pages hold 2, 4, 8 and 16 refs. One that is full calls for another.
	for refs, pages := range []int{1: 1, 2: 2, 5: 2, 6: 3, 13: 3, 14: 4, 15: 4} {
		if refs > 1 {
			c.Push(fmt.Sprint("refs/heads/topic", refs), root, nil)
		}
		if pages == 0 {
			continue
		}
		before := c.Refs.Counts().Lists
		report := run(t, c)
		const otherLists = 3 // of the archives, the files in Git LFS, and the pins
		if lists := c.Refs.Counts().Lists - before - otherLists; !report.OK || report.Refs != int64(refs) || lists != pages {
			t.Errorf("%d refs took %d pages, and the report is %+v", refs, lists, report)
		}
	}
}

// lagging has every copy but the third node's, which arrives at some time.
type lagging struct{ arrives time.Time }

func (l lagging) Verify(_ context.Context, id cluster.NodeID, _ packstore.Location) error {
	if id == 3 && time.Now().Before(l.arrives) {
		return packstore.ErrGone
	}
	return nil
}

func TestAMissingCopyIsAwaitedUnlessItHasMovedAndCountsOnlyIfItComes(t *testing.T) {
	for name, want := range map[string]struct {
		third       cluster.NodeID
		lag, waited time.Duration
		sound       int
	}{
		"late": {3, time.Second, time.Second, 3}, "lost": {3, time.Hour, time.Minute, 2}, "moved": {4, time.Hour, 0, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, client := pushtest.NewCluster(t), pushtest.NewClient()
			tip := client.Commit(pushtest.Files{"file": "text"})
			c.Push(topic, tip, client.Pack(tip))
			l := c.Record(topic).Line
			move := refdb.Relocation{Pack: l.Packs[0], To: []cluster.NodeID{1, 2, want.third}}
			if _, err := c.Store.RefDB.Relocate(t.Context(), l.Name, move); err != nil {
				t.Fatal(err)
			}
			at, began := l.Packs[0].Location, time.Now()
			checker := New(c.Store, lagging{began.Add(want.lag)}, c)
			checker.MaxLag, at.Nodes = time.Minute, []cluster.NodeID{1, 2, 3}
			sound, faults, err := checker.begin(c.Repo).verifyWhereItIs(t.Context(), l.Name, at)
			if waited := time.Since(began); sound != want.sound || waited != want.waited {
				t.Errorf("%s: after %v it found %d copies, %q and %v", name, waited, sound, faults, err)
			}
		})
	}
}

// Otherwise a slow repair could keep just ahead of a check, and so pass for none.
func TestCopiesOfOldPacksShareOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		tip := client.Commit(pushtest.Files{"file": "text"})
		c.Push(topic, tip, client.Pack(tip))
		l := c.Record(topic).Line
		if _, err := c.Store.RefDB.Relocate(t.Context(), l.Name, refdb.Relocation{Pack: l.Packs[0], To: []cluster.NodeID{1, 2, 3}}); err != nil {
			t.Fatal(err)
		}
		c.Refs.Advance()
		checker := New(c.Store, lagging{time.Now().Add(90 * time.Second)}, c)
		checker.MaxLag = time.Minute
		check := checker.begin(c.Repo)
		time.Sleep(checker.MaxLag)
		if sound, _, err := check.verifyWhereItIs(t.Context(), l.Name, c.Record(topic).Line.Packs[0].Location); sound != 2 {
			t.Errorf("it found %d copies (%v)", sound, err)
		}
	})
}

func TestACheckWaitsForMemoryThatBackupsHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		tip := client.Commit(pushtest.Files{"file": "text"})
		c.Push("refs/heads/topic", tip, client.Pack(tip))
		budget.Memory.Allow(1280 << 20)
		defer budget.Memory.Allow(0)
		slow, backups := budget.Start(t.Context(), budget.Request{Limits: budget.Operator})
		if err := budget.Count(slow, 1<<30); err != nil {
			t.Fatal(err)
		}
		defer backups.End()
		ending := time.AfterFunc(trip, backups.End)
		ctx, own := budget.Start(t.Context(), budget.Request{Limits: budget.Operator})
		defer own.End()
		if report := New(c.Store, nil, c).Check(ctx, c.Repo, func(Report) {}); !report.OK {
			t.Errorf("the report is %+v", report)
		}
		if ending.Stop() {
			t.Error("the check did not wait")
		}
	})
}

// gauged notes the most memory that is counted during any read.
type gauged struct {
	*packstore.Memory
	most *atomic.Int64
}

func (g gauged) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(trip)
	if now := budget.Memory.Bytes(); now > g.most.Load() {
		g.most.Store(now)
	}
	return g.Memory.ReadBlocks(ctx, at, first, count)
}

func TestACheckCountsItsLargeObjectsAndHoldsFewAtOnce(t *testing.T) {
	defer func(fresh, work int64) { maxFreshPackBytes, maxWorkBytes = fresh, work }(maxFreshPackBytes, maxWorkBytes)
	maxFreshPackBytes, maxWorkBytes = 1<<10, 5<<20
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		for i := range 8 {
			file := make([]byte, 1<<20)
			rand.Read(file)
			tip := client.Commit(pushtest.Files{"file": string(file)})
			c.Push(fmt.Sprint("refs/heads/b", i), tip, client.Pack(tip))
		}
		packs := gauged{c.Packs, new(atomic.Int64)}
		if report := run(t, c.Gateway(c.Refs, packs)); !report.OK || packs.most.Load() < 1<<20 || packs.most.Load() > maxWorkBytes {
			t.Errorf("%d bytes were counted at once, and the report is %+v", packs.most.Load(), report)
		}
	})
}

type farOwners struct{ refstore.Store }

func (s farOwners) CheckLabels(ctx context.Context, repo cluster.RepoID, labeler refstore.Labeler) error {
	time.Sleep(trip)
	return s.Store.CheckLabels(ctx, repo, labeler)
}

func TestTheRefsDoNotWaitForTheCheckOfTheirOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		root := client.Commit(pushtest.Files{"file": "first"})
		c.Push(pushtest.Trunk, root, client.Pack(root))
		c.LinesWith(root)
		began := time.Now()
		report := run(t, c.Gateway(farOwners{c.Refs}, farBucket{c.Packs}))
		if trips := time.Since(began) / trip; !report.OK || trips != 1 {
			t.Errorf("after %d trips in a row the report is %+v", trips, report)
		}
	})
}
