package rpc

import (
	"bufio"
	"encoding/binary"
	"io"
	"time"

	"coppice.dev/coppice/internal/cluster/message"
)

// protocol is negotiated in the TLS handshake, and versions the frames.
const protocol = "coppice/2"

type frameKind byte

const (
	frameCall   frameKind = iota + 1
	frameCancel           // the caller gave up
	framePing
	frameReply
	frameFailed  // the handler returned an error
	frameRefused // the handler was not run
	framePong
	frameAsync    // a call that is never cancelled
	framePanicked // the handler stopped part of the way through
	framePost     // a message that has no reply, and goes either way
)

// frame is one message on a connection, after its length in four bytes. Only a call has a method and a
// timeout, which is a duration so that clocks need not agree.
type frame struct {
	kind    frameKind
	id      uint64
	timeout time.Duration
	method  Method
	body    []byte
	// An answer says how long its handler ran, and the lag that only its sender can see: see health.go. The waits of a call
	// and of its answer for their beats count as work: see drum.go.
	worked, lag time.Duration
	// sent is the caller's time in a ping, and comes back in the pong.
	sent  time.Duration
	count Count
}

const maxFrameBytes = MaxMessageBytes + 1<<10

func (f *frame) fields(c *message.Codec) {
	message.Int(c, 1, &f.kind)
	message.Int(c, 2, &f.id)
	message.Int(c, 3, &f.timeout)
	message.Text(c, 4, &f.method)
	message.Bytes(c, 5, &f.body)
	message.Int(c, 6, &f.worked)
	message.Int(c, 7, &f.lag)
	message.Int(c, 8, &f.sent)
	message.Int(c, 9, &f.count.Heard)
	message.Int(c, 10, &f.count.Seen)
}

func (f frame) appendTo(buf []byte) []byte {
	start := len(buf)
	buf = message.Append(append(buf, 0, 0, 0, 0), f.fields)
	binary.BigEndian.PutUint32(buf[start:], uint32(len(buf)-start-4))
	return buf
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
	var f frame
	err = message.Decode(buf[4:], f.fields)
	return f, err
}
