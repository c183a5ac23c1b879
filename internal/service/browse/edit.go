package browse

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	maxPathBytes = 4096
	// maxRepeatCommits is how far a branch may have moved on, for a repeated draft to be known as one.
	maxRepeatCommits = 10_000
)

// An Edit changes one path.
type Edit struct {
	Path string
	// Delete removes a file, or a folder with all that is in it.
	Delete bool
	// Content is nil to keep the file's content, or for a submodule, which has a Commit.
	Content []byte
	Commit  object.ID
	// Mode, if zero, makes a regular file, which is executable if it was so before.
	Mode object.Mode
}

// A Draft is a commit to be made.
type Draft struct {
	Format object.Format
	// Parent is zero for the first commit of a history.
	Parent objectdb.Root
	// Author reads "Name <address> seconds zone", and is the committer too.
	Author, Message string
	Edits           []Edit
}

// Made is a commit that is not yet stored.
type Made struct {
	object.Commit
	ID object.ID
	// Pack is what Git would send to push it. Only the push checks it.
	Pack []byte

	parent objectdb.Root
}

// Make reads only the folders that the edits are in.
func (d Draft) Make(ctx context.Context) (made Made, err error) {
	e := editor{format: d.Format, entries: map[object.ID][]byte{}, stored: map[object.ID]bool{}}
	for _, edit := range d.Edits {
		if err := checkPath(edit.Path); err != nil {
			return made, err
		}
	}
	if !d.Parent.ID.IsZero() {
		made.parent = d.Parent
		if e.Tree, err = TreeOf(ctx, d.Parent); err != nil {
			return made, err
		}
	}
	if made.Tree, err = e.folder(ctx, "", e.ID, d.Edits); err != nil {
		return made, err
	}
	made.Message = []byte(strings.TrimSuffix(d.Message, "\n") + "\n")
	text := made.textBy(d.Author)
	if made.ID, err = e.add(ctx, object.TypeCommit, text, object.ID{}, nil); err != nil {
		return made, err
	}
	made.Pack = e.pack()
	made.Commit, err = object.ParseCommit(text)
	return made, err
}

func (m Made) textBy(author string) []byte {
	text := fmt.Appendf(nil, "tree %s\n", m.Tree)
	if !m.parent.ID.IsZero() {
		text = fmt.Appendf(text, "parent %s\n", m.parent.ID)
	}
	return fmt.Appendf(text, "author %s\ncommitter %[1]s\n\n%s", author, m.Message)
}

func checkPath(path string) error {
	isOdd := func(name string) bool {
		return slices.Contains([]string{"", ".", ".."}, name) || strings.Contains(name, "\x00")
	}
	if len(path) > maxPathBytes || slices.ContainsFunc(strings.Split(path, "/"), isOdd) {
		return refuse("%.200q is not a path: write one such as docs/a.md, of at most %d bytes", path, maxPathBytes)
	}
	return nil
}

type editor struct {
	Tree
	format object.Format
	// entries has each new object as a pack holds it. Stored has the old ones that have been met, which must not be sent:
	// two folders that change places would be deltas of each other.
	entries map[object.ID][]byte
	stored  map[object.ID]bool
}

// folder returns a tree after the edits below it, or zero for an empty one below the top. Its path is empty or ends in a slash.
func (e *editor) folder(ctx context.Context, path string, id object.ID, edits []Edit) (object.ID, error) {
	byName := map[string][]Edit{}
	for _, edit := range edits {
		name, _, _ := strings.Cut(edit.Path[len(path):], "/")
		byName[name] = append(byName[name], edit)
	}
	old, err := e.Tree.entries(ctx, File{Mode: object.ModeTree, ID: id}, new(budget.Room))
	if err == nil {
		err = budget.Keep(ctx, len(old)+fileBytes*len(edits))
	}
	if err != nil {
		return id, err
	}
	e.stored[id] = true
	untouched, touched, err := takeEntries(e.format, old, byName)
	if err != nil {
		return id, err
	}
	var added []object.TreeEntry
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		f, err := e.file(ctx, File{Path: path + name, Mode: touched[name].Mode, ID: touched[name].ID}, byName[name])
		if err != nil {
			return id, err
		} else if !f.ID.IsZero() {
			added = append(added, object.TreeEntry{Mode: f.Mode, Name: []byte(name), ID: f.ID})
		}
	}
	tree := insertEntries(e.format, untouched, added)
	if len(tree) == 0 && path != "" {
		return object.ID{}, nil
	}
	return e.add(ctx, object.TypeTree, tree, id, old)
}

// takeEntries returns a tree without some names, and what it had under those.
func takeEntries(f object.Format, tree []byte, names map[string][]Edit) (rest []byte, taken map[string]File, _ error) {
	rest, taken = make([]byte, 0, len(tree)), map[string]File{}
	for len(tree) > 0 {
		entry, after, err := f.NextEntry(tree)
		if err != nil {
			return nil, nil, err
		}
		if names[string(entry.Name)] != nil {
			taken[string(entry.Name)] = fileIn(File{}, entry)
		} else { // A push refuses the padded modes of old trees.
			rest = append(rest, bytes.TrimLeft(tree[:len(tree)-len(after)], "0")...)
		}
		tree = after
	}
	return rest, taken, nil
}

func insertEntries(f object.Format, tree []byte, entries []object.TreeEntry) []byte {
	slices.SortFunc(entries, object.CompareEntries)
	merged := make([]byte, 0, len(tree)+64*len(entries))
	for _, entry := range entries {
		for {
			next, after, err := f.NextEntry(tree)
			if err != nil || object.CompareEntries(next, entry) > 0 {
				break
			}
			merged, tree = append(merged, tree[:len(tree)-len(after)]...), after
		}
		merged = f.AppendEntry(merged, entry)
	}
	return append(merged, tree...)
}

// file applies the edits at and below a path. Whatever their order, a deletion comes first, then those below, and then a
// write. So a file can take the place of a folder, or a folder that of a file.
func (e *editor) file(ctx context.Context, f File, edits []Edit) (_ File, err error) {
	var own *Edit
	var below []Edit
	for _, edit := range edits {
		if edit.Path != f.Path {
			below = append(below, edit)
		} else if own == nil {
			own = &edit
		} else {
			return f, refuse("%.200q is given twice", f.Path)
		}
	}
	if own != nil && own.Delete {
		if f.ID.IsZero() {
			return f, refuse("%.200q cannot be deleted, as the parent has no such path", f.Path)
		}
		f, own = File{Path: f.Path}, nil
	}
	if len(below) > 0 {
		if !f.ID.IsZero() && f.Mode != object.ModeTree {
			return f, refuse("%.200q is a file; delete it too, to put a folder there", f.Path)
		}
		f.Mode = object.ModeTree
		f.ID, err = e.folder(ctx, f.Path+"/", f.ID, below)
	}
	if own == nil || err != nil {
		return f, err
	}
	return e.write(ctx, f, *own)
}

func (e *editor) write(ctx context.Context, old File, edit Edit) (f File, err error) {
	f = File{Mode: edit.Mode, ID: old.ID}
	switch {
	case !old.ID.IsZero() && old.Mode == object.ModeTree:
		err = refuse("%.200q is a folder; delete all that is in it too, to put a file there", old.Path)
	case !edit.Commit.IsZero():
		f = File{Mode: object.ModeSubmodule, ID: edit.Commit}
	case edit.Content != nil:
		f.ID, err = e.add(ctx, object.TypeBlob, edit.Content, object.ID{}, nil)
	case old.ID.IsZero() || old.Mode == object.ModeSubmodule:
		err = refuse("%.200q needs content, as the parent has no such file", old.Path)
	}
	if f.Mode == 0 && old.Mode == object.ModeExecutable {
		f.Mode = old.Mode
	} else if f.Mode == 0 {
		f.Mode = object.ModeFile
	}
	return f, err
}

// add makes an object, as a delta if a base is given.
func (e *editor) add(ctx context.Context, t object.Type, data []byte, baseID object.ID, base []byte) (object.ID, error) {
	id, err := e.format.Hash(t, data)
	if err != nil {
		return id, refuse("%v", err)
	}
	var delta []byte
	if len(base) > 0 && len(data) > 0 {
		delta = packfile.Diff(base, data)
	}
	if delta != nil {
		e.entries[id] = packfile.AppendDelta(nil, baseID, delta)
	} else {
		e.entries[id] = packfile.AppendWhole(nil, t, data)
	}
	return id, cmp.Or(budget.Work(ctx, budget.StepBytes+len(data)), budget.Keep(ctx, 2*len(e.entries[id])))
}

func (e *editor) pack() []byte {
	maps.DeleteFunc(e.entries, func(id object.ID, _ []byte) bool { return e.stored[id] })
	var pack bytes.Buffer
	w := packfile.NewWriter(e.format, &pack, uint32(len(e.entries)))
	for _, id := range slices.SortedFunc(maps.Keys(e.entries), object.ID.Compare) {
		_, _ = w.Write(e.entries[id]) // A buffer does not fail.
	}
	_ = w.Close()
	return pack.Bytes()
}

// Repeats returns the id that this commit had at another date, if a stored commit is that one or the merge queue's copy
// of it. Otherwise it returns zero.
func (m Made) Repeats(ctx context.Context, stored objectdb.Root) (object.ID, error) {
	if stored.Tree != m.Tree && len(stored.Landed) == 0 {
		return object.ID{}, nil
	}
	text, unread := Text(ctx, stored)
	earlier, malformed := object.ParseCommit(text)
	if err := cmp.Or(unread, malformed); err != nil {
		return object.ID{}, err
	}
	for _, author := range m.authorsFor(earlier) {
		if err := budget.Work(ctx, len(m.Message)); err != nil {
			return object.ID{}, err
		}
		id, err := m.ID.Format().Hash(object.TypeCommit, m.textBy(author))
		if id == stored.ID || slices.Contains(stored.Landed, id) || err != nil {
			return id, err
		}
	}
	return object.ID{}, nil
}

// authorsFor returns the author lines that this commit may have had, if a stored one came of it.
func (m Made) authorsFor(stored object.Commit) (authors []string) {
	a, b := object.ParseSignature(stored.Author), object.ParseSignature(m.Author)
	if a.Time = b.Time; a == b {
		authors = append(authors, string(stored.Author))
	}
	if mayBeSquash := bytes.HasSuffix(bytes.TrimSpace(stored.Message), bytes.TrimSpace(m.Message)); mayBeSquash {
		person, _, _ := strings.Cut(string(m.Author), ">")
		authors = append(authors, string(m.Author), fmt.Sprintf("%s> %d +0000", person, SquashedDate(m.parent).Unix()))
	}
	return authors
}

// SquashedDate is the default date of a commit that is to be squashed with its parent. The squash keeps only the commit's id,
// so a repeat must be able to work the date out.
func SquashedDate(parent objectdb.Root) time.Time { return Date(max(parent.Time, 0)) }

// FindEarlier returns what Repeats finds among the recent commits of a history, or fails with ErrNotFound.
func (m Made) FindEarlier(ctx context.Context, tip objectdb.Root) (object.ID, error) {
	var id object.ID
	walked := 0
	for _, err := range newestFirst(ctx, tip, func(commit objectdb.Root, parents []objectdb.Root) (_ bool, _ []objectdb.Root, err error) {
		walked++
		tooOld := walked > maxRepeatCommits
		if !tooOld && !m.parent.ID.IsZero() {
			tooOld, err = m.parent.Reaches(ctx, commit)
		}
		if tooOld || err != nil {
			return false, nil, err
		}
		id, err = m.Repeats(ctx, commit)
		return !id.IsZero(), parents, err
	}) {
		return id, err
	}
	return object.ID{}, ErrNotFound
}
