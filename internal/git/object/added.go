package object

import (
	"bytes"
	"sync"
)

// Added calls visit for each entry of tree that no parent holds with the same name, mode and id.
// Olds are the parents' entries of that name and type, and are valid only during the call.
//
// If a tree is unsorted or repeats a name, Added may visit too much, but never too little.
func (f Format) Added(tree []byte, parents [][]byte, visit func(e TreeEntry, olds []TreeEntry) error) error {
	c := comparisons.Get().(*comparison)
	defer c.release()
	c.format, c.parents = f, append(c.parents, parents...)
	for {
		if tree = c.skipShared(tree); len(tree) == 0 {
			return nil
		}
		e, rest, err := f.NextEntry(tree)
		if err != nil {
			return err
		}
		tree = rest
		if c.seek(e) {
			continue
		}
		if err := visit(e, c.olds); err != nil {
			return err
		}
	}
}

// A comparison walks the parent trees in step with the new one.
type comparison struct {
	format  Format
	parents [][]byte // what is left of each
	olds    []TreeEntry
}

var comparisons = sync.Pool{New: func() any { return new(comparison) }}

func (c *comparison) release() {
	clear(c.parents)
	clear(c.olds[:cap(c.olds)])
	c.parents = c.parents[:0]
	comparisons.Put(c)
}

// skipShared passes over the entries with which tree and some parent both go on. It parses none of
// them, which matters because nearly all of a changed tree is unchanged.
func (c *comparison) skipShared(tree []byte) []byte {
	for i, parent := range c.parents {
		shared := tree[:commonPrefix(tree, parent)]
		skipped := 0
		for size := c.format.entrySize(shared); size > 0; size = c.format.entrySize(shared[skipped:]) {
			skipped += size
		}
		tree, c.parents[i] = tree[skipped:], parent[skipped:]
	}
	return tree
}

// seek moves every parent past e's name, collects the olds, and reports whether one equals e.
func (c *comparison) seek(e TreeEntry) (held bool) {
	c.olds = c.olds[:0]
	for i := range c.parents {
		for order := -1; order < 0 && len(c.parents[i]) > 0; {
			old, rest, err := c.format.NextEntry(c.parents[i])
			if err != nil {
				c.parents[i] = nil // a malformed parent explains nothing more
				break
			}
			if order = CompareEntries(old, e); order <= 0 {
				c.parents[i] = rest
			}
			if order == 0 && old.Mode.Type() == e.Mode.Type() {
				c.olds = append(c.olds, old)
				held = held || old.Mode == e.Mode && old.ID == e.ID
			}
		}
	}
	return held
}

func commonPrefix(a, b []byte) (n int) {
	const strideBytes = 128
	limit := min(len(a), len(b))
	for n+strideBytes <= limit && bytes.Equal(a[n:n+strideBytes], b[n:n+strideBytes]) {
		n += strideBytes
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}
