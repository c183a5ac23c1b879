package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func (w *world) forgetBackups() {
	check(w.catalog.UpdateRepo(w.t.Context(), "demo", func(repo *cluster.Repo) error {
		repo.Backups, repo.Checkpoints = nil, nil
		return nil
	}))
}

// withFuture returns a world in which topic has merged another branch. Relive undoes both pushes, as a snapshot of the disks
// would, and makes them again. Topic then has the same commits at the same positions, and borrows another line.
func withFuture(t *testing.T) (_ *world, relive func()) {
	w := newWorld(t)
	w.grow("topic", "topic", 1)
	old := w.Record(full("topic"))
	side := w.client.Commit(pushtest.Files{"side": "1"})
	merge := w.client.Commit(pushtest.Files{"merged": "1"}, old.Tip, side)
	live := func() {
		w.Push(full("side"), side, w.client.Pack(side))
		w.share("side")
		w.Push(full("topic"), merge, w.client.Pack(merge, old.Tip, side))
	}
	live()
	return w, func() {
		w.rollBack(
			refstore.Step{Key: old.Key, Expect: w.Record(full("topic")).Version, Put: old.Encode()},
			refstore.Step{Key: w.Record(full("side")).Key, Expect: w.Record(full("side")).Version, Delete: true},
		)
		live()
	}
}

// rollBack puts some records back, as a snapshot of the disks from before any backup would.
func (w *world) rollBack(steps ...refstore.Step) {
	for _, step := range steps {
		must(w.Refs.Swap(w.t.Context(), refstore.Txn{Steps: []refstore.Step{step}}))
	}
	w.forgetBackups()
	w.Store = objectdb.NewStore(refdb.New(w.Refs, w.Cache, w.catalog), w.Packs, 1<<20)
	w.Pusher = push.New(w.Store, push.Config{ScratchDir: w.t.TempDir()})
}

// spoil makes the latest backup one that release 065f5527 might have built on an undone future.
func (w *world) spoil(store Store) {
	s := must(openWhole(w.t.Context(), store, ""))
	s.Checkpoint = 0
	check(s.write(w.t.Context(), store, backupsDir))
	check(w.catalog.UpdateRepo(w.t.Context(), "demo", func(repo *cluster.Repo) error { repo.Backups = []string{s.ID}; return nil }))
}

func TestABackupKeepsNoSliceOfAnUndoneFuture(t *testing.T) {
	for name, before := range map[string]func(*world, Store, func()){
		"FromABackup":       func(w *world, store Store, relive func()) { w.backup(store); relive() },
		"FromASpoiltBackup": func(w *world, store Store, relive func()) { w.backup(store); relive(); w.spoil(store) },
		"FromItself": func(w *world, _ Store, relive func()) {
			w.at(transfer.ReadLog.Name, 0, func() error { relive(); return nil })
		},
		"FromASnapshotSinceItsLastCheckpoint": func(w *world, _ Store, relive func()) {
			w.at(transfer.ReadLog.Name, 0, func() error {
				snapshot := *w.catalog.State()
				w.catalog = catalog.NewMemory(snapshot)
				relive()
				remembered := snapshot.Repos.Get("demo").Checkpoints
				return w.catalog.UpdateRepo(w.t.Context(), "demo", func(repo *cluster.Repo) error { repo.Checkpoints = remembered; return nil })
			})
		},
		"FromACheckpoint": func(w *world, store Store, relive func()) {
			w.at(transfer.ReadLog.Name, 0, func() error { return errCut })
			if _, err := w.job(store, "demo").Backup(w.t.Context()); !errors.Is(err, errCut) {
				w.t.Fatal(err)
			}
			relive()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, relive := withFuture(t)
			store := folder(t.TempDir())
			before(w, store, relive)
			for range 2 {
				w.backup(store)
				w.restore(store).wantTips(w.tips())
			}
		})
	}
}

func TestAMendPutsNoSliceOfAnUndoneFutureIntoALine(t *testing.T) {
	for _, spoilt := range []bool{false, true} {
		w, relive := withFuture(t)
		store := folder(t.TempDir())
		w.backup(store)
		relive()
		if spoilt {
			w.spoil(store)
		}
		l := w.Record(full("topic")).Line
		w.lose(l.Name, l.Packs[1])
		if done := w.mend(store); done.Patches > 0 || !strings.Contains(fmt.Sprint(done.Lacking), l.Ref) {
			t.Errorf("got %+v", done)
		}
		if w.Record(full("topic")).Line.FirstLost() == nil {
			t.Errorf("the gap was filled, and fsck says %+v", w.fsck().Failures)
		}
	}
}

func TestAForgottenBackupMendsWhatItFits(t *testing.T) {
	w, store := sample(t), folder(t.TempDir())
	w.backup(store)
	w.forgetBackups()
	for _, branch := range []string{"main", "release", "hotfix", "busy"} {
		l := w.Record(full(branch)).Line
		w.lose(l.Name, l.Packs...)
	}
	for range 3 { // A borrower can be verified only after its lenders.
		w.mend(store)
	}
	if report := w.fsck(); !report.OK {
		t.Errorf("fsck says %+v, after %+v", report.Failures, w.mend(store))
	}
}

func TestARepeatCopiesNothingAgainAfterManyBackupsElsewhere(t *testing.T) {
	w, weekly, hourly := newWorld(t), folder(t.TempDir()), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.backup(weekly)
	for range 33 {
		w.backup(hourly)
	}
	if copied := w.backup(weekly); copied > 0 || len(w.catalog.State().Repos.Get("demo").Checkpoints) != 2 {
		t.Errorf("it copied %d bytes, and the catalog has %v", copied, w.catalog.State().Repos.Get("demo").Checkpoints)
	}
}

func TestAMendKeepsTheOrderThatABorrowerReliesOn(t *testing.T) {
	for _, ownCommits := range []int{0, 1} {
		w, store := newWorld(t), folder(t.TempDir())
		w.grow("main", "main", 1)
		old := w.Record(full("main"))
		a, b := w.client.Commit(pushtest.Files{"a": "1"}, old.Tip), w.client.Commit(pushtest.Files{"b": "2"}, old.Tip)
		both := w.client.Commit(pushtest.Files{"b": "2"}, a, b)
		w.Push(full("main"), a, w.client.Pack(a))
		w.Push(full("main"), both, w.client.Pack(both))
		w.backup(store)

		step := refstore.Step{Key: old.Key, Expect: w.Record(full("main")).Version, Put: old.Encode()}
		must(w.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{step}}))
		w.forgetBackups()
		w.Store = objectdb.NewStore(refdb.New(w.Refs, w.Cache, w.catalog), w.Packs, 1<<20)
		w.Pusher = push.New(w.Store, push.Config{ScratchDir: t.TempDir()})
		w.Push(full("main"), b, w.client.Pack(b))
		w.Push(full("topic"), b, nil)
		w.grow("topic", "topic", ownCommits)
		w.Push(full("main"), both, w.client.Pack(both))
		l := w.Record(full("main")).Line
		w.lose(l.Name, l.Packs...)
		if done := w.mend(store); done.Patches > 0 || !strings.Contains(fmt.Sprint(done.Lacking), "topic borrows them") {
			t.Errorf("got %+v, and fsck says %+v", done, w.fsck().Failures)
		}
	}
}

// Trunk has b, a and their merge, and then merges c, a child of b. In the undone future it had a before b.
func TestAMendPutsNoCommitsInAnOrderThatABorrowerDoesNotHave(t *testing.T) {
	for _, borrower := range []string{"ItsParentMoves", "ItsTipMoves", "WhatItsRootCoversMoves", "WhatItsTipCoversMoves"} {
		t.Run(borrower, func(t *testing.T) {
			w, store := newWorld(t), folder(t.TempDir())
			w.grow("main", "main", 1)
			old := w.Record(full("main"))
			a, b := w.client.Commit(pushtest.Files{"a": "1"}, old.Tip), w.client.Commit(pushtest.Files{"b": "2"}, old.Tip)
			c := w.client.Commit(pushtest.Files{"c": "3"}, b)
			both := w.client.Commit(pushtest.Files{"both": "4"}, a, b)
			all := w.client.Commit(pushtest.Files{"all": "5"}, both, c)
			live := func(first object.ID) {
				for _, tip := range []object.ID{first, both, all} {
					w.Push(full("main"), tip, w.client.Pack(tip, w.tip("main")))
				}
			}
			live(a)
			w.backup(store)
			w.rollBack(refstore.Step{Key: old.Key, Expect: w.Record(full("main")).Version, Put: old.Encode()})
			live(b)
			tip := map[string]object.ID{
				"ItsParentMoves": w.client.Commit(pushtest.Files{"t": "6"}, b), "ItsTipMoves": b,
				"WhatItsRootCoversMoves": w.client.Commit(pushtest.Files{"t": "7"}, c), "WhatItsTipCoversMoves": c,
			}[borrower]
			w.Push(full("topic"), tip, w.client.Pack(tip, all))
			l := w.Record(full("main")).Line
			w.lose(l.Name, l.Packs...)
			if done := w.mend(store); !strings.Contains(fmt.Sprint(done.Lacking), full("topic")) {
				t.Errorf("got %+v", done)
			}
			if w.Record(full("main")).Line.FirstLost() == nil {
				t.Errorf("the gap was filled, and fsck says %+v", w.fsck().Failures)
			}
		})
	}
}

// Disks that are put back give out the same numbers again.
func TestARepositoryThatHasAnothersNumberIsRefusedItsPlace(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	w.backup(store)
	check(w.catalog.Update(ctx, func(s *cluster.State) error {
		s.Repos.Delete("demo")
		s.LastRepo--
		return nil
	}))
	must(w.catalog.CreateRepo(ctx, cluster.NewRepo("demo")))
	if _, err := w.job(store, "demo").Backup(ctx); err == nil || !strings.Contains(err.Error(), "another repository") {
		t.Errorf("the namesake's backup: %v", err)
	}
}
