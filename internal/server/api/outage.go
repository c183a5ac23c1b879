package api

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/server/gateway"
)

// outageRoutes answer on a node that reaches no majority, and so cannot tell an operator's token from one that was revoked
// elsewhere. None names a repository, a ref or another credential, and those that change anything have safeguards of their own.
var outageRoutes = []string{
	"GET /metrics",
	"GET /api/v1/whoami",
	"GET /api/v1/status",
	"GET /api/v1/nodes/{node}/can-stop",
	"POST /api/v1/groups/{group}/resume",
	"POST /api/v1/groups/{group}/recover",
}

func (r route) proof() gateway.Proof {
	switch {
	case slices.Contains(outageRoutes, r.pattern):
		return gateway.NoProof
	case r.editsCatalog():
		return gateway.OwnReads
	}
	return gateway.InTouch
}

func (s *server) status(ctx context.Context, r request) (catalog.Status, error) {
	status := s.Cluster.Status(ctx)
	if !s.isInTouch(ctx, r, status.Groups) || s.Gateway.Confirm(ctx, r.Call) != nil {
		return status.Essentials(), nil
	}
	status.Advice = append(status.Advice, s.adviseOnCrowds(ctx, status.Crowded)...)
	status.Advice = append(status.Advice, adviseOnRules(s.Catalog.State())...)
	return status, nil
}

// isInTouch is the gateway's Vouch, but waits for no group that has just been found to have no leader.
func (s *server) isInTouch(ctx context.Context, r request, groups []catalog.GroupStatus) bool {
	switch slices.IndexFunc(groups, func(g catalog.GroupStatus) bool { return g.Leader != "" }) {
	case -1:
		return false
	case 0: // the catalog group
		if s.Gateway.TryCatchUp(ctx) {
			return true
		}
	}
	return s.Gateway.Vouch(ctx, r.Call) == nil
}
