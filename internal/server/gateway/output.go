package gateway

import (
	"context"
	"io"
	"net/http"
	"sync"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// outputBytes is the largest answer that is sent in one piece, once its request has given back its permit.
var outputBytes = limit.Of(maxOutputBytes, 8<<10)

const maxOutputBytes = 128 << 10

var outputBuffers = sync.Pool{New: func() any { return new([maxOutputBytes]byte) }}

// output holds an answer back while it is short. So a short answer costs one write and can still be
// replaced by an error, and no request waits for its client while it has one of the node's permits.
// Each write is of whole packets, and is never split, so a long answer can be followed by an error wherever it stops.
type output struct {
	ctx  context.Context
	call *Call
	// client takes the answer. It sends whatever it is given at once.
	client io.Writer

	// header is that of an HTTP answer whose client accepts gzip, and gzip is set if the answer is so encoded.
	header http.Header
	gzip   *gzipStream

	// held is the part of the answer that has not been sent. It is in buf, unless one write was larger than that.
	held []byte
	buf  *[maxOutputBytes]byte
	// begun is set once any of the answer has gone. Then position and gzipSent are where that part ended.
	begun    bool
	position protocol.Position
	gzipSent gzipStream
	err      error
}

func (o *output) Write(p []byte) (int, error) {
	if err := o.makeRoom(len(p)); err != nil {
		return 0, err
	}
	if o.gzip == nil {
		o.put(p)
	} else {
		o.store(p)
	}
	return len(p), nil
}

func (o *output) makeRoom(bytes int) error {
	if len(o.held)+bytes > outputBytes {
		return o.flush()
	}
	return o.err
}

// put adds bytes to the answer as they are.
func (o *output) put(p []byte) {
	if o.buf == nil {
		o.buf = outputBuffers.Get().(*[maxOutputBytes]byte)
		o.held = o.buf[:0]
	}
	o.held = append(o.held, p...)
}

// flush sends what is held, for a client that must see it before the answer is complete.
func (o *output) flush() error {
	if o.err == nil {
		o.err = o.call.permits.becomeLong(o.ctx)
	}
	return o.send()
}

// sendEarly is flush for the start of an answer, whose client is kept alive while the rest waits in a queue.
func (o *output) sendEarly() error {
	o.call.permits.stepAside()
	return o.send()
}

// send is flush for a few bytes, which cannot keep a request waiting for its client.
func (o *output) send() error {
	if o.err == nil && o.vet(o.call.vetPart) == nil && len(o.held) > 0 {
		o.noteSent()
		_, o.err = o.client.Write(o.held)
		budget.Earn(o.ctx, len(o.held))
	}
	o.held = o.held[:0]
	return o.err
}

func (o *output) noteSent() {
	o.begun = true
	if o.gzip != nil {
		o.gzipSent = *o.gzip
	} else {
		o.position.Advance(o.held)
	}
}

// vet drops what is held, and fails the answer, if the client may no longer have it.
func (o *output) vet(check func(context.Context) error) error {
	if len(o.held) == 0 {
		return nil
	}
	err := check(o.ctx)
	if err != nil {
		o.held, o.err = o.held[:0], err
	}
	return err
}

// retract forgets what has not been sent, and any failure to send it. It reports whether that was the whole answer.
func (o *output) retract() bool {
	o.held, o.err = o.held[:0], nil
	switch {
	case !o.begun:
		o.gzip = nil
		o.header.Del("Content-Encoding")
	case o.gzip != nil:
		*o.gzip = o.gzipSent
	}
	return !o.begun
}

func (o *output) release() {
	if o.buf != nil {
		outputBuffers.Put(o.buf)
	}
	o.buf, o.held = nil, nil
}
