package scenarios

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// balancer sends each request to the next node, and returns the repository's URL. It calls meanwhile
// before it passes on the first request for objects, which is after the client has been shown the refs.
func balancer(t *testing.T, c *devcluster.Cluster, meanwhile func()) string {
	var requests atomic.Int64
	var called atomic.Bool
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		node, _ := url.Parse(c.Nodes[int(requests.Add(1))%len(c.Nodes)].URL)
		r.SetURL(node)
		r.Out.SetBasicAuth("reader", c.Token)
	}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if inflated, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
			body, _ = io.ReadAll(inflated)
		}
		if bytes.Contains(body, []byte("want")) && !called.Swap(true) {
			meanwhile()
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/" + devcluster.Repo + ".git"
}

func TestACloneGetsWhatWasListedWhateverHappensMeanwhile(t *testing.T) {
	t.Parallel()
	c := devcluster.Start(t)
	if _, err := c.Coppice("policy", "set", devcluster.Repo, "main", "--allow-force"); err != nil {
		t.Fatal(err)
	}
	author, origin := gittest.New(t), c.GitURL(0, "author", devcluster.Repo)
	commits := 0
	commit := func(parent string) string {
		commits++
		return author.Run("commit-tree", "-p", parent, "-m", fmt.Sprint(commits), parent+"^{tree}")
	}
	author.Write("README", []byte("hello"))
	root := author.Commit()

	for i, flags := range []string{
		"--depth=1", "--depth=1 --no-single-branch", "--branch=forced --depth=1", "--branch=deleted --single-branch",
		"--filter=tree:0", "--mirror", "--config=protocol.version=0", "--no-tags",
	} {
		listed := map[string]string{"main": commit(root), "forced": commit(root), "deleted": commit(root)}
		for branch, tip := range listed {
			author.Run("push", origin, "+"+tip+":refs/heads/"+branch)
		}
		trunk := commit([]string{listed["main"], root}[i%2]) // It moves on, or is forced.
		race := []string{"push", origin, "+" + trunk + ":main", "+" + commit(root) + ":forced", ":deleted"}
		from := balancer(t, c, func() {
			if _, err := author.Try(nil, race...); err != nil {
				t.Error(err)
			}
		})
		reader := gittest.New(t)
		if err := all(reader, "clone "+flags+" "+from+" clone", "-C clone fsck --full"); err != nil {
			t.Errorf("%s: %v", flags, err)
			continue
		}
		refs := reader.Run("-C", "clone", "for-each-ref", "--format=%(refname:lstrip=-1) %(objectname)")
		for row := range strings.Lines(refs) {
			if branch, tip, _ := strings.Cut(strings.TrimSpace(row), " "); branch != "HEAD" && tip != listed[branch] {
				t.Errorf("%s: %s is at %s, and was listed at %s", flags, branch, tip, listed[branch])
			}
		}
	}
}

func TestAMirrorOfThousandsOfUnlistedBranchesSurvivesTheirChanges(t *testing.T) {
	t.Parallel()
	branches := 300
	if os.Getenv("COPPICE_LONG") != "" {
		branches = 7_500
	}
	c := devcluster.Start(t)
	if _, err := c.Coppice("policy", "config", devcluster.Repo, "--list-limit=1", "--unlist=refs/"); err != nil {
		t.Fatal(err)
	}
	author, origin := gittest.New(t), c.GitURL(0, "author", devcluster.Repo)
	author.Write("README", []byte("hello"))
	root := author.Commit()
	var script bytes.Buffer
	for i := range branches {
		fmt.Fprintf(&script, "commit refs/heads/agents/%d\ncommitter A <a@example.com> %[1]d +0000\ndata 0\nfrom %s\n", i, root)
	}
	author.Pipe(script.Bytes(), "fast-import", "--quiet")
	if _, err := c.Coppice("import", devcluster.Repo, author.Dir); err != nil {
		t.Fatal(err)
	}
	race := []string{"push", origin + "/~", ":agents/1", "+main:agents/2"}
	from := balancer(t, c, func() {
		if _, err := author.Try(nil, race...); err != nil {
			t.Error(err)
		}
	})
	reader := gittest.New(t)
	if err := all(reader, "clone --mirror "+from+"/~ mirror"); err != nil {
		t.Fatal(err)
	}
	if reader.Run("-C", "mirror", "for-each-ref") != author.Run("for-each-ref") {
		t.Error("the mirror differs from what was listed")
	}
}
