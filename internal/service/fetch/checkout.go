package fetch

import (
	"context"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/snapshot"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// A tree that has nothing to be compared with is sent whole, with all that is below it. That is the first commit
// of a shallow clone, or a tree that a treeless clone asks for. The walk could do it, but would follow every object's chain
// of deltas. So the plan starts with as much as trunk's snapshot has, and the walk passes over that.

// lookupsPerBatch is how many objects are looked for in the snapshot at once.
var lookupsPerBatch = limit.Of(4096, 3)

// part is a tree or blob to check out, and a scope that holds all that it reaches.
type part struct {
	id     object.ID
	isTree bool
	// A blob that is wanted is sent whatever the filter says.
	wanted bool
	scope  objectdb.Scope
}

// checkOutWants checks out the trees and blobs that are wanted by id.
func (s *session) checkOutWants(ctx context.Context, p *picker) error {
	var parts []part
	for _, w := range s.wants {
		if w.content {
			scope, err := w.scope(ctx)
			if err != nil {
				return err
			}
			parts = append(parts, part{id: w.id, isTree: w.tree, wanted: !w.tree, scope: scope})
		}
	}
	return p.checkOut(ctx, s.gap.needed, parts...)
}

// checkOut plans what the snapshot has of some parts, which scope holds. It does nothing unless the plan is empty, so
// no object is sent twice (I6).
func (p *picker) checkOut(ctx context.Context, scope objectdb.Scope, parts ...part) error {
	if len(parts) == 0 || p.filter.trees || !p.isEmpty() {
		return nil
	}
	reader := scope.Snapshot(ctx)
	if reader == nil {
		return nil
	}
	if slices.ContainsFunc(parts, func(next part) bool { return next.isTree }) {
		if err := p.usage.beLong(ctx); err != nil {
			return err
		}
	}
	checkout, err := reader.NewCheckout(ctx)
	if err != nil {
		return err
	}
	if err := p.mark(ctx, checkout, scope, parts); err != nil {
		return err
	}
	p.checkout = checkout
	return checkout.Visit(ctx, func(layer *pack.Reader, run pack.Run) error {
		p.copyRun(layer, run)
		p.skipNumbers(run.End - run.Offset)
		return p.spillIfLarge(ctx, p.usage, p.encoder.scratchDir)
	}, func(leftOut pack.Entry) error {
		if err := p.addLeftOut(ctx, scope, leftOut); err != nil {
			return err
		}
		return p.spillIfLarge(ctx, p.usage, p.encoder.scratchDir)
	})
}

// addLeftOut plans a large file, which the snapshot leaves on its line. It is looked up only as it is sent, unless the
// answer may be a recipe. One that is stored whole is then only named, and must not count against the cache's room.
func (p *picker) addLeftOut(ctx context.Context, scope objectdb.Scope, leftOut pack.Entry) error {
	e := encoding{scope: scope, id: leftOut.ID}
	if p.mayBeRecipe {
		stored, err := scope.Entry(ctx, leftOut.ID)
		if err != nil {
			return err
		}
		if e.isCopied(stored) {
			p.copyEntry(stored, object.ID{})
			return nil
		}
	}
	p.encode(e, leftOut.Size)
	return nil
}

// mark adds some parts to a checkout. It opens only the trees that it cannot add whole, which are left to the walk.
func (p *picker) mark(ctx context.Context, checkout *snapshot.Checkout, scope objectdb.Scope, queue []part) error {
	for opened := (set{}); len(queue) > 0; {
		batch := queue[:min(len(queue), lookupsPerBatch)]
		queue = queue[len(batch):]
		ids := make([]object.ID, len(batch))
		for i, next := range batch {
			ids[i] = next.id
		}
		items, err := checkout.FindAll(ctx, ids)
		if err != nil {
			return err
		}
		warm(ctx, scope, slices.DeleteFunc(ids, func(id object.ID) bool { return items[id].Pack != nil }))
		for _, next := range batch {
			item, added := items[next.id]
			if added {
				added, err = p.markItem(ctx, checkout, next, item)
			}
			mustOpen := err == nil && !added && next.isTree
			if mustOpen && opened.add(next.id) {
				queue, err = p.appendChildren(ctx, queue, next)
			}
			if err != nil {
				return err
			}
			if len(opened)+len(queue) > maxPicks {
				return errLongWalk
			}
		}
	}
	return nil
}

// warm reads ahead what the walk will need of the objects that the snapshot lacks, if those are many, as in an old commit.
func warm(ctx context.Context, scope objectdb.Scope, ids []object.ID) {
	const maxTreeBytes = 16 << 10 // so that all of them together need no memory permit
	if len(ids) <= fewPieces || !slices.ContainsFunc(scope, isFar) {
		return
	}
	entries, _ := scope.FindEntries(ctx, ids) // The walk meets a failure again.
	objectdb.Warm(ctx, maps.Values(entries), func(e objectdb.Entry) (err error) {
		if e.Type == object.TypeTree && e.Size <= maxTreeBytes {
			_, err = e.Glance(ctx)
		} else {
			_, err = e.Header(ctx)
		}
		return err
	})
}

// markItem reports false for what does not last, since a filter must not omit its blobs.
func (p *picker) markItem(ctx context.Context, checkout *snapshot.Checkout, next part, item snapshot.Item) (bool, error) {
	if !p.filter.blobs || next.wanted {
		return true, checkout.Add(ctx, item, snapshot.AllBlobs)
	}
	if fleeting, err := p.kept.mayLose(ctx, next.scope, next.id); fleeting || err != nil {
		return false, err
	}
	return true, checkout.Add(ctx, item, p.filter.blobBytes)
}

func (p *picker) appendChildren(ctx context.Context, to []part, parent part) ([]part, error) {
	if len(to) >= largePlanItems {
		if err := p.usage.beLarge(ctx); err != nil {
			return nil, err
		}
	}
	tree, err := parent.scope.Load(ctx, parent.id)
	if err != nil {
		return nil, err
	}
	defer budget.Release(ctx, len(tree))
	err = parent.id.Format().Added(tree, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
		if t := e.Mode.Type(); t != object.TypeCommit && !p.filter.excludes(t, 0) {
			to = append(to, part{id: e.ID, isTree: t == object.TypeTree, scope: parent.scope})
		}
		return nil
	})
	return to, err
}

// mayLose reports whether some part of the scope that does not last holds an object.
func (k *lasting) mayLose(ctx context.Context, scope objectdb.Scope, id object.ID) (bool, error) {
	for _, span := range scope {
		span.After = max(span.After, k.upTo(span.Line))
		if span.After < span.Last {
			if _, found, err := (objectdb.Scope{span}).FindEntry(ctx, id); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}
