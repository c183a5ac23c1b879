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

// A repository has one object format. Unless it was created with one, the catalog takes that of the first push, before the push
// stores anything. The ways in refuse ids of the other format, so all the code behind them may read the format from any id.

// withFormat adds to a service's capabilities those that all have, in both versions of the protocol.
func withFormat(own protocol.Capabilities, formats ...object.Format) protocol.Capabilities {
	all := slices.Clone(own)
	for _, f := range formats {
		all = append(all, protocol.FormatCapability(f))
	}
	return slices.Clip(append(all, "agent=coppice"))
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

// hearOfFormat catches up if a repository seems to have no format yet, since its first push may have come through another node.
// If the catalog group is away, a client may be told the wrong format. It then fails, since it can read no id.
func (g *Gateway) hearOfFormat(ctx context.Context, repo *cluster.Repo) {
	if repo.FormatUnsettled && !g.Catalog.IsAway(ctx) {
		g.TryCatchUp(ctx)
	}
}

// settleFormat gives a repository that has no format that of its refs, or else that of the id, unless that is zero.
// It has refs only if a recovery of the catalog group has undone the choice.
func (g *Gateway) settleFormat(ctx context.Context, c *Call, first object.ID) error {
	if !c.Repo.FormatUnsettled {
		return nil
	}
	var tip object.ID
	var err error
	if c.Repo.ID <= g.Catalog.State().RecoveredRepos {
		tip, err = g.RefDB.AnyTip(ctx, c.Repo.ID)
	}
	if err != nil || tip.IsZero() && first.IsZero() {
		return err
	}
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.CatalogChange)
	defer cancel()
	err = g.Catalog.Update(catalog.OnBehalfOf(ctx, c.Who.Issue()), func(state *cluster.State) error {
		if repo := state.RepoByID(c.Repo.ID); repo.Served() {
			repo.SettleFormat(object.FormatOf(tip, first))
		}
		return nil
	})
	if refusal := c.stands(); refusal != nil {
		return refusal
	}
	state := g.Catalog.State()
	if err := c.KeepsName(state); err != nil {
		return err
	}
	if c.Repo = state.Repos.Get(c.Repo.Name); c.Repo.FormatUnsettled {
		return Problemf(http.StatusServiceUnavailable, "the first push to a repository must record its object format, and "+
			"no ref was changed, because that failed: %v; try again shortly", err)
	}
	return nil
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
	for _, i := range unrefused(results) {
		results[i].Err = c.Repo.CheckIDs(updates[i].Old, updates[i].New)
	}
	return err
}
