package replica

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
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

func TestAFullShardTakesNoNewKeysButStillChangesAndDeletes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	f.Set(f.Key("x"), "one")
	leader, create := r.leader(1), refstore.Txn{Steps: []refstore.Step{{Key: f.Key("y"), Put: []byte("y")}}}
	leader.full.Store(true)
	if _, err := f.Store.Swap(t.Context(), create); !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("a create: %v", err)
	}
	f.Set(f.Key("x"), "two")
	f.Set(f.Key("x"), "")
	if err := leader.checkQuota(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.Set(f.Key("y"), "room again")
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
