package push

import (
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/refstore"
)

// beginAlone takes a small push of one ref through its screen, its turn and its home. It leaves the update
// either settled or with a record to build on.
//
// The usual push is not stale and has no rival, and its swap will prove that (I3). So it builds on
// whatever copy of the record is at hand, here or at its home. A copy that disagrees with the push
// decides nothing: only a screen, which reads the record linearizably, refuses a push or calls it done.
func (p *push) beginAlone(ctx context.Context, u *update) {
	key, home := refstore.Key{Repo: p.Repo.ID, Name: u.Ref}, p.homeOf(u)
	if !p.hopeful(u) || !p.turns.takeFree(key) {
		p.screenInTurn(ctx, u)
		if !u.settled && home != "" {
			p.tryHome(ctx, home, u, u.current.Tip)
		}
		return
	}
	p.turnAt = &key
	if u.Old.IsZero() {
		u.claimed = p.store.Ledger.ClaimEarly(ctx, p.Repo.ID, u.Ref)
	}
	if home != "" {
		p.tryHome(ctx, home, u, u.Old)
	} else if guess := p.store.Ledger.Guess(p.Repo.ID, u.Ref); buildable(guess, u.Old) {
		u.current = guess
	}
	if u.current == nil {
		// If the ref was not listed, the home was told to expect the wrong tip.
		if p.screen(ctx, []*update{u}); !u.settled && home != "" && u.current.Tip != u.Old {
			p.tryHome(ctx, home, u, u.current.Tip)
		}
	}
}

// homeOf returns "" for a push that has more to it than a home is told.
func (p *push) homeOf(u *update) string {
	if p.Pack == nil || p.Lenient || p.Landed != nil {
		return ""
	}
	return p.config.Homes.Of(p.Repo, u.Ref)
}

// hopeful reports whether a screen would let an update through, if the ref is where its pusher saw it.
// Racers for a shared line are seldom right about that, and must lose before they cost anything.
func (p *push) hopeful(u *update) bool {
	return u.Old != u.New && (!p.CreateOnly || u.Old.IsZero()) && p.permit(p.Repo, u) == nil &&
		u.Ref != p.Repo.Trunk && !p.store.Ledger.KnownShared(p.Repo.ID, u.Ref)
}

// buildable reports whether a record, which may be nil, has a tip and needs no more thought.
func buildable(r *ledger.Record, tip object.ID) bool {
	return r != nil && r.Tip == tip && (r.Kind == ledger.Absent || r.Exists() && !r.Line.Shared() && !r.Retiring)
}
