package lfscopy

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/lfs"
)

func TestGitAndGitLFSSendTheUsersHeadersWithOnlyOurAuthorization(t *testing.T) {
	set := func(url string, headers ...string) string {
		return "[http" + url + "]\nextraHeader = " + strings.Join(headers, "\nextraHeader = ") + "\n"
	}
	const host, repo, stale = ` "SERVER/"`, ` "SERVER/app.git"`, "AUTHORIZATION: Bearer stale"
	for name, c := range map[string]struct{ config, want string }{
		"general":        {set("", "X-Own: a", stale), "a"},
		"for the host":   {set("", "X-Own: a") + set(host, "X-Own: b", stale, "X-Own: c"), "a b c"},
		"for the repo":   {set(repo, stale, "X-Own: a") + set("", "X-Own: passed over"), "a"},
		"for its parts":  {set(` "SERVER/app.git/~"`, stale, "X-Own: a") + set(` "SERVER/app.git/info/lfs"`, stale, "X-Own: a"), "a"},
		"for other URLs": {set(` "SERVER/other.git"`, "X-Own: secret") + set("", "X-Own: a"), "a"},
		"reset":          {set("", "X-Own: secret") + set(host, "", "X-Own: a"), "a"},
		"rewritten":      {"[url \"SERVER/moved\"]\ninsteadOf = SERVER/app\n" + set(` "SERVER/moved.git"`, stale, "X-Own: a"), "a"},
	} {
		t.Run(name, func(t *testing.T) {
			var byGit, byLFS atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "/info/lfs/") {
					byLFS.Store(true)
				} else {
					byGit.Store(true)
				}
				_, token, _ := r.BasicAuth()
				onlyOurs := token == "ours" && len(r.Header["Authorization"]) == 1
				if !onlyOurs || strings.Join(r.Header["X-Own"], " ") != c.want {
					t.Errorf("%s got %v", r.URL, r.Header)
				}
				http.NotFound(w, r)
			}))
			defer server.Close()
			config := filepath.Join(t.TempDir(), "gitconfig")
			t.Setenv("GIT_CONFIG_GLOBAL", config)
			if err := os.WriteFile(config, []byte(strings.ReplaceAll(c.config, "SERVER", server.URL)), 0o600); err != nil {
				t.Fatal(err)
			}
			source, err := importer.Create(t.Context(), t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			relay := Relay{Here: importer.Target{URL: server.URL + "/app.git", Token: "ours"}, URL: t.TempDir(), Dir: t.TempDir()}
			_, listing := relay.Here.List(t.Context(), source)
			_, copying := relay.Out(t.Context(), []lfs.Pointer{{OID: strings.Repeat("a", 64), Size: 1}})
			if !byGit.Load() || !byLFS.Load() {
				t.Errorf("one of them never called: %v; %v", listing, copying)
			}
		})
	}
}
