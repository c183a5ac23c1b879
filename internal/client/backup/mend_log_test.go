package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/packstore"
)

// loseLog loses the packs of the ref log that are chosen, and returns how many those were.
func (w *world) loseLog(chosen func() bool) (lost int) {
	for r, err := range w.Store.RefDB.Archives(w.t.Context(), w.Repo.ID) {
		if must(r, err).Kind != refdb.Archive {
			continue
		}
		for _, k := range r.Line.Packs {
			if chosen() {
				w.lose(r.Line.Name, k)
				lost++
			}
		}
	}
	return lost
}

func always() bool { return true }

// mendAndGiveUp is one round of the command.
func (w *world) mendAndGiveUp(store Store) Mended {
	done := w.mend(store)
	exhausted := func(name packstore.Name) bool { return slices.Contains(done.Exhausted, name.String()) }
	must(mend.New(w.Store, "").GiveUpLog(w.t.Context(), w.Repo, w.catalog.State(), nil, exhausted))
	return done
}

func TestAfterAMendTheLogHasEveryEntryOfTheBackup(t *testing.T) {
	t.Parallel()
	branches := []string{"main", "a", "b"}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, w, store := rand.New(rand.NewPCG(seed, 0)), newWorld(t), folder(t.TempDir())
			work := func() {
				for _, branch := range branches {
					w.grow(branch, branch, 85+random.IntN(30))
				}
				w.reclaim()
			}
			work()
			w.backup(store)
			saved := w.restore(store)
			if seed%2 == 1 { // No piece of a restored repository has an id that the backup knows.
				w = w.restore(store)
			}
			work()
			whole := slices.Concat(w.log("main"), w.log("a"), w.log("b"))
			had := map[string]int{"main": len(w.log("main")), "a": len(w.log("a")), "b": len(w.log("b"))}
			w.loseLog(func() bool { return random.IntN(4) > 0 })
			if done, report := w.mendAndGiveUp(store), w.fsck(); done.Unmet > 0 || !report.OK {
				t.Errorf("%+v, and then %+v", done, report.Failures)
			}
			for _, branch := range branches {
				left, err := reflog.Read(t.Context(), w.Store, w.Repo, full(branch), time.Now().Add(time.Hour), 1000)
				if _, shown := errors.AsType[*reflog.GapError](err); !shown && (err != nil || len(left) != had[branch]) {
					t.Fatalf("the log of %s has %d entries of %d, and its reader is told: %v", branch, len(left), had[branch], err)
				}
				for _, e := range saved.log(branch) {
					if !slices.Contains(left, e) {
						t.Fatalf("the log of %s lacks %+v", branch, e)
					}
				}
				for _, e := range left {
					if !slices.Contains(whole, e) {
						t.Fatalf("the log of %s has %+v, which it never had", branch, e)
					}
				}
			}
		})
	}
}

func TestAPackOfTheLogThatIsLostDuringAMendIsLeftForTheNextRound(t *testing.T) {
	t.Parallel()
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	log, l, lost := w.log("busy"), w.Record(full("hotfix")).Line, 0
	w.lose(l.Name, l.Packs...)
	w.at(transfer.WritePatches, 0, func() error { lost = w.loseLog(always); return nil })
	w.mendAndGiveUp(store)
	w.mendAndGiveUp(store)
	if got := w.log("busy"); lost == 0 || !slices.Equal(got, log) {
		t.Errorf("after the loss of %d packs, the log has %d entries of %d", lost, len(got), len(log))
	}
}

func TestADoubtedBackupNeitherAddsToTheLogNorHasItGivenUp(t *testing.T) {
	t.Parallel()
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	w.forgetBackups()
	w.grow("busy", "busy", 120)
	w.reclaim()
	w.loseLog(always)
	if done := w.mend(store); done.Unmet == 0 || len(done.Exhausted)+w.steps[transfer.MendLog.Name] > 0 {
		t.Errorf("got %+v, after the steps %v", done, w.steps)
	}
}
