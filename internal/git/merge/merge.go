// Package merge is Git's three-way merge: the "ort" strategy, with its default settings. It promises
// the tree that Git would make, or a conflict. Where Git's answer depends on its version, its
// configuration or the order of its hash tables, the answer here is a conflict too.
//
//	merge.go       merge path by path, and note the paths at which a rename would matter
//	rename.go      decide what those renames mean for the merge
//	pairing.go     find renames, by pairing deleted files with added ones
//	similarity.go  score such a pair
//	attributes.go  ask .gitattributes whether a file may be merged as text
//	text.go        merge one file's lines, with the diffs of histogram.go and myers.go
//	patch.go       tell whether two commits make the same change, as a rebase must
//	compare.go     list the files of "git diff", whose lines unified.go prints
//	memory.go      count what all of these keep
//
// The package does no I/O but through Objects, and reports all its work and memory there.
package merge

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// Objects is where a merge reads and writes. Any error ends the merge.
type Objects interface {
	// Size returns the length of a blob, without reading it.
	Size(ctx context.Context, id object.ID) (int64, error)
	// Read counts the length of its result as Keep does.
	Read(ctx context.Context, id object.ID) ([]byte, error)
	// Write makes an object. Previous is the version that it replaces, which may be zero.
	Write(ctx context.Context, t object.Type, data []byte, previous Version) (object.ID, error)
	// Work is told of all work other than reading and writing, as the bytes that could be hashed meanwhile.
	Work(ctx context.Context, bytes int) error
	// Keep is told of memory before it is taken. That counts until the merge ends, unless it is released.
	Keep(ctx context.Context, bytes int) error
	Release(ctx context.Context, bytes int)
}

// Version is an object and its content.
type Version struct {
	ID   object.ID
	Data []byte
}

// Conflict is a path that could not be merged.
type Conflict struct {
	Path string
	// Why is empty if the two sides simply changed the path in ways that do not agree.
	Why string
}

// The sides of a merge, as indexes.
const (
	sideBase = iota
	sideOurs
	sideTheirs
)

func opposite(side int) int { return sideOurs + sideTheirs - side }

// Trees returns ours with the changes from base to theirs, or else the conflicts. The zero id stands
// for an empty tree. The .gitattributes files are those of checkedOut, which as a rule is ours.
//
// The usual merge reads only the trees that both sides changed. It looks for renames only if a side
// removed something that the other touched, and then merges a second time with the renames in place.
func Trees(ctx context.Context, objects Objects, base, ours, theirs, checkedOut object.ID) (object.ID, []Conflict, error) {
	return (&treeMerge{objects: objects, roots: [3]object.ID{base, ours, theirs}}).run(ctx, checkedOut)
}

// TreesFavouringOurs is like Trees with Git's "-X ours": where the sides changed the same lines or the same file in ways
// that do not agree, it keeps ours. Only renames, and a file in the place of a folder, can still conflict.
func TreesFavouringOurs(ctx context.Context, objects Objects, base, ours, theirs, checkedOut object.ID) (object.ID, []Conflict, error) {
	return (&treeMerge{objects: objects, roots: [3]object.ID{base, ours, theirs}, favourOurs: true}).run(ctx, checkedOut)
}

func (m *treeMerge) run(ctx context.Context, checkedOut object.ID) (object.ID, []Conflict, error) {
	memory := &scratch{Objects: m.objects}
	defer memory.end(ctx)
	m.objects, m.format = memory, object.FormatOf(m.roots[:]...)
	m.attributes = NewAttributes(m.objects, checkedOut)
	tree, err := m.folder(ctx, "", m.roots)
	if err == nil && len(m.removals) > 0 {
		removals := m.removals
		m.conflicts, m.removals = nil, nil
		if err = m.followRenames(ctx, removals); err == nil {
			tree, err = m.folder(ctx, "", m.roots)
		}
	}
	switch {
	case err != nil:
		return object.ID{}, nil, err
	case len(m.conflicts) > 0:
		slices.SortStableFunc(m.conflicts, func(a, b Conflict) int { return strings.Compare(a.Path, b.Path) })
		return object.ID{}, slices.CompactFunc(m.conflicts, func(a, b Conflict) bool { return a.Path == b.Path }), nil
	case tree.IsZero():
		tree, err = m.objects.Write(ctx, object.TypeTree, []byte{}, Version{})
	}
	return tree, nil, err
}

type treeMerge struct {
	format     object.Format
	objects    Objects
	roots      [3]object.ID
	attributes *Attributes
	favourOurs bool

	conflicts []Conflict
	removals  []removal
	// renamed replaces what the sides have at the two ends of each rename. It also has a key, ending in
	// a slash, for each folder on the way there.
	renamed map[string]renamedFile
}

type renamedFile struct {
	sides [3]entry
	// byBoth is set if both sides made the same rename.
	byBoth bool
}

// A removal is a path of the base that a side lacks, and that the other side touched. If the first side
// renamed it, a merge path by path is wrong.
type removal struct {
	// path is a file that the other side changed or removed, or else a folder, ending in a slash, in which
	// the other side made a file.
	path  string
	sides [3]entry
}

func (m *treeMerge) conflict(path, why string) {
	m.conflicts = append(m.conflicts, Conflict{path, why})
}

// disagree notes a conflict within one file.
func (m *treeMerge) disagree(path, why string) {
	if !m.favourOurs {
		m.conflict(path, why)
	}
}

// trivial merges values of which at most one side changed, or both alike.
func trivial[T comparable](sides [3]T) (merged T, ok bool) {
	switch {
	case sides[sideBase] == sides[sideTheirs], sides[sideOurs] == sides[sideTheirs]:
		return sides[sideOurs], true
	case sides[sideBase] == sides[sideOurs]:
		return sides[sideTheirs], true
	}
	return sides[sideOurs], false
}

// folder returns the merged tree, or zero if it is empty. The path is empty or ends in a slash.
func (m *treeMerge) folder(ctx context.Context, path string, ids [3]object.ID) (object.ID, error) {
	// Two sides that changed a folder alike must still be compared: each may have moved its files elsewhere.
	if _, renamed := m.renamed[path]; !renamed && slices.Contains(ids[sideOurs:], ids[sideBase]) {
		id, _ := trivial(ids)
		return id, nil
	}
	v, err := readTrees(ctx, m.objects, path, ids)
	if err != nil {
		return object.ID{}, err
	}
	memory := scratch{Objects: m.objects}
	defer memory.end(ctx)
	mergedBytes := len(v.trees[sideOurs]) + max(0, len(v.trees[sideTheirs])-len(v.trees[sideBase]))
	if err := memory.Keep(ctx, mergedBytes); err != nil {
		return object.ID{}, err
	}
	merged := make([]byte, 0, mergedBytes)
	// A file and a folder of one name are merged apart, and conflict only if both remain.
	files := map[string]bool{}
	gainedFile := false
	err = align(v, &merged, func(name string, sides [3]entry) (err error) {
		if err := notePath(ctx, m.objects, path, name); err != nil {
			return err
		}
		var e entry
		if folder, isFolder := strings.CutSuffix(name, "/"); isFolder {
			e.mode = object.ModeTree
			e.id, err = m.folder(ctx, path+name, idsOf(sides))
			if name = folder; e.exists() && files[name] {
				m.conflict(path+name, "a file on one side and a folder on the other")
			}
		} else {
			e, err = m.file(ctx, path+name, sides)
			files[name] = e.exists()
			gainedFile = gainedFile || !sides[sideBase].exists()
		}
		if e.exists() {
			merged = m.format.AppendEntry(merged, object.TreeEntry{Mode: e.mode, Name: []byte(name), ID: e.id})
		}
		return err
	})
	isRemovedByOne := ids[sideOurs].IsZero() || ids[sideTheirs].IsZero()
	if gainedFile && !ids[sideBase].IsZero() && isRemovedByOne {
		m.removals = append(m.removals, removal{path, [3]entry{{id: ids[0]}, {id: ids[1]}, {id: ids[2]}}})
	}
	if err != nil || len(merged) == 0 {
		return object.ID{}, err
	}
	memory.end(ctx) // Write counts it anew.
	return m.objects.Write(ctx, object.TypeTree, merged, Version{ids[sideOurs], v.trees[sideOurs]})
}

// file merges a file's mode and content. After a conflict it returns one of the sides.
func (m *treeMerge) file(ctx context.Context, path string, sides [3]entry) (entry, error) {
	if renamed, ok := m.renamed[path]; ok {
		isOnBothSides := sides[sideOurs].exists() && sides[sideTheirs].exists()
		if isOnBothSides && !renamed.byBoth {
			m.conflict(path, whyTaken)
		}
		sides = renamed.sides
	}
	base, ours, theirs := sides[sideBase], sides[sideOurs], sides[sideTheirs]
	changedByBoth := base != ours && base != theirs
	keptByBoth := ours.exists() && theirs.exists()
	isRemoved := base.exists() && !keptByBoth
	if changedByBoth && isRemoved {
		m.removals = append(m.removals, removal{path, sides})
	}
	if e, ok := trivial(sides); ok {
		return e, nil
	}
	mode, ok := trivial([3]object.Mode{base.mode, ours.mode, theirs.mode})
	areFiles := ours.regular() && theirs.regular()
	if !ok || !areFiles { // Links and submodules are not merged.
		m.disagree(path, "")
		return ours, nil
	}
	id, ok := trivial(idsOf(sides))
	if ok {
		return entry{mode, id}, nil
	}
	if !base.regular() {
		sides[sideBase] = entry{}
	}
	id, err := m.text(ctx, path, idsOf(sides))
	return entry{mode, id}, err
}

// text merges three blobs that all differ. After a conflict it returns ours.
func (m *treeMerge) text(ctx context.Context, path string, ids [3]object.ID) (object.ID, error) {
	ours := ids[sideOurs]
	switch driver, err := m.attributes.get(ctx, path, attributeMerge); {
	case err != nil:
		return ours, err
	case driver == unset || driver == "binary":
		m.disagree(path, ".gitattributes forbids merging it")
		return ours, nil
	case !slices.Contains([]string{unspecified, set, "text", "union"}, driver):
		m.disagree(path, ".gitattributes names a merge driver, which only you can run")
		return ours, nil
	}
	memory := &scratch{Objects: m.objects}
	defer memory.end(ctx)
	var texts [3][]byte
	for side, id := range ids {
		text, ok, err := readBlob(ctx, memory, id)
		texts[side] = text
		if !ok {
			m.disagree(path, "too large to merge here")
			return ours, err
		}
	}
	if err := memory.Keep(ctx, comparisonBytes(texts[:]...)); err != nil {
		return ours, err
	}
	merged, steps, ok := mergeLines(texts[sideBase], texts[sideOurs], texts[sideTheirs], m.favourOurs)
	if err := m.objects.Work(ctx, steps); err != nil || !ok {
		why := ""
		if steps > maxSteps {
			why = "too large to merge here"
		}
		m.disagree(path, why)
		return ours, err
	}
	return m.objects.Write(ctx, object.TypeBlob, merged, Version{ours, texts[sideOurs]})
}

// readBlob is not ok if it fails, or if the blob is over MaxBytes. The zero id is an empty blob.
func readBlob(ctx context.Context, objects Objects, id object.ID) (data []byte, ok bool, err error) {
	if id.IsZero() {
		return nil, true, nil
	}
	if size, err := objects.Size(ctx, id); err != nil || size > MaxBytes {
		return nil, false, err
	}
	data, err = objects.Read(ctx, id)
	return data, err == nil, err
}
