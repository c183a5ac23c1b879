// Package gatewaytest is a whole gateway over a cluster in memory, for tests of what clients are told.
package gatewaytest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/fetch"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// Gateway serves the repository "demo", whose trunk has one commit.
type Gateway struct {
	*gateway.Gateway
	Cluster *pushtest.Cluster
	Client  *pushtest.Client
	First   object.ID

	t testing.TB
}

// New returns a Gateway over a cluster.
func New(t testing.TB, c *pushtest.Cluster) *Gateway {
	registry := catalog.NewMemory(*c.State())
	c.Follow(registry)
	quotas := quota.NewMeter(registry)
	g := &Gateway{Cluster: c, Client: pushtest.NewClient(), t: t, Gateway: gateway.New(gateway.Config{
		Catalog:  registry,
		Quotas:   quotas,
		Lister:   advertise.New(c.Store, registry, func(cluster.ShardID) bool { return false }),
		Pusher:   c.Pusher,
		ObjectDB: c.Store,
		RefDB:    c.Store.RefDB,
		Lander:   mergequeue.New(mergequeue.Config{Store: c.Store, Pusher: c.Pusher, Catalog: registry, Quotas: quotas}),
		Fetcher:  fetch.New(c.Store, fetch.Config{}),
	})}
	g.First = g.Client.Commit(pushtest.Files{"README": "hello"})
	c.Push(pushtest.Trunk, g.First, g.Client.Pack(g.First))
	return g
}

// Token returns a new token with some access to the repository, which edit may change.
func (g *Gateway) Token(access auth.Access, edit ...func(*auth.Credential)) string {
	secret := auth.NewSecret()
	record := auth.NewToken(secret, access.String(), auth.Grant{Access: access})
	if access != auth.Admin {
		record.Repos = []cluster.RepoID{g.Cluster.Repo.ID}
	}
	for _, edit := range edit {
		edit(&record)
	}
	if err := g.Catalog.PutCredential(g.t.Context(), record); err != nil {
		g.t.Fatal(err)
	}
	return secret
}

// Call returns a call that was made with a token, and has ended.
func (g *Gateway) Call(token string) (call *gateway.Call) {
	request := httptest.NewRequestWithContext(g.t.Context(), http.MethodGet, "/", nil)
	request.SetBasicAuth("", token)
	g.Serve(httptest.NewRecorder(), request, gateway.Endpoint{
		Op: "api", Access: auth.Read,
		Serve: func(_ http.ResponseWriter, _ *http.Request, c *gateway.Call) error {
			call = c
			return nil
		},
		Refuse: func(_ http.ResponseWriter, _ *gateway.Call, problem *gateway.Problem) { g.t.Fatal(problem) },
	})
	return call
}
