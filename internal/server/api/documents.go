package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/support/budget"
)

// document makes a handler of a function that returns one JSON document.
func document[T any](answer func(context.Context, request) (T, error)) handler {
	return buffered(func(ctx context.Context, w http.ResponseWriter, r request) error {
		body, err := answer(ctx, r)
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
		if err := r.readBody(); err != nil {
			return err
		}
		if !r.route.reads() {
			r.MustTell()
		}
		ctx, cancel := context.WithTimeout(r.http.Context(), callTimeout)
		defer cancel()
		answer := heldAnswer{ctx: ctx, header: http.Header{}, status: http.StatusOK}
		if !r.route.reads() {
			answer.ctx = context.Background() // A change that was made must be told. That takes little more than its body did.
		}
		err := r.InTurn(ctx, func() error { return work(ctx, &answer, r) })
		if err := cmp.Or(err, answer.err); err != nil {
			return err
		}
		if err := r.Hold(r.http.ContentLength + int64(len(answer.body))); err != nil && r.route.reads() {
			return err
		}
		_ = control.SetWriteDeadline(time.Now().Add(callTimeout))
		maps.Copy(w.Header(), answer.header)
		w.WriteHeader(answer.status)
		_, _ = bytes.NewReader(answer.body).WriteTo(w) // A client that has gone needs no answer.
		return nil
	}
}

// heldAnswer is an http.ResponseWriter that never waits for the client, and charges the budget before it grows.
type heldAnswer struct {
	ctx    context.Context
	header http.Header
	status int
	body   []byte
	// err is set if some of the answer did not fit. Then none of it is sent.
	err error
}

func (a *heldAnswer) Write(p []byte) (int, error)       { return hold(a, p) }
func (a *heldAnswer) WriteString(s string) (int, error) { return hold(a, s) }

func hold[T string | []byte](a *heldAnswer, part T) (int, error) {
	if a.err == nil {
		a.err = budget.Keep(a.ctx, len(part))
	}
	if a.err != nil {
		return 0, a.err
	}
	a.body = append(a.body, part...)
	return len(part), nil
}

func (a *heldAnswer) Header() http.Header    { return a.header }
func (a *heldAnswer) WriteHeader(status int) { a.status = status }

// readBody puts the request's body in memory, and fails if the caller has been revoked meanwhile.
func (r request) readBody() error {
	size := min(r.http.ContentLength, r.route.bodyBytes())
	if size == 0 {
		return nil
	} else if size < 0 {
		size = usualBodyBytes
	}
	if err := r.Hold(size); err != nil {
		return err
	}
	in := http.MaxBytesReader(nil, r.http.Body, r.route.bodyBytes())
	body, err := io.ReadAll(io.LimitReader(in, size+1))
	if err == nil && int64(len(body)) > size {
		if err := r.Hold(r.route.bodyBytes()); err != nil {
			return err
		}
		body, err = io.ReadAll(io.MultiReader(bytes.NewReader(body), in))
	}
	if err != nil {
		return cmp.Or[error](gateway.BodyProblem(err), invalid("the body cannot be read: %.200v", err))
	}
	r.http.Body, r.http.ContentLength = heldBody{io.NopCloser(bytes.NewReader(body)), body}, int64(len(body))
	return r.Recheck()
}

// heldBody is a body that is all in memory.
type heldBody struct {
	io.ReadCloser
	text []byte
}

// send answers with a document. Only refusals and an administrator's repairs are not held. Those are short, and are not charged.
func send(w http.ResponseWriter, status int, body any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(callTimeout))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	if held, ok := w.(*heldAnswer); ok {
		held.body, held.err = budget.Marshal(held.ctx, body)
		return
	}
	text, err := budget.Marshal(context.Background(), body)
	if err == nil {
		_, err = w.Write(text)
	}
	if err != nil {
		slog.Debug("an answer was not delivered", "err", err)
	}
}

// presentAll makes a list for an answer, and charges for each entry before it makes the next. It is never nil.
func presentAll[T, Shown any](ctx context.Context, items []T, present func(T) Shown) (shown []Shown, err error) {
	shown = []Shown{}
	for _, item := range items {
		if shown, err = budget.Append(ctx, shown, present(item)); err != nil {
			return nil, err
		}
	}
	return shown, nil
}

// decoder is for a handler that is buffered.
func (r request) decoder() (*json.Decoder, error) {
	body, _ := r.http.Body.(heldBody) // An empty one is not held.
	return budget.Decoder(r.http.Context(), body.text)
}

// decode reads the request's body. It refuses unknown fields: a misspelt limit must not be ignored.
func (r request) decode(into any) error {
	decoder, err := r.decoder()
	if err != nil {
		return err
	}
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return invalid("the body cannot be read: %.200v", err)
	}
	return nil
}
