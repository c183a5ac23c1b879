package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/maintain"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestALongPurgeKeepsItsClientWaiting(t *testing.T) {
	defer func(every time.Duration) { blankEvery = every }(blankEvery)
	blankEvery = 0
	n := start(t, nil)
	n.force("refs/heads/twin", n.commit("refs/heads/leak", n.First, writing("a", "secret")).Commit)
	var text []byte
	tap := roundTripper(func(r *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(r)
		if err == nil {
			text, err = io.ReadAll(response.Body)
			response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader(text))
		}
		return response, err
	})
	var purged Purge
	err := (&Client{URL: n.url, Token: n.admin, Transport: tap}).Do(t.Context(), "POST", "/repos/demo/purge/refs/heads/leak", nil, &purged)
	if err != nil || purged.Unsure != "" || !slices.Equal(purged.Refs, []maintain.Holder{{Ref: "refs/heads/twin"}}) || text[0] != ' ' {
		t.Errorf("the answer is %q: %v", text, err)
	}
}

func TestAPurgeThatFailsAfterItsFirstBlankIsNoSuccess(t *testing.T) {
	defer func(every time.Duration) { blankEvery = every }(blankEvery)
	blankEvery = 0
	n := start(t, nil)
	n.commit("refs/heads/leak", n.First, writing("a", "secret"))
	shards := &failingLists{Store: n.Cluster.Refs}
	n.use(shards)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n.Handler(n.mux).ServeHTTP(&flushWatcher{w, func() { shards.down.Store(true) }}, r)
	}))
	defer server.Close()
	var purged Purge
	err := (&Client{URL: server.URL, Token: n.admin}).Do(t.Context(), "POST", "/repos/demo/purge/refs/heads/leak", nil, &purged)
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the answer is %+v: %v", purged, err)
	}
}

type failingLists struct {
	refstore.Store
	down atomic.Bool
}

func (s *failingLists) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	if !s.down.Load() {
		return s.Store.List(ctx, r)
	}
	return func(yield func(refstore.Entry, error) bool) { yield(refstore.Entry{}, refstore.ErrUnavailable) }
}

type flushWatcher struct {
	http.ResponseWriter
	onFlush func()
}

func (w *flushWatcher) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *flushWatcher) FlushError() error {
	defer w.onFlush()
	return http.NewResponseController(w.ResponseWriter).Flush()
}
