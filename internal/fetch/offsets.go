package fetch

import (
	"context"
	"errors"
	"io"

	"coppice.dev/coppice/internal/budget"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/limit"
)

// Stored deltas name their bases by id. To complete a thin pack, Git in a partial clone fetches lazily every
// base that is named by id and that it lacks, even one that is in the same pack, and a root tree brings all
// the trees below it. So such a client is sent either a pack that is not thin, or one in which each base that
// comes with it is named by offset. For that the plan has a piece for each entry, which knows the number of
// its base's piece, and the sender notes where each piece starts.

// maxNumberedPieces bounds a copy with offsets, at about 100 bytes a piece while it is planned and 8 while it
// is sent (I7). A larger one is not thin. A walk has bounds of its own.
var maxNumberedPieces = limit.Of(1<<20, 48)

var errManyOffsets = errors.New("the pack has too many entries to be sent with offsets")

// newPlan returns an empty plan, which numbers its pieces if the client needs offsets.
func (s *session) newPlan(method string) *plan {
	p := &plan{method: method}
	if s.thin && s.Args.Filter != "" && len(s.haves)+len(s.Args.Shallows) > 0 {
		p.numbers = map[object.ID]uint32{}
	}
	return p
}

// addNumbered adds the piece of one object.
func (p *plan) addNumbered(next piece, id, base object.ID) {
	next.base = p.numbers[base]
	p.pieces = append(p.pieces, next)
	p.numbers[id] = uint32(len(p.pieces))
}

// dropNumbers frees what only planning needs, and has the budget allow for the sender's offsets.
func (p *plan) dropNumbers(ctx context.Context) error {
	if p.numbers == nil {
		return nil
	}
	p.numbers, p.numbered = nil, true
	return budget.Keep(ctx, 8*p.objects)
}

// offsetWriter passes pieces on, and rewrites the header of each delta whose base is an earlier piece.
type offsetWriter struct {
	out     io.Writer
	written int64
	starts  []int64
	// distance is how far back the base of the current piece starts. It is zero once the header has gone.
	distance int64
	header   []byte
}

// start begins a piece.
func (w *offsetWriter) start(p piece) {
	w.starts = append(w.starts, w.written)
	if p.base > 0 {
		w.distance, w.header = w.written-w.starts[p.base-1], w.header[:0]
	}
}

func (w *offsetWriter) Write(p []byte) (int, error) {
	if w.distance == 0 {
		return len(p), w.pass(p)
	}
	earlier := len(w.header)
	w.header = append(w.header, p[:min(len(p), packfile.MaxHeaderBytes-earlier)]...)
	header, length, err := packfile.ParseHeader(w.header)
	if err != nil && len(w.header) < packfile.MaxHeaderBytes {
		return len(p), nil // The rest of it is in the next block.
	}
	if err != nil {
		return 0, err
	}
	header.Distance, w.distance = w.distance, 0 // An entry that was encoded whole after all ignores it.
	if err := w.pass(packfile.AppendHeader(w.header[:0], header)); err != nil {
		return 0, err
	}
	return len(p), w.pass(p[length-earlier:])
}

func (w *offsetWriter) pass(p []byte) error {
	n, err := w.out.Write(p)
	w.written += int64(n)
	return err
}
