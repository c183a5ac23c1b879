package api

import (
	"context"
	"fmt"
	"iter"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/browse"
)

// The routes under gitHubRoot are part of GitHub's REST API, at the address where GitHub Enterprise Server has it. GitHub
// describes them, so openapi.yaml does not. This file has what they share: errors, pages and links.
const (
	gitHubRoot = "/api/v3/"
	gitHubRepo = gitHubRoot + "repos/{owner}/{repo}"

	defaultGitHubPageItems = 30
	maxGitHubPageItems     = 100
)

func (s *server) gitHubRoutes() []route {
	tarball, zipball := archive("/tarball/", browse.Tarball, "application/x-gzip"), archive("/zipball/", browse.Zip, "application/zip")
	get := func(path string, read func(*reading, context.Context) (any, error)) route {
		return route{"GET " + gitHubRepo + path, auth.Read, s.reads(read)}
	}
	return []route{
		{"GET " + gitHubRepo, auth.Read, document(s.readRepository)},
		// A rule may let a token report that may not push.
		{"POST " + gitHubRepo + "/statuses/{ref}", auth.Read, buffered(s.createStatus)},
		{"GET " + gitHubRepo + "/statuses/{ref...}", auth.Read, paged(s.listStatuses)},
		{"GET " + gitHubRepo + "/commits/{ref}/statuses", auth.Read, s.orCommit("statuses", paged(s.listStatuses))},
		{"GET " + gitHubRepo + "/commits/{ref}/status", auth.Read, s.orCommit("status", paged(s.combineStatuses))},
		get("/contents", (*reading).contents),
		get("/contents/{path...}", (*reading).contents),
		get("/readme", (*reading).readme),
		get("/readme/{path...}", (*reading).readme),
		get("/commits", (*reading).log),
		get("/commits/{ref...}", (*reading).commitWithDiff),
		get("/compare/{range...}", (*reading).compare),
		get("/branches", (*reading).branches),
		get("/branches/{name...}", (*reading).oneBranch),
		get("/tags", (*reading).tags),
		get("/git/blobs/{sha}", (*reading).blob),
		get("/git/trees/{name...}", (*reading).tree),
		get("/git/commits/{sha}", (*reading).commitObject),
		get("/git/tags/{sha}", (*reading).tagObject),
		get("/git/ref/{ref...}", (*reading).oneRef),
		get("/git/matching-refs/{ref...}", (*reading).matchingRefs),
		get("/git/refs", (*reading).refOrRefs),
		get("/git/refs/{ref...}", (*reading).refOrRefs),
		get("/tarball", tarball), get("/tarball/{ref...}", tarball),
		get("/zipball", zipball), get("/zipball/{ref...}", zipball),
	}
}

func (r route) isGitHubs() bool { return strings.Contains(r.pattern, gitHubRoot) }

// repoName returns the repository that a path names, if any.
func repoName(r *http.Request) string {
	if owner := r.PathValue("owner"); owner != "" {
		return owner + "/" + r.PathValue("repo")
	}
	return r.PathValue("repo")
}

type gitHubError struct {
	Message          string         `json:"message"`
	Errors           []gitHubDetail `json:"errors,omitempty"`
	DocumentationURL string         `json:"documentation_url"`
	Status           int            `json:"status,string"`
}

type gitHubDetail struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// gitHubMessages are the words by which some of GitHub's clients tell errors apart.
var gitHubMessages = map[int]string{http.StatusUnauthorized: "Bad credentials", http.StatusNotFound: "Not Found"}

// refuseAsGitHub takes a message that begins with a capital for GitHub's own words.
func refuseAsGitHub(w http.ResponseWriter, status int, message string) {
	body := gitHubError{Message: message, DocumentationURL: "https://docs.github.com/rest", Status: status}
	if usual := gitHubMessages[status]; usual != "" && strings.IndexFunc(message, unicode.IsUpper) != 0 {
		body.Message, body.Errors = usual, []gitHubDetail{{"custom", message}}
	}
	send(w, status, body)
}

func refuseUnknownGitHubRoute(w http.ResponseWriter, _ *http.Request) {
	refuseAsGitHub(w, http.StatusNotFound, "this part of GitHub's API is not served by Coppice")
}

// unprocessable is GitHub's answer to a request that can be parsed, but is wrong.
func unprocessable(format string, args ...any) error {
	return gateway.Problemf(http.StatusUnprocessableEntity, format, args...)
}

// A page is the part of a list that the parameters "page" and "per_page" ask for.
type page struct {
	number, size int
	// A handler sets more if a page follows, and last if it knows the number of the last.
	more bool
	last int
	// after is the name that ended the page before, if the link to this one gave it. A handler may set end for the next.
	// Unlike a count, that skips nothing when earlier items are deleted.
	after, end string
}

// resumeParameter has a page's number, a colon, and its after. It does not count for a client that puts another number in the link.
const resumeParameter = "resume"

// start is how many items come before the page.
func (p *page) start() int { return (p.number - 1) * p.size }

// count reads a parameter as GitHub does, which puts a default in the place of nonsense.
func (r request) count(name string, usual, most int) int {
	if n, err := strconv.Atoi(r.query(name)); err == nil && n > 0 {
		return min(n, most)
	}
	return usual
}

// paged is document for an answer that has one page of a list. It links to the pages around that one.
func paged[T any](answer func(context.Context, request, *page) (T, error)) handler {
	return buffered(func(ctx context.Context, w http.ResponseWriter, r request) error {
		p := r.page(defaultGitHubPageItems, maxGitHubPageItems)
		body, err := answer(ctx, r, p)
		if err == nil {
			p.link(w, r)
			send(w, http.StatusOK, body)
		}
		return err
	})
}

func (r request) page(usualItems, mostItems int) *page {
	p := &page{number: r.count("page", 1, math.MaxInt32), size: r.count("per_page", usualItems, mostItems)}
	if after, isForIt := strings.CutPrefix(r.query(resumeParameter), r.query("page")+":"); isForIt {
		p.after = after
	}
	return p
}

func (p *page) link(w http.ResponseWriter, r request) {
	var links []string
	add := func(relation string, number int, applies bool) {
		if applies {
			query := r.http.URL.Query()
			query.Set("page", strconv.Itoa(number))
			query.Del(resumeParameter)
			if relation == "next" && p.end != "" {
				query.Set(resumeParameter, fmt.Sprint(number, ":", p.end))
			}
			links = append(links, fmt.Sprintf("<%s%s?%s>; rel=%q", gateway.Origin(r.http), r.http.URL.EscapedPath(), query.Encode(), relation))
		}
	}
	add("prev", p.number-1, p.number > 1)
	add("next", p.number+1, p.more)
	add("last", p.last, p.last > p.number)
	add("first", 1, p.number > 1)
	if len(links) > 0 {
		w.Header().Set("Link", strings.Join(links, ", "))
	}
}

// pageOf returns a page of a list that is all at hand. It is never nil.
func pageOf[T any](p *page, all []T) []T {
	p.last = (len(all) + p.size - 1) / p.size
	p.more = p.number < p.last
	return append([]T{}, all[min(p.start(), len(all)):min(p.start()+p.size, len(all))]...)
}

// takePage reads a list no further than it must, to return a page of it that skips some items. That is never nil.
func takePage[T any](p *page, skip int, all iter.Seq2[T, error]) ([]T, error) {
	items := []T{}
	for item, err := range all {
		switch {
		case err != nil:
			return nil, err
		case skip > 0:
			skip--
		case len(items) < p.size:
			items = append(items, item)
		default:
			p.more = true
			return items, nil
		}
	}
	return items, nil
}

// escapePath leaves a path's slashes as they are.
func escapePath(path string) string { return strings.ReplaceAll(url.PathEscape(path), "%2F", "/") }
