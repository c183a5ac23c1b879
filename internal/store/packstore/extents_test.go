package packstore_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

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

// slowStore takes a second to write each pack, and another to commit it. The commit of the pack called failing fails.
type slowStore struct {
	packstore.Store
	failing packstore.Name
}

type slowWriter struct {
	packstore.Writer
	fails bool
}

func (s slowStore) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return slowWriter{s.Store.Create(ctx, name), name == s.failing}
}

func (w slowWriter) Write(p []byte) (int, error) {
	time.Sleep(time.Second)
	return w.Writer.Write(p)
}

func (w slowWriter) Commit() (packstore.Location, error) {
	time.Sleep(time.Second)
	if w.fails {
		return packstore.Location{}, packstore.ErrFull
	}
	return w.Writer.Commit()
}

func TestAnExtentIsCommittedWhileTheNextIsWrittenAndAnyFailureCounts(t *testing.T) {
	const extents = 3
	synctest.Test(t, func(t *testing.T) {
		name := packstore.NewName(1, 2, 3)
		for i, failing := 0, name; i <= extents; i, failing = i+1, failing.Next() {
			store, began := packstore.NewMemory(), time.Now()
			w := packstore.NewExtentWriter(t.Context(), slowStore{store, failing}, name, 0)
			w.Write(make([]byte, extents*packstore.MinExtentBytes))
			_, err := w.Commit()
			w.Abort()
			left, took := len(store.Names()), time.Since(began)
			if i < extents && (!errors.Is(err, packstore.ErrFull) || left > 0) {
				t.Errorf("extent %d failed, which gave %v and left %d", i, err, left)
			}
			if i == extents && (left != extents || took != (extents+1)*time.Second) {
				t.Errorf("%d extents were stored in %v (%v)", left, took, err)
			}
		}
	})
}

// farStore takes an hour to commit a pack.
type farStore struct{ packstore.Store }

type farWriter struct{ packstore.Writer }

func (s farStore) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return farWriter{s.Store.Create(ctx, name)}
}

func (w farWriter) Commit() (packstore.Location, error) {
	time.Sleep(time.Hour)
	return w.Writer.Commit()
}

func TestSmallExtentsAreCommittedSideBySideAndAnyFailureCounts(t *testing.T) {
	const small = 32
	synctest.Test(t, func(t *testing.T) {
		name := packstore.NewName(1, 2, 3)
		for i, failing := 0, name; i <= 1+small; i, failing = i+1, failing.Next() {
			store, began, data := packstore.NewMemory(), time.Now(), make([]byte, packstore.MinExtentBytes/2)
			w := packstore.NewExtentWriter(t.Context(), farStore{slowStore{store, failing}}, name, 0)
			w.Write(data)
			for b := range byte(small) {
				w.EndSection()
				w.Write([]byte{b})
				data = append(data, b)
			}
			at, err := w.Commit()
			rounds := int(time.Since(began).Hours())
			w.Abort()
			if i <= small {
				if left := len(store.Names()); !errors.Is(err, packstore.ErrFull) || left > 0 {
					t.Errorf("extent %d failed, which gave %v and left %d", i, err, left)
				}
				continue
			}
			blocks, err := store.ReadBlocks(t.Context(), at, 0, int(at.Blocks()))
			if err != nil || !bytes.Equal(bytes.Join(blocks, nil), data) || rounds != 3 {
				t.Errorf("the pack is wrong, or its %d extents took %d rounds and not 3 (%v)", len(at.Extents), rounds, err)
			}
		}
	})
}
