package differential

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/recent"
)

// timeout bounds every wait. It is generous because tests share two cores with the race detector.
const timeout = 3 * time.Minute

// settings are those of every Git in the test, the stock server's included.
const settings = `
[init]
	defaultBranch = main
[user]
	name = Someone
	email = someone@example.com
[core]
	fsync = none
	compression = 1
[gc]
	auto = 0
	# Git leaves one behind when a clone becomes shallow, and fsck then calls it wrong.
	writeCommitGraph = false
[maintenance]
	auto = false
[fetch]
	recurseSubmodules = false
[advice]
	detachedHead = false
	nestedTag = false
[uploadpack]
	allowFilter = true
	allowAnySHA1InWant = true
[receive]
	autogc = false
	advertisePushOptions = true
[http]
	receivepack = true
`

// side is one server, with one twin of every clone. Its clones know the server by the URL "server:".
type side struct {
	dir    string
	format object.Format
	proxy  *httptest.Server
	// gateways and token are those that the proxy uses, on Coppice's side.
	gateways atomic.Pointer[[]*devcluster.Node]
	token    atomic.Pointer[string]
	// listsAll has the proxy use the URL that lists every ref.
	listsAll atomic.Bool
	// rival runs once, just before the next request that asks for a pack or brings one.
	rival atomic.Pointer[func()]
	// deepening is the last request that gave a depth, or a ref to exclude.
	deepening atomic.Pointer[[]byte]
	// wanted has a key for each clone and id that the clone has ever asked for.
	wanted sync.Map
}

// newSide puts a proxy before a server. The first part of a request's path is the name of the clone that sent it.
func newSide(t *testing.T, f object.Format, serve func(s *side, clone string, w http.ResponseWriter, r *http.Request)) *side {
	s := &side{dir: t.TempDir(), format: f}
	if err := os.WriteFile(filepath.Join(s.dir, "gitconfig"), []byte(settings), 0o644); err != nil {
		t.Fatal(err)
	}
	s.proxy = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return
		}
		request := unzipped(body)
		if bytes.Contains(request, []byte("deepen-not ")) || bytes.Contains(request, []byte("deepen ")) {
			s.deepening.Store(&request)
		}
		if strings.HasSuffix(r.URL.Path, "/git-receive-pack") || bytes.Contains(request, []byte("want ")) {
			s.runRival()
		}
		clone, rest, _ := strings.Cut(r.URL.Path[1:], "/")
		for _, want := range wantLine.FindAllSubmatch(request, -1) {
			s.wanted.Store(clone+" "+string(want[1]), true)
		}
		r.URL.Path = "/" + rest
		r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
		serve(s, clone, w, r)
	}))
	t.Cleanup(s.proxy.Close)
	return s
}

func (s *side) runRival() {
	if rival := s.rival.Swap(nil); rival != nil {
		(*rival)()
	}
}

func unzipped(body []byte) []byte {
	if r, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
		body, _ = io.ReadAll(r) // The server will complain.
	}
	return body
}

// newCoppiceSide creates a repository, and sends each request for it to a node drawn at random.
func newCoppiceSide(t *testing.T, cluster *devcluster.Cluster, repo string, f object.Format, seed uint64, total *tally) *side {
	create := "repo create %s"
	if f != object.SHA1 { // A clone of the empty repository must be told.
		create += " --object-format " + f.String()
	}
	for _, command := range []string{create, "policy set %s main --allow-force"} {
		if _, err := cluster.Coppice(strings.Fields(fmt.Sprintf(command, repo))...); err != nil {
			t.Fatal(err)
		}
	}
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	// A connection that a node has just closed as idle would fail a request that Git never sees fail.
	transport := &http.Transport{DisableKeepAlives: true}
	s := newSide(t, f, func(s *side, clone string, w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		gateways := *s.gateways.Load()
		node := gateways[random.IntN(len(gateways))]
		mu.Unlock()
		target, _ := url.Parse(node.URL + r.Header.Get(selectHeader) + "/" + repo + ".git") // The node is listening there.
		switch {
		case clone == "-": // A pack link has the proxy's host, and no clone's name.
			target.Path = "/-"
			total.add("packs downloaded through a link")
		case s.listsAll.Load() && r.Header.Get("Plain-Url") == "":
			target.Path += "/~"
		}
		r.SetBasicAuth(clone, *s.token.Load())
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport, proxy.ErrorLog = transport, log.New(io.Discard, "", 0)
		proxy.ServeHTTP(w, r)
	})
	s.gateways.Store(&cluster.Nodes)
	s.renewToken(t, cluster, repo)
	return s
}

// selectHeader has the proxy put its value before the repository in the URL.
const selectHeader = "Select"

func (s *side) renewToken(t *testing.T, cluster *devcluster.Cluster, repo string) {
	token, err := cluster.Coppice("token", "create", "--repo", repo, "--write")
	if err != nil {
		t.Fatal(err)
	}
	s.token.Store(&token)
}

// stockRepo is the folder of the stock server's repository, among that side's clones.
const stockRepo = "server.git"

// newStockSide serves with a recent Git, whichever is the client.
func newStockSide(t *testing.T, f object.Format) *side {
	git := recent.Git(t)
	s := newSide(t, f, func(s *side, _ string, w http.ResponseWriter, r *http.Request) {
		r.URL.Path = "/" + stockRepo + r.URL.Path
		backend := cgi.Handler{
			Path: git, Args: []string{"http-backend"}, Dir: s.dir, Stderr: io.Discard, Logger: log.New(io.Discard, "", 0),
			Env: append(s.env(), "GIT_PROJECT_ROOT="+s.dir, "GIT_HTTP_EXPORT_ALL=1"),
		}
		backend.ServeHTTP(w, r)
	})
	if r := s.git(".", time.Now(), "init", "--bare", stockRepo); !r.ok() {
		t.Fatal(r)
	}
	return s
}

func (s *side) env() []string {
	return []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + s.dir, "LC_ALL=C", "GIT_EDITOR=true", "GIT_TERMINAL_PROMPT=0",
		"GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + filepath.Join(s.dir, "gitconfig"),
		"GIT_CEILING_DIRECTORIES=" + s.dir, "GIT_DEFAULT_HASH=" + s.format.String(),
	}
}

func (s *side) url(clone string) string { return s.proxy.URL + "/" + clone }

// result is how a command ended.
type result struct {
	code           int
	stdout, stderr string
}

func (r result) ok() bool { return r.code == 0 }

// rejections counts the refs that a push or a fetch did not update.
func (r result) rejections() int { return strings.Count(r.stderr, "rejected]") }

// rejected reports whether a push rejected a ref, which Git names as briefly as it can.
func (r result) rejected(ref string) bool {
	name := strings.TrimPrefix(strings.TrimPrefix(ref, "refs/heads/"), "refs/tags/")
	return regexp.MustCompile(`rejected\] +(\S+ -> )?` + regexp.QuoteMeta(name) + ` \(`).MatchString(r.stderr)
}

func (r result) String() string {
	return fmt.Sprintf("exit %d\n%.2000s%.3000s", r.code, r.stdout, r.stderr)
}

// git runs Git in a clone's folder, which is made if need be. Commits and tags get the given date.
func (s *side) git(clone string, date time.Time, args ...string) result {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(ctx, "git", args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = filepath.Join(s.dir, clone), &stdout, &stderr, timeout
	stamp := fmt.Sprint(date.Unix(), " +0000")
	cmd.Env = append(s.env(), "GIT_AUTHOR_DATE="+stamp, "GIT_COMMITTER_DATE="+stamp, "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url."+s.url(clone)+".insteadOf", "GIT_CONFIG_VALUE_0=server:")
	err := os.MkdirAll(cmd.Dir, 0o755)
	if err == nil {
		err = cmd.Run()
	}
	if cmd.ProcessState == nil {
		return result{code: -1, stderr: err.Error()}
	}
	return result{cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}
