package rpc

import (
	"bufio"
	"encoding/binary"
	"io"
	"time"

	"coppice.dev/coppice/internal/wire"
)

// protocol is negotiated in the TLS handshake, and versions the frames.
const protocol = "coppice/1"

type frameKind byte

const (
	frameCall   frameKind = iota + 1
	frameCancel           // the caller gave up
	framePing
	frameReply
	frameFailed  // the handler returned an error
	frameRefused // the handler was not run
	framePong
	frameErrand   // a call that is never cancelled
	framePanicked // the handler stopped part of the way through
)

// frame is one message on a connection. Only a call has a method and a timeout, which is a duration
// so that clocks need not agree.
type frame struct {
	kind    frameKind
	id      uint64
	timeout time.Duration
	method  Method
	body    []byte
}

const maxFrameBytes = MaxMessageBytes + 1<<10

func (f frame) appendTo(buf []byte) []byte {
	w := wire.Writer(append(buf, 0, 0, 0, 0))
	w.Byte(byte(f.kind))
	w.Uint(f.id)
	w.Int(int64(f.timeout))
	w.Text(string(f.method))
	w.Fixed(f.body)
	binary.BigEndian.PutUint32(w[len(buf):], uint32(len(w)-len(buf)-4))
	return w
}

func readFrame(in *bufio.Reader) (frame, error) {
	prefix, err := in.Peek(4)
	if err != nil {
		return frame{}, err
	}
	size := binary.BigEndian.Uint32(prefix)
	if size > maxFrameBytes {
		return frame{}, errTooLarge
	}
	buf := make([]byte, 4+size)
	if _, err := io.ReadFull(in, buf); err != nil {
		return frame{}, err
	}
	r := wire.NewReader(buf[4:])
	f := frame{
		kind:    frameKind(r.Byte()),
		id:      r.Uint(),
		timeout: time.Duration(r.Int()),
		method:  Method(r.Bytes()),
		body:    r.Rest(),
	}
	return f, r.Err()
}
