package transfer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sort"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/ahead"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// A slice is what an interruption can cost, and is restored as one pack. So a long line has about slicesPerLine, which
// leaves it well within line.MaxPacks. One position is never divided.
const (
	slicesPerLine = 32
	maxSliceBytes = 1 << 30
	// entryBytes is what an entry counts as beyond its own size. It bounds the entries of a slice, and so its memory.
	entryBytes = 256
	// readAheadBytes of a slice may be ready before its turn comes.
	readAheadBytes = 1 << 20
)

var (
	minSliceBytes = limit.Of[int64](16<<20, 4<<10)
	// heldAtOnce bounds the slices that are read or written side by side.
	heldAtOnce = ahead.Window{Items: 128, Bytes: 32 << 20}
)

// slicing is the answer to one Want.
type slicing struct {
	Want
	repo cluster.RepoID
	// line is nil if it has gone.
	line *line.Line
}

// size is at least that of the slice.
func (g *slicing) size() int64 {
	if g.line == nil {
		return 0
	}
	return line.Size(g.line.Packs[g.line.PackAt(g.After+1):])
}

func (s *Service) readSlices(ctx context.Context, in *Reader, out *Writer) error {
	var asked For[[]Want]
	if err := in.Message(&asked); err != nil {
		return err
	}
	slicings, err := s.locate(ctx, asked)
	if err != nil {
		return err
	}
	var reading panics.WaitGroup
	defer reading.Wait()
	// Each slice is begun early, and writes the answer itself when its turn comes.
	begin := func(ctx context.Context, g slicing) (finish func() (Outcome, error), _ error) {
		turn, done := make(chan struct{}), make(chan error, 1)
		var outcome Outcome
		reading.Go(func() {
			done <- panics.Guard(func() error {
				held := bufio.NewWriterSize(inTurn{ctx, turn, out}, int(min(g.size(), readAheadBytes)))
				outcome = s.answer(ctx, &g, held)
				return held.Flush()
			})
		})
		return func() (Outcome, error) {
			close(turn)
			err := <-done
			return outcome, err
		}, nil
	}
	for finish, err := range ahead.Load(ctx, heldAtOnce, slicings, func(g slicing) int64 { return g.size() }, begin) {
		if err != nil {
			return err
		}
		outcome, err := finish()
		if err != nil {
			return err
		}
		out.EndChunks()
		out.Message(outcome)
		if outcome.endsAnswer() {
			break
		}
	}
	return out.Flush()
}

// inTurn holds back its writes until turn is closed.
type inTurn struct {
	ctx  context.Context
	turn <-chan struct{}
	out  io.Writer
}

func (w inTurn) Write(data []byte) (int, error) {
	select {
	case <-w.turn:
		return w.out.Write(data)
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}

// locate reads the record of each line that is wanted.
func (s *Service) locate(ctx context.Context, asked For[[]Want]) ([]slicing, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return nil, err
	}
	if len(asked.Body) > MaxItems {
		return nil, errTooMany
	}
	names, slicings := make([]line.Name, len(asked.Body)), make([]slicing, len(asked.Body))
	for i, want := range asked.Body {
		names[i], slicings[i] = want.Line.Name(), slicing{Want: want, repo: asked.Repo}
	}
	records, errs := s.Store.RefDB.Lines(ctx, asked.Repo, names)
	for i, err := range errs {
		if err == nil {
			slicings[i].line = records[i].Line
		} else if !errors.Is(err, refdb.ErrNoLine) {
			return nil, err
		}
	}
	return slicings, nil
}

// answer writes the slice that is wanted, if there is one.
func (s *Service) answer(ctx context.Context, g *slicing, out io.Writer) Outcome {
	asDescribed := g.line != nil && g.line.Len() >= max(g.Line.Length, g.After)
	if !asDescribed {
		return Outcome{Gone: true}
	}
	var outcome Outcome
	var err error
	if outcome.Differs, err = s.differs(ctx, g); err == nil && !outcome.Differs {
		outcome.Slice, err = s.writeSlice(ctx, g, out)
	}
	if err != nil {
		s.Store.MarkUnreadable(ctx, g.line, err) // The caller's next try then finds it marked.
		return Outcome{Failure: fmt.Sprintf("reading the history of %s: %v", g.Line.Ref, err), Lasting: errors.Is(err, line.ErrLost)}
	}
	return outcome
}

// differs compares the last root that the caller has with the line's, unless the cluster has lost that.
func (s *Service) differs(ctx context.Context, g *slicing) (bool, error) {
	if g.After == 0 {
		return false, nil
	} else if g.line.Packs[g.line.PackAt(g.After)].Lost {
		return g.Doubted, nil
	}
	p, err := pack.Open(ctx, packstore.Uncached(s.Store.Packs), g.line.Packs[g.line.PackAt(g.After)].Location)
	if err != nil {
		return false, err
	}
	root, err := p.Root(ctx, g.After)
	return root.ID != g.Root, err
}

func (s *Service) writeSlice(ctx context.Context, g *slicing, out io.Writer) (*Slice, error) {
	if g.After >= g.Line.Length {
		return nil, nil
	}
	packs, last, err := s.openSlice(ctx, g)
	if err != nil {
		return nil, err
	}
	ctx, endLease := s.Store.RefDB.LeaseIfSlow(ctx, g.repo, func(yield func(packstore.Name, refdb.Reach) bool) {
		for _, k := range g.line.Packs[g.line.PackAt(g.After+1):][:len(packs)] {
			if !yield(k.Name, refdb.Reach{Line: g.line.Name, Position: last}) {
				return
			}
		}
	})
	defer endLease()
	root, err := packs[len(packs)-1].Root(ctx, last)
	if err != nil {
		return nil, err
	}
	sum, size := NewSum(), counter(0)
	err = pack.WriteSlice(ctx, io.MultiWriter(out, sum, &size), packs, g.After, last)
	return &Slice{After: g.After, Last: last, Root: root.ID, Size: int64(size), Sum: sum.Sum32()}, err
}

// openSlice chooses where the next slice ends, and opens the packs that have it.
func (s *Service) openSlice(ctx context.Context, g *slicing) (packs []*pack.Reader, last line.Position, _ error) {
	room := min(max(line.Size(g.line.Packs)/slicesPerLine, minSliceBytes), maxSliceBytes)
	for last = g.After; last < g.Line.Length && room > 0; {
		k, after := g.line.Packs[g.line.PackAt(last+1)], last
		if k.Lost {
			return nil, 0, fmt.Errorf("%w; see `coppice mend --help`", line.ErrLost)
		}
		p, err := pack.Open(ctx, packstore.Uncached(s.Store.Packs), k.Location)
		if err != nil {
			return nil, 0, err
		}
		weight := func(upTo line.Position) int64 {
			x, failure := p.Stretch(ctx, after, upTo)
			err = cmp.Or(err, failure)
			return x.Bytes() + int64(x.Count())*entryBytes
		}
		most := min(k.Last, g.Line.Length) - after
		last += 1 + line.Position(sort.Search(int(most-1), func(i int) bool { return weight(after+1+line.Position(i)) >= room }))
		packs, room = append(packs, p), room-weight(last)
		if err != nil {
			return nil, 0, err
		}
	}
	return packs, last, nil
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}
