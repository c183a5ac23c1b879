package operations

import (
	"cmp"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
)

// The releases whose clusters must open, by their commits.
const release1, release2, release3, release4 = devcluster.Release1, devcluster.Release2, devcluster.Release3, devcluster.Release4

// releases has what a later one calls each.
var releases = map[string]string{release1: "0.1 or 0.2", release2: "0.1 or 0.2", release3: "0.3", release4: "0.4"}

func init() {
	// Nodes inherit these, for the buckets that tests serve.
	os.Setenv("AWS_ACCESS_KEY_ID", "key")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
}

// oldSite is a cluster that an earlier release has filled with every one of the storedParts.
type oldSite struct {
	*site
	release, oldProgram, newProgram string
	engine                          *slowEngine
	checks                          []func()
}

func forEachRelease(t *testing.T, test func(*oldSite)) {
	t.Parallel()
	for release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(startRelease(t, release))
		})
	}
}

func startRelease(t *testing.T, release string) *oldSite {
	s := &oldSite{site: &site{t: t}, release: release}
	var err error
	s.oldProgram, err = devcluster.ReleaseBinary(release)
	s.must(err)
	s.newProgram, err = devcluster.Binary()
	s.must(err)
	s.engine = &slowEngine{released: make(chan struct{}), objects: map[string][]byte{}}
	close(s.engine.released)
	server := httptest.NewServer(s.engine)
	t.Cleanup(server.Close)
	s.Cluster = devcluster.StartProgram(t, s.oldProgram, "--drain=0s", "--bucket=s3://packs?endpoint="+server.URL)
	s.add("--roles=gateway")
	parts := storedParts
	if release != release1 && release != release2 {
		parts = slices.Concat(laterParts, storedParts, []func(*oldSite) func(){backups})
	}
	for _, write := range parts {
		s.checks = append(s.checks, write(s))
	}
	return s
}

// switchTo makes a program the one that nodes and commands are run with from now on.
func (s *site) switchTo(program string) {
	s.Program = program
	for _, n := range s.Nodes {
		n.Command[0] = program
	}
}

func (s *oldSite) checkEveryPart() {
	if format := s.awaitStatus("health", healthy).Format; format != cluster.NewestFormat {
		s.t.Errorf("the cluster is in format %d", format)
	}
	s.coppice("fsck", devcluster.Repo)
	for _, check := range s.checks {
		check()
	}
	s.coppice("fsck", devcluster.Repo)
}

// requireUntouchedRefusal runs a node's command, which must fail with some words, and change nothing in its folder.
func (s *site) requireUntouchedRefusal(n *devcluster.Node, words string) {
	s.t.Helper()
	before := s.contents(n.Dir)
	if out, err := s.runToExit(n); err == nil || !strings.Contains(out, words) {
		s.t.Fatalf("%s should be refused with %q, and ended with %v:\n%s", n.Name, words, err, out)
	}
	if !maps.Equal(before, s.contents(n.Dir)) {
		s.t.Fatalf("%s was refused, but has changed its folder", n.Name)
	}
}

func TestAClusterOfAnEarlierReleaseOpensWhole(t *testing.T) {
	forEachRelease(t, func(s *oldSite) {
		empty := *s.Nodes[3]
		empty.Dir = s.t.TempDir()
		s.must(os.WriteFile(filepath.Join(empty.Dir, "lock"), nil, 0o600))
		addr := s.SpareAddress(0)
		empty.Command = slices.Concat([]string{s.newProgram}, empty.Command[1:], []string{
			"--dir", empty.Dir, "--name=empty", "--listen", addr, "--advertise", addr, "--http", s.SpareAddress(1), "--ssh=",
		})
		s.requireUntouchedRefusal(&empty, "stop every node")

		// The last to be stopped is in no one's peers.
		first, last := s.Nodes[0], s.Nodes[3]
		s.each(s.others(last), (*devcluster.Node).Stop)
		s.switchTo(s.newProgram)
		s.requireUntouchedRefusal(first, "runs release "+releases[s.release])
		s.must(last.Stop())

		// The others do without it. Started with the old release by mistake, it is kept apart.
		s.restart(s.others(last)...)
		last.Command[0] = s.oldProgram
		if s.release == release1 || s.release == release2 {
			s.must(last.Restart())
			s.awaitAdvice("too old to share a cluster")
			s.must(last.Kill())
		} else if out, err := s.runToExit(last); err == nil || !strings.Contains(out, "a format that this release cannot read") {
			s.t.Fatalf("a release that knows of formats should exit and say why, and ended with %v:\n%s", err, out)
		}
		s.switchTo(s.newProgram)
		s.restart(last)
		s.checkEveryPart()

		s.must(first.Stop())
		s.switchTo(s.oldProgram)
		s.requireUntouchedRefusal(first, cmp.Or(map[string]string{release1: "a newer Coppice"}[s.release], "is in format 5"))
	})
}

// The old release ends in a power cut. So does each run of the new one, a little later each time, until it has become ready.
// Writers push throughout.
func TestAMigrationOutlastsPowerCuts(t *testing.T) {
	forEachRelease(t, func(s *oldSite) {
		s.sendTo(s.Nodes...)
		stop := s.startWriters()
		s.cutPower(s.Nodes...)
		s.switchTo(s.newProgram)
		for life, ready := 10*time.Millisecond, false; !ready && life < timeout; life = life * 3 / 2 {
			s.each(s.Nodes, (*devcluster.Node).Restart)
			time.Sleep(life)
			ready = s.Nodes[0].Ready()
			s.cutPower(s.Nodes...)
		}
		s.restart(s.Nodes...)
		stop()
		s.checkEveryPart()
	})
}

// Release 0.3 is being replaced by 0.4. Either two of its nodes still run, or `upgrade finish` has just begun.
func TestAClusterThatWasStoppedDuringARollingUpgradeOpensWhole(t *testing.T) {
	t.Parallel()
	for name, upgraded := range map[string]int{"mixed": 2, "finishing": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startRelease(t, release3)
			between, err := devcluster.ReleaseBinary(release4)
			s.must(err)
			for _, n := range s.Nodes[:upgraded] {
				s.must(n.Stop())
				n.Command[0] = between
				s.restart(n)
			}
			if upgraded == len(s.Nodes) {
				var begun api.Upgrade
				s.awaitAdvice("Every node reads format 4")
				s.must((&api.Client{URL: s.Nodes[0].URL, Token: s.Token}).Do(t.Context(), http.MethodPost, "/upgrade/finish", nil, &begun))
				if begun.Target != 4 {
					t.Fatalf("it should be under way: %+v", begun)
				}
			}
			s.cutPower(s.Nodes...)
			s.switchTo(s.newProgram)
			s.restart(s.Nodes...)
			s.checkEveryPart()
		})
	}
}

// One machine does not come back, so the migration waits for an operator, who must be able to reach the cluster meanwhile.
func TestAMigrationIsResumedWithoutANodeWhichLaterJoins(t *testing.T) {
	forEachRelease(t, func(s *oldSite) {
		late := s.Nodes[2]
		s.cutPower(s.Nodes...)
		s.switchTo(s.newProgram)
		s.each(s.others(late), (*devcluster.Node).Restart)
		s.awaitAdvice("is being migrated")
		s.requireGitRefusal(gittest.New(s.t), "is being migrated", "ls-remote", s.GitURL(0, "reader", demo))
		s.awaitStatus("every group to wait", stuck)
		s.coppice("resume")
		for _, n := range s.others(late) {
			s.await(n.Name+" to be ready", n.Ready)
		}
		s.restart(late)
		s.checkEveryPart()
	})
}

// To the early node, peers that are off are the same as a network that is not up yet. The second time they stay off for long.
func TestOneNodeThatIsUpgradedEarlyChangesNothingUntilAnOperatorRecovers(t *testing.T) {
	t.Parallel()
	old, err := devcluster.ReleaseBinary(release4)
	s := &site{t: t}
	s.must(err)
	program, err := devcluster.Binary()
	s.must(err)
	s.Cluster = devcluster.StartProgram(t, old, "--drain=0s")
	author, early := gittest.New(t), s.Nodes[0]
	tip := s.pushTo(0, author)
	s.restartWith(early) // Once it is ready, it has that push.
	s.must(early.Stop())
	s.cutPower(s.others(early)...)
	before := s.contents(early.Dir)
	s.switchTo(program)
	s.must(early.Restart())
	s.awaitAdvice("has changed nothing")
	if !maps.Equal(before, s.contents(early.Dir)) {
		t.Fatal("it has changed its folder")
	}

	// The old nodes return. They run on, and the early one leaves.
	s.switchTo(old)
	s.each(s.others(early), (*devcluster.Node).Restart)
	s.await("the early node to exit", func() bool { return early.Signal(0) != nil })
	s.restart(early)
	s.awaitStatus("health", healthy)

	s.cutPower(s.Nodes...)
	s.switchTo(program)
	s.must(early.Restart())
	s.awaitAdvice("has changed nothing")
	recovery := []string{"recover", "--accept-loss", "--secret-file", filepath.Join(s.Dir(), "secret")}
	s.requireRefusal("run this again", recovery...)
	s.awaitAdvice("is waiting for the data of")
	s.awaitStatus("every group to wait", stuck)
	s.coppice(recovery...)
	s.restart(s.others(early)...)
	s.requireTrunk(author, tip, 0, 1, 2)
}

func TestASecretThatAnEarlierReleaseReadWithStrayBytesKeepsItsTokenAndHostKey(t *testing.T) {
	t.Parallel()
	old, err := devcluster.ReleaseBinary(release2)
	s := &oldSite{site: &site{t: t}}
	s.must(err)
	s.Cluster = devcluster.StartProgram(t, old, "--drain=0s")
	s.must(s.Stop())
	s.each(s.Nodes, func(n *devcluster.Node) error { return os.RemoveAll(n.Dir) })
	s.must(os.WriteFile(filepath.Join(s.Dir(), "secret"), []byte("\ufeffa secret that was saved on Windows\r\n"), 0o600))
	s.must(s.Resume())
	s.pushTo(0, gittest.New(t))
	checkHostKey := sshKeys(s)

	s.cutPower(s.Nodes...)
	program, err := devcluster.Binary()
	s.must(err)
	s.switchTo(program)
	s.restart(s.Nodes...)
	checkHostKey()
	s.Token = s.coppice("node", "token") + "\r\n"
	if status := s.coppice("status"); strings.Contains(status, "old secret") {
		t.Errorf("it is taken for a rotation:\n%s", status)
	}
}
