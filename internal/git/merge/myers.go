package merge

import (
	"math"
	"math/bits"
	"slices"
)

// shortestEdit is Myers's diff, for parts that share only very common lines. Where such a part takes
// more than about 500 edits, Git settles for an approximation, and may then align lines otherwise.
func (d *differ) shortestEdit(a, b text) {
	aCounts, bCounts := d.countIn(b.lines, a.lines), d.countIn(a.lines, b.lines)
	head, tail := commonEnds(a.lines, b.lines)
	aPlaces, bPlaces := d.worthAligning(aCounts, head, tail), d.worthAligning(bCounts, head, tail)
	aKept, bKept := a.pick(aPlaces), b.pick(bPlaces)
	d.bisect(aKept, bKept)
	a.restore(aKept, aPlaces, head, tail)
	b.restore(bKept, bPlaces, head, tail)
}

// countIn returns how often other holds each of lines.
func (d *differ) countIn(other, lines []line) []int32 {
	d.tally(other)
	defer d.forget(other)
	counts := make([]int32, len(lines))
	for i, l := range lines {
		counts[i] = d.count[l]
	}
	return counts
}

// worthAligning returns the places, between the common ends, of the lines that Git would try to pair.
// It leaves out those that the other text lacks, and common ones that are lost among such.
func (d *differ) worthAligning(counts []int32, head, tail int) (places []int) {
	const windowLines = 100
	common := int32(min(1<<((bits.Len(uint(len(counts)))+1)/2), 1024)) // about the square root
	middle := counts[head : len(counts)-tail]
	scan := func(from, step int) (lacking, frequent int) {
		for i := from + step; i >= max(0, from-windowLines) && i < min(len(middle), from+windowLines+1); i += step {
			d.steps++
			if middle[i] == 0 {
				lacking++
			} else if middle[i] >= common {
				frequent++
			} else {
				break
			}
		}
		return lacking, frequent + 1
	}
	for i, count := range middle {
		lost := false
		if count >= common {
			lackingBefore, frequentBefore := scan(i, -1)
			lackingAfter, frequentAfter := scan(i, +1)
			lost = min(lackingBefore, lackingAfter) > 0 &&
				lackingBefore+lackingAfter > 3*(frequentBefore+frequentAfter)
		}
		if count > 0 && !lost {
			places = append(places, head+i)
		}
	}
	return places
}

func (t text) pick(places []int) text {
	lines := make([]line, len(places))
	for i, place := range places {
		lines[i] = t.lines[place]
	}
	return newText(lines)
}

// restore takes the verdicts on the picked lines. The others between the common ends are changed.
func (t text) restore(picked text, places []int, head, tail int) {
	t.slice(head, t.len()-tail).changeAll()
	for i, place := range places {
		t.changed[place] = picked.changed[i]
	}
}

func commonEnds[L comparable](a, b []L) (head, tail int) {
	shorter := min(len(a), len(b))
	for head < shorter && a[head] == b[head] {
		head++
	}
	for head+tail < shorter && a[len(a)-1-tail] == b[len(b)-1-tail] {
		tail++
	}
	return head, tail
}

func (d *differ) bisect(a, b text) {
	head, tail := commonEnds(a.lines, b.lines)
	a, b = a.slice(head, a.len()-tail), b.slice(head, b.len()-tail)
	if a.len() == 0 || b.len() == 0 {
		a.changeAll()
		b.changeAll()
	} else if i, j, ok := d.midpoint(a.lines, b.lines); ok {
		d.bisect(a.slice(0, i), b.slice(0, j))
		d.bisect(a.slice(i, a.len()), b.slice(j, b.len()))
	}
}

// A frontier is how far into a the paths with a given number of edits reach, by diagonal.
type frontier struct {
	reach     []int
	low, high int // the diagonals in play are every second one from low to high
}

func newFrontier(diagonals, start, reach, unreached int) frontier {
	f := frontier{reach: slices.Repeat([]int{unreached}, diagonals), low: start, high: start}
	f.reach[start] = reach
	return f
}

// widen allows one more edit. The outermost diagonals are only sentinels.
func (f *frontier) widen() {
	f.low--
	if f.low == 0 {
		f.low += 2
	}
	f.high++
	if f.high == len(f.reach)-1 {
		f.high -= 2
	}
}

func (f *frontier) spans(k int) bool { return f.low <= k && k <= f.high && (k-f.low)%2 == 0 }

// midpoint searches from both corners for a point halfway along a shortest edit.
func (d *differ) midpoint(a, b []line) (i, j int, ok bool) {
	origin := len(b) + 1 // the point (i, j) is on the diagonal origin+i-j
	diagonals := len(a) + len(b) + 3
	forward, backward := newFrontier(diagonals, origin, 0, -1), newFrontier(diagonals, len(a)+1, len(a), math.MaxInt)
	for d.steps += diagonals; !d.exhausted(); d.steps += forward.high - forward.low {
		forward.widen()
		for k := forward.high; k >= forward.low; k -= 2 {
			i = max(forward.reach[k-1]+1, forward.reach[k+1])
			for j = origin + i - k; i < len(a) && j < len(b) && a[i] == b[j]; i, j = i+1, j+1 {
				d.steps++
			}
			forward.reach[k] = i
			if backward.spans(k) && backward.reach[k] <= i {
				return i, j, true
			}
		}
		backward.widen()
		for k := backward.high; k >= backward.low; k -= 2 {
			i = min(backward.reach[k-1], backward.reach[k+1]-1)
			for j = origin + i - k; i > 0 && j > 0 && a[i-1] == b[j-1]; i, j = i-1, j-1 {
				d.steps++
			}
			backward.reach[k] = i
			if forward.spans(k) && i <= forward.reach[k] {
				return i, j, true
			}
		}
	}
	return 0, 0, false
}
