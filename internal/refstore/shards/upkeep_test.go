package shards

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/quorum/quorumtest"
	"coppice.dev/coppice/internal/refstore"
)

func TestCompactionKeepsHistoryAndHonoursPinsForAWhile(t *testing.T) {
	for _, pinned := range []int64{math.MaxInt64, 100} {
		var past history
		var compacted int64
		// The shard is at revision n after n seconds.
		for rev := int64(5); rev < 3600; rev += 5 {
			now := time.Unix(1e9+rev, 0)
			past.note(now, rev)
			compacted = max(compacted, past.due(now, pinned))
			kept := time.Duration(rev-compacted) * time.Second
			most := History + compactInterval
			if pinned < rev {
				most = maxHistory + compactInterval
			}
			unpinned := compacted > pinned && time.Duration(rev-pinned)*time.Second < maxHistory-compactInterval
			if compacted > 0 && kept < History || kept > most || unpinned {
				t.Fatalf("with %d pinned, the shard at %d is compacted to %d", pinned, rev, compacted)
			}
		}
	}
}

func TestFollowersTakeTurnsToGiveSpaceBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f, leader := r.fixture(), r.groups[1].Leader()
	kept := f.Fill("b", 10)
	for range 20 {
		f.Set(f.Key("big"), "")
		f.Set(f.Key("big"), strings.Repeat("x", 200<<10))
	}
	f.Set(f.Key("big"), "")
	r.compact(1)
	first, second := r.replica(1, (leader+1)%3), r.replica(1, (leader+2)%3)
	const small = 1 << 20
	quorumtest.Await(t, "the compaction", func() bool {
		first.etcd.Backend().ForceCommit()
		return first.etcd.Backend().Size()-first.etcd.Backend().SizeInUse() > 3*small
	})
	if err := errors.Join(first.defragment(0), second.defragment(0)); err != nil {
		t.Fatal(err)
	}
	if a, b := first.etcd.Backend().Size(), second.etcd.Backend().Size(); a > small || b < small {
		t.Errorf("the member whose turn it was has %d bytes, and the other %d", a, b)
	}
	r.cut.Store(r.groups[1].Nodes[leader].Addr, true)
	f.Store = r.beside(1, (leader+1)%3)
	f.Same(f.List(f.Range()), kept, 0)
}

func TestAFullShardTakesNoNewKeysButStillChangesAndDeletes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.fixture()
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
