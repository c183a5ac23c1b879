// Package express answers the plainest requests of HTTP/1.1 at less cost than net/http, and leaves it all the others.
//
// For each request net/http starts a goroutine to watch the connection, sets a dozen deadlines, and writes an answer of
// over 4 KiB in pieces. A Git command is a new connection with three or four small requests, so that was a fifth of a
// node's CPU. See journal/cheap-requests.md.
//
// A request is only looked at until it is known to be plain (request.go). At the first that is not, net/http is given
// the connection, with nothing consumed. So this package refuses nothing, and a server works as well without it.
package express

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const shutdownPoll = 10 * time.Millisecond

// Server is an http.Server that has set ConnContext, ConnState and its four timeouts. It serves TLS if it has a
// TLSConfig. A connection that is handed over meets ConnContext again, wrapped in one that has the method NetConn.
type Server struct {
	*http.Server
	// Takes chooses the requests whose handler needs no more than this package gives:
	//
	//   - the request's context does not end when its client leaves;
	//   - the request and both headers are used again once the handler has returned;
	//   - each write leaves at once, and every answer has a body;
	//   - a deadline applies from the next read or write, and not to one under way.
	Takes func(*http.Request) bool
	// Wrap, if not nil, comes between a socket and all that reads it. Its result must have the method NetConn.
	Wrap func(context.Context, net.Conn) net.Conn

	closing atomic.Bool
	mu      sync.Mutex
	conns   map[*conn]struct{}
}

// Serve is that of an http.Server.
func (s *Server) Serve(l net.Listener) error {
	rest := &leftovers{Listener: l, accepted: make(chan accepted)}
	rest.open, rest.shut = context.WithCancel(context.Background())
	go s.accept(rest, s.TLSConfig.Clone())
	return s.Server.Serve(rest)
}

func (s *Server) accept(rest *leftovers, config *tls.Config) {
	for rest.open.Err() == nil {
		socket, err := rest.Listener.Accept()
		if err != nil {
			rest.give(nil, err) // net/http decides whether to go on, and how soon.
			continue
		}
		ctx := s.ConnContext(context.Background(), socket)
		if s.Wrap != nil {
			socket = s.Wrap(ctx, socket)
		}
		if config != nil {
			socket = tls.Server(socket, config)
		}
		c := s.track(socket)
		panics.Go(func() { s.serve(ctx, c, rest) })
	}
}

func (s *Server) serve(ctx context.Context, c *conn, rest *leftovers) {
	handedOver, toClose := false, c.Conn
	defer func() {
		if !handedOver {
			toClose.Close()
			s.ConnState(c.Conn, http.StateClosed)
		}
		s.forget(c)
	}()
	switch err := c.serve(ctx, s); {
	case errors.Is(err, errNotPlain):
		handedOver = rest.give(c.rewound(), nil)
	case errors.Is(err, io.EOF):
		toClose = Socket(c.Conn) // The client has hung up between requests. TLS's farewell would only draw a reset.
	}
}

var spareConns = sync.Pool{New: func() any {
	return &conn{in: bufio.NewReaderSize(nil, maxHeadBytes), header: http.Header{}, answerHeader: http.Header{}}
}}

func (s *Server) track(socket net.Conn) *conn {
	c := spareConns.Get().(*conn)
	c.Conn = socket
	c.in.Reset(socket)
	c.idle.Store(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conns == nil {
		s.conns = map[*conn]struct{}{}
	}
	s.conns[c] = struct{}{}
	return c
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	spareConns.Put(c)
}

// Shutdown is that of an http.Server.
func (s *Server) Shutdown(ctx context.Context) error {
	s.hangUp(false)
	err := s.Server.Shutdown(ctx)
	for err == nil && s.hangUp(false) > 0 {
		wait.For(ctx, shutdownPoll)
		err = ctx.Err()
	}
	return err
}

// Close is that of an http.Server.
func (s *Server) Close() error {
	defer s.hangUp(true)
	return s.Server.Close()
}

// hangUp closes the idle connections, and makes each other end with its next answer. It returns how many there were in all.
func (s *Server) hangUp(busyToo bool) int {
	s.closing.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		if c.idle.Swap(false) || busyToo {
			Socket(c.Conn).Close()
		}
	}
	return len(s.conns)
}

// Socket returns a connection without its wrappers, such as TLS.
func Socket(conn net.Conn) net.Conn {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return Socket(wrapper.NetConn())
	}
	return conn
}

// leftovers is the listener that net/http serves.
type leftovers struct {
	net.Listener
	accepted chan accepted
	open     context.Context
	shut     context.CancelFunc
}

type accepted struct {
	conn net.Conn
	err  error
}

func (l *leftovers) give(conn net.Conn, err error) (taken bool) {
	select {
	case l.accepted <- accepted{conn, err}:
		return true
	case <-l.open.Done():
		return false
	}
}

func (l *leftovers) Accept() (net.Conn, error) {
	select {
	case next := <-l.accepted:
		return next.conn, next.err
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *leftovers) Close() error {
	l.shut()
	return l.Listener.Close()
}
