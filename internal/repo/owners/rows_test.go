package owners

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestAListingCostsTheSameWithAnyBranchesAndShards(t *testing.T) {
	for _, size := range [][2]int{{2, 1}, {4, 67}, {16, 500}} {
		w, branches := newWorld(t, size[0]), numbered("b", size[1])
		w.push(ann, branches...)
		w.settle()
		w.want(ann, branches...)
		list := func() { _, _ = Shown(t.Context(), w.db, request(ann)) }
		if got := w.cost(list); got != (refstore.Counts{Keys: 4}) {
			t.Errorf("with %v shards and branches, an idle caller's listing costs %+v", size, got)
		}
		if first, second := w.cost(func() { w.push(ann, "b0") }), w.cost(func() { w.push(ann, "b0") }); first.Swaps != 3 || second.Swaps != 1 {
			t.Errorf("two pushes made %d and %d swaps", first.Swaps, second.Swaps)
		}
		if got := w.cost(list); got != (refstore.Counts{Keys: 5}) {
			t.Errorf("with one branch in use, a listing costs %+v", got)
		}
		w.want(ann, branches...)
	}
}

func TestEveryOwnersRowsFollowARef(t *testing.T) {
	w := newWorld(t, 3)
	both := func(check func()) { check(); w.settle(); check() }
	w.push(ann, "x")
	both(func() { w.want(ann, "x"); w.want(bob) })
	w.push(bob, "x")
	both(func() { w.want(ann, "x"); w.want(bob, "x") })
	for _, person := range numbered("p", 3) {
		w.push(refdb.Owner{Credential: "ci", Person: person}, "x")
	}
	both(func() { w.want(ann, "x"); w.want(bob) })
	w.remove("x")
	both(func() { w.want(ann) })
	if left := append(w.keys(refstore.KindRows), w.keys(refstore.KindNotice)...); len(left) > 0 {
		t.Errorf("a deleted ref has left %v", left)
	}
}

func TestARenewedTokenInheritsRowsButASubjectDoesNot(t *testing.T) {
	w, renewed := newWorld(t, 3), refdb.Owner{Credential: "new", Person: "ann"}
	w.push(ann, "old", "both")
	w.push(renewed, "both", "new")
	w.push(refdb.Owner{Credential: "issuer", Person: "ann", Verified: true}, "verified")
	for range 2 {
		if got := w.want(renewed, "old", "both", "new"); got.Own != 2 || got.Tips[2].Ref != heads+"old" {
			t.Errorf("the token's own do not come first: %+v", got)
		}
		req := request(renewed)
		req.Within = req.Within.Without(refstore.Below(heads + "o"))
		w.wantShown(w.db, req, "both", "new")
		w.settle()
	}
}

func TestAPausedWriterGivesNoticeAgain(t *testing.T) {
	w := newWorld(t, 3)
	w.push(ann, "x")
	w.beforeSwap.Store(new(func(txn refstore.Txn) {
		if txn.Steps[0].Key == refKey("x") {
			w.beforeSwap.Store(nil)
			w.settle()
		}
	}))
	w.push(ann, "x")
	w.want(ann, "x")
}

func TestANoticeStaysUntilItsRefsOwnWatermarkHasPassed(t *testing.T) {
	w := newWorld(t, 3)
	w.push(ann, "x")
	w.refsLag.Store(true)
	if w.settle(); len(w.keys(refstore.KindNotice)) != 2 {
		t.Error("it has gone")
	}
}

func TestNoRowIsSettledBesideACountOfItsOwner(t *testing.T) {
	w := newWorld(t, 3)
	w.push(ann, "x")
	w.beforeSwap.Store(new(func(txn refstore.Txn) {
		if h, _, _ := parseKey(txn.Steps[0].Key); txn.Steps[0].Key.Kind == refstore.KindRows {
			if err := post(t.Context(), w, notice{holding: h}, w.Epoch()); err != nil {
				t.Error(err)
			}
		}
	}))
	if w.must(w.tick()); len(w.keys(refstore.KindRows)) > 0 {
		t.Error("one is")
	}
}

func TestAWideNoticeStaysForTheNoticesThatWereFoldedIntoIt(t *testing.T) {
	set(t, &MaxRows, 10)
	w, branches := newWorld(t, 3), numbered("b", 11)
	w.push(ann, branches...)
	w.settle()
	w.push(ann, branches[:3]...)
	w.must(w.work())
	w.remove(branches[9:]...)
	w.must(w.work())
	w.push(ann, branches[0])
	w.want(ann, branches[:9]...)
}

func TestAnUpdateThatTellsNoOwnerIsRefused(t *testing.T) {
	w := newWorld(t, 3)
	w.push(ann, "x")
	from, err := w.db.Read(t.Context(), testRepo, heads+"x")
	w.must(err)
	if _, err := w.db.Update(t.Context(), refdb.Update{From: from}); err == nil {
		t.Error("it was applied")
	}
}

func TestADeadShardStopsOnlyItsOwnRefs(t *testing.T) {
	for _, shards := range []int{3, 5} {
		w, branches := newWorld(t, shards), numbered("b", 30)
		w.push(ann, branches...)
		for _, shard := range w.shards() {
			w.settle()
			w.down.Store(shard, true)
			w.want(ann, branches...)
			created, moved := w.up(numbered(fmt.Sprint("new", shard, "-"), 8)), w.up(branches)
			w.push(ann, created...)
			w.push(bob, moved[1:4]...)
			w.remove(moved[0])
			branches = slices.DeleteFunc(append(branches, created...), func(b string) bool { return b == moved[0] })
			w.want(ann, branches...)
			_ = w.tick()
			w.want(ann, branches...)
			w.down.Delete(shard)
			w.want(ann, branches...) // A home that was down has stale rows.
			w.must(Check(t.Context(), w.db, testRepo))
		}
		w.settle()
		if left := w.keys(refstore.KindNotice); len(left) > 0 {
			t.Errorf("%d notices are left", len(left))
		}
	}
}

// Each side of a cut takes the other's shards for dead.
func TestAPushIsShownARefThatWasMadeBeyondAPartition(t *testing.T) {
	for _, shards := range []int{2, 3, 4} {
		for cut := 1; cut < 1<<shards-1; cut++ {
			pushAcross(t, shards, cut)
		}
	}
}

// pushAcross takes a bit for each shard on one side.
func pushAcross(t *testing.T, shards, cut int) {
	w := newWorld(t, shards)
	enter := func(side int) {
		for w.down.Clear(); side > 0; side &= side - 1 {
			w.down.Store(cluster.ShardID(1+bits.TrailingZeros(uint(side))), true)
		}
	}
	enter(cut)
	var made []string
	for _, branch := range w.up(numbered("b", 12)) {
		if _, err := w.update(w.db, w.notifier, ann, branch, false); err == nil {
			made = append(made, branch)
		}
	}
	enter(1<<shards - 1 - cut)
	listing, err := Shown(t.Context(), w.db, request(ann))
	for _, branch := range made {
		if err == nil && !slices.Contains(listing.Unread, heads+branch) {
			t.Errorf("across the cut %04b, the push is not shown %s", cut, branch)
		}
	}
	if err != nil && !errors.Is(err, refstore.ErrUnavailable) {
		t.Error(err)
	}
}

func TestALargeOwnerIsListedByTheTablesUntilItHasShrunk(t *testing.T) {
	set(t, &MaxRows, 40)
	for _, ticksBetween := range []bool{false, true} {
		w, branches := newWorld(t, 3), numbered("b", 100)
		for some := range slices.Chunk(branches, 10) {
			if w.push(ann, some...); ticksBetween {
				w.must(w.tick())
			}
		}
		w.want(ann, branches...)
		w.settle()
		w.want(ann, branches...)
		if rows, notices := w.keys(refstore.KindRows), w.keys(refstore.KindNotice); len(rows) != 0 || len(notices) != 2 {
			t.Errorf("a large owner has %d records of rows, and %d notices", len(rows), len(notices))
		}
		if idle := w.cost(func() { w.must(w.tick()) }); idle != (refstore.Counts{}) {
			t.Errorf("it costs its workers %+v while it is idle", idle)
		}
		if busy := w.cost(func() { w.push(ann, branches...) }); busy.Swaps > len(branches)+2*noticesPerLook+4 {
			t.Errorf("%d pushes made %d swaps", len(branches), busy.Swaps)
		}

		w.down.Store(w.shards()[0], true)
		if _, err := Shown(t.Context(), w.db, request(ann)); !errors.Is(err, ErrUnknown) {
			t.Errorf("with a shard down, its listing ended in %v", err)
		}
		fleet := request(ann)
		fleet.Shared = true
		w.wantShown(w.db, fleet, w.up(branches)...)
		w.down.Clear()

		w.remove(branches[5:]...)
		w.want(ann, branches[:5]...)
		w.settle()
		if got := w.cost(func() { w.want(ann, branches[:5]...) }); got.Labelled > 0 {
			t.Error("it still asks the tables")
		}
	}
}

func TestNoTokenFillsOrBlocksAnothersListing(t *testing.T) {
	set(t, &MaxRows, 40)
	set(t, &MaxOthers, 50)
	w, mine := newWorld(t, 3), numbered("mine", 30)
	renewed := refdb.Owner{Credential: "new", Person: "ann"}
	w.push(ann, mine...)
	for _, stranger := range numbered("stranger", 3) {
		w.push(refdb.Owner{Credential: stranger, Person: "ann"}, numbered(stranger+"-", 60)...)
	}
	w.settle()
	for _, caller := range []refdb.Owner{ann, renewed} {
		if got := w.cost(func() { w.want(caller, mine...) }); got.Labelled > 0 || !w.want(caller, mine...).Crowded {
			t.Errorf("a push asks the tables, or is not told that it is crowded: %+v", got)
		}
		fetch := request(caller)
		fetch.ForPush = false
		listing, err := Shown(t.Context(), w.db, fetch)
		for _, branch := range mine {
			if !slices.ContainsFunc(listing.Tips, func(tip refdb.Tip) bool { return tip.Ref == heads+branch }) {
				t.Errorf("a fetch lacks %s (%v)", branch, err)
			}
		}
	}
	for _, shard := range w.shards() {
		w.down.Store(shard, true)
		listing, err := Shown(t.Context(), w.db, request(ann))
		if err != nil || listing.Own+len(listing.Unread) != len(mine) {
			t.Errorf("with shard %d down, a push has %d own refs and %d unread (%v)", shard, listing.Own, len(listing.Unread), err)
		}
		w.down.Clear()
	}
}

func TestAPushIsShownAnEarlierTokensRefsUnlessTheyAreTooManyToList(t *testing.T) {
	set(t, &MaxRows, 10)
	set(t, &MaxOthers, 20)
	for _, shards := range []int{1, 3} {
		w, renewed, branches := newWorld(t, shards), refdb.Owner{Credential: "new", Person: "ann"}, numbered("b", 21)
		w.push(ann, branches[:20]...)
		w.settle()
		w.want(renewed, branches[:20]...)
		w.push(ann, branches[20])
		w.want(renewed)
		w.settle()
		w.want(renewed)
		w.want(ann, branches...)
	}
}

func TestManyCredentialsUnderANameNeitherStopNorHideAnyInAnOutage(t *testing.T) {
	w, mine, others := newWorld(t, 3), numbered("mine", 10), numbered("stranger", 300)
	w.push(ann, mine...)
	for _, stranger := range others {
		w.push(refdb.Owner{Credential: stranger, Person: "ann"}, stranger)
	}
	w.settle()
	w.inEachOutage(func(cluster.ShardID) { w.want(ann, append(mine, others...)...) })
}

// stuck is a node's copy of the catalog that hears no more.
type stuck struct {
	*world
	state *cluster.State
}

func (s stuck) State() *cluster.State { return s.state }

func TestRowsMoveWithTheSlots(t *testing.T) {
	w, branches := newWorld(t, 1), numbered("b", 20)
	w.push(ann, branches...)
	if left := w.keys(refstore.KindNotice); len(left) > 0 {
		t.Errorf("one shard keeps %d notices", len(left))
	}
	for _, shards := range []int{2, 3, 7, 1} {
		w.reshard(shards)
		var behind []*refdb.DB
		for worked := true; worked; {
			behind = append(behind, refdb.New(w, cache.NewMemory(), stuck{w, w.State()}))
			var err error
			worked, err = w.builder().Step(t.Context())
			w.must(err)
			for i, db := range behind {
				_, _ = w.update(db, NewNotifier(db), ann, branches[i], false) // It may be fenced.
			}
			w.push(ann, branches[10+len(behind)])
			for _, db := range behind {
				w.wantShown(db, request(ann), branches...)
			}
			w.settle()
		}
		for _, shard := range w.shards() {
			w.must(Sweep(t.Context(), w.db, shard, w.State().Rows.Read))
		}
		if got, want := len(w.keys(refstore.KindRows)), min(shards-1, 1)*2; got != want {
			t.Errorf("%d shards keep %d records of rows", shards, got)
		}
		for _, shard := range w.shards()[1:] {
			if w.down.Store(shard, true); w.hasTwoPlaces("ann") {
				w.want(ann, branches...)
			}
			w.down.Clear()
		}
	}
}

func TestNoRowIsSettledInALayoutThatSomeWritersLack(t *testing.T) {
	w := newWorld(t, 1)
	unaware := refdb.New(w, cache.NewMemory(), stuck{w, w.State()})
	w.reshard(3)
	_, err := w.builder().Step(t.Context())
	w.must(err)
	w.push(ann, "x")
	w.settle()
	_, err = w.update(unaware, NewNotifier(unaware), bob, "x", true)
	w.must(err)
	w.build()
	w.want(ann)
}

// undo deletes a ref behind its owners' backs, as a recovery may.
func (w *world) undo(branch string) {
	e := w.Memory.Read(w.t.Context(), refstore.Query{Key: refKey(branch)})[0]
	_, err := w.Swap(w.t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: e.Key, Expect: e.Version, Delete: true}}})
	w.must(err)
}

func TestARecoveryVoidsTheRows(t *testing.T) {
	w := newWorld(t, 3)
	w.push(ann, "kept", "undone")
	w.push(bob, "bobs")
	w.settle()
	unaware := refdb.New(w, cache.NewMemory(), stuck{w, w.State()})
	w.change(func(s *cluster.State) { s.Rows.Void() })
	w.must(w.db.Enforce(t.Context(), w.State().Revision))
	w.undo("undone")
	w.undo("bobs")
	w.want(ann, "kept")
	w.wantShown(unaware, request(ann), "kept")
	w.build()
	if got := w.cost(func() { w.want(ann, "kept"); w.want(bob) }); got.Labelled > 0 {
		t.Error("the rows were not built again")
	}
}

func TestARestoredRepositoryGetsRows(t *testing.T) {
	w, branches := newWorld(t, 3), numbered("b", 10)
	for _, branch := range branches {
		r := refdb.Record{Kind: refdb.Live, Tip: object.ID{1}, Pusher: "laptop:ann", Ops: []refdb.Op{{}}, Line: new(line.Line)}
		_, err := w.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: refKey(branch), Put: r.Encode()}}})
		w.must(err)
	}
	w.change(func(s *cluster.State) { s.Rows.Unbuilt = []cluster.RepoID{testRepo} })
	w.want(ann, branches...)
	w.build()
	w.down.Store(w.shards()[0], true)
	w.want(ann, branches...)
}

func TestCheckFindsAWrongRow(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"a deleted ref": func(w *world) { w.undo("x") },
		"lost rows": func(w *world) {
			e := w.keys(refstore.KindRows)[0]
			_, err := w.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: e.Key, Expect: e.Version, Delete: true}}})
			w.must(err)
		},
		"a stale tip": func(w *world) {
			w.push(ann, "x")
			for _, e := range w.keys(refstore.KindNotice) {
				_, err := w.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: e.Key, Expect: e.Version, Delete: true}}})
				w.must(err)
			}
		},
	} {
		w := newWorld(t, 3)
		w.push(ann, "x")
		w.settle()
		spoil(w)
		if err := Check(t.Context(), w.db, testRepo); !errors.Is(err, ErrWrongRow) {
			t.Errorf("with %s, the check ended in %v", name, err)
		}
		w.must(w.tick())
		w.push(ann, "x")
		w.settle()
	}
}

// Each branch has one writer, which lists its caller's refs after each update. The caller is large now and then.
func TestNoTipIsStaleBesideWorkersOutagesAndMoves(t *testing.T) {
	set(t, &MaxRows, 4)
	w := newWorld(t, 3)
	var stopped atomic.Bool
	var background, writers sync.WaitGroup
	repeat := func(do func()) {
		background.Go(func() {
			for !stopped.Load() {
				do()
			}
		})
	}
	repeat(func() { _ = w.tick() })
	repeat(func() { _ = w.tick() })
	repeat(func() {
		_, _ = w.builder().Step(t.Context())
		if err := Check(t.Context(), w.db, testRepo); errors.Is(err, ErrWrongRow) {
			t.Error(err)
		}
	})
	var applied atomic.Int64
	for i, branch := range numbered("b", 6) {
		writers.Go(func() {
			n, tip := NewNotifier(w.db), object.ID{}
			for round := range 300 {
				if i == 0 && round%10 == 0 {
					if w.down.Clear(); round%30 == 0 {
						w.down.Store(cluster.ShardID(1+rand.N(3)), true)
					} else if round%70 == 0 {
						w.reshard(3 + rand.N(3))
					}
				}
				if next, err := w.update(w.db, n, ann, branch, !tip.IsZero() && rand.N(2) == 0); err == nil {
					tip = next
					applied.Add(1)
				}
				listing, err := Shown(t.Context(), w.db, request(ann))
				var shown object.ID
				if at := slices.IndexFunc(listing.Tips, func(tip refdb.Tip) bool { return tip.Ref == heads+branch }); at >= 0 {
					shown = listing.Tips[at].ID
				}
				if err == nil && shown != tip && !slices.Contains(listing.Unread, heads+branch) {
					t.Errorf("%s is at %v, and is shown at %v", branch, tip, shown)
				}
			}
			if i == 0 {
				w.down.Clear()
			}
		})
	}
	writers.Wait()
	stopped.Store(true)
	background.Wait()
	if w.build(); applied.Load() == 0 {
		t.Error("no update was applied")
	}
	w.settle()
}

func FuzzRows(f *testing.F) {
	f.Add(encodeRows([]row{{"refs/heads/a", object.ID{1}, object.ID{}, 7}, {"refs/tags/a", object.ID{31: 2}, object.ID{3}, 8}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		rows, err := decodeRows(value)
		if err != nil {
			return
		}
		if again, err := decodeRows(encodeRows(rows)); err != nil || !slices.Equal(again, rows) {
			t.Errorf("%v came back as %v (%v)", rows, again, err)
		}
	})
}

func TestANoticeIsRenewedInOneSwapAtEachHome(t *testing.T) {
	w := newWorld(t, 3)
	w.push(ann, "b")
	for range 300 { // The stamp outgrows a byte.
		w.Advance()
	}
	if got := w.cost(func() { w.push(ann, "b") }); got.Swaps != 3 {
		t.Errorf("the push costs %+v", got)
	}
	w.must(w.Raise(t.Context(), refstore.Fence{Rows: w.Epoch()}))
	w.must(w.work())
	if left := w.keys(refstore.KindNotice); len(left) != 2 {
		t.Errorf("%d notices outlast the old stamp", len(left))
	}
}

func TestThePusherOfManyRefsIsToldInOneSwapAtEachHome(t *testing.T) {
	w, branches := newWorld(t, 3), []string{"a", "b", "c"}
	notify := func(branches ...string) bool {
		return w.notifier.NotifyOfMany(t.Context(), testRepo, []string{heads + branches[0], heads + branches[1], heads + branches[2]}, ann)
	}
	if got := w.cost(func() { notify(branches...); w.push(ann, branches...) }); got.Swaps != 2+3 {
		t.Errorf("the push costs %+v", got)
	}
	if notices := w.keys(refstore.KindNotice); len(notices) != 2*3 {
		t.Errorf("there are %d notices", len(notices))
	}

	w.down.Store(w.shardOf(w.keys(refstore.KindNotice)[0].Key), true)
	if notify("x", "y", "z") {
		t.Error("one home passed for both")
	}
	before := len(w.keys(refstore.KindNotice))
	_, err := w.notifier.notifyAll(t.Context(), refKey("x"), []refstore.Label{labelOf(ann)}, 0)
	if added := len(w.keys(refstore.KindNotice)) - before; err != nil || added != 1 {
		t.Errorf("the spare was given %d notices: %v", added, err)
	}
}
