package operations

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// The requests wait in the frozen node's sockets, and so race the catalog's news when it wakes.
func TestANodeThatWakesObeysWhatWasForbiddenWhileItSlept(t *testing.T) {
	const branches = 8
	s, dir := open(t), t.TempDir()
	git := func(args ...string) string {
		args = append([]string{"-C", dir, "-c", "user.name=a", "-c", "user.email=a@example.com"}, args...)
		out, err := exec.Command("git", args...).Output()
		s.must(err)
		return strings.TrimSpace(string(out))
	}
	git("init", "-q")
	git("commit", "--allow-empty", "-m", "one")
	git("commit", "--allow-empty", "-m", "two")
	older, tip := git("rev-parse", "HEAD~"), git("rev-parse", "HEAD")
	push := []string{"push", s.GitURL(2, "alice", "demo"), "HEAD:refs/heads/main"}
	for i := range branches {
		push = append(push, fmt.Sprint("HEAD:refs/heads/kept/", i), fmt.Sprint("HEAD:refs/heads/open/", i))
	}
	git(push...)
	revoked := s.coppice("token", "create", "--repo", "demo", "--write", "--name", "revoked")
	admin := s.coppice("token", "create", "--admin", "--name", "former-admin")

	sleeper := s.Nodes[2]
	var waiting []net.Conn
	for range 2*branches + 1 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(sleeper.URL, "http://"))
		s.must(err)
		defer conn.Close()
		waiting = append(waiting, conn)
	}
	s.must(sleeper.Signal(syscall.SIGSTOP))
	for _, command := range []string{"policy set demo kept/* --no-force", "token revoke revoked", "token revoke former-admin"} {
		s.await(command, func() bool { // It may first have to outwait an election.
			_, err := s.Coppice(strings.Fields(command)...)
			return err == nil || strings.Contains(err.Error(), "no token has")
		})
	}
	send := func(conn net.Conn, request, token, body string) {
		_, err := fmt.Fprintf(conn, "%s HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\n"+
			"Content-Length: %d\r\n\r\n%s", request, token, len(body), body)
		s.must(err)
	}
	rewind := fmt.Sprintf(`{"old": %q, "new": %q}`, tip, older)
	for i := range branches {
		send(waiting[2*i], fmt.Sprint("PUT /api/v1/repos/demo/refs/heads/kept/", i), s.Token, rewind)
		send(waiting[2*i+1], fmt.Sprint("PUT /api/v1/repos/demo/refs/heads/open/", i), revoked, rewind)
	}
	send(waiting[2*branches], "POST /api/v1/tokens", admin, `{"name": "back-door", "access": "admin"}`)
	s.must(sleeper.Signal(syscall.SIGCONT))
	for _, conn := range waiting {
		_, _ = io.Copy(io.Discard, conn) // What counts is what was changed.
	}

	if listed := git("ls-remote", s.GitURL(0, "alice", "demo")+"/~"); strings.Contains(listed, older) {
		t.Errorf("branches were rewound:\n%s", listed)
	}
	if strings.Contains(s.coppice("token", "list"), "back-door") {
		t.Error("a revoked administrator made a token")
	}
	s.await("the node to serve again", func() bool {
		return exec.Command("git", "-C", dir, "push", s.GitURL(2, "alice", "demo"), "HEAD:refs/heads/later").Run() == nil
	})
}
