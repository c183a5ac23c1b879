package lobby

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/test/knownbug"
)

type conn struct {
	net.Conn
	*Seat
	from   string
	closed bool
}

func (c *conn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from)} }

func (c *conn) Close() error {
	c.closed = true
	return nil
}

func dial(l *Lobby, from string) *conn {
	c := &conn{from: from}
	c.Seat = l.Enter(c)
	time.Sleep(time.Millisecond)
	return c
}

func closed(conns []*conn) (indexes []int) {
	for i, c := range conns {
		if c.closed {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func TestAFloodDisplacesOnlyItself(t *testing.T) {
	for _, network := range []string{"192.0.2.1%.0s", "2001:db8::%s"} {
		synctest.Test(t, func(t *testing.T) {
			l := New(8, 8)
			from := func(i int) string { return fmt.Sprintf(network, fmt.Sprint(i)) }
			bystander, known := dial(l, "192.0.2.2"), dial(l, from(0))
			known.Claim("token")
			l.Rest(known)
			var flood []*conn
			for i := range 100 {
				flood = append(flood, dial(l, from(i)))
			}
			if bystander.closed || known.closed {
				t.Errorf("closed: another address's, %v; a credential's, %v", bystander.closed, known.closed)
			}
			if gone := closed(flood); len(gone) != 94 || gone[93] != 93 {
				t.Errorf("of the flood, %v were closed", gone)
			}
			if flood[0].Claim("token") {
				t.Error("a connection that was closed has a seat again")
			}
		})
	}
}

func TestAStrangerHasTimeToShowACredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(100, 2)
		conns := []*conn{dial(l, "192.0.2.1"), dial(l, "192.0.2.2")}
		time.AfterFunc(l.grace/2, func() { conns[0].Claim("token") })
		later := []*conn{dial(l, "192.0.2.3"), dial(l, "192.0.2.4")}
		if gone := closed(slices.Concat(conns, later)); !slices.Equal(gone, []int{1}) {
			t.Errorf("%v were closed", gone)
		}
	})
}

func TestTheCredentialWithMostSeatsMakesRoomForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(8, 8)
		var greedy []*conn
		for range 6 {
			greedy = append(greedy, dial(l, "192.0.2.1"))
			greedy[len(greedy)-1].Claim("greedy")
		}
		try := func(credential string, admitted bool, gone ...int) {
			t.Helper()
			c := dial(l, "192.0.2.1")
			if got := c.Claim(credential); got != admitted || !slices.Equal(closed(greedy), gone) {
				t.Fatalf("admitted: %v, with %v closed", got, closed(greedy))
			}
			if !admitted {
				l.Leave(c)
			}
		}
		try("greedy", false)
		l.Rest(greedy[1])
		l.Rest(greedy[2])
		greedy[2].Claim("greedy")
		try("another", true, 1)
		try("another", true, 1, 2)
		try("another", true, 1, 2, 5)
		try("another", false, 1, 2, 5)
		l.Leave(greedy[0])
		try("another", true, 1, 2, 5)
	})
}

func TestAFloodDisplacesNoOtherClientThatItsProxyNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(32, 32)
		through := func(proxy, client string) *conn {
			c := dial(l, proxy)
			c.IsFor(&net.TCPAddr{IP: net.ParseIP(client)})
			return c
		}
		honest := []*conn{through("192.0.2.1", "198.51.100.1"), through("192.0.2.1", "198.51.100.2"), dial(l, "192.0.2.3")}
		for range 100 {
			through("192.0.2.1", "198.51.100.9")
		}
		for i := range 100 { // It is no proxy, and gains nothing by naming others.
			through("192.0.2.2", fmt.Sprint("198.51.100.", i))
		}
		for i, c := range honest {
			if !c.Claim("token") {
				t.Errorf("honest client %d was displaced", i)
			}
		}
	})
}

func TestAFloodDisplacesNoSlowClientOfTheSameProxy(t *testing.T) {
	knownbug.Expect(t, "stranger-displaces-a-client-of-its-proxy", "the honest client was displaced")
	synctest.Test(t, func(t *testing.T) {
		l := New(8, 8)
		honest := dial(l, "192.0.2.1")
		for range 100 {
			dial(l, "192.0.2.1")
		}
		if !honest.Claim("token") {
			t.Error("the honest client was displaced")
		}
	})
}

func TestAFloodDisplacesNoneOfHundredsOfNamedClients(t *testing.T) {
	knownbug.Expect(t, "stranger-displaces-a-client-of-its-proxy", "the honest client was displaced")
	synctest.Test(t, func(t *testing.T) {
		l := New(512, 512)
		through := func(client int) *conn {
			c := dial(l, "192.0.2.1")
			c.IsFor(&net.TCPAddr{IP: net.IPv4(10, 0, byte(client>>8), byte(client))})
			return c
		}
		honest := through(1)
		for i := range 300 {
			through(2 + i)
		}
		for range 1000 {
			through(0)
		}
		if !honest.Claim("token") {
			t.Error("the honest client was displaced")
		}
	})
}
