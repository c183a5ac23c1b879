package operations

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"coppice.dev/coppice/test/devcluster"
)

// shrinkDisk gives a node a new, empty file system of its own. It skips the test if none can be mounted.
func (s *site) shrinkDisk(n *devcluster.Node, size string) {
	s.must(n.Kill())
	s.must(os.RemoveAll(n.Dir))
	s.must(os.Mkdir(n.Dir, 0o700))
	if out, err := exec.Command("mount", "-t", "tmpfs", "-o", "size="+size, "tmpfs", n.Dir).CombinedOutput(); err != nil {
		s.t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	s.t.Cleanup(func() { _ = exec.Command("umount", "--lazy", n.Dir).Run() })
	s.restart(n)
}

func TestAPushThatIsLargerThanADiskLeavesItsNodeInItsGroups(t *testing.T) {
	s := open(t)
	small := s.Nodes[1]
	s.shrinkDisk(small, "220m") // of which its two groups' logs take 64 MiB

	work := t.TempDir()
	git := func(args ...string) (string, error) {
		options := []string{"-C", work, "-c", "user.name=A", "-c", "user.email=a@b", "-c", "core.compression=0"}
		out, err := exec.Command("git", append(options, args...)...).CombinedOutput()
		return string(out), err
	}
	content := make([]byte, 140<<20)
	rand.Read(content)
	s.must(os.WriteFile(filepath.Join(work, "large"), content, 0o600))
	for _, command := range []string{"init", "add large", "commit -m large"} {
		_, err := git(strings.Fields(command)...)
		s.must(err)
	}

	out, err := git("push", s.GitURL(1, "me", devcluster.Repo), "HEAD:refs/heads/large")
	if err == nil || !strings.Contains(out, "too little disk space for this push") {
		t.Errorf("through the small node, the push gave %v:\n%s", err, out)
	}
	// The other two nodes are a quorum.
	if out, err := git("push", s.GitURL(0, "me", devcluster.Repo), "HEAD:refs/heads/large"); err != nil {
		t.Errorf("through another node, the push gave %v:\n%s", err, out)
	}
	s.sendTo(small)
	s.startWriters()()
	s.requireNoFailure()
	s.awaitStatus("health", healthy)
	// Repair may say that the large pack finds no room here, but the node must never have called itself full.
	if log, _ := os.ReadFile(filepath.Join(s.Dir(), "..", small.Name+".log")); len(log) == 0 ||
		strings.Contains(string(log), "disk is full") || strings.Contains(string(log), "the disk is nearly full") {
		t.Errorf("its log is:\n%s", log)
	}
}
