package replica

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func TestCompactionKeepsHistoryAndCostsInProportionToChurn(t *testing.T) {
	for name, c := range map[string]struct {
		live, pinned int64
		mostKept     time.Duration
		most         int
	}{
		"small":  {0, math.MaxInt64, proto.History + 2*minCompactInterval, 60},
		"large":  {1e6, math.MaxInt64, proto.History + maxCompactInterval, 4},
		"pinned": {0, 100, maxHistory + maxCompactInterval, 60},
	} {
		var past history
		compacted, compactions := int64(0), 0
		// The shard is at revision n after n seconds, and each revision takes a byte.
		for rev := int64(5); rev < 3600; rev += 5 {
			now := time.Unix(1e9+rev, 0)
			past.note(now, rev, c.live+rev-compacted)
			if due := past.due(now, c.pinned); due > 0 {
				compacted, compactions = due, compactions+1
			}
			kept := time.Duration(rev-compacted) * time.Second
			unpinned := compacted > c.pinned && time.Duration(rev-c.pinned)*time.Second < maxHistory-minCompactInterval
			if compacted > 0 && kept < proto.History || kept > c.mostKept || unpinned || compactions > c.most {
				t.Fatalf("%s: the shard at %d is compacted to %d, after %d compactions", name, rev, compacted, compactions)
			}
		}
	}
}

func TestBusyShardsCompactEveryMinuteAndInTurn(t *testing.T) {
	const shards = 24
	// at has the shards that compact in each second. All grow alike, and each has a new leader after ten minutes.
	at := map[int64][]cluster.ShardID{}
	for id := cluster.ShardID(1); id <= shards; id++ {
		past, compacted := history{phase: phaseOf(id)}, int64(0)
		for rev := int64(5); rev < 1200; rev += 5 {
			if rev == 600 {
				past.compacted, past.leastUsed = sample{}, 0
			}
			now := time.Unix(1e9+rev, 0)
			past.note(now, rev, 1000+rev-compacted)
			if due := past.due(now, math.MaxInt64); due > 0 {
				compacted, at[rev] = due, append(at[rev], id)
			}
			if kept := time.Duration(rev-compacted) * time.Second; kept > proto.History+minCompactInterval+upkeepInterval {
				t.Fatalf("shard %d keeps %v", id, kept)
			}
		}
	}
	for second, ids := range at {
		if len(ids) > shards/6 || len(ids) > 1 && ids[1]-ids[0] < 3 {
			t.Fatalf("at %d s the shards %v compact together", second, ids)
		}
	}
}

// Scans are always under way, and each reads at the revision at which it began.
func TestAPinLastsAsLongAsHistoryAndNoLonger(t *testing.T) {
	var p pins
	for rev := int64(5); rev < 3600; rev += 5 {
		p.pin(rev)
		kept := time.Duration(rev-p.oldest(time.Unix(1e9+rev, 0))) * time.Second
		if want := min(time.Duration(rev-5)*time.Second, proto.History); kept != want {
			t.Fatalf("at %d s the pins keep %v, and should keep %v", rev, kept, want)
		}
	}
}

func TestFollowersTakeTurnsToGiveSpaceBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f, leader := r.NewFixture(), r.Groups[1].Leader()
	kept := f.Fill("b", 10)
	for range 20 {
		f.Set(f.Key("big"), "")
		f.Set(f.Key("big"), strings.Repeat("x", 200<<10))
	}
	f.Set(f.Key("big"), "")
	r.compact(1)
	first, second := r.replica(1, (leader+1)%3), r.replica(1, (leader+2)%3)
	const small = 1 << 20
	grouptest.Await(t, "the compaction", func() bool {
		first.etcd.InternalsForTest().Backend().ForceCommit()
		return first.etcd.InternalsForTest().Backend().Size()-first.etcd.InternalsForTest().Backend().SizeInUse() > 3*small
	})
	if err := errors.Join(first.defragment(0), second.defragment(0)); err != nil {
		t.Fatal(err)
	}
	if a, b := first.etcd.InternalsForTest().Backend().Size(), second.etcd.InternalsForTest().Backend().Size(); a > small || b < small {
		t.Errorf("the member that took the lock has %d bytes, and the other %d", a, b)
	}
	r.Cut.Store(r.Groups[1].Nodes[leader].Addr, true)
	f.Store = r.Beside(1, (leader+1)%3)
	f.Same(f.List(f.Range()), kept, 0)
}

func (r *rig) setFullBytes(of *replica, bytes int64) {
	of.fullBytes.Store(bytes)
	if err := of.checkQuota(r.T.Context()); err != nil {
		r.T.Fatal(err)
	}
}

func TestAFullShardTakesNoNewKeysButStillChangesAndDeletes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	f.Set(f.Key("x"), "one")
	leader, create := r.leader(1), refstore.Txn{Steps: []refstore.Step{{Key: f.Key("y"), Put: []byte("y")}}}
	r.setFullBytes(leader, 0)
	if _, err := f.Store.Swap(t.Context(), create); !errors.Is(err, refstore.ErrUnavailable) || !errors.Is(err, refstore.ErrShardFull) {
		t.Errorf("a create: %v", err)
	}
	if full := r.Server(1, 0).(*Server).FullShards(); len(full) != 1 {
		t.Errorf("the node reports %v as full", full)
	}
	f.Set(f.Key("x"), "two")
	f.Set(f.Key("x"), "")
	r.setFullBytes(leader, math.MaxInt64)
	f.Set(f.Key("y"), "room again")
}

// Each force-push adds a pin, so changes alone could bring a shard to its quota, at which etcd refuses deletions too.
func TestAShardNearItsQuotaKeepsTheRestForDeletions(t *testing.T) {
	t.Parallel()
	const topic = "refs/heads/topic"
	r, memory, client := newRig(t, 1, 1, 1), pushtest.NewCluster(t), pushtest.NewClient()
	gateway, leader := memory.Gateway(r.NewFixture().Store, memory.Packs), r.leader(1)
	root := client.Commit(pushtest.Files{"file": "root"})
	gateway.Push(pushtest.Trunk, root, client.Pack(root))
	tip, rival := client.Commit(pushtest.Files{"file": "tip"}, root), client.Commit(pushtest.Files{"file": "rival"}, root)
	gateway.Push(topic, tip, client.Pack(tip, root))
	leader.limitBytes.Store(0)
	r.setFullBytes(leader, 0)
	if err := gateway.Try(topic, rival, client.Pack(rival, root)); err == nil || !strings.Contains(err.Error(), "is full") {
		t.Errorf("a force-push: %v", err)
	}
	notice := refstore.Step{Key: refstore.Key{Kind: refstore.KindNotice, Name: "for the deletion"}, Put: []byte{1}}
	if _, err := gateway.Store.RefDB.Store().Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{notice}}); err != nil {
		t.Errorf("a notice: %v", err)
	}
	gateway.Push(topic, object.ID{}, nil)
}

func TestAShardThatIsFillingRationsEachCredentialsNames(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, leader := r.NewFixture(), r.leader(1)
	add := func(user, credential string) error {
		set := f.Family(user)
		set.Name = credential
		return f.Add(set, 9, "x").Err
	}
	r.setFullBytes(leader, 0)
	if first, second := add("a", "greedy"), add("b", "greedy"); first != nil || !errors.Is(second, refstore.ErrUnavailable) {
		t.Errorf("within its ration: %v; past that: %v", first, second)
	}
	if err := add("c", "greedy clones"); !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("its notes: %v", err)
	}
	if err := add("a", "modest"); err != nil {
		t.Errorf("another credential: %v", err)
	}
	leader.limitBytes.Store(0)
	r.setFullBytes(leader, 0)
	if err := add("a", "third"); !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("near the quota: %v", err)
	}
	leader.limitBytes.Store(math.MaxInt64)
	r.setFullBytes(leader, math.MaxInt64)
	if err := add("b", "greedy"); err != nil {
		t.Errorf("with room again: %v", err)
	}
}

func TestAFullShardTakesNoNewFilesOrStatuses(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	r.setFullBytes(r.leader(1), 0)
	for _, kind := range []refstore.Kind{refstore.KindLFS, refstore.KindStatus} {
		key := f.Key("new")
		key.Kind = kind
		if _, err := f.Store.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: key, Put: []byte("value")}}}); err == nil {
			t.Errorf("it took a key of the kind %c", kind)
		}
	}
}

func TestAShardThatIsOverItsQuotaComesToTakeDeletions(t *testing.T) {
	for percent := range int64(99) {
		if used := etcdgroup.QuotaBytes / 100 * percent; !rewriteMakesRoom(used, etcdgroup.QuotaBytes) || !hasRoomToDelete(used) {
			t.Errorf("with %d%% in use, the alarm stays", percent)
		}
	}
}

// slowPacks calls a function before it commits a pack.
type slowPacks struct {
	packstore.Store
	holdUp func(packstore.Name)
}

type slowWriter struct {
	packstore.Writer
	holdUp func()
}

func (s slowPacks) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return slowWriter{s.Store.Create(ctx, name), func() { s.holdUp(name) }}
}

func (w slowWriter) Commit() (packstore.Location, error) {
	w.holdUp()
	return w.Writer.Commit()
}

func TestAFullShardTakesSlowPushesAndDeletionsButNoNewRefs(t *testing.T) {
	t.Parallel()
	const topic, fresh = "refs/heads/topic", "refs/heads/fresh"
	r, memory, client := newRig(t, 1, 1, 1), pushtest.NewCluster(t), pushtest.NewClient()
	refs, leader := r.NewFixture().Store, r.leader(1)
	quick := memory.Gateway(refs, memory.Packs)
	root := client.Commit(pushtest.Files{"file": "root"})
	quick.Push(pushtest.Trunk, root, client.Pack(root))
	quick.Push(topic, root, client.Pack(root, root))
	r.setFullBytes(leader, 0)

	// Each of this gateway's writes is so slow that the watermark passes its epoch, as it does within a minute.
	slow := memory.Gateway(refs, slowPacks{memory.Packs, func(name packstore.Name) {
		grouptest.Await(t, "a write lease", func() bool {
			for pin := range quick.Store.RefDB.Pins(t.Context(), name.Repo, "") {
				if pin != nil && pin.Kind == refdb.WriteLease && pin.Packs[0].Name == name {
					return true
				}
			}
			return false
		})
		if err := refs.Raise(t.Context(), refstore.Fence{Packs: name.Epoch + 1}); err != nil {
			t.Error(err)
		}
	}})
	for _, change := range []string{"a fast-forward", "a force-push"} {
		tip := client.Commit(pushtest.Files{"file": change}, root)
		if err := slow.Try(topic, tip, client.Pack(tip, root)); err != nil {
			t.Errorf("%s: %v", change, err)
		}
	}
	for name, gateway := range map[string]*pushtest.Cluster{"quick": quick, "slow": slow} {
		tip := client.Commit(pushtest.Files{"file": name}, root)
		if err := gateway.Try(fresh, tip, client.Pack(tip, root)); err == nil || !strings.Contains(err.Error(), "is full") {
			t.Errorf("a %s creation: %v", name, err)
		}
	}
	quick.Push(topic, object.ID{}, nil)
}

func TestAShardTakesWritesAgainWhateverBecomesOfTheMemberThatWasOverItsQuota(t *testing.T) {
	t.Parallel()
	for name, fate := range map[string]func(r *rig, member int){
		"it runs on":  func(*rig, int) {},
		"it restarts": func(r *rig, member int) { r.Restart(1, member) },
		"it dies":     func(r *rig, member int) { r.Groups[1].Stop(member) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1, 3)
			f, member := r.NewFixture(), (r.Groups[1].Leader()+1)%3
			// This is the request that etcd makes for a member whose file has reached the quota.
			etcd := r.Groups[1].Nodes[member].Member.Server()
			alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: etcd.ID(), Alarm: pb.AlarmType_NOSPACE}
			grouptest.Await(t, "the alarm", func() bool {
				_, err := etcd.InternalsForTest().Alarm(t.Context(), alarm)
				return err == nil
			})
			fate(r, member)

			grouptest.Await(t, "a write", func() bool {
				time.Sleep(100 * time.Millisecond)
				create := refstore.Txn{Steps: []refstore.Step{{Key: f.Key(time.Now().String()), Put: []byte("value")}}}
				_, err := f.Store.Swap(t.Context(), create)
				return err == nil
			})
		})
	}
}
