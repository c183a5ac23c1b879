package push

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// A large push has prefetchers, which stay at most prefetchedRoots ahead of it.
const (
	prefetchers     = 4
	prefetchedRoots = 32
)

var (
	// manyRoots is the size from which a push has prefetchers.
	manyRoots = limit.Of(64, 3)
	// maxPrefetchBytes bounds the objects that are compared for one root, all together.
	maxPrefetchBytes = limit.Of[int64](4<<20, 8<<10)
)

// deltas are entries made ahead of time, or nil where a delta will not do, by object and base.
type deltas map[[2]object.ID][]byte

// prefetcher makes the deltas that the encoder is likely to want for a root. A repacked history has nearly
// all its deltas pointing forward, so making new ones is most of an import. Prefetchers decide nothing: the
// encoder makes for itself whatever they have not.
type prefetcher struct {
	*stored
	made  deltas
	bytes int64
}

// prefetch returns next, which gives the deltas for each of the plan's roots in turn, and stop.
func (pl *plan) prefetch(ctx context.Context) (next func() deltas, stop func()) {
	if len(pl.roots) < manyRoots {
		return func() deltas { return nil }, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running panics.WaitGroup
	var done [prefetchers]chan deltas
	for first := range done {
		done[first] = make(chan deltas, prefetchedRoots/prefetchers)
		s := pl.copyFor(pl.push.newReader())
		running.Go(func() {
			defer close(done[first])
			for i := first; i < len(pl.roots); i += prefetchers {
				pf := prefetcher{stored: s, made: deltas{}}
				pf.object(ctx, pl.roots[i].Tree, pl.parentTrees(pl.roots[i]), 0)
				select {
				case done[first] <- pf.made:
				case <-ctx.Done():
					return
				}
			}
		})
	}
	root := -1
	return func() deltas { root++; return <-done[root%prefetchers] }, func() { cancel(); running.Wait() }
}

func (pl *plan) parentTrees(root *node) (trees []object.ID) {
	for _, id := range root.Parents {
		if tree := pl.nodes.get(id).Tree; !slices.Contains(trees, tree) {
			trees = append(trees, tree)
		}
	}
	return trees
}

// object makes the deltas of a tree or blob that was sent, and what has changed in it. Whatever is wrong with them
// is for the checker to report.
func (pf *prefetcher) object(ctx context.Context, id object.ID, previous []object.ID, depth int) {
	e, sent := pf.push.incoming.find(id)
	wanted := !slices.Contains(previous, e.Base)
	isOfNoUse := !wanted && e.Type != object.TypeTree
	if !sent || len(previous) == 0 || slices.Contains(previous, id) || isOfNoUse {
		return
	}
	pf.bytes += e.Size
	if pf.bytes > maxPrefetchBytes || depth == maxTreeDepth {
		return
	}
	data, err := pf.content(ctx, id)
	olds := make([][]byte, len(previous))
	for i := 0; i < len(olds) && err == nil; i++ {
		olds[i], err = pf.contentUpTo(ctx, previous[i], maxPrefetchBytes-pf.bytes)
		pf.bytes += int64(len(olds[i]))
	}
	if err != nil || olds[0] == nil {
		return
	}
	if wanted {
		pf.made[[2]object.ID{id, previous[0]}] = deltaEntry(previous[0], olds[0], data)
	}
	if e.Type == object.TypeTree {
		_ = id.Format().Added(data, olds, func(child object.TreeEntry, before []object.TreeEntry) error {
			pf.object(ctx, child.ID, idsOf(before), depth+1)
			return nil
		})
	}
}

// deltaEntry returns nil if the two are too unlike.
func deltaEntry(base object.ID, old, data []byte) []byte {
	if delta := packfile.Diff(old, data); delta != nil {
		return packfile.AppendDelta(nil, base, delta)
	}
	return nil
}
