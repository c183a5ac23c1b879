package index

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

// These bound a set, removed members included (I7).
const (
	MaxMembers  = 4096
	MaxSetBytes = 8 << 20
	// MaxServed is the most members in a set of KindServed, which gains some with every renewed token.
	MaxServed = 128
)

// latestFirst orders hints. It breaks every tie, so that all nodes agree on a winner.
func latestFirst(a, b Entry) int {
	if order := b.Stamp.Compare(a.Stamp); order != 0 {
		return order
	}
	if a.Member != b.Member {
		return cmp.Compare(a.Member, b.Member)
	}
	if a.Removed != b.Removed {
		if a.Removed {
			return -1
		}
		return 1
	}
	return cmp.Or(bytes.Compare(a.Value, b.Value), cmp.Compare(a.TTL, b.TTL))
}

// merge makes a set, in place, out of hints for one key: the winner for each member, latest first.
func merge(hints []Entry) []Entry {
	if len(hints) < 2 {
		return hints
	}
	slices.SortFunc(hints, latestFirst)
	seen := map[string]bool{}
	hints = slices.DeleteFunc(hints, func(h Entry) bool {
		beaten := seen[h.Member]
		seen[h.Member] = true
		return beaten
	})
	return trim(hints)
}

func trim(set []Entry) []Entry {
	var room setRoom
	for i, h := range set {
		if !room.take(h) {
			return set[:i]
		}
	}
	return set
}

// setRoom is how much of a set's bounds has been used.
type setRoom struct{ members, bytes int }

func (r *setRoom) take(h Entry) bool {
	r.members, r.bytes = r.members+1, r.bytes+len(h.Member)+len(h.Value)
	return r.members <= MaxMembers && r.bytes <= MaxSetBytes
}

// live keeps, in place, the first members of a set that are alive.
func live(set []Entry, limit int, now time.Time) []Entry {
	set = slices.DeleteFunc(set, func(h Entry) bool { return !h.alive(now) })
	return set[:min(len(set), max(limit, 0))]
}

func (h Entry) alive(now time.Time) bool { return !h.Removed && !h.expired(now) }

func (h Entry) expired(now time.Time) bool { return h.TTL > 0 && now.Sub(h.Stamp) >= h.TTL }
