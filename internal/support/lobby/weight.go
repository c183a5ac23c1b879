package lobby

import "net"

// Libraries parse a handshake or the head of a request before anyone knows who sent it, and keep the result while they wait
// for the rest. So what a connection has sent since it last had a request admitted is its weight, and all weights share one allowance.
const (
	// expansion is the most memory that a parser makes of a byte. Package ssh makes a string of each comma, and net/http
	// an entry of a map of each line.
	expansion = 24
	// maxWeightBytes is for the longest message that a parser takes, which is a packet of SSH.
	maxWeightBytes = expansion * 256 << 10
	// readAheadWeightBytes is for the part of the next request that may have been read with the last.
	readAheadWeightBytes = expansion * 8 << 10

	defaultAllowanceBytes = 128 << 20
)

// Allow sets how much memory parsers may keep for requests that have yet to show a credential.
func (l *Lobby) Allow(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.allowance = bytes
	l.lighten()
}

// Metered returns the seat's connection as a parser must read it.
func (s *Seat) Metered() net.Conn { return &s.metered }

type metered struct {
	net.Conn
	seat *Seat
}

func (m *metered) Read(p []byte) (int, error) {
	n, err := m.Conn.Read(p)
	counts := n > 0 && !m.seat.admitted.Load()
	if counts && !m.seat.charge(n) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (m *metered) NetConn() net.Conn { return m.Conn }

func (m *metered) CloseWrite() error {
	if socket, ok := m.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

// charge counts bytes before they are parsed, and reports whether they may be.
func (s *Seat) charge(bytes int) bool {
	s.lobby.mu.Lock()
	defer s.lobby.mu.Unlock()
	if s.admitted.Load() {
		return true
	}
	if s.holder != nil {
		s.weigh(min(s.weight+expansion*int64(bytes), maxWeightBytes))
		s.lobby.lighten()
	}
	return s.holder != nil
}

func (s *Seat) weigh(weight int64) {
	s.holder.weight += weight - s.weight
	s.lobby.weight += weight - s.weight
	s.weight = weight
}

// lighten closes connections until the rest are within the allowance. Each is of the holder with the most weight, and is the
// first that has at least half of that holder's average. To take the very heaviest would let a flood of slightly lighter
// connections keep out every client at the same address.
func (l *Lobby) lighten() {
	for l.weight > l.allowance {
		worst := new(holder)
		for _, among := range []*holders{&l.strangers, &l.known} {
			for _, h := range among.ranked {
				if h.weight > worst.weight {
					worst = h
				}
			}
		}
		s := worst.first
		for 2*s.weight*int64(worst.seats) < worst.weight {
			s = s.next
		}
		l.evict(s, "heavy")
	}
}
