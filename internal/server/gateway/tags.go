package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
)

// tagsReadAtOnce bounds one read of tags (I7).
const tagsReadAtOnce = 1024

// updateFromGit is update for a push by Git. With --follow-tags or --tags, Git asks to create each tag that it was not shown.
// It would not have sent those that are there already, so they must get no part of the push refused. The same goes for trunk,
// under --all, if the caller may not move that.
func (g *Gateway) updateFromGit(ctx context.Context, p *permits, ch change) []push.Result {
	all, there := ch.updates, g.tagsInTheWay(ctx, p.call, ch)
	if len(there) == 0 {
		results := g.update(ctx, p, ch)
		if _, spent := errors.AsType[*quota.Exceeded](results[0].Err); spent && g.isLoneTagThere(ctx, p, ch) {
			results[0] = alreadyMade(all[0], g.Confirm(ctx, p.call))
		}
		return results
	}
	confirmed := g.Confirm(ctx, p.call)
	ch.updates = slices.DeleteFunc(slices.Clone(all), func(u protocol.Update) bool { return there[u] })
	rest, results := g.update(ctx, p, ch), make([]push.Result, len(all))
	for i, u := range all {
		if there[u] {
			results[i] = alreadyMade(u, confirmed)
		} else {
			results[i], rest = rest[0], rest[1:]
		}
	}
	return results
}

func alreadyMade(u protocol.Update, err error) push.Result {
	return push.Result{Ref: u.Ref, Old: u.New, New: u.New, Err: err}
}

// isLoneTagThere reads the one tag of a push after its refusal. To do that first would add a trip to each creation of a tag.
func (g *Gateway) isLoneTagThere(ctx context.Context, p *permits, ch change) bool {
	isLoneTag := len(ch.updates) == 1 && createsTag(ch.updates[0])
	if !isLoneTag || slices.Contains(ch.options.own, optionCreateOnly) {
		return false
	}
	p.end() // The read must not wait for permits while the push holds others.
	there := map[protocol.Update]bool{}
	return g.noteTagsThere(ctx, p.call, ch.updates, there) == nil && len(there) > 0
}

// tagsInTheWay returns the creations of tags that are as asked already. It reads none unless something would be refused,
// or the push has other refs and may not have been shown its tags. Then they would count against its quota.
func (g *Gateway) tagsInTheWay(ctx context.Context, c *Call, ch change) map[protocol.Update]bool {
	tags := slices.DeleteFunc(slices.Clone(ch.updates), func(u protocol.Update) bool {
		unshownTrunk := u.Ref == c.Repo.Trunk && creates(u) && !c.Who.MayChange(c.Repo.ID, u.Ref)
		return !unshownTrunk && (!createsTag(u) || c.Hides(u.Ref))
	})
	refused := func(u protocol.Update) bool {
		return ch.check(c, u) != nil || push.MayPush(c.Repo, u.Ref, c.Who.Name) != nil
	}
	if len(tags) == 0 || slices.Contains(ch.options.own, optionCreateOnly) {
		return nil
	}
	refs := make([]string, len(tags))
	for i, u := range tags {
		refs[i] = u.Ref
	}
	if !slices.ContainsFunc(ch.updates, refused) && (len(ch.updates) == 1 || g.Lister.VisibilityOf(&c.Caller).Strict(ctx, refs)) {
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

func creates(u protocol.Update) bool { return u.Old.IsZero() && !u.New.IsZero() }

func createsTag(u protocol.Update) bool {
	isTag := strings.HasPrefix(u.Ref, "refs/tags/") && protocol.CheckRefName(u.Ref) == nil
	return creates(u) && isTag
}

// noteTagsThere reads some tags, with permits of its own.
func (g *Gateway) noteTagsThere(ctx context.Context, c *Call, tags []protocol.Update, there map[protocol.Update]bool) error {
	p := permits{gateway: g, call: c}
	defer p.end()
	if err := p.enterSpanning(ctx); err != nil {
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
