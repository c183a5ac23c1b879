package line

import (
	"slices"

	"coppice.dev/coppice/internal/support/wire"
)

// Mark is a position on a line.
type Mark struct {
	Line     ID
	Position Position
}

// Frontier is a prefix of each of a few lines, like a version vector. A line that it does not mention is at position 0.
type Frontier []Mark

// At is the length of the frontier's prefix of a line.
func (f Frontier) At(id ID) Position {
	for _, m := range f {
		if m.Line == id {
			return m.Position
		}
	}
	return 0
}

// Includes reports whether the mark is within the frontier.
func (f Frontier) Includes(m Mark) bool { return f.At(m.Line) >= m.Position }

// With returns the frontier extended to include a line up to p.
func (f Frontier) With(id ID, p Position) Frontier {
	if f.At(id) >= p {
		return f
	}
	next := append(make(Frontier, 0, len(f)+1), f...)
	return append(slices.DeleteFunc(next, func(m Mark) bool { return m.Line == id }), Mark{id, p})
}

// Join returns the smallest frontier that includes both.
func (f Frontier) Join(g Frontier) Frontier {
	if len(f) == 0 {
		return g
	}
	for _, m := range g {
		f = f.With(m.Line, m.Position)
	}
	return f
}

// Encode writes the frontier in its stored form.
func (f Frontier) Encode(w *wire.Writer) {
	w.Len(len(f))
	for _, m := range f {
		w.Fixed(m.Line[:])
		w.Uint(uint64(m.Position))
	}
}

// DecodeFrontier is the inverse of Encode.
func DecodeFrontier(r *wire.Reader) Frontier {
	f := make(Frontier, r.Len())
	for i := range f {
		r.Fixed(f[i].Line[:])
		f[i].Position = Position(r.Uint())
	}
	return f
}
