package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-github/v93/github"

	"coppice.dev/coppice/internal/cluster/auth"
)

func TestGitHubsClientReportsAndReadsStatuses(t *testing.T) {
	n, ctx := start(t, nil), t.Context()
	n.Cluster.Push("refs/heads/team/topic", n.First, nil)
	repos := n.gitHub(n.Token(auth.Write)).Repositories
	for _, step := range []struct {
		context, state, combined string
		count                    int
	}{
		{"", "", "pending", 0}, {"ci/unit", "success", "success", 1}, {"", "pending", "pending", 2},
		{"CI/Unit", "error", "failure", 2}, {"ci/unit", "success", "pending", 2}, {"default", "success", "success", 2},
	} {
		if step.state != "" {
			made, answer, err := repos.CreateStatus(ctx, "coppice", "demo", n.First.String(),
				github.RepoStatus{State: &step.state, Context: &step.context, TargetURL: new("https://ci.example/1")})
			if err != nil || answer.StatusCode != http.StatusCreated || made.GetID() == 0 || made.GetCreator().GetLogin() != "write" {
				t.Fatalf("%+v: %v, %v", step, made, err)
			}
		}
		all, _, err := repos.GetCombinedStatus(ctx, "coppice", "demo", "team/topic", nil)
		if err != nil || all.GetState() != step.combined || all.GetTotalCount() != step.count || all.GetSHA() != n.First.String() {
			t.Fatalf("%+v: %v, %v", step, all, err)
		}
	}
	page, answer, err := repos.ListStatuses(ctx, "coppice", "demo", "main", &github.ListOptions{Page: 2, PerPage: 2})
	if err != nil || len(page) != 2 || page[0].GetState() != "error" || page[1].GetContext() != "default" || answer.NextPage != 3 {
		t.Errorf("%v, %v", page, err)
	}
	if _, answer, _ := repos.ListStatuses(ctx, "coppice", "demo", "absent", nil); answer.StatusCode != http.StatusNotFound {
		t.Errorf("the statuses of no commit: %d", answer.StatusCode)
	}
}

func TestStatusesAreCheckedAndBounded(t *testing.T) {
	n := start(t, nil)
	n.require("ci")
	repos := n.gitHub(n.admin).Repositories
	post := func(commit string, status github.RepoStatus) int {
		_, answer, _ := repos.CreateStatus(t.Context(), "coppice", "demo", commit, status)
		return answer.StatusCode
	}
	first, success, long := n.First.String(), new("success"), new(strings.Repeat("x", 5000))
	for _, bad := range []github.RepoStatus{
		{}, {State: new("pass")}, {State: success, Context: long}, {State: success, Context: new("a\x00b")},
		{State: success, Description: long}, {State: success, TargetURL: new("javascript:alert(1)")},
	} {
		if got := post(first, bad); got != http.StatusUnprocessableEntity {
			t.Errorf("%.100v: %d", bad, got)
		}
	}
	for range 20 {
		post(first, github.RepoStatus{State: success})
	}
	if all, _, err := repos.ListStatuses(t.Context(), "coppice", "demo", first, nil); len(all) != 16 {
		t.Errorf("%d statuses of one name are kept: %v", len(all), err)
	}
	for i := range 100 {
		if got := post(first, github.RepoStatus{State: success, Context: new(fmt.Sprint(i))}); (got == http.StatusCreated) != (i < 99) {
			t.Errorf("name %d: %d", i+2, got)
		}
	}
	if got := post(first, github.RepoStatus{State: success, Context: new("ci")}); got != http.StatusCreated {
		t.Errorf("other names have crowded out a required one: %d", got)
	}
}

func TestAStatusIsChargedForWhatItStores(t *testing.T) {
	n := start(t, nil)
	if status := n.call(n.admin, "PUT", "/quotas/write", map[string]int{"bytes_per_day": 4000}, nil); status != http.StatusOK {
		t.Fatalf("the quota got %d", status)
	}
	repos := n.gitHub(n.Token(auth.Write)).Repositories
	for _, letter := range []string{"a", "<"} {
		_, _, err := repos.CreateStatus(t.Context(), "coppice", "demo", n.First.String(),
			github.RepoStatus{State: new("success"), Description: new(strings.Repeat(letter, 1000))})
		if fits := letter == "a"; fits != (err == nil) {
			t.Errorf("a thousand of %q got %v", letter, err)
		}
	}
}
