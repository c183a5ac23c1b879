package rpc

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"net"
	"sync"
	"testing"
)

// overTCP returns a link whose goroutine has not been started, and the other end.
func overTCP(t *testing.T) (*link, *bufio.Reader) {
	creds, err := NewCredentials("a secret that is long enough for a cluster")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ours, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	ours.(*net.TCPConn).SetWriteBuffer(64 << 10)
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	theirs, config := tls.Server(socket, linkConfig(creds)), linkConfig(creds)
	config.NextProtos = nil
	go theirs.Handshake()
	l, err := newLink(t.Context(), ours, ours, tls.Client, config, new(drum))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.close(errClosed); socket.Close() })
	return l, bufio.NewReader(theirs)
}

func TestASenderWritesItsOwnFrameIfItIsShort(t *testing.T) {
	l, in := overTCP(t)
	if l.offer(frame{kind: framePost, id: 1}); len(l.wake) > 0 {
		t.Fatal("a short frame was left to the link's goroutine")
	}
	if f, err := readFrame(in); err != nil || f.id != 1 {
		t.Errorf("%+v came, %v", f, err)
	}
	if l.offer(frame{kind: framePost, body: make([]byte, maxDirectBytes)}); len(l.wake) == 0 || l.queue == nil {
		t.Error("a long frame was not left to the link's goroutine")
	}
}

func TestFramesStayWholeAndInOrderWhoeverWritesThem(t *testing.T) {
	const senders, each = 4, 300
	l, in := overTCP(t)
	numbered := func(sender, n int) frame {
		size := n * n * 7919 % (maxDirectBytes * (7 + sender) / 8) >> (n % 8) // The first sender's are all short.
		return frame{kind: framePost, id: uint64(n*senders + sender), body: bytes.Repeat([]byte{byte(n + sender)}, size)}
	}
	// No one reads, so the socket fills in the middle of a frame, and then the queue does. No sender may wait for either.
	early := 0
	for l.offer(numbered(0, early)) == nil {
		early++
	}
	if !l.socket.isCorked() {
		t.Fatal("no write was cut short")
	}

	go l.writeQueued()
	var sending sync.WaitGroup
	next := [senders]int{0: early}
	for sender, first := range next {
		sending.Go(func() {
			for n := first; n < first+each; n++ {
				if err := l.send(t.Context(), numbered(sender, n)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	next[0] = 0
	for range early + senders*each {
		got, err := readFrame(in)
		sender := int(got.id % senders)
		if want := numbered(sender, next[sender]); err != nil || got.id != want.id || !bytes.Equal(got.body, want.body) {
			t.Fatalf("frame %d came with %d bytes, for frame %d with %d: %v", got.id, len(got.body), want.id, len(want.body), err)
		}
		next[sender]++
	}
	sending.Wait()
}
