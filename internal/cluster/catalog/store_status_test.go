package catalog

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestStatusNamesTheRepositoriesThatHaveLostPacks(t *testing.T) {
	state := &cluster.State{Repos: cluster.ReposOf(
		&cluster.Repo{ID: 1, Name: "served"},
		&cluster.Repo{ID: 2, Name: "~2", Hidden: &cluster.Hidden{Phase: cluster.Restoring, Name: "forgotten"}},
		&cluster.Repo{ID: 3, Name: "~3", Hidden: &cluster.Hidden{Phase: cluster.Deleted, Name: "dropped"}},
		&cluster.Repo{ID: 6, Name: "~6", Hidden: &cluster.Hidden{Phase: cluster.Restoring, Name: "served"}},
		&cluster.Repo{ID: 4, Name: "sound"},
	)}
	s := &Status{Health: Healthy, Nodes: []NodeStatus{{Name: "n1", Leaving: true}}}
	s.addStores(state, []cluster.Node{{Name: "n1", Leaving: true}}, []*pong{{Store: StoreReport{LostPacks: 4, LostIn: []cluster.RepoID{1, 2, 3, 5, 6}}}})
	advice := strings.Join(s.Advice, "\n")
	for _, want := range []string{"served", "`coppice repo delete forgotten`", "`coppice repo undelete dropped`", "removal", "grace period"} {
		if !strings.Contains(advice, want) || strings.Contains(advice, "sound") {
			t.Errorf("the advice should have %q, and no sound repository:\n%s", want, advice)
		}
	}
	if strings.Contains(advice, "delete served") {
		t.Errorf("the advice would delete a served repository:\n%s", advice)
	}
	if public := strings.Join(s.Essentials().Advice, "\n"); strings.Contains(public, "forgotten") {
		t.Errorf("an unconfirmed token is told:\n%s", public)
	}
}

func TestAClusterWithAFullShardIsDegraded(t *testing.T) {
	s := &Status{Health: Healthy, Nodes: []NodeStatus{{Name: "n1"}}}
	s.addStores(&cluster.State{}, []cluster.Node{{Name: "n1"}}, []*pong{{Store: StoreReport{FullShards: []cluster.ShardID{2}}}})
	if s.Health != Degraded || !strings.Contains(strings.Join(s.Advice, " "), "shard-2") {
		t.Errorf("it is %s: %v", s.Health, s.Advice)
	}
}
