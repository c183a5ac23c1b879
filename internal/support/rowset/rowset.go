// Package rowset keeps millions of short byte strings in order, at little cost to the garbage collector.
package rowset

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sync"
)

// A page is split once it has more than pageBytes, and a shelf once it has more than shelfPages.
const pageBytes, shelfPages = 2 << 10, 128

// Set is an ordered set of byte strings: a B+ tree of three levels. Its pages hold rows end to end, each after its
// length, so the garbage collector has one pointer to follow for each page, and none for each of millions of rows.
type Set struct {
	// No shelf is empty, nor any page.
	shelves node[shelf]
}

type shelf = node[[]byte]

// place is that of a row: its shelf, its page there, and its offset in that.
type place struct{ shelf, page, at int }

// Of returns the set of some rows, much sooner than Add would. It sorts them on so many cores.
func Of(rows [][]byte, cores int) (s Set) {
	sortRows(rows, cores)
	rows = slices.CompactFunc(rows, bytes.Equal)
	var page, last []byte
	for len(rows) > 0 {
		bound := between(last, rows[0])
		for page = page[:0]; len(rows) > 0 && len(page) < pageBytes*3/4; rows = rows[1:] {
			page, last = appendRow(page, rows[0]), rows[0]
		}
		count := len(s.shelves.children)
		if count == 0 || len(s.shelves.children[count-1].children) == shelfPages {
			s.shelves.insert(count, bound, shelf{})
			count++
		}
		end := &s.shelves.children[count-1]
		end.insert(len(end.children), bound, bytes.Clone(page))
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
	length, n := uint64(page[at]), 1
	if length >= 0x80 {
		length, n = binary.Uvarint(page[at:])
	}
	next = at + n + int(length)
	return page[at+n : next], next
}

func appendRow(page, row []byte) []byte {
	return append(binary.AppendUvarint(page, uint64(len(row))), row...)
}

// between returns the shortest string that is after one row, and not after a later one.
func between(earlier, later []byte) []byte {
	same := 0
	for same < len(earlier) && earlier[same] == later[same] {
		same++
	}
	return later[:min(same+1, len(later))]
}

// seek returns the place of a row, or the place that it would take. The set must not be empty.
func (s *Set) seek(row []byte) (p place, found bool) {
	p.shelf = s.shelves.find(row)
	shelf := &s.shelves.children[p.shelf]
	p.page = shelf.find(row)
	page := shelf.children[p.page]
	for warm(page); p.at < len(page); {
		other, next := rowAt(page, p.at)
		if order := bytes.Compare(other, row); order >= 0 {
			return p, order == 0
		}
		p.at = next
	}
	return p, false
}

// warm reads a byte of each cache line. Those reads overlap, where those of a scan would each wait for the one before.
//
//go:noinline
func warm(page []byte) (sum byte) {
	for at := 0; at < len(page); at += 64 {
		sum += page[at]
	}
	return sum
}

// Add puts a copy of a row in the set.
func (s *Set) Add(row []byte) {
	framed := appendRow(make([]byte, 0, 128), row)
	if len(s.shelves.children) == 0 {
		var first shelf
		first.insert(0, nil, bytes.Clone(framed))
		s.shelves.insert(0, nil, first)
		return
	}
	p, found := s.seek(row)
	if found {
		return
	}
	shelf := &s.shelves.children[p.shelf]
	page := slices.Insert(shelf.children[p.page], p.at, framed...)
	shelf.children[p.page] = page
	if len(page) <= pageBytes {
		return
	}
	before, middle := rowAt(page, 0)
	after, next := rowAt(page, middle)
	for next <= len(page)/2 {
		before, middle = after, next
		after, next = rowAt(page, middle)
	}
	shelf.children[p.page] = bytes.Clone(page[:middle])
	shelf.insert(p.page+1, between(before, after), bytes.Clone(page[middle:]))
	if len(shelf.children) > shelfPages {
		second := shelf.split()
		s.shelves.insert(p.shelf+1, second.bound(0), second)
	}
}

// From yields in order the rows that begin with a prefix, and are not before start. They last until the set is changed.
func (s *Set) From(start, prefix []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if len(s.shelves.children) == 0 {
			return
		}
		for p, _ := s.seek(start); p.shelf < len(s.shelves.children); p = s.pageAfter(p) {
			for page := s.shelves.children[p.shelf].children[p.page]; p.at < len(page); {
				var row []byte
				row, p.at = rowAt(page, p.at)
				if !bytes.HasPrefix(row, prefix) || !yield(row) {
					return
				}
			}
		}
	}
}

func (s *Set) pageAfter(p place) place {
	if p.page+1 < len(s.shelves.children[p.shelf].children) {
		return place{shelf: p.shelf, page: p.page + 1}
	}
	return place{shelf: p.shelf + 1}
}

// Verdict is what Sift is to do with a row.
type Verdict int

// The verdicts. Stop keeps the row, and all after it.
const (
	Keep Verdict = iota
	Drop
	Stop
)

// Sift has the rows from start on judged, in order, and drops some. A row lasts only while it is judged.
func (s *Set) Sift(start []byte, judge func(row []byte) Verdict) {
	if len(s.shelves.children) == 0 {
		return
	}
	p, _ := s.seek(start)
	for stopped := false; !stopped && p.shelf < len(s.shelves.children); {
		shelf := &s.shelves.children[p.shelf]
		shelf.children[p.page], stopped = sift(shelf.children[p.page], p.at, judge)
		switch {
		case len(shelf.children[p.page]) > 0:
			p = s.pageAfter(p)
		case len(shelf.children) == 1:
			s.shelves.remove(p.shelf)
		default:
			shelf.remove(p.page)
			p = s.pageAfter(place{shelf: p.shelf, page: p.page - 1})
		}
	}
}

// sift returns what is left of a page.
func sift(page []byte, at int, judge func(row []byte) Verdict) (_ []byte, stopped bool) {
	kept := at
	for at < len(page) {
		row, next := rowAt(page, at)
		verdict := judge(row)
		if stopped = verdict == Stop; stopped {
			break
		} else if verdict == Keep && kept < at {
			kept += copy(page[kept:], page[at:next])
		} else if verdict == Keep {
			kept = next
		}
		at = next
	}
	if page = slices.Delete(page, kept, at); kept < at && len(page) < cap(page)/2 {
		page = bytes.Clone(page)
	}
	return page, stopped
}
