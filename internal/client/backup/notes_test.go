package backup

import (
	"bytes"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	salvage "coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
)

func (w *world) queue(branch string) *checks.Queue {
	return &checks.Queue{DB: w.Store.RefDB, Repo: w.Repo.ID, Branch: full(branch)}
}

// betweenNotesAndRefs goes by the steps of the last backup. Its last two readings of notes were for skipped and deleted files, and followed the refs.
func (w *world) betweenNotesAndRefs(happen func() error) {
	w.at(transfer.ReadNotes.Name, w.steps[transfer.ReadNotes.Name]-3, happen)
}

func TestARestoredQueueKnowsOfAForcePushThatCameAfterItWasSaved(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	clean := w.tip("main")
	want := map[string]int{"forced": 1, "unopened": 1, "grown": 0, "main": 0}
	for branch := range want {
		w.grow(branch, "main", 1)
		check(w.queue(branch).Admit(t.Context(), &checks.Change{Branch: full(branch), Commit: clean, Stage: checks.Waiting}))
	}
	check(w.queue("forced").Open(t.Context()))
	check(w.queue("grown").Open(t.Context()))
	w.backup(store)
	w.betweenNotesAndRefs(func() error {
		w.grow("grown", "grown", 1)
		w.Push(full("forced"), clean, w.client.PackOf())
		w.Push(full("unopened"), clean, w.client.PackOf())
		q := w.queue("forced")
		check(q.ReadHead(t.Context()))
		return q.ForgetDiscards(t.Context())
	})
	w.backup(store)
	restored := w.restore(store)
	for branch, discards := range want {
		q := restored.queue(branch)
		if changes := must(q.Read(t.Context())); len(changes) != 1 || len(q.DiscardsSince(changes[0])) != discards {
			t.Errorf("the queue of %s should have one change, and %d discards since", branch, discards)
		}
		if q.IsOpen() == (branch == "main") {
			t.Errorf("the queue of %s has a head: %v", branch, q.IsOpen())
		}
	}
}

// A restored line has ended, so its next push begins another.
func TestARestoredQueueHearsOfNoForcePushThatItsBranchLacks(t *testing.T) {
	for _, grace := range []time.Duration{0, time.Hour} {
		t.Run(grace.String(), func(t *testing.T) { expectNoForcePushHeard(t, grace) })
	}
}

func expectNoForcePushHeard(t *testing.T, grace time.Duration) {
	t.Helper()
	for name, happen := range map[string]func(w *world){
		"a fast-forward":           func(w *world) { w.grow("release", "release", 1) },
		"one whose pin has gone":   func(w *world) { w.grow("release", "release", 1); w.reclaim() },
		"the creation of a branch": func(w *world) { w.grow("again", "main", 1) },
	} {
		t.Run(name, func(t *testing.T) {
			w, store := newWorld(t), folder(t.TempDir())
			check(w.catalog.Update(t.Context(), func(s *cluster.State) error { s.Grace = grace; return nil }))
			w.grow("main", "main", 1)
			w.grow("release", "main", 1)
			w.backup(store)
			w = w.restore(store)
			w.grow("again", "main", 1)
			w.remove("again")
			branches := []string{"release", "again"}
			for _, branch := range branches {
				check(w.queue(branch).Admit(t.Context(), &checks.Change{Branch: full(branch), Commit: w.tip("main"), Stage: checks.Waiting}))
			}
			w.backup(store)
			w.betweenNotesAndRefs(func() error { happen(w); return nil })
			w.backup(store)
			restored := w.restore(store)
			for _, branch := range branches {
				q := restored.queue(branch)
				if changes := must(q.Read(t.Context())); len(changes) != 1 || len(q.DiscardsSince(changes[0])) != 0 {
					t.Errorf("the queue of %s should have one change, and no discard", branch)
				}
			}
		})
	}
}

// The backup outlasts the grace period, which is zero. A shared line's pin stays all the same.
func TestARestoredQueueKnowsOfAForcePushWhosePinHasGone(t *testing.T) {
	for _, branch := range []string{"release", "new"} {
		w, store := newWorld(t), folder(t.TempDir())
		w.grow("main", "main", 1)
		w.grow("release", "main", 1)
		w.backup(store)
		w, store = w.restore(store), folder(t.TempDir())
		w.share("release")
		check(w.queue(branch).Admit(t.Context(), &checks.Change{Branch: full(branch), Commit: w.tip("main"), Stage: checks.Waiting}))
		check(w.queue(branch).Open(t.Context()))
		w.backup(store)
		w.betweenNotesAndRefs(func() error {
			w.grow(branch, "release", 1)
			w.Push(full(branch), w.tip("main"), w.client.PackOf())
			w.reclaim()
			return nil
		})
		w.backup(store)
		q := w.restore(store).queue(branch)
		if changes := must(q.Read(t.Context())); len(changes) != 1 || len(q.DiscardsSince(changes[0])) != 1 {
			t.Errorf("the queue of %s should have one change, and one discard since", branch)
		}
	}
}

func TestAQueueIsOpenIfOnlyItsRefsWereRestored(t *testing.T) {
	w, store := newWorld(t), folder(t.TempDir())
	w.grow("main", "main", 1)
	const id = "/0123456789a-01234567"
	w.at(transfer.ReadRefs.Name, 0, func() error {
		for _, ref := range []string{"refs/queue/main" + id, "refs/enqueued/main" + id, "refs/enqueued/team/x" + id, "refs/queue/own/name"} {
			request := w.Request(ref, w.Record(ref).Tip, w.tip("main"), w.client.PackOf())
			request.ByQueue = true
			check(w.Pusher.Push(t.Context(), request)[0].Err)
		}
		return nil
	})
	w.backup(store)
	restored := w.restore(store)
	for branch, want := range map[string]bool{"main": true, "team/x": true, "team": false, "own": false} {
		q := restored.queue(branch)
		if check(q.ReadHead(t.Context())); q.IsOpen() != want {
			t.Errorf("the queue of %s is open: %v", branch, q.IsOpen())
		}
	}
}

func TestAMendDuringABackupPassesForNoForcePush(t *testing.T) {
	for _, forcePushes := range []int{0, 1} {
		ctx, w, store := t.Context(), newWorld(t), folder(t.TempDir())
		check(w.catalog.Update(ctx, func(s *cluster.State) error { s.Grace = time.Hour; return nil }))
		w.grow("main", "main", 1)
		w.grow("release", "main", 1)
		forcedOff := w.Record(full("release"))
		w.grow("release", "main", 1)
		present := w.Record(full("release"))
		check(w.queue("release").Admit(ctx, &checks.Change{Branch: full("release"), Commit: w.tip("main"), Stage: checks.Waiting}))
		check(w.queue("release").Open(ctx))
		w.backup(store)
		w.betweenNotesAndRefs(func() error {
			w.loseAndSalvage(present)
			w.loseAndSalvage(forcedOff)
			for range forcePushes {
				w.grow("release", "main", 1)
			}
			return nil
		})
		w.backup(store)
		q := w.restore(store).queue("release")
		if changes := must(q.Read(ctx)); len(changes) != 1 || len(q.DiscardsSince(changes[0])) != forcePushes {
			t.Errorf("the queue should have one change, and %d discards since", forcePushes)
		}
	}
}

func (w *world) loseAndSalvage(r *refdb.Record) {
	w.lose(r.Line.Name, r.Line.Packs...)
	clone := bytes.NewReader(w.client.Pack(r.Tip, w.tip("main")))
	check(salvage.New(w.Store, w.t.TempDir()).Salvage(w.t.Context(), w.Repo, r.Line.Name, clone))
}
