// Package readme runs the commands in the README, as a new user would.
package readme

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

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

func TestTheReadmeWorks(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	binary, err := devcluster.Binary()
	if err != nil {
		t.Fatal(err)
	}
	blocks := block.FindAllStringSubmatch(string(readme), -1)
	first, _, _ := strings.Cut(blocks[0][1], "#")
	script := start(t, first)
	for _, b := range blocks[1:] {
		script += strings.ReplaceAll(b[1], " && ", "\n") // so that -e sees each command
	}

	shell := exec.CommandContext(t.Context(), "sh", "-exc", script+"git ls-remote --exit-code origin main")
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "HOME="+shell.Dir, "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"),
		"GIT_AUTHOR_NAME=Ada", "GIT_COMMITTER_NAME=Ada", "EMAIL=ada@example.com")
	if out, err := shell.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
