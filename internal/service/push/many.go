package push

import (
	"context"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/support/panics"
)

// maxParallelRefs is how many refs of one push are applied at once.
const maxParallelRefs = 32

// applyMany applies several refs so that history which they share is stored once: trunk goes first,
// then one at a time the refs that bring new commits, then one ref for each other tip, then the rest.
// So only one plan at a time is as large as the pack. Deletions go before all of these, so that one push can
// replace x/y with x.
func (p *push) applyMany(ctx context.Context, updates []*update) {
	p.incoming.placed = map[object.ID]*line.Line{}
	if err := p.receive(ctx, updates[0].current.Line); err != nil {
		for _, u := range updates {
			u.finish(err)
		}
	}
	begun := map[object.ID]bool{}
	firstAtItsTip := func(u *update) bool {
		first := !begun[u.New]
		begun[u.New] = true
		return first
	}
	phases := []struct {
		selects  func(u *update) bool
		parallel bool
	}{
		{func(u *update) bool { return u.New.IsZero() }, true},
		{func(u *update) bool { return u.Ref == p.Repo.Trunk }, false},
		{func(u *update) bool { return strings.HasPrefix(u.Ref, headsPrefix) && p.incoming.brings(ctx, u.New) }, false},
		{func(u *update) bool { return p.incoming.brings(ctx, u.New) }, false},
		{firstAtItsTip, true},
		{func(*update) bool { return true }, true},
	}
	for _, phase := range phases {
		var group panics.Group
		group.SetLimit(maxParallelRefs)
		for _, u := range unfinished(updates) {
			switch {
			case !phase.selects(u):
			case phase.parallel:
				group.Go(func() error { p.apply(ctx, u); return nil })
			default:
				p.apply(ctx, u)
			}
		}
		_ = group.Wait() // each update has its own error
	}
}
