package api

import (
	_ "embed"
	"net/http"
	"net/http/pprof"
	"path"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/auth"
)

// route needs its access to the repository in its path, or to any if there is none.
type route struct {
	pattern string
	access  auth.Access
	handle  handler
}

// editsCatalog reports whether a route is an administrator's change. Three are left out, as they must work
// without the catalog group. To resume and to recover have safeguards of their own.
func (r route) editsCatalog() bool {
	exempt := slices.Contains([]string{"fsck", "resume", "recover"}, path.Base(r.pattern))
	return r.access == auth.Admin && !strings.HasPrefix(r.pattern, "GET ") && !exempt
}

func (r route) reads() bool { return strings.HasPrefix(r.pattern, "GET ") }

// bodyBytes is the size of the largest body that a route takes.
func (r route) bodyBytes() int64 {
	if r.pattern == commitRoute {
		return maxCommitBodyBytes
	}
	return maxBodyBytes
}

// public is the access of a route that needs no token.
const public auth.Access = 0

func (s *server) routes() []route {
	return append(s.gitHubRoutes(), []route{
		{"GET /api/v1/openapi.yaml", public, describe},
		{"GET /api/v1/whoami", auth.Read, document(s.whoami)},

		{"GET /api/v1/repos", auth.Read, document(s.listRepos)},
		{"POST /api/v1/repos", auth.Admin, s.onPremise(document(s.createRepo))},
		{"PUT /api/v1/repos/{repo}", auth.Admin, s.onPremise(document(s.changeRepo))},
		{"DELETE /api/v1/repos/{repo}", auth.Admin, s.onPremise(document(s.deleteRepo))},
		{"GET /api/v1/hidden-repos", auth.Admin, document(s.listHiddenRepos)},
		{"POST /api/v1/hidden-repos/{name}/undelete", auth.Admin, s.onPremise(document(s.undeleteRepo))},
		{"DELETE /api/v1/hidden-repos/{name}/restore", auth.Admin, s.onPremise(document(s.giveUpRestore))},
		{"GET /api/v1/repos/{repo}/policy", auth.Read, document(s.readPolicy)},
		{"PUT /api/v1/repos/{repo}/policy", auth.Admin, s.onPremise(document(s.replacePolicy))},
		{"GET /api/v1/repos/{repo}/rules", auth.Read, document(s.listRules)},
		{"POST /api/v1/repos/{repo}/rules", auth.Admin, s.onPremise(document(s.addRule))},
		{"PUT /api/v1/repos/{repo}/rules/{name}", auth.Admin, s.onPremise(document(s.replaceRule))},
		{"DELETE /api/v1/repos/{repo}/rules/{name}", auth.Admin, s.onPremise(document(s.removeRule))},
		{"GET /api/v1/repos/{repo}/violations", auth.Admin, document(s.listViolations)},
		{"GET /api/v1/repos/{repo}/webhooks", auth.Admin, document(s.listWebhooks)},
		{"POST /api/v1/repos/{repo}/webhooks", auth.Admin, s.onPremise(document(s.addWebhook))},
		{"PATCH /api/v1/repos/{repo}/webhooks/{id}", auth.Admin, s.onPremise(document(s.changeWebhook))},
		{"DELETE /api/v1/repos/{repo}/webhooks/{id}", auth.Admin, s.onPremise(document(s.removeWebhook))},

		{"GET /api/v1/repos/{repo}/refs", auth.Read, document(s.listRefs)},
		{"GET /api/v1/repos/{repo}/refs/{ref...}", auth.Read, document(s.readRef)},
		{"PUT /api/v1/repos/{repo}/refs/{ref...}", auth.Write, document(s.moveRef)},
		{"DELETE /api/v1/repos/{repo}/refs/{ref...}", auth.Write, document(s.deleteRef)},
		{"GET /api/v1/repos/{repo}/log/refs/{ref...}", auth.Read, document(s.readLog)},
		{"GET /api/v1/repos/{repo}/line/refs/{ref...}", auth.Read, document(s.readLine)},
		{"GET /api/v1/repos/{repo}/explain/refs/{ref...}", auth.Read, document(s.explainRef)},
		{"GET /api/v1/repos/{repo}/agreements/{server}/refs", auth.Read, document(s.listAgreements)},
		{"PUT /api/v1/repos/{repo}/agreements/{server}/refs/{ref...}", auth.Write, document(s.swapAgreement)},
		{commitRoute, auth.Write, document(s.createCommit)},
		{"POST /api/v1/repos/{repo}/restore", auth.Write, document(s.restoreRef)},
		{"POST /api/v1/repos/{repo}/purge/refs/{ref...}", auth.Admin, s.purge},
		{"GET /api/v1/repos/{repo}/queue", auth.Read, document(s.listChanges)},
		{"GET /api/v1/repos/{repo}/queue/{commit}", auth.Read, s.awaitChange},
		{"POST /api/v1/repos/{repo}/queue/{commit}/approvals", auth.Read, document(s.approveChange)},
		{"DELETE /api/v1/repos/{repo}/queue/{commit}", auth.Write, document(s.withdrawChange)},
		{"GET /api/v1/repos/{repo}/events", auth.Read, s.streamEvents},
		{"POST /api/v1/repos/{repo}/fsck", auth.Admin, s.checkRepo},
		{"GET /api/v1/repos/{repo}/lost", auth.Admin, untimed(s.listLost)},
		{"GET /api/v1/repos/{repo}/lost/{line}/refs/{ref...}", auth.Admin, untimed(s.readWanted)},
		{"PUT /api/v1/repos/{repo}/lost/{line}/refs/{ref...}", auth.Admin, untimed(s.salvageRef)},
		{"GET /api/v1/repos/{repo}/salvage/{line}/refs/{ref...}", auth.Admin, untimed(s.readWanted)},
		{"PUT /api/v1/repos/{repo}/salvage/{line}/refs/{ref...}", auth.Admin, untimed(s.salvageRef)},
		{"DELETE /api/v1/repos/{repo}/lost", auth.Admin, untimed(s.writeOff)},
		{"DELETE /api/v1/repos/{repo}/lost/log", auth.Admin, untimed(s.giveUpLog)},
		{"POST /api/v1/repos/{repo}/lost/log", auth.Admin, untimed(s.giveUpLogPacks)},
		{"DELETE /api/v1/repos/{repo}/lfs/{oid}", auth.Admin, document(s.deleteLFSFile)},
		{"POST /api/v1/backup/{step}", auth.Admin, s.transferStep},

		{"GET /api/v1/tokens", auth.Admin, s.listCredentials(auth.KindToken)},
		{"POST /api/v1/tokens", auth.Read, document(s.createToken)},
		{"PATCH /api/v1/tokens/{id}", auth.Admin, s.onPremise(document(s.shareCredential(auth.KindToken)))},
		{"DELETE /api/v1/tokens/{id}", auth.Read, document(s.revokeToken)},
		{"GET /api/v1/keys", auth.Admin, s.listCredentials(auth.KindKey)},
		{"POST /api/v1/keys", auth.Admin, s.onPremise(document(s.createCredential(auth.KindKey)))},
		{"PATCH /api/v1/keys/{id}", auth.Admin, s.onPremise(document(s.shareCredential(auth.KindKey)))},
		{"DELETE /api/v1/keys/{id}", auth.Admin, s.onPremise(document(s.revokeCredential(auth.KindKey)))},
		{"GET /api/v1/trusts", auth.Admin, s.listCredentials(auth.KindTrust)},
		{"POST /api/v1/trusts", auth.Admin, s.onPremise(document(s.createCredential(auth.KindTrust)))},
		{"PATCH /api/v1/trusts/{id}", auth.Admin, s.onPremise(document(s.shareCredential(auth.KindTrust)))},
		{"DELETE /api/v1/trusts/{id}", auth.Admin, s.onPremise(document(s.revokeCredential(auth.KindTrust)))},

		{"GET /api/v1/quotas", auth.Admin, document(s.listQuotas)},
		{"PUT /api/v1/quotas/{credentials}", auth.Admin, s.onPremise(document(s.setQuota))},
		{"DELETE /api/v1/quotas/{credentials}", auth.Admin, s.onPremise(document(s.removeQuota))},
		{"GET /api/v1/names", auth.Admin, untimed(s.listNamers)},
		{"DELETE /api/v1/names/{id}", auth.Admin, untimed(s.forgetNames)},

		{"GET /api/v1/status", auth.Admin, document(s.status)},
		{"GET /api/v1/settings", auth.Admin, document(s.listSettings)},
		{"PUT /api/v1/settings/{name}", auth.Admin, s.onPremise(document(s.changeSetting))},
		{"GET /api/v1/activity", auth.Admin, document(s.activity)},
		{"DELETE /api/v1/nodes/{node}", auth.Admin, s.onPremise(document(s.removeNode))},
		{"POST /api/v1/nodes/{node}/admit", auth.Admin, s.onPremise(document(s.admitNode))},
		{"POST /api/v1/nodes/{node}/keep", auth.Admin, s.onPremise(document(s.keepNode))},
		{"GET /api/v1/nodes/{node}/can-stop", auth.Admin, document(s.canStopNode)},
		{"POST /api/v1/nodes/{node}/can-stop", auth.Admin, document(s.reserveNode)},
		{"POST /api/v1/groups/{group}/resume", auth.Admin, document(s.resumeGroup)},
		{"POST /api/v1/groups/{group}/recover", auth.Admin, document(s.recoverGroup)},
		{"POST /api/v1/groups/{group}/give-up-slots", auth.Admin, document(s.giveUpSlots)},
		{"POST /api/v1/upgrade/finish", auth.Admin, document(s.finishUpgrade)},
		{"POST /api/v1/bucket/adopt", auth.Admin, document(s.adoptBucket)},

		// Metrics name no repository, ref or user, so a scraper can do with the weakest token.
		{"GET /metrics", auth.Read, plain(metricsPage)},
		{"GET /debug/pprof/{profile}", auth.Admin, profile},
	}...)
}

//go:embed openapi.yaml
var description []byte

func describe(w http.ResponseWriter, _ request) error {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(description)
	return nil
}

// profile leaves out pprof's command line, which may hold the cluster's secret.
func profile(w http.ResponseWriter, r request) error {
	switch name := r.http.PathValue("profile"); name {
	case "profile":
		pprof.Profile(w, r.http)
	case "trace":
		pprof.Trace(w, r.http)
	default:
		pprof.Handler(name).ServeHTTP(w, r.http)
	}
	return nil
}
