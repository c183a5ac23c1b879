// Package api is the JSON API that the command line and the console use, and its client. Every route
// is in one table with the access that it needs, and openapi.yaml describes exactly that table.
package api

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"mime"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/audit"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	maxBodyBytes = 1 << 20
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
	// RecoveryKey follows from the cluster's secret. See Recovery.
	RecoveryKey string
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
	return mux
}

// request is a call whose caller is known to have the route's access.
type request struct {
	*gateway.Call
	http    *http.Request
	gateway *gateway.Gateway
	route   route
}

// handler writes an answer, unless it fails before it has begun to.
type handler func(w http.ResponseWriter, r request) error

// Error is the body of every answer that is not a success.
type Error struct {
	Status    int    `json:"status"`
	Message   string `json:"error"`
	RequestID string `json:"request_id"`
}

func (e *Error) Error() string { return e.Message + " (request " + e.RequestID + ")" }

func (s *server) serve(route route, w http.ResponseWriter, httpRequest *http.Request) {
	r := request{gateway.NewCall("api", httpRequest.RemoteAddr), httpRequest, s.Gateway, route}
	w.Header().Set("X-Request-Id", r.ID)
	w.Header().Set("Cache-Control", "no-store")
	err := s.admit(r, route.access)
	if err == nil && route.editsCatalog() {
		err = s.admitAfresh(r)
		r.http = r.http.WithContext(catalog.OnBehalfOf(r.http.Context(), r.Who.Issue()))
	}
	if err == nil && route.readsRepo() {
		err = s.Gateway.BeginRead(r.http.Context())
	}
	if err == nil {
		r.http = r.http.WithContext(audit.WithActor(r.http.Context(), r.Actor()))
		err = panics.Guard(func() error { return route.handle(w, r) })
	}
	problem := r.Finish(r.http.Context(), err)
	if problem == nil {
		return
	}
	if problem.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Bearer realm="Coppice"`)
	}
	send(w, problem.Status, Error{problem.Status, problem.Message, r.ID})
}

func (s *server) admit(r request, access auth.Access) error {
	if access == public {
		return nil
	}
	if err := s.Gateway.Authenticate(r.Call, r.http); err != nil {
		return err
	}
	// A browser adds a password that it remembers to any site's form, but no form can claim to be JSON.
	mediaType, _, _ := mime.ParseMediaType(r.http.Header.Get("Content-Type"))
	if _, _, basic := r.http.BasicAuth(); basic && r.http.Method == http.MethodPost && mediaType != "application/json" {
		return gateway.Problemf(http.StatusUnsupportedMediaType,
			"send the token as Authorization: Bearer TOKEN, or the body as Content-Type: application/json")
	}
	if name := r.http.PathValue("repo"); name != "" {
		return s.Gateway.Authorize(r.Call, name, access)
	}
	if r.Who.Access < access {
		return gateway.Problemf(http.StatusForbidden, "this needs %v access, and the token has only %v access",
			access, r.Who.Access)
	}
	return nil
}

// admitAfresh asks the catalog group whether the caller's credential stands, as this node may have missed its revocation.
func (s *server) admitAfresh(r request) error {
	if err := s.Catalog.Sync(r.http.Context()); err != nil {
		return err
	}
	return s.Gateway.Recheck(r.Call)
}

// document makes a handler of a function that returns one JSON document.
func document[T any](answer func(context.Context, request) (T, error)) handler {
	return func(w http.ResponseWriter, r request) error {
		ctx, cancel := context.WithTimeout(r.http.Context(), callTimeout)
		defer cancel()
		_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // The answer sets its own.
		var body T
		err := r.gateway.Admit(ctx, r.Call, func(ctx context.Context) (err error) {
			body, err = answer(ctx, r)
			if r.route.reads() {
				return cmp.Or(r.gateway.Confirm(ctx, r.Call), err)
			}
			return err
		})
		if err == nil {
			send(w, http.StatusOK, body)
		}
		return err
	}
}

// plain makes a handler of one that knows nothing of callers, and has them take turns at it.
func plain(h http.Handler) handler {
	return func(w http.ResponseWriter, r request) error {
		return r.gateway.Admit(r.http.Context(), r.Call, func(context.Context) error {
			h.ServeHTTP(w, r.http)
			return nil
		})
	}
}

func send(w http.ResponseWriter, status int, body any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(callTimeout))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(body); err != nil {
		slog.Debug("an answer was not delivered", "err", err)
	}
}

// confirm fails if the caller may no longer be told what has been read for them.
func (r request) confirm() error { return r.gateway.Confirm(r.http.Context(), r.Call) }

// decode reads the request's body. It refuses unknown fields: a misspelt limit must not be ignored.
func (r request) decode(into any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, r.http.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return invalid("the body cannot be read: %.200v", err)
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
