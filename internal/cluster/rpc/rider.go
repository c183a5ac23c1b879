package rpc

import "context"

// A rider is an asynchronous call that is piggybacked, and so costs no packet and wakes no one. It leaves with the next call
// to its peer, and its reply comes back with the next reply or pong.

// Starter begins an asynchronous call, as Client.Start does.
type Starter func(addr string, m Method, req []byte, done func(reply []byte, err error))

// BeforeNextCall has board called just before the next call to addr leaves, if one does, in place of any earlier board.
// The calls that board starts are riders. It must not block.
func (c *Client) BeforeNextCall(addr string, board func(Starter)) {
	if p := c.known(addr); p != nil {
		p.board.Store(&board)
	}
}

// takeRiders comes before a call is queued.
func (out *outbound) takeRiders() {
	if out.class != quickClass {
		return
	}
	if board := out.peer.board.Swap(nil); board != nil {
		(*board)(out.startRider)
	}
}

func (out *outbound) startRider(addr string, m Method, req []byte, done func([]byte, error)) {
	id := out.expect(awaited{done: done}) // The time that it takes says nothing of the peer.
	out.link.hold(frame{kind: frameRider, id: id, method: m, body: req})
	if out.link.dead.Err() != nil && out.forget(id) {
		done(nil, notSent(addr, context.Cause(out.link.dead)))
	}
}

// hold keeps a copy of f until another frame is queued.
func (l *link) hold(f frame) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f.count = l.peer.count()
	l.held = f.appendTo(l.held)
}
