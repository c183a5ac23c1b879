package operations

import (
	"context"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/support/wait"
	"coppice.dev/coppice/test/devcluster"
)

func flagOf(n *devcluster.Node, name string) string {
	return n.Command[slices.Index(n.Command, name)+1]
}

// spareAddr returns an address that nothing listens on.
func (s *site) spareAddr() string {
	listener := grouptest.Listen(s.t)
	defer listener.Close()
	return listener.Addr().String()
}

// runToExit runs a node's command, which must end by itself, and returns what it printed.
func (s *site) runToExit(n *devcluster.Node, flags ...string) (string, error) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	out, err := exec.CommandContext(ctx, n.Command[0], slices.Concat(n.Command[1:], flags)...).CombinedOutput()
	if ctx.Err() != nil {
		s.t.Fatalf("%s went on running:\n%s", n.Name, out)
	}
	return string(out), err
}

func (s *site) contents(dir string) map[string]string {
	files := map[string]string{}
	s.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(path)
		files[path] = string(text)
		return err
	}))
	return files
}

func anyStatus(catalog.Status) bool { return true }

func TestAWipedNodeWithNoPeersIsKeptApart(t *testing.T) {
	s := open(t)
	outsider := s.Nodes[2]
	s.sendTo(s.others(outsider)...)
	stop := s.startWriters()
	s.must(outsider.Kill())
	s.must(os.RemoveAll(outsider.Dir))
	command, peers := outsider.Command, slices.Index(outsider.Command, "--peers")
	outsider.Command = append(slices.Delete(slices.Clone(command), peers, peers+2), "--expect=1")
	s.must(outsider.Restart())
	s.awaitReadyz(outsider, "takes it for one of its own")
	s.awaitProgress()
	if status := s.awaitStatus("an answer", anyStatus); status.Nodes[2].State != "unreachable" {
		t.Errorf("a node of another cluster is taken for %s, and %s", outsider.Name, status.Nodes[2].State)
	}

	// The operator puts the flag back, but the folder is now another cluster's.
	s.must(outsider.Kill())
	outsider.Command = command
	if out, err := s.runToExit(outsider); err == nil || !strings.Contains(out, "move that folder aside") {
		t.Fatalf("on another cluster's folder, the node ended with %v:\n%s", err, out)
	}
	s.must(os.Rename(outsider.Dir, outsider.Dir+".aside"))
	s.restart(outsider)
	s.awaitStatus("health", healthy)
	stop()
}

// forward stands for a DNS name: a connection to addr goes where target says, and stays there.
func (s *site) forward(addr string, target *atomic.Pointer[string]) {
	listener := grouptest.ListenAgain(s.t, addr)
	s.t.Cleanup(func() { listener.Close() })
	pipe := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", *target.Load())
			if err != nil {
				near.Close()
				continue
			}
			go pipe(near, far)
			go pipe(far, near)
		}
	}()
}

func TestAddressesThatLeadToTheWrongMemberForAWhile(t *testing.T) {
	s := open(t)
	s.sendTo(s.Nodes[0])
	stop := s.startWriters()
	moved, places := s.Nodes[1:], []string{s.spareAddr(), s.spareAddr()}
	var targets [2]atomic.Pointer[string]
	s.cutPower(moved...)
	for i, n := range moved {
		addr := flagOf(n, "--listen")
		n.Command = append(n.Command, "--advertise", addr, "--listen", places[i])
		targets[i].Store(&places[i])
		s.forward(addr, &targets[i])
	}

	// The name of a dead member leads to a live one, whose disk must not count twice.
	s.restart(moved...)
	s.awaitStatus("health", healthy)
	targets[1].Store(&places[0])
	s.must(moved[1].Kill())
	s.awaitProgress()
	status := s.awaitStatus("word of the wrong address", func(status catalog.Status) bool {
		return strings.Contains(strings.Join(status.Advice, " "), "leads to the wrong node")
	})
	if status.Nodes[2].State != "unreachable" || healthy(status) {
		t.Errorf("a dead node is %s, and the cluster %s", status.Nodes[2].State, status.Health)
	}

	// Then each name leads to the other node, until both are put right.
	targets[0].Store(&places[1])
	s.must(moved[0].Kill())
	s.each(moved, (*devcluster.Node).Restart)
	s.awaitStatus("the groups to be stuck", stuck)
	for i := range moved {
		targets[i].Store(&places[i])
	}
	s.awaitStatus("health", healthy)
	stop()
}

func TestACopyOfAFolderIsNotTouchedUnderAnotherIdentity(t *testing.T) {
	s := open(t)
	n := s.Nodes[2]
	s.must(n.Stop())
	before := s.contents(n.Dir)
	for _, flags := range [][]string{{"--listen", s.spareAddr()}, {"--name", "other"}} {
		if out, err := s.runToExit(n, flags...); err == nil || !strings.Contains(out, "belongs to node "+n.Name) {
			t.Errorf("with %v, the node ended with %v:\n%s", flags, err, out)
		}
		if !maps.Equal(before, s.contents(n.Dir)) {
			t.Fatalf("with %v, the node changed its folder", flags)
		}
	}

	// Under the right identity, it must still wait for the original to stop.
	twin := s.t.TempDir()
	s.must(os.CopyFS(twin, os.DirFS(n.Dir)))
	s.restart(n)
	before = s.contents(twin)
	out, err := s.runToExit(n, "--dir", twin, "--advertise", flagOf(n, "--listen"),
		"--listen", s.spareAddr(), "--http", s.spareAddr(), "--ssh=")
	if err == nil || !strings.Contains(out, "already runs") || !maps.Equal(before, s.contents(twin)) {
		t.Errorf("beside the original, the copy ended with %v:\n%s", err, out)
	}
}

func TestAPausedNodeStopsOnceACopyHasTakenItsPlace(t *testing.T) {
	s := open(t, "--drain=0s")
	s.sendTo(s.Nodes[:2]...)
	stop := s.startWriters()
	original, addr := s.Nodes[2], flagOf(s.Nodes[2], "--listen")
	var target atomic.Pointer[string]
	target.Store(new(s.spareAddr()))
	s.must(original.Stop())
	s.forward(addr, &target)
	twin := *original
	original.Command = append(slices.Clone(twin.Command), "--advertise", addr, "--listen", *target.Load())
	s.restart(original)
	s.awaitStatus("health", healthy)

	s.must(original.Signal(syscall.SIGSTOP))
	target.Store(new(s.spareAddr()))
	front := s.spareAddr()
	twin.Dir, twin.URL = s.t.TempDir(), "http://"+front
	twin.Command = append(twin.Command, "--dir", twin.Dir, "--advertise", addr, "--listen", *target.Load(), "--http", front, "--ssh=")
	s.must(os.CopyFS(twin.Dir, os.DirFS(original.Dir)))
	s.Nodes = append(s.Nodes, &twin)
	s.restart(&twin)
	s.awaitProgress()

	s.must(original.Signal(syscall.SIGCONT))
	s.await("the original to stop", func() bool { return original.Signal(0) != nil })
	original.PID = 0
	if !strings.Contains(s.Logs(), "already runs") {
		t.Error("the original did not say why it stopped")
	}
	s.awaitStatus("health", healthy)
	stop()
}

// supervise starts a node whenever it has failed, as the unit in deploy does.
func (s *site) supervise(n *devcluster.Node, flags ...string) {
	ctx := s.t.Context()
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		for exec.CommandContext(ctx, n.Command[0], slices.Concat(n.Command[1:], flags)...).Run() != nil && wait.For(ctx, time.Second) {
		}
	})
	s.t.Cleanup(supervisor.Wait)
}

// The new machine has a name of its own, so the cluster refuses it.
func TestANodeThatIsRefusedAnAddressIsNoSignOfLifeThere(t *testing.T) {
	s := open(t, "--replace-after=10s")
	lost := s.Nodes[2]
	s.add("--zone=z3")
	s.awaitStatus("health, with a spare", func(status catalog.Status) bool { return healthy(status) && len(status.Nodes) == 4 })
	s.must(lost.Kill())
	s.must(os.RemoveAll(lost.Dir))
	if out, err := s.runToExit(lost, "--name=new-host"); err == nil || !strings.Contains(out, "coppice node remove") {
		t.Fatalf("at another's address, the node ended with %v:\n%s", err, out)
	}
	if _, err := os.Stat(filepath.Join(lost.Dir, "groups", "catalog")); err == nil {
		t.Error("it has run the lost node's member")
	}
	s.supervise(lost, "--name=new-host")
	s.coppice("node", "remove", lost.Name)
	s.awaitStatus("its replacement", func(status catalog.Status) bool { return !holdsMember(status, lost) })
}

// Its copy of the catalog still lists it, under the ID that it had.
func TestANodeThatWasRemovedWhileDownJoinsWithItsFolderOnceAdmitted(t *testing.T) {
	s := open(t, "--nodes=4", "--grace=2s")
	n := s.Nodes[3]
	s.must(n.Kill())
	s.coppice("node", "remove", n.Name)
	s.awaitStatus("three nodes", func(status catalog.Status) bool { return len(status.Nodes) == 3 })
	s.coppice("node", "admit", n.Name)
	s.must(n.Restart())
	s.awaitStatus("four nodes", func(status catalog.Status) bool {
		if n.Signal(0) != nil {
			t.Fatal("the node has exited")
		}
		return healthy(status) && len(status.Nodes) == 4
	})
}

// The founders share one zone of three. It is lost, and each is replaced with its old peers and an empty folder.
func TestEmptyNodesThatAnotherClusterCallsServeNoOne(t *testing.T) {
	s := open(t, "--drain=0s")
	founders := s.Nodes
	for _, n := range founders[1:] {
		s.restartWith(n, "--zone=z1")
	}
	s.add("--zone=z2")
	s.add("--zone=z3")
	s.awaitStatus("health in three zones", func(status catalog.Status) bool { return healthy(status) && len(status.Nodes) == 5 })
	s.cutPower(founders...)
	s.each(founders, func(n *devcluster.Node) error { return os.RemoveAll(n.Dir) })
	s.each(founders, (*devcluster.Node).Restart)
	for _, n := range founders {
		s.awaitReadyz(n, "takes it for one of its own")
	}
	s.requireRefusal("takes it for one of its own", "repo", "create", devcluster.Repo)
	author := gittest.New(t)
	author.Commit()
	s.requireRefusal("takes it for one of its own", "import", devcluster.Repo, author.Dir)
}

// The cluster is recovered from n1, and moves to new machines. Then n1 loses its disk too, and all three are switched on.
func TestTheNodesThatARecoveryLeftBehindAreCalledBack(t *testing.T) {
	s := open(t, "--drain=0s", "--replace-after=5s")
	first := s.Nodes
	survivor, left := first[0], first[1:]
	author := gittest.New(t)
	s.pushTo(0, author)
	s.restartWith(survivor) // Once it is ready, it has that push.
	s.cutPower(left...)
	s.awaitStatus("every group to be stuck", stuck)
	s.coppice("recover", "--accept-loss")
	wholeWithout := func(gone ...*devcluster.Node) {
		s.awaitStatus("whole groups on the new nodes", func(status catalog.Status) bool {
			return !slices.ContainsFunc(gone, func(n *devcluster.Node) bool { return holdsMember(status, n) }) &&
				status.Repair == nil && status.Groups[0].Health == catalog.Healthy && status.Groups[1].Health == catalog.Healthy
		})
	}
	s.add("--zone=z2")
	s.add("--zone=z3")
	wholeWithout(left...)
	s.add("--zone=z1")
	all := s.Nodes
	s.must(survivor.Kill())
	s.Nodes = all[3:]
	wholeWithout(survivor)
	s.Nodes = all
	tip := s.pushTo(3, author)

	s.must(os.RemoveAll(survivor.Dir))
	s.restart(first...)
	s.requireTrunk(author, tip, 0, 1, 2)
	s.requireTrunk(author, s.pushTo(0, author), 3)
}

func TestARemovedNodeStaysOutUntilItIsAdmitted(t *testing.T) {
	s := open(t, "--nodes=4", "--grace=2s")
	n := s.Nodes[3]
	s.must(n.Stop())
	rollBack := s.backUp(n)
	s.restart(n)
	s.coppice("node", "remove", n.Name)
	s.await("the node to stop by itself", func() bool { return n.Signal(0) != nil })
	for _, folder := range []func(){func() {}, rollBack, func() {}, func() { s.must(os.RemoveAll(n.Dir)) }} {
		folder()
		if out, err := s.runToExit(n); err != nil || !strings.Contains(out, "coppice node admit") {
			t.Fatalf("the removed node ended with %v:\n%s", err, out)
		}
	}
	if status := s.awaitStatus("an answer", anyStatus); len(status.Nodes) != 3 {
		t.Fatalf("the nodes are %+v", status.Nodes)
	}
	s.must(s.Stop())
	s.must(s.Resume()) // `coppice dev` does without it.
	s.coppice("node", "admit", n.Name)
	s.restart(n)
	s.awaitStatus("four nodes", func(status catalog.Status) bool { return healthy(status) && len(status.Nodes) == 4 })
}

func TestAWipedNodeFindsItsClusterThroughAnyLiveNodes(t *testing.T) {
	s := open(t)
	n := s.Nodes[2]
	s.sendTo(s.others(n)...)
	stop := s.startWriters()
	command, peers := n.Command, slices.Index(n.Command, "--peers")+1
	withPeers := func(list string) {
		s.must(os.RemoveAll(n.Dir))
		n.Command = slices.Clone(command)
		n.Command[peers] = list
	}

	// Two addresses cannot found a cluster.
	s.must(n.Kill())
	withPeers(flagOf(n, "--listen") + "," + s.spareAddr())
	if out, err := s.runToExit(n); err == nil || !strings.Contains(out, "1, 3 or 5") {
		t.Errorf("as one of two founders, the node ended with %v:\n%s", err, out)
	}

	for _, list := range []string{
		strings.ReplaceAll(command[peers], "127.0.0.1", "localhost"),
		flagOf(n, "--listen") + "," + flagOf(s.Nodes[0], "--listen"),
	} {
		withPeers(list)
		s.restart(n)
		s.awaitStatus("health", healthy)
		s.must(n.Kill())
	}
	s.restart(n)
	stop()
}

func TestANodeThatCannotFindItsClusterSaysWhy(t *testing.T) {
	s := open(t, "--nodes=1", "--replicas=1")
	n, nowhere := s.Nodes[0], s.spareAddr()
	s.must(n.Stop())
	s.must(os.RemoveAll(n.Dir))
	n.Command[slices.Index(n.Command, "--peers")+1] = nowhere
	s.must(n.Restart())
	s.await("/readyz to name the peer", func() bool { return strings.Contains(readyz(n), nowhere) })
	s.requireRefusal(nowhere, "status")
}
