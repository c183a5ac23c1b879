package cache

import (
	"io"
	"slices"
)

// reserveBytes of a file keep its client alive for a quarter of an hour.
const reserveBytes = 512

// content is the body of an answer: a pack on its sideband, or a trickle.
type content interface {
	io.WriteCloser
	KeepAlive() error
}

// A trickle is a file of Git LFS on its way to a client. That has no framing, and so no empty packet, while a part can be passed
// on only once it is whole. So a trickle holds back the last bytes that it was given, and sends one as each keep-alive.
type trickle struct {
	to      io.Writer
	reserve []byte
}

func (t *trickle) Write(p []byte) (int, error) {
	t.reserve = slices.Concat(t.reserve, p)
	return len(p), t.send(max(len(t.reserve)-reserveBytes, 0))
}

func (t *trickle) KeepAlive() error { return t.send(min(len(t.reserve), 1)) }

func (t *trickle) Close() error { return t.send(len(t.reserve)) }

func (t *trickle) send(bytes int) error {
	_, err := t.to.Write(t.reserve[:bytes])
	t.reserve = t.reserve[bytes:]
	return err
}
