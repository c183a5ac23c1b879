// Package readme runs the commands in the README and in the guides, as a new user would.
package readme

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/google/go-github/v93/github"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/recent"
)

var block = regexp.MustCompile("(?s)```sh\n(.*?)```")

// start runs the README's first command, in a folder and on ports of the test's own. It returns the
// shell lines that a user would copy from its output.
func start(t *testing.T, command string) (setup string) {
	dev := exec.Command("sh", "-c", fmt.Sprintf("%s --dir %q --port %d", command, t.TempDir(), devcluster.ReservePorts(t)))
	dev.Dir, dev.Stderr, dev.SysProcAttr = "../..", os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	out, err := dev.StdoutPipe()
	if err == nil {
		err = dev.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-dev.Process.Pid, syscall.SIGINT) // as Ctrl-C does
		_, _ = io.Copy(io.Discard, out)                    // ends when dev has stopped its nodes
		_ = dev.Wait()
	})
	for lines := bufio.NewScanner(out); lines.Scan(); {
		switch line := strings.TrimSpace(lines.Text()); {
		case strings.HasPrefix(line, "git clone "):
			setup += "URL=" + strings.TrimPrefix(line, "git clone ") + "\n"
		case strings.HasPrefix(line, "export "):
			return setup + line + "\n"
		}
	}
	t.Fatal("dev did not print what the README says that it does")
	return ""
}

// blocks returns the shell blocks of a page.
func blocks(t *testing.T, page string) (found []string) {
	text, err := os.ReadFile("../../" + page)
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range block.FindAllStringSubmatch(string(text), -1) {
		found = append(found, strings.ReplaceAll(b[1], " && ", "\n")) // so that -e sees each command
	}
	return found
}

// run runs a script in an empty folder, and returns what it printed.
func run(t *testing.T, script string) string {
	binary, err := devcluster.Binary()
	if err != nil {
		t.Fatal(err)
	}
	shell := exec.CommandContext(t.Context(), "sh", "-exc", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "HOME="+shell.Dir, "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"),
		"GIT_AUTHOR_NAME=Ada", "GIT_COMMITTER_NAME=Ada", "EMAIL=ada@example.com")
	out, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

func TestTheReadmeWorks(t *testing.T) {
	readme := blocks(t, "README.md")
	first, _, _ := strings.Cut(readme[0], "#")
	setup := start(t, first)
	run(t, setup+strings.Join(readme[1:], "")+"git ls-remote --exit-code origin main")
	t.Run("and the guide to moving in", func(t *testing.T) { followMovingGuide(t, setup) })
	t.Run("and the recipe for a sandbox", func(t *testing.T) { pushFromSandbox(t, setup, "old") })
	t.Run("and that with a recent Git", func(t *testing.T) {
		recent.Use(t)
		pushFromSandbox(t, setup, "recent")
	})
	t.Run("and then the guide for a fleet", func(t *testing.T) { followFleetGuide(t, setup) })
}

func followMovingGuide(t *testing.T, setup string) {
	const before = `git init -q -b master old
git -C old commit --allow-empty -m First
git -C old tag -m Release v1
git -C old notes add -m Reviewed
git -C old update-ref refs/pull/1/head HEAD
git clone --mirror old old.git
OLD=file://$PWD/old.git
`
	const after = `git ls-remote --symref "$OLD" > old-refs
git ls-remote --symref origin | diff - old-refs
grep refs/heads/trial/hello old-refs
`
	run(t, setup+before+strings.Join(blocks(t, "docs/moving-in.md"), "")+after)
}

func pushFromSandbox(t *testing.T, setup, branch string) {
	out := run(t, setup+"export GIT_TERMINAL_PROMPT=0\n"+blocks(t, "docs/users.md")[0]+
		"cd demo\ngit commit --allow-empty -m Work\nGIT_TRACE_PACKET=1 git push origin HEAD:refs/heads/"+branch)
	if !strings.Contains(out, "< ACK ") || strings.Contains(out, "negotiation failed") {
		t.Errorf("the push did not negotiate:\n%s", out)
	}
}

func followFleetGuide(t *testing.T, setup string) {
	var candidate atomic.Pointer[string]
	ci := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event github.MergeGroupEvent
		if body, err := github.ValidatePayload(r, []byte("secret")); err == nil && json.Unmarshal(body, &event) == nil {
			candidate.Store(event.MergeGroup.HeadSHA)
		}
	}))
	defer ci.Close()
	out := run(t, setup+"SECRET=secret HOOK="+ci.URL+"\n"+strings.Join(blocks(t, "docs/fleet.md"), "")+
		"git show origin/main:FIX origin/main:docs/fix.md\ngit ls-remote origin main")
	rpctest.Eventually(t, "CI is told of the candidate", func() bool { return candidate.Load() != nil })
	if !strings.HasSuffix(out, *candidate.Load()+"\trefs/heads/main\n") {
		t.Errorf("CI was told of %s, which is not what landed:\n%s", *candidate.Load(), out)
	}
}
