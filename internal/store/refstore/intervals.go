package refstore

import (
	"slices"
	"strings"
)

// Interval is the names from Start up to, and not including, End.
type Interval struct{ Start, End string }

// Below returns the names that start with a prefix, which must hold some byte other than 0xff.
func Below(prefix string) Interval {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Interval{prefix, string(end)}
}

// Contains reports whether a name is in the interval.
func (i Interval) Contains(name string) bool { return i.Start <= name && name < i.End }

// Intervals is a set of names. Its intervals are in order, and do not overlap.
type Intervals []Interval

// Contains reports whether a name is in the set.
func (set Intervals) Contains(name string) bool {
	rest := set.From(name)
	return len(rest) > 0 && rest[0].Start <= name
}

// Overlaps reports whether the set has any name of an interval.
func (set Intervals) Overlaps(other Interval) bool {
	rest := set.From(other.Start)
	return len(rest) > 0 && rest[0].Start < other.End
}

// Without returns the set less the names of an interval.
func (set Intervals) Without(other Interval) (rest Intervals) {
	for _, i := range set {
		for _, part := range []Interval{{i.Start, min(i.End, other.Start)}, {max(i.Start, other.End), i.End}} {
			if part.Start < part.End {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// From returns the intervals that end after a name.
func (set Intervals) From(name string) Intervals {
	at, endsThere := slices.BinarySearchFunc(set, name, func(i Interval, name string) int {
		return strings.Compare(i.End, name)
	})
	if endsThere {
		at++
	}
	return set[at:]
}
