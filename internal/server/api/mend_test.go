package api

import (
	"net/http/httptest"
	"testing"

	"coppice.dev/coppice/internal/maintain/mend"
)

func TestThePacksOfTheLogToGiveUpAreReadFromTheBody(t *testing.T) {
	n := start(t, nil)
	server := httptest.NewServer(n.Handler(New(Config{Catalog: n.Catalog, Gateway: n.Gateway.Gateway, Mender: mend.New(n.Cluster.Store, "")})))
	defer server.Close()
	n.url = server.URL
	n.want(200, n.admin, "POST", "/repos/demo/lost/log", LogPacks{Packs: []string{"none"}}, nil)
}
