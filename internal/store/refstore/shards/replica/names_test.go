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
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

// The members of a rig keep their names in memory, so each restart is also a wiped disk.

func (r *rig) awaitNames(id cluster.ShardID, members ...int) {
	for _, i := range members {
		grouptest.Await(r.T, "a member to catch up with the names", func() bool {
			member := r.replica(id, i)
			return member != nil && member.names.caughtUp.Load()
		})
	}
}

// remember tries until the name is acknowledged.
func remember(f storetest.Fixture, who refstore.Caller, ref string) {
	grouptest.Await(f.T, "a name to be taken", func() bool { _, err := f.Store.Remember(f.Context(), who, []string{ref}, 9); return err == nil })
}

// wantName fails the test at the first exact answer that lacks a name.
func wantName(f storetest.Fixture, who refstore.Caller, ref string) {
	f.Helper()
	grouptest.Await(f.T, "the names", func() bool {
		found, err := f.Store.Recall(f.Context(), refstore.NameQuery{Caller: who, Own: 9})
		if err == nil && !slices.ContainsFunc(found.Names, func(n refstore.Name) bool { return n.Ref == ref }) {
			f.Fatalf("%s lacks %s: %+v", who.User, ref, found.Names)
		}
		return err == nil
	})
}

// plant puts a name on just some members, as a write does that the others never hear of.
func (r *rig) plant(who refstore.Caller, ref string, members ...int) {
	for _, i := range members {
		if err := r.replica(1, i).names.store([]proto.NameRow{{Key: proto.SetKey(who, who.Slots()[0]) + ref, Stamp: 1}}); err != nil {
			r.T.Fatal(err)
		}
	}
}

func TestANameOnAnyMajorityIsFoundByEveryRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.NewFixture()
	ann := f.Caller("ann", "t")
	r.awaitNames(1, 0, 1, 2)
	for i := range 3 {
		r.plant(ann, fmt.Sprint(i), i, (i+1)%3)
	}
	for away := range 3 {
		heal := r.Isolate(1, away)
		for i := range 3 {
			wantName(f, ann, fmt.Sprint(i))
		}
		remember(f, ann, "beyond the cut")
		heal()
		wantName(f, ann, "beyond the cut")
	}
}

func TestAMemberThatHasNotCaughtUpVouchesForNoName(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.NewFixture()
	ann := f.Caller("ann", "t")
	r.awaitNames(1, 0, 1, 2)
	r.plant(ann, "x", 0, 1)
	r.CutLinks.Store([2]string{r.Groups[1].Nodes[0].Addr, r.Groups[1].Nodes[1].Addr}, true)
	r.CutLinks.Store([2]string{r.Groups[1].Nodes[2].Addr, r.Groups[1].Nodes[1].Addr}, true)
	r.Cut.Store(r.Groups[1].Nodes[1].Addr, true) // Raft's own messages pass.
	r.Restart(1, 0)
	r.Groups[1].Stop(1)
	remember(f, ann, "y")
	if found, err := f.Store.Recall(t.Context(), refstore.NameQuery{Caller: ann, Own: 9}); !errors.Is(err, refstore.ErrUnavailable) {
		t.Fatalf("two members that lack a name answer %+v, %v", found, err)
	}

	// Once the absent member is being replaced, the others make do, and say so.
	state := *r.State()
	state.Shards = map[cluster.ShardID]cluster.Shard{1: {ID: 1, Founded: true, Members: []cluster.NodeID{10, 12}}}
	r.Current.Store(&state)
	wantName(f, ann, "y")
	if r.catalog.State().NamesLost.IsZero() {
		t.Error("the catalog was not told of the loss")
	}
}

func TestNamesOutlastEveryDiskAndEveryMember(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f, g := r.NewFixture(), r.Groups[1]
	ann := f.Caller("ann", "t")
	r.awaitNames(1, 0, 1, 2)
	r.plant(ann, "x", 0, 1)
	for i := range 2 {
		r.Restart(1, i)
		r.awaitNames(1, i)
	}
	r.replica(1, 2).names.noteDamage()
	grouptest.Await(t, "a damaged table to be copied afresh", func() bool {
		page, _ := r.replica(1, 2).names.read(&proto.NamesRequest{Slots: cluster.AllSlots()})
		return page.CaughtUp && len(page.Rows) == 1
	})

	var isCopyingHeld atomic.Bool
	isCopyingHeld.Store(true)
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		if m == proto.MethodNames.Name && isCopyingHeld.Load() {
			return nil, errors.New("held back")
		}
		return send(ctx)
	})
	replace := func(i int) {
		n := g.Nodes[g.Replace(i)]
		state := *r.State()
		state.Nodes, state.Shards = map[cluster.NodeID]cluster.Node{}, map[cluster.ShardID]cluster.Shard{}
		shard := cluster.Shard{ID: 1, Founded: true}
		for _, peer := range g.Plan().Peers {
			state.Nodes[peer.ID], shard.Members = cluster.Node{ID: peer.ID, Addr: peer.Addr}, append(shard.Members, peer.ID)
		}
		state.Shards[1] = shard
		r.Current.Store(&state)
		r.Serve(1, n)
	}
	replace(0)
	grouptest.Await(t, "the first member to leave", g.Nodes[0].Member.HasLeft)
	replace(1)
	g.AwaitServing(4)
	time.Sleep(time.Second)
	if g.Nodes[1].Member.HasLeft() {
		t.Fatal("a second member left before the first one's successor had the names")
	}
	isCopyingHeld.Store(false)
	grouptest.Await(t, "the second member to leave", g.Nodes[1].Member.HasLeft)
	replace(2)
	grouptest.Await(t, "the third member to leave", g.Nodes[2].Member.HasLeft)
	wantName(f, ann, "x")
	if !r.catalog.State().NamesLost.IsZero() {
		t.Error("callers are told of a loss")
	}
}

func TestNamesMoveWithTheirSlotsWhileTheyAreWrittenAndRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, 1)
	f := r.NewFixture()
	var users sync.WaitGroup
	var isOver atomic.Bool
	counts := make([]int, 8)
	for user := range counts {
		who := f.Caller(fmt.Sprint(user), "t")
		users.Go(func() {
			for ; !isOver.Load(); time.Sleep(5 * time.Millisecond) {
				if _, err := f.Store.Remember(t.Context(), who, []string{fmt.Sprint(counts[user])}, 1<<20); err == nil {
					counts[user]++
				}
				if found, err := f.Store.Recall(t.Context(), refstore.NameQuery{Caller: who, Own: 1 << 20}); err == nil && len(found.Names) < counts[user] {
					t.Errorf("%d names of %d are found", len(found.Names), counts[user])
					return
				}
			}
		})
	}
	stale := r.State()
	for _, active := range [][]cluster.ShardID{{2}, {1, 2, 3}, {3}} {
		r.Balance(active...)
	}
	isOver.Store(true)
	users.Wait()
	r.Current.Store(stale)
	listed := map[string]int{}
	for _, n := range r.NewFixture().AllNames() {
		listed[n.User]++
	}
	for user, count := range counts {
		if listed[fmt.Sprint(user)] < count || count == 0 {
			t.Errorf("%d names of %d are listed by old routes", listed[fmt.Sprint(user)], count)
		}
	}
}

func TestADeadShardStopsNoNameButFailsAnExactRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 3, 1)
	f := r.NewFixture()
	ann := f.Caller("ann", "t")
	f.Remember(ann, "before")
	first := r.Groups[r.State().Owners[ann.Slots()[0]]].Nodes[0].Addr
	r.Cut.Store(first, true)
	f.Remember(ann, "during")
	if _, refs := f.Recall(refstore.NameQuery{Caller: ann, Own: 9, Partial: true}); !slices.Equal(refs, []string{"during"}) {
		t.Errorf("a partial read finds %q", refs)
	}
	if _, err := f.Store.Recall(t.Context(), refstore.NameQuery{Caller: ann, Own: 9}); !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("an exact read ends in %v", err)
	}
	r.Cut.Delete(first)
	other := r.NewFixture()
	wantName(other, ann, "before")
	wantName(other, ann, "during")
	grouptest.Await(t, "the name to be handed to its home slot", func() bool {
		_, refs := other.Recall(refstore.NameQuery{Caller: ann, Own: 9, Partial: true})
		return slices.Equal(refs, []string{"during", "before"})
	})
}

func TestOnlyANewNameIsSyncedAndItOutlastsItsTable(t *testing.T) {
	table := &nameTable{dir: t.TempDir()}
	defer table.close()
	key := proto.SetKey(refstore.Caller{Repo: 255, User: "ann"}, 255) + "x"
	for range 2 {
		if err := errors.Join(table.open(), table.store([]proto.NameRow{{Key: key}}), table.store([]proto.NameRow{{Key: key}})); err != nil {
			t.Fatal(err)
		}
		page, err := table.read(&proto.NamesRequest{Slots: cluster.AllSlots(), Prefix: proto.RepoNames(255)})
		if table.added.Load() != 1 || table.synced.Load() != 1 || len(page.Rows) != 1 || err != nil {
			t.Errorf("%d writes were due a sync, and left %v, %v", table.added.Load(), page.Rows, err)
		}
	}
}

func TestASweepDropsOnlyTheIdleNamesOfDeletedRefsAndThoseOfDeletedRepositories(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	state := *r.State()
	state.LastRepo, state.Repos = 2, cluster.ReposOf(&cluster.Repo{ID: 1, Name: "a"})
	r.Current.Store(&state)
	f := r.NewFixture()
	ann, ofDeleted, ofUnheard := f.Caller("ann", "t"), refstore.Caller{Repo: 2, User: "ann"}, refstore.Caller{Repo: 3, User: "ann"}
	live := f.Set(f.Key("live"), "v").Key.Name
	f.Remember(ann, live, "refs/heads/idle")
	before := time.Now().Add(time.Millisecond)
	time.Sleep(2 * time.Millisecond)
	for _, who := range []refstore.Caller{ann, ofDeleted, ofUnheard} {
		f.Remember(who, "refs/heads/recent")
	}
	if err := r.leader(1).sweepNames(t.Context(), f.Store, before); err != nil {
		t.Fatal(err)
	}
	f.WantNames(ann, "refs/heads/recent", live)
	f.WantNames(ofDeleted)
	f.WantNames(ofUnheard, "refs/heads/recent")
}

func TestAWriteStaysOnAMajorityWhicheverVotersAreRemoved(t *testing.T) {
	for _, planned := range []int{3, 5} {
		for voters := 1; voters <= 2*planned; voters++ {
			copies, removed := writeQuorum(voters, planned), max(voters-planned, 0)
			if copies > voters || 2*(copies-removed) <= voters-removed {
				t.Errorf("%d of %d voters have it, of which %d are to stay", copies, voters, planned)
			}
		}
	}
}
