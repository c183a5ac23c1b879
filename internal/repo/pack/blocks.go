package pack

import (
	"context"
	"fmt"
	"io"

	"coppice.dev/coppice/internal/store/packstore"
)

// blocks reads byte ranges of a pack, and remembers the last few blocks that it touched, since a
// search returns to them.
type blocks struct {
	store  packstore.Store
	at     packstore.Location
	recent *recentBlocks
}

// recentBlocks is shared by a Reader and its views.
type recentBlocks struct {
	kept [8]struct {
		number int64
		data   []byte
	}
	evict int
}

func (b *blocks) block(ctx context.Context, number int64) ([]byte, error) {
	for i := range b.recent.kept {
		if r := &b.recent.kept[i]; r.number == number && r.data != nil {
			return r.data, nil
		}
	}
	got, err := packstore.Read(ctx, b.store, b.at, number, 1)
	if err != nil {
		return nil, err
	}
	r := &b.recent.kept[b.recent.evict]
	r.number, r.data, b.recent.evict = number, got[0], (b.recent.evict+1)%len(b.recent.kept)
	return r.data, nil
}

// Location returns where the pack is stored.
func (b *blocks) Location() packstore.Location { return b.at }

// Release forgets the blocks that were touched, for a reader that is kept but will be idle.
func (b *blocks) Release() { clear(b.recent.kept[:]) }

func (b *blocks) check(from, to int64) error {
	if isWithin := from >= 0 && to >= from && to <= b.at.Size; !isWithin {
		return fmt.Errorf("%w: %s has no bytes %d to %d", ErrDamaged, b.at.Name, from, to)
	}
	return nil
}

// Bytes returns a range of the pack, which the caller must not change.
func (b *blocks) Bytes(ctx context.Context, from, to int64) ([]byte, error) {
	if err := b.check(from, to); err != nil || from == to {
		return nil, err
	}
	if number := from / packstore.BlockBytes; number == (to-1)/packstore.BlockBytes {
		data, err := b.block(ctx, number)
		if err != nil {
			return nil, err
		}
		return data[from%packstore.BlockBytes:][: to-from : to-from], nil
	}
	joined := make(appender, 0, to-from)
	err := b.Copy(ctx, &joined, from, to)
	return joined, err
}

// Copy writes a range of the pack to w, in bounded memory.
func (b *blocks) Copy(ctx context.Context, w io.Writer, from, to int64) error {
	if err := b.check(from, to); err != nil {
		return err
	}
	// A range of two blocks is most often a small entry or row that straddles them, so those are remembered.
	if (to-1)/packstore.BlockBytes-from/packstore.BlockBytes >= 2 {
		return b.stream(ctx, w, from, to)
	}
	for from < to {
		block, err := b.block(ctx, from/packstore.BlockBytes)
		if err == nil {
			from, err = writeWithin(w, block, from, to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *blocks) stream(ctx context.Context, w io.Writer, from, to int64) error {
	for run, err := range packstore.Stream(ctx, b.store, b.at, from/packstore.BlockBytes, (to-1)/packstore.BlockBytes+1) {
		for i := 0; i < len(run) && err == nil; i++ {
			from, err = writeWithin(w, run[i], from, to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeWithin writes what a block has of a range that begins in it, and returns where the rest begins.
func writeWithin(w io.Writer, block []byte, from, to int64) (rest int64, _ error) {
	block = block[from%packstore.BlockBytes:]
	n, err := w.Write(block[:min(int64(len(block)), to-from)])
	return from + int64(n), err
}

type appender []byte

func (a *appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}
