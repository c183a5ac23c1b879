package fetch

import (
	"context"
	"errors"
	"io"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wire"
)

// Stored deltas name their bases by id. To complete a thin pack, Git in a partial clone fetches lazily every
// base that is named by id and that it lacks, even one that is in the same pack, and a root tree brings all
// the trees below it. So such a client is sent either a pack that is not thin, or one in which each base that
// comes with it is named by offset. For that the plan notes each entry's length and the number of its base,
// and the sender notes where each entry starts.
//
// Gitoxide needs offsets in every pack, since it looks for a base that is named by id only on its disk.

// maxNumberedEntries bounds a pack with offsets, at about 60 bytes an entry while it is planned and 12 while it
// is sent (I7). A larger one is not thin, and names its bases by id.
var maxNumberedEntries = limit.Of(1<<20, 48)

var errManyOffsets = errors.New("the pack has too many entries to be sent with offsets")

// needsOffsets reports whether a client cannot find a base by its id in the pack itself. No capability says so.
func needsOffsets(args *protocol.FetchRequest) bool {
	agent, _ := args.Capabilities.Value("agent")
	return args.OfsDelta && strings.HasPrefix(agent, "git/oxide")
}

// newPlan returns an empty plan, which numbers its entries if the client needs offsets.
func (s *session) newPlan(method string) *plan {
	p := &plan{method: method, format: object.FormatOf(s.Args.Wants...)}
	fetchesBasesLazily := s.thin && s.Args.Filter != "" && len(s.haves)+len(s.Args.Shallows) > 0
	if s.offsets || fetchesBasesLazily {
		p.numbers = map[object.ID]uint32{}
	}
	return p
}

// number notes the next entry, if the client needs offsets. Its link is two varints: the number of the entry that it is
// a delta against, or zero, and its length if it is stored.
func (p *plan) number(id, base object.ID, bytes int64) {
	if p.numbers != nil {
		p.links.Uint(uint64(p.numbers[base]))
		p.links.Int(bytes)
		p.numbered++
		p.numbers[id] = p.numbered
	}
}

// skipNumbers is number for a run of whole entries, on which no delta may then lean.
func (p *plan) skipNumbers(bytes int64) {
	if p.numbers != nil {
		p.links.Uint(0)
		p.links.Int(bytes)
		p.numbered++
	}
}

// dropNumbers frees what only planning needs. It returns the size of the links and of the sender's offsets.
func (p *plan) dropNumbers() (keptBytes int) {
	p.numbers = nil
	return len(p.links) + 8*int(p.numbered)
}

// offsetWriter passes entries on, and rewrites the header of each delta whose base is an earlier entry.
type offsetWriter struct {
	format  object.Format
	out     io.Writer
	links   *wire.Reader
	written int64
	starts  []int64
	// distance is how far back the base of the current entry starts. It is zero once the header has gone.
	distance int64
	header   []byte
}

// start begins the next entry, and returns its length if it is stored.
func (w *offsetWriter) start() int64 {
	base, bytes := w.links.Uint(), w.links.Int()
	w.starts = append(w.starts, w.written)
	if base > 0 {
		w.distance, w.header = w.written-w.starts[base-1], w.header[:0]
	}
	return bytes
}

// copyRun sends the entries of a piece one by one.
func (w *offsetWriter) copyRun(ctx context.Context, run piece) error {
	for at := run.from; at < run.to; {
		end := at + w.start()
		if err := run.pack.Copy(ctx, w, at, end); err != nil {
			return err
		}
		at = end
	}
	return nil
}

func (w *offsetWriter) Write(p []byte) (int, error) {
	if w.distance == 0 {
		return len(p), w.pass(p)
	}
	earlier := len(w.header)
	w.header = append(w.header, p[:min(len(p), packfile.MaxHeaderBytes-earlier)]...)
	header, length, err := packfile.ParseHeader(w.format, w.header)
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
