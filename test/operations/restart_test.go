package operations

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/devcluster"
)

var (
	seed   = flag.Uint64("seed", 1, "chooses the crashes of TestCrashesLoseNothing")
	rounds = flag.Int("rounds", 5, "how many crashes TestCrashesLoseNothing has")
)

func TestARollingRestartFailsNoPush(t *testing.T) {
	s := open(t)
	stop := s.startWriters()
	for _, n := range slices.Concat(s.Nodes, s.Nodes) {
		s.drainAndRestart(n)
	}
	stop()
	s.requireNoFailure()
}

func (s *site) drainAndRestart(n *devcluster.Node) {
	// The balancer goes on sending to the node until it says that it is not ready.
	stopped := make(chan error)
	go func() { stopped <- n.Stop() }()
	s.await(n.Name+" to drain", func() bool { return !n.Ready() })
	s.sendTo(s.others(n)...)
	s.must(<-stopped)
	s.restart(n)
	s.sendTo(s.Nodes...)
	s.awaitProgress()
}

// Each round kills any number of nodes, and gives up to a minority an old disk or none. The writers
// notice if an acknowledged tip is ever lost. An operator steps in only if a disk was emptied while a majority was down.
func TestCrashesLoseNothing(t *testing.T) {
	t.Parallel()
	for _, replicas := range []string{"3", "5"} {
		t.Run(replicas, func(t *testing.T) {
			s := open(t, "--replicas="+replicas, "--grace=2s")
			random := rand.New(rand.NewPCG(*seed, 0))
			stop := s.startWriters()
			// Packs are copied again in the background, so it is always the same disks that fail.
			flaky, restores := s.Nodes[:len(s.Nodes)/2], map[*devcluster.Node]func(){}
			for range *rounds {
				victims := slices.Clone(s.Nodes)
				random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
				victims = victims[:min(1+random.IntN(len(victims)+1), len(victims))]
				for _, n := range victims {
					s.must(n.Kill())
					time.Sleep(time.Duration(random.IntN(2)*random.IntN(700)) * time.Millisecond)
				}
				var wiped []string
				for _, n := range victims {
					switch fate := random.IntN(3); {
					case !slices.Contains(flaky, n):
					case fate == 0:
						s.must(os.RemoveAll(n.Dir))
						wiped = append(wiped, n.Name)
					case restores[n] != nil:
						restores[n]()
					default:
						restores[n] = s.backUp(n)
					}
				}
				if len(wiped) > 0 && len(victims) > len(s.Nodes)/2 {
					s.restartAndResume(victims, wiped)
				} else {
					s.restart(victims...)
				}
				s.awaitProgress()
			}
			stop()
		})
	}
}

// restartAndResume is restart with an operator, who resumes a group if it waits for none but the wiped nodes.
func (s *site) restartAndResume(nodes []*devcluster.Node, wiped []string) {
	s.each(nodes, (*devcluster.Node).Restart)
	sound := devcluster.Cluster{Token: s.Token, Nodes: s.Nodes[len(s.Nodes)-1:]}
	hasDisk := func(name string) bool { return !slices.Contains(wiped, name) }
	s.await("every node to be ready", func() bool {
		var status catalog.Status
		if out, err := sound.Coppice("status", "--json"); err == nil {
			s.must(json.Unmarshal([]byte(out), &status))
		}
		for _, group := range status.Groups {
			if group.ResumesWithout != nil && !slices.ContainsFunc(group.ResumesWithout, hasDisk) {
				_, err := sound.Coppice("resume", group.Name)
				s.must(err)
			}
		}
		return !slices.ContainsFunc(nodes, func(n *devcluster.Node) bool { return !n.Ready() })
	})
}

func TestPushesGoOnWithoutTheCatalogGroup(t *testing.T) {
	s := open(t, "--nodes=6")
	// Which shard a branch is on is the server's business, so this needs the catalog group away from all of
	// them: two of its members lose their catalog folder, and wait for the third.
	s.cutPower(s.Nodes...)
	s.must(os.RemoveAll(s.Nodes[0].Dir + "/groups/catalog"))
	s.must(os.RemoveAll(s.Nodes[1].Dir + "/groups/catalog"))
	s.each(s.Nodes[:3], (*devcluster.Node).Restart)
	s.restart(s.Nodes[3:]...)
	s.startWriters()()

	s.awaitStatus("the catalog group to be stuck", func(status catalog.Status) bool { return status.Groups[0].Health == catalog.Stuck })
	s.coppice("recover", "catalog", "--accept-loss")
	s.awaitStatus("health", healthy)
	s.coppice("repo", "create", "afterwards")
}

func TestAnOperatorRecoversFromTheLossOfAMajority(t *testing.T) {
	s := open(t)
	s.startWriters()()
	s.cutPower(s.Nodes[1:]...)
	s.awaitStatus("the cluster to be stuck", func(status catalog.Status) bool {
		return status.Groups[0].Health == catalog.Stuck && status.Groups[1].Health == catalog.Stuck
	})
	if out := s.coppice("status"); !strings.Contains(out, "coppice recover shard-1") {
		t.Errorf("status does not say what to do:\n%s", out)
	}
	if _, err := s.Coppice("recover"); err == nil || !strings.Contains(err.Error(), "only n2 and n3 had") {
		t.Errorf("without --accept-loss, recover gave: %v", err)
	}
	s.coppice("recover", "--accept-loss")

	// New machines take the lost ones' names and addresses.
	s.each(s.Nodes[1:], func(n *devcluster.Node) error { return os.RemoveAll(n.Dir) })
	s.restart(s.Nodes[1:]...)
	s.awaitStatus("health", healthy)
	s.startWriters()()
}

func TestABackupIsRestored(t *testing.T) {
	s := open(t, "--nodes=6")
	stop := s.startWriters()
	s.awaitProgress()
	stop()
	s.must(s.Stop())
	var restores []func()
	for _, n := range s.Nodes {
		restores = append(restores, s.backUp(n))
	}
	s.must(s.Resume())
	s.coppice("repo", "create", "after-the-backup")
	s.must(s.Stop())
	for _, restore := range restores {
		restore()
	}
	s.must(s.Resume())
	s.checkBranches()
	if repos := s.coppice("repo", "list"); strings.Contains(repos, "after-the-backup") {
		t.Errorf("the cluster is not as it was:\n%s", repos)
	}
}

// This is the guide's backup of a running cluster.
func TestABackupTakenUnderLoadIsRestored(t *testing.T) {
	s := open(t, "--nodes=6", "--grace=2s")
	stop := s.startWriters()
	var acked []int64
	for _, w := range s.writers {
		acked = append(acked, w.acked.Load())
	}
	s.each(s.Nodes, func(n *devcluster.Node) error { return n.Signal(syscall.SIGSTOP) })
	time.Sleep(time.Second) // for writes that are already in the kernel
	var restores []func()
	for _, n := range s.Nodes {
		restores = append(restores, s.backUp(n))
	}
	s.each(s.Nodes, func(n *devcluster.Node) error { return n.Signal(syscall.SIGCONT) })
	stop()

	s.cutPower(s.Nodes...)
	for _, restore := range restores {
		restore()
	}
	s.restart(s.Nodes...)
	for i, w := range s.writers {
		var objects int64
		if w.tip, objects = w.clone(); objects <= acked[i] {
			t.Errorf("%s has %d objects, and had %d commits before the backup", w.branch, objects, acked[i])
		}
		w.acked.Store(0)
	}
	s.startWriters()()
}

// Waiting for each node to be ready is all the care that replacing every disk takes.
func TestEveryDiskIsReplacedInTurn(t *testing.T) {
	s := open(t)
	s.startWriters()()
	for _, n := range s.Nodes {
		s.must(n.Kill())
		s.must(os.RemoveAll(n.Dir))
		s.restart(n)
	}
	s.checkBranches()
	s.coppice("fsck", devcluster.Repo)
}

// A node that cannot find out in time which packs it lacks is ready without them.
func TestTheClusterIsNotHealthyUntilANodeWithAnOldDiskHasItsPacks(t *testing.T) {
	s := open(t, "--nodes=6")
	// The first shard will be frozen, which stops a scan before it comes to the second.
	groups := s.awaitStatus("health", healthy).Groups
	members := func(shard int) []*devcluster.Node {
		return slices.DeleteFunc(s.others(s.Nodes[0]), func(n *devcluster.Node) bool {
			return !holdsMember(catalog.Status{Groups: groups[shard : shard+1]}, n)
		})
	}
	frozen, n := members(1), members(2)[0]
	s.must(n.Kill())
	restore := s.backUp(n)
	s.restart(n)
	s.startWriters()()

	s.must(n.Kill())
	restore()
	s.each(frozen, func(n *devcluster.Node) error { return n.Signal(syscall.SIGSTOP) })
	s.restart(n)
	s.awaitStatus("it to be rebuilding", func(status catalog.Status) bool {
		return status.Nodes[slices.Index(s.Nodes, n)].State == "rebuilding"
	})
	s.each(frozen, func(n *devcluster.Node) error { return n.Signal(syscall.SIGCONT) })
	s.awaitStatus("health", healthy)
	if out := s.coppice("fsck", devcluster.Repo); strings.Contains(out, n.Name) {
		t.Errorf("the cluster is healthy, and fsck says:\n%s", out)
	}
}

func TestAStartThatIsRefusedOrLacksItsPacksLosesNoPush(t *testing.T) {
	s := open(t, "--nodes=1")
	n, w := s.Nodes[0], &writer{site: s, branch: "main"}
	s.writers = append(s.writers, w)
	pushAndCutPower := func() {
		s.await("a push", func() bool { return w.step() == nil })
		s.cutPower(n)
	}

	pushAndCutPower()
	if out, err := s.runToExit(n, "--roles=gateway,refs,worker"); err == nil || !strings.Contains(out, "cannot give up that role") {
		t.Fatalf("the start ended with %v:\n%s", err, out)
	}
	s.restart(n)
	s.checkBranches()

	packs := filepath.Join(n.Dir, "packs")
	s.must(os.Mkdir(packs+".beneath", 0o700))
	for range 2 { // The second start finds the store that the first left beneath the mount point.
		pushAndCutPower()
		s.must(os.Rename(packs, packs+".unmounted"))
		s.must(os.Rename(packs+".beneath", packs))
		s.must(n.Restart())
		s.awaitStatus("every group to have a leader", func(status catalog.Status) bool {
			return len(status.Groups) > 1 && !slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool { return g.Leader == "" })
		})
		s.cutPower(n)
		s.must(os.Rename(packs, packs+".beneath"))
		s.must(os.Rename(packs+".unmounted", packs))
		s.restart(n)
		s.checkBranches()
	}
}
