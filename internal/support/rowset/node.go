package rowset

import (
	"bytes"
	"slices"
)

// node is an inner node of a B+ tree. Each child but the first has the rows from its bound up to the next. The bounds lie end
// to end, so that a search touches little memory, and none of the children's.
type node[T any] struct {
	children []T
	bounds   []byte
	// ends has the offset at which each bound ends.
	ends []int32
}

func (n *node[T]) start(child int) int32 {
	if child == 0 {
		return 0
	}
	return n.ends[child-1]
}

func (n *node[T]) bound(child int) []byte { return n.bounds[n.start(child):n.ends[child]] }

// find returns the child to which a row belongs.
func (n *node[T]) find(row []byte) int {
	first, last := 0, len(n.children)-1
	for first < last {
		if middle := (first + last + 1) / 2; bytes.Compare(n.bound(middle), row) <= 0 {
			first = middle
		} else {
			last = middle - 1
		}
	}
	return first
}

func (n *node[T]) insert(at int, bound []byte, child T) {
	start := n.start(at)
	n.children, n.bounds, n.ends = slices.Insert(n.children, at, child), slices.Insert(n.bounds, int(start), bound...), slices.Insert(n.ends, at, start)
	n.shift(at, int32(len(bound)))
}

func (n *node[T]) remove(at int) {
	start, end := n.start(at), n.ends[at]
	n.children, n.bounds, n.ends = slices.Delete(n.children, at, at+1), slices.Delete(n.bounds, int(start), int(end)), slices.Delete(n.ends, at, at+1)
	n.shift(at, start-end)
}

func (n *node[T]) shift(from int, by int32) {
	for i := range n.ends[from:] {
		n.ends[from+i] += by
	}
}

// split takes away the second half.
func (n *node[T]) split() (second node[T]) {
	half := len(n.children) / 2
	start := n.start(half)
	second = node[T]{slices.Clone(n.children[half:]), slices.Clone(n.bounds[start:]), slices.Clone(n.ends[half:])}
	second.shift(0, -start)
	*n = node[T]{slices.Clone(n.children[:half]), slices.Clone(n.bounds[:start]), slices.Clone(n.ends[:half])}
	return second
}
