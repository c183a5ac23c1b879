package express

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

const maxHeadBytes, maxFields = 8 << 10, 32

var errNotPlain = errors.New("the request is for net/http")

// readHead consumes the head of a request if all of it has arrived, and it is plain and taken.
func (c *conn) readHead(r *http.Request, takes func(*http.Request) bool) error {
	const end = "\r\n\r\n"
	arrived, _ := c.in.Peek(c.in.Buffered())
	head, _, whole := bytes.Cut(arrived, []byte(end))
	clear(c.header)
	r.Header = c.header
	plain := whole && parse(r, string(head), c.values[:])
	if !plain || !takes(r) {
		return errNotPlain
	}
	_, err := c.in.Discard(len(head) + len(end))
	return err
}

// parse reports whether a head is plain: a GET or POST of a path, in HTTP/1.1, with valid fields of which none comes
// twice, and with no framing but a length. No two readers of HTTP can disagree on where such a request ends.
func parse(r *http.Request, head string, values []string) (plain bool) {
	first, fields, _ := strings.Cut(head, "\r\n")
	if !parseFirstLine(r, first) {
		return false
	}
	r.Host, r.ContentLength, r.Close = "", 0, false
	for field := range strings.SplitSeq(fields, "\r\n") {
		name, value, found := strings.Cut(field, ":")
		valid := found && httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value)
		if !valid || len(values) == 0 {
			return false
		}
		name, values[0] = http.CanonicalHeaderKey(name), strings.Trim(value, " \t")
		if r.Header[name] != nil || !noteField(r, name, values[0]) {
			return false
		}
		r.Header[name], values = values[:1:1], values[1:]
	}
	delete(r.Header, "Host")
	return r.Host != ""
}

func parseFirstLine(r *http.Request, line string) (plain bool) {
	line, current := strings.CutSuffix(line, " HTTP/1.1")
	r.Method, r.RequestURI, _ = strings.Cut(line, " ")
	usual := current && (r.Method == http.MethodGet || r.Method == http.MethodPost)
	isPath := strings.HasPrefix(r.RequestURI, "/") && !strings.Contains(r.RequestURI, " ")
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	return usual && isPath && err == nil
}

func noteField(r *http.Request, name, value string) (plain bool) {
	switch name {
	case "Host":
		r.Host = value
		return httpguts.ValidHostHeader(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		r.ContentLength = int64(length)
		return err == nil
	case "Connection":
		r.Close = value == "close"
		return r.Close || value == "keep-alive"
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade":
		return false
	}
	return true
}

// body is the bytes that a request's length announced.
type body struct {
	conn     *conn
	left     int64
	deadline time.Time
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	if b.conn.in.Buffered() == 0 {
		_ = b.conn.SetReadDeadline(b.deadline) // It fails only if the read will.
	}
	n, err := b.conn.in.Read(p[:min(int64(len(p)), b.left)])
	switch b.left -= int64(n); {
	case b.left == 0:
		err = io.EOF
	case errors.Is(err, io.EOF):
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (*body) Close() error { return nil }
