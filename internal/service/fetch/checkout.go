package fetch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checkout"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// A tree that has nothing to be compared with is sent whole, with all that is below it. That is the first commit
// of a shallow clone, or a tree that a treeless clone asks for. The walk could do it, but would read every
// tree and hold every object. So it starts with those objects in a checkout, which the gateway's cache gives for
// the cost of what has changed, and it passes over whatever that has.

// Up to fewEncodedObjects are looked up and encoded one by one, from the node's cache of objects.
var fewEncodedObjects = limit.Of(256, 2)

// subtree is a tree, and a scope that holds all that it reaches.
type subtree struct {
	id    object.ID
	scope objectdb.Scope
}

// checkOutWants checks out the trees that are wanted by id.
func (s *session) checkOutWants(ctx context.Context, p *picker) error {
	var trees []subtree
	for _, w := range s.wants {
		if w.tree {
			scope, err := w.scope(ctx)
			if err != nil {
				return err
			}
			trees = append(trees, subtree{w.id, scope})
		}
	}
	return p.checkOut(ctx, s.gap.needed, trees...)
}

// checkOut gives the plan a checkout of some trees, which scope holds. It does nothing unless the plan is empty,
// so no object is sent twice (I6).
func (p *picker) checkOut(ctx context.Context, scope objectdb.Scope, trees ...subtree) error {
	if len(trees) == 0 || p.filter.trees || !p.isEmpty() {
		return nil
	}
	roots, err := p.sharedTrees(ctx, trees)
	if err != nil || len(roots) == 0 {
		return err
	}
	blobBytes := int64(checkout.AllBlobs)
	if p.filter.blobs {
		blobBytes = p.filter.blobBytes
	}
	shared := slices.DeleteFunc(slices.Clone(scope), func(span objectdb.Span) bool { return !span.Line.Shared() })
	c, err := p.encoder.cache.New(ctx, shared[0].Line.Repo().ID)
	if err == nil {
		err = c.Add(ctx, &packSource{encoder: p.encoder, usage: p.usage, scope: shared}, roots, blobBytes)
	}
	if errors.Is(err, checkout.ErrUnavailable) {
		slog.DebugContext(ctx, "a clone is walked in full", "error", err)
		return nil
	}
	p.checkout, p.checkoutScope = c, shared
	return err
}

// sharedTrees returns the topmost trees, at or below some, that only lasting history holds. The few above those
// are left to the walk, since a filter must not omit their blobs, and no other clone will want them.
func (p *picker) sharedTrees(ctx context.Context, stack []subtree) (roots []object.ID, _ error) {
	for seen := (set{}); len(stack) > 0; {
		next := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if !seen.add(next.id) {
			continue
		}
		fleeting, err := p.kept.mayLose(ctx, next.scope, next.id)
		if err == nil && fleeting {
			stack, err = appendSubtrees(ctx, stack, next)
		} else {
			roots = append(roots, next.id)
		}
		if err == nil {
			err = p.usage.spend(ctx)
		}
		if err != nil {
			return nil, err
		}
		if len(seen)+len(stack) > maxPicks {
			return nil, errLongWalk
		}
	}
	return roots, nil
}

func appendSubtrees(ctx context.Context, to []subtree, parent subtree) ([]subtree, error) {
	tree, err := parent.scope.Load(ctx, parent.id)
	if err != nil {
		return nil, err
	}
	defer budget.Release(ctx, len(tree))
	err = object.Added(tree, nil, func(e object.TreeEntry, _ []object.TreeEntry) error {
		if e.Mode.Type() == object.TypeTree {
			to = append(to, subtree{e.ID, parent.scope})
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

// packSource is a checkout.Source that reads lines.
type packSource struct {
	*encoder
	usage *usage
	scope objectdb.Scope
}

func (s *packSource) Long(ctx context.Context) error { return s.usage.beLong(ctx) }

func (s *packSource) Keep(ctx context.Context, bytes int) error { return s.usage.keep(ctx, bytes) }

func (s *packSource) Load(ctx context.Context, id object.ID) ([]byte, error) {
	return s.scope.Load(ctx, id)
}

func (s *packSource) Encode(ctx context.Context, ids []object.ID, keep func([]checkout.Object) error) error {
	if err := s.usage.work(ctx, len(ids)); err != nil {
		return err
	}
	if len(ids) > fewEncodedObjects {
		return s.encodeMany(ctx, ids, keep)
	}
	entries := make([]objectdb.Entry, len(ids))
	for i, id := range ids {
		var err error
		if entries[i], err = s.scope.Entry(ctx, id); err != nil {
			return err
		}
	}
	return encodeWhole(ctx, entries, keep)
}

// encodeMany goes through the indexes and then the packs in order, on a few goroutines. It keeps out of the
// caches that pushes need.
func (s *packSource) encodeMany(ctx context.Context, ids []object.ID, keep func([]checkout.Object) error) error {
	const bytesPerID = 256
	if err := budget.Hold(ctx, bytesPerID*len(ids)); err != nil {
		return err
	}
	defer budget.Release(ctx, bytesPerID*len(ids))
	found, err := s.scope.FindEntries(ctx, ids)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(ids, func(id object.ID) bool { return found[id].Line == nil }); i >= 0 {
		_, err := s.scope.Entry(ctx, ids[i]) // which says what is wrong
		return cmp.Or(err, errors.New("an index contradicts itself"))
	}
	entries := slices.SortedFunc(maps.Values(found), func(a, b objectdb.Entry) int {
		return cmp.Or(cmp.Compare(a.Line.Rank, b.Line.Rank), cmp.Compare(a.Position, b.Position), cmp.Compare(a.Offset, b.Offset))
	})
	encoding, ctx := panics.WithContext(ctx)
	encoding.SetLimit(max(runtime.GOMAXPROCS(0)/4, minPrefetchers))
	for part := range slices.Chunk(entries, fewEncodedObjects) {
		encoding.Go(func() error {
			if err := objectdb.Reopen(ctx, s.prefetchStore.NewReader(s.scope[0].Line.Repo()), part); err != nil {
				return err
			}
			return encodeWhole(ctx, part, keep)
		})
	}
	return encoding.Wait()
}

func encodeWhole(ctx context.Context, entries []objectdb.Entry, keep func([]checkout.Object) error) (err error) {
	var objects []checkout.Object
	var buffer []byte
	for _, e := range entries {
		start := len(buffer)
		if e.Size <= checkout.MaxObjectBytes {
			if buffer, err = e.AppendWhole(ctx, buffer); err == nil {
				err = budget.Work(ctx, len(buffer)-start)
			}
		}
		objects = append(objects, checkout.Object{ID: e.ID, Size: e.Size, Entry: buffer[min(start, len(buffer)):]})
		if err == nil && int64(len(buffer)) >= checkout.MaxObjectBytes {
			err = keep(objects)
			objects, buffer = objects[:0], buffer[:0]
		}
		if err != nil {
			return err
		}
	}
	return keep(objects)
}
