package migrate

import (
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestFormat4GivesRefsBackToCredentialsWhoseNamesHaveAColon(t *testing.T) {
	ann, cut := refdb.Owner{Credential: "team:agents", Person: "ann"}, refdb.Owner{Credential: "team", Person: "agents:ann"}
	bob, job := refdb.Owner{Credential: "laptop", Person: "bob"}, refdb.Owner{Credential: "ci", Person: "repo:x"}
	records := map[string]struct {
		pusher       string
		stored, want []refdb.Owner
	}{
		"refs/heads/untouched":    {"team:agents:ann", nil, []refdb.Owner{ann}},
		"refs/heads/stored-cut":   {"laptop:bob", []refdb.Owner{cut, bob}, []refdb.Owner{ann, bob}},
		"refs/heads/pushed-again": {"team:agents:ann", []refdb.Owner{cut, ann}, []refdb.Owner{ann}},
		"refs/heads/a-subjects":   {"ci:repo:x", nil, []refdb.Owner{job}},
	}
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	tip := git.Commit(pushtest.Files{"a": "1"})
	for ref, old := range records {
		c.Push(ref, tip, git.Pack(tip))
		r := *c.Record(ref)
		r.Pusher, r.Owners = old.pusher, old.stored
		if _, err := c.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Expect: r.Version, Put: r.Encode()}}}); err != nil {
			t.Fatal(err)
		}
	}
	registry := catalog.NewMemory(cluster.State{Version: cluster.Version{Format: 3}, Repos: cluster.ReposOf(c.Repo)})
	for name, kind := range map[string]auth.Kind{"team:agents": auth.KindToken, "ci": auth.KindTrust, "ci:repo": auth.KindToken} {
		if err := registry.PutCredential(t.Context(), auth.Credential{ID: name, Name: name, Kind: kind}); err != nil {
			t.Fatal(err)
		}
	}
	outdated := c.Record("refs/heads/stored-cut")
	if err := Steps.Cluster(t.Context(), Stores{Catalog: registry, Refs: c.Refs, ObjectDB: c.Store}, 4); err != nil {
		t.Fatal(err)
	}
	if err := Uncut(t.Context(), c.Store.RefDB, outdated, []string{ann.Credential}); err != nil {
		t.Errorf("beside a push: %v", err)
	}
	for ref, r := range records {
		if got := owners.Of(c.Record(ref)); !slices.Equal(got, r.want) {
			t.Errorf("%s is owned by %v, and not by %v", ref, got, r.want)
		}
	}
}
