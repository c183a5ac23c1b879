package gateway

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"coppice.dev/coppice/internal/support/trace"
)

// minBytesPerSecond is the slowest that a client may send or read, on average.
const minBytesPerSecond = 1 << 10

// allowance is how long a client may yet keep us waiting. Waiting uses it up, and every byte that
// moves earns some back, so it runs out for a client that has stalled and for one that only drips.
type allowance struct {
	limit, spent time.Duration
	deadline
	trace *trace.Trace
}

type deadline interface {
	// setDeadline makes the transfer under way fail at a time, or never if that is zero.
	setDeadline(time.Time) error
}

type deadlineFunc func(time.Time) error

func (f deadlineFunc) setDeadline(t time.Time) error { return f(t) }

// queuedFor uses up most of the allowance of a client that has had time to send before it was read. So a queue of
// clients that drip drains quickly, while any other has its bytes ready and earns the allowance back.
func (a *allowance) queuedFor(wait time.Duration) { a.spent = min(a.spent+wait, a.limit*3/4) }

func (a *allowance) transfer(move func([]byte) (int, error), p []byte) (int, error) {
	start := time.Now()
	_ = a.setDeadline(start.Add(a.limit - a.spent)) // It fails only if the transfer will.
	n, err := move(p)
	a.trace.Stage(trace.Client, start)
	// A deadline that has passed stays, or net/http would wait for the rest of the body before it answers.
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		_ = a.setDeadline(time.Time{})
	}
	a.spent = max(0, a.spent+time.Since(start)-timeEarnedBy(n))
	return n, err
}

func timeEarnedBy(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / minBytesPerSecond
}

// pacedReader reads from a client that must keep up. Its errors are the client's own doing.
type pacedReader struct {
	allowance
	r io.Reader
	// ended, if not nil, returns an error once the rest is not worth reading.
	ended func() error
	err   error
	// bytes counts what has been read.
	bytes int
}

func (r *pacedReader) Read(p []byte) (n int, err error) {
	if r.err == nil && r.ended != nil {
		if r.err = r.ended(); r.err != nil {
			_ = r.setDeadline(time.Now()) // as for a client that has stalled
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	switch n, err = r.transfer(r.r.Read, p); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		r.err = errStalled
	case errors.Is(err, io.EOF):
		r.err = io.EOF
	case err != nil:
		r.err = Problemf(http.StatusBadRequest, "the upload was cut short and nothing was changed: %v", err)
	}
	r.bytes += n
	return n, r.err
}

// pacedWriter writes to a client that must keep up.
type pacedWriter struct {
	allowance
	w   io.Writer
	err error
}

func (w *pacedWriter) Write(p []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	n, err := w.transfer(w.w.Write, p)
	if err != nil {
		w.err = Problemf(statusClientGone, "the client stopped reading: %v", err)
	}
	return n, w.err
}

// httpAnswer is a pacedWriter for HTTP. It sends each write at once.
type httpAnswer struct {
	pacedWriter
	to flushing
}

// paced is for an answer that may last long, to a client that must keep up.
func paced(w http.ResponseWriter) *httpAnswer {
	a := &httpAnswer{to: flushing{w}}
	a.pacedWriter = pacedWriter{allowance: allowance{limit: readStallLimit, deadline: &a.to}, w: &a.to}
	_ = a.setDeadline(time.Time{}) // Each write sets its own.
	return a
}

type flushing struct{ w http.ResponseWriter }

func (f *flushing) setDeadline(t time.Time) error {
	return http.NewResponseController(f.w).SetWriteDeadline(t)
}

func (f *flushing) Write(p []byte) (int, error) {
	n, err := f.w.Write(p)
	if err != nil {
		return n, err
	}
	return n, http.NewResponseController(f.w).Flush()
}

// httpBody is a pacedReader for HTTP.
type httpBody struct {
	pacedReader
	from reading
}

func pacedBody(w http.ResponseWriter, r *http.Request) *httpBody {
	b := &httpBody{from: reading{w}}
	b.pacedReader = pacedReader{allowance: allowance{limit: httpStallLimit, deadline: &b.from}, r: r.Body}
	return b
}

type reading struct{ w http.ResponseWriter }

func (r *reading) setDeadline(t time.Time) error {
	return http.NewResponseController(r.w).SetReadDeadline(t)
}
