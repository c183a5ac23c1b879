package tables

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

type noLines struct{ refstore.RootReader }

func (noLines) LineOf(refstore.Entry) (_ refstore.LineID, last uint32, held bool) { return }

func TestAnUpdateOpensEachFileOnceHoweverManyEntriesItHas(t *testing.T) {
	const files, entries = 4, 500
	db, err := Open(t.TempDir(), Schema{
		Labels:   func(e refstore.Entry) []refstore.Label { return []refstore.Label{{Name: uint64(e.Value[0])}} },
		Holdings: func(refstore.Entry) []refstore.Holding { return nil },
		Roots:    noLines{},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	giveAllTo := func(owner byte) {
		states := make([]State, entries)
		for i := range states {
			key := refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: fmt.Sprint("refs/heads/", i)}
			states[i] = State{Entry: refstore.Entry{Key: key, Value: []byte{owner}}, Rev: int64(owner)}
		}
		if err := db.Update(states, Cursor{Rev: int64(owner)}); err != nil {
			t.Fatal(err)
		}
	}
	for owner := range byte(files) {
		giveAllTo(1 + owner)
		<-db.Save()
	}

	before := db.pebble.Metrics().FileCache.Hits
	giveAllTo(99)
	if opened := db.pebble.Metrics().FileCache.Hits - before; opened >= entries/5 { // Pebble opens a few for itself.
		t.Errorf("an update of %d entries opened %d files", entries, opened)
	}
	view, counts := db.View(), map[uint64]int{}
	for row := range view.Owners()(nil, nil) {
		counts[proto.DecodeRow(row).Label.Name]++
	}
	if err := view.Close(); err != nil || len(counts) != 1 || counts[99] != entries {
		t.Errorf("the owners have %v refs: %v", counts, err)
	}
}

func TestTablesWhoseFolderIsLostAreDamaged(t *testing.T) {
	dir := t.TempDir()
	db, err := Open(dir, Schema{})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := errors.Join(os.RemoveAll(dir), db.Update(nil, Cursor{Rev: 1})); err != nil {
		t.Fatal(err)
	}
	db.Save()
	for began := time.Now(); !db.IsDamaged(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("they cannot be saved, and are still trusted")
		}
	}
}

func TestABranchThatChangesAgainIsNotSearchedFor(t *testing.T) {
	db, err := Open(t.TempDir(), Schema{Labels: branches{}.labels, Holdings: branches{}.holdings, Roots: branches{}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	e := refstore.Entry{Key: refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: "refs/heads/x"}}
	// moveTo returns how many files it searched.
	moveTo := func(pushes byte) int64 {
		<-db.Save()
		e.Value = []byte{0, 0, 0, 1, 0, 0, 0, pushes}
		id, _, _ := branches{}.LineOf(e)
		q := Queued{Step: db.Cursor.Step + 1, Repo: 1, Line: refstore.Line{Ref: e.Key.Name, ID: id}}
		before, rev := db.pebble.Metrics().Filter, db.Cursor.Rev+1
		if err := errors.Join(db.Update([]State{{Entry: e, Rev: rev}}, Cursor{Rev: rev}), db.Read(t.Context(), []Queued{q}, &e)); err != nil {
			t.Fatal(err)
		}
		after, view := db.pebble.Metrics().Filter, db.View()
		roots, _ := view.Find(refstore.RootQuery{Repo: 1}, nil, 100)
		packs := slices.Collect(view.Census()(nil, nil))
		if err := view.Close(); err != nil || len(roots) != int(pushes) || len(packs) != int(pushes) {
			t.Errorf("a branch of %d pushes has %d roots and %d packs: %v", pushes, len(roots), len(packs), err)
		}
		return after.Hits + after.Misses - before.Hits - before.Misses
	}
	moveTo(1)
	if searched := moveTo(5); searched > 0 {
		t.Errorf("its second push searched %d files", searched)
	}
	moveTo(2)
	moveTo(3)
}
