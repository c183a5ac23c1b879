package api

import (
	"net/http"
	"regexp"
	"strings"
)

const reposPath = "/api/v1/repos/"

// refBeforeWord matches the paths of GitHub's that have a ref in the middle. The router escapes its slashes too.
var refBeforeWord = regexp.MustCompile(`^(/api/v3/repos/[^/]+/[^/]+/commits/)(.+)(/status|/statuses)$`)

// router lets a path name a repository as OWNER/NAME, by escaping that slash before the path is matched.
// If NAME is a word that follows a repository in some route, as in acme/policy, the client must write OWNER%2FNAME itself.
type router struct {
	*http.ServeMux
	followsRepo map[string]bool
}

func newRouter(mux *http.ServeMux, routes []route) *router {
	followsRepo := map[string]bool{"": true}
	for _, route := range routes {
		_, rest, _ := strings.Cut(route.pattern, reposPath+"{repo}/")
		word, _, _ := strings.Cut(rest, "/")
		followsRepo[word] = true
	}
	return &router{mux, followsRepo}
}

func (m *router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	rest, isRepo := strings.CutPrefix(r.URL.EscapedPath(), reposPath)
	owner, rest, _ := strings.Cut(rest, "/")
	if name, _, _ := strings.Cut(rest, "/"); isRepo && !m.followsRepo[name] {
		r = r.Clone(r.Context())
		r.URL.RawPath = reposPath + owner + "%2F" + rest
	}
	if parts := refBeforeWord.FindStringSubmatch(r.URL.EscapedPath()); parts != nil {
		r = r.Clone(r.Context())
		r.URL.RawPath = parts[1] + strings.ReplaceAll(parts[2], "/", "%2F") + parts[3]
	}
	m.ServeMux.ServeHTTP(w, r)
}
