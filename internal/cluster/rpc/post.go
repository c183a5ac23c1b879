package rpc

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/support/panics"
)

// A post is a message that has no reply, and that may be lost without notice. It is for Raft, which has its own answers and retries.
// Posts share the links of calls, so the two share packets and system calls, and each shows that the peer is alive.

// methodHello does nothing. Its reply shows that the peer has received all that went before it.
const methodHello Method = "rpc.hello"

// A Receiver is given each post of a method, in the order of its link. It runs on the goroutine that reads the link,
// so it must not block. It may keep body.
type Receiver func(body []byte, from Origin)

// Receive sets the receiver of a method's posts. Until then they are dropped.
func (s *Server) Receive(m Method, r Receiver) { s.receivers.Store(m, r) }

func (s *Server) receive(post frame, by *link) {
	if r, ok := s.receivers.Load(post.method); ok {
		_ = panics.Guard(func() error { // It reports a panic itself.
			r.(Receiver)(post.body, Origin{by})
			return nil
		})
	}
}

// An Origin is the link by which a post came. An answer that goes back by it also carries TCP's acknowledgement.
type Origin struct{ link *link }

// Post queues a copy of body, and reports false if the link is closed or full. The zero Origin is closed.
func (o Origin) Post(m Method, body []byte) bool {
	return o.link != nil && o.link.dead.Err() == nil && o.link.offer(frame{kind: framePost, method: m, body: body}) == nil
}

// IsBulk reports whether a message would delay the small ones behind it.
func IsBulk(body []byte) bool { return len(body) >= bulkBytes }

// Post queues a copy of body for another node. It reports false, having done nothing, if that needs Deliver.
func (c *Client) Post(addr string, m Method, body []byte) bool {
	out := c.peer(addr).opened(quickClass)
	if out == nil || !out.heard.Load() || IsBulk(body) {
		return false
	}
	out.mu.Lock()
	out.startClock()
	out.mu.Unlock()
	return Origin{out.link}.Post(m, body)
}

// Deliver posts messages of any size, in order, and waits until they have been received. It fails at once if the peer is down.
//
// Like Post, it sends nothing until the peer has been heard on that very link. So a process whose memory was taken back
// finds that out before it votes (count.go).
func (c *Client) Deliver(ctx context.Context, addr string, m Method, bodies ...[]byte) error {
	p, class := c.peer(addr), quickClass
	if p.down.Load() && !p.alive(0) {
		return notSent(addr, errSilent)
	}
	if slices.ContainsFunc(bodies, IsBulk) {
		class = bulkClass
	}
	out := p.connection(class)
	if !out.heard.Load() && len(bodies) > 0 {
		if _, err := out.call(ctx, methodHello, nil); err != nil {
			return err
		}
	}
	for _, body := range bodies {
		if len(body) > MaxMessageBytes {
			return noReply(addr, errTooLarge)
		}
		if err := out.link.send(ctx, frame{kind: framePost, method: m, body: body}); err != nil {
			return noReply(addr, err)
		}
	}
	_, err := out.call(ctx, methodHello, nil)
	return err
}
