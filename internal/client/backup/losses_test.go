package backup

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/reflog"
)

func TestTheCallsOfABackupDoNotGrowWithItsLosses(t *testing.T) {
	const losses = 30
	w := newWorld(t)
	w.grow("main", "main", 1)
	for i := range losses {
		branch := fmt.Sprint("lost/", i)
		w.grow(branch, "main", 1)
		w.breakBranch(branch)
		w.addFiles(100)
	}
	for _, file := range w.files() {
		w.lose(file.Line.Name, file.Line.Packs...)
	}
	saved := must(w.job(folder(t.TempDir()), "demo").Backup(t.Context()))
	if calls := w.steps[transfer.ReadSlices] + w.steps[transfer.ReadLFS]; len(saved.LeftOut) != 2*losses || calls > losses/2 {
		t.Errorf("it left out %d things, in %d calls", len(saved.LeftOut), calls)
	}
}

func TestABackupTakesFromItsPlaceWhatItMeantToCopyAgain(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	for range maxSmallSlices {
		w.grow("main", "main", 1)
		w.backup(store)
	}
	l := w.Record(full("main")).Line
	w.lose(l.Name, l.Packs...)
	w.backupWithout(store)
}

func TestALostPackOfTheLogIsLeftOutAndAMendFindsItInAnEarlierBackup(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.grow("busy", "main", 120)
	whole := w.backupWithout(store) // It has the entries, though not yet in a pack.
	w.reclaim()
	log, lost := w.log("busy"), w.loseLog(always)

	saved := must(w.job(store, "demo").Backup(t.Context()))
	if lost == 0 || len(saved.LeftOut) != lost || !strings.Contains(DescribeLeftOut(saved.LeftOut[0]), "ref log") {
		t.Fatalf("%d packs were lost, and it left out %q", lost, saved.LeftOut)
	}
	restored := w.restore(store)
	restored.wantTips(w.tips())
	if _, err := reflog.Read(t.Context(), w.Store, restored.Repo, full("busy"), time.Now().AddDate(1, 0, 0), 1000); err == nil {
		t.Error("the restored log passes for whole")
	}
	if kept := must(Prune(t.Context(), store, 1)).Kept; !slices.Contains(kept, whole) {
		t.Fatalf("a prune kept only %q", kept)
	}
	done := w.mendAndGiveUp(store)
	mended, _ := reflog.Read(t.Context(), w.Store, w.Repo, full("busy"), time.Now().AddDate(1, 0, 0), 1000) // The gap is still noted.
	if done.Unmet > 0 || !slices.Equal(mended, log) {
		t.Errorf("after %+v, the log has %d entries of %d", done, len(mended), len(log))
	}
}
