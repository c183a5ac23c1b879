package push

import (
	"context"
	"slices"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// A large push has drafters, which stay at most draftedRoots ahead of it.
const (
	drafters     = 4
	draftedRoots = 32
)

var (
	// manyRoots is the size from which a push has drafters.
	manyRoots = limit.Of(64, 3)
	// maxDraftBytes bounds the objects that are compared for one root, all together.
	maxDraftBytes = limit.Of[int64](4<<20, 8<<10)
)

// drafts are delta entries, or nil where a delta will not do, by object and base.
type drafts map[[2]object.ID][]byte

// drafter makes the deltas that the encoder is likely to want for a root. A repacked history has nearly
// all its deltas pointing forward, so making new ones is most of an import. Drafters decide nothing: the
// encoder makes for itself whatever they have not.
type drafter struct {
	*stored
	made  drafts
	bytes int64
}

// draftAhead returns next, which gives the drafts for each of the plan's roots in turn, and stop.
func (pl *plan) draftAhead(ctx context.Context) (next func() drafts, stop func()) {
	if len(pl.roots) < manyRoots {
		return func() drafts { return nil }, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	var done [drafters]chan drafts
	for first := range done {
		done[first] = make(chan drafts, draftedRoots/drafters)
		running.Go(func() {
			defer close(done[first])
			defer panics.Catch(nil)
			s, err := pl.push.openStored(ctx, pl.push.store.NewReader(pl.push.Repo), pl.own)
			for i := first; i < len(pl.roots) && err == nil; i += drafters {
				d := drafter{stored: s, made: drafts{}}
				d.object(ctx, pl.roots[i].Tree, pl.parentTrees(pl.roots[i]), 0)
				select {
				case done[first] <- d.made:
				case <-ctx.Done():
					return
				}
			}
		})
	}
	turn := -1
	return func() drafts { turn++; return <-done[turn%drafters] }, func() { cancel(); running.Wait() }
}

func (pl *plan) parentTrees(root *node) (trees []object.ID) {
	for _, id := range root.Parents {
		if tree := pl.nodes[id].Tree; !slices.Contains(trees, tree) {
			trees = append(trees, tree)
		}
	}
	return trees
}

// object drafts a tree or blob that was sent, and what has changed in it. Whatever is wrong with them
// is for the prover to report.
func (d *drafter) object(ctx context.Context, id object.ID, previous []object.ID, depth int) {
	e, sent := d.push.incoming.find(id)
	wanted := !slices.Contains(previous, e.Base)
	if !sent || len(previous) == 0 || slices.Contains(previous, id) || !wanted && e.Type != object.TypeTree {
		return
	}
	d.bytes += e.Size
	if d.bytes > maxDraftBytes || depth == maxTreeDepth {
		return
	}
	data, err := d.content(ctx, id)
	olds := make([][]byte, len(previous))
	for i := 0; i < len(olds) && err == nil; i++ {
		olds[i], err = d.contentUpTo(ctx, previous[i], maxDraftBytes-d.bytes)
		d.bytes += int64(len(olds[i]))
	}
	if err != nil || olds[0] == nil {
		return
	}
	if wanted {
		d.made[[2]object.ID{id, previous[0]}] = deltaEntry(previous[0], olds[0], data)
	}
	if e.Type == object.TypeTree {
		_ = object.Added(data, olds, func(child object.TreeEntry, before []object.TreeEntry) error {
			d.object(ctx, child.ID, idsOf(before), depth+1)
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
