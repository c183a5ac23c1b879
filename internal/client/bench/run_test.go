package bench

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench/report"
)

type middleware func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte)

// serveStock returns a short run against stock Git, seen through a middleware, and the repository's folder.
func serveStock(t *testing.T, through middleware) (Config, string) {
	t.Parallel()
	dir := t.TempDir()
	stock, err := Stock(dir, "secret")
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		through(stock, w, r, body)
	}))
	t.Cleanup(server.Close)
	c := Defaults()
	c.Warmup, c.Duration, c.Timeout = 0, 3*time.Second, time.Minute
	c.Files, c.Users, c.Rate, c.TrunkRate = 100, 4, 15, 0
	if err := c.AddURL(strings.Replace(server.URL, "//", "//me:secret@", 1) + "/demo.git"); err != nil {
		t.Fatal(err)
	}
	return c, filepath.Join(dir, "demo.git")
}

func honestly(stock http.Handler, w http.ResponseWriter, r *http.Request, _ []byte) {
	stock.ServeHTTP(w, r)
}

func mustRun(t *testing.T, c Config) *report.Result {
	t.Helper()
	result, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func mustGit(t *testing.T, dir string, args ...string) string {
	t.Helper()
	out, err := git(t.Context(), dir, nil, args...)
	if err != nil {
		t.Fatal(err)
	}
	return string(out)
}

func TestStockGitAcceptsEverythingAndIsFoundHonest(t *testing.T) {
	c, repo := serveStock(t, honestly)
	c.Force, c.Finish, c.TrunkRate, c.Racers, c.GitClients = 0.3, 0.3, 30, 1, 1
	if err := Populate(t.Context(), c, Population{Branches: 6, Tags: 2, Commits: true}); err != nil {
		t.Fatal(err)
	}
	idle := mustGit(t, repo, "for-each-ref", "refs/heads/codex", "refs/heads/agents", "refs/tags")
	if len(strings.Split(idle, "\n")) != 8 {
		t.Errorf("the population is:\n%s", idle)
	}
	result := mustRun(t, c)
	if len(result.Errors) > 0 || result.Series["fetch/branch"] == nil || result.Series[pushCreate] == nil {
		t.Errorf("the run went badly:\n%v", result)
	}
	mustGit(t, repo, "fsck", "--full", "--strict")
}

func TestAssetsGrowHistoryAndNotTheCheckout(t *testing.T) {
	c, repo := serveStock(t, honestly)
	for _, a := range []Assets{
		{Gigabytes: 0.006, Streams: 2, Place: Merged},
		{Gigabytes: 0.002, Streams: 2, Place: Merged},
		{Gigabytes: 0.001, Streams: 1, From: 2, Place: OnTrunk},
		{Gigabytes: 0.001, Streams: 1, From: 3, Place: OnBranches},
	} {
		if err := AddAssets(t.Context(), c, a); err != nil {
			t.Fatal(err)
		}
	}
	mustGit(t, repo, "fsck", "--full", "--strict")
	bytes, _ := strconv.Atoi(strings.TrimSpace(mustGit(t, repo, "rev-list", "--objects", "--disk-usage", "main")))
	assets := strings.Count(mustGit(t, repo, "ls-tree", "main"), "asset-")
	if bytes/1e6 != 9 || assets != 3 {
		t.Errorf("trunk reaches %d bytes, and its tip has %d assets", bytes, assets)
	}
}

func TestNothingIsAskedForThatTheServerHasNotOffered(t *testing.T) {
	withheld := regexp.MustCompile(`report-status-v2|unborn|side-band-64k|object-format|agent=`)
	c, _ := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		if commands, _, _ := bytes.Cut(body, []byte("PACK")); withheld.Match(commands) {
			t.Errorf("it asked for %s", withheld.Find(commands))
		}
		recorded := httptest.NewRecorder()
		stock.ServeHTTP(recorded, r)
		answer := recorded.Body.Bytes()
		if r.Method == http.MethodGet {
			answer = withheld.ReplaceAllFunc(answer, bytes.ToUpper)
		}
		w.WriteHeader(recorded.Code)
		w.Write(answer)
	})
	if result := mustRun(t, c); len(result.Errors) > 0 || result.Series["fetch/branch"] == nil {
		t.Errorf("the run went badly:\n%v", result)
	}
}

func TestSandboxesStartAndPull(t *testing.T) {
	c, _ := serveStock(t, honestly)
	c.Rate, c.Starts, c.Pulls, c.Simulate = 0, 10, 10, 0.5
	result := mustRun(t, c)
	for _, series := range []string{"sparse start", "sparse pull", "simulated start", "simulated pull"} {
		if len(result.Errors) > 0 || result.Series[series] == nil {
			t.Fatalf("the run went badly:\n%v", result)
		}
	}
}

func TestABranchThatIsShownWithAMadeUpTipIsAWrongAnswer(t *testing.T) {
	topic := regexp.MustCompile(`[0-9a-f]{40}( refs/heads/(?:agents|codex)/)`)
	c, _ := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, _ []byte) {
		if !strings.HasSuffix(r.URL.RawQuery, "receive-pack") {
			stock.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		stock.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		w.Write(topic.ReplaceAll(answer.Body.Bytes(), []byte(strings.Repeat("f", 40)+"$1")))
	})
	if result := mustRun(t, c); result.Wrong == 0 {
		t.Errorf("no one noticed:\n%v", result)
	}
}

func TestLostPushIsAWrongAnswer(t *testing.T) {
	topic := regexp.MustCompile(`refs/heads/(agents|codex)/[^\x00]*`)
	c, _ := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		if ref := topic.Find(body); ref != nil && strings.HasSuffix(r.URL.Path, "receive-pack") {
			answer := fmt.Sprintf("\x01000eunpack ok\n%04xok %s\n0000", len(ref)+8, ref)
			fmt.Fprintf(w, "%04x%s0000", len(answer)+4, answer)
			return
		}
		stock.ServeHTTP(w, r)
	})
	if result := mustRun(t, c); result.Wrong == 0 {
		t.Errorf("no one noticed:\n%v", result)
	}
}

func TestAnAuditAllowsEitherOutcomeOfAFailedPushButNotALostDeletion(t *testing.T) {
	command := regexp.MustCompile(`([0-9a-f]{40}) (refs/heads/(agents|codex)/[^\x00]*)`)
	var pushes, lost atomic.Int64
	c, _ := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		found := command.FindSubmatch(body)
		switch {
		case found == nil:
			stock.ServeHTTP(w, r)
		case strings.Trim(string(found[1]), "0") == "":
			lost.Add(1)
			answer := fmt.Sprintf("\x01000eunpack ok\n%04xok %s\n0000", len(found[2])+8, found[2])
			fmt.Fprintf(w, "%04x%s0000", len(answer)+4, answer)
		case pushes.Add(1) == 1:
			w.WriteHeader(http.StatusBadGateway)
		case pushes.Load() == 2:
			stock.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusBadGateway)
		default:
			stock.ServeHTTP(w, r)
		}
	})
	c.Audit, c.Users, c.Fetches, c.Force, c.Finish = true, 1, 0, 0, 1
	r, err := newRun(c)
	if err == nil {
		err = r.prepare(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	for range 5 { // Two creations fail. Then one succeeds, its deletion is lost, and another succeeds.
		r.push(time.Now())
	}
	r.audit(t.Context())
	if result := r.record.Result(); lost.Load() != 1 || result.Wrong != 1 {
		t.Errorf("%d deletions were lost:\n%v", lost.Load(), result)
	}
}

func TestPackThatLacksObjectsIsAWrongAnswer(t *testing.T) {
	c, _ := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		if user, _, _ := r.BasicAuth(); strings.Contains(user, "reader") && bytes.Contains(body, []byte("command=fetch")) {
			body = bytes.Replace(body, []byte("000ethin-pack\n"), []byte("0015filter blob:none\n"), 1)
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
		stock.ServeHTTP(w, r)
	})
	if result := mustRun(t, c); result.Wrong == 0 || !strings.Contains(result.String(), "lacks") {
		t.Errorf("no one noticed:\n%v", result)
	}
}

func TestScatteredFetchChangesNodesAfterItsListing(t *testing.T) {
	var mu sync.Mutex
	listedAt, fetches := map[string]string{}, 0
	c, _ := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		user, _, _ := r.BasicAuth()
		mu.Lock()
		switch {
		case !strings.Contains(user, "reader"):
		case bytes.Contains(body, []byte("command=ls-refs")):
			listedAt[user] = r.Host
		case bytes.Contains(body, []byte("command=fetch")):
			fetches++
			if listedAt[user] == r.Host {
				t.Errorf("%s listed and fetched at %s", user, r.Host)
			}
		}
		mu.Unlock()
		stock.ServeHTTP(w, r)
	})
	c.Scatter = 1
	if err := c.AddURL(strings.Replace(c.URLs[0].String(), "127.0.0.1", "localhost", 1)); err != nil {
		t.Fatal(err)
	}
	r, err := newRun(c)
	if err == nil {
		err = r.prepare(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	r.push(time.Now())
	r.pending.Wait()
	mu.Lock()
	defer mu.Unlock()
	if errs := r.record.Result().Errors; fetches != 1 || len(errs) > 0 {
		t.Errorf("one push led to %d fetches, and these errors: %v", fetches, errs)
	}
}

func TestRequestsAreThoseOfStockGit(t *testing.T) {
	for _, offered := range []string{"false", "true"} {
		t.Run("ref-in-want="+offered, func(t *testing.T) { compareRequests(t, offered) })
	}
}

func compareRequests(t *testing.T, refInWant string) {
	words := regexp.MustCompile(`ls-refs|fetch|ref-prefix|want-ref|want|have|done|report-status-v2`)
	var mu sync.Mutex
	var connections [][]string
	var last string
	c, repo := serveStock(t, func(stock http.Handler, w http.ResponseWriter, r *http.Request, body []byte) {
		mu.Lock()
		if r.RemoteAddr != last {
			connections, last = append(connections, nil), r.RemoteAddr
		}
		_, _, authorized := r.BasicAuth()
		request := fmt.Sprintf("%s %s %v %s %s", r.Method, r.URL, authorized, r.Header["Git-Protocol"], words.FindAll(body, -1))
		connections[len(connections)-1] = append(connections[len(connections)-1], request)
		mu.Unlock()
		stock.ServeHTTP(w, r)
	})
	mustGit(t, repo, "config", "uploadpack.allowRefInWant", refInWant)
	r, err := newRun(c)
	if err == nil {
		err = r.cloneTrunk()
	}
	if err != nil {
		t.Fatal(err)
	}
	clone := t.TempDir()
	mustGit(t, clone, "clone", "--bare", r.gitURL("me"), ".")
	u := &user{name: "me", synced: 1}

	mu.Lock()
	connections = nil
	mu.Unlock()
	if err := r.pushChange(u, trunkRef, newChange(true), time.Now()); err != nil {
		t.Fatal(err)
	}
	if _, err := r.fetchTrunk(u, time.Now()); err != nil {
		t.Fatal(err)
	}
	mustGit(t, clone, "push", "origin", "main:topic")
	mustGit(t, clone, "fetch", "origin", "main:main")
	mu.Lock()
	defer mu.Unlock()
	if len(connections) != 4 || !slices.EqualFunc(connections[:2], connections[2:], slices.Equal) {
		t.Errorf("a simulated push and fetch, then real ones, made these requests:\n%q", connections)
	}
}
