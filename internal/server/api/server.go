// Package api is the JSON API that the command line and the console use, and its client. Every route
// is in one table with the access that it needs, and openapi.yaml describes all but those that are GitHub's (github.go).
package api

import (
	"context"
	"errors"
	"mime"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/audit"
)

const (
	maxBodyBytes = 1 << 20
	// A body of unknown length counts as usualBodyBytes until more has come, and then as maxBodyBytes.
	usualBodyBytes = 4 << 10
	// callTimeout bounds a call that answers with one document, and then the sending of it.
	callTimeout = 30 * time.Second
)

// Config is what the API stands on.
type Config struct {
	Catalog  *catalog.Catalog
	Checker  *fsck.Checker
	Mender   *mend.Mender
	Disks    fsck.Disks
	Bucket   Bucket
	Cluster  Cluster
	Gateway  *gateway.Gateway
	ObjectDB *objectdb.Store
	Watcher  refstore.Watcher
	// Draining is closed when the node begins to stop, which ends every stream of events.
	Draining <-chan struct{}
}

type server struct {
	Config
	streams *admit.Queues[struct{}]
}

// New returns the handler of every route.
func New(config Config) http.Handler {
	s, mux := &server{config, admit.NewQueues[struct{}]("stream", maxStreams, 0)}, http.NewServeMux()
	for _, route := range s.routes() {
		mux.HandleFunc(route.pattern, func(w http.ResponseWriter, r *http.Request) { s.serve(route, w, r) })
	}
	mux.HandleFunc(gitHubRoot, refuseUnknownGitHubRoute)
	return newRouter(mux, s.routes())
}

// request is a call whose caller is known to have the route's access.
type request struct {
	*gateway.Call
	http    *http.Request
	route   route
	premise *premise
}

// handler writes an answer, unless it fails before it has begun to.
type handler func(w http.ResponseWriter, r request) error

// Error is the body of every answer that is not a success.
type Error struct {
	Status    int    `json:"status"`
	Message   string `json:"error"`
	RequestID string `json:"request_id"`

	// premise is the state that a write met, if it was meant for another.
	premise string
}

func (e *Error) Error() string { return e.Message + " (request " + e.RequestID + ")" }

// serve takes a request through the gateway's wrapper, so a handler need not admit, meter or confirm anything.
func (s *server) serve(route route, w http.ResponseWriter, r *http.Request) {
	if route.access == public {
		_ = route.handle(w, request{http: r, route: route})
		return
	}
	s.Gateway.Serve(w, r, gateway.Endpoint{
		Op: "api", Access: route.access, Repo: repoName(r), Proof: route.proof(), Signable: route.isGitHubs() && route.reads(),
		Refuse: route.refuse, BreakOff: endEvents,
		Serve: func(w http.ResponseWriter, r *http.Request, c *gateway.Call) error {
			return s.handle(w, request{Call: c, http: r, route: route})
		},
	})
}

func (s *server) handle(w http.ResponseWriter, r request) error {
	w.Header().Set("Cache-Control", "no-store")
	if mayBeForm(r.http) {
		return gateway.Problemf(http.StatusUnsupportedMediaType,
			"send the token as Authorization: Bearer TOKEN, or the body as Content-Type: application/json")
	}
	ctx := audit.WithActor(r.http.Context(), r.Actor())
	if r.route.editsCatalog() {
		if err := s.admitAfresh(r); err != nil {
			return err
		}
		ctx = catalog.Provided(catalog.OnBehalfOf(ctx, r.Who.Issue()), func(int64) error { return r.Awaited() })
	}
	r.http, r.premise = r.http.WithContext(ctx), &premise{meant: r.http.Header.Get(premiseHeader)}
	err := r.route.handle(w, r)
	if err != nil && r.premise.found != "" {
		w.Header().Set(premiseHeader, r.premise.found)
		return errOtherPremise
	}
	return err
}

// mayBeForm reports whether a browser may have added a password that it remembers to any site's form. No form can claim to be JSON.
func mayBeForm(r *http.Request) bool {
	mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	_, _, basic := r.BasicAuth()
	return basic && r.Method == http.MethodPost && mediaType != "application/json"
}

func (r route) refuse(w http.ResponseWriter, c *gateway.Call, problem *gateway.Problem) {
	status := problem.Status
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Bearer realm="Coppice"`)
	}
	if problem == gateway.ErrBug && !r.reads() {
		status = http.StatusGatewayTimeout // Any other would say that the change was not made.
	}
	if r.isGitHubs() {
		w.Header().Set("X-GitHub-Request-Id", c.ID)
		refuseAsGitHub(w, status, problem.Message)
		return
	}
	send(w, status, Error{Status: status, Message: problem.Message, RequestID: c.ID})
}

// admitAfresh asks the catalog group whether the caller's credential stands, as this node may have missed its revocation.
func (s *server) admitAfresh(r request) error {
	if err := s.Catalog.Sync(r.http.Context()); err != nil {
		return err
	}
	return r.Recheck()
}

// catchUp comes before an answer that is read from this node's copy of the catalog.
func (s *server) catchUp(ctx context.Context) error {
	if s.Catalog.CatchUp(ctx) != nil {
		return gateway.Problemf(http.StatusServiceUnavailable, "%v", catalog.ErrUnavailable)
	}
	return nil
}

func invalid(format string, args ...any) error {
	return gateway.Problemf(http.StatusBadRequest, format, args...)
}

func notFound(format string, args ...any) error {
	return gateway.Problemf(http.StatusNotFound, format, args...)
}

func conflict(format string, args ...any) error {
	return gateway.Problemf(http.StatusConflict, format, args...)
}

func refusalAsConflict(err error) error {
	if refusal, ok := errors.AsType[catalog.Refusal](err); ok {
		return conflict("%v", refusal)
	}
	return err
}

// unfinished is for a change that was made in part, or may have been. Any other status would say that it was not made.
func unfinished(format string, args ...any) error {
	return gateway.Problemf(http.StatusGatewayTimeout, format, args...)
}
