package browse

import (
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	// A diff looks for renames among maxComparedPaths, and has the first maxDiffFiles of what it finds.
	maxComparedPaths, maxDiffFiles = 30_000, 3000
	// maxDiffBytes bounds the text of a whole diff.
	maxDiffBytes = 16 << 20
)

// ErrDiffTooLarge says that the text of a diff would be incomplete.
var ErrDiffTooLarge = errors.New("the diff has over 3,000 files or 16 MiB, or a file too large to compare; " +
	"ask for it as JSON, or use a clone")

// A Diff is the files that differ between two trees.
type Diff struct {
	// Files are the first that differ, and Rest the others that were found.
	Files, Rest []merge.Difference
	// FoundAll says that no file differs besides those.
	FoundAll   bool
	objects    objects
	attributes *merge.Attributes
}

// Compare is "git diff -M".
func Compare(ctx context.Context, from, to Tree) (*Diff, error) {
	d := &Diff{objects: objects{slices.Concat(to.Scope, from.Scope), new(budget.Room)}, attributes: to.attributes()}
	files, whole, err := merge.Compare(ctx, d.objects, d.attributes, from.ID, to.ID, maxComparedPaths)
	shown := min(len(files), maxDiffFiles)
	d.Files, d.Rest, d.FoundAll = files[:shown], files[shown:], whole
	return d, err
}

// IsWhole reports whether Files has every file that differs.
func (d *Diff) IsWhole() bool { return d.FoundAll && len(d.Rest) == 0 }

// Lines compares the two sides of one of the files.
func (d *Diff) Lines(ctx context.Context, file merge.Difference) (merge.Unified, error) {
	return merge.Unify(ctx, d.objects, d.attributes, file)
}

// Text returns the diff as "git apply" reads it.
func (d *Diff) Text(ctx context.Context) (string, error) {
	if !d.IsWhole() {
		return "", ErrDiffTooLarge
	}
	var text strings.Builder
	var memory budget.Room
	for _, file := range d.Files {
		parts := []merge.Difference{file}
		if absent := (File{Path: file.New.Path}); file.ChangesType() {
			parts = []merge.Difference{{Old: file.Old, New: absent}, {Old: absent, New: file.New}}
		}
		for _, part := range parts {
			lines, err := d.Lines(ctx, part)
			if lines.TooLarge && err == nil {
				lines.Binary, err = d.isBinary(ctx, part)
			}
			if err != nil {
				return "", err
			}
			text.WriteString(lines.Text(part))
			isLeftOut := lines.TooLarge && !lines.Binary
			if isLeftOut || text.Len() > maxDiffBytes {
				return "", ErrDiffTooLarge
			}
		}
		if err := memory.Fit(ctx, int64(text.Cap())); err != nil {
			return "", err
		}
	}
	return text.String(), nil
}

// isBinary reads only the start of each side.
func (d *Diff) isBinary(ctx context.Context, file merge.Difference) (bool, error) {
	for _, side := range []File{file.Old, file.New} {
		if side.Mode.Type() != object.TypeBlob {
			continue
		}
		blob, err := Tree{Scope: d.objects.Scope}.Blob(ctx, side.ID)
		if err != nil {
			return false, err
		}
		if _, binary, err := blob.sniff(ctx, d.objects.memory); binary || err != nil {
			return binary, err
		}
	}
	return false, nil
}
