package mirror

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/server/api"
)

// A round brings a tip and dies before it records that. The other server goes back to the agreed tip, so that only this side seems to have moved.
func TestAStaleAgreementForcesNothingWhereThereIsNoLog(t *testing.T) {
	g, handler := serveDemo(t)
	if err := g.Catalog.UpdateRepo(t.Context(), "demo", func(repo *cluster.Repo) error { repo.LogRetention = 0; return nil }); err != nil {
		t.Fatal(err)
	}
	var dies atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if dies.Load() && r.Method == http.MethodPut && strings.Contains(r.URL.Path, agreementsPath) {
			w.WriteHeader(http.StatusTeapot)
			return
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	client := &api.Client{URL: server.URL, Token: g.Token(auth.Admin)}
	here, old, work := strings.Replace(server.URL, "//", "//someone:"+client.Token+"@", 1)+"/demo.git", t.TempDir(), gittest.New(t)
	work.Run("clone", "--bare", here, old)
	m, err := Open(t.Context(), Config{Client: client, Repo: "demo", URL: "file://" + old, Dir: t.TempDir(), Push: []cluster.Pattern{"refs/heads/*"}})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	const topic = "refs/heads/topic"
	round := func() (Report, error) { return m.Round(t.Context(), &importer.Progress{Tell: func(string) {}}) }

	agreed := work.Commit()
	work.Run("push", old, "HEAD:"+topic)
	if _, err := round(); err != nil {
		t.Fatal(err)
	}
	work.Commit()
	work.Run("push", old, "HEAD:"+topic)
	dies.Store(true)
	if report, err := round(); err == nil || len(report.In) != 1 {
		t.Fatalf("the round should bring the tip and fail, and gave %+v, %v", report, err)
	}
	dies.Store(false)
	work.Run("push", "--force", old, agreed+":"+topic)
	work.Run("switch", "--orphan", "rewritten")
	work.Write("other", nil)
	work.Run("push", "--force", here, work.Commit()+":"+topic)

	report, err := round()
	if there := work.Run("--git-dir", old, "rev-parse", topic); err != nil || there != agreed || len(report.Held) != 1 {
		t.Errorf("the other server is at %s and should be at %s, after %+v, %v", there, agreed, report, err)
	}
}
