package lobby

// Displace applies the lobby's rule to something scarcer than seats, of which each of these has one. It closes a stranger's
// connection, or else an idle one of whoever has the most of those that have any idle. A proxy's connection carries many
// callers' requests, so a busy one goes only if its credential has over half. It returns the seat that was lost, or nil.
func (l *Lobby) Displace(among []*Seat) *Seat {
	l.mu.Lock()
	defer l.mu.Unlock()
	held := map[*holder]int{}
	for _, s := range among {
		if s.holder != nil && !s.isKnown() {
			l.evict(s, "stranger")
		}
		if s.holder == nil {
			return s
		}
		held[s.holder]++
	}
	var idle, busy *Seat
	mostOfIdle := 0
	for _, s := range among {
		if n := held[s.holder]; s.idle && n > mostOfIdle {
			idle, mostOfIdle = s, n
		} else if n > len(among)/2 {
			busy = s
		}
	}
	if busy != nil && held[busy.holder] > mostOfIdle {
		l.evict(busy, "busy")
		return busy
	}
	if idle != nil {
		l.evict(idle, "idle")
	}
	return idle
}
