// Package storetest is the contract that every packstore.Store must keep.
package storetest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/packstore"
)

// Run checks a Store.
func Run(t *testing.T, store packstore.Store) {
	for name, check := range map[string]func(*testing.T, packstore.Store){
		"PacksOfEverySizeReadBack":     packsOfEverySizeReadBack,
		"ConcurrentPacksDoNotMix":      concurrentPacksDoNotMix,
		"ReadsOutsideAPackFail":        readsOutsideAPackFail,
		"UnfinishedPacksDoNotExist":    unfinishedPacksDoNotExist,
		"AbortAfterCommitDoesNothing":  abortAfterCommitDoesNothing,
		"DeletedPacksAreGoneOthersNot": deletedPacksAreGoneOthersNot,
	} {
		t.Run(name, func(t *testing.T) { check(t, store) })
	}
}

// sizes straddle the limits at which some store changes its ways.
var sizes = []int{0, 1, packstore.BlockBytes, packstore.BlockBytes + 1, 1 << 20, 1<<20 + 1, 8 << 20, 16<<20 + 5}

// Random returns size random bytes.
func Random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// Put stores data under a new name in slot 7. It writes in odd pieces, from a buffer that it reuses.
func Put(t testing.TB, store packstore.Store, data []byte) packstore.Location {
	t.Helper()
	at, err := TryPut(t.Context(), store, packstore.NewName(1, 7, 1), data)
	if err != nil {
		t.Fatalf("writing %d bytes: %v", len(data), err)
	}
	return at
}

// TryPut is Put for a write that may fail.
func TryPut(
	ctx context.Context, store packstore.Store, name packstore.Name, data []byte,
) (packstore.Location, error) {
	w := store.Create(ctx, name)
	defer w.Abort()
	var buf []byte
	for piece := range slices.Chunk(data, 70_001) {
		buf = append(buf[:0], piece...)
		if _, err := w.Write(buf); err != nil {
			return packstore.Location{}, err
		}
	}
	clear(buf)
	return w.Commit()
}

// Expect fails the test unless a pack holds data.
func Expect(t testing.TB, store packstore.Store, at packstore.Location, data []byte) {
	t.Helper()
	blocks, err := store.ReadBlocks(t.Context(), at, 0, int(at.Blocks()))
	if err != nil || !slices.EqualFunc(blocks, packstore.Split(data), bytes.Equal) {
		t.Errorf("a pack of %d bytes came back different, in %d blocks: %v", len(data), len(blocks), err)
	}
}

func packsOfEverySizeReadBack(t *testing.T, store packstore.Store) {
	for _, size := range sizes {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			data := Random(size)
			at, want := Put(t, store, data), packstore.Split(data)
			if at.Size != int64(size) {
				t.Fatalf("the location's size is %d", at.Size)
			}
			for _, first := range []int{len(want) / 2, max(0, len(want)-1)} {
				count := min(3, len(want)-first)
				got, err := store.ReadBlocks(t.Context(), at, int64(first), count)
				if err != nil || !slices.EqualFunc(got, want[first:first+count], bytes.Equal) {
					t.Errorf("%d blocks from %d came back different: %v", count, first, err)
				}
			}
			Expect(t, store, at, data)
		})
	}
}

func concurrentPacksDoNotMix(t *testing.T, store packstore.Store) {
	var writers sync.WaitGroup
	for i := range 50 {
		writers.Go(func() {
			data := Random(1 + i*2000)
			at, err := TryPut(t.Context(), store, packstore.NewName(1, 7, 1), data)
			if err != nil {
				t.Error(err)
				return
			}
			Expect(t, store, at, data)
		})
	}
	writers.Wait()
}

func readsOutsideAPackFail(t *testing.T, store packstore.Store) {
	at := Put(t, store, Random(packstore.BlockBytes+1))
	for _, span := range [][2]int{{-1, 1}, {0, 3}, {2, 1}, {0, -1}} {
		_, err := store.ReadBlocks(t.Context(), at, int64(span[0]), span[1])
		if err == nil || errors.Is(err, packstore.ErrGone) {
			t.Errorf("reading %d blocks from %d gave %v", span[1], span[0], err)
		}
	}
}

func unfinishedPacksDoNotExist(t *testing.T, store packstore.Store) {
	for _, size := range []int{100, 9 << 20} {
		at := Put(t, store, Random(size))
		at.Name = packstore.NewName(1, 7, 1)
		ctx, cancel := context.WithCancel(t.Context())
		w := store.Create(ctx, at.Name)
		if _, err := w.Write(Random(size)); err != nil {
			t.Fatal(err)
		}
		expectGone(t, store, at)
		cancel()
		if _, err := w.Commit(); err == nil {
			t.Error("a cancelled pack was committed")
		}
		w.Abort()
		expectGone(t, store, at)
	}
}

func abortAfterCommitDoesNothing(t *testing.T, store packstore.Store) {
	data := Random(9 << 20)
	ctx, cancel := context.WithCancel(t.Context())
	at, err := TryPut(ctx, store, packstore.NewName(1, 7, 1), data)
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	Expect(t, store, at, data)
}

func deletedPacksAreGoneOthersNot(t *testing.T, store packstore.Store) {
	data := Random(100)
	small, large, kept := Put(t, store, data), Put(t, store, Random(9<<20)), Put(t, store, data)
	Expect(t, store, small, data)
	rpctest.Eventually(t, "the last copies have arrived and been deleted", func() bool {
		if err := store.Delete(t.Context(), small, large); err != nil {
			t.Fatal(err)
		}
		return gone(t, store, small) && gone(t, store, large)
	})
	if err := store.Delete(t.Context(), small, large); err != nil {
		t.Errorf("deleting again: %v", err)
	}
	Expect(t, store, kept, data)
}

func gone(t *testing.T, store packstore.Store, at packstore.Location) bool {
	_, err := store.ReadBlocks(t.Context(), at, 0, 1)
	return errors.Is(err, packstore.ErrGone)
}

func expectGone(t *testing.T, store packstore.Store, at packstore.Location) {
	t.Helper()
	if !gone(t, store, at) {
		t.Errorf("a pack of %d bytes that should not exist does not give ErrGone", at.Size)
	}
}
