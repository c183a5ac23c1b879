package reflog

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wire"
)

// A pack of an archive is a sorted table. The pack store checksums it.
//
//	4 bytes  the length of the index
//	index    for each block: its first and last ref, the times of its earliest and latest entry, and its length
//	blocks   rows, each a ref and one of its log tails, by ref and then by time

const (
	indexLengthBytes = 4
	// blocksPerRead is how many of the pack store's blocks are asked for at a time.
	blocksPerRead = 32
)

// blockBytes is the size at which a block is closed.
var blockBytes = limit.Of(packstore.BlockBytes, 256)

// row is one log tail of a ref. Two runs of encoded rows, joined, are a run of rows.
type row struct {
	ref     string
	logTail []byte
}

func (r row) appendTo(w wire.Writer) wire.Writer {
	w.Text(r.ref)
	w.Bytes(r.logTail)
	return w
}

func decodeRows(encoded []byte) (rows []row, _ error) {
	in := wire.NewReader(encoded)
	for in.More() {
		rows = append(rows, row{in.Text(), in.Bytes()})
	}
	return rows, in.Done()
}

// block is an entry of a pack's index.
type block struct {
	firstRef, lastRef string
	earliest, latest  time.Time
	start, end        int64
}

// writePack sorts encoded rows, and writes them with their index.
func writePack(out io.Writer, encoded []byte) error {
	rows, err := decodeRows(encoded)
	if err != nil {
		return err
	}
	type timed struct {
		row
		first, last int64
	}
	sorted := make([]timed, len(rows))
	for i, r := range rows {
		sorted[i].row = r
		if t, _ := decodeLogTail(r.logTail); len(t.entries) > 0 { // A reader of that ref will report a bad one.
			sorted[i].first, sorted[i].last = t.entries[0].Time.UnixMicro(), t.entries[len(t.entries)-1].Time.UnixMicro()
		}
	}
	slices.SortFunc(sorted, func(a, b timed) int { return cmp.Or(cmp.Compare(a.ref, b.ref), cmp.Compare(a.first, b.first)) })

	index, blocks := make(wire.Writer, indexLengthBytes), make(wire.Writer, 0, len(encoded))
	for len(sorted) > 0 {
		span, start := sorted[0], len(blocks)
		index.Text(span.ref)
		for ; len(sorted) > 0 && len(blocks)-start < blockBytes; sorted = sorted[1:] {
			r := sorted[0]
			blocks = r.appendTo(blocks)
			span.ref, span.first, span.last = r.ref, min(span.first, r.first), max(span.last, r.last)
		}
		index.Text(span.ref)
		index.Int(span.first)
		index.Int(span.last)
		index.Uint(uint64(len(blocks) - start))
	}
	binary.BigEndian.PutUint32(index, uint32(len(index)-indexLengthBytes))
	_, err = out.Write(append(index, blocks...))
	return err
}

func readIndex(ctx context.Context, packs packstore.Store, at packstore.Location) (blocks []block, _ error) {
	length, err := readRange(ctx, packs, at, 0, indexLengthBytes)
	if err != nil {
		return nil, err
	}
	start := indexLengthBytes + int64(binary.BigEndian.Uint32(length))
	index, err := readRange(ctx, packs, at, indexLengthBytes, start)
	if err != nil {
		return nil, err
	}
	in := wire.NewReader(index)
	for in.More() {
		b := block{in.Text(), in.Text(), time.UnixMicro(in.Int()), time.UnixMicro(in.Int()), start, start + int64(in.Uint())}
		blocks, start = append(blocks, b), b.end
	}
	coversPack := len(blocks) != 0 && start == at.Size
	if in.Done() != nil || !coversPack {
		return nil, fmt.Errorf("the index of log pack %s: %w", at.Name, wire.ErrMalformed)
	}
	return blocks, nil
}

// ReadRows returns all the rows of a pack, encoded.
func ReadRows(ctx context.Context, packs packstore.Store, at packstore.Location) ([]byte, error) {
	blocks, err := readIndex(ctx, packs, at)
	if err != nil {
		return nil, err
	}
	return readRange(ctx, packs, at, blocks[0].start, at.Size)
}

// readRange returns a copy of the bytes of a pack from start up to end.
func readRange(ctx context.Context, packs packstore.Store, at packstore.Location, start, end int64) ([]byte, error) {
	if isWithin := start >= 0 && start < end && end <= at.Size; !isWithin {
		return nil, fmt.Errorf("log pack %s: %w", at.Name, wire.ErrMalformed)
	}
	if err := budget.Work(ctx, end-start); err != nil {
		return nil, err
	}
	var data []byte
	for n := start / packstore.BlockBytes; n*packstore.BlockBytes < end; n += blocksPerRead {
		count := min(blocksPerRead, (end-1)/packstore.BlockBytes-n+1)
		blocks, err := packs.ReadBlocks(ctx, at, n, int(count))
		if err != nil {
			return nil, err
		}
		data = append(data, slices.Concat(blocks...)...)
	}
	return data[start%packstore.BlockBytes:][:end-start], nil
}
