package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestARestoreHasEveryRefAndLog(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	w.remove("hotfix")
	w.backup(store)
	restored := w.restore(store)
	restored.wantTips(w.tips())
	for _, branch := range []string{"main", "gone", "busy", "hotfix"} {
		if got, want := restored.log(branch), w.log(branch); len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("the log of %s has %d entries, and should be the original's %d", branch, len(got), len(want))
		}
	}
	if _, clash := errors.AsType[*refdb.ClashError](second(restored.Store.RefDB.Update(t.Context(), refdb.Update{
		From: restored.Record(full("stacked/on")), Tip: w.tip("main"), Line: restored.Record(full("pointer")).Line,
	}))); !clash {
		t.Error("a directory of restored refs can be given a ref's name")
	}
}

func second[T any](_ T, err error) error { return err }

// A new field of a ref's record must go into transfer.Ref, or be named here as one that a restore does without.
func TestARestoreKeepsEveryFieldOfARecord(t *testing.T) {
	remade := []string{"Key", "Version", "Seen", "Kind", "Line", "Ops"}
	needless := []string{"Retiring", "Discarded", "ByRestore", "Packs", "Successor", "Born", "Landed", "Body", "Notices", "Noticed", "Options"}
	for field := range reflect.TypeFor[refdb.Record]().Fields() {
		_, saved := reflect.TypeFor[transfer.Ref]().FieldByName(field.Name)
		if !saved && !slices.Contains(slices.Concat(remade, needless), field.Name) {
			t.Errorf("backups lack the field %s", field.Name)
		}
	}
}

func TestARepeatCopiesOnlyWhatIsNewThoughPacksWereMerged(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	idle := w.backup(store) // Entries of the log that are in no pack yet have no name to be known by.
	w.grow("main", "main", 1)
	added := w.Record(full("main")).Line.Packs[7].Size
	w.compact("main")
	w.compact("busy")
	if copied := w.backup(store); copied != idle+added || idle > 4<<10 {
		t.Errorf("a repeat copied %d bytes, and then %d for a push of %d", idle, copied, added)
	}
	w.restore(store).wantTips(w.tips())
}

func TestABackupOutlastsMergesAndTheGracePeriod(t *testing.T) {
	for _, step := range []string{transfer.ReadLines.Name, transfer.ReadSlices} {
		for n := range 2 {
			w, store := sample(t), folder(t.TempDir())
			before := w.tips()
			w.at(step, n, func() error {
				w.grow("main", "main", 1)
				w.compact("main")
				w.grow("busy", "main", 1)
				w.remove("hotfix")
				w.reclaim()
				return nil
			})
			w.backup(store)
			want := w.tips()
			want[full("main")] = before[full("main")]
			restored := w.restore(store)
			restored.wantTips(want)
			restored.grow("main", "main", 1) // Its saved line is longer than its tip reaches.
			w.checked(restored.Repo.Name)
		}
	}
}

func TestALineThatIsSharedDuringABackupIsRestoredOnce(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("a", "a", 2)
	w.grow("b", "b", 1)
	w.at(transfer.ReadSlices, 0, func() error {
		w.share("a")
		w.grow("b", "a", 1)
		w.reclaim()
		return nil
	})
	w.backup(store)
	restored := w.restore(store)
	restored.wantTips(w.tips())
	restored.remove("a")
	w.checked(restored.Repo.Name)
}

func TestARestoredLogEndsAtTheRestoredTip(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	var want int
	w.before = func(step string, n int) error {
		if step == transfer.ReadRefs.Name && n < 2 { // before the ref is read, and after
			want = len(w.log("busy"))
			w.grow("busy", "busy", 40)
			w.reclaim()
		}
		return nil
	}
	w.backup(store)
	restored := w.restore(store)
	if log := restored.log("busy"); len(log) != want || log[0].New != restored.tip("busy") {
		t.Errorf("the log has %d entries, up to %s, and should have %d, up to %s", len(log), log[0].New, want, restored.tip("busy"))
	}
}

func TestARefAndItsDirectoryAreNotBothSaved(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("x", "x", 1)
	x, want := w.Record(full("x")), w.tips()
	w.remove("x")
	w.grow("x/y", "x/y", 1)
	// This is what a listing sees that reads the shard of x before the deletion, and that of x/y after the creation.
	must(w.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: x.Key, Put: x.Encode()}}}))
	w.backup(store)
	w.restore(store).wantTips(want)
}

func TestAnInterruptedBackupResumesAndIsAsNewAsItsLastStart(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	all := w.backup(folder(t.TempDir()))
	var copied int64
	for _, step := range []string{transfer.ReadSlices, transfer.ReadRefs.Name} {
		w.at(step, 1, func() error { return errCut })
		job := w.job(store, "demo")
		if _, err := job.Backup(t.Context()); !errors.Is(err, errCut) || job.Copied.Load() == 0 {
			t.Fatalf("after %d bytes: %v", job.Copied.Load(), err)
		}
		copied += job.Copied.Load()
	}
	if _, err := w.job(store, "early").Restore(t.Context(), ""); !errors.Is(err, errNone) {
		t.Fatalf("restoring an unfinished backup: %v", err)
	}
	w.Push(full("pointer"), w.tip("main"), w.client.PackOf())
	if copied += w.backup(store); copied != all {
		t.Errorf("three runs copied %d bytes, and one copies %d", copied, all)
	}
	w.restore(store).wantTips(w.tips())
}

func TestARestoredRepositoryCarriesOnItsBackups(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	all := w.backup(store)
	for range 4 {
		fork := w.restore(store)
		for _, branch := range []string{"main", "hotfix"} {
			w.grow(branch, branch, 1)
			fork.grow(branch, branch, 1)
			if fork.Record(full(branch)).Line.ID == w.Record(full(branch)).Line.ID {
				t.Errorf("one position of %s names two commits", branch)
			}
		}
		if copied := fork.backup(store); copied > all/4 {
			t.Errorf("a backup of %s copied %d bytes of %d", fork.Repo.Name, copied, all)
		}
		fork.restore(store).wantTips(fork.tips())
		w = fork
	}
}

func TestAStoreHoldsTheBackupsOfOneRepository(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	wantRefused := func(what string, other *world) {
		t.Helper()
		if _, err := other.job(store, other.Repo.Name).Backup(t.Context()); err == nil || !strings.Contains(err.Error(), "another repository") {
			t.Errorf("backing up %s: %v", what, err)
		}
	}
	namesake := newWorld(t)
	namesake.at("read-refs", 0, func() error {
		wantRefused("a repository beside a namesake's first backup", w)
		check(store.Delete(t.Context(), slices.Collect(maps.Keys(must(store.List(t.Context(), partialDir))))...))
		w.backup(store)
		return nil
	})
	wantRefused("a namesake that found the store empty", namesake)
	wantRefused("a namesake in another cluster", newWorld(t))

	stale := w.restore(store)
	w.grow("main", "main", 1)
	w.backup(store)
	wantRefused("a copy that lacks the latest backup", stale)
	w.restore(store).wantTips(w.tips())

	must(w.catalog.CreateRepo(t.Context(), cluster.NewRepo("unrelated")))
	wantRefused("an unrelated repository", w.checked("unrelated"))
	ids := must(listManifests(t.Context(), store, backupsDir))
	check(store.Put(t.Context(), manifestPath(backupsDir, ids[len(ids)-1]), []byte("damaged")))
	wantRefused("a namesake, after damage to the latest backup", newWorld(t))
	w.backup(store)
}

// putBack returns a world and its backup, which has another commit at the second position of topic.
func putBack(t *testing.T) (*world, Store) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("topic", "topic", 1)
	old := w.Record(full("topic"))
	w.grow("topic", "topic", 1)
	w.backup(store)
	step := refstore.Step{Key: old.Key, Expect: w.Record(full("topic")).Version, Put: old.Encode()}
	must(w.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{step}}))
	w.forgetBackups()
	w.grow("topic", "topic", 1)
	return w, store
}

func TestARepeatNoticesThatEveryDiskWasPutBack(t *testing.T) {
	w, store := putBack(t)
	w.backup(store)
	w.restore(store).wantTips(w.tips())
}

func TestABackupOfAnUndoneFutureStandsInForNoLostPack(t *testing.T) {
	w, store := putBack(t)
	l := w.Record(full("topic")).Line
	check(w.Store.RefDB.MarkLost(t.Context(), l.Name, l.Packs[1]))
	for range 2 {
		w.backupWithout(store, "topic")
	}
}

func TestABranchWithALostPackIsLeftOutUnlessThatWasSavedBefore(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	l := w.Record(full("hotfix")).Line
	check(w.Store.RefDB.MarkLost(t.Context(), l.Name, l.Packs[0]))
	check(w.Packs.Delete(t.Context(), l.Packs[0].Location))
	w.backupWithout(folder(t.TempDir()), "hotfix")
	w.backup(store)
	w.restore(store).wantTips(w.tips())
}

func TestARepeatDoesWithoutAnyFileThatHasGone(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	for _, name := range slices.Sorted(maps.Keys(must(store.List(t.Context(), dataDir)))) {
		lacking := folder(t.TempDir())
		check(os.CopyFS(string(lacking), os.DirFS(string(store))))
		check(lacking.Delete(t.Context(), name))
		w.backup(lacking)
		w.restore(lacking)
		if !strings.Contains(strings.Join(w.warnings, " "), name) {
			t.Errorf("nothing was said of %s", name)
		}
	}
}

func TestLargeFilesAreCopiedInOrder(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.backup(store)
	content := make([]byte, 3<<20)
	rand.Read(content)
	tip := w.client.Commit(pushtest.Files{"large": string(content)}, w.tip("main"))
	w.Push(full("main"), tip, w.client.Pack(tip, w.tip("main")))
	w.compact("main")
	w.backup(store)
	w.restore(store).wantTips(w.tips())
}

func TestALineSavedInManySlicesIsRestoredInFewPacks(t *testing.T) {
	defer func(usual int64) { smallBytes = usual }(smallBytes)
	for small, most := range map[int64]int{1 << 20: maxSmallSlices, 0: line.MaxPacks} {
		smallBytes = small
		w, store := newWorld(t), folder(t.TempDir())
		for range most + 1 {
			w.grow("main", "main", 1)
			w.backup(store)
		}
		restored := w.restore(store)
		restored.wantTips(w.tips())
		if pin := must(w.Store.RefDB.Line(t.Context(), restored.Repo.ID, w.Record(full("main")).Line.Name)); len(pin.Line.Packs) > most {
			t.Errorf("the line has %d packs, and may have %d", len(pin.Line.Packs), most)
		}
	}
}

// farPacks takes a second over each read.
type farPacks struct{ packstore.Store }

func (s farPacks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	time.Sleep(time.Second)
	return s.Store.ReadBlocks(ctx, at, first, count)
}

// unhooked is a world whose steps may overlap.
type unhooked struct{ transfer.Service }

func (u *unhooked) Open(ctx context.Context, _, path string, in any) (io.ReadCloser, error) {
	var answer bytes.Buffer
	return io.NopCloser(&answer), u.Serve(ctx, strings.TrimPrefix(path, "/backup/"), in.(io.Reader), &answer)
}

func TestLinesOfSomeMegabytesAreReadSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		trips := func(lines int) time.Duration {
			for range lines {
				tip := w.client.Commit(pushtest.Files{"large": string(storetest.Random(1100 << 10))})
				w.Push(full(newName("")), tip, w.client.Pack(tip))
			}
			job, began := w.job(folder(t.TempDir()), "demo"), time.Now()
			far := objectdb.NewStore(w.Store.RefDB, farPacks{w.Packs}, 1<<20)
			job.Cluster = &unhooked{transfer.Service{Store: far, Catalog: w.catalog}}
			must(job.Backup(t.Context()))
			return time.Since(began) / time.Second
		}
		if one, eight := trips(1), trips(7); eight > 3*one {
			t.Errorf("one line took %d trips, and eight took %d", one, eight)
		}
	})
}

// smallWrites counts the packs that may take the last room of a disk.
type smallWrites struct {
	packstore.Store
	count atomic.Int64
}

func (s *smallWrites) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	if !packstore.IsRestore(ctx) {
		s.count.Add(1)
	}
	return s.Store.Create(ctx, name)
}

func TestARestoreIsOneLargeWrite(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	job, packs := w.job(store, "copy"), &smallWrites{Store: w.Packs}
	job.Cluster = &unhooked{transfer.Service{Store: objectdb.NewStore(w.Store.RefDB, packs, 1<<20), Catalog: w.catalog}}
	if restored := must(job.Restore(t.Context(), "")); restored.Bytes == 0 || packs.count.Load() > 0 {
		t.Errorf("a restore of %d bytes made %d small writes", restored.Bytes, packs.count.Load())
	}
}

func TestARepeatKnowsItsTotalsBeforeItHasMeasured(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	first := must(w.job(store, "demo").Backup(t.Context()))
	w.at(transfer.Measure.Name, 0, func() error { return errCut })
	job := w.job(store, "demo")
	must(job.Backup(t.Context()))
	if refs, bytes := job.TotalRefs.Load(), job.TotalBytes.Load(); refs != first.Refs || bytes != first.Bytes {
		t.Errorf("it expected %d refs and %d bytes, after a backup of %d and %d", refs, bytes, first.Refs, first.Bytes)
	}
}

// lateAnswers answers for a directory's marker while the first renewal of a lease awaits its own answer.
type lateAnswers struct{ *refstore.Memory }

func (s lateAnswers) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	delays := map[refstore.Kind]time.Duration{refstore.KindPin: refdb.RenewEvery / 2, refstore.KindMarker: refdb.RenewEvery * 11 / 4}
	defer time.Sleep(delays[txn.Steps[0].Key.Kind])
	return s.Memory.Swap(ctx, txn)
}

func TestARestoreSendsNothingAgainBecauseALeaseWasRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, store := newWorld(t), folder(t.TempDir())
		w.grow("x/y", "x/y", 1)
		w.backup(store)
		job, slow := w.job(store, "copy"), refdb.New(lateAnswers{w.Refs}, w.Cache, w.catalog)
		job.Cluster = &unhooked{transfer.Service{Store: objectdb.NewStore(slow, w.Packs, 1<<20), Catalog: w.catalog}}
		if restored := must(job.Restore(t.Context(), "")); job.Copied.Load() != restored.Bytes {
			t.Errorf("a restore of %d bytes sent %d", restored.Bytes, job.Copied.Load())
		}
		time.Sleep(time.Minute) // for the release of the lease
		w.checked("copy").wantTips(w.tips())
	})
}

func TestABackupHasOnlyWhatRefsBorrowOfAFormerLine(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w, store := newWorld(t), folder(t.TempDir())
		w.grow("main", "main", 2)
		kept := w.tip("main")
		w.grow("main", "main", 1)
		l := w.Record(full("main")).Line
		w.Push(full("main"), kept, nil)
		if lost {
			w.lose(l.Name, l.Packs[2])
		}
		w.backup(store)
		w.lose(l.Name, l.Packs[1]) // A repeat does not need what it has.
		w.backup(store)
		restored := w.restore(store)
		restored.wantTips(w.tips())
		if has := must(w.Store.RefDB.Line(t.Context(), restored.Repo.ID, l.Name)).Line.Len(); has != 2 {
			t.Errorf("it has %d positions, of which 2 are needed", has)
		}
	}
}

func TestARepeatCopiesNothingOfAFormerLineThatRefsBorrowByDegrees(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	for _, branch := range []string{"a", "b", "c"} {
		w.grow("main", "main", 1)
		w.grow(branch, "main", 1)
		w.grow("main", "main", 1)
		w.backup(store)
	}
	restored := w.restore(store)
	job := restored.job(store, restored.Repo.Name)
	job.Cluster = refByRef{restored}
	defer func(usual int) { refsListedAhead = usual }(refsListedAhead)
	refsListedAhead = 1
	if must(job.Backup(t.Context())); job.Copied.Load() > 0 || restored.steps[transfer.ReadLines.Name] < 3 {
		t.Errorf("it copied %d bytes, in the steps %v", job.Copied.Load(), restored.steps)
	}
	restored.restore(store).wantTips(w.tips())
}

// refByRef lists one ref at a time.
type refByRef struct{ *world }

func (c refByRef) Open(ctx context.Context, method, path string, in any) (io.ReadCloser, error) {
	answer, err := c.world.Open(ctx, method, path, in)
	if err != nil || !strings.HasSuffix(path, transfer.ReadRefs.Name) {
		return answer, err
	}
	var refs []transfer.Ref
	check(transfer.NewReader(answer).Message(&refs))
	return io.NopCloser(message(refs[:min(len(refs), 1)])), nil
}
