package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/support/lobby"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// maxHandshakes bounds the connections that have not yet proved who they are.
	maxHandshakes = 1024
	acceptPause   = 50 * time.Millisecond
	// strangerMemory outlasts a restart of the cluster that calls.
	strangerMemory = time.Minute
)

// Server runs the handlers of one node.
type Server struct {
	creds     *Credentials
	warning   rate.Sometimes
	config    *tls.Config
	handlers  sync.Map // Method to *handler
	receivers sync.Map // Method to Receiver
	divert    atomic.Pointer[func(*tls.Conn)]
	stranger  atomic.Pointer[visit]
	machine   machineLag
	// drum is set by the node's Client.
	drum drum

	handshakes *lobby.Lobby

	open    context.Context
	shut    context.CancelFunc
	closing sync.RWMutex // held for writing to shut, so that nothing starts running afterwards
	running sync.WaitGroup
}

// NewServer returns a Server with no handlers.
func NewServer(creds *Credentials) *Server {
	s := &Server{
		creds:      creds,
		warning:    rate.Sometimes{Interval: warnEvery},
		config:     linkConfig(creds),
		handshakes: lobby.New(lobby.Descriptors()/8, maxHandshakes),
	}
	s.open, s.shut = context.WithCancel(context.Background())
	s.HandleInline(methodHello, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	return s
}

// Handle sets the handler of a method, at any time. Until then calls to it end in ErrNotSent.
func (s *Server) Handle(m Method, h Handler) {
	s.handlers.Store(m, &handler{serve: h, calls: callsServed.WithLabelValues(string(m))})
}

// HandleInline is Handle for a handler that takes microseconds and never blocks. It runs on the
// goroutine that reads the connection, which saves waking another.
func (s *Server) HandleInline(m Method, h Handler) {
	s.HandleSomeInline(m, func([]byte) bool { return true }, h)
}

// HandleSomeInline is HandleInline for the requests that are quick, and Handle for the others.
func (s *Server) HandleSomeInline(m Method, quick func(req []byte) bool, h Handler) {
	s.handlers.Store(m, &handler{serve: h, inline: quick, calls: callsServed.WithLabelValues(string(m))})
}

// HandleRecycling is Handle for a handler that keeps no part of its replies. The memory of a large one is used again once it has
// been sent, so the handler should begin it with ReplyBuffer.
func (s *Server) HandleRecycling(m Method, h Handler) {
	s.handlers.Store(m, &handler{serve: h, recycles: true, calls: callsServed.WithLabelValues(string(m))})
}

// minRecycledBytes is the least reply that is worth a trip through the pool.
const minRecycledBytes = 8 << 10

var replyBuffers sync.Pool

// ReplyBuffer returns an empty buffer with room for so many bytes.
func ReplyBuffer(bytes int) []byte {
	if bytes >= minRecycledBytes {
		if used, _ := replyBuffers.Get().(*[]byte); used != nil && cap(*used) >= bytes {
			return *used
		}
	}
	return make([]byte, 0, bytes)
}

// recycle is given a reply that has been copied to its link.
func (s *Server) recycle(m Method, reply []byte) {
	if cap(reply) < minRecycledBytes {
		return
	}
	if h, ok := s.handlers.Load(m); ok && h.(*handler).recycles {
		replyBuffers.Put(new(reply[:0]))
	}
}

func (s *Server) isInline(m Method, req []byte) bool {
	h, ok := s.handlers.Load(m)
	return ok && h.(*handler).inline != nil && h.(*handler).inline(req)
}

type handler struct {
	serve    Handler
	inline   func(req []byte) bool
	recycles bool
	calls    prometheus.Counter
}

func (h *handler) guarded(ctx context.Context, req []byte) (reply []byte, err error) {
	defer panics.Catch(&err)
	return h.serve(ctx, req)
}

// Divert gives away the authenticated connections that speak another protocol, so that etcd can
// share the port. Their callers are of this cluster, but may have meant another of its nodes.
func (s *Server) Divert(to func(*tls.Conn)) { s.divert.Store(&to) }

// Serve answers calls that arrive on l. It returns nil after Close, and closes l.
func (s *Server) Serve(l net.Listener) error {
	defer l.Close()
	if !s.enter() {
		return nil
	}
	defer s.running.Done()
	stopWatching := context.AfterFunc(s.open, func() { l.Close() })
	defer stopWatching()
	for {
		conn, err := l.Accept()
		switch {
		case err == nil:
			go s.serveConn(s.handshakes.Enter(conn))
		case s.open.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			slog.Warn("cannot accept a connection from another node", "error", err)
			time.Sleep(acceptPause)
		}
	}
}

// Close drops every connection, cancels the calls that came over them, and waits for all handlers.
func (s *Server) Close() {
	s.closing.Lock()
	s.shut()
	s.closing.Unlock()
	s.running.Wait()
}

// enter makes Close wait for running.Done, unless it is too late.
func (s *Server) enter() bool {
	s.closing.RLock()
	defer s.closing.RUnlock()
	if s.open.Err() != nil {
		return false
	}
	s.running.Add(1)
	return true
}

func (s *Server) serveConn(seat *lobby.Seat) {
	conn := seat.Conn
	ctx, cancel := context.WithTimeout(s.open, handshakeTimeout)
	l, err := newLink(ctx, conn, seat.Metered(), tls.Server, s.config, &s.drum)
	cancel()
	s.handshakes.Leave(conn)
	if err != nil {
		failedHandshakes.Inc()
		if IsOtherRelease(err) {
			s.warning.Do(func() { slog.Error("refusing a call", "from", conn.RemoteAddr().String(), "error", err) })
		}
		return
	}
	if l.tls.ConnectionState().ServerName == identifyName {
		l.close(errClosed)
		return
	}
	if caller := identityOf(l.tls); caller.Cluster != s.creds.cluster() {
		s.turnAway(l, caller)
		return
	}
	caller := s.creds.meet(l.tls.ConnectionState())
	if l.tls.ConnectionState().NegotiatedProtocol != protocol {
		l.socket.from = caller
		s.giveAway(l)
		return
	}
	stopWatching := context.AfterFunc(s.open, func() { l.close(errClosed) })
	defer stopWatching()
	l.peer = caller
	in := &inbound{server: s, link: l, cancels: map[uint64]context.CancelFunc{}}
	l.close(in.serve())
}

// turnAway hangs up on a node of another cluster. This node may have joined that very cluster since the handshake.
func (s *Server) turnAway(l *link, caller Identity) {
	l.close(errClosed)
	own := s.creds.cluster()
	bothHaveJoined := own != "" && caller.Cluster != ""
	if bothHaveJoined && caller.Cluster != own {
		s.stranger.Store(&visit{caller, time.Now()})
		misdirected.Inc()
		s.warning.Do(func() {
			slog.Error("a node of another cluster calls this one; check the peers and addresses of both",
				"caller", caller.Addr, "its_cluster", caller.Cluster, "this_cluster", own)
		})
	}
}

// visit is a call that was turned away.
type visit struct {
	caller Identity
	at     time.Time
}

// Stranger returns a node of another cluster that has the secret and has lately tried to call this one, if there is any.
func (s *Server) Stranger() (Identity, bool) {
	if last := s.stranger.Load(); last != nil && time.Since(last.at) < strangerMemory {
		return last.caller, true
	}
	return Identity{}, false
}

func (s *Server) giveAway(l *link) {
	if to := s.divert.Load(); to != nil {
		(*to)(l.tls)
		return
	}
	l.close(errClosed)
}

// run answers a call, whether it came over the network or from this node.
func (s *Server) run(ctx context.Context, m Method, req []byte) frame {
	return s.answer(ctx, frame{kind: frameCall, method: m, body: req})
}

func (s *Server) answer(ctx context.Context, call frame) frame {
	m, req := call.method, call.body
	h, ok := s.handlers.Load(m)
	if !ok {
		return refusal(fmt.Errorf("nothing there serves %s", m))
	}
	if err := ctx.Err(); err != nil {
		return refusal(err)
	}
	if !s.enter() {
		return refusal(errClosed)
	}
	defer s.running.Done()
	h.(*handler).calls.Inc()
	reply, err := h.(*handler).guarded(ctx, req)
	if errors.Is(err, panics.ErrPanic) {
		return frame{kind: framePanicked, body: []byte(err.Error())}
	}
	if err == nil && len(reply) > MaxMessageBytes {
		err = errTooLarge
	}
	if err != nil {
		return frame{kind: frameFailed, body: encodeError(err)}
	}
	return frame{kind: frameReply, body: reply}
}

func refusal(why error) frame { return frame{kind: frameRefused, body: encodeError(why)} }
