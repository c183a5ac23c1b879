package maintain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/store/refstore"
)

type idSet map[object.ID]bool

// point updates a ref to a commit that the cluster has.
func (w *world) point(ref string, tip object.ID) {
	w.t.Helper()
	w.Push(ref, tip, nil)
	w.tips[ref] = tip
}

// addEntries adds the objects of a pack, up to a position.
func (w *world) addEntries(ids idSet, at packstore.Location, last line.Position) {
	w.t.Helper()
	p, err := pack.Open(w.t.Context(), w.Packs, at)
	if err != nil {
		w.t.Fatal(err)
	}
	x, err := p.Stretch(w.t.Context(), 0, last)
	if err != nil {
		w.t.Fatal(err)
	}
	for e, err := range p.Entries(w.t.Context(), x) {
		if err != nil {
			w.t.Fatal(err)
		}
		ids[e.ID] = true
	}
}

// cloned returns what a clone of a ref is sent, which is all that its record needs.
func (w *world) cloned(ref string) idSet {
	w.t.Helper()
	scope, err := w.Store.NewReader(w.Repo).Open(w.Record(ref).Line).Closure(w.t.Context())
	if err != nil {
		w.t.Fatal(err)
	}
	ids := idSet{}
	for i, span := range scope {
		if i > 0 && !span.Line.Shared() {
			w.t.Fatalf("the base of %s on %s has no rank", ref, span.Line.Ref)
		}
		for _, k := range span.Line.Packs {
			if k.After < span.Last {
				w.addEntries(ids, k.Location, span.Last)
			}
		}
	}
	return ids
}

// stored returns the objects of every line, leaving out the packs that only wait to be deleted.
func (w *world) stored() idSet {
	ids := idSet{}
	for _, r := range w.records() {
		if r.Exists() || r.Kind == refdb.FormerLine {
			for _, at := range r.Locations() {
				w.addEntries(ids, at, math.MaxUint32)
			}
		}
	}
	delete(ids, object.ID{}) // That entry of a snapshot's layer is its graph, and no object.
	return ids
}

func (w *world) reachable() idSet {
	ids := idSet{}
	for _, tip := range w.tips {
		for _, id := range w.client.Reachable(tip) {
			ids[id] = true
		}
	}
	return ids
}

// expectOnlyReachableStored fails unless lines hold exactly what refs reach.
func (w *world) expectOnlyReachableStored() {
	w.t.Helper()
	w.expectSound()
	reachable := w.reachable()
	for id := range w.stored() {
		if !reachable[id] {
			w.t.Fatalf("%s %s is still stored", w.client.Object(id).Type, id)
		}
	}
}

// leak tries each way of getting at an object, and names the first that works.
func (w *world) leak(id object.ID) string {
	request := fetch.Request{Repo: w.Repo, Args: &protocol.FetchRequest{Wants: []object.ID{id}, Done: true}}
	if _, err := fetch.New(w.Store, fetch.Config{}).ServeV2(w.t.Context(), io.Discard, request); err == nil {
		return "a fetch by id"
	}
	if w.Try("refs/tags/leak", id, nil) == nil {
		return "a ref that points at it"
	}
	if o := w.client.Object(id); o.Type == object.TypeBlob {
		longer := append(bytes.Clone(o.Data), '!')
		if delta := packfile.Diff(o.Data, longer); delta != nil {
			var thin bytes.Buffer
			out := packfile.NewWriter(object.SHA1, &thin, 1)
			out.Write(packfile.AppendDelta(nil, id, delta))
			out.Close()
			if w.Try("refs/tags/leak", w.client.Add(object.TypeBlob, longer), thin.Bytes()) == nil {
				return "a thin delta"
			}
		}
	}
	return ""
}

func (w *world) expectNoLeak(ids ...object.ID) {
	w.t.Helper()
	for _, id := range ids {
		if way := w.leak(id); way != "" {
			w.t.Fatalf("%s gave out %s %s", way, w.client.Object(id).Type, id)
		}
	}
}

// commitSecret pushes a commit with a file that no other has, and returns both.
func (w *world) commitSecret(ref string, parent object.ID) (commit, blob object.ID) {
	secret := pushtest.Text(fmt.Sprint("a secret after ", parent))
	commit = w.client.Commit(pushtest.Files{"secret": secret}, parent)
	w.Push(ref, commit, w.client.Pack(commit, parent))
	w.tips[ref] = commit
	return commit, w.client.Add(object.TypeBlob, []byte(secret))
}

func TestWhatIsForcedOffTrunkGoesInTwoGracePeriodsForTheCostOfOnePack(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(trunk, 2)
		old := w.Record(trunk).Line.Packs
		kept := w.grow(trunk, 1)
		first, firstBlob := w.commitSecret(trunk, kept)
		if _, err := w.Store.Compact(t.Context(), w.Record(trunk).Line.Name, w.Record(trunk).Line.Packs[3:], w.Packs); err != nil {
			t.Fatal(err)
		}
		second, secondBlob := w.commitSecret(trunk, first)
		last := w.Record(trunk).Line.Packs[4]
		w.startWorker(&process{})
		w.point(trunk, kept)

		time.Sleep(grace - time.Millisecond)
		w.point(trunk, second) // as a restore does
		w.point(trunk, kept)
		time.Sleep(2 * grace)
		w.expectNoLeak(first, firstBlob, second, secondBlob)
		w.expectOnlyReachableStored()
		if _, err := w.Packs.ReadBlocks(t.Context(), last.Location, 0, 1); err == nil {
			t.Error("a pack beyond the cut is still stored")
		}
		if indexed := w.LinesWith(second); indexed > 0 {
			t.Errorf("%d entries lead to what was cut", indexed)
		}

		time.Sleep(ages)
		w.expectClean()
		for _, k := range old {
			if _, err := w.Packs.ReadBlocks(t.Context(), k.Location, 0, 1); err != nil {
				t.Errorf("a pack before the cut was rewritten: %v", err)
			}
		}
	})
}

// loseUntilMended loses a pack of a ref's line, and returns a function that salvages topic from a clone of some tips.
func (w *world) loseUntilMended(ref string, index int) (mendFrom func(tips ...object.ID)) {
	l := w.Record(ref).Line
	w.Packs.Delete(w.t.Context(), l.Packs[index].Location)
	fsck.New(w.Gateway(w.Refs, w.Packs).Store, nil, w).Check(w.t.Context(), w.Repo, func(fsck.Report) {})
	return func(tips ...object.ID) {
		w.t.Helper()
		clone := bytes.NewReader(w.client.PackOf(w.client.Reachable(tips...)...))
		name := w.Record("refs/heads/topic").Line.Name
		if err := mend.New(w.Gateway(w.Refs, w.Packs).Store, w.t.TempDir()).Salvage(w.t.Context(), w.Repo, name, clone); err != nil {
			w.t.Fatal(err)
		}
	}
}

func TestDroppedHistoryIsHiddenThoughTheCutFallsInALostPack(t *testing.T) {
	for _, surplus := range []bool{false, true} {
		inWorld(t, func(t *testing.T, w *world) {
			side := w.client.Commit(pushtest.Files{"side": pushtest.Text("work")}, w.root)
			merge := w.client.Commit(nil, side)
			if surplus {
				merge = w.client.Commit(nil, w.client.Commit(pushtest.Files{"dropped": "too"}, w.root), side)
			}
			w.Push(trunk, merge, w.client.Pack(merge, w.root))
			w.commit("refs/heads/topic", side)
			secret, blob := w.commitSecret(trunk, merge)
			mendFrom := w.loseUntilMended(trunk, 1)
			w.point(trunk, w.root)
			w.startWorker(&process{})
			time.Sleep(2 * grace)
			w.expectNoLeak(secret, blob)

			time.Sleep(ages)
			mendFrom(side)
			time.Sleep(ages)
			w.expectOnlyReachableStored()
		})
	}
}

func TestALostPackKeepsNoDroppedBaseWithinReach(t *testing.T) {
	const leaked, develop = "refs/heads/leaked", "refs/heads/develop"
	inWorld(t, func(t *testing.T, w *world) {
		share := func(ref string) {
			if _, err := w.Store.RefDB.Share(t.Context(), w.Repo.ID, w.Record(ref).Line.Name); err != nil {
				t.Fatal(err)
			}
		}
		secret, blob := w.commitSecret(leaked, w.root)
		share(leaked)
		side := w.client.Commit(pushtest.Files{"side": pushtest.Text("work")}, w.root)
		merge := w.client.Commit(nil, w.client.Commit(pushtest.Files{"dropped": "too"}, w.root), side)
		w.Push(develop, merge, w.client.Pack(merge, w.root))
		tip := w.client.Commit(nil, merge, secret)
		w.Push(develop, tip, w.client.Pack(tip, merge, secret))
		share(develop)
		w.commit("refs/heads/topic", side)
		mendFrom := w.loseUntilMended(develop, 0)
		for _, ref := range []string{leaked, develop} {
			w.Push(ref, object.ID{}, nil)
			delete(w.tips, ref)
		}
		w.startWorker(&process{})
		time.Sleep(2 * grace)
		w.expectNoLeak(secret, blob)

		time.Sleep(ages)
		mendFrom(side)
		time.Sleep(ages)
		w.expectOnlyReachableStored()
	})
}

// mergeSideBranch leaves trunk with a secret, then a side commit that does not have it, then their merge.
func (w *world) mergeSideBranch() (side, dropped, droppedBlob object.ID) {
	dropped, droppedBlob = w.commitSecret(trunk, w.root)
	side = w.client.Commit(pushtest.Files{"side": pushtest.Text("work")}, w.root)
	merge := w.client.Commit(nil, dropped, side)
	w.Push(trunk, merge, w.client.Pack(merge, dropped))
	return side, dropped, droppedBlob
}

func TestTrunkForcedToASideBranchDropsTheRestAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		side, dropped, blob := w.mergeSideBranch()
		w.point(trunk, side)
		if sent := w.cloned(trunk); sent[dropped] || sent[blob] {
			t.Error("a clone is sent what was dropped")
		}
		w.expectSound()
	})
}

func TestRefsThatAreStrandedOnASideBranchCopyItOnceAndLetTheRestGo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const refs, sideCommits = 20, 300
		w.Repo.LogRetention = time.Hour
		dropped, blob := w.commitSecret(trunk, w.root)
		side := w.root
		for i := range sideCommits {
			side = w.client.Commit(pushtest.Files{"side": fmt.Sprint(i)}, side)
		}
		merge := w.client.Commit(nil, dropped, side)
		w.Push(trunk, merge, w.client.Pack(merge, dropped))
		for i := range refs {
			w.point(fmt.Sprint("refs/tags/", i), side)
		}
		before := w.Record("refs/tags/0")
		if before.Line.Len() > 0 {
			t.Error("a tag copied what trunk has")
		}
		w.startWorker(&process{})
		time.Sleep(time.Second)
		w.point(trunk, w.root)

		time.Sleep(2 * grace)
		w.expectNoLeak(dropped, blob, merge)
		w.expectOnlyReachableStored()
		var positions line.Position
		for i := range refs {
			l := w.Record(fmt.Sprint("refs/tags/", i)).Line
			positions += l.Len()
			if l.Len() > 0 && !l.Shared() {
				t.Error("blobs that a partial clone did without are now on a private line")
			}
		}
		if positions > rebuilders*sideCommits {
			t.Errorf("the tags hold %d positions", positions)
		}
		if after := w.Record("refs/tags/0"); !after.Time.Equal(before.Time) || after.Pusher != before.Pusher {
			t.Errorf("a rebuild passed for an update: %+v", after)
		}
		if log, err := reflog.Read(t.Context(), w.Store, w.Repo, "refs/tags/0", time.Now(), 10); len(log) != 1 {
			t.Errorf("after a rebuild the log is %+v, %v", log, err)
		}
	})
}

func TestAStrandedBranchThatIsNeverIdleLetsTheRestGo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const busy = "refs/heads/busy"
		side, dropped, blob := w.mergeSideBranch()
		w.commit(busy, side)
		w.startWorker(&process{commitTakes: grace / 12})
		w.point(trunk, w.root)
		for range 2 * 24 {
			w.grow(busy, 1)
			time.Sleep(grace / 24)
		}
		w.expectNoLeak(dropped, blob)
		w.expectSound()
		if w.Record(busy).Retiring {
			t.Error("every push to the branch would rebuild it")
		}
		time.Sleep(ages)
		w.expectOnlyReachableStored()
		w.expectClean()
	})
}

func TestADeletedStackGoesInTwoGracePeriods(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		tip := w.root
		for i := range 28 {
			tip = w.commit(fmt.Sprint("refs/heads/stack", i), tip)
			w.share(fmt.Sprint("refs/heads/stack", i))
		}
		w.startWorker(&process{})
		time.Sleep(ages)
		for i := range 28 {
			w.remove(fmt.Sprint("refs/heads/stack", i))
		}
		time.Sleep(2 * grace)
		w.expectSound()
		w.expectClean()
	})
}

// slowRemovals stands for a line that has very many packs to remove.
type slowRemovals struct{ packstore.Store }

func (s slowRemovals) Delete(ctx context.Context, packs ...packstore.Location) error {
	time.Sleep(4 * grace)
	return s.Store.Delete(ctx, packs...)
}

func TestHidingOneLineDoesNotWaitForTheReclaimingOfAnother(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const long, secret = "refs/heads/long", "refs/heads/secret"
		for _, ref := range []string{long, secret} {
			w.grow(ref, 3)
			w.share(ref)
		}
		w.startWorkerWith(&process{}, slowRemovals{w.Packs})
		time.Sleep(ages)
		w.remove(long)
		time.Sleep(2 * grace)
		w.remove(secret)
		time.Sleep(2 * grace)
		for pin := range w.Store.RefDB.Pins(t.Context(), w.Repo.ID, secret) {
			if pin.Line != nil && pin.Line.Visible() > 0 {
				t.Error("the second line is still in sight after two grace periods")
			}
		}
		time.Sleep(ages + 16*grace)
	})
}

// A push that borrows just as a line is marked is not stopped by the watermarks, which rise later.
func TestWhatIsBorrowedAsItIsHiddenIsKeptAndShownAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const release, fix = "refs/heads/release", "refs/heads/fix"
		tip := w.grow(release, 3)
		w.share(release)
		w.remove(release)
		time.Sleep(grace)

		var pin *refdb.Record
		for pin = range w.Store.RefDB.Pins(t.Context(), w.Repo.ID, release) {
		}
		slow := w.Gateway(w.Refs, w.Packs)
		slow.Store.RefDB.Line(t.Context(), w.Repo.ID, pin.Line.Name)
		if _, err := w.Store.RefDB.Hide(t.Context(), pin, nil, grace); err != nil {
			t.Fatal(err)
		}
		borrowing, _ := line.New(fix).Borrow(pin.Line, pin.Line.Needs(), pin.Line.Covers())
		update := refdb.Update{From: w.Record(fix), Tip: tip, Line: borrowing}
		if _, err := w.Store.RefDB.Update(t.Context(), update); !errors.Is(err, refdb.ErrOutdated) {
			t.Fatalf("a writer that has seen the mark got %v", err)
		}
		if _, err := slow.Store.RefDB.Update(t.Context(), update); err != nil {
			t.Fatal(err)
		}
		w.tips[fix] = tip
		w.expectSound()
		w.commit(fix, tip)

		w.startWorker(&process{})
		time.Sleep(ages)
		w.expectOnlyReachableStored()
		if w.leak(tip) != "a fetch by id" {
			t.Error("a commit that a ref reaches stayed hidden")
		}
	})
}

// usualGrace is a catalog whose grace period is so long that a round of retirement rests for far more than a tick.
type usualGrace struct{ cluster.Catalog }

func (c usualGrace) State() *cluster.State {
	state := c.Catalog.State()
	state.Grace = time.Hour
	return state
}

func TestMoreSharedLinesThanOneRoundTakesOnAreHiddenInTwoGracePeriods(t *testing.T) {
	const branches = 40
	defer func(usual int) { maxFindings = usual }(maxFindings)
	maxFindings = branches / 10
	inWorld(t, func(t *testing.T, w *world) {
		tips := map[string]object.ID{}
		for i := range branches {
			ref := fmt.Sprint("refs/heads/topic-", i)
			tips[ref] = w.grow(ref, 1)
			w.share(ref)
		}
		for ref := range tips {
			w.remove(ref)
		}
		retiring := retirement{Worker: New(Config{Catalog: usualGrace{w}, Refs: w.Refs, ObjectDB: w.Store})}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		retiring.run(ctx)
		for ref, tip := range tips {
			if err := w.fetch(t.Context(), io.Discard, protocol.FetchRequest{Wants: []object.ID{tip}}); err == nil {
				t.Errorf("after two grace periods, a fetch is given %s", ref)
			}
		}
	})
}

// shortenedGrace is a catalog whose grace period is an hour until some time, and then that of the other tests.
type shortenedGrace struct {
	cluster.Catalog
	at time.Time
}

func (c shortenedGrace) State() *cluster.State {
	if time.Now().Before(c.at) {
		return usualGrace{c.Catalog}.State()
	}
	return c.Catalog.State()
}

func TestHistoryIsHiddenInTwoGracePeriodsThoughTheLastRoundBeganUnderALongerOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const ref = "refs/heads/secret"
		tip := w.grow(ref, 1)
		w.share(ref)
		catalog := shortenedGrace{w, time.Now().Add(time.Minute)}
		retiring := retirement{Worker: New(Config{Catalog: catalog, Refs: w.Refs, ObjectDB: w.Store})}
		ctx, cancel := context.WithDeadline(t.Context(), catalog.at.Add(2*grace))
		defer cancel()
		time.AfterFunc(time.Until(catalog.at), func() { w.remove(ref) })
		retiring.run(ctx)
		if err := w.fetch(t.Context(), io.Discard, protocol.FetchRequest{Wants: []object.ID{tip}}); err == nil {
			t.Error("after two grace periods, a fetch is given the deleted branch")
		}
	})
}

// A restore keeps the ids of lines, so two repositories may each have a line of one id.
func TestABorrowerInAnotherRepositoryKeepsNoDroppedHistory(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const lender, borrower = "refs/heads/lender", "refs/heads/borrower"
		w.grow(lender, 2)
		w.share(lender)
		w.commit(borrower, w.tips[lender])
		name := w.Record(lender).Line.Name
		if _, borrows := w.Record(borrower).Line.Base(name.ID); !borrows {
			t.Fatal("nothing is borrowed")
		}
		for _, ref := range []string{borrower, lender} {
			w.CopyRecord(ref, 0)
			w.remove(ref)
		}
		ctx, cancel := context.WithTimeout(t.Context(), ages)
		defer cancel()
		(&retirement{Worker: New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store})}).run(ctx)
		if r, err := w.Store.RefDB.Line(t.Context(), w.Repo.ID, name); err != nil || r.Line.Visible() > 0 {
			t.Errorf("the dropped line is not hidden: %+v (%v)", r, err)
		}
		if r, err := w.Store.RefDB.Line(t.Context(), 0, name); err != nil || r.Line.Visible() != 2 {
			t.Errorf("the other repository's line became %+v (%v)", r, err)
		}
	})
}

// fullNodes refuse every new pack.
type fullNodes struct{ packstore.Store }

func (s fullNodes) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return refusedPack{s.Store.Create(ctx, name)}
}

type refusedPack struct{ packstore.Writer }

func (refusedPack) Commit() (packstore.Location, error) {
	return packstore.Location{}, packstore.ErrFull
}

func TestFullDisksFreeWhatWasCutFromAPackWithoutWritingAnother(t *testing.T) {
	const lower, upper = "refs/heads/lower", "refs/heads/upper"
	synctest.Test(t, func(t *testing.T) {
		w, ctx := emptyWorld(t), t.Context()
		w.Cluster = w.Gateway(w.Refs, packsOnNode{w.Packs})
		w.root = w.commit(trunk)
		kept := w.client.Commit(pushtest.Files{"kept": string(storetest.Random(100_000))}, w.root)
		dropped := w.client.Commit(pushtest.Files{"huge": string(storetest.Random(int(3 * packstore.MinExtentBytes)))}, kept)
		w.Push(lower, dropped, w.client.Pack(dropped, w.root))
		w.tips[lower] = dropped
		w.share(lower)
		w.commit(upper, kept)
		name := w.Record(lower).Line.Name
		w.remove(lower)
		full := New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Gateway(w.Refs, fullNodes{w.Packs}).Store, Disks: noDisks{packs: w.Packs}})
		u, _ := (&retirement{Worker: full}).scan(ctx)
		r, _ := w.Store.RefDB.Line(ctx, w.Repo.ID, name)
		r, err := full.hide(ctx, r, u.lines[w.Repo.ID])
		if err != nil || full.cut(ctx, r) != nil {
			t.Fatalf("the line was not cut: %v", err)
		}
		w.Refs.Raise(ctx, refstore.Fence{Packs: w.Refs.Advance()})
		before := len(w.Packs.Names())
		full.tend(ctx, full.large, lineKey{w.Repo.ID, name})
		pins := slices.DeleteFunc(w.records(), func(r *refdb.Record) bool { return r.Kind != refdb.ReplacedPacks })
		full.reclaim(ctx, grace, groupBySlot(pins))
		full.sweep(ctx)
		if freed := before - len(w.Packs.Names()); freed < 2 {
			t.Errorf("%d extents were freed", freed)
		}
		w.Gateway(w.Refs, w.Packs).Check(w.client, upper)
		roomy := New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store})
		roomy.tend(ctx, roomy.large, lineKey{w.Repo.ID, name})
		if r, err := w.Store.RefDB.Line(ctx, w.Repo.ID, name); err != nil || r.Line.Hidden > 0 {
			t.Errorf("with room, the pack was not trimmed: %v", err)
		}
		w.Gateway(w.Refs, w.Packs).Check(w.client, upper)
	})
}

func TestAStrandedRefOfOneRepositoryHasNoRefOfARestoreRebuilt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		side, _, _ := w.mergeSideBranch()
		w.commit("refs/heads/topic", side)
		retiring := &retirement{Worker: w.hide(cluster.Restoring)}
		u, err := retiring.scan(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		other := newLineUses(grace)
		other.carried.extend(line.NewID(), 1)
		u.lines[w.Repo.ID+1] = other
		if err := retiring.rebuildStranded(t.Context(), u); err != nil || len(retiring.rebuilding.waiting) > 0 {
			t.Errorf("%d refs are to be rebuilt (%v)", len(retiring.rebuilding.waiting), err)
		}
	})
}
