package fetch

import (
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/budget"
)

// The push that stored a commit has already compared its trees with its parents'. For a client that will
// have those parents, the index says whether that need be done again. It must be if the commit brings back
// an object from an earlier position, as a revert or a rename does, or if a delta's base is in doubt.

// earnedPerEntry is how many bytes of an entry count as read as soon as it is planned. They pay for its lookups,
// so that no distance alone can spend a request's budget.
const earnedPerEntry = 16

// pickPosition adds the entries of a commit's position to the plan and reads no tree. Or else it adds
// none, and reports that it could not.
func (p *picker) pickPosition(ctx context.Context, scope objectdb.Scope, root objectdb.Root) (bool, error) {
	if !root.Complete || p.filter.trees && !root.Line.Shared() {
		return false, nil
	}
	defer func() { p.picks = p.picks[:0] }()
	for e, err := range allEntries(ctx, positionOf(root)) {
		if err != nil {
			return false, err
		}
		if p.filter.omits(e, p.kept) {
			continue
		}
		if sure, err := p.pickEntry(ctx, scope, e); !sure || err != nil {
			return false, err
		}
	}
	budget.Earn(ctx, earnedPerEntry*len(p.picks))
	for i := range p.picks {
		if e := &p.picks[i]; p.fates[e.ID] == unmet {
			p.place(e)
		}
	}
	return true, nil
}

// pickEntry reports false if an entry may have to be encoded again, for which the previous version at its
// path should be known. A wrong answer costs only bytes or time, since place checks every base.
func (p *picker) pickEntry(ctx context.Context, scope objectdb.Scope, e objectdb.Entry) (bool, error) {
	if len(p.fates)+len(p.picks) > maxPicks {
		return false, errLongWalk
	}
	next := pick{Entry: e, scope: scope}
	err := p.recallFromOthers(ctx, e.Line, e.ID)
	if err == nil {
		next.base, err = p.baseOf(ctx, e)
	}
	switch {
	case err != nil:
		return false, err
	case e.OnPrevious:
		next.old = next.base
		p.own(next.old, e.Type)
	case e.Depth > 0 && e.Type != object.TypeCommit && e.BaseAt != e.Position && p.fates[e.ID] == unmet:
		if fate := p.fates[next.base]; fate != owned && fate != placed {
			return false, nil
		}
	}
	p.picks = append(p.picks, next)
	return true, p.usage.spend(ctx)
}
