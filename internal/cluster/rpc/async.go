package rpc

import (
	"context"

	"coppice.dev/coppice/internal/support/stack"
)

// Start begins an asynchronous call: a short one that no goroutine waits for, and that is never cancelled.
// It is for sending to several nodes at once, which it does with no goroutine, context or timer for
// each. The outcome is as for Call. It goes to done, exactly once, which must not block.
//
// The call has no deadline. It ends when its peer answers or stops answering pings, so a caller
// needs a limit of its own on how long it waits for a peer whose disk hangs.
func (c *Client) Start(addr string, m Method, req []byte, done func(reply []byte, err error)) {
	switch {
	case c.isSelf(addr):
		c.startLocal(m, req, done)
	case len(req) >= bulkBytes || !c.peer(addr).connection(quickClass).tryAsync(m, req, done):
		go func() { done(c.Call(context.Background(), addr, m, req)) }()
	}
}

func (c *Client) startLocal(m Method, req []byte, done func([]byte, error)) {
	cost := int64(len(req) + callOverheadBytes)
	if c.localInFlight.Add(cost) > maxInFlightBytes {
		c.localInFlight.Add(-cost)
		done(nil, notSent(c.self, errBusy))
		return
	}
	stack.Go(func() {
		reply := c.local.run(c.local.open, m, req)
		c.localInFlight.Add(-cost)
		done(outcome(c.self, reply))
	})
}

// tryAsync reports false, having done nothing, if the call would have to wait to be sent.
func (out *outbound) tryAsync(m Method, req []byte, done func([]byte, error)) bool {
	if !out.connected() {
		return false
	}
	id := out.expect(awaited{done, uptime()})
	if out.link.dead.Err() == nil && out.link.offer(frame{kind: frameAsync, id: id, method: m, body: req}) == nil {
		return true
	}
	return !out.forget(id) // If it was not there to forget, the link's end has answered it.
}
