package network

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

var hostA, hostB = netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")

const portOfB = "10.0.0.2:80"

// connected runs a test on a connection that A has dialled.
func connected(t *testing.T, test func(t *testing.T, n *Network, a, b net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		n := New()
		l, _ := n.Listen(portOfB)
		a, err := n.Dial(t.Context(), hostA, portOfB)
		if err != nil {
			t.Fatal(err)
		}
		b, _ := l.Accept()
		test(t, n, a, b)
	})
}

// read returns what arrives within a time.
func read(c net.Conn, within time.Duration) (string, error) {
	c.SetReadDeadline(time.Now().Add(within))
	text, err := io.ReadAll(c)
	return string(text), err
}

func TestAllThatWasWrittenArrivesInOrderAndThenTheEnd(t *testing.T) {
	connected(t, func(t *testing.T, _ *Network, a, b net.Conn) {
		const letters = "abcdefghijklmnopqrstuvwxyz"
		for _, letter := range []byte(letters) {
			a.Write([]byte{letter})
		}
		a.Close()
		if got, err := read(b, minLatency/2); got != "" || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%q came at once, and %v", got, err)
		}
		if got, err := read(b, time.Second); got != letters || err != nil {
			t.Fatalf("%q came, and %v", got, err)
		}
	})
}

func TestACutHoldsOneFlowUntilItIsNextSentAgain(t *testing.T) {
	connected(t, func(t *testing.T, n *Network, a, b net.Conn) {
		heal := n.Cut(func(f Flow) bool { return f == Flow{From: hostA, To: hostB} })
		a.Write([]byte("call"))
		b.Write([]byte("reply"))
		if got, _ := read(a, time.Second); got != "reply" {
			t.Errorf("%q came the other way", got)
		}
		heal() // It has been sent at 0, 0.2 and 0.6 s, and is next sent at 1.4 s.
		if got, _ := read(b, 300*time.Millisecond); got != "" {
			t.Errorf("%q came too soon", got)
		}
		if got, _ := read(b, 200*time.Millisecond); got != "call" {
			t.Errorf("%q came after the cut", got)
		}
	})
}

func TestNothingCrossesBetweenTwoCutsUnlessItIsSentThen(t *testing.T) {
	connected(t, func(t *testing.T, n *Network, a, b net.Conn) {
		all := func(Flow) bool { return true }
		heal := n.Cut(all)
		a.Write([]byte("call"))
		time.Sleep(time.Second)
		heal()
		time.Sleep(100 * time.Millisecond)
		n.Cut(all)
		if got, _ := read(b, time.Hour); got != "" {
			t.Errorf("%q crossed a cut", got)
		}
	})
}

func TestADialNeedsBothFlows(t *testing.T) {
	for _, reply := range []bool{false, true} {
		connected(t, func(t *testing.T, n *Network, _, _ net.Conn) {
			heal := n.Cut(func(f Flow) bool { return f.Reply == reply })
			time.AfterFunc(5*time.Second, heal)
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			if _, err := n.Dial(ctx, hostA, portOfB); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a dial across a cut: %v", err)
			}
			if _, err := n.Dial(t.Context(), hostA, portOfB); err != nil {
				t.Errorf("a dial that outlasts a cut: %v", err)
			}
		})
	}
}

func TestAHostWhoseProcessHasDiedRefusesEverything(t *testing.T) {
	connected(t, func(t *testing.T, n *Network, a, _ net.Conn) {
		n.CloseAll(hostB)
		if _, err := read(a, time.Second); err != nil {
			t.Errorf("the connection has not ended: %v", err)
		}
		_, first := a.Write([]byte("lost"))
		if _, second := a.Write([]byte("refused")); first != nil || !errors.Is(second, syscall.EPIPE) {
			t.Errorf("two writes: %v, and %v", first, second)
		}
		if _, err := n.Dial(t.Context(), hostA, portOfB); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial: %v", err)
		}
		if _, err := n.Listen(portOfB); err != nil {
			t.Errorf("the port is not free: %v", err)
		}
	})
}

func TestAWriterWaitsForItsReader(t *testing.T) {
	connected(t, func(t *testing.T, _ *Network, a, b net.Conn) {
		a.Write(make([]byte, maxUnreadBytes))
		a.SetWriteDeadline(time.Now().Add(time.Minute))
		if _, err := a.Write([]byte("more")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write to a full connection: %v", err)
		}
		a.SetWriteDeadline(time.Time{})
		go read(b, time.Second)
		if _, err := a.Write([]byte("more")); err != nil {
			t.Errorf("a write while it is read: %v", err)
		}
		b.Close()
	})
}
