package maintain

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestStatusesAndOutcomesExpireAndGoWithTheirRepository(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ctx := t.Context()
		must := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		note := func(name string) {
			must(checks.Report(ctx, w.Store.RefDB, w.Repo, checks.Status{Commit: w.root, Name: name}, nil))
			q, c := checks.Queue{DB: w.Store.RefDB, Repo: w.Repo.ID, Branch: name}, &checks.Change{}
			c.Drop(checks.Withdrawn, "")
			must(nil, q.Save(ctx, c))
		}
		want := func(counts ...int) {
			t.Helper()
			for i, kind := range refstore.NoteKinds {
				got := 0
				for r, err := range w.Store.RefDB.Notes(ctx, refstore.Range{Kind: kind, Repo: w.Repo.ID}) {
					must(r, err)
					got++
				}
				if got != counts[i] {
					t.Errorf("%d records of kind %c are left, want %d", got, kind, counts[i])
				}
			}
		}
		note("old")
		time.Sleep(checks.Lifetime - time.Minute)
		note("new")
		time.Sleep(time.Minute)
		worker := w.hide(cluster.Purging)
		must(newShardOwner(worker, 1).expireNotes(ctx))
		want(2, 2, 1)
		must(worker.purgeRepos(ctx))
		want(0, 0, 0)
	})
}
