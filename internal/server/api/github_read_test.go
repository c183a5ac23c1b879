package api

import (
	"context"
	"iter"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/advertise"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

const demoAtGitHub = "/api/v3/repos/coppice/demo"

func (n *node) get(token, path, accept string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "token "+token)
	request.Header.Set("Accept", "application/vnd.github"+accept)
	n.mux.ServeHTTP(answer, request)
	return answer
}

func TestOddReadsAreAnsweredAsByGitHub(t *testing.T) {
	n := start(t, nil)
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "demo-empty"}, nil)
	second := n.commit(pushtest.Trunk, n.First, writing("d/f", "second")).Commit
	orphan := n.commit("refs/heads/orphan", object.ID{}, writing("f", "1")).Commit
	n.Cluster.Push("refs/tags/v1", n.First, nil)
	n.Cluster.Push("refs/heads/tags/v1", orphan, nil)
	absent := strings.Repeat("1", 40)
	for _, c := range []struct {
		path, accept string
		status       int
		says         string
	}{
		{"/contents/d/f", ".raw+json", 200, "second"},
		{"/contents/d/", ".object", 200, `"entries":[{`},
		{"/readme", ".v3.raw", 200, "hello"},
		{"/readme/d", "", 404, "Not Found"},
		{"/contents/README/f", "", 404, "Not Found"},
		{"/contents/README", ".html", 415, "raw"},
		{"/contents/README?ref=a..b", "", 404, `"message":"No commit found for the ref a..b","doc`},
		{"/commits/tags/v1", ".sha", 200, n.First.String()},
		{"/commits/heads/main^0", ".sha", 200, second.String()},
		{"/commits/main~2", "", 422, "No commit found for SHA"},
		{"/commits/main^{tree}", "", 422, "No commit found for SHA"},
		{"/commits?sha=" + absent, "", 404, "Not Found"},
		{"/commits?since=yesterday", "", 422, "since must be"},
		{"/commits?page=99999999999&per_page=-1", "", 200, "[]"},
		{"/compare/main...coppice:main", "", 200, `"identical"`},
		{"/compare/v1...main?per_page=1&page=2", "", 200, `"status":"ahead","ahead_by":1,"behind_by":0,"total_commits":1,"commits":[]}`},
		{"/compare/v1", "", 200, `"behind"`},
		{"/compare/main...orphan", "", 404, "No common ancestor"},
		{"/branches/v1", "", 404, "Branch not found"},
		{"/git/ref/heads/ma", "", 404, "Not Found"},
		{"/git/refs/heads/ma", "", 200, `[{"ref":"refs/heads/main"`},
		{"/git/refs/heads/x", "", 404, "Not Found"},
		{"/git/matching-refs/heads/x", "", 200, "[]"},
		{"/git/blobs/abc", "", 422, "40 hexadecimal"},
		{"/git/blobs/" + second.String(), "", 404, "Not Found"},
		{"/git/trees/" + absent, "", 404, "Not Found"},
		{"/git/trees/main:README", "", 422, "a commit or a tree"},
		{"/git/tags/" + second.String(), "", 404, "Not Found"},
		{"-empty/commits", "", 409, "Git Repository is empty."},
		{"-empty/contents", "", 404, "This repository is empty."},
	} {
		if got := n.get(n.admin, demoAtGitHub+c.path, c.accept); got.Code != c.status || !strings.Contains(got.Body.String(), c.says) {
			t.Errorf("%s: got %d %s, want %d and %s", c.path, got.Code, got.Body, c.status, c.says)
		}
	}
}

// unlistable stands for a store with too many refs to search them all.
type unlistable struct{ refstore.Store }

func (unlistable) List(context.Context, refstore.Range) iter.Seq2[refstore.Entry, error] {
	return func(func(refstore.Entry, error) bool) {}
}

func TestAnIDThatOneClientWasToldIsFoundByAnotherWithNoScanOfTheRefs(t *testing.T) {
	n := start(t, nil)
	tip := n.commit(topicRef, n.First, writing("d/f", "on one branch")).Commit
	n.use(unlistable{n.Cluster.Refs})
	n.Lister = advertise.New(n.Cluster.Gateway(unlistable{n.Cluster.Refs}, n.Cluster.Packs).Store, n.Catalog, func(cluster.ShardID) bool { return false })
	commit, _, err := n.gitHub(n.Token(auth.Read)).Repositories.GetCommit(t.Context(), "coppice", "demo", tip.String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	text, _, err := n.gitHub(n.Token(auth.Read)).Git.GetBlobRaw(t.Context(), "coppice", "demo", commit.Files[0].GetSHA())
	if string(text) != "on one branch" {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestASignedURLExpiresWithItsToken(t *testing.T) {
	n := start(t, nil)
	call, path := n.Call(n.Token(auth.Read)), demoAtGitHub+"/contents/README"
	call.Repo = n.Cluster.Repo
	for left, want := range map[time.Duration]int{time.Hour: 200, -time.Second: 403} {
		call.Who.Expires = time.Now().Add(left)
		if got := n.get("", path+"?"+n.SignURL(call, path, url.Values{}), ""); got.Code != want {
			t.Errorf("with %v left: got %d %s", left, got.Code, got.Body)
		}
	}
}

func TestTheLinkToTheNextPageSkipsNoRefAfterADeletion(t *testing.T) {
	n := start(t, nil)
	for _, name := range []string{"a", "b", "c", "d"} {
		n.Cluster.Push("refs/heads/"+name, n.First, nil)
	}
	link, _, _ := strings.Cut(n.get(n.admin, demoAtGitHub+"/branches?per_page=2", "").Header().Get("Link"), `>; rel="next"`)
	next := strings.TrimPrefix(link, "<")
	n.want(200, n.admin, "DELETE", "/repos/demo/refs/heads/a?old="+n.First.String(), nil, nil)
	for path, want := range map[string]string{next: "c", strings.Replace(next, "?page=2", "?page=1", 1): "b"} {
		if page := n.get(n.admin, path, "").Body.String(); !strings.HasPrefix(page, `[{"name":"`+want+`"`) {
			t.Errorf("%s should begin with %s, and gave %s", path, want, page)
		}
	}
}
