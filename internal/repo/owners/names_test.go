package owners

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
)

var annsLaptop = Namer{testRepo, "ann", "laptop"}

func (w *world) name(who Namer, refs ...string) {
	w.t.Helper()
	_, err := Names{w.db}.Remember(w.t.Context(), who, refs, 1<<20)
	w.must(err)
}

func refsIn(found Recalled) (refs []string) {
	for _, n := range found.Names {
		refs = append(refs, n.Ref)
	}
	return refs
}

// wantNamed requires that Ann's push be told of just some names, the latest first.
func (w *world) wantNamed(want ...string) {
	w.t.Helper()
	req := request(ann)
	req.Names = NameQuery{Namer: annsLaptop, Own: refstore.RecentMembers, Others: refstore.RecentMembers}
	listing, err := Shown(w.t.Context(), w.db, req)
	if got := refsIn(listing.Named); err != nil || !slices.Equal(got, want) {
		w.t.Errorf("the names are %q, and not %q: %v", got, want, err)
	}
}

// inEachOutage does something while each shard in turn is down.
func (w *world) inEachOutage(do func(cluster.ShardID)) {
	for _, shard := range w.shards() {
		w.down.Store(shard, true)
		do(shard)
		w.down.Clear()
	}
}

func TestNamesComeInTheSameReadAsTheRows(t *testing.T) {
	w := newWorld(t, 4)
	w.name(annsLaptop, "b", "a")
	w.push(ann, numbered("b", 9)...)
	w.settle()
	before := w.Counts()
	if w.wantNamed("b", "a"); w.Counts().Reads != before.Reads+1 || w.Counts().Recalls != before.Recalls {
		t.Errorf("the calls went from %+v to %+v", before, w.Counts())
	}
	if homes := annsLaptop.placesIn(&w.State().Rows.Layouts[0]); homes != placesOf(&w.State().Rows.Layouts[0], testRepo, labelOf(ann).Name) {
		t.Error("the names lie apart from the rows")
	}
}

func TestADeadShardNeitherStopsNorHidesAName(t *testing.T) {
	for _, shards := range []int{3, 4} {
		w := newWorld(t, shards)
		want := []string{"before"}
		w.name(annsLaptop, want...)
		for _, shard := range w.shards() {
			w.down.Store(shard, true)
			want = slices.Insert(want, 0, fmt.Sprint(shard))
			w.name(annsLaptop, want[0])
			w.wantNamed(want...)
			_ = w.work()
			w.down.Clear()
			w.wantNamed(want...)
			w.inEachOutage(func(cluster.ShardID) { w.wantNamed(want...) })
		}
		if w.must(w.work()); len(w.keys(refstore.KindSpareNames)) > 0 {
			t.Error("names are left at a spare")
		}
		w.inEachOutage(func(cluster.ShardID) { w.wantNamed(want...) })
	}
}

func TestAcrossAPartitionANameIsFoundOrTheReadFails(t *testing.T) {
	const shards = 4
	for cut := 1; cut < 1<<shards-1; cut++ {
		w := newWorld(t, shards)
		enter := func(side int) {
			w.down.Clear()
			for _, shard := range w.shards() {
				if side&(1<<(shard-1)) != 0 {
					w.down.Store(shard, true)
				}
			}
		}
		enter(cut)
		_, unwritten := Names{w.db}.Remember(t.Context(), annsLaptop, []string{"x"}, 9)
		enter(^cut)
		if found, err := (Names{w.db}).Recall(t.Context(), NameQuery{Namer: annsLaptop, Own: 9, Others: 9}); unwritten == nil && err == nil && len(found.Names) == 0 {
			t.Errorf("across the cut %04b, a name is missed", cut)
		}
	}
}

func TestNamesFollowTheirHomesAtEveryStep(t *testing.T) {
	w := newWorld(t, 1)
	want := []string{"first"}
	w.name(annsLaptop, want...)
	for _, shards := range []int{3, 5, 4, 7, 1} {
		w.reshard(shards)
		for worked := true; worked; {
			w.inEachOutage(func(cluster.ShardID) {
				ref := fmt.Sprint(len(want))
				if _, err := (Names{w.db}).Remember(t.Context(), annsLaptop, []string{ref}, 999); err == nil {
					want = append(want, ref)
				}
			})
			var err error
			worked, err = w.builder().Step(t.Context())
			w.must(err)
			w.must(w.work())
			check := func(mayFail bool) {
				found, err := Names{w.db}.Recall(t.Context(), NameQuery{Namer: annsLaptop, Own: 999})
				got := refsIn(found)
				if isShort := slices.ContainsFunc(want, func(ref string) bool { return !slices.Contains(got, ref) }); isShort && (err == nil || !mayFail) {
					t.Fatalf("on the way to %d shards the names are %q, and not %q: %v", shards, got, want, err)
				}
			}
			check(false)
			w.inEachOutage(func(cluster.ShardID) { check(worked || shards == 1) })
		}
		for _, shard := range w.shards() {
			w.must(Sweep(t.Context(), w.db, shard, w.State().Rows.Read))
		}
		for _, e := range append(w.keys(refstore.KindNames), w.keys(refstore.KindSpareNames)...) {
			if who, at, _ := parseNamesKey(e.Key); !slices.Contains(who.homesOf(&w.State().Rows), who.setAt(e.Key.Kind, at)) {
				t.Errorf("with %d shards, %q is left", shards, e.Key.Name)
			}
		}
	}
}

func TestARecoveryOfEachShardInTurnLosesNoName(t *testing.T) {
	w := newWorld(t, 3)
	w.name(annsLaptop, "b", "a")
	for _, shard := range w.shards() {
		for _, e := range w.keys(refstore.KindNames) {
			if w.shardOf(e.Key) == shard {
				_, err := w.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: e.Key, Expect: e.Version, Delete: true}}})
				w.must(err)
			}
		}
		w.change(func(s *cluster.State) { s.Rows.Void() })
		w.wantNamed("b", "a")
		w.build()
	}
	w.inEachOutage(func(cluster.ShardID) { w.wantNamed("b", "a") })
}

// laggard is a catalog that stays in a state until it has been asked a few times.
type laggard struct {
	*world
	old   *cluster.State
	asked int
}

func (l *laggard) State() *cluster.State {
	if l.asked++; l.asked < 3 {
		return l.old
	}
	return l.world.State()
}

func TestANodeThatHasNotHeardOfNewHomesMissesNeither(t *testing.T) {
	w := newWorld(t, 1)
	old := w.State()
	behind := func() Names { return Names{refdb.New(w, cache.NewMemory(), &laggard{world: w, old: old})} }
	w.reshard(3)
	w.build()
	_, err := behind().Remember(t.Context(), annsLaptop, []string{"a"}, 9)
	w.must(err)
	w.down.Store(w.shardOf(annsLaptop.homesOf(&old.Rows)[0].Family), true)
	w.name(annsLaptop, "b")
	w.wantNamed("b", "a")
	w.down.Clear()
	if found, err := behind().Recall(t.Context(), NameQuery{Namer: annsLaptop, Own: 9}); len(found.Names) != 2 {
		t.Errorf("it finds %q, %v", refsIn(found), err)
	}
}

func TestCredentialsShareAReadOfNamesFairly(t *testing.T) {
	w := newWorld(t, 2)
	w.name(Namer{testRepo, "ann", "earlier"}, "e2", "e1")
	w.name(annsLaptop, "o")
	w.name(Namer{testRepo, "ann", "stranger"}, "s5", "s4", "s3", "s2", "s1")
	w.name(Namer{testRepo, "anne", "laptop"}, "x")
	for others, want := range map[int][]string{7: {"e1", "e2", "o", "s1", "s2", "s3", "s4", "s5"}, 5: {"e1", "e2", "o", "s3", "s4", "s5"}} {
		found, err := Names{w.db}.Recall(t.Context(), NameQuery{Namer: annsLaptop, Own: 9, Others: 1, Shares: others})
		if got := slices.Sorted(slices.Values(refsIn(found))); err != nil || !slices.Equal(got, want) || found.OthersCut != (others == 5) {
			t.Errorf("with room for %d of others it finds %q, and is crowded: %v, %v", others, got, found.OthersCut, err)
		}
	}
}

func TestNoNumberOrSizeOfOtherCredentialsSetsHidesACallersOwn(t *testing.T) {
	set(t, &setsPerPage, 100)
	for strangers, each := range map[int]int{4: 1000, 257: 1} {
		w, own := newWorld(t, 2), numbered("own", 500)
		w.name(annsLaptop, own...)
		w.name(Namer{testRepo, "ann", "a-previous-one"}, "kept")
		refs := numbered("", each)
		for i := range refs {
			refs[i] += strings.Repeat("x", 500)
		}
		for i := range strangers {
			w.name(Namer{testRepo, "ann", fmt.Sprint("b", i)}, refs...)
		}
		found, err := Names{w.db}.Recall(t.Context(), NameQuery{Namer: annsLaptop, Own: 9999, Others: 9999})
		got := refsIn(found)
		if isShort := slices.ContainsFunc(slices.Concat(own, refs, []string{"kept"}), func(ref string) bool { return !slices.Contains(got, ref) }); isShort || found.OthersCut {
			t.Errorf("beside %d strangers it finds %d names, and is crowded: %v, %v", strangers, len(got), found.OthersCut, err)
		}
	}
}

func TestASetThatIsFullAtOneHomeTakesNoSpare(t *testing.T) {
	w := newWorld(t, 3)
	w.name(annsLaptop, "a")
	w.inEachOutage(func(cluster.ShardID) {
		if _, err := (Names{w.db}).Remember(t.Context(), annsLaptop, []string{"b"}, 1); !errors.Is(err, refstore.ErrSetFull) {
			t.Errorf("a name too many ends in %v", err)
		}
	})
	w.wantNamed("a")
}

func TestOnlyTheIdleNamesOfDeletedRefsAreDropped(t *testing.T) {
	w := newWorld(t, 2)
	w.push(bob, "live")
	w.must(Names{w.db}.Load(t.Context(), []Name{{annsLaptop, heads + "live", 2}, {annsLaptop, heads + "idle", 1}}))
	w.name(annsLaptop, heads+"recent")
	for _, shard := range w.shards() {
		w.must(Names{w.db}.ForgetIdle(t.Context(), shard, time.Now().Add(-time.Hour)))
	}
	w.wantNamed(heads+"recent", heads+"live")
}

func TestACredentialsNamesAreWeighedAndDroppedWhereverTheyLie(t *testing.T) {
	w := newWorld(t, 3)
	w.name(annsLaptop, "kept")
	w.inEachOutage(func(down cluster.ShardID) { // Some then lie at spares.
		for _, user := range []string{"ann", "invented"} {
			w.name(Namer{testRepo, user, "greedy"}, numbered(fmt.Sprint("b", down), 300)...)
			w.name(Namer{testRepo, user, "greedy"}.Notes("clones"), "cloned")
		}
	})
	names := Names{w.db}
	before, err := names.Weigh(t.Context())
	w.must(err)
	dropped, err := names.ForgetCredential(t.Context(), "greedy")
	w.must(err)
	after, err := names.Weigh(t.Context())
	w.must(err)
	if len(before) != 2 || before["greedy"] < 100*before["laptop"] || dropped == 0 || len(after) != 1 || after["laptop"] != before["laptop"] {
		t.Errorf("the weights were %v, and after %d bytes were dropped they are %v", before, dropped, after)
	}
	w.wantNamed("kept")
}

func TestADraftComesBeforeTheRecordsInDoubtAreRead(t *testing.T) {
	w := newWorld(t, 4)
	w.name(annsLaptop, "b")
	w.push(ann, "old")
	w.settle()
	var drafts []string
	req, before := request(ann), 0
	req.Names = NameQuery{Namer: annsLaptop, Own: refstore.RecentMembers}
	req.Meanwhile = func(d Draft) {
		drafts = append(drafts, fmt.Sprint(w.Counts().Reads-before, refsIn(d.Named), d.Refs[:d.Changing], d.Refs[d.Changing:]))
	}
	w.wantShown(w.db, req, "old") // Nothing is in doubt.
	w.push(ann, "new")
	before = w.Counts().Reads
	w.wantShown(w.db, req, "old", "new")
	if want := []string{"1 [b] [refs/heads/new] [refs/heads/old]"}; !slices.Equal(drafts, want) {
		t.Errorf("the drafts were %q, and not %q", drafts, want)
	}
}
