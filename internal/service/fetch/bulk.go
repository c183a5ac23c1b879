package fetch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/panics"
)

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

func (b bulk) hash() string { return b.checksum.String() }

// name identifies the content, which does not depend on where the packs are.
func (b bulk) name() string {
	hash := sha256.New()
	for _, at := range b.packs {
		_, _ = hash.Write(at.Name.Nonce[:])
	}
	return string(hash.Sum(nil))
}

func (b bulk) packNames(yield func(packstore.Name, refdb.Reach) bool) {
	for _, at := range b.packs {
		if !yield(at.Name, refdb.Reach{Line: b.line, Position: b.last}) {
			return
		}
	}
}

// bulkReader reads a bulk from any offset. Unless it is read to the end, its context must end.
type bulkReader struct {
	format          object.Format
	ctx             context.Context
	header, trailer []byte
	pieces          []piece
	size, offset    int64
	// ahead has the bytes from offset on, once reading has begun.
	ahead *io.PipeReader
	// A narrow download has a window of one block at most, in place of that.
	narrow *narrowDownload
	window bytes.Buffer
}

func (b bulk) open(ctx context.Context, store packstore.Store) (*bulkReader, error) {
	r := &bulkReader{ctx: ctx}
	var all plan
	for _, at := range b.packs {
		p, err := pack.Open(ctx, store, at)
		if err != nil {
			return nil, err
		}
		r.format = p.Format()
		x, err := p.Stretch(ctx, 0, math.MaxUint32)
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
	packfile.NewWriter(r.format, &header, uint32(all.objects))
	r.header, r.pieces, r.trailer = header.Bytes(), all.pieces, r.format.Bytes(&b.checksum)
	r.size = all.copiedBytes + int64(len(r.header)+len(r.trailer))
	return r, nil
}

func (r *bulkReader) Read(p []byte) (int, error) {
	from, err := r.source()
	if err != nil {
		return 0, err
	}
	n, err := from.Read(p)
	r.offset += int64(n)
	return n, err
}

// source returns where the bytes from offset on are.
func (r *bulkReader) source() (_ io.Reader, err error) {
	if r.narrow != nil {
		if r.window.Len() == 0 {
			err = r.narrow.inTurn(r.ctx, func() error { return r.copy(&r.window, r.offset, r.offset+packstore.BlockBytes) })
		}
		return &r.window, err
	}
	if r.ahead == nil {
		out, in := io.Pipe()
		r.ahead = out
		go func(offset int64) {
			stop := context.AfterFunc(r.ctx, func() { in.CloseWithError(r.ctx.Err()) })
			defer stop()
			in.CloseWithError(panics.Guard(func() error { return r.copy(in, offset, r.size) }))
		}(r.offset)
	}
	return r.ahead, nil
}

// copy writes as much as the bulk has of a range. It is safe for concurrent use.
func (r *bulkReader) copy(w io.Writer, from, to int64) (err error) {
	// within returns how much of the range is in the next so many bytes, and goes past those.
	within := func(bytes int64) (start, end int64) {
		start, end = min(max(from, 0), bytes), min(max(to, 0), bytes)
		from, to = from-bytes, to-bytes
		return start, end
	}
	if start, end := within(int64(len(r.header))); start < end {
		_, err = w.Write(r.header[start:end])
	}
	for _, part := range r.pieces {
		if start, end := within(part.to - part.from); start < end && err == nil {
			err = part.pack.Fork().Copy(r.ctx, w, part.from+start, part.from+end)
		}
	}
	if start, end := within(int64(len(r.trailer))); start < end && err == nil {
		_, err = w.Write(r.trailer[start:end])
	}
	return err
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
	if r.ahead != nil {
		r.ahead.CloseWithError(nil)
		r.ahead = nil
	}
	return offset, nil
}
