package mirror

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func serveDemo(t *testing.T) (*gatewaytest.Gateway, http.Handler) {
	g := gatewaytest.New(t, pushtest.NewCluster(t))
	return g, g.Handler(api.New(api.Config{Catalog: g.Catalog, Gateway: g.Gateway, ObjectDB: g.Cluster.Store, Watcher: g.Cluster.Refs}))
}

func TestNoRepositoryIsCalledAbsentOnTheWordOfANodeThatIsCutOff(t *testing.T) {
	g, handler := serveDemo(t)
	server := httptest.NewServer(handler)
	defer server.Close()
	client := &api.Client{URL: server.URL, Token: g.Token(auth.Admin)}
	g.Catalog.CutOff(func() bool { return true })
	if _, found, err := importer.FindRepo(t.Context(), client, "demo"); !found {
		t.Errorf("a repository that the node knows is not found: %v", err)
	}
	if _, _, err := importer.FindRepo(t.Context(), client, "new"); err == nil {
		t.Error("a repository that may be new is called absent")
	}
}

func TestARoundThatFindsItsRepositoryLateStillListsIt(t *testing.T) {
	g, handler := serveDemo(t)
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/repos" && !asked.Swap(true) {
			fmt.Fprint(w, `{"repos":[]}`)
			return
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	old := t.TempDir()
	gittest.New(t).Run("init", "--bare", "--initial-branch=main", old)
	client := &api.Client{URL: server.URL, Token: g.Token(auth.Admin)}
	m, err := Open(t.Context(), Config{Client: client, Repo: "demo", URL: "file://" + old, Dir: t.TempDir(), Push: []cluster.Pattern{pushtest.Trunk}})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if report, err := m.Round(t.Context(), &importer.Progress{Tell: func(string) {}}); err != nil || len(report.Out) != 1 {
		t.Errorf("trunk should go out, and the round gave %+v, %v", report, err)
	}
}
