package silence

import (
	"context"
	"io"
	"net"
	"net/http/httptrace"
	"testing"
)

// The kernel holds megabytes of an upload, which a slow link may take minutes to carry.
func TestBytesThatLeaveTheKernelAreASignOfLife(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	server.(*net.TCPConn).SetReadBuffer(16 << 10)
	client.(*net.TCPConn).SetWriteBuffer(200 << 10)

	c := new(call)
	httptrace.ContextClientTrace(c.traced(context.Background())).GotConn(httptrace.GotConnInfo{Conn: client})
	const sent = 180 << 10
	if _, err := client.Write(make([]byte, sent)); err != nil {
		t.Fatal(err)
	}
	if c.hasMoved() {
		t.Error("bytes that have only gone into the kernel are taken for the server's doing")
	}
	if _, err := io.CopyN(io.Discard, server, sent); err != nil {
		t.Fatal(err)
	}
	if !c.hasMoved() {
		t.Error("the server has read them all, and is taken for silent")
	}
}
