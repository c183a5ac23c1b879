// Package lobby bounds the connections that a node keeps open, so that callers cannot take the file descriptors that
// its stores need (I7).
//
// To refuse new connections when all seats are taken would let anyone keep the others out. So a newcomer always gets a
// seat, and whoever has the most seats loses one. Until a connection has shown a credential it is a stranger's, and counts
// for its address. From then on it counts for the credential, and no stranger can displace it. The lobby also bounds the memory
// of requests that have yet to show a credential (weight.go).
package lobby

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A stranger has a grace in which to show a credential, however many others arrive. Those wait in the kernel's queue
// meanwhile, so a lobby with few seats gives less: that queue must move before its callers give up.
const maxGrace, gracePerSeat = 250 * time.Millisecond, 500 * time.Microsecond

// Descriptors returns how many files this process may have open.
func Descriptors() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The customary limit then stands.
	return int(min(limit.Cur, 1<<30))
}

// Lobby is the open connections of some ports. It is safe for concurrent use.
type Lobby struct {
	size, maxStrangers, maxKnown int
	grace                        time.Duration

	mu               sync.Mutex
	seats            map[net.Conn]*Seat
	strangers, known holders
	// weight is that of all the seats.
	weight, allowance int64
}

// New returns a lobby with so many seats, of which strangers may have maxStrangers. Credentials may have three
// quarters, so that a newcomer has time to show one.
func New(size, maxStrangers int) *Lobby {
	return &Lobby{
		size: size, maxStrangers: maxStrangers, maxKnown: size * 3 / 4, seats: map[net.Conn]*Seat{},
		grace: min(maxGrace, gracePerSeat*time.Duration(size)), allowance: defaultAllowanceBytes,
	}
}

// Seat is one connection's place in a lobby.
type Seat struct {
	Conn    net.Conn
	lobby   *Lobby
	arrived time.Time

	// holder is nil once the connection has left. Its seats are a ring.
	holder     *holder
	prev, next *Seat
	idle       bool
	// client is the network that a stranger's proxy has named, if any.
	client netip.Prefix

	metered metered
	weight  int64
	// admitted is set while what the connection sends is counted elsewhere.
	admitted atomic.Bool
}

// Enter seats a connection that has no seat, and may close a stranger's to make room. The loop that accepts must call it, since it can
// wait for up to the grace. To close conn must not block.
func (l *Lobby) Enter(conn net.Conn) *Seat {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.seats[conn]; s != nil {
		return s
	}
	for len(l.seats) >= l.size || l.strangers.seats >= l.maxStrangers {
		oldest := l.strangers.heaviest().firstOfABusyClient(l.grace)
		if left := l.grace - time.Since(oldest.arrived); left > 0 {
			l.mu.Unlock()
			time.Sleep(left)
			l.mu.Lock()
			continue
		}
		l.evict(oldest, "stranger")
	}
	s := &Seat{Conn: conn, lobby: l, arrived: time.Now()}
	s.metered = metered{conn, s}
	l.seats[conn] = s
	l.strangers.add(name{network: networkOf(conn.RemoteAddr())}, s)
	return s
}

// Leave gives up a connection's seat, if it has one.
func (l *Lobby) Leave(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.seats[conn]; s != nil {
		l.vacate(s)
		s.admitted.Store(true)
	}
}

// Rest notes that a connection has no request under way, until its next Claim. It is the first that its credential loses.
func (l *Lobby) Rest(conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.seats[conn]
	if s == nil {
		return
	}
	s.admitted.Store(false)
	s.weigh(min(s.weight, readAheadWeightBytes))
	if s.isKnown() {
		s.idle = true
		s.holder.moveToBack(s)
		s.holder.first = s
	}
}

// Claim notes that a connection has shown a sound credential, and reports whether its request may go on. It may not if
// credentials have all their seats, and this one has its share of them. A nil Seat is in no lobby, and may always go on.
func (s *Seat) Claim(credential string) bool {
	if s == nil {
		return true
	}
	l, who := s.lobby, name{credential: credential}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case s.holder == nil:
		return false
	case s.isKnown():
		s.idle = false
		s.weigh(0)
		s.holder.moveToBack(s)
	case l.known.seats < l.maxKnown || l.makeRoomFor(who):
		s.weigh(0)
		s.holder.remove(s)
		l.known.add(who, s)
	default:
		return false
	}
	s.admitted.Store(true)
	return true
}

// makeRoomFor closes a connection of the credential that has the most: an idle one, or else that of its newest request.
func (l *Lobby) makeRoomFor(who name) bool {
	switch heaviest := l.known.heaviest(); {
	case heaviest.first.idle:
		l.evict(heaviest.first, "idle")
	case heaviest.seats > l.known.seatsOf(who)+1:
		l.evict(heaviest.first.prev, "busy")
	default:
		return false
	}
	return true
}

func (s *Seat) isKnown() bool { return s.holder.among == &s.lobby.known }

func (l *Lobby) evict(s *Seat, kind string) {
	evicted.WithLabelValues(kind).Inc()
	l.vacate(s)
	_ = s.Conn.Close() // It fails only if it was closed already.
}

func (l *Lobby) vacate(s *Seat) {
	s.weigh(0)
	s.holder.remove(s)
	delete(l.seats, s.Conn)
}

type seatKey struct{}

// WithSeat returns the context of a connection's requests.
func WithSeat(ctx context.Context, s *Seat) context.Context {
	return context.WithValue(ctx, seatKey{}, s)
}

// SeatOf returns the seat of a request's connection, or nil.
func SeatOf(ctx context.Context) *Seat {
	s, _ := ctx.Value(seatKey{}).(*Seat)
	return s
}
