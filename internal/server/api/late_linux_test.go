package api

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"time"

	"coppice.dev/coppice/internal/server/gateway"
)

// sendDuringAPause has a write wait in the node's socket, with no premise and no close, while something else is done.
func (n *node) sendDuringAPause(w write, meanwhile func()) (status int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.t.Fatal(err)
	}
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		n.t.Fatal(err)
	}
	defer conn.Close()
	conn.Write(n.bytesOf(w))
	time.Sleep(2100 * time.Millisecond) // The kernel measures this wait, so it cannot be simulated.
	meanwhile()

	server := gateway.NewServer(n.mux)
	go server.Serve(listener)
	defer server.Close()
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		n.t.Fatal(err)
	}
	defer answer.Body.Close()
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
			if status := n.sendDuringAPause(o.late, o.since); status/100 != 4 || !o.stands() {
				t.Fatalf("it was answered %d, and what came since stands: %t", status, o.stands())
			}
			time.Sleep(100 * time.Millisecond) // The kernel counts in ticks.
			if status := n.sendDuringAPause(o.late, func() {}); status >= http.StatusMultipleChoices || o.stands() {
				t.Errorf("when it was made again on purpose, and was as late, it was answered %d", status)
			}
		})
	}
}
