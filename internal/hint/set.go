package hint

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

// MaxMembers bounds a set, removed members included (I7).
const MaxMembers = 4096

// latestFirst orders hints. It breaks every tie, so that all nodes agree on a winner.
func latestFirst(a, b Hint) int {
	if order := cmp.Or(b.Stamp.Compare(a.Stamp), cmp.Compare(a.Member, b.Member)); order != 0 {
		return order
	}
	if a.Removed != b.Removed {
		if a.Removed {
			return -1
		}
		return 1
	}
	return bytes.Compare(a.Value, b.Value)
}

// merge makes a set, in place, out of hints for one key: the winner for each member, latest first.
func merge(hints []Hint) []Hint {
	slices.SortFunc(hints, latestFirst)
	seen := make(map[string]bool, len(hints))
	hints = slices.DeleteFunc(hints, func(h Hint) bool {
		beaten := seen[h.Member]
		seen[h.Member] = true
		return beaten
	})
	return hints[:min(len(hints), MaxMembers)]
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
