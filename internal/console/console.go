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
		switch {
		case r.URL.Path == "/":
			w.Header().Set("Content-Security-Policy", "default-src 'self'; form-action 'none'; frame-ancestors 'none'")
			http.ServeFileFS(w, r, files, "static/index.html")
		case strings.HasPrefix(r.URL.Path, "/static/"):
			static.ServeHTTP(w, r)
		default:
			rest.ServeHTTP(w, r)
		}
	})
}
