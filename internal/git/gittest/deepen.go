package gittest

import (
	"maps"
	"math"
	"slices"
	"strings"
)

// History has the parents of each commit.
type History map[string][]string

// ParseHistory reads the output of git rev-list --parents.
func ParseHistory(text string) History {
	h := History{}
	for line := range strings.Lines(text) {
		ids := strings.Fields(line)
		h[ids[0]] = ids[1:]
	}
	return h
}

// Deepening is a request that git fetch --deepen makes.
type Deepening struct {
	// Ends are those of the shallow commits Before that a ref reaches.
	Wants, Before, Ends []string
	Depth               int
}

// Deepen returns the shallow commits that Git's server leaves, in order. Up to 2.53 it counts from each end, and later
// from the wants. The later rule is returned only if the wants reach every end, and the earlier one alone puts an edge
// where they lead without passing the old boundary.
func (h History) Deepen(d Deepening) (after []string, fromWants bool) {
	inside, depths := h.depths(d.Wants, d.Before), h.depths(d.Wants, nil)
	// A ref may have dropped what is wanted since it was listed.
	d.Ends = slices.DeleteFunc(slices.Clone(d.Before), func(id string) bool { return depths[id] == 0 && !slices.Contains(d.Ends, id) })
	cuts := func(id string) bool { return inside[id] > 0 && !slices.Contains(d.Before, id) }
	earlier := h.boundaryAt(d.Ends, d.Depth+1, d.Before)
	if !slices.ContainsFunc(earlier, cuts) || slices.ContainsFunc(d.Ends, func(id string) bool { return depths[id] == 0 }) {
		return earlier, false
	}
	nearest := math.MaxInt
	for _, id := range d.Ends {
		nearest = min(nearest, depths[id])
	}
	if later := h.boundaryAt(d.Wants, nearest+d.Depth, d.Before); !slices.ContainsFunc(later, cuts) {
		return later, true
	}
	return earlier, false
}

// depths returns the least depth of all that some commits reach without passing others. Their own is 1.
func (h History) depths(level, stops []string) map[string]int {
	depths := map[string]int{}
	for depth := 1; len(level) > 0; depth++ {
		var next []string
		for _, id := range level {
			if depths[id] > 0 {
				continue
			}
			depths[id] = depth
			if !slices.Contains(stops, id) {
				next = append(next, h[id]...)
			}
		}
		level = next
	}
	return depths
}

func (h History) boundaryAt(from []string, depth int, before []string) []string {
	after := map[string]bool{}
	for _, id := range before {
		after[id] = true
	}
	for id, at := range h.depths(from, nil) {
		if at < depth {
			delete(after, id)
		} else if at == depth {
			after[id] = true
		}
	}
	return slices.Sorted(maps.Keys(after))
}
