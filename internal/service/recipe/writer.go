package recipe

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

var (
	// A part lies within one window, so that answers which begin or end in different places share the parts between.
	windowBytes = limit.Of[int64](maxPartBytes, 4<<10)
	// minPartBytes is the least that is worth a link, and a file on the cache's disk.
	minPartBytes = limit.Of(512, 64)
)

// A cache says nothing of its client's pace. So an open recipe lasts as long as the slowest direct answer may.
const slowestBytesPerSecond, slackTime = 1 << 10, 2 * time.Minute

var errTooSlow = errors.New("the answer was taken at under 1 KiB a second")

// maxRanges keeps a link within maxLinkBytes, since a bound in a window takes three bytes at most.
const maxRanges = 128

// MostBytes is about the most that a recipe takes to name some ranges of a total size.
func MostBytes(ranges int, storedBytes int64) int64 {
	const stepBytes = 100
	return int64(ranges*(minPartBytes+stepBytes)) + storedBytes/windowBytes*stepBytes
}

// Order describes an answer.
type Order struct {
	Grant
	Caller admit.Caller
	// ContentBytes is the most that will be named or written, and ChecksumBytes is the size of the hash that the cache is to append.
	ContentBytes  int64
	ChecksumBytes int
	// Flush sends all that has been written to the band.
	Flush func() error
	// Idle gives back what the request needed for its work, once it only stays open.
	Idle func()
}

// Writer makes one recipe. After a failure, every call returns that failure.
type Writer struct {
	ctx    context.Context
	server *Server
	band   *protocol.Sideband
	order  Order
	key    []byte
	err    error

	// pending is a part that the next range may still join.
	pending  ranges
	ticketed time.Time
	// named has each extent that the recipe names.
	named map[packstore.Name]source
}

// source is an extent, and the pack of which it was read.
type source struct{ pack, extent packstore.Location }

// NewWriter begins a recipe, if the Server Works. The context is that of the request's reads. It returns nil if too many
// are open, and the answer must then be a plain one, which goes at its reader's pace. Otherwise the caller must Release it.
func (s *Server) NewWriter(ctx context.Context, band *protocol.Sideband, order Order) *Writer {
	w := &Writer{ctx: ctx, server: s, band: band, order: order, key: s.key(), named: map[packstore.Name]source{}}
	if !w.countOpen(1) {
		w.Release()
		return nil
	}
	rand.Read(w.order.recipe[:])
	w.step(Step{Kind: Start, ChecksumBytes: order.ChecksumBytes, StaysOpen: w.StaysOpen()})
	w.beat()
	return w
}

// StaysOpen reports whether Close waits for the cache to hang up.
func (w *Writer) StaysOpen() bool { return w.order.ContentBytes > ShortBytes }

// countOpen reports whether the caller and the node are still within their bounds.
func (w *Writer) countOpen(change int64) bool {
	if !w.StaysOpen() {
		return true
	}
	byCaller, onNode := w.server.open.Add(w.order.Caller.Credential, change), w.server.allOpen.Add(change) <= maxOpen
	return byCaller && onNode
}

// Release makes room for another recipe.
func (w *Writer) Release() { w.countOpen(-1) }

func (w *Writer) step(s Step) {
	if w.err == nil {
		w.err = w.band.Send(Band, s.encode())
	}
}

func (w *Writer) beat() {
	isFirst := w.ticketed.IsZero()
	w.step(Step{Kind: Ticket, Ticket: w.order.ticket(w.key)})
	w.ticketed = time.Now()
	if w.err == nil && !isFirst {
		w.err = w.order.Flush()
	}
}

// Write adds bytes as they are.
func (w *Writer) Write(p []byte) (int, error) {
	w.endPart()
	if w.err == nil {
		_, w.err = w.band.Write(p)
	}
	return len(p), w.err
}

// Name adds a range of a stored pack.
func (w *Writer) Name(pack packstore.Location, from, to int64) error {
	extents := pack.Extents
	if extents == nil {
		extents = []packstore.Location{pack}
	}
	for _, x := range extents {
		for start, end := max(from, 0), min(to, x.Size); start < end; {
			stop := min(end, (start/windowBytes+1)*windowBytes)
			w.add(x, start, stop)
			w.named[x.Name], start = source{pack, x}, stop
		}
		from, to = from-x.Size, to-x.Size
	}
	return w.err
}

// add takes a range that lies within one window.
func (w *Writer) add(extent packstore.Location, from, to int64) {
	if bounds := w.pending.bounds; len(bounds) > 0 {
		isNear := w.pending.at.Name == extent.Name && bounds[0]/windowBytes == from/windowBytes
		hasRoom := from >= bounds[len(bounds)-1] && len(bounds) < 2*maxRanges
		if !isNear || !hasRoom {
			w.endPart()
		}
	}
	w.pending.at, w.pending.bounds = extent, append(w.pending.bounds, from, to)
}

func (w *Writer) endPart() {
	part := w.pending
	w.pending.bounds = part.bounds[:0]
	switch bytes := part.bytes(); {
	case bytes == 0 || w.err != nil:
	case bytes >= minPartBytes:
		w.step(Step{Kind: Stored, Part: Part{part.key(), bytes, part.link(w.order.linkSigner(w.key))}})
	default:
		var data []byte
		if data, w.err = part.read(w.ctx, w.server.packs); w.err == nil {
			_, w.err = w.band.Write(data)
		}
	}
	if time.Since(w.ticketed) >= Heartbeat {
		w.beat()
	}
}

// Close ends the recipe. If that StaysOpen, it then sends tickets until the cache hangs up, after which nothing more may be written.
func (w *Writer) Close() error {
	w.endPart()
	w.step(Step{Kind: End})
	if w.err != nil {
		return w.err
	}
	if !w.StaysOpen() {
		return w.band.Close()
	}
	w.order.Idle()
	paced, cancel := context.WithTimeoutCause(w.ctx, slackTime+time.Duration(w.order.ContentBytes/slowestBytesPerSecond)*time.Second, errTooSlow)
	defer cancel()
	ctx, stop := context.WithCancelCause(paced)
	defer stop(nil)
	panics.Go(func() { stop(w.awaitDeletion(ctx)) })
	w.beat()
	for w.err == nil && wait.For(ctx, Heartbeat) {
		w.beat()
	}
	if ctx.Err() == nil {
		return w.err
	}
	if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

// awaitDeletion returns once something that the recipe names has gone. A slow direct reader of dropped history is stopped
// by its next read. A cache may need no read, so one is made for it.
func (w *Writer) awaitDeletion(ctx context.Context) error {
	for wait.For(ctx, max(w.server.grace()/4, Heartbeat)) {
		for _, s := range w.named {
			_, withdrawn := packstore.Read(ctx, w.server.packs, s.pack, 0, 0)
			_, deleted := packstore.Uncached(w.server.packs).ReadBlocks(ctx, s.extent, 0, 1)
			if err := errors.Join(withdrawn, deleted); errors.Is(err, packstore.ErrGone) {
				return err
			}
		}
	}
	return nil
}
