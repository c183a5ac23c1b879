package api

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func sentNothingFor(conn net.Conn) (quiet time.Duration) {
	socket, _ := conn.(*net.TCPConn).SyscallConn()
	socket.Control(func(fd uintptr) {
		info, _ := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		quiet = time.Duration(info.Last_data_sent) * time.Millisecond
	})
	return quiet
}

// sendDuringAPause has a write wait in the node's socket, with no premise and no close, while something else is done.
func (n *node) sendDuringAPause(request []byte, meanwhile func()) (status int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		n.t.Fatal(err)
	}
	defer conn.Close()
	head := min(len(request), 4096)
	conn.Write(request[:head])
	go conn.Write(request[head:]) // It may be more than the kernels take.
	// The kernel measures this wait, so it cannot be simulated.
	for sentNothingFor(conn) < 2100*time.Millisecond {
		time.Sleep(50 * time.Millisecond)
	}
	meanwhile()

	server := gateway.NewServer(n.Handler(n.mux))
	go server.Serve(listener)
	defer server.Close()
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		n.t.Fatal(err)
	}
	defer answer.Body.Close()
	io.Copy(io.Discard, answer.Body)
	return answer.StatusCode
}

func TestAWriteThatWaitedAtAPausedNodeUndoesNothingDoneMeanwhile(t *testing.T) {
	for name, arrange := range map[string]func(*node) overtaking{
		"a change": revised, "a creation": overtakings["a creation"], "a deletion": overtakings["a deletion"],
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, nil)
			o := arrange(n)
			if status := n.sendDuringAPause(n.bytesOf(o.late), o.since); status/100 != 4 || !o.stands() {
				t.Fatalf("it was answered %d, and what came since stands: %t", status, o.stands())
			}
			time.Sleep(100 * time.Millisecond) // The kernel counts in ticks.
			if status := n.sendDuringAPause(n.bytesOf(o.late), func() {}); status >= http.StatusMultipleChoices || o.stands() {
				t.Errorf("when it was made again on purpose, and was as late, it was answered %d", status)
			}
		})
	}
}

func TestAPushThatOverflowedThePausedNodesSocketUndoesNoDeletion(t *testing.T) {
	t.Parallel()
	n := start(t, nil)
	o := overtakings["a creation"](n)
	noise := make([]byte, 300<<10)
	rand.Read(noise)
	tip := n.Client.Commit(pushtest.Files{"noise": string(noise)}, n.First)
	body := pushOf(n.Client.Pack(tip, n.First), protocol.Update{Ref: "refs/heads/short-lived", New: tip})
	request := fmt.Appendf(nil, "POST /demo.git/git-receive-pack HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", n.admin, len(body), body)
	if status := n.sendDuringAPause(request, o.since); status != http.StatusOK || !o.stands() {
		t.Fatalf("it was answered %d, and the deletion stands: %t", status, o.stands())
	}
	time.Sleep(100 * time.Millisecond) // The kernel counts in ticks.
	if n.sendDuringAPause(request, func() {}); o.stands() {
		t.Error("when it was made again on purpose, it created nothing")
	}
}
