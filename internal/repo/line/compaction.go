package line

import "coppice.dev/coppice/internal/support/limit"

// Compaction is size-tiered. A line's packs are a large tier, which ends with its last large pack, and then a small
// tier. The two are compacted apart, so that a compaction that takes minutes neither delays nor collides with the
// quick ones that keep up with pushes.
const (
	// MaxPacks bounds a line, and so its record (I7). Pushes uphold it when workers do not.
	MaxPacks = 64

	// growth is how many times larger than its largest part a compacted pack should be. A byte is
	// then written about log(line size / push size) / log(growth) times.
	growth = 6
	// packOverheadBytes is what it costs to open a pack at all, counted as bytes.
	packOverheadBytes = 4 << 10
	// maxCompactionBytes bounds the time and the spare space that one compaction needs.
	maxCompactionBytes = 64 << 30

	// overflowPacks leaves room under MaxPacks for the small tier to grow while the large one is compacted.
	overflowPacks = MaxPacks - growth - 2
)

// LargePackBytes is the size from which a pack belongs to the large tier.
var LargePackBytes = limit.Of[int64](4<<20, 8<<10)

// budget is how many packs a tier may have. Uneven sizes can leave no run that grows
// enough, so from easy packs on less growth will do, and at full any will.
type budget struct{ easy, full int }

var (
	largeBudget = budget{easy: 20, full: 36}
	smallBudget = budget{easy: 12, full: 22}
	noBudget    = budget{easy: 0, full: 1}
)

// LargeTier returns the packs up to the last large one.
func (l *Line) LargeTier() []Pack {
	end := len(l.Packs)
	for end > 0 && l.Packs[end-1].Size < LargePackBytes {
		end--
	}
	return l.Packs[:end]
}

// SmallTier returns the packs after the last large one.
func (l *Line) SmallTier() []Pack { return l.Packs[len(l.LargeTier()):] }

// LargeCompaction returns the run of the large tier that is due to be compacted, or nil.
func (l *Line) LargeCompaction() []Pack { return largeBudget.choose(l.LargeTier()) }

// SmallCompaction returns the run of the small tier that is due to be compacted, or nil.
func (l *Line) SmallCompaction() []Pack { return smallBudget.choose(l.SmallTier()) }

// choose returns the run that would grow the most, if that is enough.
func (b budget) choose(packs []Pack) (best []Pack) {
	if len(packs) < growth {
		return nil
	}
	pressure := float64(min(max(len(packs), b.easy), b.full)-b.easy) / float64(b.full-b.easy)
	enough := growth - (growth-1)*pressure
	for first := range packs {
		var total, largest int64
		for last := first; last < len(packs); last++ {
			weight := packs[last].Size + packOverheadBytes
			if total, largest = total+weight, max(largest, weight); total > maxCompactionBytes {
				break
			}
			if grows := float64(total) / float64(largest); last > first && grows >= enough {
				best, enough = packs[first:last+1], grows
			}
		}
	}
	return best
}

// Overflow returns nil unless the line is near MaxPacks, and then a run to compact. It is of the small tier
// if that is long enough to be worth it, so that it seldom takes long. It leaves out the bucket's packs and
// lost ones if it can, so that the line stays bounded whatever has become of those.
func (l *Line) Overflow() []Pack {
	if len(l.Packs) < overflowPacks {
		return nil
	}
	for _, part := range [][]Pack{l.Newest(true).SmallTier(), l.Newest(true).Packs, l.Newest(false).SmallTier(), l.beforeAGap()} {
		if len(part) >= growth {
			return noBudget.choose(part)
		}
	}
	return noBudget.choose(l.LargeTier())
}

// LongestRun returns the most packs in a row that together have at most maxBytes, or nil if no two do.
func (l *Line) LongestRun(maxBytes int64) (longest []Pack) {
	first := 0
	for last := range l.Packs {
		for Size(l.Packs[first:last+1]) > maxBytes {
			first++
		}
		if run := l.Packs[first : last+1]; len(run) > max(1, len(longest)) {
			longest = run
		}
	}
	return longest
}

// beforeAGap returns the longest run of sound packs on the nodes that leads up to a lost one. Each Refill lengthens such a run.
func (l *Line) beforeAGap() (longest []Pack) {
	for i, k := range l.Packs {
		if run := (&Line{Packs: l.Packs[:i]}).Newest(true).Packs; k.Lost && len(run) > len(longest) {
			longest = run
		}
	}
	return longest
}

// Size is the number of bytes in some packs.
func Size(packs []Pack) (bytes int64) {
	for _, k := range packs {
		bytes += k.Size
	}
	return bytes
}
