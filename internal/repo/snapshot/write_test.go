package snapshot_test

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"math"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/snapshot"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/storetest"
)

func TestALayerStaysWhileItIsMuchLargerThanThoseAbove(t *testing.T) {
	for _, c := range []struct {
		kib  []int64
		keep int
	}{
		{nil, 0},
		{[]int64{100}, 0},
		{[]int64{9000}, 1},
		{[]int64{9000, 100}, 1},
		{[]int64{9000, 1000, 300}, 3},
		{[]int64{9000, 1000, 400}, 1},
		{[]int64{9000, 2800, 300}, 0},
		{[]int64{1e8, 1e7, 1e6, 1e5, 1e4, 1e3}, 5},
	} {
		var layers []packstore.Location
		for _, kib := range c.kib {
			layers = append(layers, packstore.Location{Size: kib << 10})
		}
		if got := snapshot.Keep(layers); got != c.keep {
			t.Errorf("of layers of %v KiB, %d stay, want %d", c.kib, got, c.keep)
		}
	}
}

func TestALayerOfEitherObjectFormatReadsBack(t *testing.T) {
	for _, f := range []object.Format{object.SHA1, object.SHA256} {
		objects := map[object.ID]snapshot.Object{}
		add := func(kind object.Type, data []byte) object.ID {
			id, _ := f.Hash(kind, data)
			objects[id] = snapshot.Object{Entry: pack.Entry{ID: id, Type: kind, Size: int64(len(data))}, Whole: packfile.AppendWhole(nil, kind, data)}
			return id
		}
		blob := add(object.TypeBlob, []byte("text"))
		tree := add(object.TypeTree, f.Append([]byte("100644 file\x00"), blob))
		source := func(_ context.Context, ids []object.ID) iter.Seq2[snapshot.Object, error] {
			return func(yield func(snapshot.Object, error) bool) {
				for i := 0; i < len(ids) && yield(objects[ids[i]], nil); i++ {
				}
			}
		}
		var layer bytes.Buffer
		store := packstore.NewMemory()
		if err := snapshot.NewReader(store, nil).WriteLayer(t.Context(), &layer, tree, source, t.TempDir()); err != nil {
			t.Fatalf("in %v: %v", f, err)
		}
		r := snapshot.NewReader(store, []packstore.Location{storetest.Put(t, store, layer.Bytes())})
		root, _, findErr := r.Find(t.Context(), tree)
		checkout, err := r.NewCheckout(t.Context())
		if err = errors.Join(findErr, err); err == nil {
			err = checkout.Add(t.Context(), root, math.MaxInt64)
		}
		if err != nil {
			t.Fatalf("in %v: %v", f, err)
		}
		if has, err := checkout.Has(t.Context(), blob); !has {
			t.Errorf("in %v, the graph does not lead from the tree to its file: %v", f, err)
		}
	}
}
