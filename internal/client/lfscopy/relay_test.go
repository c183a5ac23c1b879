package lfscopy

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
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
			source, err := importer.Create(t.Context(), t.TempDir(), object.SHA1)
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

// The other server has only one of the files. Coppice is asked for none unless one is lacking there.
func TestOneBatchRequestShowsThatTheOtherServerHasEveryFile(t *testing.T) {
	config := filepath.Join(t.TempDir(), "gitconfig")
	t.Setenv("GIT_CONFIG_GLOBAL", config)
	if err := os.WriteFile(config, []byte("[lfs]\nallowincompletepush = true\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	there, lacking := lfs.PointerTo([]byte("there")), lfs.PointerTo([]byte("lacking"))
	var mu sync.Mutex
	var requests []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var batch lfs.Batch
		if json.NewDecoder(r.Body).Decode(&batch) != nil { // Git-lfs also asks for the refs.
			http.NotFound(w, r)
			return
		}
		requests = append(requests, strings.Split(r.URL.Path, "/")[1]+" "+string(batch.Operation))
		for i, o := range batch.Objects {
			if batch.Operation == lfs.Download {
				batch.Objects[i].Error = &lfs.Error{Code: http.StatusNotFound, Message: "no such file"}
			} else if o.Pointer != there {
				batch.Objects[i].Actions = map[lfs.Operation]lfs.Action{lfs.Upload: {Href: "http://" + r.Host + "/upload"}}
			}
		}
		w.Header().Set("Content-Type", lfs.MediaType)
		_ = json.NewEncoder(w).Encode(batch)
	}))
	defer server.Close()
	relay := Relay{Here: importer.Target{URL: server.URL + "/here.git", Token: "ours"}, URL: server.URL + "/there.git", Dir: t.TempDir()}

	if _, err := relay.OutIfLacking(t.Context(), []lfs.Pointer{there}); err != nil || !slices.Equal(requests, []string{"there.git upload"}) {
		t.Errorf("the requests were %q: %v", requests, err)
	}
	if missing, err := relay.OutIfLacking(t.Context(), []lfs.Pointer{there, lacking}); err != nil || !slices.Contains(missing, lacking) {
		t.Errorf("a file that neither side has is not among %v: %v", missing, err)
	}
}

// Git-lfs takes a 422 for advice about content types, and succeeds.
func TestAnUploadCountsOnlyIfTheOtherServerThenHasTheFile(t *testing.T) {
	t.Setenv("GIT_CONFIG_GLOBAL", os.DevNull)
	kept, refused := lfs.PointerTo([]byte("kept")), lfs.PointerTo([]byte("refused"))
	contents := map[string]string{kept.OID: "kept", refused.OID: "refused"}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var batch lfs.Batch
		switch oid := path.Base(r.URL.Path); {
		case r.Method == http.MethodPut && oid == refused.OID:
			w.WriteHeader(http.StatusUnprocessableEntity)
		case contents[oid] != "":
			_, _ = io.WriteString(w, contents[oid])
		case json.NewDecoder(r.Body).Decode(&batch) != nil:
			http.NotFound(w, r)
		default: // It wants every upload, even of a file that it has.
			for i, o := range batch.Objects {
				if isThere := strings.HasPrefix(r.URL.Path, "/there"); isThere && batch.Operation == lfs.Download && o.Pointer == refused {
					batch.Objects[i].Error = &lfs.Error{Code: http.StatusNotFound, Message: "no such file"}
				} else {
					batch.Objects[i].Actions = map[lfs.Operation]lfs.Action{batch.Operation: {Href: "http://" + r.Host + "/" + o.OID}}
				}
			}
			w.Header().Set("Content-Type", lfs.MediaType)
			_ = json.NewEncoder(w).Encode(batch)
		}
	}))
	defer server.Close()
	relay := Relay{Here: importer.Target{URL: server.URL + "/here.git", Token: "ours"}, URL: server.URL + "/there.git", Dir: t.TempDir()}

	missing, err := relay.Out(t.Context(), []lfs.Pointer{kept, refused})
	if failure, _ := errors.AsType[*Failure](err); failure == nil || !failure.Files[refused] || failure.Files[kept] || missing != nil {
		t.Errorf("only the refused file should fail, and it gave %v, %#v", missing, err)
	}
}
