package fetch

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// removals finds what one commit has moved. A file or folder that is new at its path, and older than the
// commit's parents, has most likely left another path. So the comparison is run backward, breadth first and
// only until that object turns up. A commit that moves nothing pays nothing.
type removals struct {
	parents []objectdb.Root
	// queue holds the comparisons that are left, and queued their old trees.
	queue  []removal
	queued set
}

// removal is a tree of a parent, and the tree that now has its path, if any does.
type removal struct{ old, now object.ID }

func newRemovals(commit objectdb.Root, parents []objectdb.Root) removals {
	r := removals{parents: parents, queued: set{}}
	for _, parent := range parents {
		r.push(removal{parent.Tree, commit.Tree})
	}
	return r
}

func (r *removals) push(next removal) {
	if r.queued.add(next.old) {
		r.queue = append(r.queue, next)
	}
}

// mayInclude reports whether an entry is old enough to be in the tree of one of some commits.
func mayInclude(commits []objectdb.Root, e objectdb.Entry) bool {
	return slices.ContainsFunc(commits, func(c objectdb.Root) bool { return e.Position <= c.Needs.At(e.Line.ID) })
}

// wasMoved reports whether the client will have an object from another path.
func (p *picker) wasMoved(ctx context.Context, scope objectdb.Scope, e objectdb.Entry) (bool, error) {
	if !mayInclude(p.removals.parents, e) {
		return false, nil
	}
	err := p.ownRemovals(ctx, scope, &p.removals, e.ID)
	return p.fates[e.ID] == owned, err
}

// ownRemovals goes on with a comparison until it meets an object, or to its end if that is zero. It gives up
// before it could make the walk too long.
func (p *picker) ownRemovals(ctx context.Context, scope objectdb.Scope, r *removals, until object.ID) error {
	for (until.IsZero() || p.fates[until] == unmet) && len(r.queue) > 0 && len(p.fates) < maxPicks/2 {
		count, err := p.ownRemoved(ctx, scope, r)
		for ; count > 0 && err == nil; count-- {
			err = p.usage.spend(ctx) // It may wait, so the trees have been let go.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ownRemoved notes that the client will have the entries which the next tree has lost, and counts them.
func (p *picker) ownRemoved(ctx context.Context, scope objectdb.Scope, all *removals) (count int, _ error) {
	r := all.queue[0]
	all.queue = all.queue[1:]
	old, err := scope.Load(ctx, r.old)
	var now []byte
	if err == nil && !r.now.IsZero() {
		now, err = scope.Load(ctx, r.now)
	}
	defer budget.Release(ctx, len(old)+len(now))
	if err != nil {
		return 0, err
	}
	err = r.old.Format().Added(old, [][]byte{now}, func(e object.TreeEntry, nows []object.TreeEntry) error {
		if e.Mode.Type() == object.TypeCommit || len(p.fates) >= maxPicks/2 {
			return nil
		}
		count++
		p.own(e.ID, e.Mode.Type())
		if e.Mode.Type() == object.TypeTree {
			next := removal{old: e.ID}
			if len(nows) > 0 {
				next.now = nows[0].ID
			}
			all.push(next)
		}
		return nil
	})
	return count, err
}

// copiesWorthBytes is how much of old objects at new paths makes it worth looking for their originals.
var copiesWorthBytes = limit.Of[int64](16<<10, 64)

// dropCopies takes back those picks of a commit that its parents have at other paths. The comparison gives no
// clue to where a copy came from, so the parents' trees are searched breadth first, from the changed folders
// outward. A folder that was restored is nowhere to be found, so the search reads one tree for each object that
// it might save, and no more.
func (p *picker) dropCopies(ctx context.Context, scope objectdb.Scope) error {
	var queue, originals []object.ID
	var suspects int
	var bytes int64
	for _, e := range slices.Backward(p.picks) {
		if e.old.IsZero() && mayInclude(p.removals.parents, e.Entry) {
			suspects, bytes = suspects+1, bytes+e.Size
		} else if !e.old.IsZero() && e.Type == object.TypeTree {
			queue = append(queue, e.old)
		}
	}
	if bytes < copiesWorthBytes {
		return nil
	}
	queued := set{}
	visit := func(e object.TreeEntry, _ []object.TreeEntry) error {
		isTree := e.Mode.Type() == object.TypeTree
		if e.Mode.Type() != object.TypeCommit && p.fates[e.ID] == picked {
			p.fates[e.ID] = owned
			suspects--
			if isTree {
				originals = append(originals, e.ID)
			}
		} else if isTree && len(queued) < maxPicks && queued.add(e.ID) {
			queue = append(queue, e.ID)
		}
		return nil
	}
	for reads := 0; len(originals) > 0 || len(queue) > 0 && reads < suspects; {
		var next object.ID
		if len(originals) > 0 { // All that is below it is the client's too.
			next, originals = originals[0], originals[1:]
		} else {
			next, queue, reads = queue[0], queue[1:], reads+1
		}
		tree, err := scope.Load(ctx, next)
		if err == nil {
			err = next.Format().Added(tree, nil, visit)
		}
		budget.Release(ctx, len(tree))
		if err != nil {
			return err
		}
	}
	return nil
}
