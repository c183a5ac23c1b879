package hint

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
)

// latestFirst orders hints. It breaks every tie, so that all nodes agree on a winner.
func latestFirst(a, b Hint) int {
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
func merge(hints []Hint) []Hint {
	if len(hints) < 2 {
		return hints
	}
	slices.SortFunc(hints, latestFirst)
	seen := map[string]bool{}
	hints = slices.DeleteFunc(hints, func(h Hint) bool {
		beaten := seen[h.Member]
		seen[h.Member] = true
		return beaten
	})
	return trim(hints)
}

func trim(set []Hint) []Hint {
	size := 0
	for i := range set {
		if size += len(set[i].Member) + len(set[i].Value); i == MaxMembers || size > MaxSetBytes {
			return set[:i]
		}
	}
	return set
}

// live returns the first members of a set that are neither removed nor expired.
func live(set []Hint, limit int, now time.Time) []Hint {
	var hints []Hint
	for _, h := range set {
		if len(hints) >= limit {
			break
		}
		if !h.Removed && !h.expired(now) {
			hints = append(hints, h)
		}
	}
	return hints
}

func (h Hint) expired(now time.Time) bool { return h.TTL > 0 && now.Sub(h.Stamp) >= h.TTL }
