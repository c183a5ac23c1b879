package fetch

import (
	"context"
	"io"
	"math"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/checkout"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wire"
)

// shortPackBytes is a little less than a gateway sends in one piece.
const shortPackBytes = 120 << 10

var (
	// sequentialBytes is the size of pack past which its blocks would only push others out of memory.
	sequentialBytes = limit.Of[int64](32<<20, 8<<10)
	// Up to fewPieces are dealt with on the spot, so that a small fetch starts no goroutine.
	fewPieces = limit.Of(32, 2)
)

// plan is a pack, as the list of where its bytes will come from.
type plan struct {
	// method labels the metrics.
	method               string
	objects, copiedBytes int64
	// encodedBytes is a guess at the size of the entries that are yet to be made.
	encodedBytes int64
	// checkout, if not nil, goes before the pieces, and is not counted in objects. Its objects are in checkoutScope.
	checkout      *checkout.Checkout
	checkoutScope objectdb.Scope
	// The first pieces may be in a spill.
	spill  *spill
	pieces []piece
	// unspilled is how many pieces have been counted as memory, for want of room on the disk.
	unspilled int
	// numbers holds each object's place in links, from 1, if deltas are to name their bases by offset (offsets.go).
	// Once the plan is made, only links are left to say so.
	numbers  map[object.ID]uint32
	links    wire.Writer
	numbered uint32
}

// piece is a run of stored entries, or else one object to encode.
type piece struct {
	pack     *pack.Reader
	from, to int64
	encode   *encoding
}

func (p *plan) copyRun(from *pack.Reader, x pack.Run) {
	if x.Count == 0 {
		return
	}
	p.objects += int64(x.Count)
	p.copiedBytes += x.End - x.Offset
	if n := len(p.pieces); n > 0 && p.pieces[n-1].pack == from && p.pieces[n-1].to == x.Offset {
		p.pieces[n-1].to = x.End
		return
	}
	p.pieces = append(p.pieces, piece{pack: from, from: x.Offset, to: x.End})
}

// copyEntry needs the entry's base only if the entries are numbered.
func (p *plan) copyEntry(e objectdb.Entry, base object.ID) {
	p.copyRun(e.Pack, pack.Run{Count: 1, Offset: e.Offset, End: e.End})
	p.number(e.ID, base, e.End-e.Offset)
}

func (p *plan) encode(e encoding, bytes int64) {
	p.objects++
	p.encodedBytes += bytes
	p.pieces = append(p.pieces, piece{encode: &e})
	p.number(e.id, e.base, 0)
}

// isLong reports whether the pack is likely to go at the pace of its client.
func (p *plan) isLong() bool {
	return p.checkout != nil || p.copiedBytes+p.encodedBytes > shortPackBytes
}

func (p *plan) write(ctx context.Context, w io.Writer, encoder *encoder) error {
	objects := p.objects + p.checkout.Objects()
	if objects > math.MaxUint32 {
		return errTooLarge
	}
	out := packfile.NewWriter(w, uint32(objects))
	s := sender{out: out, prefetcher: prefetcher{encoder: encoder}}
	defer s.prefetcher.stop()
	if p.checkout != nil {
		encode := func(id object.ID) error { return s.writeEncoded(ctx, &encoding{scope: p.checkoutScope, id: id}) }
		if err := p.checkout.Write(ctx, out, encode); err != nil {
			return err
		}
	}
	if p.links != nil {
		s.offsets = &offsetWriter{out: out, links: wire.NewReader(p.links), starts: make([]int64, 0, p.objects)}
		s.out = s.offsets
	}
	s.sequential = p.copiedBytes > sequentialBytes
	for batch, err := range p.batches() {
		if err == nil {
			err = s.write(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
	return out.Close()
}

type sender struct {
	out io.Writer
	// offsets is out, if the entries are numbered.
	offsets    *offsetWriter
	prefetcher prefetcher
	sequential bool
	// fileBytes is the size of the largest object that has gone through a file.
	fileBytes int64
	// keptBytes is the largest entry that had to wait in memory instead.
	keptBytes int64
}

// writeCopied sends a piece as it is stored.
func (s *sender) writeCopied(ctx context.Context, run piece) error {
	if s.sequential {
		run.pack = run.pack.Sequential()
	}
	if s.offsets != nil {
		return s.offsets.copyRun(ctx, run)
	}
	return run.pack.Copy(ctx, s.out, run.from, run.to)
}

func (s *sender) write(ctx context.Context, batch []piece) error {
	if len(batch) > fewPieces {
		if err := s.readAhead(ctx, batch); err != nil {
			return err
		}
		for _, piece := range batch {
			if piece.encode != nil {
				s.prefetcher.request(ctx, piece.encode)
			}
		}
	}
	for _, piece := range batch {
		err := ctx.Err()
		switch {
		case err != nil:
		case piece.encode != nil:
			if s.offsets != nil {
				s.offsets.start()
			}
			err = s.writeEncoded(ctx, piece.encode)
		default:
			err = s.writeCopied(ctx, piece)
		}
		if err != nil {
			return err
		}
	}
	for _, piece := range batch {
		if piece.pack != nil {
			piece.pack.Release()
		}
	}
	return nil
}
