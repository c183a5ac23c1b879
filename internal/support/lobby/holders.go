package lobby

import (
	"cmp"
	"container/heap"
	"net"
	"net/netip"
	"time"
)

// name is whom a seat counts for: a stranger's network, or a credential.
type name struct {
	network    netip.Prefix
	credential string
}

// Network names the addresses that count as one stranger with the seat's.
func (s *Seat) Network() string { return networkOf(s.Conn.RemoteAddr()).String() }

// IsFor notes the client that a stranger's connection says it is a proxy for. Anyone can say that, so it decides only which of the
// connections from one address is displaced.
func (s *Seat) IsFor(client net.Addr) {
	s.lobby.mu.Lock()
	defer s.lobby.mu.Unlock()
	if h := s.holder; h != nil && !s.isKnown() && !s.client.IsValid() {
		if s.client = networkOf(client); s.client.IsValid() {
			h.count(s.client, 1)
		}
	}
}

// networkOf returns a caller's address. In IPv6 that is its /64, since one machine can use all of that.
func networkOf(caller net.Addr) netip.Prefix {
	remote, _ := caller.(*net.TCPAddr)
	addr := remote.AddrPort().Addr().Unmap()
	network, _ := addr.Prefix(min(addr.BitLen(), 64)) // Callers with no address count as one.
	return network
}

// holder has at least one seat. A stranger's are in the order of their arrival. A credential's idle ones come first.
type holder struct {
	name  name
	among *holders
	index int
	first *Seat
	seats int
	// weight is that of its seats.
	weight int64
	// clients counts those of its seats that name one, and named is their sum.
	clients map[netip.Prefix]int
	named   int
}

func (h *holder) count(client netip.Prefix, seats int) {
	if h.clients == nil {
		h.clients = map[netip.Prefix]int{}
	}
	h.named += seats
	if h.clients[client] += seats; h.clients[client] == 0 {
		delete(h.clients, client)
	}
}

// firstOfABusyClient passes over the seats of clients that have fewer than the average, while the next has had its grace. Those that
// name none count as one's.
func (h *holder) firstOfABusyClient(grace time.Duration) *Seat {
	const mostPassed = 256 // (I7)
	unnamed := h.seats - h.named
	clients := len(h.clients) + min(unnamed, 1)
	for s, passed := h.first, 0; passed < mostPassed && time.Since(s.arrived) >= grace; s, passed = s.next, passed+1 {
		if cmp.Or(h.clients[s.client], unnamed)*clients >= h.seats {
			return s
		}
	}
	return h.first
}

// holders is a heap, with whoever has the most seats on top.
type holders struct {
	ranked []*holder
	byName map[name]*holder
	seats  int
	// spare saves the next newcomer an allocation.
	spare *holder
}

func (hs *holders) heaviest() *holder { return hs.ranked[0] }

func (hs *holders) seatsOf(who name) int {
	if h := hs.byName[who]; h != nil {
		return h.seats
	}
	return 0
}

func (hs *holders) add(who name, s *Seat) {
	h := hs.byName[who]
	if h == nil {
		if h = hs.spare; h == nil {
			h = new(holder)
		}
		*h, hs.spare = holder{name: who, among: hs, first: s}, nil
		s.prev, s.next = s, s
		heap.Push(hs, h)
	} else {
		h.append(s)
	}
	s.holder = h
	h.seats++
	hs.seats++
	heap.Fix(hs, h.index)
}

func (h *holder) remove(s *Seat) {
	if s.client.IsValid() {
		h.count(s.client, -1)
		s.client = netip.Prefix{}
	}
	h.unlink(s)
	s.holder, s.prev, s.next = nil, nil, nil
	h.seats--
	h.among.seats--
	if h.seats == 0 {
		heap.Remove(h.among, h.index)
	} else {
		heap.Fix(h.among, h.index)
	}
}

func (h *holder) moveToBack(s *Seat) {
	h.unlink(s)
	h.append(s)
}

func (h *holder) append(s *Seat) {
	s.prev, s.next = h.first.prev, h.first
	s.prev.next, s.next.prev = s, s
}

func (h *holder) unlink(s *Seat) {
	if h.first == s {
		h.first = s.next
	}
	s.prev.next, s.next.prev = s.next, s.prev
}

func (hs *holders) Len() int { return len(hs.ranked) }

func (hs *holders) Less(i, j int) bool {
	a, b := hs.ranked[i], hs.ranked[j]
	if a.seats == b.seats {
		return a.first.arrived.Before(b.first.arrived)
	}
	return a.seats > b.seats
}

func (hs *holders) Swap(i, j int) {
	hs.ranked[i], hs.ranked[j] = hs.ranked[j], hs.ranked[i]
	hs.ranked[i].index, hs.ranked[j].index = i, j
}

func (hs *holders) Push(x any) {
	if hs.byName == nil {
		hs.byName = map[name]*holder{}
	}
	h := x.(*holder)
	h.index, hs.ranked, hs.byName[h.name] = len(hs.ranked), append(hs.ranked, h), h
}

func (hs *holders) Pop() any {
	last := len(hs.ranked) - 1
	h := hs.ranked[last]
	hs.ranked[last] = nil
	hs.ranked, hs.spare = hs.ranked[:last], h
	delete(hs.byName, h.name)
	return h
}
