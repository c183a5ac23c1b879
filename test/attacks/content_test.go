package attacks

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/test/devcluster"
)

// open starts a GET of GitHub's API for the site's repository. The caller closes the answer.
func (s *site) open(ctx context.Context, node int, path string) (*http.Response, error) {
	url := s.cluster.Nodes[node%len(s.cluster.Nodes)].URL + "/api/v3/repos/coppice/" + s.repo + path
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	request.Header.Set("Authorization", "token "+s.token)
	request.Close = true
	return http.DefaultClient.Do(request)
}

func (s *site) mustGet(status int, path string) (*http.Response, []byte) {
	s.Helper()
	answer, err := s.open(s.Context(), 0, path)
	if err != nil {
		s.Fatal(err)
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body)
	if answer.StatusCode != status {
		s.Errorf("%s: got %d %.200s, want %d", path, answer.StatusCode, body, status)
	}
	return answer, body
}

// costlyContent lists, compares and archives a tree that doubles at every level, stalls on a large file, and commits deep paths.
func costlyContent(s *site, _ int) func(context.Context, int) {
	large := s.Commit(pushtest.Files{"large": noise(12 << 20)}, s.first)
	bomb := s.CommitTree(s.nest(s.Tree(pushtest.Files{"f": "text"}), 16, "a", "b"), large)
	s.mustPush(own+"bomb", object.ID{}, bomb, s.Pack(bomb, s.first))
	reads := []string{"/git/trees/agents/bomb?recursive=1", "/commits/agents/bomb", "/zipball/agents/bomb", "/tarball/" + large.String()}
	deep := api.NewCommit{Ref: own + "deep", Parent: s.first, Message: "deep"}
	for i := range 500 {
		deep.Files = append(deep.Files, api.NewFile{Path: api.Text(fmt.Sprint(i, strings.Repeat("/d", 2000))), Text: new(api.Text(fmt.Sprint(i)))})
	}
	var requests atomic.Int64
	return func(ctx context.Context, i int) {
		if kind := int(requests.Add(1)) % (len(reads) + 1); kind == len(reads) {
			(&api.Client{URL: s.cluster.Nodes[0].URL, Token: s.token}).Do(ctx, http.MethodPost, "/repos/"+s.repo+"/commits", deep, nil)
		} else if answer, err := s.open(ctx, i, reads[kind]); err == nil {
			if strings.Contains(reads[kind], "ball/") {
				<-ctx.Done()
			}
			answer.Body.Close()
		}
	}
}

func TestContentIsServedOnlyToThoseWhoCouldFetchIt(t *testing.T) {
	c := devcluster.Start(t, "--nodes=1", "--replicas=1")
	s, other := newSite(t, c, "private"), newSite(t, c, "other").as("--write")
	files := pushtest.Files{"page.html": "<script>alert(1)</script>"}
	tree, blob := s.Tree(files), s.Add(object.TypeBlob, []byte(files["page.html"]))
	tip := s.CommitTree(tree, s.first)
	s.mustPush(trunk, s.first, tip, s.Pack(tip, s.first))
	reader := s.as("--read")
	for _, path := range []string{
		"/contents/page.html?ref=" + tip.String(), "/git/blobs/" + blob.String(), "/git/trees/" + tree.String(), "/git/commits/" + tip.String(),
		"/commits/" + tip.String(), "/commits?sha=" + tip.String(), "/compare/main..." + tip.String(), "/tarball/" + tip.String(),
		"/commits/" + tip.String()[:9],
	} {
		reader.mustGet(http.StatusOK, path) // Now it is cached.
		other.mustGet(map[bool]int{true: 422, false: 404}[strings.HasPrefix(path, "/commits/")], path)
		s.holding(other.token).mustGet(http.StatusNotFound, path)
		s.holding("").mustGet(http.StatusUnauthorized, path)
	}
	stolen := api.NewCommit{Ref: own + "x", Parent: tip, Message: "m", Files: []api.NewFile{{Path: "page.html", Mode: "100755"}}}
	if status, _ := other.api(http.MethodPost, "/repos/other/commits", stolen); status != http.StatusUnprocessableEntity {
		t.Errorf("a commit on another repository's got %d", status)
	}

	minted, stranger := reader.mint(auth.Read), s.holding("")
	var file struct {
		Link string `json:"download_url"`
	}
	_, body := minted.mustGet(http.StatusOK, "/contents/page.html")
	json.Unmarshal(body, &file)
	_, link, _ := strings.Cut(file.Link, "/private")
	if answer, body := stranger.mustGet(http.StatusOK, link); string(body) != files["page.html"] ||
		!strings.HasPrefix(answer.Header.Get("Content-Type"), "text/plain") || answer.Header.Get("X-Content-Type-Options") != "nosniff" {
		t.Errorf("a link gives %q as %v", body, answer.Header)
	}
	for old, changed := range map[string]string{
		"page.html": "README", tip.String(): "main", "/contents/page.html": "/tarball", "?": "?page=2&", "token=": "token=AAAA",
	} {
		stranger.mustGet(http.StatusForbidden, strings.Replace(link, old, changed, 1))
	}
	other.holding("").mustGet(http.StatusForbidden, link)
	s.holding(link[strings.LastIndexByte(link, '=')+1:]).mustGet(http.StatusUnauthorized, "/contents/page.html")
	s.admin("token", "revoke", minted.token)
	stranger.mustGet(http.StatusForbidden, link)
}
