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
	if order := cmp.Or(b.Stamp.Compare(a.Stamp), cmp.Compare(a.Member, b.Member)); order != 0 {
		return order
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
	seen := make(map[string]bool, len(hints))
	hints = slices.DeleteFunc(hints, func(h Hint) bool {
		beaten := seen[h.Member]
		seen[h.Member] = true
		return beaten
	})
	return trim(hints)
}

// insert is merge for one more hint, without the sort.
func insert(set []Hint, h Hint) []Hint {
	if i := slices.IndexFunc(set, func(old Hint) bool { return old.Member == h.Member }); i >= 0 {
		if latestFirst(set[i], h) <= 0 {
			return set
		}
		set = slices.Delete(set, i, i+1)
	}
	i, _ := slices.BinarySearchFunc(set, h, latestFirst)
	return trim(slices.Insert(set, i, h))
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

// head returns the start of a set that holds its first live members. It keeps the dead ones among
// them, which may cancel members in another node's copy.
func head(set []Hint, limit int, now time.Time) []Hint {
	for i := range set {
		if limit == 0 {
			return set[:i]
		}
		if !set[i].Removed && !set[i].expired(now) {
			limit--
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
