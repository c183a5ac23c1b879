package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// fsck runs on a node with nothing cached.
func (w *world) fsck() fsck.Report {
	cold := objectdb.NewStore(refdb.New(w.Refs, w.Cache, w.catalog), w.Packs, 1<<20)
	return fsck.New(cold, nil, w.catalog).Check(w.t.Context(), w.Repo, func(fsck.Report) {})
}

// lose deletes and marks some packs of a line, and returns what brings them back.
func (w *world) lose(name line.Name, packs ...line.Pack) (bringBack func()) {
	ctx, held := w.t.Context(), make([][]byte, len(packs))
	for i, k := range packs {
		check(packstore.ReadBack(ctx, w.Packs, k.Location, func(blocks [][]byte) { held[i] = append(held[i], slices.Concat(blocks...)...) }))
		check(w.Packs.Delete(ctx, slices.Collect(k.Parts)...))
		check(w.Store.RefDB.MarkLost(ctx, name, k))
	}
	return func() {
		for i, k := range packs {
			for part := range k.Parts {
				out := w.Packs.Create(ctx, part.Name)
				must(out.Write(held[i][:part.Size]))
				must(out.Commit())
				held[i] = held[i][part.Size:]
			}
		}
	}
}

func (w *world) mend(store Store) Mended {
	return must(w.job(store, w.Repo.Name).Mend(w.t.Context(), ""))
}

func TestEveryLostPackComesBackFromABackupOnTheLineThatHadIt(t *testing.T) {
	t.Parallel()
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	tips, log, lines := w.tips(), w.log("busy"), map[line.Name]bool{}
	for r, err := range w.Store.RefDB.Scan(t.Context(), w.Repo.ID) {
		if must(r, err).Line != nil && len(r.Line.Packs) > 0 {
			w.lose(r.Line.Name, r.Line.Packs...)
			lines[r.Line.Name] = true
		}
	}
	if done := w.mend(store); done.Unmet > 0 || done.Patches < len(lines) {
		t.Fatalf("of %d lines: %+v", len(lines), done)
	}
	for name := range lines {
		if l := must(w.Store.RefDB.Line(t.Context(), w.Repo.ID, name)).Line; l.FirstLost() != nil {
			t.Errorf("%s still has a gap", name.Ref)
		}
	}
	w.checked(w.Repo.Name).wantTips(tips)
	if got := w.log("busy"); !slices.Equal(got, log) {
		t.Errorf("the log has %d entries of %d", len(got), len(log))
	}
	if again := w.mend(store); again.Patches > 0 {
		t.Errorf("a repeat sent %+v", again)
	}
}

// The backup has slices of positions 1-4 and 5-8. The cluster has packs of 1-2, 3-6, 7 and 8.
func TestAGapIsFilledWhereverTheSlicesEnd(t *testing.T) {
	t.Parallel()
	for lost := 1; lost < 1<<4; lost++ {
		w, store := newWorld(t), folder(t.TempDir())
		for range 2 {
			w.grow("main", "main", 4)
			w.backup(store)
		}
		l := w.Record(full("main")).Line
		must(w.Store.Compact(t.Context(), l.Name, l.Packs[:2], w.Packs))
		for i, k := range must(w.Store.Compact(t.Context(), l.Name, l.Packs[2:6], w.Packs)).Line.Packs {
			if lost>>i&1 == 1 {
				w.lose(l.Name, k)
			}
		}
		if done, report := w.mend(store), w.fsck(); done.Unmet > 0 || !report.OK {
			t.Errorf("packs %04b: %+v, and then %+v", lost, done, report.Failures)
		}
	}
}

func TestAnOldBackupGivesBackItsPartOfAPackAndTheRestMayStillReturn(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 3)
	w.backup(store)
	saved := w.tip("main")
	w.grow("topic", "main", 1)
	w.grow("main", "main", 2)
	w.compact("main")
	tips, l := w.tips(), w.Record(full("main")).Line
	bringBack := w.lose(l.Name, l.Packs...)

	done := w.mend(store)
	want := fmt.Sprintf("lacks the commits at positions 4 to 5 of refs/heads/main; it has that history up to position 3, which is %s", saved)
	if len(done.Lacking) != 1 || !strings.HasSuffix(done.Lacking[0], want) {
		t.Errorf("got %q", done.Lacking)
	}
	if report := w.fsck(); len(report.Failures) != 1 || report.Failures[0].Ref != full("main") {
		t.Errorf("fsck says %+v", report.Failures)
	}
	if again := w.mend(store); again.Patches > 0 {
		t.Errorf("a repeat sent %+v", again)
	}

	bringBack()
	open := w.Store.NewReader(w.Repo).Open(w.Record(full("main")).Line)
	if _, err := open.Root(t.Context(), 5); !errors.Is(err, line.ErrLost) {
		t.Errorf("a pack that repeats positions was read: %v", err)
	}
	if report := w.fsck(); !report.OK {
		t.Fatalf("fsck says %+v", report.Failures)
	}
	w.compact("main")
	w.checked(w.Repo.Name).wantTips(tips)
}

func TestALineStaysShortThoughItsGapTakesManySlices(t *testing.T) {
	defer func(usual int64) { smallBytes = usual }(smallBytes)
	smallBytes = 0
	w, store := newWorld(t), folder(t.TempDir())
	for range line.MaxPacks + 2 {
		w.grow("main", "main", 1)
		w.backup(store)
	}
	w.compact("main")
	l := w.Record(full("main")).Line
	w.lose(l.Name, l.Packs...)
	w.mend(store)
	if packs := len(w.Record(full("main")).Line.Packs); packs > line.MaxPacks || !w.fsck().OK {
		t.Errorf("%d packs, and fsck says %+v", packs, w.fsck().Failures)
	}
}

func TestASliceOfAnotherHistoryIsRefused(t *testing.T) {
	t.Parallel()
	w, other, store := newWorld(t), newWorld(t), folder(t.TempDir())
	for range 2 {
		w.grow("main", "main", 1)
		other.grow("main", "main", 1)
		other.backup(store)
	}
	l := w.Record(full("main")).Line
	w.lose(l.Name, l.Packs[1])
	if done := w.mend(store); done.Patches > 0 || !done.Foreign || !strings.Contains(fmt.Sprint(done.Lacking), "of another repository") {
		t.Errorf("got %+v", done)
	}

	if _, err := w.mendAsOneLine(store); !transfer.IsRefusal(err) {
		t.Errorf("got %v", err)
	}
	if w.Record(full("main")).Line.FirstLost() == nil {
		t.Error("the gap was filled")
	}
}

// After a restore from snapshots of its disks, a cluster gives out again positions that a later backup has. Here that
// backup has a slice for each commit, and only the first is the cluster's.
func TestABackupOfAnUndoneFutureFillsNoGap(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ saved, lost, surviving int }{
		"AsLong":             {3, 3, 0},
		"Longer":             {4, 3, 0},
		"BeforeASoundPack":   {4, 3, 1},
		"EndingWithinTheGap": {2, 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, future, store := newWorld(t), newWorld(t), folder(t.TempDir())
			w.grow("main", "main", 1)
			future.client = w.client
			future.Push(full("main"), w.tip("main"), w.client.Pack(w.tip("main")))
			future.backup(store)
			for range c.saved - 1 {
				future.grow("main", "main", 1)
				future.backup(store)
			}
			w.grow("main", "main", c.lost+c.surviving-1)
			l := w.Record(full("main")).Line
			w.lose(l.Name, l.Packs[:c.lost]...)

			done, err := w.mendAsOneLine(store)
			if gap := w.Record(full("main")).Line.FirstLost(); len(gap) != c.lost {
				t.Errorf("the gap was filled, but for %d packs", len(gap))
			} else if !transfer.IsRefusal(err) && done.Unmet == 0 {
				t.Errorf("got %+v and %v", done, err)
			}
		})
	}
}

// mendAsOneLine mends the only loss from a backup's only shared line, as if the two had one id.
func (w *world) mendAsOneLine(store Store) (Mended, error) {
	ctx, job := w.t.Context(), w.job(store, w.Repo.Name)
	m := &mending{Job: job, from: must(openWhole(ctx, store, "")), subject: transfer.Description{Repo: w.Repo.ID}}
	p := &patch{}
	p.Loss = must(call(ctx, job, transfer.ListLosses, transfer.LossListing{Repo: w.Repo.ID, Kind: refstore.KindRef})).Losses[0]
	check(visit(entries[savedLine](ctx, m.from, partLines), func(l savedLine) { p.saved = l.Slices }))
	if !m.fit(p) {
		return m.done, nil
	}
	return m.done, m.sendPatches(ctx, []*patch{p})
}

func TestABranchIsMendedThoughItsTipHasMovedOnToABase(t *testing.T) {
	t.Parallel()
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.grow("topic", "main", 1)
	w.share("topic")
	w.grow("main", "topic", 1)
	w.Push(full("topic"), w.tip("main"), nil)
	w.backup(store)
	l := w.Record(full("topic")).Line
	w.lose(l.Name, l.Packs...)
	if done, report := w.mend(store), w.fsck(); done.Patches != 1 || !report.OK {
		t.Errorf("%+v, and then %+v", done, report.Failures)
	}
}

func TestARestoredRepositoryTakesTheEarlierBackupsForItsOwn(t *testing.T) {
	t.Parallel()
	w, earlier, later := newWorld(t), folder(t.TempDir()), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.backup(earlier)
	w.backup(later)
	if done := w.restore(later).mend(earlier); done.Foreign {
		t.Errorf("got %+v", done)
	}
}
