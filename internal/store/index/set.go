package index

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"
)

// These bound a set (I7). Removed members count, except among hints and in a set of KindRoot.
const (
	MaxMembers  = 4096
	MaxSetBytes = 8 << 20
	// MaxServed is the most members in a set of KindServed, which gains some with every renewed token.
	MaxServed = 128
	// maxCopies is the most in a set of KindShared, whose members are large. A set is one block to Pebble, which
	// spends time in proportion to a damaged block's size on looking for the flipped bit: half a minute for 1.6 MB.
	maxCopies = 512
	// maxRemovals is how many those remember. To forget one at worst brings back the name of a ref that is gone.
	maxRemovals = 1024
)

// latestFirst orders entries. It breaks every tie, so that all nodes agree on a winner.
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

// merge makes a set, in place, out of entries for one key: the winner for each member, latest first.
func merge(entries []Entry) []Entry {
	if len(entries) < 2 {
		return entries
	}
	slices.SortFunc(entries, latestFirst)
	seen := make(map[string]bool, min(len(entries), MaxMembers))
	return slices.DeleteFunc(entries, func(e Entry) bool {
		beaten := seen[e.Member]
		seen[e.Member] = true
		return beaten
	})
}

// Apply writes one entry, in place, to a copy of a set's live members, and keeps the latest limit of those.
func Apply(set []Entry, e Entry, limit int) []Entry {
	if at := slices.IndexFunc(set, func(old Entry) bool { return old.Member == e.Member }); at >= 0 {
		if latestFirst(set[at], e) < 0 {
			return set
		}
		set = slices.Delete(set, at, at+1)
	}
	if at, _ := slices.BinarySearchFunc(set, e, latestFirst); !e.Removed {
		set = slices.Insert(set, at, e)
	}
	return set[:min(len(set), limit)]
}

// trim keeps, in place, the latest entries of a set that fit its bounds.
func trim(kind Kind, set []Entry) []Entry {
	return slices.AppendSeq(set[:0], bounded(kind, slices.Values(set)))
}

// Overflowed is the last member of a set of KindRoot that has had to drop one which was to last. It stays for good.
const Overflowed = ""

// bounded yields the latest entries of a set that fit its bounds.
func bounded(kind Kind, set iter.Seq[Entry]) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		var members, bytes, removals int
		for e := range set {
			var fits bool
			countsRemovals := kind.hintsRefs() || kind == KindRoot
			if e.Removed && countsRemovals {
				removals++
				fits = removals <= maxRemovals
			} else {
				members, bytes = members+1, bytes+len(e.Member)+len(e.Value)
				fits = members <= kind.maxMembers() && bytes <= MaxSetBytes
			}
			isMissed := kind == KindRoot && e.TTL == 0 && !e.Removed
			if isMissed && !fits {
				yield(Entry{Key: e.Key, Member: Overflowed, Stamp: time.Unix(0, 0)})
				return
			}
			if fits && !yield(e) {
				return
			}
		}
	}
}

// live keeps, in place, the first members of a set that are alive.
func live(set []Entry, limit int, now time.Time) []Entry {
	set = slices.DeleteFunc(set, func(e Entry) bool { return !e.alive(now) })
	return set[:min(len(set), max(limit, 0))]
}

func (e Entry) alive(now time.Time) bool { return !e.Removed && !e.expired(now) }

func (e Entry) expired(now time.Time) bool { return e.TTL > 0 && now.Sub(e.Stamp) >= e.TTL }
