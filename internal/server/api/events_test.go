package api

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// watch returns the next event of a stream each time that it is called.
func (n *node) watch(token, query string) func() (Event, error) {
	stream, err := (&Client{URL: n.url, Token: token}).Open(n.t.Context(), "GET", "/repos/demo/events?"+query, nil)
	if err != nil {
		n.t.Fatal(err)
	}
	next, stop := iter.Pull2(ReadEvents(stream))
	n.t.Cleanup(func() { stream.Close(); stop() })
	return func() (Event, error) {
		event, err, _ := next()
		return event, err
	}
}

func statusOf(err error) int {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status
	}
	return 0
}

func TestEventsAreFilteredOrderedAndResumable(t *testing.T) {
	n := start(t, nil)
	n.want(400, n.admin, "GET", "/repos/demo/events?cursor=nonsense", nil, nil)
	n.want(400, n.admin, "GET", "/repos/demo/events?prefix=ci/", nil, nil)
	n.want(400, n.admin, "GET", "/repos/demo/refs?prefix=ci/", nil, nil)
	var id string
	token := n.Token(auth.Read, func(c *auth.Credential) { id = c.ID })
	next := n.watch(token, "prefix=refs/heads/ci/")
	if first, err := next(); err != nil || first.Cursor == "" {
		t.Fatalf("the stream opens with %+v, %v", first, err)
	}
	second := n.Client.Commit(pushtest.Files{"a": "b"}, n.First)
	n.Cluster.Push("refs/heads/ci/x/y", n.First, nil)
	n.Cluster.Push("refs/heads/other", n.First, nil)
	n.Cluster.Push("refs/heads/ci/x/y", second, n.Client.Pack(second, n.First))
	n.Cluster.Push("refs/heads/ci/x/y", object.ID{}, nil)
	tips := []object.ID{{}, n.First, second, {}}
	expect := func(next func() (Event, error), i int) string {
		event, err := next()
		for err == nil && event.Ref == "" {
			event, err = next()
		}
		if want := (Update{"refs/heads/ci/x/y", tips[i], tips[i+1]}); event.Update != want {
			t.Fatalf("got %+v, %v; want %+v", event, err, want)
		}
		return event.Cursor
	}
	resumed := n.watch(n.admin, "prefix=refs/heads/ci/&cursor="+expect(next, 0))
	for i := 1; i < 3; i++ {
		expect(next, i)
		expect(resumed, i)
	}

	endOf := func(next func() (Event, error)) (err error) {
		for err == nil {
			var event Event
			if event, err = next(); event.Ref == "refs/heads/ci/secret" && token != "" {
				t.Error("a revoked token was sent an update")
			}
		}
		return err
	}
	n.Catalog.DeleteCredential(t.Context(), id)
	n.Cluster.Push("refs/heads/ci/secret", n.First, nil)
	if err := endOf(next); statusOf(err) != 401 {
		t.Errorf("revoking the token ended its stream with %v", err)
	}
	token = ""
	n.drain()
	if err := endOf(resumed); statusOf(err) != 503 {
		t.Errorf("draining ended a stream with %v", err)
	}
}

// forgetful begins a watch, and then finds that the changes it needs are gone.
type forgetful struct{}

func (forgetful) Watch(_ context.Context, _ refstore.Range, from refstore.Cursor) iter.Seq2[refstore.Change, error] {
	return func(yield func(refstore.Change, error) bool) {
		if from != "" || yield(refstore.Change{Cursor: "old"}, nil) {
			yield(refstore.Change{}, refstore.ErrTooOld)
		}
	}
}

func TestConsumerTooFarBehindIsToldSo(t *testing.T) {
	n := start(t, forgetful{})
	next := n.watch(n.admin, "")
	next()
	if _, err := next(); statusOf(err) != http.StatusGone {
		t.Errorf("got %v", err)
	}
	n.want(http.StatusGone, n.admin, "GET", "/repos/demo/events?cursor=old", nil, nil)
}

func FuzzReadEvents(f *testing.F) {
	f.Add("id: 1\nevent: ref\ndata: {\"ref\":\"x\"}\n\nevent: end\ndata: {}\n\n")
	f.Fuzz(func(t *testing.T, stream string) {
		last := io.EOF
		for _, err := range ReadEvents(strings.NewReader(stream)) {
			last = err
		}
		if last == nil {
			t.Error("a stream ended as if it were complete")
		}
	})
}

// Its heartbeats would say that nothing happens, while another repository takes pushes under that name.
func TestAStreamEndsOnceItsRepositoryLosesItsName(t *testing.T) {
	for method, body := range map[string]any{"DELETE": nil, "PUT": Repo{Name: "renamed"}} {
		n := start(t, nil)
		next := n.watch(n.Token(auth.Read), "")
		if _, err := next(); err != nil {
			t.Fatal(err)
		}
		n.want(200, n.admin, method, "/repos/demo", body, nil)
		n.want(200, n.admin, "POST", "/repos", Repo{Name: "demo"}, nil)
		n.Cluster.Push("refs/heads/x", n.First, nil) // It saves the wait for a heartbeat.
		if event, err := next(); statusOf(err) != 410 {
			t.Errorf("after a %s, the stream gives %+v, %v", method, event, err)
		}
	}
}

func TestACursorResumesOnlyInItsOwnRepository(t *testing.T) {
	n := start(t, nil)
	newer, _ := n.watch(n.admin, "")()
	older, _, _ := strings.Cut(newer.Cursor, ".")
	first, err := n.watch(n.admin, "cursor="+older)()
	if err != nil {
		t.Errorf("the cursor %q, as release 0.3 gave it, gives %v", older, err)
	}
	n.want(200, n.admin, "PUT", "/repos/demo", Repo{Name: "renamed"}, nil)
	n.want(200, n.admin, "POST", "/repos", Repo{Name: "demo"}, nil)
	for repo, want := range map[string]int{"demo": http.StatusGone, "renamed": 0} {
		stream, err := (&Client{URL: n.url, Token: n.admin}).Open(t.Context(), "GET", "/repos/"+repo+"/events?cursor="+first.Cursor, nil)
		if err == nil {
			stream.Close()
		}
		if statusOf(err) != want {
			t.Errorf("in %s it gives %v", repo, err)
		}
	}
}
