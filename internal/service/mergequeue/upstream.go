package mergequeue

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// A rebase leaves out a commit whose patch the branch has taken since the change forked from it, even if
// the branch has reverted it since. So each commit of a change is compared with all of those, of which a
// busy trunk has thousands. A patchCache makes that a scan of numbers in memory: a node works out each
// stored commit's footprint once, and its patch id only if some footprint matches.
type patchCache struct {
	blocks positionCache[patch]
	// clues are for reland.go.
	clues positionCache[clues]
	// recent carries patches over from the batch that made their commits, when the trees were at hand.
	recent *otter.Cache[object.ID, *patch]
}

func newPatchCache() *patchCache {
	return &patchCache{
		blocks: newPositionCache[patch](), clues: newPositionCache[clues](),
		recent: otter.Must(&otter.Options[object.ID, *patch]{MaximumSize: maxQueuedChanges}),
	}
}

// patch is what one commit changes. For a merge that is nothing.
type patch struct {
	commit, from, to object.ID
	footprint        uint64
	// id is nil until it is needed, and is for a checkout with no attributes.
	id atomic.Pointer[merge.PatchID]
}

func (b *batch) newPatch(ctx context.Context, commit, from, to object.ID) (p *patch, err error) {
	p = &patch{commit: commit, from: from, to: to}
	p.footprint, err = merge.Footprint(ctx, b, from, to)
	return p, err
}

// patchOf returns the patch of a commit that was pushed or that the batch made.
func (b *batch) patchOf(ctx context.Context, id object.ID) (*patch, error) {
	if p, ok := b.patches.recent.GetIfPresent(id); ok {
		return p, nil
	}
	c, err := b.commit(ctx, id)
	parent := c
	if err == nil && len(c.Parents) < 2 {
		parent, err = b.commit(ctx, c.firstParent())
	}
	if err != nil {
		return nil, err
	}
	p, err := b.newPatch(ctx, id, parent.Tree, c.Tree)
	if err == nil {
		b.patches.recent.Set(id, p)
	}
	return p, err
}

// patchAt returns the patch of a stored commit.
func (b *batch) patchAt(ctx context.Context, on *objectdb.Line, at line.Position) (*patch, error) {
	root, err := on.Root(ctx, at)
	if err != nil {
		return nil, err
	}
	if p, ok := b.patches.recent.GetIfPresent(root.ID); ok {
		return p, nil
	}
	if root.Type != object.TypeCommit || len(root.Parents) > 1 {
		return &patch{}, nil
	}
	var from object.ID
	parents, err := root.ParentRoots(ctx)
	if err != nil {
		return nil, err
	}
	if len(parents) > 0 {
		from = parents[0].Tree
	}
	return b.newPatch(ctx, root.ID, from, root.Tree)
}

// alreadyTaken returns the commits of the change whose patches the branch has taken since the two forked. They
// forked where the change's latest landed ancestor is on the branch, as itself or as the queue's copy.
func (l *landing) alreadyTaken(ctx context.Context) (map[object.ID]bool, error) {
	taken, pushed := map[object.ID]bool{}, map[uint64][]*patch{}
	if on := l.met[l.tip]; on != nil && on.id == l.tip {
		return taken, nil // The change has the whole branch.
	}
	for _, c := range l.todo {
		p, err := l.patchOf(ctx, c.id)
		if err != nil {
			return nil, err
		}
		if p.from != p.to {
			pushed[p.footprint] = append(pushed[p.footprint], p)
		}
	}
	compare := func(upstream *patch) error {
		for _, p := range pushed[upstream.footprint] {
			same, err := l.samePatch(ctx, p, upstream)
			if same && !taken[p.commit] {
				taken[p.commit], err = l.onlyUpstream(ctx, upstream.commit)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}

	batched, stored := l.sinceFork()
	for _, id := range batched {
		p, err := l.patchOf(ctx, id)
		if err == nil {
			err = compare(p)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, span := range stored {
		if err := l.patches.blocks.each(ctx, span, l.patchAt, compare); err != nil {
			return nil, err
		}
	}
	return taken, nil
}

// sinceFork returns the commits of the batch, and the stored ones, that may have come since the change forked.
func (l *landing) sinceFork() (batched []object.ID, stored objectdb.Scope) {
	batched, stored = l.batch.commits, l.stored
	var covered line.Frontier
	for id, on := range l.met {
		switch {
		case on == nil:
		case on.root != nil:
			covered = covered.Join(on.root.Covers)
		case on.id != id: // A copy is made on the tip, and so reaches all that came before it.
			batched, stored = batched[slices.Index(batched, on.id)+1:], nil
		}
	}
	return batched, stored.Beyond(covered)
}

func (l *landing) samePatch(ctx context.Context, a, b *patch) (bool, error) {
	for _, p := range []*patch{a, b} {
		if p.id.Load() == nil {
			id, err := merge.Patch(ctx, l, p.from, p.to, object.ID{})
			if err != nil {
				return false, err
			}
			p.id.Store(&id)
		}
	}
	if err := budget.Work(ctx, scanBytes); err != nil || *a.id.Load() != *b.id.Load() {
		return false, err
	}
	// The change's .gitattributes may call a file binary, and then like hunks are not enough.
	first, err := merge.Patch(ctx, l, a.from, a.to, l.last().Tree)
	if err != nil {
		return false, err
	}
	second, err := merge.Patch(ctx, l, b.from, b.to, l.last().Tree)
	return first == second && err == nil, err
}

// onlyUpstream reports whether the branch reaches a commit that is not of the change's own past, and is no copy of that past.
func (l *landing) onlyUpstream(ctx context.Context, id object.ID) (bool, error) {
	root, stored, err := l.stored.FindRoot(ctx, id)
	if err != nil {
		return false, err
	}
	for _, original := range slices.Concat([]object.ID{id}, root.Landed, l.landed[id]) {
		if past, err := l.builtOn(ctx, original); past || err != nil {
			return false, err
		}
	}
	if !stored || l.batch.became[id] == id {
		return true, nil // The batch has it.
	}
	return l.start.Reaches(ctx, root)
}

// builtOn reports whether a commit is an ancestor of the change, or of the queue's copy of one.
func (l *landing) builtOn(ctx context.Context, id object.ID) (bool, error) {
	if l.met[id] != nil {
		return true, nil
	}
	root, stored, err := l.stored.FindRoot(ctx, id)
	if !stored {
		return false, err
	}
	for _, on := range l.met {
		if on != nil && on.root != nil {
			if reaches, err := on.root.Reaches(ctx, root); reaches || err != nil {
				return reaches, err
			}
		}
	}
	return false, nil
}
