package packstore_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"coppice.dev/coppice/internal/store/packstore"
)

func TestExtentsThatEndAtAnyByteAreReadAsOnePack(t *testing.T) {
	store, data := packstore.NewMemory(), make([]byte, 10<<20+7)
	rand.NewChaCha8([32]byte{}).Read(data)
	w := packstore.NewExtentWriter(t.Context(), store, packstore.NewName(1, 2, 3), 0)
	for _, section := range [][]byte{data[:5<<20+1], data[5<<20+1 : 5<<20+9], nil, data[5<<20+9:]} {
		w.Write(section)
		w.EndSection()
	}
	at, err := w.Commit()
	w.Abort()
	if err != nil || len(at.Extents) != 5 {
		t.Fatalf("the pack is at %+v (%v)", at, err)
	}
	for first := range at.Blocks() {
		for _, count := range []int{1, int(min(3, at.Blocks()-first))} {
			start, end, _ := at.Span(first, count)
			blocks, err := store.ReadBlocks(t.Context(), at, first, count)
			if err != nil || len(blocks) != count || !bytes.Equal(bytes.Join(blocks, nil), data[start:end]) {
				t.Fatalf("%d blocks from %d are wrong (%v)", count, first, err)
			}
		}
	}

	store.Delete(t.Context(), at)
	if left := len(store.Names()); left != 5 {
		t.Errorf("deleting the pack left %d of its extents, which another may share", left)
	}
	store.Delete(t.Context(), at.Extents[0])
	_, err = store.ReadBlocks(t.Context(), at, 0, 1)
	if failure, is := errors.AsType[*packstore.NoCopyError](err); !is || failure.Name != at.Name {
		t.Errorf("with an extent gone, the pack gives %v", err)
	}
}

func TestAPackThatIsGivenUpDeletesOnlyItsOwnExtents(t *testing.T) {
	store := packstore.NewMemory()
	shared, _ := store.Create(t.Context(), packstore.NewName(1, 2, 3)).Commit()
	w := packstore.NewExtentWriter(t.Context(), store, packstore.NewName(1, 2, 3), 0)
	w.Write(make([]byte, 9<<20))
	w.Share(shared)
	w.Abort()
	if left := store.Names(); len(left) != 1 || left[0] != shared.Name {
		t.Errorf("the store has %v", left)
	}
}
