package operations

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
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

// freezableDisk gives a node a new, empty file system of its own, and returns what makes every write to that hang, and
// go on again. It skips the test if none can be mounted.
func (s *site) freezableDisk(n *devcluster.Node) (freeze, thaw func() error) {
	image := filepath.Join(s.t.TempDir(), "disk")
	freeze = func() error { return exec.Command("fsfreeze", "--freeze", n.Dir).Run() }
	thaw = func() error { return exec.Command("fsfreeze", "--unfreeze", n.Dir).Run() }
	s.must(n.Kill())
	s.must(os.RemoveAll(n.Dir))
	s.must(os.Mkdir(n.Dir, 0o700))
	for _, command := range [][]string{{"mkfs.ext4", "-q", "-Jsize=16", image, "2G"}, {"mount", "-o", "loop", image, n.Dir}} {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			s.t.Skipf("cannot mount a disk: %v: %s", err, out)
		}
	}
	s.t.Cleanup(func() {
		_ = thaw() // It need not be frozen.
		_ = exec.Command("umount", "--lazy", n.Dir).Run()
	})
	s.restart(n)
	return freeze, thaw
}

// A node whose disk takes no write is of no use to a quorum, however promptly it answers pings.
func TestANodeWhoseDiskHangsIsNotCountedOn(t *testing.T) {
	s := open(t, "--drain=0s")
	freeze, thaw := s.freezableDisk(s.Nodes[2])
	mayStop := func(name string) func() bool {
		return func() bool {
			_, err := s.Coppice("node", "can-stop", name)
			return err == nil
		}
	}
	s.await("leave to stop n2", mayStop("n2"))

	s.must(freeze())
	status := s.awaitStatus("the disk to be noticed", func(status catalog.Status) bool {
		return strings.Contains(strings.Join(status.Advice, " "), "n3 is not ready: its disk")
	})
	if healthy(status) || s.Nodes[2].Ready() || mayStop("n2")() {
		t.Errorf("n3 is still counted on:\n%s", s.coppice("status"))
	}
	s.await("leave to stop n3", mayStop("n3"))

	s.must(thaw())
	s.awaitStatus("health", healthy)
	s.await("leave to stop n2", mayStop("n2"))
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
	// It has taken as much of the pack as fits, and that is all that is wrong with the cluster.
	s.awaitStatus("word of the disk", func(status catalog.Status) bool {
		return strings.Contains(strings.Join(status.Advice, " "), "The disk of "+small.Name+" is nearly full") && !healthy(status)
	})
	s.coppice("settings", "set", "grace", "10s")
	_, err = git("push", s.GitURL(0, "me", devcluster.Repo), ":refs/heads/large")
	s.must(err)
	s.awaitStatus("health", healthy)
	// Repair may say that the large pack finds no room here, but the node must never have called itself full.
	if log, _ := os.ReadFile(filepath.Join(s.Dir(), "..", small.Name+".log")); len(log) == 0 ||
		strings.Contains(string(log), "disk is full") || strings.Contains(string(log), "the disk is nearly full") {
		t.Errorf("its log is:\n%s", log)
	}
}
