package fetch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"math"

	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
)

// windowBytes is how much of a bulk is read at a time.
var windowBytes = limit.Of[int64](1<<20, 1<<10)

// bulk is the first packs of a line that has no bases, as one Git pack: a header, their entries, and
// a checksum. It is never stored, and as packs are immutable it is the same wherever it is put together.
type bulk struct {
	packs    []packstore.Location
	checksum checksum
	// line is the one that had the packs, and last is the position with which they end.
	line line.Name
	last line.Position
}

func newBulk(of line.Name, packs []line.Pack) bulk {
	b := bulk{line: of, last: packs[len(packs)-1].Last}
	for _, p := range packs {
		b.packs = append(b.packs, p.Location)
	}
	return b
}

func (b bulk) hash() string { return hex.EncodeToString(b.checksum[:]) }

// name identifies the content, which does not depend on where the packs are.
func (b bulk) name() string {
	hash := sha256.New()
	for _, at := range b.packs {
		_, _ = hash.Write(at.Name.Nonce[:])
	}
	return string(hash.Sum(nil))
}

func (b bulk) packNames(yield func(packstore.Name, line.ID) bool) {
	for _, at := range b.packs {
		if !yield(at.Name, b.line.ID) {
			return
		}
	}
}

// bulkReader reads a bulk from any offset.
type bulkReader struct {
	ctx             context.Context
	header, trailer []byte
	pieces          []piece
	size, offset    int64
	// window holds the bytes from offset on that have been read ahead.
	window bytes.Buffer
	// narrow is set if that may be one block at most.
	narrow *narrowDownload
}

func (b bulk) open(ctx context.Context, store packstore.Store) (*bulkReader, error) {
	r := &bulkReader{ctx: ctx, trailer: b.checksum[:]}
	var all plan
	for _, at := range b.packs {
		p, err := pack.Open(ctx, store, at)
		if err != nil {
			return nil, err
		}
		x, err := p.Extent(ctx, 0, math.MaxUint32)
		if err != nil {
			return nil, err
		}
		sequential := p.Sequential()
		for _, run := range x.Runs() {
			all.copyRun(sequential, run)
		}
		p.Release()
	}
	if all.objects > math.MaxUint32 {
		return nil, errTooLarge
	}
	var header bytes.Buffer
	packfile.NewWriter(&header, uint32(all.objects))
	r.header, r.pieces = header.Bytes(), all.pieces
	r.size = all.copiedBytes + int64(len(r.header)+len(r.trailer))
	return r, nil
}

func (r *bulkReader) Read(p []byte) (int, error) {
	if r.window.Len() == 0 {
		if err := r.narrow.inTurn(r.ctx, r.readAhead); err != nil {
			return 0, err
		}
	}
	n, err := r.window.Read(p)
	r.offset += int64(n)
	return n, err
}

func (r *bulkReader) readAhead() error {
	at := r.offset
	if at < int64(len(r.header)) {
		r.window.Write(r.header[at:])
		return nil
	}
	at -= int64(len(r.header))
	step := windowBytes
	if r.narrow != nil {
		step = min(step, packstore.BlockBytes)
	}
	for _, part := range r.pieces {
		at += part.from
		if at < part.to {
			err := part.pack.Copy(r.ctx, &r.window, at, min(at-at%step+step, part.to))
			part.pack.Release()
			return err
		}
		at -= part.to
	}
	r.window.Write(r.trailer[min(at, int64(len(r.trailer))):])
	return nil
}

func (r *bulkReader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.size
	}
	if offset < 0 {
		return 0, errors.New("seek before the start of a pack")
	}
	r.offset = offset
	r.window.Reset()
	return offset, nil
}
