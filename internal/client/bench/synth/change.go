package synth

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"

	"coppice.dev/coppice/internal/git/object"
)

// The sizes of packs are log-normal: one in a hundred is above 128 KiB.
const (
	medianPackBytes = 20 << 10
	packSigma       = 0.8
	overheadBytes   = 700 // the commit, and the deltas of its trees and its edit
)

const (
	maxNewFiles = 3  // in one commit
	fileNames   = 16 // on one branch, so that a long one does not widen its folder without end
)

// Work is a checkout in which one folder is being changed. It holds only the trees on the way there.
// A Work is never modified, so copies may be kept.
type Work struct {
	head object.ID
	seed uint64
	path []folder // from the root down

	edited           object.TreeEntry
	original, latest []byte // the edited file's text, on trunk and at head
}

type folder struct {
	name []byte
	id   object.ID
	tree []byte
}

// Head is the commit that is checked out.
func (w Work) Head() object.ID { return w.head }

// Folder is the path of the folder that is being changed. It is "." for the root.
func (w Work) Folder() string {
	folder := "."
	for _, f := range w.path {
		folder = path.Join(folder, string(f.name))
	}
	return folder
}

// Checkout starts work on a commit of any repository, in a folder that the seed chooses.
func Checkout(find Finder, commit object.ID, seed uint64) (Work, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	parsed, err := object.ParseCommit(find(commit).Data)
	if err != nil {
		return Work{}, err
	}
	w := Work{head: commit, seed: seed}
	for next := (object.TreeEntry{ID: parsed.Tree}); !next.ID.IsZero(); {
		tree := find(next.ID).Data
		w.path = append(w.path, folder{next.Name, next.ID, tree})
		next, w.edited = choose(random, tree, object.ModeTree), choose(random, tree, object.ModeFile)
	}
	if w.path[0].tree == nil {
		return Work{}, errors.New("the commit has no files")
	}
	w.original = find(w.edited.ID).Data
	w.latest = w.original
	return w, nil
}

// choose returns a random entry of the given mode, or a zero one if there is none.
func choose(random *rand.Rand, tree []byte, mode object.Mode) (chosen object.TreeEntry) {
	for seen := 0; len(tree) > 0; {
		var e object.TreeEntry
		if e, tree, _ = object.SHA1.NextEntry(tree); e.Mode == mode && !e.IsGitmodules() {
			seen++
			if random.IntN(seen) == 0 {
				chosen = e
			}
		}
	}
	return chosen
}

// Change is all that a commit is made from.
type Change struct {
	Seed uint64
	Unix int64
	// AddOnly leaves existing files alone, so that the change conflicts with no other.
	AddOnly bool
}

// Message is the commit's message, which no other has.
func (c Change) Message() string { return fmt.Sprintf("Make change %016x\n", c.Seed) }

// Commit adds a few files, edits one, and appends to the pack what stock Git would send: the commit,
// then thin deltas of its trees, then its files.
func (c *Corpus) Commit(w Work, change Change, pack *Pack) Work {
	random := rand.New(rand.NewPCG(change.Seed, 0))
	size := int(medianPackBytes*math.Exp(packSigma*random.NormFloat64())) - overheadBytes
	var items []item
	var entries []object.TreeEntry
	files, first := 1+random.IntN(maxNewFiles), random.IntN(fileNames)
	for i := range files {
		items = append(items, blob(c.file(random, size/files)))
		name := fmt.Appendf(nil, "%s_%010x_%d.go", word(w.seed), w.seed>>24, (first+i)%fileNames)
		entries = append(entries, object.TreeEntry{Mode: object.ModeFile, Name: name, ID: items[i].id})
	}
	if !change.AddOnly && w.original != nil {
		at := bytes.LastIndexByte(w.original[:random.IntN(len(w.original)+1)], '\n') + 1
		line := fmt.Appendf(nil, "// %016x\n", change.Seed)
		text := slices.Concat(w.original[:at], line, c.pick(random, 1).text, w.original[at:])
		edit := revision(object.TypeBlob, text, w.edited.ID, w.latest)
		w.edited.ID, w.latest = edit.id, text
		items, entries = append(items, edit), append(entries, w.edited)
	}
	w.path = slices.Clone(w.path)
	for i := len(w.path) - 1; i >= 0; i-- {
		f := &w.path[i]
		tree := revision(object.TypeTree, withEntries(f.tree, entries), f.id, f.tree)
		f.id, f.tree = tree.id, tree.data
		items = append(items, tree)
		entries = append(entries[:0], object.TreeEntry{Mode: object.ModeTree, Name: f.name, ID: f.id})
	}
	items = append(items, commit(w.path[0].id, w.head, change))
	for _, it := range slices.Backward(items) {
		pack.add(it)
	}
	w.head = items[len(items)-1].id
	return w
}

// EmptyCommit appends to the pack a commit that changes no file, and returns its id.
func EmptyCommit(w Work, change Change, pack *Pack) object.ID {
	it := commit(w.path[0].id, w.head, change)
	pack.add(it)
	return it.id
}

// Tag adds an annotated tag of a commit to a pack.
func Tag(name string, target object.ID, change Change, pack *Pack) object.ID {
	it := whole(object.TypeTag, fmt.Appendf(nil,
		"object %s\ntype commit\ntag %s\ntagger Agent <agent@example.com> %d +0000\n\nA release\n", target, name, change.Unix))
	pack.add(it)
	return it.id
}

func commit(tree, parent object.ID, change Change, merged ...object.ID) item {
	text := fmt.Appendf(nil, "tree %s\n", tree)
	if !parent.IsZero() {
		text = fmt.Appendf(text, "parent %s\n", parent)
	}
	for _, other := range merged {
		text = fmt.Appendf(text, "parent %s\n", other)
	}
	return whole(object.TypeCommit, fmt.Appendf(text,
		"author Agent <agent@example.com> %d +0000\ncommitter Agent <agent@example.com> %[1]d +0000\n\n%s",
		change.Unix, change.Message()))
}

// withEntries returns a copy of a tree with some entries added or replaced.
func withEntries(tree []byte, entries []object.TreeEntry) []byte {
	slices.SortFunc(entries, object.CompareEntries)
	out := make([]byte, 0, len(tree)+64*len(entries))
	for _, e := range entries {
		for len(tree) > 0 {
			old, rest, _ := object.SHA1.NextEntry(tree)
			order := object.CompareEntries(old, e)
			if order > 0 {
				break
			}
			if order < 0 {
				out = append(out, tree[:len(tree)-len(rest)]...)
			}
			tree = rest
		}
		out = object.SHA1.AppendEntry(out, e)
	}
	return append(out, tree...)
}
