package reflog

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// selection gathers log tails, to give the latest of their entries between two times.
type selection struct {
	after, before time.Time
	limit         int
	// incarnations holds the entries of each incarnation of the ref, each once and latest first. present is the one
	// that the ref is in, if it exists.
	incarnations map[int64][]Entry
	present      int64
	// gap is the end of the latest one that was met.
	gap time.Time
}

// add takes in a log tail, and returns its incarnation.
func (s *selection) add(encoded []byte) (born int64, _ error) {
	t, err := decodeLogTail(encoded)
	for _, e := range slices.Backward(t.entries) {
		incarnation := s.incarnations[t.born]
		if i, repeated := search(incarnation, e.Time); !repeated {
			s.incarnations[t.born] = slices.Insert(incarnation, i, e)
		}
	}
	return t.born, err
}

// search returns how many entries of an incarnation are after a time, and whether the next is at it.
func search(incarnation []Entry, t time.Time) (int, bool) {
	return slices.BinarySearchFunc(incarnation, t, func(e Entry, t time.Time) int { return t.Compare(e.Time) })
}

// wants reports whether an entry up to some time is recent enough to be among those selected.
func (s *selection) wants(last time.Time) bool {
	later := 0
	for _, incarnation := range s.incarnations {
		from, _ := search(incarnation, s.before.Add(-time.Nanosecond))
		to, _ := search(incarnation, last)
		later += max(0, to-from)
	}
	return last.After(s.after) && later < s.limit
}

// horizon is the latest time of a creation that may have pushed other entries back to before the selection's end.
// It pushes each a microsecond further than the last: see latest.
func (s *selection) horizon() time.Time { return s.before.Add(time.Second) }

// mayOvertake reports whether an entry from past the horizon may yet be selected, for having overtaken a creation.
// It would lie in a gap of that incarnation, which spans the horizon.
func (s *selection) mayOvertake(t time.Time) bool {
	for born, incarnation := range s.incarnations {
		if time.UnixMicro(born).After(s.horizon()) {
			continue
		}
		past, _ := search(incarnation, s.horizon())
		if past == 0 && !incarnation[0].New.IsZero() || past > 0 && !t.After(incarnation[past-1].Time) {
			return true
		}
	}
	return false
}

// latest returns the selected entries. A creation is timed before its swap, and the ref may come and go
// between the two. So incarnations go in the order of their ends, and give up any time that they share with the next.
func (s *selection) latest() (selected []Entry) {
	incarnations := slices.SortedFunc(maps.Keys(s.incarnations), func(a, b int64) int {
		return cmp.Or(s.incarnations[b][0].Time.Compare(s.incarnations[a][0].Time), cmp.Compare(b, a))
	})
	// What was read after the ref's record may show that its incarnation has ended since.
	if i := slices.Index(incarnations, s.present); i > 0 && !s.incarnations[s.present][0].New.IsZero() {
		incarnations = slices.Insert(slices.Delete(incarnations, i, i+1), 0, s.present)
	}
	var next time.Time
	for _, born := range incarnations {
		for _, e := range s.incarnations[born] {
			if !next.IsZero() && !e.Time.Before(next) {
				e.Time = next.Add(-time.Microsecond)
			}
			next = e.Time
			isInPeriod := e.Time.After(s.after) && e.Time.Before(s.before)
			if isInPeriod && len(selected) < s.limit {
				selected = append(selected, e)
			}
		}
	}
	return selected
}
