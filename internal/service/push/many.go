package push

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// maxParallelRefs is how many refs of one push are applied at once.
const maxParallelRefs = 32

// applyMany applies several refs so that history which they share is stored once: trunk goes first,
// then one at a time the refs that bring new commits, then one ref for each other tip, then the rest.
// So only one plan at a time is as large as the pack. Deletions go before all of these, so that one push can
// replace x/y with x.
func (p *push) applyMany(ctx context.Context, all []*update) {
	updates := unfinished(all)
	p.incoming.placed = map[object.ID]*line.Line{}
	if err := p.receive(ctx, updates[0].current.Line); err != nil {
		for _, u := range updates {
			u.finish(err)
		}
	}
	p.comingTrunk = p.chooseTrunk(all)
	begun := map[object.ID]bool{}
	firstAtItsTip := func(u *update) bool {
		first := !begun[u.New]
		begun[u.New] = true
		return first
	}
	p.applyTogether(ctx, updates, func(u *update) bool { return u.New.IsZero() })
	p.applyTogether(ctx, updates, func(u *update) bool { return u.Ref == p.Repo.Trunk || u.Ref == p.comingTrunk })
	// The catalog hears of the choice only as the push ends, and the other refs' events may be sent sooner.
	if p.comingTrunk != "" && p.comingTrunk != p.Repo.Trunk && p.comingTrunk == p.chooseTrunk(all) {
		p.Options += "\n" + refdb.ComingTrunk(p.comingTrunk)
	}
	p.applyInTurn(ctx, updates, headsPrefix)
	p.applyInTurn(ctx, updates, "")
	p.applyTogether(ctx, updates, firstAtItsTip)
	p.applyTogether(ctx, updates, func(*update) bool { return true })
}

// chooseTrunk returns the branch that is to be the repository's first trunk, or "". That is none whose update has failed.
// Events count it as trunk from this push on.
func (p *push) chooseTrunk(updates []*update) string {
	hasNone := p.Repo.TrunkUnsettled && !p.Repo.HasStandIn()
	if !p.ChoosesTrunk || !hasNone {
		return ""
	}
	var branches []string
	for _, u := range updates {
		if u.err == nil && !u.New.IsZero() && strings.HasPrefix(u.Ref, headsPrefix) {
			branches = append(branches, u.Ref)
		}
	}
	return p.Repo.TrunkAmong(branches)
}

// applyTogether applies some of the unfinished updates side by side.
func (p *push) applyTogether(ctx context.Context, updates []*update, selects func(*update) bool) {
	var group panics.Group
	group.SetLimit(maxParallelRefs)
	selected := slices.DeleteFunc(unfinished(updates), func(u *update) bool { return !selects(u) })
	notifies := p.Owner != refdb.Owner{}
	for some := range slices.Chunk(selected, refstore.MaxSteps) {
		if refs := movedRefs(some); notifies && len(refs) > 1 {
			notifies = p.pusher.notifier.NotifyOfMany(ctx, p.Repo.ID, refs, p.Owner)
		}
		for _, u := range some {
			group.Go(func() error { p.apply(ctx, u); return nil })
		}
	}
	_ = group.Wait() // each update has its own error
}

// movedRefs returns those of some updates that give their ref a new tip.
func movedRefs(updates []*update) (refs []string) {
	for _, u := range updates {
		if !u.New.IsZero() && u.New != u.Old {
			refs = append(refs, u.Ref)
		}
	}
	return refs
}

// applyInTurn applies one at a time the refs below a prefix that bring new commits.
//
// New refs go deepest first, so that one line stores a history and the others borrow it. Refs that exist go before them, in
// the client's order, since a line that they go on with may be a base of the deeper one's, and so unable to borrow from it.
// Once a new ref has failed, the rest go shallowest first. Otherwise each ref above a bad commit would check all the history
// below it, and spend the budget of the sound ones.
func (p *push) applyInTurn(ctx context.Context, updates []*update, prefix string) {
	var created []*update
	for _, u := range unfinished(updates) {
		switch {
		case !strings.HasPrefix(u.Ref, prefix) || !p.incoming.brings(ctx, u.New):
		case u.Old.IsZero():
			created = append(created, u)
		default:
			p.apply(ctx, u)
		}
	}
	depths := map[object.ID]int{}
	if len(created) > 1 {
		for _, u := range created {
			p.incoming.measure(ctx, u.New, depths)
		}
	}
	slices.SortStableFunc(created, func(a, b *update) int { return cmp.Compare(depths[b.New], depths[a.New]) })
	failed := false
	for i := range created {
		u := created[i]
		if p.incoming.brings(ctx, u.New) {
			p.apply(ctx, u)
		}
		if u.err != nil && !failed {
			failed = true
			slices.SortStableFunc(created[i+1:], func(a, b *update) int { return cmp.Compare(depths[a.New], depths[b.New]) })
		}
	}
}

// measure adds to depths the length of the longest chain of the pack's roots that ends at tip, and at each of its ancestors.
func (in *incoming) measure(ctx context.Context, tip object.ID, depths map[object.ID]int) {
	type frame struct {
		id      object.ID
		parents []object.ID
		depth   int
	}
	var stack []frame
	enter := func(id object.ID) (entered bool) {
		e, sent := in.find(id)
		if !sent || depths[id] > 0 {
			return false
		}
		parents := in.parentsOf(ctx, e)
		// Only an order depends on this, so a wide merge is not worth its memory.
		stack = append(stack, frame{id: id, parents: slices.Clone(parents[:min(len(parents), usualParents)])})
		return true
	}
	enter(tip)
	for len(stack) > 0 {
		top := &stack[len(stack)-1]
		if len(top.parents) == 0 {
			depths[top.id] = top.depth + 1
			stack = stack[:len(stack)-1]
		} else if !enter(top.parents[0]) {
			top.depth, top.parents = max(top.depth, depths[top.parents[0]]), top.parents[1:]
		}
	}
}
