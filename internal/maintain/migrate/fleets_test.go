package migrate

import (
	"context"
	"fmt"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// firstShardOnly has every ref on the first of its shards.
type firstShardOnly struct{ refstore.Store }

func (s firstShardOnly) ScanShard(
	ctx context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, _ ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	if shard != 1 {
		return nil, nil
	}
	return s.Store.ScanShard(ctx, shard, kind, visit)
}

func TestFormat5DeclaresOnlyTheNamesThatPassedForFleetsAndHintsTheOthersRefs(t *testing.T) {
	c, git := pushtest.NewCluster(t), pushtest.NewClient()
	tip := git.Commit(pushtest.Files{"a": "1"})
	model := c.Push(pushtest.Trunk, tip, git.Pack(tip))
	users := map[string]struct {
		folder     string
		refs, tips int
		isFleet    bool
	}{
		"agent":  {"refs/heads/", fleetRefs, fleetTips, true},
		"ann":    {"refs/heads/", 300, 300, false},
		"bot":    {"refs/heads/", fleetRefs, fleetTips - 1, false},
		"tagger": {"refs/tags/", fleetRefs, 300, false},
		"bulk":   {"refs/tags/", manyRefs, 1, true},
		"mover":  {"refs/heads/listed/", manyRefs, fleetTips, false},
	}
	c.Repo.Listing.Unlist(cluster.Unlisted{Prefix: "refs/"})
	c.Repo.Listing.ListAlways("refs/heads/listed/")
	for name, user := range users {
		for i := range user.refs {
			r := *model
			r.Key.Name, r.Pusher, r.Tip[0] = fmt.Sprint(user.folder, name, "/", i), "writer:"+name, byte(i%user.tips)
			r.Tip[1] = byte(i % user.tips >> 8)
			if _, err := c.Refs.Swap(t.Context(), refstore.Txn{Steps: []refstore.Step{{Key: r.Key, Put: r.Encode()}}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	state := cluster.State{
		Version: cluster.Version{Format: 4}, Repos: cluster.ReposOf(c.Repo), Shards: map[cluster.ShardID]cluster.Shard{1: {}, 2: {}},
	}
	for slot := range state.Owners {
		state.Owners[slot] = cluster.ShardID(1 + slot%2)
	}
	registry := catalog.NewMemory(state)
	repos := map[string]cluster.RepoID{"writer": c.Repo.ID, "reader": c.Repo.ID, "elsewhere": c.Repo.ID + 1}
	for name, repo := range repos {
		token := auth.NewToken(name, name, auth.Grant{Access: auth.Read, Repos: []cluster.RepoID{repo}})
		if err := registry.PutCredential(t.Context(), token); err != nil {
			t.Fatal(err)
		}
	}
	stores := Stores{Catalog: registry, Refs: firstShardOnly{c.Refs}, ObjectDB: c.Store}
	wantFleetsAfter := func(step func(context.Context, Stores) error) {
		t.Helper()
		for range 2 {
			if err := step(t.Context(), stores); err != nil {
				t.Fatal(err)
			}
		}
		for token, repo := range repos {
			for name, user := range users {
				who, err := auth.NewChecker(registry).Check(t.Context(), name, token)
				if want := user.isFleet && repo == c.Repo.ID; err != nil || who.IsShared() != want {
					t.Errorf("%s with the token %s is shared: %v (%v)", name, token, who.IsShared(), err)
				}
			}
		}
	}
	wantFleetsAfter(declareFleets)

	err := registry.EditCredentials(t.Context(), func(c auth.Credential) (auth.Credential, bool) { // as release 0.5 left them
		c, _ = c.WithSharedUsers([]string{"mover"})
		c.SharedUsersCounted = false
		return c, true
	})
	if err != nil {
		t.Fatal(err)
	}
	wantFleetsAfter(RecountFleets)
	stores.Refs = nil // No ref is read again.
	wantFleetsAfter(RecountFleets)

	for name, isPast := range map[string]bool{"ann": false, "bot": true} { // as a restore does
		err := DeclareIfPast(t.Context(), registry, c.Store.RefDB, c.Repo.ID, refdb.Owner{Credential: "writer", Person: name}, 300)
		if who, _ := auth.NewChecker(registry).Check(t.Context(), name, "writer"); err != nil || who.IsShared() != isPast {
			t.Errorf("after a restore, %s is shared: %v (%v)", name, who.IsShared(), err)
		}
	}
}
