package api

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

// A node of release 065f5527 would drop the note of that rule, and so make the branch trunk for good.
func TestABranchWithARuleStandsInOnlyFromFormat4(t *testing.T) {
	const first, production = "refs/heads/first", "refs/heads/production"
	for format, want := range map[int]string{cluster.OldestServedFormat: first, cluster.Format4: production} {
		n := start(t, nil)
		var made Committed
		n.want(200, n.admin, "POST", "/repos", Repo{Name: "app"}, nil)
		n.want(200, n.admin, "POST", "/repos/app/commits", NewCommit{Ref: first, Message: "m", Files: []NewFile{writing("a", "1")}}, &made)
		if err := n.Catalog.Update(t.Context(), func(s *cluster.State) error {
			s.Version.Format = format
			s.Repos["app"].Rules = []cluster.Rule{{Refs: production, NoForce: true}}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		n.want(200, n.admin, "DELETE", "/repos/app/"+first+"?old="+made.Commit.String(), nil, nil)
		n.want(200, n.admin, "PUT", "/repos/app/"+production, Swap{New: made.Commit}, nil)
		if got := n.Catalog.State().Repos["app"].Trunk; got != want {
			t.Errorf("in format %d trunk is %s, want %s", format, got, want)
		}
	}
}
