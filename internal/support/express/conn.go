package express

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// lingerTimeout is how long an unread body is discarded for. To close sooner resets the connection, and may lose the answer.
const lingerTimeout = 500 * time.Millisecond

// conn is a connection, and the memory that its requests use in turn.
type conn struct {
	net.Conn
	in  *bufio.Reader
	out *prober
	// idle is set between requests. Whoever clears it either serves the next one or hangs up.
	idle atomic.Bool

	header, answerHeader http.Header
	values               [maxFields]string
}

// serve returns errNotPlain if net/http must go on with the connection.
func (c *conn) serve(ctx context.Context, s *Server) error {
	_ = c.SetDeadline(time.Now().Add(s.ReadHeaderTimeout)) // A deadline fails only if the transfer will.
	c.out = &prober{conn: c.Conn}
	ctx = context.WithValue(ctx, proberKey{}, c.out)
	r := (&http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, RemoteAddr: c.RemoteAddr().String()}).WithContext(ctx)
	if secure, ok := c.Conn.(*tls.Conn); ok {
		err := secure.HandshakeContext(ctx)
		if _, notTLS := errors.AsType[tls.RecordHeaderError](err); err != nil && !notTLS {
			return err
		}
		if r.TLS = new(secure.ConnectionState()); err != nil || r.TLS.NegotiatedProtocol == "h2" {
			return errNotPlain
		}
	}
	_, err := c.in.Peek(1)
	for err == nil {
		if err := c.readHead(r, s.Takes); err != nil || !c.answer(r, s) {
			return err
		}
		s.ConnState(c.Conn, http.StateIdle)
		c.idle.Store(true)
		_ = c.SetReadDeadline(time.Now().Add(s.IdleTimeout))
		_, err = c.in.Peek(1)
		if !c.idle.Swap(false) {
			return net.ErrClosed
		}
	}
	return err
}

// answer runs the handler, and reports whether another request may follow.
func (c *conn) answer(r *http.Request, s *Server) bool {
	now := time.Now()
	clear(c.answerHeader)
	w := &response{
		conn: c.Conn, out: c.out, header: c.answerHeader, asked: now, deadline: now.Add(s.WriteTimeout), last: r.Close, closing: &s.closing,
		body: body{conn: c, left: r.ContentLength, deadline: now.Add(s.ReadTimeout)},
	}
	r.Body = &w.body
	s.Handler.ServeHTTP(w, r)
	whole := w.finish()
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok && w.body.left > 0 {
		_ = socket.CloseWrite()
		_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.CopyN(io.Discard, c.in, w.body.left)
	}
	return whole && !w.last
}

// rewound returns the connection as it was before the bytes that have only been looked at.
func (c *conn) rewound() net.Conn {
	seen, _ := c.in.Peek(c.in.Buffered())
	if len(seen) == 0 {
		return c.Conn
	}
	again := &replay{c.Conn, bytes.Clone(seen), c.out}
	if _, secure := c.Conn.(*tls.Conn); secure {
		return secureReplay{again}
	}
	return again
}

type replay struct {
	net.Conn
	seen []byte
	out  *prober
}

func (r *replay) Write(p []byte) (int, error) { return r.out.Write(p) }

func (r *replay) prober() *prober { return r.out }

func (r *replay) Read(p []byte) (int, error) {
	if len(r.seen) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.seen)
	r.seen = r.seen[n:]
	return n, nil
}

func (r *replay) NetConn() net.Conn { return r.Conn }

func (r *replay) CloseWrite() error {
	if socket, ok := r.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

type secureReplay struct{ *replay }

func (r secureReplay) ConnectionState() tls.ConnectionState {
	return r.Conn.(*tls.Conn).ConnectionState()
}
