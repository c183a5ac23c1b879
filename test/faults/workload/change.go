package workload

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

// Sizes of a file. A large one takes the server's path for streamed packs, and makes a line that
// others borrow and do not copy.
const (
	smallFileBytes = 600
	usualFileBytes = 20 << 10
	largeFileBytes = 2 << 20
)

// change makes a commit on parent that writes one file, with a message and content that nothing else
// has. So every tip that is ever read tells which push made it.
func (l *Load) change(parent *commit, path string, fileBytes int) *commit {
	name := fmt.Sprintf("%s-%d\n", l.Name, l.changes.Add(1))
	// Noise is drawn from few seeds, so that a file is often a small delta against the one before.
	blob := &item{typ: object.TypeBlob, head: []byte(name), noiseSeed: byte(rand.N(2)), noiseBytes: fileBytes}
	var root object.ID
	var parentLine string
	if parent != nil {
		root, parentLine = parent.tree, fmt.Sprintf("parent %s\n", parent.id)
	}
	tree := l.graph.write(root, path, l.graph.put(blob))
	text := fmt.Appendf(nil, "tree %s\n%sauthor %s %d +0000\ncommitter %[3]s %[4]d +0000\n\n%s",
		tree, parentLine, "Checker <checker@example.com>", time.Now().Unix(), name)
	return l.graph.adopt(l.graph.put(&item{typ: object.TypeCommit, head: text}))
}

// work makes a few commits of a topic branch.
func (l *Load) work(tip *commit) *commit {
	for more := true; more; more = chance(0.15) {
		size := smallFileBytes
		if chance(l.LargeShare) {
			size = largeFileBytes
		} else if chance(0.1) {
			size = usualFileBytes
		}
		tip = l.change(tip, fmt.Sprintf("file%d", rand.N(4)), size)
	}
	return tip
}

// write returns the tree that has blob at path, and is otherwise like tree.
func (g *graph) write(tree object.ID, path string, blob object.ID) object.ID {
	entries := g.item(tree).entries()
	name, below, nested := strings.Cut(path, "/")
	entry := object.TreeEntry{Mode: object.ModeFile, Name: []byte(name), ID: blob}
	if nested {
		entry.Mode, entry.ID = object.ModeTree, g.write(find(entries, name), below, blob)
	}
	entries = slices.DeleteFunc(entries, func(e object.TreeEntry) bool { return string(e.Name) == name })
	var data []byte
	for _, e := range slices.SortedFunc(slices.Values(append(entries, entry)), object.CompareEntries) {
		data = object.AppendEntry(data, e)
	}
	return g.put(&item{typ: object.TypeTree, head: data})
}

// pack returns a thin pack of the commits after base, up to tip.
func (g *graph) pack(base, tip *commit) []byte {
	var entries []byte
	var count uint32
	for c := tip; c != base; c = c.parent {
		for _, added := range c.adds {
			it := g.item(added.id)
			content := it.content()
			var delta []byte
			if old := g.item(added.replaces); old != nil && old.noiseBytes == it.noiseBytes {
				delta = packfile.Diff(old.content(), content)
			}
			if count++; delta != nil {
				entries = packfile.AppendDelta(entries, added.replaces, delta)
			} else {
				entries = packfile.AppendWhole(entries, it.typ, content)
			}
		}
	}
	var pack bytes.Buffer
	w := packfile.NewWriter(&pack, count)
	_, _ = w.Write(entries) // a bytes.Buffer never fails
	_ = w.Close()
	return pack.Bytes()
}

func chance(share float64) bool { return rand.Float64() < share }

func oneOf[T any](choices []T) T { return choices[rand.N(len(choices))] }
