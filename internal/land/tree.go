package land

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
)

// treeMerge is a three-way merge of trees, as Git's without rename detection. It reads only the
// trees that both sides changed.
type treeMerge struct {
	*batch
	conflicts []string
}

// The sides of a merge.
const (
	sideBase = iota
	sideOurs
	sideTheirs
)

// file is what one side has at a name, if that is not a folder. The zero file is nothing.
type file struct {
	mode object.Mode
	id   object.ID
}

// name is what the three sides have at one name. A file and a folder are merged apart, and conflict
// only if both remain.
type name struct {
	files   [3]file
	folders [3]object.ID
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

func (m *treeMerge) root(ctx context.Context, baseTree, ourTree, theirTree object.ID) (object.ID, error) {
	id, err := m.folder(ctx, "", [3]object.ID{baseTree, ourTree, theirTree})
	if id.IsZero() && err == nil {
		return m.write(object.TypeTree, []byte{}, object.ID{}, nil)
	}
	return id, err
}

// folder returns the merged tree, or zero if it is empty.
func (m *treeMerge) folder(ctx context.Context, path string, sides [3]object.ID) (object.ID, error) {
	if id, ok := trivial(sides); ok {
		return id, nil
	}
	var trees [3][]byte
	names := map[string]*name{}
	for side, id := range sides {
		var err error
		if trees[side], err = m.read(ctx, id); err == nil {
			err = collect(names, side, trees[side])
		}
		if err != nil {
			return object.ID{}, err
		}
	}

	entries := make([]object.TreeEntry, 0, len(names))
	for _, key := range slices.Sorted(maps.Keys(names)) {
		e, err := m.name(ctx, path, key, names[key])
		if err != nil {
			return object.ID{}, err
		}
		if !e.ID.IsZero() {
			entries = append(entries, e)
		}
	}
	if len(entries) == 0 {
		return object.ID{}, nil
	}
	slices.SortFunc(entries, object.CompareEntries)
	tree := make([]byte, 0, len(trees[sideOurs]))
	for _, e := range entries {
		tree = object.AppendEntry(tree, e)
	}
	return m.write(object.TypeTree, tree, sides[sideOurs], trees[sideOurs])
}

func collect(names map[string]*name, side int, tree []byte) error {
	for len(tree) > 0 {
		e, rest, err := object.NextEntry(tree)
		if err != nil {
			return err
		}
		n := names[string(e.Name)]
		if tree = rest; n == nil {
			n = &name{}
			names[string(e.Name)] = n
		}
		if e.Mode.Type() == object.TypeTree {
			n.folders[side] = e.ID
		} else {
			n.files[side] = file{e.Mode, e.ID}
		}
	}
	return nil
}

// name returns the merged entry at one name of a folder, whose ID is zero if there is none.
func (m *treeMerge) name(ctx context.Context, path, key string, n *name) (object.TreeEntry, error) {
	folder, ok := trivial(n.folders)
	if !ok {
		var err error
		if folder, err = m.folder(ctx, path+key+"/", n.folders); err != nil {
			return object.TreeEntry{}, err
		}
	}
	f, clean, err := m.file(ctx, n.files)
	if !clean || !f.id.IsZero() && !folder.IsZero() {
		m.conflicts = append(m.conflicts, printable(path+key))
	}
	if !folder.IsZero() {
		f = file{object.ModeTree, folder}
	}
	return object.TreeEntry{Mode: f.mode, Name: []byte(key), ID: f.id}, err
}

// printable quotes a path that could upset a terminal or a line of the protocol.
func printable(path string) string {
	if quoted := strconv.Quote(path); len(quoted) != len(path)+2 {
		return quoted
	}
	return path
}

// file merges a file's mode and its content, and reports whether it could.
func (m *treeMerge) file(ctx context.Context, sides [3]file) (file, bool, error) {
	f, ok := trivial(sides)
	if ok {
		return f, true, nil
	}
	var modes [3]object.Mode
	var ids [3]object.ID
	for side, f := range sides {
		regular := f.mode.Type() == object.TypeBlob && !f.mode.IsSymlink()
		if !regular && side != sideBase {
			return sides[sideOurs], false, nil // deleted on one side, or a link or a submodule
		}
		if regular {
			modes[side], ids[side] = f.mode, f.id
		}
	}
	if f.mode, ok = trivial(modes); !ok {
		return f, false, nil
	}
	if f.id, ok = trivial(ids); ok {
		return f, true, nil
	}

	var texts [3][]byte
	for side, id := range ids {
		var err error
		if texts[side], err = m.readBlob(ctx, id); errors.Is(err, errTooLarge) {
			return f, false, nil
		} else if err != nil {
			return f, false, err
		}
	}
	text, ok := merge.Text(texts[sideBase], texts[sideOurs], texts[sideTheirs])
	if !ok {
		return f, false, nil
	}
	id, err := m.write(object.TypeBlob, text, ids[sideOurs], texts[sideOurs])
	return file{f.mode, id}, true, err
}
