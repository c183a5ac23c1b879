package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes is how much may wait to be written to one connection before senders wait too.
	maxQueuedBytes = 4 << 20
	// writeBytes is about the most that one system call writes.
	writeBytes = 256 << 10
	// keepAliveAfter is how long a connection is silent before TCP probes it. That is often enough for a NAT,
	// and seldom enough for thousands of idle connections.
	keepAliveAfter = time.Minute
	// While replies queue for lingerFrom or more, a link lets frames gather for a part of that before it writes. A packet then
	// costs more than a short wait does. lingerFrom is above what lingering alone causes, so it ends when the load does.
	// See journal/cheaper-messages.md.
	lingerFrom, queueingPerLinger, maxLinger = 6 * time.Millisecond, 8, 2 * time.Millisecond
	// A link that has been quiet for quietAfter does not linger, since no other frame is likely to come.
	quietAfter = 25 * time.Millisecond
)

// buffers holds write buffers, so that an idle connection needs none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// link is one end of a connection. Senders add frames to a queue, and one goroutine writes all that
// has gathered there, so the busier a link is, the fewer system calls a frame costs.
type link struct {
	socket *socket
	tls    *tls.Conn
	in     *bufio.Reader
	loss   lossMeter
	// peer is set before the first frame.
	peer *process
	// linger is the node's, and holds a time.Duration.
	linger *atomic.Int64

	wake chan struct{}
	dead context.Context
	kill context.CancelCauseFunc

	mu    sync.Mutex
	queue *[]byte       // nil when empty
	room  chan struct{} // if senders are waiting: closed when the queue is taken
}

// newLink shakes hands over conn, as tls.Client or tls.Server. Until that is done, it goes through metered, which wraps conn or is conn.
func newLink(
	ctx context.Context, conn, metered net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, linger *atomic.Int64,
) (*link, error) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlivePeriod(keepAliveAfter) // If it fails, the default stays.
	}
	s := &socket{Conn: metered}
	l := &link{socket: s, tls: side(s, config), linger: linger, wake: make(chan struct{}, 1)}
	if err := l.tls.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	s.Conn = conn
	l.in = bufio.NewReader(l.tls)
	l.dead, l.kill = context.WithCancelCause(context.Background())
	if l.tls.ConnectionState().NegotiatedProtocol == protocol {
		go l.writeQueued()
	}
	return l, nil
}

func linkConfig(creds *Credentials) *tls.Config {
	config := creds.TLSConfig()
	config.NextProtos = []string{protocol}
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = true
	return config
}

// close ends the link. The first cause is the one that is reported.
func (l *link) close(cause error) {
	l.kill(cause)
	l.socket.Close()
}

// send queues a copy of f, waiting for room. After an error no part of f is ever written.
func (l *link) send(ctx context.Context, f frame) error {
	for {
		if l.dead.Err() != nil {
			return context.Cause(l.dead)
		}
		room := l.offer(f)
		if room == nil {
			return nil
		}
		select {
		case <-room:
		case <-l.dead.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// offer queues a copy of f and returns nil, or else returns what to wait for before trying again.
func (l *link) offer(f frame) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queue == nil {
		l.queue = buffers.Get().(*[]byte)
		l.wake <- struct{}{}
	} else if len(*l.queue) >= maxQueuedBytes {
		if l.room == nil {
			l.room = make(chan struct{})
		}
		return l.room
	}
	f.count = l.peer.count()
	*l.queue = f.appendTo(*l.queue)
	return nil
}

// receive returns the next frame, unless this process has been shown to have forgotten.
func (l *link) receive(creds *Credentials) (frame, error) {
	f, err := readFrame(l.in)
	if err != nil {
		return frame{}, err
	}
	return f, creds.hear(l.peer, f.count)
}

func lingerUnder(queueing time.Duration) time.Duration {
	if queueing < lingerFrom {
		return 0
	}
	return min(queueing/queueingPerLinger, maxLinger)
}

func (l *link) writeQueued() {
	for wrote := (time.Time{}); ; wrote = time.Now() {
		select {
		case <-l.wake:
		case <-l.dead.Done():
			return
		}
		if linger := time.Duration(l.linger.Load()); linger > 0 && time.Since(wrote) < quietAfter && !l.hasPlenty() {
			time.Sleep(linger)
		}
		l.mu.Lock()
		batch := l.queue
		l.queue = nil
		if l.room != nil {
			close(l.room)
			l.room = nil
		}
		l.mu.Unlock()

		l.socket.cork()
		_, err := l.tls.Write(*batch)
		if err == nil {
			err = l.socket.uncork()
		}
		if err != nil {
			l.close(err)
			return
		}
		*batch = (*batch)[:0]
		buffers.Put(batch)
	}
}

// hasPlenty reports whether so much is queued that to wait would only slow it down.
func (l *link) hasPlenty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(*l.queue) >= writeBytes
}

// socket sits under TLS, which left to itself makes a system call for every 16 KiB record that it writes.
type socket struct {
	net.Conn
	// from, if it is set before the first read after the handshake, ends the reading once it is superseded.
	from *process

	mu     sync.Mutex
	corked *[]byte // nil unless writes are being gathered
}

func (s *socket) Read(p []byte) (int, error) { return s.from.read(s.Conn, p) }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.corked == nil {
		return s.Conn.Write(p)
	}
	*s.corked = append(*s.corked, p...)
	if len(*s.corked) < writeBytes {
		return len(p), nil
	}
	return len(p), s.flush()
}

// cork gathers writes until uncork.
func (s *socket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.corked = buffers.Get().(*[]byte)
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.flush()
	buffers.Put(s.corked)
	s.corked = nil
	return err
}

func (s *socket) flush() error {
	_, err := s.Conn.Write(*s.corked)
	*s.corked = (*s.corked)[:0]
	return err
}
