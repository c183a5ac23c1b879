package fetch

import (
	"context"
	"io"
	"math"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/service/recipe"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wire"
)

// shortPackBytes is a little less than a gateway sends in one piece.
const shortPackBytes = 120 << 10

var (
	// sequentialBytes is the size of pack past which its blocks would only push others out of memory.
	sequentialBytes = limit.Of[int64](32<<20, 8<<10)
	// A gap of up to maxGapBytes between two pieces costs less to read than to skip.
	maxGapBytes = limit.Of[int64](128<<10, 64)
	// Up to fewPieces are dealt with on the spot, so that a small fetch starts no goroutine.
	fewPieces = limit.Of(32, 2)
)

// plan is a pack, as the list of where its bytes will come from.
type plan struct {
	format object.Format
	// method labels the metrics.
	method               string
	objects, copiedBytes int64
	// encodedBytes is a guess at the size of the entries that are yet to be made, and mostEncodedBytes is a bound.
	encodedBytes, mostEncodedBytes int64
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
	n := len(p.pieces)
	if continuesLast := n > 0 && p.pieces[n-1].pack == from && p.pieces[n-1].to == x.Offset; continuesLast {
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

// encode takes the size of the object, which may have to be sent whole.
func (p *plan) encode(e encoding, size int64) { p.encodeLikely(e, size, size) }

// encodeLikely is encode for an entry that is likely to take some other number of bytes.
func (p *plan) encodeLikely(e encoding, size, likelyBytes int64) {
	const framingBytes, deflatedPerExtraByte = 64, 1000
	p.objects++
	p.encodedBytes += likelyBytes
	p.mostEncodedBytes += size + size/deflatedPerExtraByte + framingBytes
	p.pieces = append(p.pieces, piece{encode: &e})
	p.number(e.id, e.base, 0)
}

// isLong reports whether the pack is likely to go at the pace of its client.
func (p *plan) isLong() bool {
	return p.copiedBytes+p.encodedBytes > shortPackBytes
}

func (p *plan) write(ctx context.Context, w io.Writer, encoder *encoder) error {
	if p.objects > math.MaxUint32 {
		return errTooLarge
	}
	out := packfile.NewWriter(p.format, w, uint32(p.objects))
	s := sender{out: out, prefetcher: prefetcher{encoder: encoder}}
	if p.links != nil {
		s.offsets = &offsetWriter{format: p.format, out: out, links: wire.NewReader(p.links), starts: make([]int64, 0, p.objects)}
		s.out = s.offsets
	}
	if err := s.writeAll(ctx, p); err != nil {
		return err
	}
	return out.Close()
}

func (s *sender) writeAll(ctx context.Context, p *plan) error {
	defer s.prefetcher.stop()
	s.sequential = p.copiedBytes > sequentialBytes
	for batch, err := range p.batches() {
		if err == nil {
			err = s.write(ctx, batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type sender struct {
	out io.Writer
	// recipe is out, if stored runs are only to be named.
	recipe *recipe.Writer
	// offsets is out, if the entries are numbered.
	offsets    *offsetWriter
	prefetcher prefetcher
	sequential bool
	// fileBytes is the size of the largest object that has gone through a file.
	fileBytes int64
	// keptBytes is the largest entry that had to wait in memory instead.
	keptBytes int64
}

// countNear returns how many pieces, from the first, are to be read as one range.
func countNear(pieces []piece) (count int) {
	for count = 1; count < len(pieces) && pieces[0].pack != nil; count++ {
		gap := pieces[count].from - pieces[count-1].to
		isNear := gap >= 0 && gap <= maxGapBytes
		if !isNear || pieces[count].pack != pieces[0].pack {
			break
		}
	}
	return count
}

// writeCopied sends pieces that are near each other, as they are stored.
func (s *sender) writeCopied(ctx context.Context, runs []piece) error {
	from := runs[0].pack
	if s.recipe != nil {
		var err error
		for _, run := range runs {
			err = s.recipe.Name(from.Location(), run.from, run.to) // It repeats its first failure.
		}
		return err
	}
	if s.sequential {
		from = from.Sequential()
	}
	if s.offsets == nil {
		return from.Copy(ctx, &sieve{s.out, runs, runs[0].from}, runs[0].from, runs[len(runs)-1].to)
	}
	for _, run := range runs {
		run.pack = from
		if err := s.offsets.copyRun(ctx, run); err != nil {
			return err
		}
	}
	return nil
}

// sieve is given a range of a pack, and passes on the runs that are in it.
type sieve struct {
	out    io.Writer
	runs   []piece
	offset int64
}

func (s *sieve) Write(p []byte) (int, error) {
	start, end := s.offset, s.offset+int64(len(p))
	for s.offset = end; len(s.runs) > 0 && s.runs[0].from < end; s.runs = s.runs[1:] {
		run := s.runs[0]
		if _, err := s.out.Write(p[max(run.from, start)-start : min(run.to, end)-start]); err != nil {
			return 0, err
		}
		if run.to > end {
			break
		}
	}
	return len(p), nil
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
	for rest := batch; len(rest) > 0; {
		piece, count, err := rest[0], countNear(rest), ctx.Err()
		switch {
		case err != nil:
		case piece.encode != nil:
			if s.offsets != nil {
				s.offsets.start()
			}
			err = s.writeEncoded(ctx, piece.encode)
		default:
			err = s.writeCopied(ctx, rest[:count])
		}
		if err != nil {
			return err
		}
		rest = rest[count:]
	}
	for _, piece := range batch {
		if piece.pack != nil {
			piece.pack.Release()
		}
	}
	return nil
}
