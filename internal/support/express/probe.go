package express

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// A client's close travels behind what it has sent, so a server that has stopped reading learns of it only by writing: the
// client's kernel then answers with a reset. A whole head cannot be sent early, since proxies would end the upload.
// But every answer begins with the same few bytes, and no reader acts on less than a line.
const (
	everyAnswersStart = "HTTP/1."
	probeTimeout      = 30 * time.Second
)

var errNotAnAnswer = errors.New("a write does not begin as the probes did")

// prober is the way out of a connection of HTTP/1, above any TLS.
type prober struct {
	mu   sync.Mutex
	conn net.Conn
	// mayProbe is set while the next write is sure to begin an answer, and sent counts the bytes of that which have left.
	mayProbe bool
	sent     int
}

func (p *prober) Write(b []byte) (int, error) {
	p.mu.Lock()
	sent := p.sent
	p.mayProbe, p.sent = false, 0
	p.mu.Unlock()
	rest, matches := bytes.CutPrefix(b, []byte(everyAnswersStart[:sent]))
	if !matches {
		return 0, errNotAnAnswer
	}
	n, err := p.conn.Write(rest)
	return sent + n, err
}

func (p *prober) probe() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.mayProbe || p.sent == len(everyAnswersStart) {
		return
	}
	_ = p.conn.SetWriteDeadline(time.Now().Add(probeTimeout))
	n, _ := p.conn.Write([]byte{everyAnswersStart[p.sent]}) // If these fail, so will the answer.
	p.sent += n
}

type proberKey struct{}

// WithProbes is for a Server's ConnContext. It lets the requests that net/http serves be probed too.
func WithProbes(ctx context.Context, conn net.Conn) context.Context {
	if handed, ok := conn.(interface{ prober() *prober }); ok {
		return context.WithValue(ctx, proberKey{}, handed.prober())
	}
	return ctx
}

// Probe returns a function that makes the kernel of a client which has left reset the connection. Probe must be called before
// any of the answer is written. The function works seven times, and does nothing once the answer has begun, or over HTTP/2.
func Probe(ctx context.Context) func() {
	p, ok := ctx.Value(proberKey{}).(*prober)
	if !ok {
		return func() {}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mayProbe = true
	return p.probe
}
