package api

import (
	"encoding/base64"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/google/go-github/v93/github"

	"coppice.dev/coppice/internal/cluster/auth"
)

// gitHub returns GitHub's usual client, aimed at the node.
func (n *node) gitHub(token string) *github.Client {
	client, err := github.NewClient(github.WithEnterpriseURLs(n.url, n.url), github.WithAuthToken(token))
	if err != nil {
		n.t.Fatal(err)
	}
	return client
}

func TestGitHubsClientReadsARepository(t *testing.T) {
	n := start(t, nil)
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "acme/policy", Trunk: "refs/heads/master"}, nil)
	repo, _, err := n.gitHub(n.admin).Repositories.Get(t.Context(), "acme", "policy")
	if err != nil || repo.GetDefaultBranch() != "master" || repo.GetCloneURL() != n.url+"/acme/policy.git" {
		t.Errorf("%v, %v", repo, err)
	}
	reader := n.gitHub(n.Token(auth.Read))
	repo, _, err = reader.Repositories.Get(t.Context(), "coppice", "demo")
	if err != nil || repo.GetFullName() != "coppice/demo" || repo.GetPermissions().GetPush() {
		t.Errorf("%v, %v", repo, err)
	}
	_, _, other := reader.Repositories.Get(t.Context(), "acme", "policy")
	_, _, unserved := reader.Issues.Get(t.Context(), "coppice", "demo", 1)
	_, _, stranger := n.gitHub(auth.NewSecret()).Repositories.Get(t.Context(), "coppice", "demo")
	for err, want := range map[error]string{other: "Not Found", unserved: "Not Found", stranger: "Bad credentials"} {
		if refusal, ok := errors.AsType[*github.ErrorResponse](err); !ok || refusal.Message != want || len(refusal.Errors) != 1 {
			t.Errorf("got %v, want %s with a reason", err, want)
		}
	}
}

func TestATokenIsGivenInAnyOfGitHubsWays(t *testing.T) {
	n := start(t, nil)
	basic := func(text string) string { return "Basic " + base64.StdEncoding.EncodeToString([]byte(text)) }
	for _, header := range []string{"token " + n.admin, "Bearer " + n.admin, basic("me:" + n.admin), basic(n.admin + ":x-oauth-basic")} {
		request, answer := httptest.NewRequest(http.MethodGet, "/api/v3/repos/coppice/demo", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", header)
		if n.mux.ServeHTTP(answer, request); answer.Code != http.StatusOK {
			t.Errorf("%s: %d %s", header, answer.Code, answer.Body)
		}
	}
}
