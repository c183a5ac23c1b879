package fetch_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/test/knownbug"
)

// twoBranches has a trunk and a topic that each have four commits of their own.
func twoBranches(t *testing.T) *world {
	w := newWorld(t, 0)
	w.push(topic, w.edit(trunk, "README", 0), w.tips[trunk])
	for version := range 4 {
		w.edit(trunk, "README", version+1)
		w.edit(topic, "notes", version)
	}
	return w
}

// agingIndex is an index whose entries expire as if more time had passed.
type agingIndex struct {
	index.Store
	skipped atomic.Int64
}

func (a *agingIndex) Put(ctx context.Context, entries ...index.Entry) error {
	entries = slices.Clone(entries)
	for i := range entries {
		entries[i].Stamp = entries[i].Stamp.Add(time.Duration(a.skipped.Load()))
	}
	return a.Store.Put(ctx, entries...)
}

func (a *agingIndex) Get(ctx context.Context, key index.Key, limit int) ([]index.Entry, error) {
	entries, err := a.Store.Get(ctx, key, limit)
	expired := func(e index.Entry) bool {
		return e.TTL > 0 && time.Since(e.Stamp)+time.Duration(a.skipped.Load()) > e.TTL
	}
	return slices.DeleteFunc(entries, expired), err
}

// withAgingIndex returns a function that lets time pass for the index.
func (w *world) withAgingIndex() (skip func(time.Duration)) {
	aging := &agingIndex{Store: w.Index}
	w.reconnect(w.Packs, aging)
	return func(d time.Duration) { aging.skipped.Add(int64(d)) }
}

// cloneInVersion0 fetches each branch's tip over HTTP. Its next fetch waits for between, if that is not nil,
// once it has been told its boundary.
func (w *world) cloneInVersion0(between func()) *gittest.Repo {
	return w.cloneThrough(func(*http.Request, []byte) {
		if between != nil {
			between()
		}
	})
}

// cloneThrough is cloneInVersion0 for a between that takes the request which is held up, and its body.
func (w *world) cloneThrough(between func(*http.Request, []byte)) *gittest.Repo {
	var posts atomic.Int64
	posts.Store(2)
	node := must(url.Parse(w.serveHTTP()))
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		body := must(io.ReadAll(r.In.Body))
		r.Out.Body, r.Out.URL.Scheme, r.Out.URL.Host = io.NopCloser(bytes.NewReader(body)), node.Scheme, node.Host
		if len(body) > 0 && posts.Add(1) == 2 {
			between(r.Out, body)
		}
	}})
	w.t.Cleanup(proxy.Close)
	client := gittest.New(w.t)
	client.Run("config", "protocol.version", "0")
	client.Run("remote", "add", "origin", proxy.URL+node.Path)
	client.Run("fetch", "--quiet", "--depth=1", "origin")
	posts.Store(0)
	return client
}

// deepenTrunk fails the test if the clone is left unsound, whether or not the fetch succeeds.
func deepenTrunk(client *gittest.Repo) error {
	_, err := client.Try(nil, "fetch", "--quiet", "--deepen=1", "origin", "main")
	client.Run("log", "--all")
	client.Run("fsck", "--full")
	return err
}

func interrupt(r *http.Request, _ []byte) { r.URL.Scheme = "unreachable" }

// sendAndLose sends a request whose answer never reaches the client.
func (w *world) sendAndLose(r *http.Request, body []byte) (answer string) {
	lost := must(http.NewRequestWithContext(w.t.Context(), r.Method, r.URL.String(), bytes.NewReader(body)))
	lost.Header = r.Header
	response := must(http.DefaultClient.Do(lost))
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func TestADeepenInVersion0IsRefusedIfItsBoundaryMovesAndCanBeRunAgain(t *testing.T) {
	w := twoBranches(t)
	if err := deepenTrunk(w.cloneInVersion0(nil)); err != nil {
		t.Fatal(err)
	}
	client := w.cloneInVersion0(func() { w.push(topic, object.ID{}) })
	if err := deepenTrunk(client); err == nil || !strings.Contains(err.Error(), "moved the shallow boundary") {
		t.Errorf("with a branch deleted between its requests, the fetch ended in %v", err)
	}
	w.edit(trunk, "README", "later")
	if err := deepenTrunk(client); err != nil || client.Run("rev-list", "--count", "origin/main") != "3" {
		t.Errorf("the next fetch did not deepen trunk: %v", err)
	}
}

func TestARefusedDeepenInVersion0CanBeRunAgainThoughNothingMoves(t *testing.T) {
	knownbug.Expect(t, "deepen-refused-until-a-push", "(?s)the next fetch ended in.*moved the shallow boundary")
	w := twoBranches(t)
	client := w.cloneInVersion0(func() { w.push(topic, object.ID{}) })
	_ = deepenTrunk(client)
	if err := deepenTrunk(client); err != nil {
		t.Errorf("the next fetch ended in %v", err)
	}
}

func TestALikeDeepenInVersion0DoesNotHideThatTheBoundaryHasMoved(t *testing.T) {
	w := twoBranches(t)
	twin := w.cloneInVersion0(nil)
	client := w.cloneInVersion0(func() {
		w.push(topic, object.ID{})
		_, _ = twin.Try(nil, "fetch", "--quiet", "--deepen=1", "origin", "main")
	})
	if err := deepenTrunk(client); err == nil {
		t.Error("the fetch succeeded")
	}
	twin.Run("fsck", "--full")
}

// Git's curl sends a request again if its connection dies before any answer, and so do some load balancers.
func TestADeepenInVersion0IsCheckedThoughItsLastRequestIsSentTwice(t *testing.T) {
	for _, steps := range []string{"send move", "send move twin", "move send twin"} {
		t.Run(steps, func(t *testing.T) {
			w := twoBranches(t)
			twin := w.cloneThrough(interrupt)
			client := w.cloneThrough(func(r *http.Request, body []byte) {
				for step := range strings.FieldsSeq(steps) {
					switch step {
					case "send":
						w.sendAndLose(r, body)
					case "move":
						w.push(topic, object.ID{})
					case "twin":
						_, _ = twin.Try(nil, "fetch", "--quiet", "--deepen=1", "origin", "main")
					}
				}
			})
			if err := deepenTrunk(client); err == nil || !strings.Contains(err.Error(), "moved the shallow boundary") {
				t.Errorf("the fetch ended in %v", err)
			}
			client.Run("config", "protocol.version", "2")
			if err := deepenTrunk(client); err != nil || client.Run("rev-list", "--count", "origin/main") != "2" {
				t.Errorf("the next fetch did not deepen trunk: %v", err)
			}
		})
	}
}

func TestADeepenInVersion0MayTakeLongIfItsRequestsKeepComing(t *testing.T) {
	w := twoBranches(t)
	skip := w.withAgingIndex()
	client := w.cloneThrough(func(r *http.Request, body []byte) {
		for range 3 {
			w.sendAndLose(r, body)
			skip(6 * time.Minute)
		}
	})
	w.push(topic, object.ID{}) // Only trunk's boundary moves, so the note is one that expires.
	if err := deepenTrunk(client); err != nil {
		t.Error(err)
	}
}

func TestADeepenInVersion0IsRefusedIfItsNoteIsLost(t *testing.T) {
	w := twoBranches(t)
	client := w.cloneThrough(func(r *http.Request, body []byte) {
		w.push(topic, object.ID{})
		w.reconnect(w.Packs, index.NewMemory())
		if library := bytes.Replace(body, []byte("agent=git/"), []byte("agent=lib/"), 1); !strings.Contains(w.sendAndLose(r, library), "PACK") {
			t.Error("a library that asks for its pack at once is sent none")
		}
	})
	if err := deepenTrunk(client); err == nil || !strings.Contains(err.Error(), "run the command again") {
		t.Errorf("the fetch ended in %v", err)
	}
	if err := deepenTrunk(client); err != nil {
		t.Errorf("the next fetch ended in %v", err)
	}
}

// losingIndex is an index that has lost its older notes of boundaries.
type losingIndex struct {
	index.Store
	lostUntil atomic.Int64
}

func (l *losingIndex) Get(ctx context.Context, key index.Key, limit int) ([]index.Entry, error) {
	entries, err := l.Store.Get(ctx, key, limit)
	lost := func(e index.Entry) bool {
		return key.Kind == index.KindBoundary && e.Stamp.UnixNano() < l.lostUntil.Load()
	}
	return slices.DeleteFunc(entries, lost), err
}

func TestADeepenInVersion0WhoseNoteIsLostIsNotTakenForALaterOne(t *testing.T) {
	knownbug.Expect(t, "lost-note-lets-a-deepen-break-a-clone", "the clone is broken")
	w := twoBranches(t)
	notes := &losingIndex{Store: w.Index}
	w.reconnect(w.Packs, notes)
	twin := w.cloneInVersion0(nil)
	client := w.cloneInVersion0(func() {
		w.push(topic, object.ID{})
		notes.lostUntil.Store(time.Now().UnixNano())
		_ = deepenTrunk(twin)
	})
	_, _ = client.Try(nil, "fetch", "--quiet", "--deepen=1", "origin", "main")
	if _, err := client.Try(nil, "log", "--all"); err != nil {
		t.Errorf("the clone is broken: %v", err)
	}
}

const decade = 10 * 365 * 24 * time.Hour

func TestAStalledDeepenInVersion0IsNotTakenForALaterOne(t *testing.T) {
	for _, option := range []string{"--deepen=1", "--unshallow"} {
		t.Run(option, func(t *testing.T) {
			w := twoBranches(t)
			skip := w.withAgingIndex()
			twin := w.cloneInVersion0(nil)
			client := w.cloneInVersion0(func() {
				w.push(topic, object.ID{})
				w.reclaim(topic)
				skip(decade)
				_, _ = twin.Try(nil, "fetch", "--quiet", option, "origin", "main")
			})
			_, err := client.Try(nil, "fetch", "--quiet", option, "origin", "main")
			client.Run("log", "--all")
			client.Run("fsck", "--full")
			if err == nil || !strings.Contains(err.Error(), "moved the shallow boundary") {
				t.Errorf("the fetch ended in %v", err)
			}
		})
	}
}

func TestADeepenInVersion0MayStandStillIfItsBoundaryDoes(t *testing.T) {
	w := twoBranches(t)
	skip := w.withAgingIndex()
	if err := deepenTrunk(w.cloneInVersion0(func() { skip(decade) })); err != nil {
		t.Error(err)
	}
}

func TestADeepenInVersion0OfOnlyWhatItWantsNeedsNoNote(t *testing.T) {
	for _, option := range []string{"--deepen=1", "--unshallow"} {
		w := twoBranches(t)
		client := w.cloneInVersion0(func() { w.reconnect(w.Packs, index.NewMemory()) })
		client.Run("fetch", "--quiet", option, "origin")
		client.Run("fsck", "--full")
	}
}

// The server cannot tell a fetch that was interrupted from one that is slow, and may yet ask for its pack.
func TestADeepenInVersion0AfterAnInterruptedOneIsToldWhatWillWork(t *testing.T) {
	w := twoBranches(t)
	client := w.cloneThrough(interrupt)
	if err := deepenTrunk(client); err == nil {
		t.Fatal("the fetch was not interrupted")
	}
	w.push(topic, object.ID{})
	if err := deepenTrunk(client); err == nil || !strings.Contains(err.Error(), "with protocol.version=2") {
		t.Errorf("the next fetch ended in %v", err)
	}
	client.Run("config", "protocol.version", "2")
	if err := deepenTrunk(client); err != nil || client.Run("rev-list", "--count", "origin/main") != "2" {
		t.Errorf("the fetch that was advised did not deepen trunk: %v", err)
	}
}

// Git wants only the branches that have moved, if any has.
func TestADeepenInVersion0ReachesABranchThatHasNotMoved(t *testing.T) {
	w := twoBranches(t)
	client := w.cloneInVersion0(nil)
	w.edit(topic, "notes", "later")
	client.Run("fetch", "--quiet", "--deepen=2", "origin")
	if commits := client.Run("rev-list", "--count", "origin/main"); commits != "3" {
		t.Errorf("after --depth=1 and --deepen=2, main has %s commits", commits)
	}
}
