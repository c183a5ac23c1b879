package packstore

import (
	"cmp"
	"context"
	"io"

	"coppice.dev/coppice/internal/support/panics"
)

// Splicer is a writer that may store what it is given as extents. A later Write or Commit reports its failures.
type Splicer interface {
	// EndSection says that a merge will want what has been written apart from what follows.
	EndSection()
	// MayShare reports whether Share may be given an extent of another pack, in place of its bytes.
	MayShare(extent Location) bool
	Share(extent Location)
}

// EndSection tells w that a section has ended, if it cares.
func EndSection(w io.Writer) {
	if s, ok := w.(Splicer); ok {
		s.EndSection()
	}
}

// Splice adds a range of another pack to w. It shares the extents that w will take, and calls write for the bytes between
// them. Only an extent that lies wholly within the range is shared, so no byte from outside is kept.
func Splice(w io.Writer, at Location, from, to int64, write func(from, to int64) error) error {
	s, splices := w.(Splicer)
	var start, end int64
	for _, x := range at.Extents {
		start, end = end, end+x.Size
		within := from <= start && end <= to
		if shared := splices && within && s.MayShare(x); !shared {
			continue
		}
		if err := write(from, start); err != nil {
			return err
		}
		s.Share(x)
		from = end
	}
	return write(from, to)
}

// A commit waits for disks however small its extent is, and a node that restarts waits for every pack that is being written.
// So extents are committed side by side, while they are this few and this small in all (I7).
const maxCommits, maxCommitBytes = 16, 1 << 20

// ExtentWriter is a Writer and a Splicer. It stores a pack whole unless that outgrows an extent.
type ExtentWriter struct {
	ctx   context.Context
	store Store
	// name is that of the open extent, or of the next. The pack takes the one after its last extent's.
	name Name
	// lineBytes is the size of the pack's line, and packBytes that of the pack's finished extents.
	lineBytes, packBytes int64
	extents              []Location
	// unclaimed has the extents that were written, until the pack is committed.
	unclaimed []Location

	// committing has the outcomes of the commits of the extents that ended last, oldest first, and committingBytes is
	// the size of those. The next is written meanwhile.
	committing      []chan committed
	committingBytes int64

	open      Writer
	openBytes int64
	err       error
}

type committed struct {
	index int
	at    Location
	err   error
}

// NewExtentWriter begins a pack for a line of about lineBytes. All that it stores is of the family of name.
func NewExtentWriter(ctx context.Context, store Store, name Name, lineBytes int64) *ExtentWriter {
	return &ExtentWriter{ctx: ctx, store: store, name: name, lineBytes: lineBytes, open: store.Create(ctx, name)}
}

func (w *ExtentWriter) extentBytes() int64 {
	return min(max(max(w.lineBytes, w.packBytes)/extentsPerLine, MinExtentBytes), MaxExtentBytes)
}

func (w *ExtentWriter) Write(p []byte) (written int, _ error) {
	for w.err == nil && written < len(p) {
		room := w.extentBytes() - w.openBytes
		if room == 0 {
			w.endExtent()
			continue
		}
		var n int
		n, w.err = w.open.Write(p[written:][:min(int64(len(p)-written), room)])
		written, w.openBytes = written+n, w.openBytes+int64(n)
	}
	return written, w.err
}

func (w *ExtentWriter) endExtent() {
	if w.err != nil || w.openBytes == 0 {
		return
	}
	for !w.hasRoomToCommit() {
		w.awaitCommit()
	}
	if w.err != nil {
		return
	}
	ended, outcome, done := w.open, committed{index: len(w.extents)}, make(chan committed, 1)
	go func() {
		defer func() { done <- outcome }()
		defer panics.Catch(&outcome.err)
		outcome.at, outcome.err = ended.Commit()
		ended.Abort() // in case that failed
	}()
	w.add(Location{Size: w.openBytes})
	w.committing, w.committingBytes = append(w.committing, done), w.committingBytes+w.openBytes
	w.name = w.name.Next()
	w.open, w.openBytes = w.store.Create(w.ctx, w.name), 0
}

func (w *ExtentWriter) hasRoomToCommit() bool {
	fits := len(w.committing) < maxCommits && w.committingBytes+w.openBytes <= maxCommitBytes
	return fits || len(w.committing) == 0
}

func (w *ExtentWriter) awaitAllCommits() {
	for len(w.committing) > 0 {
		w.awaitCommit()
	}
}

// awaitCommit waits for the oldest.
func (w *ExtentWriter) awaitCommit() {
	outcome := <-w.committing[0]
	w.committing, w.committingBytes = w.committing[1:], w.committingBytes-w.extents[outcome.index].Size
	w.err = cmp.Or(w.err, outcome.err)
	if outcome.err == nil {
		w.extents[outcome.index], w.unclaimed = outcome.at, append(w.unclaimed, outcome.at)
	}
}

func (w *ExtentWriter) add(extent Location) {
	w.extents, w.packBytes = append(w.extents, extent), w.packBytes+extent.Size
}

// EndSection implements Splicer.
func (w *ExtentWriter) EndSection() {
	if w.extents != nil || w.openBytes >= w.extentBytes()/2 {
		w.endExtent()
	}
}

// MayShare implements Splicer.
func (w *ExtentWriter) MayShare(extent Location) bool {
	return extent.Size >= w.extentBytes()/crumbsPerExtent
}

// Share implements Splicer.
func (w *ExtentWriter) Share(extent Location) {
	w.endExtent()
	w.add(extent)
	sharedBytes.Add(float64(extent.Size))
}

// Commit implements Writer.
func (w *ExtentWriter) Commit() (Location, error) {
	if w.whole() {
		return w.open.Commit()
	}
	w.endExtent()
	w.awaitAllCommits()
	if w.err != nil {
		return Location{}, w.err
	}
	w.unclaimed = nil
	return Location{Name: w.name, Size: w.packBytes, Extents: w.extents}, nil
}

// Sideload is for the function of that name.
func (w *ExtentWriter) Sideload() (Location, []byte) {
	if w.whole() {
		return Sideload(w.open)
	}
	return Location{}, nil
}

func (w *ExtentWriter) whole() bool { return w.extents == nil && w.err == nil }

// Abort implements Writer. No one else has heard of the extents that it wrote, so it deletes them.
func (w *ExtentWriter) Abort() {
	w.open.Abort()
	w.awaitAllCommits()
	if len(w.unclaimed) > 0 {
		_ = w.store.Delete(context.WithoutCancel(w.ctx), w.unclaimed...) // Any that stay are orphans.
		w.unclaimed, w.err = nil, context.Canceled
	}
}
