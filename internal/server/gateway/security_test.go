package gateway_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/test/knownbug"
)

// captureLog returns a reader of all that is logged, at any level, until the test ends.
func captureLog(t *testing.T) func() string {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	old := slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelDebug})))
	t.Cleanup(func() { slog.SetDefault(old); file.Close() })
	return func() string {
		text, _ := os.ReadFile(file.Name())
		return string(text)
	}
}

func TestBadCredentialsAreRefusedAndNeverLogged(t *testing.T) {
	log := captureLog(t)
	onSite(t, func(t *testing.T, s *site) {
		var revokedID string
		revoked := s.Token(auth.Write, func(c *auth.Credential) { revokedID = c.ID })
		s.Catalog.DeleteCredential(t.Context(), revokedID)
		expired := s.Token(auth.Write, func(c *auth.Credential) { c.Expires = time.Now().Add(time.Minute) })
		time.Sleep(2 * time.Minute)
		for name, c := range map[string]struct {
			user, token string
			fetch, push int
		}{
			"no token":             {"", "", 401, 401},
			"a guess":              {"eve", auth.NewSecret(), 401, 401},
			"a record's id":        {"eve", revokedID, 401, 401},
			"a forged signature":   {"eve", "eyJhbGciOiJub25lIn0.eyJpc3MiOiJ4In0.", 401, 401},
			"revoked":              {"eve", revoked, 401, 401},
			"expired":              {"eve", expired, 401, 401},
			"swapped":              {s.Token(auth.Write), "eve-the-user", 401, 401},
			"another repository's": {"eve", s.Token(auth.Write, func(c *auth.Credential) { c.Repos[0]++ }), 404, 404},
			"read only":            {"eve", s.Token(auth.Read), 200, 403},
		} {
			body := s.pushOf("refs/heads/evil", object.ID{}, name)
			for _, try := range []struct {
				path string
				body io.Reader
				want int
			}{
				{advertiseFetch, nil, c.fetch}, {uploadPack, strings.NewReader("0000"), c.fetch},
				{advertisePush, nil, c.push}, {receivePack, bytes.NewReader(body), c.push},
			} {
				status, text := s.do(c.user, c.token, try.path, try.body)
				_, id, _ := strings.Cut(strings.TrimSuffix(text, ")\n"), "(request ")
				if status != try.want || status != 200 && (len(id) != 16 || !strings.Contains(log(), id)) {
					t.Errorf("%s, %s: %d %s", name, try.path, status, text)
				}
			}
			encoded := base64.StdEncoding.EncodeToString([]byte(c.user + ":" + c.token))
			if c.token != "" && (strings.Contains(log(), c.token) || strings.Contains(log(), encoded)) {
				t.Errorf("%s reached the log", name)
			}
		}
		if strings.Contains(log(), "cop_") || s.Cluster.Record("refs/heads/evil").Exists() {
			t.Errorf("a token was logged, or a ref was made:\n%s", log())
		}
	})
}

func TestTokenInTheWrongPlaceIsNotLogged(t *testing.T) {
	log := captureLog(t)
	onSite(t, func(t *testing.T, s *site) {
		for _, token := range []string{s.writer, "eyJhbGciOiJub25lIn0.eyJpc3MiOiJ4In0.c2lnbmVk"} {
			ref := "refs/heads/" + token + "..lock"
			outcome := s.push("me", s.writer, bytes.NewReader(s.pushOf(ref, object.ID{}, "misplaced")))
			if outcome == "ok" || strings.Contains(log(), token) || !strings.Contains(log(), "refs/heads/[token]") {
				t.Errorf("got %q, and logged:\n%s", outcome, log())
			}
		}
	})
}

func TestTokenAsUserNameIsNotRecorded(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		for i, password := range []string{"", s.writer} {
			ref := fmt.Sprint("refs/heads/", i)
			outcome := s.push(s.writer, password, bytes.NewReader(s.pushOf(ref, object.ID{}, ref)))
			if pusher := s.Cluster.Record(ref).Pusher; outcome != "ok" || pusher != "write:" {
				t.Errorf("got %q, recorded as by %q", outcome, pusher)
			}
		}
	})
}

func TestTokenInsideAUserNameIsNotRecorded(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		outcome := s.push("ci-"+s.writer+"@host", s.writer, bytes.NewReader(s.pushOf("refs/heads/x", object.ID{}, "x")))
		if pusher := s.Cluster.Record("refs/heads/x").Pusher; outcome != "ok" || pusher != "write:ci-[token]@host" {
			t.Errorf("got %q, recorded as by %q", outcome, pusher)
		}
	})
}

func TestAStrangerCannotFillTheLog(t *testing.T) {
	log := captureLog(t)
	onSite(t, func(t *testing.T, s *site) {
		for range 500 {
			s.do("eve", auth.NewSecret(), advertiseFetch, nil)
		}
		if lines := strings.Count(log(), `level=INFO msg="request refused"`); lines > 20 {
			t.Errorf("500 bad tokens wrote %d lines", lines)
		}
	})
}

func TestARefusalPastThePaceOfTheLogCanStillBeFoundByItsID(t *testing.T) {
	expectIDsLogged(t, 100)
}

func TestEveryRefusalOfAFloodCanBeFoundByItsID(t *testing.T) {
	knownbug.Expect(t, "request-id-is-in-no-log", "are not in the log")
	expectIDsLogged(t, 300)
}

func expectIDsLogged(t *testing.T, refusals int) {
	t.Helper()
	log := captureLog(t)
	onSite(t, func(t *testing.T, s *site) {
		ids := make([]string, refusals)
		var requests sync.WaitGroup
		for i := range ids {
			requests.Go(func() {
				_, answer := s.do("eve", auth.NewSecret(), advertiseFetch, nil)
				_, id, _ := strings.Cut(answer, "(request ")
				ids[i] = id[:16]
			})
		}
		requests.Wait()
		time.Sleep(2 * time.Second)
		shown := regexp.MustCompile("(?m)^.*level=DEBUG.*$").ReplaceAllString(log(), "")
		if ids = slices.DeleteFunc(ids, func(id string) bool { return strings.Contains(shown, id) }); len(ids) > 0 {
			t.Errorf("%d ids of %d are not in the log", len(ids), refusals)
		}
	})
}

func TestAnotherSiteCannotPushWithARememberedPassword(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		body := bytes.NewReader(s.pushOf("refs/heads/x", object.ID{}, "x"))
		status, _ := s.do("me", s.writer, receivePack, body, "Origin", "https://evil.example", "Content-Type", "text/plain")
		if status != http.StatusForbidden || s.Cluster.Record("refs/heads/x").Exists() {
			t.Errorf("got %d", status)
		}
	})
}

// buggyRefs panics at the first swap after it is armed.
type buggyRefs struct {
	refstore.Store
	armed *atomic.Bool
}

func (b buggyRefs) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if b.armed.Swap(false) {
		panic("a bug")
	}
	return b.Store.Swap(ctx, txn)
}

func TestAPanicFailsOneRequestLoudly(t *testing.T) {
	log := captureLog(t)
	var armed atomic.Bool
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		return c.Gateway(buggyRefs{c.Refs, &armed}, c.Packs)
	}, func(t *testing.T, s *site) {
		for _, ref := range []string{"refs/heads/x", "refs/for/main"} {
			armed.Store(true)
			body := s.pushOf(ref, object.ID{}, ref)
			// A change for the queue is offered again, since it cannot land twice.
			outcome := s.push("me", s.writer, bytes.NewReader(body))
			if !strings.Contains(outcome, "outcome unknown") && (outcome != "ok" || ref != "refs/for/main") {
				t.Errorf("%s: got %q", ref, outcome)
			}
			if outcome := s.push("me", s.writer, bytes.NewReader(body)); outcome != "ok" {
				t.Errorf("%s: the next push got %q", ref, outcome)
			}
		}
		if strings.Count(log(), "level=ERROR") != 2 || !strings.Contains(log(), "buggyRefs.Swap") {
			t.Errorf("the log lacks the stacks:\n%s", log())
		}
	})
}

func TestRefPatternsBindPushesAndTheMergeQueue(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		token := s.Token(auth.Write, func(c *auth.Credential) { c.Refs = []cluster.Pattern{"refs/heads/agents/*"} })
		for ref, want := range map[string]string{
			"refs/heads/agents/1":        "ok",
			"refs/heads/other":           "may change only",
			"refs/tags/agents/1":         "may change only",
			"refs/for/main":              "may change only",
			"refs/for/refs/heads/main":   "may change only",
			"refs/heads/agents/../other": "a bad name",
		} {
			got := s.push("bot", token, bytes.NewReader(s.pushOf(ref, object.ID{}, ref)))
			if (got == "ok") != (want == "ok") || want == "may change only" && !strings.Contains(got, want) {
				t.Errorf("%s: %s", ref, got)
			}
		}
		if s.Cluster.Record(pushtest.Trunk).Tip != s.First {
			t.Error("trunk moved")
		}
	})
}

func TestAnotherRepositorysObjectsAreOutOfReach(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		other, _ := s.Catalog.CreateRepo(t.Context(), cluster.NewRepo("other"))
		token := s.Token(auth.Write, func(c *auth.Credential) { c.Repos[0] = other.ID })
		for _, id := range s.Client.Reachable(s.First) {
			var body bytes.Buffer
			w := protocol.NewWriter(&body)
			(&protocol.FetchRequest{Wants: []object.ID{id}, Done: true}).Write(w)
			w.Send()
			asked := body.String()
			_, own := s.do("", s.writer, uploadPack, strings.NewReader(asked), "Git-Protocol", "version=2")
			_, stolen := s.do("", token, "/other.git/git-upload-pack", strings.NewReader(asked), "Git-Protocol", "version=2")
			if !strings.Contains(own, "PACK") || !strings.Contains(stolen, "ERR ") {
				t.Errorf("%v: its owner got %.40q, and a stranger %.40q", id, own, stolen)
			}
		}
		// Nor can they be drawn in by building on them.
		body := bytes.NewReader(s.pushOf("refs/heads/theft", object.ID{}, "theft"))
		if _, text := s.do("", token, "/other.git/git-receive-pack", body); !strings.Contains(text, "ng refs/heads/theft") {
			t.Errorf("got %q", text)
		}
	})
}

func TestGzippedRequestsAreBounded(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		for prefixes, want := range map[int]string{1: s.First.String(), 1 << 22: "ERR "} {
			var body bytes.Buffer
			z, _ := gzip.NewWriterLevel(&body, gzip.BestSpeed)
			io.WriteString(z, "0014command=ls-refs\n0001"+strings.Repeat("0014ref-prefix HEAD\n", prefixes)+"0000")
			z.Close()
			_, text := s.do("", s.writer, uploadPack, &body, "Git-Protocol", "version=2", "Content-Encoding", "gzip")
			if !strings.Contains(text, want) {
				t.Errorf("%d prefixes: %.200q", prefixes, text)
			}
		}
	})
}

func FuzzRequest(f *testing.F) {
	f.Add(receivePack, "", []byte("0000"))
	f.Add(uploadPack, "version=2", []byte("0014command=ls-refs\n00010009peel\n0000"))
	f.Add("/demo.git/~/x/git-upload-pack", "", []byte("0032want 1111111111111111111111111111111111111111\n00000009done\n"))
	f.Add("/demo/~/info/refs", "version=1", []byte(nil))
	g := gatewaytest.New(f, pushtest.NewCluster(f))
	handler, token := g.Handler(http.NotFoundHandler()), g.Token(auth.Write)
	f.Fuzz(func(t *testing.T, path, version string, body []byte) {
		request := httptest.NewRequest(http.MethodPost, "/?service=git-upload-pack", bytes.NewReader(body))
		request.URL.Path = path
		if len(body) == 0 {
			request.Method = http.MethodGet
		}
		request.SetBasicAuth("fuzz", token)
		request.Header.Set("Git-Protocol", version)
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, request)
		if strings.Contains(answer.Body.String(), "the server failed") {
			t.Errorf("bad input passed for a failure of the server: %q", answer.Body)
		}
	})
}

func TestANodeThatKnowsItHasMissedARevocationServesNoOne(t *testing.T) {
	g := gatewaytest.New(t, pushtest.NewCluster(t))
	call := g.Call(g.Token(auth.Admin))
	for missed, refused := range []bool{false, true} {
		g.PolicyWatermark = func() int64 { return g.Catalog.State().Revision + int64(missed) }
		if err := g.Authorize(t.Context(), call, g.Cluster.Repo.Name, auth.Read); (err != nil) != refused {
			t.Errorf("%d revisions behind the shards, a read got %v", missed, err)
		}
	}
}

// stuckRefs never finishes a swap, and notes when one is given up.
type stuckRefs struct {
	refstore.Store
	armed, abandoned *atomic.Bool
}

func (s stuckRefs) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if !s.armed.Load() {
		return s.Store.Swap(ctx, txn)
	}
	<-ctx.Done()
	s.abandoned.Store(true)
	return 0, ctx.Err()
}

func TestRevocationEndsWorkInTheMergeQueue(t *testing.T) {
	var armed, abandoned atomic.Bool
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		return c.Gateway(stuckRefs{c.Refs, &armed, &abandoned}, c.Packs)
	}, func(t *testing.T, s *site) {
		var id string
		token := s.Token(auth.Write, func(c *auth.Credential) { id = c.ID })
		armed.Store(true)
		outcome := make(chan string)
		go func() { outcome <- s.push("bot", token, bytes.NewReader(s.pushOf("refs/for/main", object.ID{}, "x"))) }()
		synctest.Wait()
		s.Catalog.DeleteCredential(t.Context(), id)
		time.Sleep(time.Second)
		if !abandoned.Load() {
			t.Error("the work outlived its token by a second")
		}
		if got := <-outcome; !strings.Contains(got, "outcome unknown") {
			t.Errorf("got %q", got)
		}
	})
}

func TestAGzippedPushEarnsNothingByWhatItInflatesTo(t *testing.T) {
	was := budget.Push
	budget.Push.WrittenBytes = 10 << 10
	defer func() { budget.Push = was }()
	onSite(t, func(t *testing.T, s *site) {
		noise := make([]byte, 20<<10)
		rand.Read(noise)
		plain := s.pushOf("refs/heads/x", object.ID{}, string(noise))
		var body bytes.Buffer
		z := gzip.NewWriter(&body)
		z.Write(plain)
		z.Close()
		if _, text := s.do("", s.writer, receivePack, &body, "Content-Encoding", "gzip"); !strings.Contains(text, "far more than it sent") {
			t.Errorf("gzipped, it got %q", text)
		}
		if outcome := s.push("", s.writer, bytes.NewReader(plain)); outcome != "ok" {
			t.Errorf("plain, it got %q", outcome)
		}
	})
}

func TestARequestThatIsHeldOpenPastItsTokensExpiryReadsNothing(t *testing.T) {
	for _, life := range []time.Duration{time.Hour, time.Second} {
		onSite(t, func(t *testing.T, s *site) {
			s.writer = s.Token(auth.Read, func(c *auth.Credential) { c.Expires = time.Now().Add(life) })
			const request = "0014command=ls-refs\n0000"
			conn := s.open(uploadPack, fmt.Sprint("Content-Length: ", len(request)))
			defer conn.Close()
			time.Sleep(10 * time.Second)
			s.Cluster.Push("refs/heads/later", s.First, nil)
			io.WriteString(conn, request)
			answer, _ := io.ReadAll(conn)
			if shown := bytes.Contains(answer, []byte("refs/heads/later")); shown != (life == time.Hour) {
				t.Errorf("a token that lasted %v got %s", life, answer)
			}
		})
	}
}
