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

// topicFiles is how many names the files of topic branches have. They lie at the top of the tree.
const topicFiles = 6

// clientsMark ends the message of a merge that a client made, and not the merge queue.
const clientsMark = "\nMerged by a client.\n"

func (l *Load) uniqueName() string { return fmt.Sprintf("%s-%d", l.Name, l.changes.Add(1)) }

func topicFile() string { return fmt.Sprint("file", rand.N(topicFiles)) }

func signature() string {
	return fmt.Sprintf("Checker <checker@example.com> %d +0000", time.Now().Unix())
}

// commit makes a commit with a message that nothing else has. So every tip that is ever read tells
// which push made it.
func (l *Load) commit(tree object.ID, parents ...*commit) *commit {
	text := fmt.Appendf(nil, "tree %s\n", tree)
	for _, parent := range parents {
		text = fmt.Appendf(text, "parent %s\n", parent.id)
	}
	text = fmt.Appendf(text, "author %s\ncommitter %[1]s\n\n%s\n", signature(), l.uniqueName())
	if len(parents) > 1 {
		text = append(text, clientsMark...)
	}
	return l.graph.adopt(l.graph.put(&item{typ: object.TypeCommit, head: text}))
}

// annotate makes a tag object.
func (l *Load) annotate(target *commit) *commit {
	kind := "commit"
	if target.tag {
		kind = "tag"
	}
	text := fmt.Appendf(nil, "object %s\ntype %s\ntag %s\ntagger %s\n\nA tag.\n", target.id, kind, l.uniqueName(), signature())
	return l.graph.adopt(l.graph.put(&item{typ: object.TypeTag, head: text}))
}

// change makes a commit that writes one file, with content that nothing else has. Its parent may be nil.
func (l *Load) change(parent *commit, path string, fileBytes int) *commit {
	// Noise is drawn from few seeds, so that a file is often a small delta against the one before.
	blob := l.graph.put(&item{
		typ: object.TypeBlob, head: []byte(l.uniqueName()), noiseSeed: byte(rand.N(2)), noiseBytes: fileBytes,
	})
	if parent == nil {
		return l.commit(l.graph.write(object.ID{}, path, blob))
	}
	return l.commit(l.graph.write(parent.tree, path, blob), parent)
}

// work makes a few commits of a topic branch, which need nothing but what tip reaches.
func (l *Load) work(tip *commit) *commit {
	for more := true; more; more = chance(0.15) {
		switch draw := rand.Float64(); {
		case draw < 0.04:
			tip = l.rename(tip)
		case draw < 0.08: // a revert
			tip = l.commit(tip.back(1+rand.N(3)).tree, tip)
		case draw < 0.12:
			tip = l.mergeSides(tip)
		default:
			tip = l.edit(tip)
		}
	}
	return tip
}

func (l *Load) edit(tip *commit) *commit {
	size := smallFileBytes
	if chance(l.LargeShare) {
		size = largeFileBytes
	} else if chance(0.1) {
		size = usualFileBytes
	}
	return l.change(tip, topicFile(), size)
}

func (l *Load) rename(tip *commit) *commit {
	from := topicFile()
	blob := find(l.graph.item(tip.tree).entries(), from)
	if blob.IsZero() {
		return l.edit(tip)
	}
	return l.commit(l.graph.write(l.graph.write(tip.tree, from, object.ID{}), topicFile(), blob), tip)
}

// mergeSides makes side branches and merges them: one, several at once, one with no common history, or
// two that have each merged the other.
func (l *Load) mergeSides(tip *commit) *commit {
	side := func() *commit { return l.edit(tip.back(rand.N(4))) }
	switch rand.N(4) {
	case 0:
		return l.mergeInAnyOrder(tip, side(), side(), side())
	case 1:
		return l.mergeInAnyOrder(tip, l.edit(nil))
	case 2:
		left, right := l.edit(tip), side()
		return l.merge(l.merge(left, right), l.merge(right, left))
	}
	return l.mergeInAnyOrder(tip, side())
}

func (l *Load) mergeInAnyOrder(parents ...*commit) *commit {
	if chance(0.3) {
		rand.Shuffle(len(parents), func(i, j int) { parents[i], parents[j] = parents[j], parents[i] })
	}
	return l.merge(parents...)
}

// merge takes the first parent's tree, and the others' topic files.
func (l *Load) merge(parents ...*commit) *commit {
	tree := parents[0].tree
	for _, side := range parents[1:] {
		for _, e := range l.graph.item(side.tree).entries() {
			if e.Mode == object.ModeFile {
				tree = l.graph.write(tree, string(e.Name), e.ID)
			}
		}
	}
	return l.commit(tree, parents...)
}

// write returns the tree that has blob at path, or nothing if blob is zero, and is otherwise like tree.
func (g *graph) write(tree object.ID, path string, blob object.ID) object.ID {
	entries := g.item(tree).entries()
	name, below, nested := strings.Cut(path, "/")
	entry := object.TreeEntry{Mode: object.ModeFile, Name: []byte(name), ID: blob}
	if nested {
		entry.Mode, entry.ID = object.ModeTree, g.write(find(entries, name), below, blob)
	}
	entries = slices.DeleteFunc(entries, func(e object.TreeEntry) bool { return string(e.Name) == name })
	if !entry.ID.IsZero() {
		entries = append(entries, entry)
	}
	var data []byte
	for _, e := range slices.SortedFunc(slices.Values(entries), object.CompareEntries) {
		data = g.format.AppendEntry(data, e)
	}
	return g.put(&item{typ: object.TypeTree, head: data})
}

// pack returns a thin pack of what tips reach and haves do not. Like Git, it now and then sends again an
// old object that a commit brings back.
func (g *graph) pack(haves []*commit, tips ...*commit) []byte {
	var entries []byte
	sent, seen := map[object.ID]bool{}, map[*commit]bool{}
	add := func(c *commit) {
		for _, added := range c.adds {
			owned := g.owns(haves, added.id)
			if sent[added.id] || owned && chance(0.7) {
				continue
			}
			sent[added.id] = true
			it := g.item(added.id)
			content := it.content()
			var delta []byte
			if old := g.item(added.replaces); old != nil && old.noiseBytes == it.noiseBytes && !owned {
				delta = packfile.Diff(old.content(), content)
			}
			if delta != nil {
				entries = packfile.AppendDelta(entries, added.replaces, delta)
			} else {
				entries = packfile.AppendWhole(entries, it.typ, content)
			}
		}
	}
	for _, tip := range tips {
		tip.walk(seen, func(c *commit) bool { return anyReaches(haves, c) }, add)
	}
	var pack bytes.Buffer
	w := packfile.NewWriter(g.format, &pack, uint32(len(sent)))
	_, _ = w.Write(entries) // a bytes.Buffer never fails
	_ = w.Close()
	return pack.Bytes()
}

func chance(share float64) bool { return rand.Float64() < share }

func oneOf[T any](choices []T) T { return choices[rand.N(len(choices))] }
