// Package rowset keeps millions of short byte strings in order, at little cost to the garbage collector.
package rowset

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync"
)

// pageBytes is the size past which a page of a Set is split.
const pageBytes = 4 << 10

// Set is an ordered set of byte strings: a B-tree of two levels. Its pages hold rows end to end, each after its
// length, so the garbage collector has one pointer to follow for each page, and none for each of millions of rows.
type Set struct {
	// pages are in order, and none is empty.
	pages [][]byte
}

// Of returns the set of some rows, much sooner than Add would. It sorts them on so many cores.
func Of(rows [][]byte, cores int) (s Set) {
	sortRows(rows, cores)
	var page []byte
	for i, row := range rows {
		if i > 0 && bytes.Equal(row, rows[i-1]) {
			continue
		}
		if len(page) > 0 && len(page)+len(row) > pageBytes/2 {
			s.pages, page = append(s.pages, bytes.Clone(page)), page[:0]
		}
		page = append(binary.AppendUvarint(page, uint64(len(row))), row...)
	}
	if len(page) > 0 {
		s.pages = append(s.pages, page)
	}
	return s
}

// sortRows is a merge sort of as many runs as there are cores.
func sortRows(rows [][]byte, cores int) {
	if cores <= 1 {
		slices.SortFunc(rows, bytes.Compare)
		return
	}
	first, second := slices.Clone(rows[:len(rows)/2]), rows[len(rows)/2:]
	var sorting sync.WaitGroup
	sorting.Go(func() { sortRows(first, cores/2) })
	sortRows(second, cores-cores/2)
	sorting.Wait()
	for i := 0; len(first) > 0; i++ { // What is then left of the second is in its place.
		if len(second) > 0 && bytes.Compare(second[0], first[0]) < 0 {
			rows[i], second = second[0], second[1:]
		} else {
			rows[i], first = first[0], first[1:]
		}
	}
}

// rowAt returns the row at an offset of a page, and the offset of the next.
func rowAt(page []byte, at int) (row []byte, next int) {
	length, n := binary.Uvarint(page[at:])
	next = at + n + int(length)
	return page[at+n : next], next
}

// seek returns the place of a row, or the place that it would take. The set must not be empty.
func (s *Set) seek(row []byte) (page, at int, found bool) {
	page = sort.Search(len(s.pages)-1, func(i int) bool {
		first, _ := rowAt(s.pages[i+1], 0)
		return bytes.Compare(first, row) > 0
	})
	for at < len(s.pages[page]) {
		other, next := rowAt(s.pages[page], at)
		if order := bytes.Compare(other, row); order >= 0 {
			return page, at, order == 0
		}
		at = next
	}
	return page, at, false
}

// Add puts a copy of a row in the set.
func (s *Set) Add(row []byte) {
	framed := append(binary.AppendUvarint(make([]byte, 0, 128), uint64(len(row))), row...)
	if len(s.pages) == 0 {
		s.pages = [][]byte{bytes.Clone(framed)}
		return
	}
	i, at, found := s.seek(row)
	if found {
		return
	}
	page := slices.Insert(s.pages[i], at, framed...)
	s.pages[i] = page
	if len(page) <= pageBytes {
		return
	}
	_, middle := rowAt(page, 0)
	for next := middle; next <= len(page)/2; _, next = rowAt(page, next) {
		middle = next
	}
	s.pages = slices.Replace(s.pages, i, i+1, bytes.Clone(page[:middle]), bytes.Clone(page[middle:]))
}

// Remove takes a row out, if it is there.
func (s *Set) Remove(row []byte) {
	if len(s.pages) == 0 {
		return
	}
	i, at, found := s.seek(row)
	if !found {
		return
	}
	_, next := rowAt(s.pages[i], at)
	switch page := slices.Delete(s.pages[i], at, next); {
	case len(page) == 0:
		s.pages = slices.Delete(s.pages, i, i+1)
	case len(page) < cap(page)/2:
		s.pages[i] = bytes.Clone(page)
	default:
		s.pages[i] = page
	}
}

// From yields in order the rows that begin with a prefix, and are not before start. They last until the set is changed.
func (s *Set) From(start, prefix []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(s.pages) == 0 {
			return
		}
		first, at, _ := s.seek(start)
		for _, page := range s.pages[first:] {
			for at < len(page) {
				var row []byte
				row, at = rowAt(page, at)
				if !bytes.HasPrefix(row, prefix) || !yield(row) {
					return
				}
			}
			at = 0
		}
	}
}
