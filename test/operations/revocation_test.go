package operations

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/knownbug"
)

// revocationSite has a repository with one commit, which each node has served, and a reader who is about to be revoked.
type revocationSite struct {
	*site
	dir, token, first string
	sleeper           *devcluster.Node
}

func openRevocationSite(t *testing.T) *revocationSite {
	s := &revocationSite{site: open(t), dir: t.TempDir()}
	s.sleeper, s.token = s.Nodes[2], s.coppice("token", "create", "--repo", "demo", "--read", "--name", "reader")
	s.git("init", "-q")
	s.first = s.push("first")
	for node := range s.Nodes {
		s.git("clone", "-q", s.GitURL(node, "alice", "demo"), t.TempDir())
	}
	return s
}

func (s *revocationSite) git(args ...string) string {
	args = append([]string{"-C", s.dir, "-c", "user.name=a", "-c", "user.email=a@example.com"}, args...)
	out, err := exec.Command("git", args...).Output()
	s.must(err)
	return strings.TrimSpace(string(out))
}

func (s *revocationSite) push(text string) string {
	s.must(os.WriteFile(filepath.Join(s.dir, "file"), []byte(text), 0o600))
	s.git("add", "file")
	s.git("commit", "-m", text)
	s.await("a push", func() bool {
		return exec.Command("git", "-C", s.dir, "push", s.GitURL(0, "alice", "demo"), "HEAD:refs/heads/main").Run() == nil
	})
	return s.git("rev-parse", "HEAD")
}

// pauseAndRevoke has another change answer the sleeper's open poll of the catalog, so that the revocation is not in its socket.
func (s *revocationSite) pauseAndRevoke() {
	s.must(s.sleeper.Signal(syscall.SIGSTOP))
	for _, command := range []string{"token create --repo demo --read", "token revoke reader"} {
		s.await(command, func() bool { // It may first have to outwait an election.
			_, err := s.Coppice(strings.Fields(command)...)
			return err == nil || strings.Contains(err.Error(), "no token has")
		})
	}
}

func (s *revocationSite) dial() net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.sleeper.URL, "http://"))
	s.must(err)
	s.t.Cleanup(func() { conn.Close() })
	return conn
}

// ask sends the reader's command of version 2, and returns what waits for the answer.
func (s *revocationSite) ask(conn net.Conn, command string, args ...string) func() string {
	body := fmt.Sprintf("%04xcommand=%s\n0001", len("0000command=\n"+command), command)
	for _, arg := range args {
		body += fmt.Sprintf("%04x%s\n", len(arg)+5, arg)
	}
	return s.send(conn, "POST /demo.git/git-upload-pack", body+"0000")
}

func (s *revocationSite) send(conn net.Conn, request, body string) func() string {
	_, err := fmt.Fprintf(conn, "%s HTTP/1.0\r\nAuthorization: Bearer %s\r\n"+
		"Git-Protocol: version=2\r\nContent-Length: %d\r\n\r\n%s", request, s.token, len(body), body)
	s.must(err)
	return func() string {
		_ = conn.SetReadDeadline(time.Now().Add(30 * time.Second))
		answer, _ := io.ReadAll(conn)
		return string(answer)
	}
}

// The requests wait in the paused node's sockets. To answer them it must ask a shard, whose reply tells of the revocation.
func TestAWakingNodeShowsARevokedReaderNothingNewer(t *testing.T) {
	const requests = 16
	s := openRevocationSite(t)
	if !strings.Contains(s.ask(s.dial(), "fetch", "want "+s.first, "done")(), "PACK") {
		t.Fatal("the control: the reader could not fetch while the token stood")
	}
	s.pauseAndRevoke()
	secret := s.push("pushed after the revocation")
	var listings, fetches, documents []func() string
	for range requests {
		listings = append(listings, s.ask(s.dial(), "ls-refs", "ref-prefix refs/heads/"))
		fetches = append(fetches, s.ask(s.dial(), "fetch", "want "+secret, "done"))
		documents = append(documents, s.send(s.dial(), "GET /api/v1/repos/demo/refs/heads/main", ""))
	}
	s.must(s.sleeper.Signal(syscall.SIGCONT))
	var listed, fetched int
	for i := range requests {
		listed += min(1, strings.Count(listings[i]()+documents[i](), secret))
		fetched += min(1, strings.Count(fetches[i](), "PACK"))
	}
	if listed+fetched > 0 {
		t.Errorf("a commit was pushed after a token's revocation. Of %d tries each, the token listed it in %d and fetched it in %d",
			requests, listed, fetched)
	}
}

// A node that hears from no one cannot know of a revocation. It must stop serving within 5 s. Then it
// is restarted, still cut off, with a copy of the catalog that is older than the revocation.
func TestACutOffNodeServesARevokedReaderNoPack(t *testing.T) {
	s := openRevocationSite(t)
	s.pauseAndRevoke()
	s.each(s.others(s.sleeper), func(n *devcluster.Node) error { return n.Signal(syscall.SIGSTOP) })
	s.must(s.sleeper.Signal(syscall.SIGCONT))
	time.Sleep(5 * time.Second)
	if strings.Contains(s.ask(s.dial(), "fetch", "want "+s.first, "done")(), "PACK") {
		t.Errorf("5 s after a token's revocation, a node that is cut off (ready: %v) served it trunk", s.sleeper.Ready())
	}
	s.must(s.sleeper.Kill())
	s.must(s.sleeper.Restart())
	s.awaitReadyz(s.sleeper, "not ready")
	time.Sleep(3 * time.Second) // It starts its gateway without waiting for its peers.
	if strings.Contains(s.ask(s.dial(), "fetch", "want "+s.first, "done")(), "PACK") {
		t.Errorf("a node that has not caught up since it started (ready: %v) served trunk to a revoked token", s.sleeper.Ready())
	}
}

// It cannot tell the operator's token from one that has been revoked elsewhere.
func TestACutOffNodeTellsOnlyWhatEndsTheOutage(t *testing.T) {
	s := open(t)
	s.cutPower(s.Nodes[1:]...)
	time.Sleep(5 * time.Second)
	answers := map[string]int{
		"/api/v1/status": 200, "/metrics": 200, "/api/v1/whoami": 200,
		"/api/v1/repos": 503, "/api/v1/activity": 503, "/api/v1/tokens": 503, "/debug/pprof/heap": 503, "/api/v1/repos/demo/lost": 503,
		"/api/v1/hidden-repos": 503,
	}
	var asking sync.WaitGroup
	for path, want := range answers {
		asking.Go(func() {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.Nodes[0].URL+path, nil)
			request.Header.Set("Authorization", "Bearer "+s.Token)
			answer, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			defer answer.Body.Close()
			text, _ := io.ReadAll(answer.Body)
			leaks := strings.Contains(string(text), "demo") || strings.Contains(string(text), s.Nodes[1].URL)
			if answer.StatusCode != want || leaks {
				t.Errorf("%s: %s %.500q", path, answer.Status, text)
			}
		})
	}
	asking.Wait()
}

// The holder of a stolen administrator's token keeps a request open, short of its body, and ends it only once the
// token has been revoked. There is no fault here: every node is up and in touch.
func TestARevokedAdministratorCannotFinishAnOpenRequest(t *testing.T) {
	const rounds = 5
	s := open(t)
	for round := range rounds + 1 {
		revoked, stolen, made := round > 0, fmt.Sprint("stolen-", round), fmt.Sprint("back-door-", round)
		token := s.coppice("token", "create", "--admin", "--name", stolen)
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.Nodes[0].URL, "http://"))
		s.must(err)
		defer conn.Close()
		body, answers := fmt.Sprintf(`{"name": %q, "access": "admin"}`, made), bufio.NewReader(conn)
		fmt.Fprintf(conn, "POST /api/v1/tokens HTTP/1.1\r\nHost: coppice\r\nAuthorization: Bearer %s\r\n"+
			"Content-Type: application/json\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", token, len(body))
		answer, err := http.ReadResponse(answers, nil)
		s.must(err)
		if answer.StatusCode != http.StatusContinue {
			t.Fatalf("the node did not ask for the body: %s", answer.Status)
		}

		if revoked {
			s.coppice("token", "revoke", stolen)
		}
		fmt.Fprint(conn, body)
		if answer, err := http.ReadResponse(answers, nil); err == nil {
			answer.Body.Close()
		}
		switch exists := strings.Contains(s.coppice("token", "list"), made); {
		case !revoked && !exists:
			t.Fatal("the control, whose token stands, made no token")
		case revoked && exists:
			t.Errorf("after the revocation of %s had succeeded, it made the administrator's token %s", stolen, made)
		}
	}
}

// The requests are sent once the changes have been acknowledged, and wait in the paused node's sockets.
func TestAWakingNodeAnswersByTheCatalogAsItIs(t *testing.T) {
	const requests = 8
	s := openRevocationSite(t)
	s.git("push", s.GitURL(0, "bob", "demo"), "HEAD:refs/heads/agents/x")
	s.coppice("policy", "config", "demo", "--unlist", "agents/")
	s.pauseAndRevoke()
	s.coppice("repo", "create", "newer")
	s.coppice("policy", "config", "demo", "--list", "agents/")
	s.coppice("policy", "set", "demo", "main", "--queue-only")
	newcomer := s.coppice("token", "create", "--repo", "demo", "--read", "--name", "newcomer")

	type question struct {
		answer func() string
		want   string
	}
	var questions []question
	for range requests {
		s.token = s.Token
		questions = append(questions,
			question{s.ask(s.dial(), "ls-refs", "ref-prefix refs/heads/"), "refs/heads/agents/x"},
			question{s.send(s.dial(), "GET /api/v1/repos/demo/policy", ""), "queue_only"},
			question{s.send(s.dial(), "GET /api/v1/tokens", ""), "newcomer"},
			question{s.send(s.dial(), "GET /api/v1/repos/newer/refs", ""), "200 OK"})
		s.token = newcomer
		questions = append(questions, question{s.send(s.dial(), "GET /api/v1/whoami", ""), "newcomer"})
	}
	s.must(s.sleeper.Signal(syscall.SIGCONT))
	for _, q := range questions {
		answer := q.answer()
		failed := strings.Contains(answer, "503 Service Unavailable") || strings.Contains(answer, "try again")
		if !failed && !strings.Contains(answer, q.want) {
			t.Errorf("the answer lacks %q:\n%s", q.want, answer)
		}
	}
}

func TestACutOffNodeServesARevokedReaderNoMetrics(t *testing.T) {
	t.Parallel() // The mark would otherwise hold up the other tests.
	t.Run("marked", scrapeACutOffNode)
}

func scrapeACutOffNode(t *testing.T) {
	knownbug.Expect(t, "revocation-needs-a-majority", "a revoked token got the metrics")
	s := open(t)
	token := s.coppice("token", "create", "--repo", "demo", "--read", "--name", "reader")
	scrapes := func(token string) bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.Nodes[2].URL+"/metrics", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		answer, err := http.DefaultClient.Do(request)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	}
	s.await("a scrape", func() bool { return scrapes(token) })
	s.must(s.Nodes[2].Stop())
	s.await("the revocation", func() bool {
		_, err := s.Coppice("token", "revoke", "reader")
		return err == nil || strings.Contains(err.Error(), "no token has")
	})
	s.cutPower(s.Nodes[:2]...)
	s.must(s.Nodes[2].Restart())
	s.awaitReadyz(s.Nodes[2], "not ready")
	s.await("the operator's scrape", func() bool { return scrapes(s.Token) })
	if scrapes(token) {
		t.Error("a revoked token got the metrics")
	}
}
