package maintain

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

// slotDown is the records with one slot's shard out of reach.
type slotDown struct {
	refstore.Store
	slot cluster.Slot
}

func (s slotDown) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Store.Read(ctx, queries...)
	for i, q := range queries {
		if q.Key.Slot() == s.slot {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func (s slotDown) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if txn.Slot() == s.slot {
		return refstore.Absent, refstore.ErrUnavailable
	}
	return s.Store.Swap(ctx, txn)
}

func TestARefIsCreatedInADirectoryWhoseShardIsDownOnlyIfTheDirectoryStands(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		// Each try is through a gateway that has nothing cached.
		create := func(directory, name string) error {
			down := slotDown{w.Refs, refstore.Key{Repo: w.Repo.ID, Name: directory}.Slot()}
			return w.Gateway(down, w.Packs).Try(directory+name, w.root, nil)
		}
		expect := func(when, name string) {
			t.Helper()
			if err := create("refs/heads/team", name); err != nil {
				t.Errorf("%s: %v", when, err)
			}
		}
		for _, ref := range []string{"refs/heads/team/a", "refs/heads/emptied/a", "refs/heads/taken/a"} {
			w.grow(ref, 1)
		}
		expect("at first", "/b")

		w.remove("refs/heads/emptied/a")
		w.startWorker(&process{})
		for slices.ContainsFunc(w.records(), func(r *refdb.Record) bool { return r.Ref() == "refs/heads/emptied" }) {
			time.Sleep(time.Second)
			expect("while another directory is retired", time.Now().Format("/150405"))
		}

		w.remove("refs/heads/taken/a")
		w.grow("refs/heads/taken", 1)
		time.Sleep(grace)
		expect("after a ref took another directory's name", "/c")
		if err := create("refs/heads/taken", "/b"); !errors.Is(err, refstore.ErrUnavailable) {
			t.Errorf("a copy of a marker that is gone let a ref in below another: %v", err)
		}
		refusal, _ := errors.AsType[*push.Refusal](w.Try("refs/heads/team", w.root, nil))
		if refusal == nil || w.Record("refs/heads/team").Tip != (object.ID{}) {
			t.Error("a ref took the name of a directory that is in use")
		}
	})
}
