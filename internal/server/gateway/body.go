package gateway

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/express"
)

// uploadReadBytes is the step by which an HTTP/2 window opens again. See uploadWindowBytes: the
// smaller the steps, the likelier the deadlock.
const uploadReadBytes = 256 << 10

// maxPackDelay bounds the time that awaitPack adds to a client's allowance.
const maxPackDelay = 10 * time.Minute

var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readBody gives an exchange its input. A short body is read now, before the request is admitted,
// so that a slow client holds up no one.
func (g *Gateway) readBody(ctx context.Context, x *exchange, w http.ResponseWriter, r *http.Request) error {
	body := &pacedBody(w, r).pacedReader
	body.trace, body.ended = &x.trace, x.revoked
	x.in = body
	size := r.ContentLength
	charge := max(0, size-freeBufferedBytes)
	isSmall := size >= 0 && size <= maxBufferedBytes
	if isSmall && g.admission.buffers.TryAcquire(charge) {
		x.body, x.bodyCharge = bodyBuffers.Get().(*bytes.Buffer), charge
		x.in, x.buffered = x.body, true
		if err := x.readAll(body, int(size)); err != nil {
			return err
		}
	}
	if !x.buffered || x.encoded {
		began := time.Now()
		if err := x.admitStream(ctx); err != nil {
			return err
		}
		if err := budget.Count(ctx, uploadReadBytes); err != nil {
			return err
		}
		body.queuedFor(time.Since(began))
	}
	if !x.buffered {
		probe := express.Probe(r.Context())
		body.ended = func() error { // The kernels may hold megabytes of it.
			if isHeldUp(connOf(ctx)) {
				probe()
			}
			return x.abandoned(ctx)
		}
		x.in, x.streamed = bufio.NewReaderSize(body, uploadReadBytes), body
	}
	switch encoding := field(r, "Content-Encoding"); encoding {
	case "", "identity":
		return nil
	case "gzip", "x-gzip":
		inflated, err := gzip.NewReader(x.in)
		if err != nil {
			return Problemf(http.StatusBadRequest, "the request is not gzipped as it says")
		}
		x.in = bufio.NewReader(&boundedReader{inflated, maxInflatedBytes})
		return nil
	default:
		return Problemf(http.StatusUnsupportedMediaType, "a request cannot be encoded as %.32q", encoding)
	}
}

// readAll fills an exchange's body, and counts its lateBytes.
func (x *exchange) readAll(from *pacedReader, size int) error {
	for {
		x.body.Grow(max(size-x.body.Len(), 0) + 1)
		room := x.body.AvailableBuffer()
		n, err := from.Read(room[:cap(room)])
		x.body.Write(room[:n])
		if x.Who.Expired() {
			x.lateBytes += n
		}
		if err != nil {
			return ignoreEOF(err)
		}
	}
}

// cameInTime reports whether all that has been taken from the input arrived before the credential expired.
func (x *exchange) cameInTime() bool {
	if buf, whole := x.in.(*bytes.Buffer); whole && x.buffered {
		return x.lateBytes <= buf.Len()
	}
	return !x.Who.Expired()
}

// admitStream bounds a credential's requests whose size is not known until they have been read (I7). Each may keep
// its buffers and some MiB before it meets any other queue, and one connection can carry hundreds. This permit comes
// before all others, and lasts until the request ends.
func (x *exchange) admitStream(ctx context.Context) (err error) {
	key, stage := streamKey{credential: x.Who.ID}, admit.Download
	if x.op == opPush || x.op == opAdvertisePush {
		key.pushes, stage = true, admit.Bulk
	}
	x.leaveStream, err = x.permits.gateway.admission.streams.Enter(ctx, key, x.caller(), stage)
	return err
}

type streamKey struct {
	credential string
	pushes     bool
}

// A request takes about so many bytes of memory for each byte of its lines, until it is answered.
const (
	memoryPerIDByte   = 1
	memoryPerNameByte = 8
)

// meteredInput reads what a request says before any pack, on its budget. A few gzipped bytes can make millions of
// lines, and a client can keep them in memory by never sending the last.
type meteredInput struct {
	ctx           context.Context
	in            io.Reader
	memoryPerByte int
	// unpaid counts the bytes since the budget was last drawn on.
	unpaid int
}

func (x *exchange) metered(ctx context.Context, memoryPerByte int) *meteredInput {
	return &meteredInput{ctx: ctx, in: x.in, memoryPerByte: memoryPerByte}
}

func (l *meteredInput) packets() *protocol.Reader { return protocol.NewReader(l) }

func (l *meteredInput) Read(p []byte) (int, error) {
	const stepBytes, workPerByte = 32 << 10, 8
	if l.unpaid >= stepBytes {
		budget.Earn(l.ctx, l.unpaid)
		if err := budget.Work(l.ctx, l.unpaid*workPerByte); err != nil {
			return 0, err
		}
		if err := budget.Keep(l.ctx, l.unpaid*l.memoryPerByte); err != nil {
			return 0, err
		}
		l.unpaid = 0
	}
	n, err := l.in.Read(p)
	l.unpaid += n
	return n, err
}

// awaitPack waits for a push's pack to begin, before the push takes any permit. If the commands alone fill Git's buffer, it
// sends them and only then prepares the pack. It may take as long over that as it could have taken to send them.
func (x *exchange) awaitPack(ctx context.Context) error {
	in, ok := x.in.(*bufio.Reader)
	arrived := !ok || in.Buffered() > 0
	if arrived || x.streamed == nil {
		return nil
	}
	x.streamed.spent -= min(timeEarnedBy(x.streamed.bytes), maxPackDelay)
	stop := context.AfterFunc(ctx, func() { _ = x.streamed.setDeadline(time.Now()) })
	defer stop()
	_, err := in.Peek(1)
	return ignoreEOF(err) // Package push says that the pack is missing.
}

// rest returns the unread input: as bytes if those are all in memory, and otherwise as a stream.
func (x *exchange) rest() ([]byte, io.Reader) {
	if buf, whole := x.in.(*bytes.Buffer); whole {
		return buf.Bytes(), nil
	}
	return nil, x.in
}

// maxInflatedBytes bounds a gzipped request. Git compresses only those of fetches.
const maxInflatedBytes = 64 << 20

// boundedReader blames the client for a gzipped request that is corrupt or too long.
type boundedReader struct {
	r    io.Reader
	left int
}

func (b *boundedReader) Read(p []byte) (int, error) {
	n, err := b.r.Read(p)
	b.left -= n
	if b.left < 0 {
		return 0, Problemf(http.StatusRequestEntityTooLarge, "the request inflates to over %d MiB", maxInflatedBytes>>20)
	}
	if ignoreEOF(err) != nil {
		err = Problemf(http.StatusBadRequest, "the request cannot be inflated: %v", err)
	}
	return n, err
}
