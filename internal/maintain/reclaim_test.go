package maintain

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

func inWorld(t *testing.T, test func(t *testing.T, w *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, newWorld(t)) })
}

func TestDeletedAndForcedBranchesAreReclaimedOnlyAfterTheGracePeriod(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.startWorker(&process{})
		time.Sleep(ages)
		deleted, forced := w.grow("refs/heads/agents/a/deleted", 3), w.grow("refs/heads/forced", 3)
		time.Sleep(ages)
		w.remove("refs/heads/agents/a/deleted")
		kept := w.commit("refs/heads/forced", w.root)

		before := len(w.Packs.Names())
		time.Sleep(grace - time.Millisecond)
		if len(w.Packs.Names()) != before {
			t.Error("packs were deleted within the grace period")
		}
		time.Sleep(grace / 2)
		if len(w.Packs.Names()) != before-6 {
			t.Errorf("%d of 6 packs went soon after the grace period", before-len(w.Packs.Names()))
		}
		time.Sleep(ages)
		w.expectSound()
		w.expectClean()
		if got := [...]int{w.LinesWith(deleted), w.LinesWith(forced), w.LinesWith(kept)}; got != [...]int{0, 0, 1} {
			t.Errorf("the deleted, the forced and the kept tip have %v entries", got)
		}
	})
}

func TestASharedLineOutlivesItsRefUntilNoOneBorrowsIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.startWorker(&process{})
		release := w.grow("refs/heads/release", 3)
		w.share("refs/heads/release")
		w.commit("refs/heads/fix", release)
		w.remove("refs/heads/release")
		time.Sleep(ages)
		w.expectSound()
		if len(w.records()) != 3 {
			t.Fatalf("the fix did not borrow the release: %+v", w.Record("refs/heads/fix").Line)
		}

		w.remove("refs/heads/fix")
		time.Sleep(ages)
		w.expectClean()
		if copies := w.copies(); len(copies) != 1 || w.LinesWith(release) > 0 {
			t.Errorf("the release is still found, or has one of %d copies", len(copies))
		}
	})
}

func TestALineThatIsPushedToWithoutPauseStaysShort(t *testing.T) {
	for name, c := range map[string]struct {
		workers, maxPacks int
	}{"WithTwoWorkers": {2, 24}, "WithNone": {0, line.MaxPacks}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				for range c.workers {
					w.startWorker(&process{})
				}
				for i := range 400 {
					w.grow(trunk, 1)
					if packs := len(w.Record(trunk).Line.Packs); packs > c.maxPacks {
						t.Fatalf("after %d pushes the line has %d packs", i+1, packs)
					}
					time.Sleep(50 * time.Millisecond)
				}
				w.expectSound()
				w.startWorker(&process{})
				time.Sleep(ages)
				w.expectClean()
			})
		})
	}
}

func TestAPushSucceedsThoughItsOwnCompactionFails(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		tip := w.grow(trunk, line.MaxPacks-10)
		next := w.client.Commit(pushtest.Files{"last": "straw"}, tip)
		p := &process{at: 3, crashes: true, matters: func(call string) bool { return call == "commit" }}
		w.Gateway(w.Refs, p.packs(w)).Push(trunk, next, w.client.Pack(next, tip))
		w.tips[trunk] = next
		if !p.struck() {
			t.Error("the push did not try to compact")
		}
		w.expectSound()
	})
}

func TestShortBranchesAreNeverCompacted(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.startWorker(&process{})
		w.grow("refs/heads/topic", 5)
		time.Sleep(ages)
		if w.Packs.Counts().Commits != 6 {
			t.Errorf("6 pushes led to %d packs being written", w.Packs.Counts().Commits)
		}
	})
}

func TestBranchesExpireUnlessTheyArePushedTo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const ttl = 30 * time.Second
		w.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/kept"}, {Refs: "refs/heads/*", TTL: ttl}}
		w.startWorker(&process{})
		for _, ref := range []string{"kept", "idle", "busy"} {
			w.grow("refs/heads/"+ref, 1)
		}
		for range 5 {
			time.Sleep(ttl - time.Second)
			w.grow("refs/heads/busy", 1)
		}
		delete(w.tips, "refs/heads/idle")
		w.expectSound()
	})
}

func TestAFormerTrunkNeverExpires(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const ref, ttl = "refs/heads/old", time.Minute
		w.grow(ref, 1)
		time.Sleep(2 * ttl)
		for _, refs := range []cluster.Pattern{"refs/heads/*", ref} {
			repo := &cluster.Repo{Name: "demo", FormerTrunks: []string{ref}, Rules: []cluster.Rule{{Refs: refs, TTL: ttl}}}
			if expired(repo, w.Record(ref)) {
				t.Errorf("it has expired under a rule for %s", refs)
			}
			if repo.FormerTrunks = nil; !expired(repo, w.Record(ref)) {
				t.Errorf("another branch has not expired under a rule for %s", refs)
			}
		}
	})
}

func TestATimeToLiveDoesNotRunWhileARepositoryIsHidden(t *testing.T) {
	for _, phase := range []cluster.Phase{cluster.Restoring, cluster.Deleted} {
		inWorld(t, func(t *testing.T, w *world) {
			const ref, ttl = "refs/heads/topic", time.Minute
			w.grow(ref, 1)
			r, repo := w.Record(ref), &cluster.Repo{Rules: []cluster.Rule{{Refs: ref, TTL: ttl}}}
			state := &cluster.State{}
			state.Hide(repo, cluster.Hidden{Phase: phase})
			time.Sleep(2 * ttl)
			hidden := expired(repo, r)
			state.Reveal(repo, "demo", time.Now())
			time.Sleep(ttl / 2)
			served := expired(repo, r)
			time.Sleep(ttl)
			if hidden || served || !expired(repo, r) {
				t.Errorf("expired while %s: %v, soon after: %v, and in the end: %v", phase, hidden, served, expired(repo, r))
			}
		})
	}
}

func TestALogIsArchivedInPacksThatNeedNoIndexEntriesAndGoWithItsRetention(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const ref, moves = "refs/heads/topic", 150
		w.Repo.LogRetention = 8 * ages
		w.Repo.Rules = []cluster.Rule{{Refs: ref, TTL: time.Second}}
		w.grow(ref, moves)
		w.startWorker(&process{})
		time.Sleep(ages)

		delete(w.tips, ref)
		store := w.Gateway(w.Refs, w.Packs).Store
		w.Cache.Lose()
		log, err := reflog.Read(t.Context(), store, w.Repo, ref, time.Now(), 2*moves)
		if err != nil || len(log) != moves+1 || log[0].Pusher != "expiry" {
			t.Fatalf("with the cache lost, the log has %d entries: %v", len(log), err)
		}
		w.expectSound()

		archive := w.records()[slices.IndexFunc(w.records(), func(r *refdb.Record) bool { return !r.Exists() })]
		if len(w.records()) != 2 || len(archive.Locations()) == 0 {
			t.Fatalf("of %d records, a %s one names %d packs", len(w.records()), archive.Kind, len(archive.Locations()))
		}
		time.Sleep(w.Repo.LogRetention + ages)
		w.expectClean()
	})
}

func TestExpiryLosesToAPushThatCameAfterItsScan(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow("refs/heads/topic", 1)
		scanned := w.Record("refs/heads/topic")
		w.grow("refs/heads/topic", 1)
		w.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/topic", TTL: time.Second}}
		time.Sleep(time.Second)
		if err := New(Config{Catalog: w, ObjectDB: w.Store}).expire(t.Context(), scanned); !errors.Is(err, refdb.ErrMoved) {
			t.Errorf("expiry ended in %v", err)
		}
		w.expectSound()
	})
}

func TestAWorkerExpiresNothingByARuleThatHasBeenChanged(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow("refs/heads/topic", 1)
		w.Repo.Rules = []cluster.Rule{{Refs: "refs/heads/topic", TTL: time.Second}}
		time.Sleep(time.Second)
		if err := w.Store.RefDB.Enforce(t.Context(), w.State().Revision+1); err != nil {
			t.Fatal(err)
		}
		if err := New(Config{Catalog: w, ObjectDB: w.Store}).expire(t.Context(), w.Record("refs/heads/topic")); err == nil {
			t.Error("a worker that had not heard of the change deleted the ref")
		}
		w.expectSound()
	})
}

func TestAnUnreadableRecordProtectsThePacksOfItsSlot(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow("refs/heads/topic", 2)
		r := w.Record("refs/heads/topic")
		newer := refstore.Step{Key: r.Key, Expect: r.Version, Put: []byte("\x7f a format from the future")}
		if _, err := w.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{newer}}); err != nil {
			t.Fatal(err)
		}
		w.startWorker(&process{})
		time.Sleep(ages)
		if len(w.Packs.Names()) != 3 {
			t.Errorf("%d of 3 packs are left", len(w.Packs.Names()))
		}
	})
}

func TestAWorkerReclaimsNothingByAGracePeriodThatHasBeenMadeLonger(t *testing.T) {
	// The worker's catalog gives the old period throughout.
	changes := map[string]func(w *world) error{
		"WhileItWasAway": func(w *world) error { return w.Store.RefDB.Enforce(w.t.Context(), w.State().Revision+1) },
		"DuringItsScan": func(w *world) error {
			w.SetGrace(time.Hour)
			return nil
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				const private, shared = "refs/heads/private", "refs/heads/shared"
				tips := map[string]object.ID{private: w.grow(private, 2), shared: w.grow(shared, 2)}
				w.share(shared)
				w.remove(private)
				w.remove(shared)
				if err := change(w); err != nil {
					t.Fatal(err)
				}
				packs := len(w.Packs.Names())
				w.startWorker(&process{})
				time.Sleep(ages)
				for _, r := range w.records() {
					if r.Kind == refdb.FormerLine && r.Tip == tips[r.Ref()] {
						delete(tips, r.Ref())
					}
				}
				if left := len(w.Packs.Names()); len(tips) > 0 || left < packs {
					t.Errorf("%d packs of %d are left, and these can no longer be restored: %v", left, packs, tips)
				}
			})
		})
	}
}

func TestAReaderLeasesItsPacksBeforeAShorterGracePeriodIsActedOn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		catalog := shortenedGrace{w, time.Now().Add(time.Minute)}
		var leased atomic.Bool
		_, end := refdb.New(w.Refs, w.Cache, catalog).LeaseIfSlow(t.Context(), w.Repo.ID, func(func(packstore.Name, refdb.Reach) bool) {
			leased.Store(true)
		})
		defer end()
		w.grow("refs/heads/topic", 1)
		w.remove("refs/heads/topic")
		w.Refs.Raise(t.Context(), refstore.Fence{Packs: w.Refs.Advance()})
		packs := len(w.Packs.Names())
		owner := newShardOwner(New(Config{Catalog: catalog, Refs: w.Refs, ObjectDB: w.Store}), 1)
		owner.expirePins(t.Context())
		time.Sleep(time.Until(catalog.at))
		rest, _ := owner.expirePins(t.Context())
		if len(w.Packs.Names()) < packs {
			t.Error("the worker reclaimed a pack at once")
		}
		time.Sleep(rest)
		if !leased.Load() {
			t.Error("the reader has taken no lease")
		}
	})
}
