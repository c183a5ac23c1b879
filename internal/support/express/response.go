package express

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"coppice.dev/coppice/internal/support/acks"
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// response is an http.ResponseWriter that sends each write at once, with its head or framing, in one system call.
type response struct {
	conn            net.Conn
	out             *prober
	body            body
	header          http.Header
	asked, deadline time.Time
	closing         *atomic.Bool

	status               int
	begun, chunked, last bool
	// owed is what remains of the length that the header gave.
	owed int
	err  error
}

func (w *response) Header() http.Header    { return w.header }
func (w *response) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *response) Write(p []byte) (int, error) {
	if w.send(p, ""); w.err != nil {
		return 0, w.err
	}
	return len(p), nil
}

func (w *response) FlushError() error {
	if !w.begun {
		w.send(nil, "")
	}
	return w.err
}

func (w *response) SetReadDeadline(t time.Time) error {
	w.body.deadline = t
	return nil
}

func (w *response) SetWriteDeadline(t time.Time) error {
	w.deadline = t
	return nil
}

// finish reports whether the client has had a whole answer.
func (w *response) finish() bool {
	if !w.begun || w.chunked {
		w.send(nil, "0\r\n\r\n")
	}
	return w.err == nil && w.owed == 0
}

func (w *response) send(p []byte, lastChunk string) {
	out := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(out)
	out.Reset()
	if !w.begun {
		now := time.Now()
		w.writeHead(out, now)
		if now.Sub(w.asked) > acks.Patience {
			acks.Delay(Socket(w.conn)) // The next answer may be in time.
		}
	}
	switch {
	case w.chunked && len(p) == 0:
		out.WriteString(lastChunk)
	case w.chunked:
		fmt.Fprintf(out, "%x\r\n", len(p))
		out.Write(p)
		out.WriteString("\r\n")
	case len(p) > w.owed:
		w.err = http.ErrContentLength
	default:
		w.owed -= len(p)
		out.Write(p)
	}
	if w.err == nil && out.Len() > 0 {
		_ = w.conn.SetWriteDeadline(w.deadline) // It fails only if the write will.
		_, w.err = w.out.Write(out.Bytes())
	}
}

func (w *response) writeHead(out *bytes.Buffer, now time.Time) {
	w.WriteHeader(http.StatusOK)
	length, err := strconv.Atoi(w.header.Get("Content-Length"))
	w.begun, w.owed, w.chunked = true, length, err != nil
	if w.chunked {
		w.header.Set("Transfer-Encoding", "chunked")
	}
	if mustClose := w.last || w.body.left > 0 || w.closing.Load(); mustClose {
		w.header.Set("Connection", "close")
	}
	w.last = w.header["Connection"] != nil

	line := strconv.AppendInt(append(out.AvailableBuffer(), "HTTP/1.1 "...), int64(w.status), 10)
	line = append(append(line, ' '), http.StatusText(w.status)...)
	line = append(append(line, "\r\nDate: "...), dateOf(now)...)
	for name, values := range w.header { // Its own Write would sort them.
		for _, value := range values {
			if httpguts.ValidHeaderFieldValue(value) {
				line = append(append(append(append(line, "\r\n"...), name...), ": "...), value...)
			}
		}
	}
	out.Write(append(line, "\r\n\r\n"...))
}

// date is a second, and its text in a header.
type date struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[date]

func dateOf(t time.Time) string {
	last := lastDate.Load()
	if last == nil || last.second != t.Unix() {
		last = &date{t.Unix(), t.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}
