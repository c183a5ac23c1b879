package rpc

import (
	"context"
	"fmt"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/stack"
)

const (
	// maxInFlightBytes bounds the requests that a server is working on for one connection.
	maxInFlightBytes = 64 << 20
	// callOverheadBytes is added to the size of each, which bounds their number too.
	callOverheadBytes = 8 << 10
)

// inbound is the server's end of a connection.
type inbound struct {
	server *Server
	link   *link

	mu       sync.Mutex
	cancels  map[uint64]context.CancelFunc
	inFlight int
}

// serve reads frames until the link fails. It never waits for a handler, so that a pong shows that
// the node is alive however slow its work is.
func (in *inbound) serve() error {
	defer in.cancelAll()
	for {
		f, err := in.link.receive(in.server.creds)
		if err != nil {
			return err
		}
		switch f.kind {
		case frameCall, frameAsync:
			if err := in.answer(f); err != nil {
				return err
			}
		case framePost:
			if !in.link.peer.superseded.Load() {
				in.server.receive(f, in.link)
			}
		case frameCancel:
			in.cancel(f.id)
		case framePing:
			in.link.offer(frame{kind: framePong, sent: f.sent, worked: f.worked, lag: in.lag()})
		default:
			return fmt.Errorf("unexpected frame of kind %d", f.kind)
		}
	}
}

// answer replies to a call at once, or starts work on it.
func (in *inbound) answer(call frame) error {
	var reply frame
	switch {
	case in.link.peer.superseded.Load():
		reply = refusal(ErrSuperseded)
	case in.server.isInline(call.method, call.body):
		reply = in.server.answer(in.link.dead, call)
	case in.start(call):
		return nil
	default:
		busyRefusals.Inc()
		reply = refusal(errBusy)
	}
	reply.id, reply.worked, reply.lag = call.id, call.worked, in.lag()
	return in.link.send(in.link.dead, reply)
}

// lag is the part of this node's lag that a round trip does not show.
func (in *inbound) lag() time.Duration { return in.server.machine.lag() + in.link.lossLag() }

// start runs a call in the background, unless too many are running.
func (in *inbound) start(call frame) bool {
	cost := len(call.body) + callOverheadBytes
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.inFlight+cost > maxInFlightBytes {
		return false
	}
	ctx, cancel := in.contextFor(call)
	in.inFlight += cost
	in.cancels[call.id] = cancel

	stack.Go(func() {
		began := uptime()
		reply := in.server.run(ctx, call.method, call.body)
		reply.id, reply.worked, reply.lag = call.id, call.worked+uptime()-began, in.lag()
		if in.isAwaited(call.id) {
			_ = in.link.send(in.link.dead, reply) // On a dead link, the caller has its answer already.
		}
		in.server.recycle(call.method, reply.body)
		cancel()
		in.mu.Lock()
		defer in.mu.Unlock()
		in.inFlight -= cost
		delete(in.cancels, call.id)
	})
	return true
}

// contextFor leaves it to cancelAll to end a call with its link. That costs less than a child of the link's context.
func (in *inbound) contextFor(call frame) (context.Context, context.CancelFunc) {
	switch {
	case call.kind == frameAsync:
		return in.link.dead, func() {}
	case call.timeout == 0:
		return context.WithCancel(context.Background())
	default:
		return context.WithTimeout(context.Background(), call.timeout)
	}
}

func (in *inbound) cancel(id uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if cancel := in.cancels[id]; cancel != nil {
		cancel()
		delete(in.cancels, id)
	}
}

func (in *inbound) cancelAll() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, cancel := range in.cancels {
		cancel()
	}
	clear(in.cancels)
}

// isAwaited is false once a call has been cancelled. A node that is behind has many such, and its link may be what is full.
func (in *inbound) isAwaited(id uint64) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.cancels[id] != nil
}
