package merge

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"
)

const (
	// A count is that of a shortest edit if that has at most exactEdits, among the lines that both texts have. Past that it
	// settles, as Git does, for the path that gets furthest in each stretch of settledEdits.
	exactEdits, settledEdits = 8192, 256
	// countedLineBytes is the memory of a line's hash, in order and sorted.
	countedLineBytes = 16
)

// countChanges is "git diff --numstat", for texts that would take too much memory or time to align.
func countChanges(ctx context.Context, memory Objects, before, after []byte) (added, deleted int, _ error) {
	lines := lineCount(before) + lineCount(after)
	if err := memory.Keep(ctx, countedLineBytes*lines); err != nil {
		return 0, 0, err
	}
	if err := memory.Work(ctx, newLineSteps*lines); err != nil {
		return 0, 0, err
	}
	seed := maphash.MakeSeed()
	a, b := hashLines(seed, before), hashLines(seed, after)
	added, deleted = len(b), len(a)
	notInA, notInB := absentFrom(a), absentFrom(b)
	a, b = slices.DeleteFunc(a, notInB), slices.DeleteFunc(b, notInA)
	head, tail := commonEnds(a, b)
	a, b = a[head:len(a)-tail], b[head:len(b)-tail]
	common := head + tail
	for most := exactEdits; len(a) > 0 && len(b) > 0; most = settledEdits {
		p, err := furthest(ctx, memory, a, b, most)
		if err != nil {
			return 0, 0, err
		}
		a, b, common = a[p.i:], b[p.j:], common+(p.i+p.j-p.edits)/2
	}
	return added - common, deleted - common, nil
}

// lineCount may be one too many.
func lineCount(text []byte) int { return bytes.Count(text, []byte("\n")) + 1 }

func hashLines(seed maphash.Seed, text []byte) []uint64 {
	hashes := make([]uint64, 0, lineCount(text))
	for l := range bytes.Lines(text) {
		hashes = append(hashes, maphash.Bytes(seed, l))
	}
	return hashes
}

func absentFrom(hashes []uint64) func(uint64) bool {
	sorted := slices.Clone(hashes)
	slices.Sort(sorted)
	return func(hash uint64) bool {
		_, found := slices.BinarySearch(sorted, hash)
		return !found
	}
}

// A point is the first i lines of one text and j of the other, and the edits between them.
type point struct{ i, j, edits int }

// furthest is the forward half of Myers's search. It returns the point furthest from the start that so many edits reach.
func furthest(ctx context.Context, objects Objects, a, b []uint64, mostEdits int) (best point, _ error) {
	origin := mostEdits + 1 // The point (i, j) is on the diagonal origin+i-j.
	reach := slices.Repeat([]int{-1}, 2*origin+1)
	for edits := 0; edits <= mostEdits && best.i+best.j < len(a)+len(b); edits++ {
		steps := edits
		for k := origin - edits; k <= origin+edits; k += 2 {
			i := max(reach[k-1]+1, reach[k+1])
			j := origin + i - k
			for ; i < len(a) && j < len(b) && a[i] == b[j]; i, j = i+1, j+1 {
				steps++
			}
			reach[k] = i
			if isWithin := i <= len(a) && j <= len(b); isWithin && i+j > best.i+best.j {
				best = point{i, j, edits}
			}
		}
		if err := objects.Work(ctx, steps); err != nil {
			return best, err
		}
	}
	return best, nil
}
