package api

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestABranchWithARuleStandsIn(t *testing.T) {
	const first, production = "refs/heads/first", "refs/heads/production"
	n := start(t, nil)
	var made Committed
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "app"}, nil)
	n.want(200, n.admin, "POST", "/repos/app/commits", NewCommit{Ref: first, Message: "m", Files: []NewFile{writing("a", "1")}}, &made)
	if err := n.Catalog.Update(t.Context(), func(s *cluster.State) error {
		s.Repos.Get("app").Rules = []cluster.Rule{{Refs: production, NoForce: true}}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	n.want(200, n.admin, "DELETE", "/repos/app/"+first+"?old="+made.Commit.String(), nil, nil)
	n.want(200, n.admin, "PUT", "/repos/app/"+production, Swap{New: made.Commit}, nil)
	if got := n.Catalog.State().Repos.Get("app").Trunk; got != production {
		t.Errorf("trunk is %s", got)
	}
}
