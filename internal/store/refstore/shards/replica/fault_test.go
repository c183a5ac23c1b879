package replica

import (
	"errors"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
)

func TestNoCallFailsWhileLeadersStopOrAreCutOff(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	l := shardtest.StartLoad(t, r.Cluster)
	for range 2 {
		l.Progress(100)
		heal := r.Isolate(1, r.Groups[1].Leader())
		l.Progress(100)
		heal()
		l.Progress(100)
		leader := r.Groups[1].Leader()
		r.Groups[1].Stop(leader)
		l.Progress(100)
		r.Restart(1, leader)
	}
	l.Check()
}

func TestAGatewayThatCannotReachTheLeaderGoesThroughAFollower(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	l := shardtest.StartLoad(t, r.Cluster)
	l.Progress(50)
	r.Cut.Store(r.Groups[1].Nodes[r.Groups[1].Leader()].Addr, true)
	l.Progress(200)
	l.Check()
}

func TestACutOffLeaderServesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f, leader := r.NewFixture(), r.Groups[1].Leader()
	old := f.Set(f.Key("x"), "old")
	minority, listing := r.Beside(1, leader), f.Range()
	listing.HeadBytes, listing.Limit, listing.Cached = 8, 8, true
	for range minority.List(t.Context(), listing) { // It fills the list cache.
	}

	heal := r.Isolate(1, leader)
	// For a few hundred milliseconds it still believes that it leads.
	if err := r.replica(1, leader).barrier(t.Context()); !errors.Is(err, proto.ErrNotNow) {
		t.Errorf("a barrier in the minority: %v", err)
	}
	f.Set(old.Key, "new")
	errs := make(chan error)
	go func() { errs <- minority.Read(t.Context(), refstore.Query{Key: old.Key})[0].Err }()
	go func() {
		var last error
		for _, last = range minority.List(t.Context(), listing) { // Only the end matters.
		}
		errs <- last
	}()
	for range 2 {
		if err := <-errs; !errors.Is(err, refstore.ErrUnavailable) {
			t.Errorf("a read in the minority: %v", err)
		}
	}
	stale := refstore.Txn{Steps: []refstore.Step{{Key: old.Key, Expect: old.Version, Put: []byte("stale")}}}
	if _, err := minority.Swap(t.Context(), stale); !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("a swap in the minority: %v", err)
	}

	heal()
	grouptest.Await(t, "the minority to catch up", func() bool {
		return string(minority.Read(t.Context(), refstore.Query{Key: old.Key})[0].Value) == "new"
	})
}

// Gateways that share nodes with members bring their word, and one of them is always on the wrong side.
func TestGatewaysBesideMembersSeeNothingStale(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	l := shardtest.StartLoad(t, r.Cluster, r.Beside(1, 0), r.Beside(1, 1), r.Beside(1, 2))
	for range 4 {
		l.Progress(100)
		heal := r.Isolate(1, r.Groups[1].Leader())
		l.Progress(100)
		heal()
	}
	l.Stop()
	l.Failed = slices.DeleteFunc(l.Failed, func(err error) bool { return errors.Is(err, refstore.ErrUnavailable) })
	l.Check()
}

func TestWhatARecoveryLosesIsNeverTakenForWhatFollows(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f, g := r.NewFixture(), r.Groups[1]
	listing := f.Range()
	listing.HeadBytes, listing.Limit, listing.Cached = 8, 8, true
	kept, survivor := f.Set(f.Key("x"), "kept"), (g.Leader()+1)%3
	grouptest.Await(t, "a follower to catch up", func() bool { return r.replica(1, survivor).barrier(t.Context()) == nil })
	g.Stop(survivor)
	f.Set(f.Key("y"), "lost")
	lost := f.Set(kept.Key, "lost")
	f.List(listing)

	g.Stop((survivor + 1) % 3)
	g.Stop((survivor + 2) % 3)
	g.Launch(survivor)
	r.Serve(1, g.Nodes[survivor])
	grouptest.Await(t, "the recovery", func() bool {
		_, err := etcdgroup.Recover(t.Context(), g.Nodes[survivor].Client, g.ID, []string{g.Nodes[survivor].Addr}, "")
		return err == nil
	})
	g.AwaitServing(survivor)
	now := f.Set(kept.Key, "first")
	if now.Version <= lost.Version {
		t.Errorf("version %d follows the lost %d", now.Version, lost.Version)
	}
	now = f.Set(kept.Key, "second")
	f.Same(f.List(listing), []refstore.Entry{now}, 8)
}

func TestAMemberWithADamagedValueIsReplacedAndNeverBelieved(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.NewFixture()
	want := f.Set(f.Key("x"), "the truth")
	at := r.Groups[1].Leader()
	victim := r.replica(1, at)
	var stored []byte
	grouptest.Await(t, "the member to have the value", func() bool {
		victim.withSnapshot(brief, 0, func(v snapshot) (err error) { stored, _, err = v.get(proto.EncodeKey(want.Key)); return err })
		return stored != nil
	})
	stored[len(stored)-1] ^= 1
	mvcc.WriteView(victim.etcd.InternalsForTest().KV()).Put(proto.EncodeKey(want.Key), stored, 0)

	query := proto.EncodeQueries([]refstore.Query{{Key: want.Key}})
	_, err := r.NewClient().Shard(1).Send(t.Context(), r.Groups[1].Nodes[at].Addr, proto.MethodRead, query, proto.Ignored)
	if !errors.Is(err, proto.ErrNotNow) {
		t.Errorf("the damaged member answered: %v", err)
	}
	f.Same([]refstore.Entry{f.Get(want.Key)}, []refstore.Entry{want}, 0)
	grouptest.Await(t, "the member to be copied afresh", func() bool {
		server := victim.member.Server()
		return server != nil && server != victim.etcd
	})
}
