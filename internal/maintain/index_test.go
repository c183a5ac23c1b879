package maintain

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/storetest"
	"coppice.dev/coppice/internal/store/refstore"
)

// beforeMove is the records, with a step before each swap of a ref that may fail it.
type beforeMove struct {
	refstore.Store
	step func(*refdb.Record) error
}

func (b beforeMove) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if first := txn.Steps[0]; first.Key.Kind == refstore.KindRef {
		next, _ := refdb.Decode(refstore.Entry{Key: first.Key, Version: 1, Value: first.Put})
		if err := b.step(next); err != nil {
			return refstore.Absent, err
		}
	}
	return b.Store.Swap(ctx, txn)
}

func TestClearingUpAfterAFailedPushSparesTheIndexEntryOfASlowSecondTry(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const ref = "refs/heads/topic"
		old := w.grow(ref, 1)
		tip := w.client.Commit(pushtest.Files{"file": "new"}, old)
		var failed *refdb.Record
		first := beforeMove{w.Refs, func(r *refdb.Record) error { failed = r; return refstore.ErrUnavailable }}
		if w.Gateway(first, w.Packs).Try(ref, tip, w.client.Pack(tip, old)) == nil {
			t.Fatal("the first try went through")
		}

		time.Sleep(time.Second)
		second := beforeMove{w.Refs, func(*refdb.Record) error {
			time.Sleep(ages)
			return New(Config{Catalog: w, ObjectDB: w.Store}).dropOrphanEntries(t.Context(), failed.Locations()[1])
		}}
		pushed := w.Gateway(second, w.Packs).Push(ref, tip, w.client.Pack(tip, old))
		if lines, _ := w.Store.NewReader(w.Repo).IndexedLines(t.Context(), tip); !slices.Contains(lines, pushed.Line.Name) {
			t.Error("an acknowledged commit is not in the index")
		}
	})
}

// The ref log's packs hold no objects, and an orphan's name does not say what kind it is.
func TestAnOrphanThatIsNoGitPackHasNoIndexEntriesToDrop(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for _, size := range []int{10, 500} {
			at, err := storetest.TryPut(t.Context(), w.Packs, packstore.NewName(w.Repo.ID, 1, 1), bytes.Repeat([]byte("4"), size))
			if err == nil {
				err = New(Config{Catalog: w, ObjectDB: w.Store}).dropOrphanEntries(t.Context(), at)
			}
			if err != nil {
				t.Error(err)
			}
		}
	})
}
