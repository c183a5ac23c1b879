package grouptest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// Listen listens on a loopback address of its own where the system has many, so that no other
// test takes the port while a node is stopped.
func Listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.1.%d.%d:0", rand.N(256), 1+rand.N(254)))
	if err != nil {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

// ListenAgain takes an address whose listener has been closed. The socket can outlive that for a moment, as in a process
// that another test is starting.
func ListenAgain(t testing.TB, addr string) (listener net.Listener) {
	t.Helper()
	Await(t, addr+" to be free", func() bool {
		var err error
		listener, err = net.Listen("tcp", addr)
		return err == nil
	})
	return listener
}
