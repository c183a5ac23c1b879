package main

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"
)

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// A proxy that slept for each read in turn would need 256 half trips or more for this, which is over
// four minutes. The deadline is a bound on that, and no measure of speed.
func TestBytesAreDelayedTogetherAndArriveInOrder(t *testing.T) {
	const roundTrip = 2 * time.Second
	echo, front := listen(t), listen(t)
	go func() {
		if conn, err := echo.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
			conn.Close()
		}
	}()
	var p proxy
	p.setRoundTrip(roundTrip)
	go func() { _ = p.serve(front, echo.Addr().String()) }()

	conn, err := net.Dial("tcp", front.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	sent := make([]byte, 256*readBytes)
	rand.Read(sent)
	began := time.Now()
	_ = conn.SetDeadline(began.Add(time.Minute))
	go func() {
		_, _ = conn.Write(sent) // a failure shows in what comes back
		_ = conn.(*net.TCPConn).CloseWrite()
	}()
	first := make([]byte, 1)
	if _, err := conn.Read(first); err != nil || time.Since(began) < roundTrip {
		t.Fatalf("the first byte came back after %v: %v", time.Since(began), err)
	}
	rest, err := io.ReadAll(conn)
	if err != nil || !bytes.Equal(append(first, rest...), sent) {
		t.Fatalf("%d bytes of %d came back, or not as they were sent: %v", 1+len(rest), len(sent), err)
	}
}
