package catalog

import (
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

func TestStatusAdvisesAnUndeletionOnlyAsItWouldWork(t *testing.T) {
	state := &cluster.State{}
	hide := func(repo *cluster.Repo) {
		state.Hide(repo, cluster.Hidden{Phase: cluster.Deleted, Name: "app", Since: time.Unix(int64(repo.ID), 0)})
	}
	require := func(words string) {
		t.Helper()
		var s Status
		if s.nameDamagedRepos(NewMemory(*state).State(), []cluster.RepoID{1}); !strings.Contains(strings.Join(s.Advice, ""), words) {
			t.Errorf("the advice is %q, want %q", s.Advice, words)
		}
	}
	hide(&cluster.Repo{ID: 1, Name: "app"})
	require("or run `coppice repo undelete app`")
	state.Repos.Put(&cluster.Repo{ID: 2, Name: "app"})
	require("rename")
	hide(state.Repos.Get("app"))
	require("a later one")
}
