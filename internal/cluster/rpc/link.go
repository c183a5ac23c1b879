package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"
)

const (
	// maxQueuedBytes is how much may wait to be written to one connection before senders wait too.
	maxQueuedBytes = 4 << 20
	// writeBytes is about the most that one system call writes.
	writeBytes = 256 << 10
	// recordBytes is the most that TLS puts in one record.
	recordBytes = 16 << 10
	// keepAliveAfter is how long a connection is silent before TCP probes it. That is often enough for a NAT,
	// and seldom enough for thousands of idle connections.
	keepAliveAfter = time.Minute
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
	// drum is the node's.
	drum *drum

	// wake has a token once the queue is due, or the link is dead.
	wake chan struct{}
	dead context.Context
	kill context.CancelCauseFunc

	mu    sync.Mutex
	queue *[]byte       // nil when empty
	room  chan struct{} // if senders are waiting: closed when the queue is taken
	// opened is when the latest queue was begun, and due is the beat that it waits for, if that is later.
	opened, due time.Duration
}

// newLink shakes hands over conn, as tls.Client or tls.Server. Until that is done, it goes through metered, which wraps conn or is conn.
func newLink(
	ctx context.Context, conn, metered net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, d *drum,
) (*link, error) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlivePeriod(keepAliveAfter) // If it fails, the default stays.
	}
	s := &socket{Conn: metered}
	l := &link{socket: s, tls: side(s, config), drum: d, wake: make(chan struct{}, 1)}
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
	l.wakeWriter()
}

func (l *link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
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
	now := uptime()
	l.drum.frames.Add(1)
	if l.queue == nil {
		l.openQueue(now)
	} else if len(*l.queue) >= maxQueuedBytes {
		if l.room == nil {
			l.room = make(chan struct{})
		}
		return l.room
	}
	if hasPlenty := len(*l.queue)+len(f.body) >= writeBytes; hasPlenty && l.due > now { // To wait would only slow it down.
		l.due = now
		l.wakeWriter()
	}
	f.count, f.worked = l.peer.count(), f.worked+max(l.due-now, 0)
	*l.queue = f.appendTo(*l.queue)
	return nil
}

// openQueue has the queue written at once, or at the next beat. l.mu is held.
func (l *link) openQueue(now time.Duration) {
	isBusy := l.opened != 0 && now-l.opened < quietAfter
	l.queue, l.opened, l.due = buffers.Get().(*[]byte), now, now
	if isBusy {
		l.due = l.drum.join(l, now)
	}
	if l.due == now {
		l.wakeWriter()
	}
}

// receive returns the next frame, unless this process has been shown to have forgotten.
func (l *link) receive(creds *Credentials) (frame, error) {
	f, err := readFrame(l.in)
	if err != nil {
		return frame{}, err
	}
	return f, creds.hear(l.peer, f.count)
}

func (l *link) writeQueued() {
	for <-l.wake; l.dead.Err() == nil; <-l.wake {
		batch := l.takeQueue()
		if batch == nil {
			continue // It left before its beat.
		}
		if err := l.write(*batch); err != nil {
			l.close(err)
			return
		}
		*batch = (*batch)[:0]
		buffers.Put(batch)
	}
}

func (l *link) takeQueue() *[]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	batch := l.queue
	l.queue = nil
	if l.room != nil {
		close(l.room)
		l.room = nil
	}
	return batch
}

func (l *link) write(batch []byte) error {
	if len(batch) <= recordBytes {
		_, err := l.tls.Write(batch)
		return err
	}
	l.socket.cork()
	if _, err := l.tls.Write(batch); err != nil {
		return err
	}
	return l.socket.uncork()
}

// socket sits under TLS, which left to itself makes a system call for every record that it writes.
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
