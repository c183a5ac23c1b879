package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

func TestALocalReadDoesNotWaitForAReplicaWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, client := r.NewFixture(), r.Beside(1, 0)
	want := f.Set(f.Key("topic"), "first")
	sees := func() bool { got, ok := client.ReadLocal(want.Key); return ok && got.Version == want.Version }
	grouptest.Await(t, "the replica's copy", sees)

	// etcd holds this lock while it syncs its database.
	syncing := r.replica(1, 0).etcd.InternalsForTest().Backend().ReadTx().(sync.Locker)
	syncing.Lock()
	seen := make(chan bool, 1)
	go func() { seen <- sees() }()
	select {
	case <-seen:
	case <-time.After(10 * time.Second):
		t.Error("a push would wait for the disk")
	}
	syncing.Unlock()
	grouptest.Await(t, "the replica's copy again", sees)
}

func readAll(t *testing.T, f storetest.Fixture, of []refstore.Entry) (entries []refstore.Entry) {
	var queries []refstore.Query
	for _, e := range of {
		queries = append(queries, refstore.Query{Key: e.Key})
	}
	for _, result := range f.Store.Read(t.Context(), queries...) {
		if result.Err != nil {
			t.Error(result.Err)
		}
		entries = append(entries, result.Entry)
	}
	return entries
}

// cachedSince counts the keys that a read cache has had from before a revision.
func (c *readCache) cachedSince(rev int64) (keys int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for known := range c.entries.Values {
		if known.since <= rev {
			keys++
		}
	}
	return keys
}

func TestARepeatedWideReadLooksUpOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, readCache := r.NewFixture(), &r.leader(1).readCache
	all := append(f.Fill("b", 100), refstore.Entry{Key: f.Key("unborn")})
	f.Same(readAll(t, f, all), all, 0)
	first := readCache.rev

	all[7], all[100] = f.Set(all[7].Key, "changed"), f.Set(all[100].Key, "born")
	all[8] = f.Set(all[8].Key, "")
	f.Same(readAll(t, f, all), all, 0)
	if kept := readCache.cachedSince(first); kept != len(all)-3 {
		t.Errorf("after 3 of %d keys changed, %d were not looked up again", len(all), kept)
	}

	// The change that matters is further on than one read of the log goes.
	for i := range LogWindow {
		f.Set(f.Key("other"), fmt.Sprint(i))
	}
	all[9] = f.Set(all[9].Key, "changed late")
	f.Same(readAll(t, f, all), all, 0)
}

func TestWideReadsBesideWritesAreNeverStale(t *testing.T) {
	t.Parallel()
	f := newRig(t, 1, 1, 3).NewFixture()
	all := f.Fill("b", 2*proto.WideKeys)
	acknowledged := make([]atomic.Uint64, len(all))
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for least := make([]uint64, len(all)); !done.Load(); {
				for i := range least {
					least[i] = acknowledged[i].Load()
				}
				for i, e := range readAll(t, f, all) {
					if uint64(e.Version) < least[i] {
						t.Errorf("%s was read at version %d after %d was acknowledged", e.Key.Name, e.Version, least[i])
						return
					}
				}
			}
		})
	}
	for i := range 300 {
		at := len(all) - 1 - i%3
		acknowledged[at].Store(uint64(f.Set(all[at].Key, fmt.Sprint(i)).Version))
	}
	done.Store(true)
	readers.Wait()
}

func TestACatchUpPassesOverOnlySoManyChangesToOtherKeys(t *testing.T) {
	was := maxCatchUpChanges
	defer func() { maxCatchUpChanges = was }()
	maxCatchUpChanges = 100
	f := newRig(t, 1, 1, 1).NewFixture()
	listed := f.Range()
	listed.Except = &refstore.Intervals{refstore.Below("refs/heads/crowd/")}
	for _, crowd := range []int{maxCatchUpChanges / 4, 2 * maxCatchUpChanges} {
		_, at, err := f.Store.Changes(t.Context(), listed, nil)
		if err != nil {
			t.Fatal(err)
		}
		f.Fill(fmt.Sprint("crowd/", crowd, "/"), crowd)
		if _, _, err = f.Store.Changes(t.Context(), listed, at); errors.Is(err, refstore.ErrTooOld) != (crowd > maxCatchUpChanges) {
			t.Errorf("a catch-up past %d other keys gave %v", crowd, err)
		}
	}
}

func TestAShardReadsItsLogOnceForAllWhoFollowARange(t *testing.T) {
	const followers, rounds, crowd = 20, 3, 50
	f := newRig(t, 1, 1, 1).NewFixture()
	listed := f.Range()
	listed.Except = &refstore.Intervals{refstore.Below("refs/heads/crowd/")}
	var at [followers]refstore.Checkpoint
	var missed [followers]int
	before := countFollowed()
	for round := range rounds + 1 {
		for i := range at {
			changes, next, err := f.Store.Changes(t.Context(), listed, at[i])
			if err != nil || round > 0 && len(changes) != missed[i] {
				t.Fatalf("follower %d missed %d changes, and got %d: %v", i, missed[i], len(changes), err)
			}
			at[i], missed[i] = next, 0
			if i%5 == 0 {
				f.Set(f.Key("listed"), fmt.Sprint(round, i))
				for j := range missed {
					missed[j]++
				}
			}
		}
		f.Fill(fmt.Sprint("crowd/", round, "/"), crowd)
	}
	if read := countFollowed() - before; read > 2*rounds*crowd {
		t.Errorf("%d writes to other keys were read %v times", rounds*crowd, read)
	}
}

func countFollowed() float64 {
	var m dto.Metric
	_ = followedChanges.Write(&m)
	return m.GetCounter().GetValue()
}
