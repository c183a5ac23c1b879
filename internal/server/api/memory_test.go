package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/maintain/fsck"
	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/maintain/transfer"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/wait"
)

// The tests here check one property: a request keeps no memory that it has not first been charged for. Each request is small, or
// names little, and could swell to tens of megabytes. The node has allowanceBytes. So whether the request is served or refused,
// the live heap must not grow by more than mostGrowthBytes.
const allowanceBytes, mostGrowthBytes = 6 << 20, 2 * allowanceBytes

// scale is a node whose heap is watched.
type scale struct {
	*gatewaytest.Gateway
	t       *testing.T
	handler http.Handler
	peak    *atomic.Int64
}

func liveBytes() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

func settledBytes() int64 {
	runtime.GC()
	runtime.GC() // A sync.Pool outlasts one.
	return liveBytes()
}

// onScale runs a test in a process of its own, whose collector stops the world, and so never takes garbage for live memory.
// That has synctest's clock, so that waits for memory take no time.
func onScale(t *testing.T, test func(*scale)) {
	const exact = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") != exact {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "GODEBUG="+exact, "GOMAXPROCS=2")
		if out, err := child.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name())) {
			t.Errorf("%v\n%s", err, out)
		}
		return
	}
	var peak atomic.Int64
	go func() {
		for wait.For(t.Context(), 200*time.Microsecond) {
			if was := peak.Load(); liveBytes() > was {
				peak.CompareAndSwap(was, liveBytes())
			}
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		g := gatewaytest.New(t, pushtest.NewCluster(t))
		cold := g.Cluster.Gateway(g.Cluster.Refs, g.Cluster.Packs).Store
		routes := New(Config{
			Catalog: g.Catalog, Gateway: g.Gateway, ObjectDB: cold, Watcher: g.Cluster.Refs,
			Cluster: idle{}, Bucket: idle{}, Mender: mend.New(cold, t.TempDir()), Checker: fsck.New(cold, nil, g.Catalog),
		})
		defer time.Sleep(time.Hour) // Background work ends.
		test(&scale{g, t, g.Handler(routes), &peak})
	})
}

// idle is a cluster and a bucket that do whatever they are asked, and need no memory for it.
type idle struct{}

func (idle) Status(context.Context) (_ catalog.Status)                    { return }
func (idle) Adopt(context.Context) error                                  { return nil }
func (idle) Remove(context.Context, string) error                         { return nil }
func (idle) Keep(context.Context, string) error                           { return nil }
func (idle) CanStop(context.Context, string) error                        { return nil }
func (idle) Reserve(context.Context, string, time.Duration) error         { return nil }
func (idle) Admit(context.Context, string) error                          { return nil }
func (idle) FinishUpgrade(context.Context) (_ cluster.Version, _ error)   { return }
func (idle) Resume(context.Context, string, auth.Issue) ([]string, error) { return nil, nil }
func (idle) Recover(context.Context, string, string) (string, error)      { return "", nil }

// sink is a client that keeps nothing.
type sink struct{ *httptest.ResponseRecorder }

func (sink) SetReadDeadline(time.Time) error  { return nil }
func (sink) SetWriteDeadline(time.Time) error { return nil }

// weigh makes a request, and returns the status of its answer.
func (s *scale) weigh(token, method, path, body string, header ...string) int {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	asked := httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body))
	asked.Header.Set("Authorization", "Bearer "+token)
	asked.Header.Set("X-Forwarded-Prefix", strings.Repeat("%", 300))
	for i := 0; i < len(header); i += 2 {
		asked.Header.Set(header[i], header[i+1])
	}
	counted := budget.Memory.Bytes()
	budget.Memory.Allow(counted + allowanceBytes)
	defer budget.Memory.Allow(0)
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	before, answer := settledBytes(), &httptest.ResponseRecorder{}
	s.peak.Store(before)
	s.handler.ServeHTTP(sink{answer}, asked)
	grown := max(s.peak.Load(), liveBytes()) - before
	if grown > mostGrowthBytes {
		s.t.Errorf("%s %.100s %.30q took %d MiB of a node that allows %d", method, path, body, grown>>20, allowanceBytes>>20)
	}
	if answer.Code == http.StatusFound {
		return s.weigh(token, method, demoAtGitHub+strings.SplitN(answer.Header().Get("Location"), demoAtGitHub, 2)[1], body)
	}
	return answer.Code
}

// folder has one object under many names.
func (s *scale) folder(mode object.Mode, id object.ID, count int, format string) object.ID {
	var tree []byte
	for i := range count {
		tree = object.SHA1.AppendEntry(tree, object.TreeEntry{Mode: mode, Name: fmt.Appendf(nil, format, i), ID: id})
	}
	return s.Client.Add(object.TypeTree, tree, id)
}

func (s *scale) files(count int, format string) object.ID {
	return s.folder(object.ModeFile, s.Client.Add(object.TypeBlob, nil), count, format)
}

func (s *scale) withAttributes(text string) object.ID {
	return s.Client.Commit(pushtest.Files{".gitattributes": text, "README": "changed"}, s.First)
}

// swellingCommits each make a commit that costs far more to show than to store.
var swellingCommits = map[string]func(*scale) object.ID{
	"escaped-message": func(s *scale) object.ID {
		plain := s.Client.Commit(nil, s.First)
		return s.Client.Add(object.TypeCommit, append(s.Client.Object(plain).Data, bytes.Repeat([]byte{1}, 1500_000)...), s.First)
	},
	"long-paths": func(s *scale) object.ID {
		tree := s.folder(object.ModeTree, s.files(100, "%03d"), 80, "%03d")
		for range 15 {
			tree = s.folder(object.ModeTree, tree, 1, strings.Repeat("\x01", 249)+"%d")
		}
		return s.Client.CommitTree(tree, s.First)
	},
	"large-folder": func(s *scale) object.ID { return s.Client.CommitTree(s.files(55_000, "%0250d"), s.First) },
	"many-names":   func(s *scale) object.ID { return s.Client.CommitTree(s.files(300, "%03d"), s.First) },
	"many-rules":   func(s *scale) object.ID { return s.withAttributes(strings.Repeat("a b\n", 300_000)) },
	"many-wildcards": func(s *scale) object.ID {
		return s.withAttributes(strings.Repeat(strings.Repeat("?*", 400)+" b\n", 200))
	},
	"many-lines": func(s *scale) object.ID {
		var text []byte
		for i := range 200_000 {
			text = fmt.Appendf(text, "%x\n", i)
		}
		return s.Client.Commit(pushtest.Files{"README": string(text)}, s.First)
	},
}

var wildcard = regexp.MustCompile(`\{[^}]*\}`)

// pathOf fills in a route's pattern. A route with a new kind of wildcard fails here, until it is given an input.
func (s *scale) pathOf(r route, tip object.ID) (method, path string) {
	inputs := map[string]string{
		"{owner}": "coppice", "{repo}": "demo", "{path...}": "README", "{range...}": "main...x", "{name...}": "x", "{ref...}": "heads/x",
		"{ref}": tip.String(), "{sha}": tip.String(), "{commit}": tip.String(), "{server}": "old", "{id}": "1",
		"{name}": "demo", "{line}": "1", "{oid}": "1", "{step}": transfer.WriteLog.Name, "{credentials}": "x", "{node}": "x", "{group}": "x", "{profile}": "heap",
	}
	method, path, _ = strings.Cut(r.pattern, " ")
	return method, wildcard.ReplaceAllStringFunc(path, func(name string) string {
		if inputs[name] == "" {
			s.t.Errorf("%s has no input for %s", r.pattern, name)
		}
		return inputs[name]
	})
}

// routes yields every route that reads, or every other, with a token for it.
func (s *scale) routes(reads bool) iter.Seq2[route, string] {
	tokens := map[auth.Access]string{auth.Write: s.Token(auth.Write), auth.Admin: s.Token(auth.Admin)}
	return func(yield func(route, string) bool) {
		for _, r := range new(server).routes() {
			if r.reads() == reads && !yield(r, tokens[max(r.access, auth.Write)]) {
				return
			}
		}
	}
}

func packets(write func(*protocol.Writer)) string {
	var body strings.Builder
	w := protocol.NewWriter(&body)
	write(w)
	w.Send()
	return body.String()
}

func archiveOf(arguments ...string) string {
	return packets(func(w *protocol.Writer) {
		for _, argument := range arguments {
			w.Line("argument ", argument)
		}
		w.Flush()
	})
}

func pushOf(pack []byte, updates ...protocol.Update) string {
	return packets((&protocol.PushRequest{Updates: updates, Capabilities: protocol.Capabilities{"report-status"}}).Write) + string(pack)
}

func TestEveryRouteAndGitCommandChargesForWhatItMakesOfACommit(t *testing.T) {
	for name, commit := range swellingCommits {
		t.Run(name, func(t *testing.T) {
			onScale(t, func(s *scale) {
				tip, token := commit(s), s.Token(auth.Write)
				pack := s.Client.Pack(tip, s.First)
				s.Cluster.Push("refs/heads/x", tip, pack)
				rival := s.Client.Commit(pushtest.Files{"README": "rival"}, s.First)
				landing := pushOf(s.Client.Pack(rival, s.First), protocol.Update{Ref: "refs/for/x", New: rival})
				s.Client = nil // Its objects would only slow the collector.
				for r, token := range s.routes(true) {
					method, path := s.pathOf(r, tip)
					s.weigh(token, method, path+"?recursive=1&sha=x&ref=x", "")
				}
				s.weigh(token, "GET", demoAtGitHub+"/commits/x", "", "Accept", "application/vnd.github.diff")
				s.weigh(token, "GET", demoAtGitHub+"/contents?ref=x"+strings.Repeat("^0", 7000), "")
				for depth := range 2 {
					fetch := packets((&protocol.FetchRequest{Wants: []object.ID{tip}, Depth: depth, Done: true}).Write)
					s.weigh(token, "POST", "/demo.git/git-upload-pack", fetch, "Git-Protocol", "version=2")
				}
				s.weigh(token, "POST", "/demo.git/git-upload-archive", archiveOf("--format=zip", "--prefix="+strings.Repeat("p", 65_000), "x"))
				s.weigh(token, "POST", "/demo.git/git-receive-pack", pushOf(pack, protocol.Update{Ref: "refs/heads/y", New: tip}))
				s.weigh(token, "POST", "/demo.git/git-receive-pack", landing)
			})
		})
	}
}

func TestEveryRouteChargesForWhatItMakesOfABody(t *testing.T) {
	list := func(name, element string, bytes int) string {
		return `{"` + name + `":[` + strings.Repeat(element+",", bytes/3) + element + `]}`
	}
	onScale(t, func(s *scale) {
		token := s.Token(auth.Write)
		longMessage := string(binary.AppendUvarint(nil, 16<<20)) + strings.Repeat("m", 16<<20)
		for r, token := range s.routes(false) {
			method, path := s.pathOf(r, s.First)
			for _, body := range []string{list("files", "{}", 700_000), list("refs", `""`, 700_000), `{"message":"` + strings.Repeat("\xff", 700_000) + `"}`} {
				s.weigh(token, method, path, body)
			}
			s.weigh(token, method, path, longMessage)
		}
		s.weigh(token, "POST", "/demo.git/info/lfs/objects/batch", list("objects", "{}", 250_000))
		usual := `{"ref":"refs/heads/x","message":"m","files":[{"path":"f","text":"t"}]}`
		if status := s.weigh(token, "POST", "/api/v1/repos/demo/commits", usual); status != http.StatusOK {
			t.Errorf("after all those, a usual request got %d", status)
		}
	})
}

func TestTheRefusalsOfManyRefsAreChargedFor(t *testing.T) {
	onScale(t, func(s *scale) {
		token := s.Token(auth.Write, func(c *auth.Credential) {
			for i := range 16 {
				c.Refs = append(c.Refs, cluster.Pattern(fmt.Sprintf("refs/heads/%0190d", i)))
			}
		})
		var updates []protocol.Update
		for i := range 4000 {
			updates = append(updates, protocol.Update{Ref: fmt.Sprint("refs/heads/", i), Old: s.First})
		}
		s.weigh(token, "POST", "/demo.git/git-receive-pack", pushOf(nil, updates...))
	})
}

func TestARequestThatWaitsForAPermitHasReadNothing(t *testing.T) {
	onScale(t, func(s *scale) {
		tip, token := swellingCommits["large-folder"](s), s.Token(auth.Read)
		s.Cluster.Push("refs/heads/x", tip, s.Client.Pack(tip, s.First))
		s.Client = nil // Its copy of the tree must not be freed between the two weighings.

		for err := error(nil); err == nil; { // The token's other requests take all its permits.
			ctx, other := budget.Start(s.t.Context(), budget.Request{Caller: admit.Caller{Credential: s.Call(token).Who.ID}, Limits: budget.Fetch})
			defer other.End()
			err = budget.Keep(ctx, 4<<20)
		}
		before, asked := settledBytes(), httptest.NewRequest(http.MethodGet, demoAtGitHub+"/git/trees/x", nil)
		asked.SetBasicAuth("", token)
		go s.handler.ServeHTTP(httptest.NewRecorder(), asked)
		synctest.Wait()
		if grown := settledBytes() - before; grown > allowanceBytes {
			t.Errorf("it waits with %d MiB", grown>>20)
		}
	})
}
