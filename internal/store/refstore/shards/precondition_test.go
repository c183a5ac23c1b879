package shards

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestASwapIsHeldUntilWhatMustComeFirstIsSeen(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.fixture()
	old := f.Set(f.Key("x"), "old")
	txn := refstore.Txn{After: []byte("copies"), Steps: []refstore.Step{{Key: old.Key, Expect: old.Version, Put: []byte("new")}}}
	var waits atomic.Int32
	// swap sends the transaction, and has the shard's wait end with seen.
	swap := func(seen error) (err error) {
		r.await.Store(new(refstore.Precondition(func(ctx context.Context, after []byte) error {
			first := waits.Add(1) == 1
			now := f.Store.Read(ctx, refstore.Query{Key: old.Key})[0]
			if string(after) != "copies" || first && now.Err == nil && now.Version != old.Version {
				t.Errorf("while the shard waited for %q, the key was %q", after, now.Value)
			}
			return seen
		})))
		grouptest.Await(t, "a verdict", func() bool {
			_, err = f.Store.Swap(t.Context(), txn)
			return !errors.Is(err, refstore.ErrUnknown) && !errors.Is(err, refstore.ErrUnavailable)
		})
		return err
	}

	lost := errors.New("the copies were lost")
	if err := swap(lost); !errors.Is(err, refstore.ErrUnmet) || f.Get(old.Key).Version != old.Version {
		t.Fatalf("without its copies the swap gave %v, and left %q", err, f.Get(old.Key).Value)
	}
	if err := swap(nil); string(f.Get(old.Key).Value) != "new" {
		t.Fatalf("with its copies the swap gave %v", err)
	}
	// A writer that lost the reply learns what happened, even from a leader that cannot see the copies.
	if conflict, ok := errors.AsType[*refstore.ConflictError](swap(lost)); !ok || string(conflict.Current[0].Value) != "new" {
		t.Errorf("sent again, the swap met %+v", conflict)
	}
}
