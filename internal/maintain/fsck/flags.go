package fsck

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
)

// comparison checks the two flags that a push leaves in the index, pack.Root.Complete and
// pack.Entry.OnPrevious. A shallow fetch trusts them and reads no tree, so a wrong one leaves a client
// short of an object. It compares a commit's tree with its parents' in the order that the push did.
type comparison struct {
	walker
	pack *pack.Reader
	// met holds the numbers of the position's entries that the comparison has come to.
	met map[uint32]bool
	// onPrevious counts those of them that rightly have that flag.
	onPrevious int
}

// verifyFlags takes the number of the position's entries, and of those that have OnPrevious set.
func (w walker) verifyFlags(ctx context.Context, p *pack.Reader, entries, onPrevious int) error {
	if !w.root.Complete && onPrevious == 0 {
		return nil
	}
	if w.root.Type != object.TypeCommit {
		return errors.New("the index has flags that only a commit may have")
	}
	parents, err := w.root.ParentRoots(ctx)
	if err != nil {
		return err
	}
	var previous []object.ID
	for _, parent := range parents {
		previous = append(previous, parent.Tree)
	}
	c := comparison{walker: w, pack: p, met: map[uint32]bool{}}
	switch err := c.visit(ctx, w.root.Tree, previous); {
	case err != nil:
		return err
	case c.onPrevious != onPrevious:
		return fmt.Errorf("the index wrongly says that a delta of %s rests on its previous version", w.root.ID)
	case w.root.Complete && 1+len(c.met) != entries:
		return fmt.Errorf("the index wrongly says that %s is complete: its position holds other objects", w.root.ID)
	}
	return nil
}

// visit takes an object of the commit's tree, and what the parents have at its path.
func (c *comparison) visit(ctx context.Context, id object.ID, previous []object.ID) error {
	if slices.Contains(previous, id) {
		return nil
	}
	e, found, err := c.pack.FindEntry(ctx, id)
	if err != nil {
		return err
	}
	if !found || e.Position != c.root.Position {
		if c.root.Complete {
			return fmt.Errorf("the index wrongly says that %s is complete: its position lacks %s", c.root.ID, id)
		}
		return nil
	}
	if c.met[e.Number] {
		return nil
	}
	c.met[e.Number] = true
	entry := objectdb.Entry{Entry: e, Line: c.root.Line, Pack: c.pack}
	base, err := entry.Base(ctx)
	if e.OnPrevious && slices.Contains(previous, base) {
		c.onPrevious++
	}
	if err != nil || e.Type != object.TypeTree {
		return err
	}
	return c.visitAdded(ctx, id, previous)
}

func (c *comparison) visitAdded(ctx context.Context, tree object.ID, previous []object.ID) error {
	var versions [][]byte
	for _, id := range append([]object.ID{tree}, previous...) {
		o, err := c.scope.Object(ctx, id)
		if err != nil {
			return err
		}
		versions = append(versions, o.Data)
	}
	return tree.Format().Added(versions[0], versions[1:], func(e object.TreeEntry, olds []object.TreeEntry) error {
		if e.Mode.Type() == object.TypeCommit {
			return nil // a submodule
		}
		ids := make([]object.ID, len(olds))
		for i, old := range olds {
			ids[i] = old.ID
		}
		return c.visit(ctx, e.ID, ids)
	})
}
