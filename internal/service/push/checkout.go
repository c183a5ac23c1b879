package push

import (
	"bytes"
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/budget"
)

// Sound objects can still make a commit that no one can check out: one with a path that is too long, or
// with billions of paths, from a few trees that each name the next twice. The checker visits every path
// that a commit adds, except below a tree that it has met already. Such a tree is a graft, and is what
// this file walks. So by induction over the commits, every path of every checkout has been seen once.
const (
	// maxTreeDepth is Git's own bound on nested directories, and holds for an import too.
	maxTreeDepth = 2048
	// maxPathBytes and maxFileNameBytes are what Linux can create.
	maxPathBytes     = 4095
	maxFileNameBytes = 255

	// One push may add freePaths to its checkouts, and pathsPerEntry more for each distinct entry.
	freePaths     = 1 << 20
	pathsPerEntry = 8
)

// place is where in a checkout an entry is.
type place struct{ depth, pathBytes int }

func (p place) below(name []byte) place {
	return place{p.depth + 1, p.pathBytes + min(p.depth, 1) + len(name)}
}

// shape is what a tree adds to a checkout: so many paths, the longest of which has pathBytes.
type shape struct {
	paths     int64
	pathBytes int
}

// checkouts counts what a push adds to the checkouts of its commits.
type checkouts struct {
	paths, entries int64
	shapes         map[object.ID]shape
}

// checkEntry refuses an entry that a new tree adds, if Git would refuse it or could not check it out.
func (ch *checker) checkEntry(ctx context.Context, tree object.ID, e object.TreeEntry, at place) error {
	ch.checkouts.entries++
	if err := ch.addPaths(ctx, shape{1, at.pathBytes}); err != nil {
		return err
	}
	var fault error
	switch {
	case len(e.Name) > maxFileNameBytes:
		fault = refuse(BadPack, "the name %.60q... is over %d bytes, so it cannot be checked out", e.Name, maxFileNameBytes)
	case e.Mode.IsSymlink():
		target, err := ch.contentUpTo(ctx, e.ID, maxPathBytes)
		if err != nil {
			return err
		}
		fits := len(target) != 0 && len(target) <= maxPathBytes
		if !fits || bytes.IndexByte(target, 0) == 0 {
			fault = refuse(BadPack, "the link %.100q has a target that is empty or too long to be checked out", e.Name)
		} else if e.IsGitattributes() { // A checkout reads the target as if it were the file.
			fault = malformed(object.TypeBlob, e.ID, object.CheckSpecialFile(e, target))
		}
	case e.Mode.Type() == object.TypeBlob && (e.IsGitmodules() || e.IsGitattributes()):
		blob, err := ch.hold(ctx, e.ID)
		defer budget.Release(ctx, len(blob))
		if err != nil {
			return err
		}
		fault = malformed(object.TypeBlob, e.ID, object.CheckSpecialFile(e, blob))
	}
	return ch.unlessStored(ctx, tree, fault)
}

// graft checks the paths that a tree which has been met before adds at some place.
func (ch *checker) graft(ctx context.Context, id object.ID, previous []object.ID, at place) error {
	if len(previous) == 0 {
		whole, err := ch.shapeOf(ctx, id, at.depth)
		if err != nil || whole.paths == 0 {
			return err
		}
		return ch.addPaths(ctx, shape{whole.paths, at.below(nil).pathBytes + whole.pathBytes})
	}
	return ch.compare(ctx, id, previous, nil, func(e object.TreeEntry, olds []object.TreeEntry) error {
		ch.checkouts.entries++
		err := ch.addPaths(ctx, shape{1, at.below(e.Name).pathBytes})
		isChecked := e.Mode.Type() == object.TypeTree && ch.strict
		if err != nil || !isChecked {
			return err
		}
		return ch.graft(ctx, e.ID, idsOf(olds), at.below(e.Name))
	})
}

// shapeOf reads each distinct tree below a tree once for the whole push.
func (ch *checker) shapeOf(ctx context.Context, id object.ID, depth int) (shape, error) {
	whole, known := ch.checkouts.shapes[id]
	if known {
		return whole, nil
	}
	if depth >= maxTreeDepth {
		return whole, errTooDeep(id)
	}
	err := ch.compare(ctx, id, nil, nil, func(e object.TreeEntry, _ []object.TreeEntry) (err error) {
		var inner shape
		if e.Mode.Type() == object.TypeTree {
			inner, err = ch.shapeOf(ctx, e.ID, depth+1)
		}
		ch.checkouts.entries++
		whole.paths = min(whole.paths+1+inner.paths, 1<<60)
		whole.pathBytes = max(whole.pathBytes, len(e.Name)+min(inner.pathBytes, 1)+inner.pathBytes)
		return err
	})
	if ch.checkouts.shapes == nil {
		ch.checkouts.shapes = map[object.ID]shape{}
	}
	ch.checkouts.shapes[id] = whole
	return whole, err
}

// addPaths counts some new paths, whose pathBytes are from the top of the checkout.
func (ch *checker) addPaths(ctx context.Context, added shape) error {
	c := &ch.checkouts
	var fault error
	switch {
	case added.pathBytes > maxPathBytes:
		fault = refuse(BadPack, "commit %s has a path of over %d bytes, so it cannot be checked out", ch.root, maxPathBytes)
	case c.paths+added.paths > freePaths+pathsPerEntry*c.entries:
		fault = refuse(BadPack, "commit %s repeats a few folders into over a million paths, so it cannot be checked out", ch.root)
	default:
		c.paths += added.paths
	}
	return ch.unlessStored(ctx, ch.root, fault)
}

func errTooDeep(id object.ID) error {
	return refuse(BadPack, "tree %s is nested over %d deep, so it cannot be checked out", id, maxTreeDepth)
}

// unlessStored returns the fault of an object, unless the repository has that object or the present root
// already. Clients resend what they cannot tell that we have, and old histories are full of faults.
func (ch *checker) unlessStored(ctx context.Context, id object.ID, fault error) error {
	if fault == nil || !ch.strict {
		return nil
	}
	_, found, err := ch.findRoot(ctx, ch.root)
	if found {
		ch.strict = false
	} else if err == nil {
		_, found, err = ch.findEntry(ctx, id)
	}
	if found || err != nil {
		return err
	}
	return fault
}
