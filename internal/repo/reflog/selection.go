package reflog

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// selection gathers trails, to give the latest of their entries between two times.
type selection struct {
	after, before time.Time
	limit         int
	// lives holds the entries of each life of the ref, each once and latest first. present is the life
	// that the ref is in, if it exists.
	lives   map[int64][]Entry
	present int64
}

// add takes in a trail, and returns its life.
func (s *selection) add(encoded []byte) (born int64, _ error) {
	t, err := decodeLogTail(encoded)
	for _, e := range slices.Backward(t.entries) {
		life := s.lives[t.born]
		if i, repeated := search(life, e.Time); !repeated {
			s.lives[t.born] = slices.Insert(life, i, e)
		}
	}
	return t.born, err
}

// search returns how many entries of a life are after a time, and whether the next is at it.
func search(life []Entry, t time.Time) (int, bool) {
	return slices.BinarySearchFunc(life, t, func(e Entry, t time.Time) int { return t.Compare(e.Time) })
}

// wants reports whether an entry from some span of time could be among those selected.
func (s *selection) wants(first, last time.Time) bool {
	later := 0
	for _, life := range s.lives {
		from, _ := search(life, s.before.Add(-time.Nanosecond))
		to, _ := search(life, last)
		later += max(0, to-from)
	}
	return first.Before(s.before) && last.After(s.after) && later < s.limit
}

// latest returns the selected entries. A creation is timed before its swap, and the ref may come and go
// between the two. So lives go in the order of their ends, and give up any time that they share with the next.
func (s *selection) latest() (selected []Entry) {
	lives := slices.SortedFunc(maps.Keys(s.lives), func(a, b int64) int {
		return cmp.Or(s.lives[b][0].Time.Compare(s.lives[a][0].Time), cmp.Compare(b, a))
	})
	if i := slices.Index(lives, s.present); i > 0 {
		lives = slices.Insert(slices.Delete(lives, i, i+1), 0, s.present)
	}
	var next time.Time
	for _, born := range lives {
		for _, e := range s.lives[born] {
			if !next.IsZero() && !e.Time.Before(next) {
				e.Time = next.Add(-time.Microsecond)
			}
			next = e.Time
			if e.Time.After(s.after) && e.Time.Before(s.before) && len(selected) < s.limit {
				selected = append(selected, e)
			}
		}
	}
	return selected
}
