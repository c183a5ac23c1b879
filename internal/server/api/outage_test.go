package api

import (
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
)

// The shards are up, and confirm the token. They know nothing of what has been added to the catalog.
func TestANodeThatCannotReachTheCatalogListsNothingFromItsCopyUnasked(t *testing.T) {
	n := start(t, nil)
	reader := n.Token(auth.Read)
	n.Catalog.CutOff(func() bool { return true })

	notOfTheCatalog := []string{"GET /api/v1/openapi.yaml", "GET /api/v1/activity"}
	for _, route := range new(server).routes() {
		path, isList := strings.CutPrefix(route.pattern, "GET /api/v1")
		isExempt := slices.Contains(outageRoutes, route.pattern) || slices.Contains(notOfTheCatalog, route.pattern)
		if isList && !isExempt && !strings.Contains(path, "{repo}") {
			n.want(503, n.admin, "GET", path, nil, nil)
		}
	}
	n.want(503, n.admin, "GET", "/repos/demo/webhooks", nil, nil)
	n.want(503, reader, "GET", "/repos?stale=false", nil, nil)

	var old Repos
	if n.want(200, reader, "GET", "/repos?stale=true", nil, &old); !old.Unconfirmed || len(old.Repos) != 1 {
		t.Errorf("asked for an old list, it gave %+v", old)
	}
}

func TestANodeThatCannotReachTheCatalogMintsOnlyForTheRepositoriesThatItKnows(t *testing.T) {
	n := start(t, nil)
	reader := n.Token(auth.Read)
	mint := func(status int, repo string) {
		t.Helper()
		n.want(status, reader, "POST", "/tokens", NewCredential{Permission: Permission{Access: auth.Read, Repo: repo}}, nil)
	}
	mint(404, "restored")
	n.Catalog.CutOff(func() bool { return true })
	mint(503, "restored")
	mint(200, "demo")
}
