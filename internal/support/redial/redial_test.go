package redial

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// nameServer says that every name is 127.0.0.1, once it is let. A closed one fails at once.
type nameServer struct {
	let    chan struct{}
	closed atomic.Bool
}

func (s *nameServer) dial(context.Context, string, string) (net.Conn, error) {
	if s.closed.Load() {
		return nil, syscall.ECONNREFUSED
	}
	theirs, ours := net.Pipe()
	go func() {
		defer ours.Close()
		var size uint16
		binary.Read(ours, binary.BigEndian, &size)
		query := make([]byte, size)
		if _, err := io.ReadFull(ours, query); err != nil {
			return
		}
		<-s.let
		const headerBytes = 12
		end := headerBytes
		for query[end] != 0 {
			end += 1 + int(query[end])
		}
		reply := append([]byte{query[0], query[1], 0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[headerBytes:end+5]...)
		if asksForIPv4 := query[end+2] == 1; asksForIPv4 {
			reply = append(reply, 0xc0, headerBytes, 0, 1, 0, 1, 0, 0, 0, 30, 0, 4, 127, 0, 0, 1)
			reply[7] = 1
		}
		ours.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
	}()
	return theirs, nil
}

const host = "node.example.test."

func setUp(t *testing.T) (_ *Dialer, _ *nameServer, dial func() error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	names := &nameServer{let: make(chan struct{})}
	d := &Dialer{Dialer: net.Dialer{Timeout: time.Minute, Resolver: &net.Resolver{PreferGo: true, Dial: names.dial}}}
	return d, names, func() error {
		conn, err := d.DialContext(t.Context(), "tcp", net.JoinHostPort(host, port))
		if err == nil {
			conn.Close()
		}
		return err
	}
}

func TestAHostThatWasReachedIsReachedWhileLookupsFail(t *testing.T) {
	_, names, dial := setUp(t)
	close(names.let)
	if err := dial(); err != nil {
		t.Fatal(err)
	}
	names.closed.Store(true)
	if err := dial(); err != nil {
		t.Error(err)
	}
}

func TestAKnownHostIsReachedWhileItsLookupHangs(t *testing.T) {
	d, names, dial := setUp(t)
	defer close(names.let)
	d.remember(host, "127.0.0.1")
	if err := dial(); err != nil {
		t.Error(err)
	}
}

func TestALateAnswerTakesThePlaceOfASilentAddress(t *testing.T) {
	d, names, dial := setUp(t)
	d.remember(host, "127.0.0.2")
	d.ControlContext = func(ctx context.Context, _, addr string, _ syscall.RawConn) error {
		if ip, _, _ := net.SplitHostPort(addr); ip == "127.0.0.2" {
			close(names.let)
			<-ctx.Done()
		}
		return ctx.Err()
	}
	if err := dial(); err != nil {
		t.Error(err)
	}
}
