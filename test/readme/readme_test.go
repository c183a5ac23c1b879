// Package readme runs the commands in the README and in the guide for a fleet, as a new user would.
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
	t.Run("and then the guide for a fleet", func(t *testing.T) { followFleetGuide(t, setup) })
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
