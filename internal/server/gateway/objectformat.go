package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A repository has one object format. The ways in refuse ids of the other, so the code behind them may read the format from any id.
//
// Unless it was created with one, its first push chooses. A push of SHA-1 needs no catalog group, which is told afterwards.
// A push of SHA-256 must therefore fence such pushes out. It proposes its format in the catalog, and has the shards refuse the
// swaps of older catalogs. Only if there is then no ref does it settle on SHA-256, and store anything.
//
// A recovery of the catalog group may undo the choice. The refs then tell it again.

// withFormat adds to a service's capabilities those that all have, in both versions of the protocol.
func withFormat(own protocol.Capabilities, f object.Format) protocol.Capabilities {
	return slices.Concat(own, []string{protocol.FormatCapability(f), "agent=coppice"})
}

// byFormat is withFormat for each format.
func byFormat(own protocol.Capabilities) [2]protocol.Capabilities {
	return [...]protocol.Capabilities{object.SHA1: withFormat(own, object.SHA1), object.SHA256: withFormat(own, object.SHA256)}
}

// refuseFormat words a *cluster.FormatError for a user of Git.
func refuseFormat(repo *cluster.Repo, err error) error {
	if err == nil {
		return nil
	}
	return Problemf(http.StatusBadRequest, "%v; clone the repository, or begin with `git init --object-format=%v`", err, repo.ObjectFormat)
}

// hearOfFormat is for an answer that names the format and asks no shard. The first push may have come through another node.
// If the catalog group is away, a client may be told the wrong format. Its next request is then refused.
func (g *Gateway) hearOfFormat(ctx context.Context, c *Call) error {
	if !c.Repo.FormatUnsettled || g.Catalog.IsAway(ctx) || !g.TryCatchUp(ctx) {
		return nil
	}
	_, err := g.Renew(ctx, c)
	return err
}

// settleFormat comes before a repository that has no format is listed, or is given a first id. A SHA-1 seldom has to wait for it.
func (g *Gateway) settleFormat(ctx context.Context, c *Call, first object.ID) error {
	isWide, mayBeUndone := first.Format() == object.SHA256, c.Repo.ID <= g.Catalog.State().RecoveredRepos
	isFenced := c.Repo.SHA256Proposed && !first.IsZero()
	if mustSettle := isWide || mayBeUndone || isFenced; !c.Repo.FormatUnsettled || !mustSettle {
		return nil
	}
	var tip object.ID
	var err error
	if isWide {
		err = g.enforceFormat(ctx, c, (*cluster.Repo).ProposeSHA256)
	}
	if err == nil && (isWide || mayBeUndone) {
		tip, err = g.RefDB.AnyTip(ctx, c.Repo.ID)
	}
	if err == nil && cmp.Or(tip, first) != (object.ID{}) {
		err = g.enforceFormat(ctx, c, func(repo *cluster.Repo) { repo.SettleFormat(object.FormatOf(tip, first)) })
	}
	if _, refusal := g.Renew(ctx, c); refusal != nil || err == nil {
		return refusal
	}
	return Problemf(http.StatusServiceUnavailable, "the repository's object format could not be chosen, and no ref was changed: %v; "+
		"that needs the catalog group and every shard, so try again shortly", err)
}

// enforceFormat is editFormat, and returns once every shard refuses the swaps of nodes that have not heard of the edit.
func (g *Gateway) enforceFormat(ctx context.Context, c *Call, edit func(*cluster.Repo)) error {
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.CatalogChange)
	defer cancel()
	if err := g.editFormat(ctx, c, edit); err != nil {
		return err
	}
	return g.RefDB.Enforce(ctx, g.Catalog.State().Revision)
}

func (g *Gateway) editFormat(ctx context.Context, c *Call, edit func(*cluster.Repo)) error {
	return g.Catalog.Update(catalog.OnBehalfOf(ctx, c.Who.Issue()), func(state *cluster.State) error {
		if repo := state.RepoByID(c.Repo.ID); repo.Served() {
			edit(repo)
		}
		return nil
	})
}

// settleByPush is settleFormat for the updates that have yet to be refused. It refuses those that a rival has beaten.
func (g *Gateway) settleByPush(ctx context.Context, c *Call, updates []protocol.Update, results []push.Result) error {
	if !c.Repo.FormatUnsettled {
		return nil
	}
	var first object.ID
	for _, i := range unrefused(results) {
		first = cmp.Or(first, updates[i].New)
	}
	err := g.settleFormat(ctx, c, first)
	repo := *c.Repo
	repo.SettleFormat(first.Format())
	for _, i := range unrefused(results) {
		results[i].Err = repo.CheckIDs(updates[i].Old, updates[i].New)
	}
	return err
}

// noteSHA1 follows a push to a repository that has no format. The push stands whatever happens here, and a later one tries again.
func (g *Gateway) noteSHA1(ctx context.Context, c *Call, results []push.Result) {
	isStored := func(r push.Result) bool { return r.Err == nil && !r.New.IsZero() }
	if !c.Repo.FormatUnsettled || !slices.ContainsFunc(results, isStored) || g.Catalog.IsAway(ctx) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogCall)
	defer cancel()
	_ = g.editFormat(ctx, c, func(repo *cluster.Repo) { repo.SettleFormat(object.SHA1) })
}
