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

func TestWhoeverHadAChangeEndUnderAnEarlierReleaseCannotApproveIt(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		ctx, db := t.Context(), w.Store.RefDB
		review := []cluster.Check{{Name: "review", Approval: true, SelfApproval: new(false), Reporters: []cluster.Pattern{"*"}}}
		q, c := checks.Queue{DB: db, Repo: w.Repo.ID, Branch: "refs/heads/release"}, &checks.Change{Commit: w.root, Pusher: "ann"}
		c.Drop(checks.Withdrawn, "")
		c.Pushers = nil // Release 0.5 has none.
		if err := q.Save(ctx, c); err != nil {
			t.Fatal(err)
		}
		if _, err := newShardOwner(New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store}), 1).expireNotes(ctx); err != nil {
			t.Fatal(err)
		}
		for _, approver := range []string{"ann", "cat"} {
			_, err := checks.Report(ctx, db, w.Repo, checks.Status{Commit: w.root, Name: "review", State: checks.Success, Reporter: approver}, nil)
			verdict, unread := checks.VerdictOn(ctx, db, w.Repo.ID, w.root, review, checks.PusherOf("bob", ""))
			if err != nil || unread != nil || (verdict.State == checks.Success) != (approver == "cat") {
				t.Errorf("after the approval of %s it is %s: %v, %v", approver, verdict.State, err, unread)
			}
		}
	})
}
