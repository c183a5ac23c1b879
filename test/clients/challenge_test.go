package clients

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/recent"
)

// diesAfterTheChallenge returns the URL of a server that answers Git's first request, which has no token, and no other.
func diesAfterTheChallenge(t *testing.T, server http.Handler, token string) string {
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			panic(http.ErrAbortHandler)
		}
		server.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return strings.Replace(front.URL, "//", "//ann:"+token+"@", 1) + "/demo.git"
}

// Git goes by the last status that it has seen, so it takes the challenge for a refusal of the token that it then sent.
func TestGitBlamesItsTokenIfAnyServerDiesAfterTheChallenge(t *testing.T) {
	recent.Use(t)
	c, git := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t)
	node, err := url.Parse(c.Nodes[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	stock, err := bench.Stock(t.TempDir(), c.Token)
	if err != nil {
		t.Fatal(err)
	}
	for name, server := range map[string]http.Handler{"Coppice": httputil.NewSingleHostReverseProxy(node), "Git's own server": stock} {
		remote := diesAfterTheChallenge(t, server, c.Token)
		if _, err := git.Try(nil, "ls-remote", remote); err == nil || !strings.Contains(err.Error(), "Authentication failed") {
			t.Errorf("with %s, Git no longer blames its token: %v", name, err)
		}
		_, err := git.Try(nil, "-c", "http.proactiveAuth=basic", "ls-remote", remote)
		if err == nil || !strings.Contains(err.Error(), "unable to access") {
			t.Errorf("with %s and the guide's setting, Git does not blame the connection: %v", name, err)
		}
	}
}
