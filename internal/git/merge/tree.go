package merge

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"strings"

	"coppice.dev/coppice/internal/git/object"
)

// pathBytes is the work and the memory of handling one path at which trees differ, besides the length of the path.
const pathBytes = 256

// entry is what one tree has at a name. The zero entry is nothing.
type entry struct {
	mode object.Mode
	id   object.ID
}

func (e entry) exists() bool { return !e.id.IsZero() }

func (e entry) regular() bool { return e.mode == object.ModeFile || e.mode == object.ModeExecutable }

func idsOf(sides [3]entry) [3]object.ID { return [3]object.ID{sides[0].id, sides[1].id, sides[2].id} }

// folderVersions is three trees of one folder, or what is left of them.
type folderVersions struct {
	format object.Format
	trees  [3][]byte
}

// readTrees reads the versions of the folder at a path. The zero id is an empty tree.
func readTrees(ctx context.Context, objects Objects, path string, ids [3]object.ID) (_ folderVersions, err error) {
	var trees [3][]byte
	// Each level is charged for its whole path, so no budget reaches a depth that would overflow the stack.
	err = objects.Work(ctx, len(path))
	for side, id := range ids {
		if err == nil && side > 0 && id == ids[side-1] {
			trees[side] = trees[side-1]
		} else if err == nil && !id.IsZero() {
			trees[side], err = objects.Read(ctx, id)
		}
	}
	return folderVersions{object.FormatOf(ids[:]...), trees}, err
}

// align walks three trees in step, and calls differ, in Git's order, for each name at which they are not
// byte for byte alike. The name of a folder ends in a slash. The other entries are appended to shared,
// unless that is nil. They are nearly all of a wide folder, and cost no allocation.
func align(v folderVersions, shared *[]byte, differ func(name string, sides [3]entry) error) error {
	f, trees := v.format, v.trees
	for {
		taken := takeAlike(f, commonPrefix(trees), shared)
		trees = [3][]byte{trees[0][taken:], trees[1][taken:], trees[2][taken:]}
		if len(trees[0])+len(trees[1])+len(trees[2]) == 0 {
			return nil
		}
		name, sides, err := takeFirst(f, &trees)
		if err == nil {
			err = differ(name, sides)
		}
		if err != nil {
			return err
		}
	}
}

// commonPrefix compares all three at once. Two at a time, it would pass over what two share again for each
// entry in which the third differs.
func commonPrefix(trees [3][]byte) []byte {
	a, b, c := trees[0], trees[1], trees[2]
	n, limit := 0, min(len(a), len(b), len(c))
	for _, stride := range [...]int{1024, 32, 1} {
		for n+stride <= limit && bytes.Equal(a[n:n+stride], b[n:n+stride]) && bytes.Equal(a[n:n+stride], c[n:n+stride]) {
			n += stride
		}
	}
	return a[:n]
}

// takeAlike appends the whole entries with which some bytes begin to shared, unless that is nil, and returns
// their length. Their modes are made canonical.
func takeAlike(f object.Format, alike []byte, shared *[]byte) (taken int) {
	for {
		usual := usualEntries(f, alike[taken:])
		if shared != nil {
			*shared = append(*shared, alike[taken:taken+usual]...)
		}
		taken += usual
		e, rest, err := f.NextEntry(alike[taken:])
		if err != nil {
			return taken
		}
		if shared != nil {
			*shared = f.AppendEntry(*shared, object.TreeEntry{Mode: e.Mode.Canonical(), Name: e.Name, ID: e.ID})
		}
		taken = len(alike) - len(rest)
	}
}

// usualEntries returns the length of the plain files and folders with which a tree begins. It parses none.
func usualEntries(f object.Format, tree []byte) (length int) {
	const file, folder = "100644 ", "40000 "
	for {
		rest := tree[length:]
		var nameAt int
		switch {
		case len(rest) <= len(file):
			return length
		case string(rest[:len(file)]) == file:
			nameAt = len(file)
		case string(rest[:len(folder)]) == folder:
			nameAt = len(folder)
		default:
			return length
		}
		nameBytes := bytes.IndexByte(rest[nameAt:], 0)
		size := nameAt + nameBytes + 1 + f.Size()
		if nameBytes <= 0 || size > len(rest) {
			return length
		}
		length += size
	}
}

// takeFirst takes the first name of any of the trees from each that has it.
func takeFirst(f object.Format, trees *[3][]byte) (first string, sides [3]entry, err error) {
	var names [3]string
	var rests [3][]byte
	for side, tree := range trees {
		if len(tree) == 0 {
			continue
		}
		var e object.TreeEntry
		if e, rests[side], err = f.NextEntry(tree); err != nil {
			return "", sides, err
		}
		names[side], sides[side] = string(e.Name), entry{e.Mode.Canonical(), e.ID}
		if sides[side].mode == object.ModeTree {
			names[side] += "/"
		}
		if first == "" || names[side] < first {
			first = names[side]
		}
	}
	for side, name := range names {
		if name == first {
			trees[side] = rests[side]
		} else {
			sides[side] = entry{}
		}
	}
	return first, sides, nil
}

// A change is a file that differs between two trees.
type change struct {
	path     string
	old, new entry
}

var errStopped = errors.New("the caller wants no more")

// changes yields the files that differ between two trees, in Git's order. An error comes last.
func changes(ctx context.Context, objects Objects, from, to object.ID) iter.Seq2[change, error] {
	return func(yield func(change, error) bool) {
		var walk func(path string, from, to object.ID) error
		walk = func(path string, from, to object.ID) error {
			if from == to {
				return nil
			}
			trees, err := readTrees(ctx, objects, path, [3]object.ID{from, to, to})
			if err != nil {
				return err
			}
			return align(trees, nil, func(name string, sides [3]entry) error {
				switch err := notePath(ctx, objects, path, name); {
				case err != nil || sides[0] == sides[1]:
					return err
				case strings.HasSuffix(name, "/"):
					return walk(path+name, sides[0].id, sides[1].id)
				case !yield(change{path + name, sides[0], sides[1]}, nil):
					return errStopped
				}
				return nil
			})
		}
		if err := walk("", from, to); err != nil && !errors.Is(err, errStopped) {
			yield(change{}, err)
		}
	}
}

// folders yields the folders above a path, outermost first: for "a/b/c", they are "", "a/" and "a/b/".
func folders(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := range len(path) {
			startsName := end == 0 || path[end-1] == '/'
			if startsName && !yield(path[:end]) {
				return
			}
		}
	}
}

func baseName(path string) string { return path[strings.LastIndexByte(path, '/')+1:] }
