package gateway

import (
	"context"
	"io"
	"net/http"
	"sync"

	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// outputBytes is the largest answer that is sent in one piece, once its request has given back its permit.
var outputBytes = limit.Of(maxOutputBytes, 8<<10)

const maxOutputBytes = 128 << 10

var outputBuffers = sync.Pool{New: func() any { return new([maxOutputBytes]byte) }}

// output holds an answer back while it is short. So a short answer costs one write and can still be
// replaced by an error, and no request waits for its client while it has one of the node's permits.
type output struct {
	ctx  context.Context
	call *Call
	// client takes the answer. It sends whatever it is given at once.
	client io.Writer

	// header is that of an HTTP answer whose client accepts gzip, and gzip is set if the answer is so encoded.
	header http.Header
	gzip   *gzipStream

	buf *[maxOutputBytes]byte
	len int
	// begun is set once any of the answer has gone.
	begun bool
	err   error
}

func (o *output) Write(p []byte) (int, error) {
	if o.gzip == nil {
		o.put(p)
	} else {
		o.store(p)
	}
	if o.err != nil {
		return 0, o.err
	}
	return len(p), nil
}

// put adds bytes to the answer as they are. It leaves its failure in o.err.
func (o *output) put(p []byte) {
	if o.buf == nil {
		o.buf = outputBuffers.Get().(*[maxOutputBytes]byte)
	}
	for rest := p; len(rest) > 0 && o.err == nil; {
		if o.len == outputBytes {
			_ = o.flush() // It leaves its failure in o.err.
		}
		n := copy(o.buf[o.len:outputBytes], rest)
		o.len, rest = o.len+n, rest[n:]
	}
}

// flush sends what is held, for a client that must see it before the answer is complete.
func (o *output) flush() error {
	if o.err == nil {
		o.err = o.call.ticket.becomeLong(o.ctx)
	}
	return o.send()
}

// sendEarly is flush for the start of an answer, whose client is kept alive while the rest waits in a queue.
func (o *output) sendEarly() error {
	o.call.ticket.stepAside()
	return o.send()
}

// send is flush for a few bytes, which cannot keep a request waiting for its client.
func (o *output) send() error {
	if o.vet() == nil && o.err == nil && o.len > 0 {
		o.begun = true
		_, o.err = o.client.Write(o.buf[:o.len])
		budget.Earn(o.ctx, o.len)
	}
	o.len = 0
	return o.err
}

// vet drops what is held, and fails the answer, if the client may no longer have it.
func (o *output) vet() error {
	if o.len == 0 {
		return nil
	}
	err := o.call.vet(o.ctx)
	if err != nil {
		o.len, o.err = 0, err
	}
	return err
}

// held returns the part of the answer that has not been sent.
func (o *output) held() []byte {
	if o.buf == nil {
		return nil
	}
	return o.buf[:o.len]
}

// retract forgets an answer of which nothing has gone, and reports whether it could.
func (o *output) retract() bool {
	if !o.begun {
		o.len, o.err, o.gzip = 0, nil, nil
		o.header.Del("Content-Encoding")
	}
	return !o.begun
}

func (o *output) release() {
	if o.buf != nil {
		outputBuffers.Put(o.buf)
	}
	o.buf, o.len = nil, 0
}
