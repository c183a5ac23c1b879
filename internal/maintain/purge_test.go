package maintain

import (
	"context"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
)

// hide returns a worker in whose catalog the repository is hidden. The world's own gateway never hears of that.
func (w *world) hide(phase cluster.Phase) *Worker {
	c := catalog.NewMemory(*w.State())
	for range 2 { // to be well past the revision that the gateway has
		_, _ = c.AdvanceEpoch(w.t.Context())
	}
	if err := c.Update(w.t.Context(), func(state *cluster.State) error {
		state.Hide(state.RepoByID(w.Repo.ID), cluster.Hidden{Phase: phase, Name: w.Repo.Name, Since: time.Now()})
		return nil
	}); err != nil {
		w.t.Fatal(err)
	}
	store := objectdb.NewStore(refdb.New(w.Refs, w.Cache, c), w.Packs, 1<<20)
	return New(Config{Catalog: c, Edit: c.Update, ForgetRepo: c.ForgetRepo, Refs: w.Refs, ObjectDB: store})
}

func TestAPurgeWaitsForTheGracePeriodAndFencesPausedPushes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ctx := t.Context()
		w.Repo.LogRetention = time.Hour
		w.grow("refs/heads/team/topic", 2)
		w.grow("refs/tags/v1", 1)
		w.grow("refs/heads/former", 1)
		w.share("refs/heads/former")
		w.remove("refs/heads/former")
		if err := w.Store.RefDB.PutLanding(ctx, w.Repo.ID, w.root, []object.ID{w.root}); err != nil {
			t.Fatal(err)
		}
		worker := w.hide(cluster.Deleted)
		time.Sleep(grace - time.Second)
		if _, err := worker.purgeRepos(ctx); err != nil {
			t.Fatal(err)
		}
		w.expectSound()

		late := w.client.Commit(map[string]string{"new": "history"})
		paused := w.Request("refs/heads/late", object.ID{}, late, w.client.Pack(late))
		paused.Recheck = func(_ context.Context, watermark int64) (*cluster.State, error) {
			if watermark > w.State().Revision {
				return worker.Catalog.State(), nil
			}
			return w.State(), nil
		}
		time.Sleep(time.Second)
		if _, err := worker.purgeRepos(ctx); err != nil {
			t.Fatal(err)
		}
		if packs := len(w.Packs.Names()); packs > 0 || worker.repo(w.Repo.ID) != nil {
			t.Errorf("%d packs are left, and the catalog has %+v", packs, worker.repo(w.Repo.ID))
		}
		if err := w.Pusher.Push(ctx, paused)[0].Err; err == nil || len(w.records()) > 0 {
			t.Errorf("%d records are left, after a late push that ended with %v", len(w.records()), err)
		}
	})
}

func TestRetirementLeavesARestoreItsLenders(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const ref = "refs/heads/lender"
		w.grow(ref, 1)
		w.share(ref)
		name := w.Record(ref).Line.Name
		w.remove(ref)
		ctx, cancel := context.WithTimeout(t.Context(), ages)
		defer cancel()
		(&retirement{Worker: w.hide(cluster.Restoring)}).run(ctx)
		if r, err := w.Store.RefDB.Line(t.Context(), w.Repo.ID, name); err != nil || r.Line.Hidden > 0 {
			t.Errorf("before its borrowers could be restored, the line became %+v (%v)", r, err)
		}
	})
}

func TestAPurgeTakesTheNotesOfDeletedFiles(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ctx, file := t.Context(), lfs.PointerTo([]byte("secret"))
		anyone := func(context.Context, int64) (int64, error) { return 0, nil }
		isNoted := func() bool {
			notes, err := w.Store.RefDB.ReadLFSDeletions(ctx, w.Repo.ID, file)
			if err != nil {
				t.Fatal(err)
			}
			return notes[0].Kind == refdb.Note
		}
		if err := lfsdb.Put(ctx, w.Store, w.Repo.ID, file, strings.NewReader("secret"), refdb.StoreAgain, anyone); err != nil {
			t.Fatal(err)
		}
		if _, err := w.Store.RefDB.DeleteLFSFile(ctx, w.Repo.ID, file.OID, anyone); err != nil || !isNoted() {
			t.Fatalf("the deletion left no note: %v", err)
		}
		worker := w.hide(cluster.Deleted)
		time.Sleep(grace)
		if _, err := worker.purgeRepos(ctx); err != nil || isNoted() || worker.repo(w.Repo.ID) != nil {
			t.Errorf("the purge gave %v, and the note is left: %v", err, isNoted())
		}
	})
}

func TestNoRepositoryIsPurgedWhileAGroupMayHaveForked(t *testing.T) {
	for _, phase := range []cluster.Phase{cluster.Deleted, cluster.Purging} {
		inWorld(t, func(t *testing.T, w *world) {
			w.grow("refs/heads/topic", 2)
			worker, forked := w.hide(phase), true
			worker.AnyMayHaveForked = func(context.Context) bool { return forked }
			time.Sleep(grace)
			if _, err := worker.purgeRepos(t.Context()); err != nil || worker.repo(w.Repo.ID) == nil || !worker.repo(w.Repo.ID).Is(phase) {
				t.Fatalf("the purge gave %v, and left %+v", err, worker.repo(w.Repo.ID))
			}
			w.expectSound()
			forked = false
			if _, err := worker.purgeRepos(t.Context()); err != nil || len(w.Packs.Names()) > 0 {
				t.Errorf("afterwards the purge gave %v, and left %d packs", err, len(w.Packs.Names()))
			}
		})
	}
}
