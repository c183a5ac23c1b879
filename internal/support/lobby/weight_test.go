package lobby

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
)

func (*conn) Read(p []byte) (int, error) { return len(p), nil }

func (c *conn) send(bytes int) { c.Metered().Read(make([]byte, bytes)) }

func TestUnadmittedInputStaysWithinTheAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowance = 4 << 20
		l, random := New(1000, 1000), rand.New(rand.NewPCG(1, 1))
		l.Allow(allowance)
		conns, unparsed, busy := []*conn{dial(l, "192.0.2.1")}, map[*conn]int{}, map[*conn]bool{}
		for range 5000 {
			switch c := conns[len(conns)-1-random.IntN(min(len(conns), 20))]; random.IntN(8) {
			case 0:
				conns = append(conns, dial(l, []string{"192.0.2.1", "192.0.2.2"}[random.IntN(2)]))
			case 1:
				unparsed[c], busy[c] = 0, c.Claim("token")
			case 2:
				l.Rest(c)
				unparsed[c], busy[c] = 0, false
			default:
				bytes := random.IntN(30_000)
				if c.send(bytes); !busy[c] {
					unparsed[c] += bytes
				}
			}
			sum := 0
			for c, bytes := range unparsed {
				if !c.closed {
					sum += bytes
				}
			}
			if sum*expansion > allowance {
				t.Fatalf("open connections have sent %d bytes", sum)
			}
		}
	})
}

func TestAFloodOfBytesSparesAClientAtItsAddress(t *testing.T) {
	for _, floodBytes := range []int{3000, 250_000} {
		synctest.Test(t, func(t *testing.T) {
			l := New(8192, 8192)
			l.Allow(16 << 20)
			flood := func(count int) {
				for range count {
					dial(l, "192.0.2.1").send(floodBytes)
				}
			}
			pusher := dial(l, "192.0.2.1")
			pusher.Claim("token")
			flood(1000)
			client := dial(l, "192.0.2.1")
			client.send(4000)
			pusher.send(1 << 20)
			flood(100)
			if client.closed || pusher.closed {
				t.Errorf("among connections of %d bytes, closed: a newcomer, %v; a push, %v", floodBytes, client.closed, pusher.closed)
			}
		})
	}
}
