package backup

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/maintain/transfer"
)

func TestABackupThatBeginsLaterIsTheLatest(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	var later Summary
	w.at(transfer.ReadLog.Name, 0, func() error {
		w.grow("main", "main", 1)
		later = must(w.checked("demo").job(store, "demo").Backup(t.Context()))
		return nil
	})
	if first := must(w.job(store, "demo").Backup(t.Context())); first.ID[:6] >= later.ID[:6] {
		t.Errorf("%s began after %s had read the refs", later.ID, first.ID)
	}
	must(Prune(t.Context(), store, 1))
	w.restore(store).wantTips(w.tips())
}

func TestBackupsOfOneNumberGoByTheirStartAndAreKeptTogether(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	for range 2 {
		w.grow("main", "main", 1)
		w.backup(store)
	}
	tie := []string{"000001-zzzzzzzz", "000001-aaaaaaaa"}
	for i, id := range must(listManifests(ctx, store, backupsDir)) {
		s := must(open(ctx, store, backupsDir, id))
		s.ID = tie[i]
		check(errors.Join(s.write(ctx, store, backupsDir), store.Delete(ctx, manifestPath(backupsDir, id))))
	}
	if done := must(Prune(ctx, store, 1)); !slices.Equal(done.Kept, tie) {
		t.Errorf("got %+v", done)
	}
	w.restore(store).wantTips(w.tips())
}

func TestOnlyOneOfTwoFirstBackupsSucceeds(t *testing.T) {
	for _, pause := range []string{partialDir, backupsDir} {
		w, other, store := newWorld(t), newWorld(t), folder(t.TempDir())
		var inner error
		paused := &pausing{Store: store, put: pause, happen: func() { _, inner = other.job(store, "demo").Backup(t.Context()) }}
		if _, outer := w.job(paused, "demo").Backup(t.Context()); (outer == nil) == (inner == nil) {
			t.Errorf("with a pause before %s, they ended in %v and %v", pause, outer, inner)
		}
		if left := must(store.List(t.Context(), partialDir)); len(left) > 0 {
			t.Errorf("they left %v", left)
		}
	}
}

func TestAPruneKeepsTheLastBackupOfACopyAndOfItsOriginalIfTheyRaced(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.backup(store)
	fork := w.restore(store)
	w.backup(&pausing{Store: store, put: backupsDir, happen: func() { fork.backup(store) }})
	if done := must(Prune(t.Context(), store, 1)); len(done.Kept) != 2 || len(done.Removed) != 1 {
		t.Errorf("got %+v", done)
	}
}

// unlisted is a Store whose listings may fail.
type unlisted struct {
	Store
	before func() error
}

func (s unlisted) List(ctx context.Context, dir string) (map[string]int64, error) {
	if err := s.before(); err != nil {
		return nil, err
	}
	return s.Store.List(ctx, dir)
}

func TestABackupThatAPruneHasCountedStays(t *testing.T) {
	ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	w.backup(store)
	failing := unlisted{store, func() error {
		if len(must(store.List(ctx, backupsDir))) < 2 {
			return nil
		}
		must(Prune(ctx, store, 1))
		return errCut
	}}
	if _, err := w.job(failing, "demo").Backup(ctx); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
	w.restore(store).wantTips(w.tips())
}

func TestABackupThatIsRottenOrCondemnedDisplacesNoOther(t *testing.T) {
	for how, harm := range map[string]func(Store, file){
		"rotten":    func(store Store, f file) { check(store.Put(t.Context(), f.Name, make([]byte, f.Size))) },
		"condemned": func(store Store, f file) { check(store.Put(t.Context(), newName(condemnedDir), []byte(f.Name))) },
	} {
		w, store := newWorld(t), folder(t.TempDir())
		for range 2 {
			w.grow("main", "main", 1)
			w.backup(store)
		}
		s := must(openWhole(t.Context(), store, ""))
		check(visit(entries[savedLine](t.Context(), s, partLines), func(l savedLine) { harm(store, s.files[l.Slices[1].Spans[0].File]) }))
		if done, err := Prune(t.Context(), store, 1); len(done.Removed) > 0 || isDamage(err) != (how == "rotten") {
			t.Errorf("with a %s file: %+v, %v", how, done, err)
		}
	}
}

func TestAPruneDoesNotFailAWriteThatIsUnderWay(t *testing.T) {
	store, name := folder(t.TempDir()), newName(dataDir)
	newWorld(t).backup(store)
	rename = func(from, to string) error {
		rename = os.Rename
		must(Prune(t.Context(), store, 1))
		return rename(from, to)
	}
	if err := store.Put(t.Context(), name, []byte("new")); err != nil || string(must(store.Get(t.Context(), name, 0, whole))) != "new" {
		t.Errorf("the write ended in %v", err)
	}
}
