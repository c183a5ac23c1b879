package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
)

func TestAHotKeyTakesOnePlaceInTheLog(t *testing.T) {
	t.Parallel()
	const extra, bystanders = 20, 30
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	hot := f.Set(f.Key("hot"), "start")
	entries, release := leader.etcd.InternalsForTest().CommittedIndex(), leader.commits.Pause()
	var writers sync.WaitGroup
	var won, lost, turnedAway atomic.Int32
	swap := func(step refstore.Step) {
		reply, err := leader.swap(t.Context(), refstore.Txn{Steps: []refstore.Step{step}})
		counts := map[proto.Verdict]*atomic.Int32{proto.Applied: &won, proto.Conflict: &lost, proto.Busy: &turnedAway}
		if count := counts[reply.Verdict]; count != nil {
			count.Add(1)
		} else {
			t.Errorf("%s, %v", proto.VerdictNames[reply.Verdict], err)
		}
	}
	for range maxKeyWriters + extra {
		writers.Go(func() { swap(refstore.Step{Key: hot.Key, Expect: hot.Version, Put: []byte("mine")}) })
	}
	for i := range bystanders {
		writers.Go(func() { swap(refstore.Step{Key: f.Key(fmt.Sprint(i)), Put: []byte("mine")}) })
	}
	grouptest.Await(t, "all to queue", func() bool {
		return turnedAway.Load() == extra && leader.commits.Backlog() == 1+bystanders
	})
	release()
	writers.Wait()
	entries = leader.etcd.InternalsForTest().CommittedIndex() - entries
	if won.Load() != 1+bystanders || lost.Load() != maxKeyWriters-1 || entries != 1 {
		t.Errorf("%d won and %d lost, in %d log entries", won.Load(), lost.Load(), entries)
	}
}

func TestACrowdTooLargeForAKeysQueueStillHearsThatItLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	release := leader.commits.Pause()
	var writers sync.WaitGroup
	var turnedAway atomic.Int32
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		reply, err := send(ctx)
		if m == proto.MethodSwap.Name && turnedAway.Add(1) == 1 {
			release()
		}
		return reply, err
	})
	for range 2 * maxKeyWriters {
		writers.Go(func() {
			_, err := f.Store.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: f.Key("x"), Put: []byte("x")}}})
			if _, lost := errors.AsType[*refstore.ConflictError](err); err != nil && !lost {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestAWatermarkRaisedAfterASwapWasPlannedStopsIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	release, done := leader.commits.Pause(), make(chan error)
	go func() {
		txn := refstore.Txn{Relies: refstore.Fence{Packs: 1}, Steps: []refstore.Step{{Key: f.Key("x"), Put: []byte("x")}}}
		_, err := f.Store.Swap(t.Context(), txn)
		done <- err
	}()
	grouptest.Await(t, "the swap to be planned", func() bool { return leader.commits.Backlog() == 1 })
	if err := r.NewClient().Raise(t.Context(), refstore.Fence{Packs: 2}); err != nil {
		t.Fatal(err)
	}
	release()
	if _, fenced := errors.AsType[*refstore.FencedError](<-done); !fenced || f.Store.Epoch() != 2 {
		t.Errorf("fenced: %v, in epoch %d", fenced, f.Store.Epoch())
	}
}

func TestAnEntryThatOutlivesItsTermIsAnswered(t *testing.T) {
	t.Parallel()
	leader := newRig(t, 1, 1, 1).leader(1)
	termCtx, end := context.WithCancel(t.Context())
	defer end()
	leader.termCtx.Store(&termCtx)

	applying, committed := leader.etcd.InternalsForTest().Backend().BatchTx(), leader.etcd.InternalsForTest().CommittedIndex()
	applying.Lock()
	outcome := make(chan error, 1)
	go func() {
		_, err := leader.propose(&etcdgroup.PlainTxn{Then: []etcdgroup.Op{remove([]byte("\x00nothing"))}})
		outcome <- err
	}()
	grouptest.Await(t, "the entry", func() bool { return leader.etcd.InternalsForTest().CommittedIndex() > committed })
	end()
	time.Sleep(10 * time.Millisecond)
	applying.Unlock()
	if err := <-outcome; err != nil {
		t.Error(err)
	}
}

func TestASwapStoresItsSideloadOnlyOnTheNodesThatItNames(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f, members := r.NewFixture(), r.State().Shards[1].Members
	old := f.Set(f.Key("x"), "old")
	swap := func(nodes ...cluster.NodeID) (err error) {
		txn := refstore.Txn{Steps: []refstore.Step{{Key: old.Key, Expect: old.Version, Put: []byte("new")}}}
		txn.Sideload = refstore.Sideload{Name: "pack", Data: []byte("bytes"), Nodes: nodes}
		grouptest.Await(t, "a verdict", func() bool {
			_, err = f.Store.Swap(t.Context(), txn)
			return !errors.Is(err, refstore.ErrUnknown) && !errors.Is(err, refstore.ErrUnavailable)
		})
		return err
	}
	for _, others := range [][]cluster.NodeID{members[:2], {members[0], members[1], 99}} {
		if err := swap(others...); !errors.Is(err, refstore.ErrNoSideload) || f.Get(old.Key).Version != old.Version {
			t.Fatalf("for the nodes %v the swap gave %v, and left %q", others, err, f.Get(old.Key).Value)
		}
	}
	grouptest.Await(t, "the followers to be in step", func() bool { return !errors.Is(swap(members...), refstore.ErrNoSideload) })
	if now, copies := f.Get(old.Key).Value, r.Groups[1].Copies("pack", "bytes"); string(now) != "new" || copies < 2 {
		t.Fatalf("the swap left %q, with %d copies", now, copies)
	}
	// A writer that lost the reply learns what happened, even from a leader that would not take the sideload.
	if conflict, ok := errors.AsType[*refstore.ConflictError](swap(99)); !ok || string(conflict.Current[0].Value) != "new" {
		t.Errorf("sent again, the swap met %+v", conflict)
	}
}

func TestAKeysHistoryIsWholeOrRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, 1)
	f := r.NewFixture()
	key := f.Set(f.Key("x"), "0").Key
	f.Get(key)
	since, err := f.Store.Earlier(t.Context(), key)
	if err != nil {
		t.Fatal(err)
	}
	want := []string{"1", "", "2"}
	for _, value := range want {
		f.Set(key, value)
		f.Set(f.Key("x2"), "another"+value)
	}
	states, err := f.Store.History(t.Context(), key, since)
	if !slices.EqualFunc(states, want, func(e refstore.Entry, value string) bool { return string(e.Value) == value }) {
		t.Errorf("the history is %+v, %v", states, err)
	}
	r.Balance(2)
	f.Set(key, "3")
	want = append(want, "3")
	r.AwaitPurge(2)
	states, err = f.Store.History(t.Context(), key, since)
	if err != nil || !slices.EqualFunc(states, want, func(e refstore.Entry, value string) bool { return string(e.Value) == value }) {
		t.Errorf("after a move, the history is %+v, %v", states, err)
	}
	older := proto.HistoryRequest{Key: key, Since: since.(*conn.Sighting).Place}
	_, err = r.NewClient().Shard(1).Page(t.Context(), proto.MethodHistory, message.Encode(older.Fields))
	if !errors.Is(err, proto.ErrCompacted) {
		t.Errorf("a node that does not follow moves was answered with %v", err)
	}
	r.Balance(1)
	if _, err := f.Store.History(t.Context(), key, since); !errors.Is(err, refstore.ErrTooOld) {
		t.Errorf("after a move back, the history gave %v", err)
	}
}
