// Package console is the page that operators watch the cluster on. It is a few static files with no
// build step and no outside resource. They hold no data: all that the page shows comes from the API,
// with the token that its user types in.
package console

import (
	"embed"
	"net/http"
	"strings"
)

//go:embed static
var files embed.FS

// Handler serves the console at the root, and hands every other request to rest.
func Handler(rest http.Handler) http.Handler {
	static := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" && !strings.HasPrefix(r.URL.Path, "/static/") {
			rest.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if r.URL.Path == "/" {
			http.ServeFileFS(w, r, files, "static/index.html")
		} else {
			static.ServeHTTP(w, r)
		}
	})
}
