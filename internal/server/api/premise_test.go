package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/test/knownbug"
)

// write is a call that a user gives up on.
type write struct {
	method, path string
	in           any
}

// An overtaking is a write, and what its user does after giving up on it. stands reports whether that is still in force.
type overtaking struct {
	late   write
	since  func()
	stands func() bool
}

func (n *node) do(w write) {
	n.t.Helper()
	if err := (&Client{URL: n.url, Token: n.admin}).Do(n.t.Context(), w.method, w.path, w.in, new(any)); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) force(ref string, to object.ID) {
	n.do(write{"PUT", RefPath("demo", "", ref), Swap{Old: n.Cluster.Record(ref).Tip, New: to}})
}

func (n *node) isAt(ref string, tip object.ID) func() bool {
	return func() bool { return n.Cluster.Record(ref).Tip == tip }
}

func verdictOf(commit object.ID, state checks.State) write {
	return write{"POST", fmt.Sprint(gitHubRoot, "repos/coppice/demo/statuses/", commit), NewStatus{State: state, Context: "review"}}
}

// vetoed has a change be vetoed after some approval of it.
func (n *node) vetoed(approval func(object.ID) write) overtaking {
	var policy Policy
	n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
	policy.RuleFor(pushtest.Trunk).Require(cluster.Check{Name: "review", Approval: true})
	n.want(200, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	commit := n.commit("refs/for/main", n.First, writing("a", "1")).Commit
	n.do(verdictOf(commit, checks.Pending))
	return overtaking{approval(commit), func() { n.do(verdictOf(commit, checks.Failure)) }, func() bool {
		all, err := checks.Statuses(n.t.Context(), n.Cluster.Store.RefDB, n.Cluster.Repo.ID, commit)
		return err == nil && all[0][0].State == checks.Failure
	}}
}

var overtakings = map[string]func(*node) overtaking{
	"a status": func(n *node) overtaking {
		return n.vetoed(func(commit object.ID) write { return verdictOf(commit, checks.Success) })
	},
	"an approval": func(n *node) overtaking {
		return n.vetoed(func(commit object.ID) write {
			return write{"POST", fmt.Sprint("/repos/demo/queue/", commit, "/approvals"), NewApproval{}}
		})
	},
	"a withdrawal": func(n *node) overtaking {
		n.require("ci")
		commit := n.commit("refs/heads/kept", n.First, writing("a", "1")).Commit
		queue, path := write{"PUT", "/repos/demo/refs/for/main", Swap{New: commit}}, fmt.Sprint("/repos/demo/queue/", commit)
		n.do(queue)
		late := write{"DELETE", path, nil}
		return overtaking{late, func() { n.do(late); n.do(queue) }, func() bool {
			var c Change
			n.want(200, n.admin, "GET", path, nil, &c)
			return c.State == checks.Waiting
		}}
	},
	"a purge": func(n *node) overtaking {
		n.commit("refs/heads/leak", n.First, writing("a", "secret"))
		late := write{"POST", "/repos/demo/purge/refs/heads/leak", nil}
		return overtaking{late, func() { n.do(late); n.force("refs/heads/leak", n.First) }, n.isAt("refs/heads/leak", n.First)}
	},
	"a restore": func(n *node) overtaking {
		const ref = "refs/heads/forced"
		n.Catalog.Update(n.t.Context(), func(s *cluster.State) error { s.Grace = time.Hour; return nil })
		other := n.commit("refs/heads/other", n.First, writing("b", "1")).Commit
		n.commit(ref, n.First, writing("a", "1"))
		n.force(ref, n.First)
		late := write{"POST", "/repos/demo/restore", Restore{Ref: ref}}
		return overtaking{late, func() { n.do(late); n.force(ref, other) }, n.isAt(ref, other)}
	},
	"a creation": func(n *node) overtaking {
		const ref = "refs/heads/short-lived"
		n.commit(ref, n.First, writing("a", "1"))
		remove := func() {
			n.do(write{"DELETE", fmt.Sprint(RefPath("demo", "", ref), "?old=", n.Cluster.Record(ref).Tip), nil})
		}
		remove()
		late := write{"PUT", RefPath("demo", "", ref), Swap{New: n.First}}
		return overtaking{late, func() { n.do(late); remove() }, n.isAt(ref, object.ID{})}
	},
	"a deletion": func(n *node) overtaking {
		const ref = "refs/heads/kept"
		n.force(ref, n.First)
		late := write{"DELETE", fmt.Sprint(RefPath("demo", "", ref), "?old=", n.First), nil}
		return overtaking{late, func() { n.do(late); n.force(ref, n.First) }, n.isAt(ref, n.First)}
	},
	"the deletion of a file": func(n *node) overtaking {
		const content = "a large file"
		file := lfs.PointerTo([]byte(content))
		upload := func() {
			request := httptest.NewRequest(http.MethodPut, fmt.Sprint("/demo.git/info/lfs/objects/", file.OID, "?size=", file.Size), strings.NewReader(content))
			request.SetBasicAuth("", n.admin)
			n.Handler(n.mux).ServeHTTP(httptest.NewRecorder(), request)
		}
		late := write{"DELETE", "/repos/demo/lfs/" + file.OID, nil}
		upload()
		return overtaking{late, func() { n.do(late); upload() }, func() bool {
			stored, err := n.Cluster.Store.RefDB.ReadLFSFiles(n.t.Context(), n.Cluster.Repo.ID, file)
			return err == nil && stored[0].IsSoundFile()
		}}
	},
	"the removal of a quota": func(n *node) overtaking {
		set, late := write{"PUT", "/quotas/bots", cluster.Quota{RefsPerDay: 5}}, write{"DELETE", "/quotas/bots", nil}
		n.do(set)
		return overtaking{late, func() { n.do(late); n.do(set) }, func() bool { return len(n.Catalog.State().Quotas) == 1 }}
	},
	"a revocation by name": func(n *node) overtaking {
		create := func() string { return n.Token(auth.Read, func(c *auth.Credential) { c.Name = "ci" }) }
		late, token := write{"DELETE", "/tokens/ci", nil}, create()
		return overtaking{late, func() { n.do(late); token = create() }, func() bool { return n.call(token, "GET", "/whoami", nil, nil) == 200 }}
	},
}

// revised has a change be given up on, and its fix be queued. As in a push, nothing says which state it is meant for.
func revised(n *node) overtaking {
	n.require("ci")
	version := func(text string) (write, object.ID) {
		var made Committed
		files := []NewFile{{Path: "a", Text: new(Text(text))}}
		n.want(200, n.admin, "POST", "/repos/demo/commits", NewCommit{Ref: "refs/heads/" + text, Parent: n.First, Message: "A\n\nChange-Id: I1", Files: files}, &made)
		return write{"PUT", "/repos/demo/refs/for/main", Swap{New: made.Commit}}, made.Commit
	}
	late, _ := version("buggy")
	fix, fixed := version("fixed")
	return overtaking{late, func() { n.do(fix) }, func() bool {
		var c Change
		n.want(200, n.admin, "GET", fmt.Sprint("/repos/demo/queue/", fixed), nil, &c)
		return c.State == checks.Waiting
	}}
}

// The request reaches the node only after the fix has, as when a proxy has kept it back.
func TestAChangeWhoseCloseNeverArrivesDoesNotReplaceItsFix(t *testing.T) {
	knownbug.Expect(t, "push-outlives-a-lost-close", "it has replaced its fix")
	n := start(t, nil)
	o := revised(n)
	o.since()
	if n.call(n.admin, o.late.method, o.late.path, o.late.in, nil); !o.stands() {
		t.Error("it has replaced its fix")
	}
}

// holder is a transport that keeps back one request of some, as a paused node would.
type holder struct {
	passes int
	held   *http.Request
}

func (h *holder) RoundTrip(r *http.Request) (*http.Response, error) {
	if h.passes--; h.passes >= 0 {
		return http.DefaultTransport.RoundTrip(r)
	}
	h.held = r
	return nil, errors.New("no answer")
}

func TestAWriteWhoseCloseNeverArrivesUndoesNothingLater(t *testing.T) {
	for name, arrange := range overtakings {
		for passes := range 2 {
			t.Run(fmt.Sprint(name, ", after ", passes), func(t *testing.T) {
				n := start(t, nil)
				o, paused := arrange(n), &holder{passes: passes}
				if (&Client{URL: n.url, Token: n.admin, Transport: paused}).Do(t.Context(), o.late.method, o.late.path, o.late.in, new(any)) == nil {
					t.Fatal("it was carried out with no word of the state that it was meant for")
				}
				o.since()
				answer, err := http.DefaultTransport.RoundTrip(paused.held.WithContext(t.Context()))
				if err != nil {
					t.Fatal(err)
				}
				defer answer.Body.Close()
				if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusPreconditionFailed || !o.stands() {
					t.Errorf("it was answered %s %s, and what came since stands: %t", answer.Status, text, o.stands())
				}
			})
		}
	}
}

func TestAWriteToWhatNeverRestsIsMadeInTheEnd(t *testing.T) {
	n := start(t, nil)
	n.commit("refs/heads/busy", n.First, writing("a", "secret"))
	n.force("refs/heads/busy", n.First)
	tip := n.First
	busy := roundTripper(func(r *http.Request) (*http.Response, error) {
		tip = n.commit("refs/heads/busy", tip, writing("a", tip.String())).Commit
		return http.DefaultTransport.RoundTrip(r)
	})
	client := &Client{URL: n.url, Token: n.admin, Transport: busy}
	if err := client.Do(t.Context(), "POST", "/repos/demo/purge/refs/heads/busy?former=true", nil, new(any)); err != nil {
		t.Error(err)
	}
}

func TestTheClustersBookkeepingOutdatesNoPremise(t *testing.T) {
	n, sent := start(t, nil), 0
	uploading := roundTripper(func(r *http.Request) (*http.Response, error) {
		sent++
		n.Catalog.Update(t.Context(), func(s *cluster.State) error { s.BucketSerial++; return nil })
		return http.DefaultTransport.RoundTrip(r)
	})
	client := &Client{URL: n.url, Token: n.admin, Transport: uploading}
	if err := client.Do(t.Context(), "PUT", "/quotas/bots", cluster.Quota{RefsPerDay: 5}, new(any)); err != nil || sent != 2 {
		t.Errorf("it took %d requests: %v", sent, err)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// The node has yet to read the close, and the client has named no state.
func TestAWriteWhoseClientHasLeftUndoesNothingLater(t *testing.T) {
	all := maps.Clone(overtakings)
	all["a change"] = revised
	for name, arrange := range all {
		t.Run(name, func(t *testing.T) {
			n := start(t, nil)
			o, closed, served := arrange(n), make(chan struct{}), make(chan struct{})
			server := gateway.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer close(served)
				<-closed
				n.mux.ServeHTTP(w, r.WithContext(context.WithoutCancel(r.Context())))
			}))
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			go server.Serve(listener)
			defer server.Close()

			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			conn.Write(n.bytesOf(o.late))
			conn.Close()
			o.since()
			close(closed)
			if <-served; !o.stands() {
				t.Error("it has undone what came since")
			}
		})
	}
}

// bytesOf returns a write as it is sent with no premise.
func (n *node) bytesOf(w write) []byte {
	path := w.path
	if !strings.HasPrefix(path, gitHubRoot) {
		path = "/api/v1" + path
	}
	text := string(mustMarshal(w.in))
	request := httptest.NewRequest(w.method, path, strings.NewReader(text))
	request.Header = http.Header{"Authorization": {"Bearer " + n.admin}, "Content-Length": {fmt.Sprint(len(text))}}
	sent, _ := httputil.DumpRequest(request, true)
	return sent
}
