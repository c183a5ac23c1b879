package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/browse"
)

// maxReadAttempts is how often an answer is worked out, if packs keep being compacted away under it.
const maxReadAttempts = 3

// reading is a request for some of a repository's content.
type reading struct {
	request
	gateway *gateway.Gateway
	objects *objectdb.Reader
	catalog cluster.Source
	// listed is the page that the answer has, if it has one.
	listed *page
}

// A reading's answer is a document, unless it is one of these.
type (
	plainText string
	redirect  string
)

// A download is an answer of any length. It is returned as an error, since it cannot be buffered. It may set headers
// before it writes.
type download func(context.Context, http.Header, io.Writer) error

func (download) Error() string { return "the answer is a download" }

// reads makes a handler of a function that reads content.
func (s *server) reads(read func(*reading, context.Context) (any, error)) handler {
	return func(w http.ResponseWriter, r request) error {
		asked := &reading{request: r, gateway: s.Gateway, objects: s.ObjectDB.NewReader(r.Repo), catalog: s.Catalog}
		w.Header().Set("X-Content-Type-Options", "nosniff") // Anyone who may push chooses what is in the answer.
		w.Header().Set("Content-Security-Policy", "default-src 'none'; sandbox")
		answer := buffered(func(ctx context.Context, w http.ResponseWriter, _ request) error {
			body, err := read(asked, ctx)
			if err == nil {
				asked.send(w, body)
			} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return gateway.Problemf(http.StatusServiceUnavailable, "the answer took over %v; ask for less, or try again", callTimeout)
			}
			return err
		})
		begun := false
		return explainRead(asked.objects.Replan(r.http.Context(), maxReadAttempts, func(ctx context.Context) error {
			err := answer(w, r)
			if write, ok := errors.AsType[download](err); ok {
				begun, err = r.Download(ctx, w, func(out io.Writer) error { return write(ctx, w.Header(), out) })
			}
			return err
		}, func() bool { return !begun }))
	}
}

func (r *reading) send(w http.ResponseWriter, answer any) {
	switch answer := answer.(type) {
	case plainText:
		w.Header().Set("Content-Type", "application/vnd.github."+r.media()+"; charset=utf-8")
		_, _ = io.WriteString(w, string(answer)) // It is buffered.
	case redirect:
		w.Header().Set("Location", string(answer))
		w.WriteHeader(http.StatusFound)
	default:
		if r.listed != nil {
			r.listed.link(w, r.request)
		}
		send(w, http.StatusOK, answer)
	}
}

// paged says that the answer has a page of a list, and returns which.
func (r *reading) paged(usualItems, mostItems int) *page {
	r.listed = r.page(usualItems, mostItems)
	return r.listed
}

func explainRead(err error) error {
	switch {
	case errors.Is(err, objectdb.ErrCrowdedOut), errors.Is(err, objectdb.ErrAmbiguous):
		return unprocessable("%v", err)
	case errors.Is(err, browse.ErrDiffTooLarge):
		return gateway.Problemf(http.StatusNotAcceptable, "%v", err)
	}
	return ifMissing(err, notFound("the repository has no such ref, object or path"))
}

// ifMissing puts a problem in the place of browse.ErrNotFound.
func ifMissing(err, problem error) error {
	if errors.Is(err, browse.ErrNotFound) {
		return problem
	}
	return err
}

var gitHubMedia = regexp.MustCompile(`application/vnd\.github(?:\.v3)?\.(raw|object|html|diff|patch|sha)\b`)

// media returns the form of answer that the client asks for, or nothing for the usual JSON.
func (r request) media() string {
	if match := gitHubMedia.FindStringSubmatch(strings.Join(r.http.Header["Accept"], ",")); match != nil {
		return match[1]
	}
	return ""
}

func (r request) refuseMedia(served string) error {
	return gateway.Problemf(http.StatusUnsupportedMediaType, "the media type %s is not served here; ask for JSON or %s", r.media(), served)
}

// signedURL is apiURL for a download that needs no token.
func (r *reading) signedURL(rest string, query url.Values) string {
	return r.apiURL(rest) + "?" + r.gateway.SignURL(r.Call, gitHubRoot+"repos/"+r.Repo.FullName()+rest, query)
}

// commit returns the commit that a ref or an id leads to.
func (r *reading) commit(ctx context.Context, name string) (objectdb.Root, error) {
	commit, err := browse.Commit(ctx, r.objects, name)
	if errors.Is(err, browse.ErrNotFound) && name == "" {
		return commit, notFound("This repository is empty.")
	}
	return commit, ifMissing(err, notFound("No commit found for the ref %.200s", name))
}

// reveal returns a commit's tree, whose objects the client may be told of, and may then ask for by id.
func (r *reading) reveal(ctx context.Context, commit objectdb.Root) (browse.Tree, error) {
	tree, err := browse.TreeOf(ctx, commit)
	r.gateway.NoteContent(ctx, r.Call, r.objects, tree.Scope)
	return tree, err
}

// commitNamed returns the commit that a ref or an id leads to, for a route that reads no content.
func (s *server) commitNamed(ctx context.Context, r request, name string) (commit objectdb.Root, err error) {
	objects := s.ObjectDB.NewReader(r.Repo)
	err = objects.Replan(ctx, maxReadAttempts, func(ctx context.Context) error {
		commit, err = browse.Commit(ctx, objects, name)
		return err
	}, nil)
	return commit, explainRead(ifMissing(err, errNoCommit(name)))
}

func errNoCommit(name string) error { return unprocessable("No commit found for SHA: %.200s", name) }
