package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"math"
	"net"
	"sync"
	"time"
)

const (
	// maxQueuedBytes is how much may wait to be written to one connection before senders wait too.
	maxQueuedBytes = 4 << 20
	// writeBytes is about the most that one system call writes.
	writeBytes = 256 << 10
	// maxDirectBytes is the most that a sender writes itself. Even encrypted it is under writeBytes, at which a socket would block.
	maxDirectBytes = writeBytes / 2
	// keepAliveAfter is how long a connection is silent before TCP probes it. That is often enough for a NAT,
	// and seldom enough for thousands of idle connections.
	keepAliveAfter = time.Minute
)

// buffers holds write buffers, so that an idle connection needs none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// link is one end of a connection. Senders add frames to a queue. Whoever begins a queue writes all that has gathered there, or has
// the drum do so at its next beat. Neither ever waits: what is long, or does not fit in the socket, is left to the link's goroutine.
type link struct {
	socket *socket
	tls    *tls.Conn
	in     *bufio.Reader
	loss   lossMeter
	// peer is set before the first frame.
	peer *process
	// drum is the node's.
	drum *drum

	// writing is held from the taking of a queue until the socket has it.
	writing sync.Mutex
	// wake has a token once something is left to the link's goroutine, or the link is dead.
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
	s.unwrap(conn)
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

// offer queues a copy of f and returns nil, or else returns what to wait for before trying again. It never blocks.
func (l *link) offer(f frame) <-chan struct{} {
	full, isDue := l.enqueue(&f)
	if isDue {
		l.writeNow()
	}
	return full
}

// enqueue also reports whether its caller must see to the writing.
func (l *link) enqueue(f *frame) (full <-chan struct{}, isDue bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := uptime()
	l.drum.frames.Add(1)
	if l.queue == nil {
		isDue = l.openQueue(now)
	} else if len(*l.queue) >= maxQueuedBytes {
		if l.room == nil {
			l.room = make(chan struct{})
		}
		return l.room, false
	}
	if hasPlenty := len(*l.queue)+len(f.body) >= writeBytes; hasPlenty && l.due > now { // To wait would only slow it down.
		l.due, isDue = now, true
	}
	f.count, f.worked = l.peer.count(), f.worked+max(l.due-now, 0)
	*l.queue = f.appendTo(*l.queue)
	return nil, isDue
}

// openQueue reports false if the queue will be written at the next beat. l.mu is held.
func (l *link) openQueue(now time.Duration) (isDue bool) {
	isBusy := l.opened != 0 && now-l.opened < quietAfter
	l.queue, l.opened, l.due = buffers.Get().(*[]byte), now, now
	if isBusy {
		l.due = l.drum.join(l, now)
	}
	return l.due <= now
}

// receive returns the next frame, unless this process has been shown to have forgotten.
func (l *link) receive(creds *Credentials) (frame, error) {
	f, err := readFrame(l.in)
	if err != nil {
		return frame{}, err
	}
	return f, creds.hear(l.peer, f.count)
}

// writeNow writes as much of the queue as it can without waiting, and leaves the rest to the link's goroutine. To wake that one
// costs about as much as the write, and it might first have to wait for its waker's fsync.
func (l *link) writeNow() {
	if !l.tryToWrite() {
		l.wakeWriter()
	}
}

func (l *link) tryToWrite() (done bool) {
	if l.socket.raw == nil || !l.writing.TryLock() {
		return false
	}
	defer l.writing.Unlock()
	if l.socket.isCorked() {
		return false
	}
	batch, left := l.takeQueue(maxDirectBytes)
	if batch == nil {
		return !left
	}
	if err := l.encrypt(batch); err != nil {
		l.close(err)
		return true
	}
	return l.socket.tryToUncork()
}

// writeQueued is the link's goroutine.
func (l *link) writeQueued() {
	for <-l.wake; l.dead.Err() == nil; <-l.wake {
		if err := l.writeAll(); err != nil {
			l.close(err)
		}
	}
}

func (l *link) writeAll() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if batch, _ := l.takeQueue(math.MaxInt); batch != nil {
		if err := l.encrypt(batch); err != nil {
			return err
		}
	}
	return l.socket.uncork()
}

// takeQueue returns nil if the queue is empty, or is left because it is too long.
func (l *link) takeQueue(maxBytes int) (batch *[]byte, left bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queue != nil && len(*l.queue) > maxBytes {
		return nil, true
	}
	batch, l.queue = l.queue, nil
	if l.room != nil {
		close(l.room)
		l.room = nil
	}
	return batch, false
}

// encrypt leaves the socket corked.
func (l *link) encrypt(batch *[]byte) error {
	l.socket.cork()
	_, err := l.tls.Write(*batch)
	*batch = (*batch)[:0]
	buffers.Put(batch)
	return err
}
