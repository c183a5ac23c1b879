package index

import (
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/wire"
)

// maxUnmergedBytes is how much a read of a cachedSet merges in passing.
const maxUnmergedBytes = 1 << 10

// cachedSet is a set, and the entries written to it since. A read merges those with the part that it needs.
// They are merged for good once they are too many for that, or outweigh the set, so that a write costs
// the same however large the set is. Both parts have decoded before.
type cachedSet struct{ merged, unmerged []byte }

func (c cachedSet) bytes() int { return len(c.merged) + len(c.unmerged) }

// all yields what merge would make of both parts, in one pass.
func (c cachedSet) all(yield func(Entry) bool) {
	news, _ := decodeEntries(make([]Entry, 0, len(c.unmerged)/usualEntryBytes), c.unmerged)
	news = merge(news)
	// Only a member that is in both parts can come twice.
	yielded := make(map[string]bool, len(news))
	for _, e := range news {
		yielded[e.Member] = false
	}
	offer := func(e Entry) bool {
		beaten, contested := yielded[e.Member]
		if contested {
			yielded[e.Member] = true
		}
		return beaten || yield(e)
	}
	for r := wire.NewReader(c.merged); r.More(); {
		e := readEntry(r)
		for ; len(news) > 0 && latestFirst(news[0], e) < 0; news = news[1:] {
			if !offer(news[0]) {
				return
			}
		}
		if !offer(e) {
			return
		}
	}
	for _, e := range news {
		if !offer(e) {
			return
		}
	}
}

// merge drops expired removals, as a compaction does, and from a caller's sets all removals. A busy caller has
// several times as many of those as of members, and the worst that comes of forgetting one is that a
// late write hints its ref again, until the next listing discards it.
func (c cachedSet) merge(kind Kind) cachedSet {
	merged, now := make([]byte, 0, c.bytes()), clock.Earliest()
	for e := range bounded(kind, c.all) {
		if forgotten := e.Removed && (kind.tagged() || e.expired(now)); !forgotten {
			merged = appendEntries(merged, e)
		}
	}
	return cachedSet{merged: merged}
}
