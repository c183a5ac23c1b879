package gateway

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/budget"
)

// tagsReadAtOnce bounds one read of tags (I7).
const tagsReadAtOnce = 1024

// updateShown is update for a push by Git. With --follow-tags or --tags, Git asks to create each tag that it was not shown.
// It would not have sent those that are there already, so they must get no part of the push refused.
func (g *Gateway) updateShown(ctx context.Context, t *ticket, ch change) []push.Result {
	all, there := ch.updates, g.tagsInTheWay(ctx, t.call, ch)
	if len(there) == 0 {
		return g.update(ctx, t, ch)
	}
	confirmed := g.Confirm(ctx, t.call)
	ch.updates = slices.DeleteFunc(slices.Clone(all), func(u protocol.Update) bool { return there[u] })
	rest, results := g.update(ctx, t, ch), make([]push.Result, len(all))
	for i, u := range all {
		if there[u] {
			results[i] = push.Result{Ref: u.Ref, Old: u.New, New: u.New, Err: confirmed}
		} else {
			results[i], rest = rest[0], rest[1:]
		}
	}
	return results
}

// tagsInTheWay returns the creations of tags that are as asked already. It reads none unless something would be refused,
// or the push has other refs and may not have been shown its tags. Then they would count against its quota.
func (g *Gateway) tagsInTheWay(ctx context.Context, c *Call, ch change) map[protocol.Update]bool {
	tags := slices.DeleteFunc(slices.Clone(ch.updates), func(u protocol.Update) bool {
		return !createsTag(u) || c.Hides(u.Ref)
	})
	ch.options = slices.Compact(slices.Sorted(slices.Values(ch.options)))
	refused := func(u protocol.Update) bool {
		return ch.permit(c, u) != nil || push.MayPush(c.Repo, u.Ref, c.Who.Name) != nil
	}
	if len(tags) == 0 || slices.Contains(ch.options, optionCreateOnly) {
		return nil
	}
	refs := make([]string, len(tags))
	for i, u := range tags {
		refs[i] = u.Ref
	}
	if !slices.ContainsFunc(ch.updates, refused) && (len(ch.updates) == 1 || g.Views.Strict(ctx, c.Caller, refs)) {
		return nil
	}
	there := map[protocol.Update]bool{}
	for some := range slices.Chunk(tags, tagsReadAtOnce) {
		if g.noteTagsThere(ctx, c, some, there) != nil {
			break // The rest are refused, as if they were new.
		}
	}
	return there
}

func createsTag(u protocol.Update) bool {
	creates := u.Old.IsZero() && !u.New.IsZero()
	isTag := strings.HasPrefix(u.Ref, "refs/tags/") && protocol.CheckRefName(u.Ref) == nil
	return creates && isTag
}

// noteTagsThere reads some tags, with permits of its own.
func (g *Gateway) noteTagsThere(ctx context.Context, c *Call, tags []protocol.Update, there map[protocol.Update]bool) error {
	t := ticket{gateway: g, call: c}
	defer t.end()
	if err := budget.Work(ctx, len(tags)*budget.ReadBytes); err != nil {
		return err
	}
	if err := t.enterSpanning(ctx); err != nil {
		return err
	}
	refs := make([]string, len(tags))
	for i, u := range tags {
		refs[i] = u.Ref
	}
	var failure error
	for i, tip := range g.RefDB.Tips(ctx, c.Repo.ID, refs) {
		if tip.Err != nil {
			failure = tip.Err
		} else if tip.ID == tags[i].New {
			there[tags[i]] = true
		}
	}
	return failure
}
