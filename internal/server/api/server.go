// Package api is the JSON API that the command line and the console use, and its client. Every route
// is in one table with the access that it needs, and openapi.yaml describes exactly that table.
package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"maps"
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
	return newRouter(mux, s.routes())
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
	status := problem.Status
	if errors.Is(err, panics.ErrPanic) && r.http.Method != http.MethodGet {
		status = http.StatusGatewayTimeout // Any other would say that the change was not made.
	}
	send(w, status, Error{status, problem.Message, r.ID})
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
		return s.Gateway.Authorize(r.http.Context(), r.Call, name, access)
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

// catchUp comes before an answer that is read from this node's copy of the catalog.
func (s *server) catchUp(ctx context.Context) error {
	if s.Catalog.CatchUp(ctx) != nil {
		return gateway.Problemf(http.StatusServiceUnavailable, "%v", catalog.ErrUnavailable)
	}
	return nil
}

// document makes a handler of a function that returns one JSON document.
func document[T any](answer func(context.Context, request) (T, error)) handler {
	return buffered(func(ctx context.Context, w http.ResponseWriter, r request) error {
		body, err := answer(ctx, r)
		if r.route.reads() {
			err = cmp.Or(r.gateway.Confirm(ctx, r.Call), err)
		}
		if err == nil {
			send(w, http.StatusOK, body)
		}
		return err
	})
}

// plain makes a handler of one that knows nothing of callers, and has them take turns at it.
func plain(h http.Handler) handler {
	return buffered(func(_ context.Context, w http.ResponseWriter, r request) error {
		h.ServeHTTP(w, r.http)
		return nil
	})
}

// buffered makes a handler of work that takes one of the API's permits. It reads the request before that, and sends
// the answer afterwards, so that a slow client has only memory, out of its credential's share.
func buffered(work func(context.Context, http.ResponseWriter, request) error) handler {
	return func(w http.ResponseWriter, r request) error {
		control := http.NewResponseController(w)
		_ = control.SetWriteDeadline(time.Time{}) // The answer sets its own.
		release, err := r.readBody()
		defer release()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(r.http.Context(), callTimeout)
		defer cancel()
		answer := heldAnswer{header: http.Header{}, status: http.StatusOK}
		if err := r.gateway.Admit(ctx, r.Call, func(ctx context.Context) error { return work(ctx, &answer, r) }); err != nil {
			return err
		}
		releaseAnswer, err := r.gateway.Hold(r.Call, int64(answer.Len()))
		defer releaseAnswer()
		if err != nil && r.route.reads() { // A change has been made, and must be told.
			return err
		}
		_ = control.SetWriteDeadline(time.Now().Add(callTimeout))
		maps.Copy(w.Header(), answer.header)
		w.WriteHeader(answer.status)
		_, _ = answer.WriteTo(w) // A client that has gone needs no answer.
		return nil
	}
}

// heldAnswer is an http.ResponseWriter that never waits.
type heldAnswer struct {
	bytes.Buffer
	header http.Header
	status int
}

func (a *heldAnswer) Header() http.Header    { return a.header }
func (a *heldAnswer) WriteHeader(status int) { a.status = status }

// readBody puts the request's body in memory, and fails if the caller has been revoked meanwhile. Release must be
// called either way.
func (r request) readBody() (release func(), _ error) {
	size := min(r.http.ContentLength, maxBodyBytes)
	if size < 0 {
		size = usualBodyBytes
	}
	release, err := r.gateway.Hold(r.Call, size)
	if err != nil {
		return release, err
	}
	in := http.MaxBytesReader(nil, r.http.Body, maxBodyBytes)
	body, err := io.ReadAll(io.LimitReader(in, size+1))
	if err == nil && int64(len(body)) > size {
		release()
		if release, err = r.gateway.Hold(r.Call, maxBodyBytes); err != nil {
			return release, err
		}
		body, err = io.ReadAll(io.MultiReader(bytes.NewReader(body), in))
	}
	if err != nil {
		return release, invalid("the body cannot be read: %.200v", err)
	}
	r.http.Body = io.NopCloser(bytes.NewReader(body))
	if size == 0 {
		return release, nil
	}
	return release, r.gateway.Recheck(r.Call)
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
