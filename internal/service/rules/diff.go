package rules

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

const (
	// maxDepth is Git's own limit on the nesting of trees.
	maxDepth = 2048
	// changeBytes is about the memory of a change, less its path and its earlier versions.
	changeBytes = 256
)

// ErrMalformed is for an object that cannot be judged, since Git could not read it either.
var ErrMalformed = errors.New("the push has a commit, a tag or a tree that is malformed, or folders that are nested too deeply")

// A change is a path at which a tree differs from each of some earlier ones, as in Git's combined diff.
type change struct {
	path string
	// mode and id are zero if the path is gone.
	mode object.Mode
	id   object.ID
	// before has the blob or the tree that each earlier tree had there, or zero.
	before []object.ID
}

func (c *change) isBlob() bool { return c.mode != 0 && c.mode.Type() == object.TypeBlob }

// differ collects the changed files of a tree. It reads only the trees that differ.
type differ struct {
	objects   Objects
	changes   []change
	heldBytes int
}

// diff shows use the files in which a tree differs from all of some others. A zero id is the empty tree.
func diff(ctx context.Context, objects Objects, tree object.ID, before []object.ID, use func([]change) error) error {
	if len(before) == 0 {
		before = []object.ID{{}}
	}
	d := differ{objects: objects}
	defer func() { budget.Release(ctx, d.heldBytes) }()
	if err := d.tree(ctx, "", tree, before, 0); err != nil {
		return err
	}
	return use(d.changes)
}

func (d *differ) tree(ctx context.Context, prefix string, id object.ID, before []object.ID, depth int) error {
	if slices.Contains(before, id) {
		return nil
	}
	if depth > maxDepth {
		return ErrMalformed
	}
	changes, err := d.entries(ctx, prefix, id, before)
	for _, c := range changes {
		if err != nil {
			break
		}
		if c.path[len(c.path)-1] == '/' {
			err = d.tree(ctx, c.path, c.id, c.before, depth+1)
		} else {
			d.changes = append(d.changes, c)
		}
	}
	return err
}

// entries compares one tree with its earlier versions. A folder's path ends with a slash, so that a file may take its place.
func (d *differ) entries(ctx context.Context, prefix string, id object.ID, before []object.ID) (changes []change, _ error) {
	tree, err := d.load(ctx, id)
	if err != nil {
		return nil, err
	}
	defer budget.Release(ctx, len(tree))
	for i, earlier := range before {
		pairs, err := d.pairs(ctx, prefix, object.FormatOf(id, earlier), tree, earlier)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			changes = pairs
			continue
		}
		had := make(map[string]object.ID, len(pairs))
		for _, pair := range pairs {
			had[pair.path] = pair.before[0]
		}
		still := changes[:0]
		for _, c := range changes {
			if old, differs := had[c.path]; differs {
				c.before = append(c.before, old)
				still = append(still, c)
			}
		}
		changes = still
	}
	return changes, nil
}

// pairs compares a tree with one other.
func (d *differ) pairs(ctx context.Context, prefix string, f object.Format, tree []byte, earlier object.ID) (changes []change, failure error) {
	old, err := d.load(ctx, earlier)
	if err != nil {
		return nil, err
	}
	defer budget.Release(ctx, len(old))
	add := func(named object.TreeEntry, mode object.Mode, id, was object.ID) error {
		path := prefix + string(named.Name)
		if named.Mode.Type() == object.TypeTree {
			path += "/"
		} else if path[len(path)-1] == '/' {
			return ErrMalformed
		}
		if named.Mode.Type() == object.TypeCommit {
			was = object.ID{} // A submodule's id may be anything, even that of a blob which is yet to be sent.
		}
		if failure = d.charge(ctx, changeBytes+len(path)); failure == nil {
			changes = append(changes, change{path, mode, id, []object.ID{was}})
		}
		return failure
	}
	err = f.Added(tree, [][]byte{old}, func(e object.TreeEntry, olds []object.TreeEntry) error {
		if len(olds) == 0 {
			return add(e, e.Mode, e.ID, object.ID{})
		}
		return add(e, e.Mode, e.ID, olds[0].ID)
	})
	if err == nil {
		err = f.Added(old, [][]byte{tree}, func(e object.TreeEntry, news []object.TreeEntry) error {
			if len(news) > 0 {
				return nil
			}
			return add(e, 0, object.ID{}, e.ID)
		})
	}
	if err != nil && failure == nil {
		failure = ErrMalformed
	}
	return changes, failure
}

func (d *differ) load(ctx context.Context, id object.ID) ([]byte, error) {
	if id.IsZero() {
		return nil, nil
	}
	return d.objects.Hold(ctx, id)
}

func (d *differ) charge(ctx context.Context, bytes int) error {
	err := budget.Work(ctx, bytes)
	if err == nil {
		err = budget.Hold(ctx, bytes)
	}
	if err == nil {
		d.heldBytes += bytes
	}
	return err
}
