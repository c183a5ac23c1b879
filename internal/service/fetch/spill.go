package fetch

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/space"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// A piece takes about keptPieceBytes in memory, and spilledPieceBytes in a file.
	keptPieceBytes, spilledPieceBytes = 174, 64
	// maxUnspilledPieces replaces maxKeptPieces while the disk is nearly full. The file of a larger plan needs a permit.
	maxUnspilledPieces = 512 << 10
)

// maxKeptPieces is the most that a plan keeps in memory while it is sent.
var maxKeptPieces = limit.Of(4096, 4)

// spill is the pieces of a large plan, in a temporary file. A plan lasts for as long as its client takes
// to read it. If plans shared a pool of memory, a few stalled clients could keep it from everyone else.
type spill struct {
	file *space.Scratch
	// sizes are those of the batches in the file.
	sizes []int
	packs table[*pack.Reader]
	lines table[*objectdb.Line]
}

// table numbers the values that it is given.
type table[T comparable] struct {
	values  []T
	numbers map[T]uint64
}

func (t *table[T]) number(value T) uint64 {
	n, known := t.numbers[value]
	if !known {
		if t.numbers == nil {
			t.numbers = map[T]uint64{}
		}
		n = uint64(len(t.values))
		t.values, t.numbers[value] = append(t.values, value), n
	}
	return n
}

// spillIfLarge moves the pieces to a file in dir. If that disk is nearly full they may stay, and count in full as memory
// that is kept. The caller must close the plan.
func (p *plan) spillIfLarge(ctx context.Context, usage *usage, dir string) error {
	if len(p.pieces) <= maxKeptPieces {
		return nil
	}
	mayStayInMemory := p.spill == nil && len(p.pieces) <= maxUnspilledPieces
	if mayStayInMemory && space.Check(dir, int64(spilledPieceBytes*len(p.pieces))) != nil {
		more := len(p.pieces) - p.unspilled
		p.unspilled = len(p.pieces)
		return usage.keep(ctx, keptPieceBytes*more)
	}
	if err := usage.keep(ctx, spilledPieceBytes*len(p.pieces)/budget.DiskPerMemory); err != nil {
		return err
	}
	if p.spill == nil {
		file, err := space.NewScratch(dir)
		if err != nil {
			return err
		}
		p.spill = &spill{file: file}
	}
	err := p.spill.write(p.pieces)
	p.pieces = nil
	return err
}

// close lets go of the pieces. It may be called again.
func (p *plan) close() {
	if p.spill != nil {
		_ = p.spill.file.Close() // It has no name, and nothing more is read.
	}
	p.spill, p.pieces = nil, nil
}

// batches yields the pieces of a plan, wherever they are.
func (p *plan) batches() iter.Seq2[[]piece, error] {
	return func(yield func([]piece, error) bool) {
		if p.spill != nil {
			var offset int64
			for _, size := range p.spill.sizes {
				if !yield(p.spill.read(offset, size)) {
					return
				}
				offset += int64(size)
			}
		}
		for batch := range slices.Chunk(p.pieces, batchPacks) {
			if !yield(batch, nil) {
				return
			}
		}
	}
}

// write gives each piece the number of spans in its scope, which is zero for a run of entries.
func (s *spill) write(pieces []piece) error {
	var w wire.Writer
	for batch := range slices.Chunk(pieces, batchPacks) {
		w = w[:0]
		for _, p := range batch {
			if p.encode == nil {
				w.Len(0)
				w.Uint(s.packs.number(p.pack))
				w.Int(p.from)
				w.Int(p.to)
				continue
			}
			w.Len(len(p.encode.scope))
			for _, span := range p.encode.scope {
				w.Uint(s.lines.number(span.Line))
				w.Uint(uint64(span.After))
				w.Uint(uint64(span.Last))
			}
			w.Fixed(p.encode.id[:])
			w.Fixed(p.encode.base[:])
		}
		if _, err := s.file.Write(w); err != nil {
			return err
		}
		s.sizes = append(s.sizes, len(w))
	}
	return nil
}

func (s *spill) read(offset int64, size int) ([]piece, error) {
	data := make([]byte, size)
	if _, err := s.file.ReadAt(data, offset); err != nil {
		return nil, fmt.Errorf("reading the plan of the pack: %w", err)
	}
	r, batch := wire.NewReader(data), make([]piece, 0, batchPacks)
	for r.More() {
		e := &encoding{scope: make(objectdb.Scope, r.Len())}
		if len(e.scope) == 0 {
			batch = append(batch, piece{pack: s.packs.values[r.Uint()], from: r.Int(), to: r.Int()})
			continue
		}
		for i := range e.scope {
			on := s.lines.values[r.Uint()]
			e.scope[i] = objectdb.Span{Line: on, After: line.Position(r.Uint()), Last: line.Position(r.Uint())}
		}
		r.Fixed(e.id[:])
		r.Fixed(e.base[:])
		batch = append(batch, piece{encode: e})
	}
	return batch, r.Done()
}
