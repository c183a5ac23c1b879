package fetch

import (
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/history"
)

// The push that stored a commit has already compared its trees with its parents'. For a client that will
// have those parents, the index says whether that need be done again. It must be if the commit brings back
// an object from an earlier position, as a revert or a rename does, or if a delta's base is in doubt.

// pickPosition picks the entries of a commit's position and reads no tree, or else reports that it cannot.
func (p *picker) pickPosition(ctx context.Context, scope history.Scope, root history.Root) (bool, error) {
	if !root.Complete {
		return false, nil
	}
	entries := allEntries(ctx, history.Span{Line: root.Line, After: root.Position - 1, Last: root.Position})
	for e, err := range entries {
		if err != nil {
			return false, err
		}
		if doubt, err := p.baseIsInDoubt(ctx, e); doubt || err != nil {
			return false, err
		}
	}
	for e, err := range entries {
		if err == nil {
			err = p.pickEntry(ctx, scope, e)
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// baseIsInDoubt reports whether an entry may have to be encoded again, for which the previous version at its
// path should be known. A wrong answer costs only bytes or time, since arrange checks every base.
func (p *picker) baseIsInDoubt(ctx context.Context, e history.Entry) (bool, error) {
	if e.Depth == 0 || e.OnPrevious || e.BaseAt == e.Position || p.fates[e.ID] != unmet || p.filter.omits(e) {
		return false, nil
	}
	base, err := e.Base(ctx)
	return p.fates[base] != owned && !p.isPicked(base), err
}

func (p *picker) pickEntry(ctx context.Context, scope history.Scope, e history.Entry) (err error) {
	if p.fates[e.ID] != unmet || p.filter.omits(e) {
		return nil
	}
	if len(p.fates) > maxPicks {
		return errLongWalk
	}
	var previous object.ID
	if e.OnPrevious {
		if previous, err = e.Base(ctx); err != nil {
			return err
		}
		p.own(previous)
	}
	p.add(e, scope, previous)
	return p.share.spend(ctx)
}
