package index

import (
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/wire"
)

// maxUnmergedBytes is how much a read of a cachedSet merges in passing.
const maxUnmergedBytes = 1 << 10

// cachedSet is a set, and the hints written to it since. A read merges those with the part that it needs.
// They are merged for good once they are too many for that, or outweigh the set, so that a write costs
// the same however large the set is. Both parts have decoded before.
type cachedSet struct{ merged, unmerged []byte }

func (c cachedSet) bytes() int { return len(c.merged) + len(c.unmerged) }

// all yields what merge would make of both parts, untrimmed, in one pass.
func (c cachedSet) all(yield func(Entry) bool) {
	news, _ := decodeHints(make([]Entry, 0, len(c.unmerged)/usualHintBytes), c.unmerged)
	news = merge(news)
	// Only a member that is in both parts can come twice.
	settled := make(map[string]bool, len(news))
	for _, h := range news {
		settled[h.Member] = false
	}
	offer := func(h Entry) bool {
		beaten, contested := settled[h.Member]
		if contested {
			settled[h.Member] = true
		}
		return beaten || yield(h)
	}
	for r := wire.NewReader(c.merged); r.More(); {
		h := readHint(r)
		for ; len(news) > 0 && latestFirst(news[0], h) < 0; news = news[1:] {
			if !offer(news[0]) {
				return
			}
		}
		if !offer(h) {
			return
		}
	}
	for _, h := range news {
		if !offer(h) {
			return
		}
	}
}

// merge drops expired removals, as a compaction does, and from a view all removals. A busy view has
// several times as many of those as of members, and the worst that comes of forgetting one is that a
// late write lists its ref again, until the next listing discards it.
func (c cachedSet) merge(kind Kind) cachedSet {
	merged, now, room := make([]byte, 0, c.bytes()), clock.Earliest(), setRoom{}
	for h := range c.all {
		if h.Removed && (kind.volatile() || h.expired(now)) {
			continue
		}
		if !room.take(h) || room.members > kind.maxMembers() {
			break
		}
		merged = appendHints(merged, h)
	}
	return cachedSet{merged: merged}
}
