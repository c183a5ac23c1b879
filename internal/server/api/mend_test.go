package api

import (
	"net/http/httptest"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/reflog"
)

func TestThePacksOfTheLogToGiveUpAreReadFromTheBody(t *testing.T) {
	n := start(t, nil)
	server := httptest.NewServer(n.Handler(New(Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway, Mender: mend.New(n.Cluster.Store, "")})))
	defer server.Close()
	n.url = server.URL
	n.want(200, n.admin, "POST", "/repos/demo/lost/log", LogPacks{Packs: []string{"none"}}, nil)
}

func TestAPageThatReachesALostPartOfTheLogFails(t *testing.T) {
	n := start(t, nil)
	n.Catalog.UpdateRepo(t.Context(), "demo", func(r *cluster.Repo) error { r.LogRetention = time.Hour; return nil })
	db, repo, upTo := n.Cluster.Store.RefDB, n.Catalog.State().RepoNamed("demo").ID, time.Now().Truncate(time.Second)
	record, err := db.Read(t.Context(), repo, "refs/heads/a")
	if err != nil {
		t.Fatal(err)
	}
	archive, err := db.Archive(t.Context(), repo, record.Key.Slot())
	if err != nil {
		t.Fatal(err)
	}
	archive.Line.Packs = []line.Pack{{Last: line.Position(upTo.Unix())}}
	if _, err := reflog.Drop(t.Context(), db, archive, 0); err != nil {
		t.Fatal(err)
	}

	var log Log
	n.want(410, n.admin, "GET", "/repos/demo/log/refs/heads/a", nil, nil)
	n.want(200, n.admin, "GET", "/repos/demo/log/refs/heads/a?partial=true", nil, &log)
	if !log.LostBefore.Equal(upTo) {
		t.Errorf("what is left is %+v", log)
	}
}
