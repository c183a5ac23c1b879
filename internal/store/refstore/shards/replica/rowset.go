package replica

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"coppice.dev/coppice/internal/store/refstore"
)

// rowPageBytes is the size past which a page of a rowSet is split.
const rowPageBytes = 4 << 10

// rowSet is an ordered set of byte strings: a B-tree of two levels. Its pages hold rows end to end, each after its
// length, so the garbage collector has one pointer to follow for each page, and none for each of millions of rows.
type rowSet struct {
	// pages are in order, and none is empty.
	pages [][]byte
}

// rowAt returns the row at an offset of a page, and the offset of the next.
func rowAt(page []byte, at int) (row []byte, next int) {
	length, n := binary.Uvarint(page[at:])
	next = at + n + int(length)
	return page[at+n : next], next
}

// seek returns the place of a row, or the place that it would take. The set must not be empty.
func (s *rowSet) seek(row []byte) (page, at int, found bool) {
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

func (s *rowSet) add(row []byte) {
	framed := append(binary.AppendUvarint(nil, uint64(len(row))), row...)
	if len(s.pages) == 0 {
		s.pages = [][]byte{framed}
		return
	}
	i, at, found := s.seek(row)
	if found {
		return
	}
	page := slices.Insert(s.pages[i], at, framed...)
	s.pages[i] = page
	if len(page) <= rowPageBytes {
		return
	}
	_, middle := rowAt(page, 0)
	for next := middle; next <= len(page)/2; _, next = rowAt(page, next) {
		middle = next
	}
	s.pages = slices.Replace(s.pages, i, i+1, bytes.Clone(page[:middle]), bytes.Clone(page[middle:]))
}

func (s *rowSet) remove(row []byte) {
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

// from yields in order the rows that begin with a prefix, and are not before start. They last until the set is changed.
func (s *rowSet) from(start, prefix []byte) iter.Seq[[]byte] {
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

// distinct yields once each the first so many bytes of the rows that begin with a prefix. It seeks from one to the next.
func (s *rowSet) distinct(prefix []byte, length int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for start, more := prefix, true; more; {
			more = false
			for row := range s.from(start, prefix) {
				start, more = []byte(refstore.Below(string(row[:length])).End), yield(row[:length])
				break
			}
		}
	}
}
