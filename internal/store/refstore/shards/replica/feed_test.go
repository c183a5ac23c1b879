package replica

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/storetest"
	"coppice.dev/coppice/internal/support/wait"
)

// followed is a rig whose shards feed a follower.
type followed struct {
	*rig
	storetest.Fixture
	follower *storetest.Follower
}

func newFollowed(t *testing.T, count, owning, size int) followed {
	t.Parallel()
	w := new(storetest.Follower)
	r := newRig(t, count, owning, size, w.Consumer())
	return followed{r, r.NewFixture(), w}
}

func (f followed) await() storetest.Tally { f.Helper(); return f.AwaitFollower(f.follower) }

// revisions returns a shard's revision, and that of its saved cursor.
func (f followed) revisions(id cluster.ShardID) (now, saved int64) {
	f.leader(id).withFreshSnapshot(f.Context(), brief, func(v snapshot) error {
		c, _, err := v.cursor(storetest.FollowerName)
		now, saved = v.rev, c.rev
		return err
	})
	return now, saved
}

// awaitSaved waits until a shard's saved cursor has passed an entry.
func (f followed) awaitSaved(id cluster.ShardID, e refstore.Entry) {
	grouptest.Await(f.Fixture.T, "the cursor to be saved", func() bool {
		_, saved := f.revisions(id)
		return proto.VersionAt(0, saved) >= e.Version
	})
}

func TestShardsKeepTheContractOfAFeed(t *testing.T) {
	f := newFollowed(t, 3, 2, 1)
	storetest.RunFeed(t, f.Store, f.follower)
}

func TestANewLeaderFeedsFromTheSavedCursor(t *testing.T) {
	f := newFollowed(t, 1, 1, 3)
	f.Fill("old", 50)
	f.awaitSaved(1, f.Set(f.Key("last"), "1"))
	before := f.await()
	f.follower.Stalled.Store(true)
	f.Fill("new", 50)
	f.Groups[1].Stop(f.Groups[1].Leader())
	f.follower.Stalled.Store(false)
	f.Set(f.Key("last"), "2")
	if got := f.await(); got.Changes != 102 || got.MissedSlots > 0 || got.Repeats-before.Repeats > 50 {
		t.Errorf("the follower had %+v, and then %+v", before, got)
	}
}

func TestAConsumerIsAwaitedByANodeThatCannotCallTheLeader(t *testing.T) {
	f := newFollowed(t, 1, 1, 3)
	f.Fill("b", 5)
	group := f.Groups[1]
	f.CutLinks.Store([2]string{"", group.Nodes[group.Leader()].Addr}, true)
	if got := f.await(); got.Changes != 5 {
		t.Errorf("the follower had %+v", got)
	}
}

func TestAFeedKeepsEachKeysOrderWhileSlotsMove(t *testing.T) {
	f := newFollowed(t, 2, 1, 1)
	f.follower.Stalled.Store(true)
	const keys = 20
	moves := [][]cluster.ShardID{{1}, {2}, {1, 2}, {1}}
	for round, active := range moves {
		f.Balance(active...)
		for i := range keys {
			f.Set(f.Key(fmt.Sprint("b", i)), fmt.Sprint(round))
		}
	}
	f.follower.Stalled.Store(false)
	if got := f.await(); got.Changes != keys*len(moves) || got.MissedSlots > 0 {
		t.Errorf("the follower had %+v", got)
	}
}

func TestAConsumerThatFallsBehindTheHistoryIsTold(t *testing.T) {
	for name, meanwhile := range map[string]func(followed){
		"in place":              func(followed) {},
		"after its slots moved": func(f followed) { f.Balance(2) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFollowed(t, 2, 1, 1)
			f.Set(f.Key("gone"), "1")
			f.await()
			f.follower.Stalled.Store(true)
			f.Set(f.Key("gone"), "")
			f.Fill("b", 10)
			meanwhile(f)
			f.compact(1)
			f.follower.Stalled.Store(false)
			if got := f.await(); got.MissedSlots != cluster.Slots {
				t.Errorf("the follower had %+v", got)
			}
		})
	}
}

func TestAConsumerIsToldWhatARecoveryUndid(t *testing.T) {
	f := newFollowed(t, 1, 1, 3)
	m := &mishap{rig: f.rig, Fixture: f.Fixture, survivors: map[cluster.ShardID]int{}}
	f.Set(f.Key("kept"), "1")
	m.leaveBehind(1)
	f.Set(f.Key("kept"), "2")
	f.awaitSaved(1, f.Set(f.Key("lost"), "1"))
	m.recover()
	f.Set(f.Key("later"), "1")
	if got := f.await(); got.MissedSlots != cluster.Slots || f.Get(f.Key("lost")).Version != refstore.Absent {
		t.Errorf("the follower had %+v", got)
	}
}

func TestAnIdleFeedWritesNothingAndOutlastsCompaction(t *testing.T) {
	f := newFollowed(t, 1, 1, 1)
	f.awaitSaved(1, f.Set(f.Key("b"), "1"))
	if err := f.Store.Raise(t.Context(), refstore.Fence{Packs: 2}); err != nil {
		t.Fatal(err)
	}
	before, _ := f.revisions(1)
	time.Sleep(2 * feedInterval)
	if now, _ := f.revisions(1); now != before {
		t.Errorf("an idle shard went from revision %d to %d", before, now)
	}
	if err := f.leader(1).compact(t.Context(), before); err != nil {
		t.Fatal(err)
	}
	f.Groups[1].Stop(0)
	f.Restart(1, 0)
	f.leader(1)
	if got := f.await(); got != (storetest.Tally{Changes: 1}) {
		t.Errorf("the follower had %+v", got)
	}
}

func TestTheWaitForAConsumerLastsWhileItAdvancesAndIgnoresLaterSwaps(t *testing.T) {
	t.Parallel()
	// Each batch takes longer than a poll, and is followed by another. The one that is waited for comes after any timeout.
	var f storetest.Fixture
	var hindered atomic.Bool
	var batches atomic.Int32
	r := newRig(t, 1, 1, 1, refstore.Consumer{Name: "slow", Take: func(ctx context.Context, _ refstore.Batch) error {
		if hindered.Load() && wait.For(ctx, 2*proto.WatchPoll) {
			f.Store.Swap(ctx, refstore.Txn{Steps: []refstore.Step{{Key: f.Key(fmt.Sprint("later", batches.Add(1))), Put: []byte("1")}}})
		}
		return nil
	}})
	f = r.NewFixture()
	hindered.Store(true)
	const valueBytes = refstore.MaxTxnBytes / 2
	for i := range 6 * proto.PageBytes / valueBytes {
		f.Set(f.Key(fmt.Sprint("large", i)), strings.Repeat("x", valueBytes))
	}
	if err := f.Store.AwaitConsumer(t.Context(), "slow"); err != nil {
		t.Errorf("after %d batches: %v", batches.Load(), err)
	}
}

func TestABatchCarriesItsShardsPolicyWatermark(t *testing.T) {
	t.Parallel()
	var policy atomic.Int64
	r := newRig(t, 1, 1, 1, refstore.Consumer{Name: "policy", Take: func(_ context.Context, b refstore.Batch) error {
		if len(b.Changes) > 0 {
			policy.Store(cmp.Or(b.Policy, -1))
		}
		return nil
	}})
	f := r.NewFixture()
	if err := f.Store.Raise(t.Context(), refstore.Fence{Policy: 7}); err != nil {
		t.Fatal(err)
	}
	f.Set(f.Key("b"), "1")
	grouptest.Await(t, "the change to be offered", func() bool { return policy.Load() != 0 })
	if got := policy.Load(); got != 7 {
		t.Errorf("the batch has the watermark %d", got)
	}
}
