package backup

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/store/packstore"
)

// breakBranch pushes to a branch, and loses that pack. It returns what brings the pack back.
func (w *world) breakBranch(branch string) (bringBack func()) {
	w.grow(branch, branch, 1)
	l := w.Record(full(branch)).Line
	last := l.Packs[len(l.Packs)-1]
	restore := w.lose(l.Name, last)
	return func() {
		restore()
		must(w.Store.RefDB.MarkFound(w.t.Context(), l.Name, last))
	}
}

// backupWithout makes a backup that must leave out just some branches, and restores it. It returns its id.
func (w *world) backupWithout(store Store, branches ...string) string {
	w.t.Helper()
	saved, rest := must(w.job(store, w.Repo.Name).Backup(w.t.Context())), w.tips()
	var want []string
	for _, branch := range branches {
		want = append(want, full(branch))
		delete(rest, full(branch))
	}
	name := "of-" + saved.ID + newName("")
	restored := must(w.job(store, name).Restore(w.t.Context(), ""))
	if !slices.Equal(saved.LeftOut, want) || !slices.Equal(restored.LeftOut, want) {
		w.t.Fatalf("the backup left out %q, and its restore %q, of %q", saved.LeftOut, restored.LeftOut, want)
	}
	w.checked(name).wantTips(rest)
	return saved.ID
}

func TestABackupLeavesOutOnlyTheBranchesThatRestOnALoss(t *testing.T) {
	w := sample(t)
	for _, branch := range []string{"early/a", "early/b", "early/c"} {
		w.grow("release", "release", 1)
		w.grow(branch, "release", 1)
	}
	w.grow("release", "release", 1)
	l := w.Record(full("release")).Line
	w.grow("late", "release", 1)
	w.grow("release", "release", 1)
	w.grow("later", "release", 1)
	check(w.queue("late").Admit(t.Context(), &checks.Change{Branch: full("late"), Commit: w.tip("main"), Stage: checks.Waiting}))
	w.lose(l.Name, l.Packs[len(l.Packs)-1])
	w.breakBranch("busy")
	w.backupWithout(folder(t.TempDir()), "busy", "late", "later", "release")
}

func TestABackupFindsALossThatNoOneHasMarked(t *testing.T) {
	w := sample(t)
	check(w.Packs.Delete(t.Context(), w.Record(full("hotfix")).Line.Packs[0].Location))
	w.backupWithout(folder(t.TempDir()), "hotfix")
}

func TestABackupWithoutTrunkIsRefused(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.breakBranch("main")
	if _, err := w.job(store, "demo").Backup(t.Context()); err == nil || !strings.Contains(err.Error(), full("main")) {
		t.Errorf("the backup gave %v", err)
	}
	if listed := must(List(t.Context(), store)); len(listed) > 0 {
		t.Errorf("it left %+v", listed)
	}
}

// silentDisks cannot say whether they have a pack.
type silentDisks struct {
	packstore.Store
	about packstore.Name
}

func (d silentDisks) ReadBlocks(ctx context.Context, at packstore.Location, first int64, count int) ([][]byte, error) {
	if at.Name == d.about {
		return nil, packstore.ErrUnavailable
	}
	return d.Store.ReadBlocks(ctx, at, first, count)
}

func TestAFaultThatMayPassLeavesNothingOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, store := sample(t), folder(t.TempDir())
		silent := *w.Cluster
		silent.Store = w.Store.Aside(1 << 20)
		silent.Store.Packs = silentDisks{w.Packs, w.Record(full("hotfix")).Line.Packs[0].Name}
		during := &world{Cluster: &silent, t: t, catalog: w.catalog, steps: map[string]int{}}
		if saved, err := during.job(store, "demo").Backup(t.Context()); err == nil {
			t.Errorf("it saved %+v", saved)
		}
		if listed := must(List(t.Context(), store)); len(listed) > 0 {
			t.Errorf("it left %+v", listed)
		}
		w.backupWithout(store)
	})
}

func TestAPruneKeepsTheLastSoundCopyOfEachBranchThatIsLeftOut(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	expectKept := func(want ...string) {
		t.Helper()
		if kept := must(Prune(t.Context(), store, 1)).Kept; !slices.Equal(kept, want) {
			t.Fatalf("the prune kept %q, and not %q", kept, want)
		}
	}
	w.backupWithout(store)
	whole, wholeTips := w.backupWithout(store), w.tips()
	w.breakBranch("hotfix")
	w.grow("new", "main", 1)
	w.backupWithout(store, "hotfix")
	withNew := w.backupWithout(store, "hotfix")
	w.breakBranch("new")
	w.backupWithout(store, "hotfix", "new")
	latest := w.backupWithout(store, "hotfix", "new")
	expectKept(whole, withNew, latest)

	if ids := must(Fallbacks(t.Context(), store, latest)); !slices.Equal(ids, []string{withNew, whole}) {
		t.Errorf("a restore would name %q", ids)
	}
	must(w.job(store, "earlier").Restore(t.Context(), whole))
	w.checked("earlier").wantTips(wholeTips)

	w.remove("hotfix")
	w.remove("new")
	expectKept(w.backupWithout(store))
}

// A branch loses a pack that the first backup has, and for a while another that it lacks.
func pastAPartialBackup(t *testing.T) (*world, Store) {
	w, store := sample(t), folder(t.TempDir())
	w.backupWithout(store)
	l := w.Record(full("hotfix")).Line
	bringBack := w.breakBranch("hotfix")
	w.lose(l.Name, l.Packs...)
	w.backupWithout(store, "hotfix")
	bringBack()
	return w, store
}

func TestTheNextBackupTakesWhatAPartialOneLacksFromTheOneBefore(t *testing.T) {
	w, store := pastAPartialBackup(t)
	w.backupWithout(store)
}

func TestAMendTakesWhatAPartialBackupLacksFromTheOneBefore(t *testing.T) {
	w, store := pastAPartialBackup(t)
	if done := w.mend(store); done.Unmet > 0 || !w.fsck().OK {
		t.Errorf("the mend gave %+v", done)
	}
}

// A release that knows only the first format refuses any other.
func TestOnlyAPartialBackupHasTheNewFormat(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	formatOf := func(id string) int {
		var stored envelope
		check(json.Unmarshal(must(store.Get(t.Context(), manifestPath(backupsDir, id), 0, whole)), &stored))
		return stored.Format
	}
	first := formatOf(w.backupWithout(store))
	w.breakBranch("hotfix")
	if second := formatOf(w.backupWithout(store, "hotfix")); first != 1 || second != 2 {
		t.Errorf("the formats are %d and %d", first, second)
	}
}

func TestBackupsOfARestoredPartialOneNeverDisplaceTheLastSoundCopy(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	whole, wholeTips := w.backupWithout(store), w.tips()
	w.breakBranch("hotfix")
	w.backupWithout(store, "hotfix")
	must(w.job(store, "copy").Restore(t.Context(), ""))
	for range 2 {
		must(w.job(store, "copy").Backup(t.Context()))
		must(Prune(t.Context(), store, 1))
	}
	must(w.job(store, "earlier").Restore(t.Context(), whole))
	w.checked("earlier").wantTips(wholeTips)
}
