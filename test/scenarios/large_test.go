package scenarios

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"coppice.dev/coppice/test/devcluster"
)

// TestLongHugePush pushes and clones 2 GiB: half in one file, and half in a thousand.
func TestLongHugePush(t *testing.T) {
	long(t)
	const limitBytes = 512 << 20
	c, dir := devcluster.Start(t), t.TempDir()
	git := func(args ...string) string {
		cmd := exec.Command("git", append([]string{"-c", "core.compression=0", "-c", "pack.window=0"}, args...)...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), gitEnv...)
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("git %s: %v\n%s", args[0], err, out)
		}
		return strings.TrimSpace(string(out))
	}
	git("init", "--initial-branch=main")
	writeRandom(t, filepath.Join(dir, "huge.bin"), 1<<30)
	for i := range 1 << 10 {
		writeRandom(t, filepath.Join(dir, fmt.Sprint(i, ".bin")), 1<<20)
	}
	git("add", ".")
	git("commit", "--message=Add two gibibytes")
	git("rm", "-r", ".") // to spare the disk
	git("push", c.GitURL(0, "alice", devcluster.Repo), "main")

	tip := git("rev-parse", "main")
	os.RemoveAll(filepath.Join(dir, ".git"))
	git("-c", "transfer.fsckObjects=true", "clone", "--bare", c.GitURL(1, "bob", devcluster.Repo), ".")
	if cloned := git("rev-parse", "main"); cloned != tip {
		t.Errorf("cloned %s, not %s", cloned, tip)
	}
	for _, n := range c.Nodes {
		process, _ := procfs.NewProc(n.PID)
		status, err := process.NewStatus()
		t.Logf("%s peaked at %d MiB", n.Name, status.VmHWM>>20)
		if err != nil || status.VmHWM > limitBytes {
			t.Errorf("%s was not shown to stay under %d MiB (%v)", n.Name, limitBytes>>20, err)
		}
	}
}

func writeRandom(t *testing.T, path string, size int64) {
	file, err := os.Create(path)
	if err == nil {
		defer file.Close()
		_, err = io.CopyN(file, rand.Reader, size)
	}
	if err != nil {
		t.Fatal(err)
	}
}
