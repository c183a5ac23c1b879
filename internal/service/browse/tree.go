package browse

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	// fileBytes is the work of meeting a file, and the memory of listing one, besides its path.
	fileBytes = 256
	// Up to fewFiles are looked up one by one.
	fewFiles = 8
)

// A File is a name in a tree, of any kind. Its mode is one of those that Git writes today.
type File = merge.File

// A Tree is a top folder, and a scope that holds all that is in it. The zero Tree is empty.
type Tree struct {
	ID    object.ID
	Scope objectdb.Scope
}

// TreeOf returns the tree of a commit.
func TreeOf(ctx context.Context, commit objectdb.Root) (Tree, error) {
	scope, err := commit.Closure(ctx)
	return Tree{commit.Tree, scope}, err
}

// Top is the tree as a folder with an empty path.
func (t Tree) Top() File { return File{Mode: object.ModeTree, ID: t.ID} }

// Lookup returns what is at a path. It follows no symbolic link.
func (t Tree) Lookup(ctx context.Context, path string) (found File, err error) {
	found = t.Top()
	for _, name := range splitPath(path) {
		if found, err = t.child(ctx, found, name); err != nil {
			return File{}, err
		} else if found.ID.IsZero() {
			return File{}, ErrNotFound
		}
	}
	return found, nil
}

func splitPath(path string) []string {
	return strings.FieldsFunc(path, func(c rune) bool { return c == '/' })
}

// child returns the zero File if folder is none, or lacks the name.
func (t Tree) child(ctx context.Context, folder File, name string) (File, error) {
	if !hasEntries(folder) {
		return File{}, nil
	}
	data, err := t.Scope.Load(ctx, folder.ID)
	defer budget.Release(ctx, len(data))
	for len(data) > 0 && err == nil {
		var e object.TreeEntry
		e, data, err = folder.ID.Format().NextEntry(data)
		if string(e.Name) == name {
			return fileIn(folder, e), nil
		}
	}
	return File{}, err
}

func hasEntries(f File) bool { return f.Mode == object.ModeTree && !f.ID.IsZero() }

// entries returns the content of a folder's tree, which it takes from memory, and nothing for any other file.
func (t Tree) entries(ctx context.Context, folder File, memory *budget.Room) ([]byte, error) {
	if !hasEntries(folder) {
		return nil, nil
	}
	tree, err := t.Scope.ObjectWithin(ctx, folder.ID, memory.Take)
	return tree.Data, err
}

func fileIn(folder File, e object.TreeEntry) File {
	return File{Path: strings.TrimPrefix(folder.Path+"/"+string(e.Name), "/"), Mode: e.Mode.Canonical(), ID: e.ID}
}

// walk visits what is below a folder, in Git's order. As with fs.WalkDir, visit may return fs.SkipDir.
func (t Tree) walk(ctx context.Context, top File, visit func(File) error) error {
	var above budget.Room
	var descend func(folder File) error
	descend = func(folder File) error {
		levelBytes := int64(len(folder.Path) + budget.StepBytes)
		if err := above.Take(ctx, levelBytes); err != nil {
			return err
		}
		data, err := t.entries(ctx, folder, &above)
		defer above.Give(levelBytes + int64(len(data)))
		for len(data) > 0 && err == nil {
			var e object.TreeEntry
			if e, data, err = folder.ID.Format().NextEntry(data); err != nil {
				return err
			}
			f := fileIn(folder, e)
			if err = budget.Work(ctx, fileBytes+len(f.Path)); err == nil {
				err = visit(f)
			}
			if errors.Is(err, fs.SkipDir) {
				err = nil
			} else if err == nil && f.Mode == object.ModeTree {
				err = descend(f)
			}
		}
		return err
	}
	return descend(top)
}

// Listed is a file, and its size if it is a blob.
type Listed struct {
	File
	Size int64
}

// List returns part of what a folder holds, and whether more follows.
func (t Tree) List(ctx context.Context, folder File, recursive bool, skip, most int) (files []Listed, more bool, _ error) {
	var blobs []object.ID
	err := t.walk(ctx, folder, func(f File) (err error) {
		if skip--; skip < 0 {
			if len(files) == most {
				return fs.SkipAll
			}
			files, err = append(files, Listed{File: f}), budget.Keep(ctx, fileBytes+len(f.Path))
			if f.Mode.Type() == object.TypeBlob {
				blobs = append(blobs, f.ID)
			}
		}
		if err == nil && !recursive {
			return fs.SkipDir
		}
		return err
	})
	more = errors.Is(err, fs.SkipAll)
	if err != nil && !more {
		return nil, false, err
	}
	entries, err := t.findBlobs(ctx, blobs)
	for i := 0; i < len(files) && err == nil; i++ {
		if files[i].Mode.Type() == object.TypeBlob {
			var b Blob
			b, err = t.blobAmong(ctx, entries, files[i].ID)
			files[i].Size = b.Size
		}
	}
	return files, more, err
}

func (t Tree) findBlobs(ctx context.Context, ids []object.ID) (map[object.ID]objectdb.Entry, error) {
	if len(ids) <= fewFiles {
		return nil, nil
	}
	return t.Scope.FindEntries(ctx, ids)
}

// readmeEndings are in rising order of preference. Any other comes before them.
var readmeEndings = []string{"", "txt", "adoc", "rst", "markdown", "md"}

// Readme returns the file of a folder that is called README, in any letter case and with any ending.
func (t Tree) Readme(ctx context.Context, path string) (best File, _ error) {
	folder, err := t.Lookup(ctx, path)
	if err != nil {
		return best, err
	}
	bestRank := math.MinInt
	err = t.walk(ctx, folder, func(f File) error {
		stem, ending, _ := strings.Cut(strings.ToLower(strings.TrimPrefix(f.Path, folder.Path+"/")), ".")
		isReadme := stem == "readme" && f.Mode.Type() == object.TypeBlob
		if rank := slices.Index(readmeEndings, ending); isReadme && rank > bestRank {
			best, bestRank = f, rank
		}
		return fs.SkipDir
	})
	if err == nil && best.ID.IsZero() {
		err = ErrNotFound
	}
	return best, err
}
