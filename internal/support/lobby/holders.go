package lobby

import (
	"container/heap"
	"net"
	"net/netip"
)

// name is whom a seat counts for: a stranger's network, or a credential.
type name struct {
	network    netip.Prefix
	credential string
}

// Network names the addresses that count as one stranger with the seat's.
func (s *Seat) Network() string { return networkOf(s.Conn).String() }

// networkOf returns a caller's address. In IPv6 that is its /64, since one machine can use all of that.
func networkOf(conn net.Conn) netip.Prefix {
	remote, _ := conn.RemoteAddr().(*net.TCPAddr)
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
