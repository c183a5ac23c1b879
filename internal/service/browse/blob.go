package browse

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/zlib"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// A blob of over pieceBytes that is stored whole is read in pieces of that size, since it may be larger than memory.
const pieceBytes = 512 << 10

// A Blob is the content of a file, not yet read.
type Blob struct {
	Size  int64
	entry objectdb.Entry
}

// Blob finds a blob of the tree's scope.
func (t Tree) Blob(ctx context.Context, id object.ID) (Blob, error) { return t.blobAmong(ctx, nil, id) }

func (t Tree) blobAmong(ctx context.Context, found map[object.ID]objectdb.Entry, id object.ID) (b Blob, err error) {
	var ok bool
	if b.entry, ok = found[id]; !ok {
		b.entry, err = t.Scope.Entry(ctx, id)
	}
	b.Size = b.entry.Size
	if err != nil || b.Size < math.MaxUint32 { // An entry's size stops there.
		return b, err
	}
	header, _, err := b.header(ctx)
	if header.Base.IsZero() {
		b.Size = header.Size
	}
	return b, err
}

func (b Blob) header(ctx context.Context) (_ packfile.Header, length int, _ error) {
	e := b.entry
	start, err := e.Pack.Bytes(ctx, e.Offset, min(e.End, e.Offset+packfile.MaxHeaderBytes))
	if err != nil {
		return packfile.Header{}, 0, err
	}
	return packfile.ParseHeader(e.ID.Format(), start)
}

// Bytes returns the content, which counts as kept.
func (b Blob) Bytes(ctx context.Context) ([]byte, error) { return b.load(ctx, new(budget.Room)) }

func (b Blob) load(ctx context.Context, memory *budget.Room) ([]byte, error) {
	if err := memory.Fit(ctx, b.Size); err != nil {
		return nil, err
	}
	o, err := b.entry.Glance(ctx)
	return o.Data, err
}

// Open returns a reader of the content, however large that is, and whether Git would call it binary.
func (b Blob) Open(ctx context.Context) (_ io.Reader, binary bool, _ error) {
	return b.sniff(ctx, new(budget.Room))
}

func (b Blob) sniff(ctx context.Context, memory *budget.Room) (_ io.Reader, binary bool, _ error) {
	opened, err := b.open(ctx, memory)
	if err != nil {
		return nil, false, err
	}
	in := bufio.NewReaderSize(opened, merge.SniffBytes)
	start, err := in.Peek(int(min(b.Size, merge.SniffBytes)))
	return in, slices.Contains(start, 0), err
}

func (b Blob) open(ctx context.Context, memory *budget.Room) (io.Reader, error) {
	if b.entry.Depth > 0 || b.Size <= pieceBytes {
		data, err := b.load(ctx, memory)
		return metered{ctx, bytes.NewReader(data)}, err
	}
	_, headerBytes, err := b.header(ctx)
	if err != nil {
		return nil, err
	}
	content, err := zlib.NewReader(&stored{ctx: ctx, entry: b.entry, next: b.entry.Offset + int64(headerBytes)})
	return metered{ctx, content}, err
}

// stored reads the rest of an entry as it lies in its pack.
type stored struct {
	ctx   context.Context
	entry objectdb.Entry
	piece []byte
	next  int64
}

func (s *stored) Read(p []byte) (n int, err error) {
	if len(s.piece) == 0 {
		if s.next == s.entry.End {
			return 0, io.EOF
		}
		s.piece, err = s.entry.Pack.Bytes(s.ctx, s.next, min(s.entry.End, s.next+pieceBytes))
		s.next += int64(len(s.piece))
	}
	n = copy(p, s.piece)
	s.piece = s.piece[n:]
	return n, err
}

// metered charges for content as it is read, so that a large file takes its turns at the cores.
type metered struct {
	ctx     context.Context
	content io.Reader
}

func (m metered) Read(p []byte) (int, error) {
	n, err := m.content.Read(p)
	if spent := budget.Work(m.ctx, n); spent != nil {
		return 0, spent
	}
	return n, err
}
