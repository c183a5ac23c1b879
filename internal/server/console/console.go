// Package console is the pages on which operators watch the cluster and developers read repositories. It is a few static
// files with no build step and no outside resource. They hold no data: all that a page shows comes from the API, with the
// token that its user types in.
package console

import (
	"bytes"
	"embed"
	"html"
	"io/fs"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"coppice.dev/coppice/internal/server/gateway"
)

//go:embed static
var files embed.FS

// repoPage matches /OWNER/NAME and the pages below it, which are at GitHub's addresses. See static/browse.js.
var repoPage = regexp.MustCompile(`^/[^/]+/[^/]+(/?$|/(tree|blob|commits?|compare|branches|queue|change)(/|$))`)

// Handler serves the console, and hands every other request to rest.
func Handler(rest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := fileFor(r)
		if name == "" {
			rest.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		content, _ := files.ReadFile(name)                         // It exists.
		if root, err := url.Parse(gateway.Origin(r)); err == nil { // A proxy may serve the pages under a path.
			content = bytes.ReplaceAll(content, []byte(`"/static/`), []byte(`"`+html.EscapeString(root.EscapedPath())+"/static/"))
		}
		w.Header().Set("Vary", "X-Forwarded-Prefix")
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
	})
}

// fileFor returns the file that answers a request, if any does.
func fileFor(r *http.Request) string {
	path := r.URL.Path
	if strings.HasPrefix(path, "/static/") {
		if info, err := fs.Stat(files, path[1:]); err == nil && !info.IsDir() {
			return path[1:]
		}
	}
	isRepos := wantsPage(r) && repoPage.MatchString(path)
	if isRepos || path == "/" {
		return "static/index.html"
	}
	return ""
}

// wantsPage tells a browser from a program, though Java's accept HTML too.
func wantsPage(r *http.Request) bool {
	if r.Method != http.MethodGet || !strings.Contains(r.Header.Get("Accept"), "text/html") {
		return false
	}
	isAPI := strings.HasPrefix(r.URL.Path, "/api/") || strings.HasPrefix(r.URL.Path, "/debug/pprof")
	return !isAPI && !r.URL.Query().Has("service")
}
