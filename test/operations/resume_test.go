package operations

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

var advisedCommand = regexp.MustCompile("`coppice ([^`]*)`")

// awaitCommands waits until these are the only commands that `coppice status` gives.
func (s *site) awaitCommands(commands ...string) {
	s.t.Helper()
	s.awaitStatus(fmt.Sprintf("the advice to be %q", commands), func(status catalog.Status) bool {
		var advised []string
		for _, match := range advisedCommand.FindAllStringSubmatch(strings.Join(status.Advice, " "), -1) {
			advised = append(advised, match[1])
		}
		return stuck(status) && slices.Equal(advised, commands)
	})
}

// n1 has missed a push when the power fails, and is the node that the operator asks.
func TestAfterAPowerCutThatTakesAMachineOneCommandResumesTheCluster(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"dead", "empty"} {
		t.Run(fate, func(t *testing.T) {
			s := open(t, "--drain=0s")
			all, behind, lost := s.Nodes, s.Nodes[0], s.Nodes[2]
			s.must(behind.Stop())
			s.Nodes = all[1:]
			author := gittest.New(t)
			tip := s.pushTo(0, author)
			inner := author.Run("commit-tree", "-m", "inner", "-p", tip, tip+"^{tree}")
			outer := author.Run("commit-tree", "-m", "outer", "-p", inner, tip+"^{tree}")
			author.Run("push", s.GitURL(0, "author", devcluster.Repo), outer+":refs/heads/topic")
			s.cutPower(s.Nodes...)

			s.Nodes = all
			s.must(os.RemoveAll(lost.Dir))
			s.each(s.others(lost), (*devcluster.Node).Restart)
			if fate == "empty" {
				s.must(lost.Restart())
				s.awaitStatus("the empty node to report", func(status catalog.Status) bool {
					return strings.Contains(fmt.Sprint(status.Groups[0].Members), "is gone")
				})
			}
			s.awaitCommands("resume")
			withoutSecret := devcluster.Cluster{Token: s.Token, Nodes: all}
			if out, err := withoutSecret.Coppice("resume"); err != nil || !strings.Contains(out, "shard-1 is running again, without the data of n3") {
				t.Fatalf("resume gave %q and %v", out, err)
			}
			s.await("n1 and n2 to be ready", func() bool { return behind.Ready() && all[1].Ready() })
			s.requireTrunk(author, tip, 0)
			gittest.New(t).Run("fetch", s.GitURL(0, "reader", devcluster.Repo), inner)
			tip = s.pushTo(0, author)
			s.requireGitRefusal(author, "not our ref", "fetch", s.GitURL(0, "author", devcluster.Repo), strings.Repeat("1", 40))

			if fate == "dead" {
				s.restart(lost)
			}
			s.awaitStatus("health", healthy)
			s.requireTrunk(author, tip, 0, 1, 2)
			if out := s.coppice("resume"); !strings.Contains(out, "No group is stuck") {
				t.Errorf("with nothing to do, resume says %q", out)
			}
			s.requireRefusal("there is no group", "resume", "shard-9")
			s.requireRefusal("shard-1 is not stuck", "resume", "shard-9", "shard-1")
		})
	}
}

// The operator keeps the earlier history, which one node has, and gives up the later, which two have.
func TestOneCommandChoosesBetweenTwoRecoveries(t *testing.T) {
	s := open(t, "--drain=0s")
	all, lone, pair := s.Nodes, s.Nodes[0], s.Nodes[1:]
	author := gittest.New(t)
	tip := s.pushTo(0, author)
	s.restartWith(lone) // Once it is ready, it has that push.
	s.cutPower(pair...)
	s.awaitStatus("every group to be stuck", stuck)
	s.coppice("recover", "--accept-loss")
	s.coppice("repo", "create", "kept")
	s.cutPower(lone)

	s.Nodes = pair
	s.each(pair, (*devcluster.Node).Restart)
	s.awaitCommands("resume")
	s.coppice("recover", "--accept-loss")
	s.await("the pair to be ready", func() bool { return pair[0].Ready() && pair[1].Ready() })
	s.coppice("repo", "create", "given-up")
	s.pushTo(0, author)

	s.Nodes = all
	s.must(lone.Restart())
	s.awaitCommands("recover catalog --keep NODE --accept-loss", "recover shard-1 --keep NODE --accept-loss")
	s.requireRefusal("two recoveries", "recover", "--accept-loss")
	s.requireRefusal("two recoveries", "recover", "--accept-loss", "--keep", "n9")
	s.requireRefusal("may lack acknowledged changes", "resume")
	s.coppice("recover", "--accept-loss", "--keep", lone.Name)
	s.awaitStatus("health", healthy)
	s.requireTrunk(author, tip, 0, 1, 2)
	if repos := s.coppice("repo", "list"); !strings.Contains(repos, "kept") || strings.Contains(repos, "given-up") {
		t.Errorf("the repositories are:\n%s", repos)
	}
	s.requireTrunk(author, s.pushTo(1, author), 0, 1, 2)
	s.coppice("fsck", devcluster.Repo)
}

// The pair know nothing of the recovery from the lone node, which is off when they are resumed.
func TestOneCommandChoosesBetweenAResumeAndARecovery(t *testing.T) {
	t.Parallel()
	sides := []string{"recovered", "resumed"}
	for keep, kept := range sides {
		t.Run(kept, func(t *testing.T) {
			s := open(t, "--drain=0s")
			all, lone, pair := s.Nodes, s.Nodes[0], s.Nodes[1:]
			author := gittest.New(t)
			tips := []string{s.pushTo(0, author)}
			s.restartWith(lone) // Once it is ready, it has that push.
			s.cutPower(pair...)
			s.awaitStatus("every group to be stuck", stuck)
			s.coppice("recover", "--accept-loss")
			s.coppice("repo", "create", "recovered")
			s.cutPower(lone)

			s.Nodes = pair
			s.each(pair, (*devcluster.Node).Restart)
			s.awaitCommands("resume")
			s.coppice("resume")
			s.await("the pair to be ready", func() bool { return pair[0].Ready() && pair[1].Ready() })
			s.coppice("repo", "create", "resumed")
			tips = append(tips, s.pushTo(0, author))

			s.Nodes = all
			s.must(lone.Restart())
			s.awaitCommands("recover catalog --keep NODE --accept-loss", "recover shard-1 --keep NODE --accept-loss")
			s.coppice("recover", "--accept-loss", "--keep", all[keep].Name)
			s.awaitStatus("health", healthy)
			s.requireTrunk(author, tips[keep], 0, 1, 2)
			if repos := s.coppice("repo", "list"); !strings.Contains(repos, kept) || strings.Contains(repos, sides[1-keep]) {
				t.Errorf("the repositories are:\n%s", repos)
			}
			s.coppice("fsck", devcluster.Repo)
		})
	}
}

func TestDevStartsAgainThoughANodesFolderHasBeenDeleted(t *testing.T) {
	s := open(t, "--drain=0s")
	author := gittest.New(t)
	tip := s.pushTo(0, author)
	s.must(s.Stop())
	s.must(os.RemoveAll(s.Nodes[0].Dir))
	s.must(s.Resume())
	s.requireTrunk(author, tip, 0, 1, 2)
}

// One node has joined the old release's recovery, and the other first returns after the upgrade.
func TestAClusterThatAnEarlierReleaseRecoveredNeedsNoOperator(t *testing.T) {
	t.Parallel()
	s := &site{t: t}
	oldProgram, oldErr := devcluster.ReleaseBinary("2f65cbc")
	newProgram, err := devcluster.Binary()
	s.must(errors.Join(oldErr, err))
	s.Cluster = devcluster.StartProgram(t, oldProgram, "--drain=0s")
	s.cutPower(s.Nodes[1:]...)
	s.awaitStatus("every group to be stuck", stuck)
	s.coppice("recover", "--accept-loss")
	s.restart(s.Nodes[1])
	author := gittest.New(t)
	tip := s.pushTo(0, author)
	s.each(s.Nodes[:2], (*devcluster.Node).Stop)

	s.switchTo(newProgram)
	s.restart(s.Nodes...)
	s.awaitStatus("health", healthy)
	s.requireTrunk(author, tip, 0, 1, 2)
}

// One member has missed a push and a new repository, a second comes back with a folder from before them, and the third is dead.
func TestNoMembersAreResumedThatLackWhatAGatewayHasSeen(t *testing.T) { refuseToResume(t, false) }

func TestNoMembersAreResumedThatLackWhatAGatewaySawBeforeItsPowerWasCut(t *testing.T) {
	refuseToResume(t, true)
}

func refuseToResume(t *testing.T, cutsGateway bool) {
	s := open(t, "--drain=0s")
	old, behind, dead := s.Nodes[0], s.Nodes[1], s.Nodes[2]
	gateway := s.add("--roles=gateway")
	all, saved := slices.Clone(s.Nodes), filepath.Join(t.TempDir(), "saved")
	s.must(old.Stop())
	s.must(exec.CommandContext(t.Context(), "cp", "-a", "--sparse=always", old.Dir, saved).Run())
	s.restart(old)
	s.awaitStatus("health", healthy)
	s.must(behind.Stop())
	s.Nodes = []*devcluster.Node{gateway}
	author := gittest.New(t)
	tip := s.pushTo(0, author)
	s.coppice("repo", "create", "new")
	if cutsGateway {
		time.Sleep(3 * time.Second) // for it to store what it has seen
		s.cutPower(gateway, old, dead)
		s.must(gateway.Restart())
	} else {
		s.cutPower(old, dead)
	}
	s.must(os.RemoveAll(old.Dir))
	s.must(exec.CommandContext(t.Context(), "mv", saved, old.Dir).Run())

	s.each([]*devcluster.Node{old, behind}, (*devcluster.Node).Restart)
	s.awaitStatus("the pair to read their disks", func(status catalog.Status) bool {
		return stuck(status) && !slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool {
			return len(slices.DeleteFunc(g.Members, func(m catalog.MemberStatus) bool { return !m.HasData })) != 2
		})
	})
	for _, group := range []string{"shard-1", "catalog"} {
		s.requireRefusal("may lack acknowledged changes", "resume", group)
		s.requireRefusal(group+" may lose acknowledged changes", "recover", group)
	}
	s.awaitCommands("recover catalog", "recover shard-1")
	s.Nodes = all
	s.restart(dead)
	s.awaitStatus("health", healthy)
	s.requireTrunk(author, tip, 0, 1, 2)
}

// What the pair acknowledged after a resume would be set aside, with no question, when the recovered node returned.
func TestNoMembersAreResumedThatAGatewayKnowsToHaveBeenLeftBehind(t *testing.T) {
	s := open(t, "--drain=0s")
	recovered, pair := s.Nodes[0], slices.Clone(s.Nodes[1:])
	gateway := s.add("--roles=gateway")
	s.cutPower(pair...)
	s.awaitStatus("every group to be stuck", stuck)
	s.coppice("recover", "--accept-loss")
	s.await("the shard to serve", recovered.Ready)
	gittest.New(t).Run("ls-remote", s.GitURL(0, "reader", devcluster.Repo))
	s.restartWith(gateway) // Once it is ready, it has heard of both recoveries.
	s.cutPower(recovered)

	s.Nodes = pair
	s.each(pair, (*devcluster.Node).Restart)
	s.awaitStatus("the pair to read their disks", func(status catalog.Status) bool {
		return stuck(status) && !slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool {
			return len(slices.DeleteFunc(g.Members, func(m catalog.MemberStatus) bool { return !m.HasData })) != len(pair)
		})
	})
	for _, group := range []string{"shard-1", "catalog"} {
		s.requireRefusal("may lack acknowledged changes", "resume", group)
		s.requireRefusal(group+" may lose acknowledged changes", "recover", group)
	}
	if advice := s.coppice("status"); strings.Contains(advice, "coppice resume") || !strings.Contains(advice, "coppice recover shard-1") {
		t.Errorf("status says:\n%s", advice)
	}
	s.restart(recovered)
	s.awaitStatus("health", healthy)
}

// No leader asks a node that has been replaced for its history, so the groups run on and `coppice recover` does not apply.
func TestStatusSaysWhatToDoWithARivalThatHasBeenReplaced(t *testing.T) {
	s := open(t, "--drain=0s")
	rival, pair := s.Nodes[0], s.Nodes[1:]
	s.cutPower(pair...)
	s.awaitStatus("every group to be stuck", stuck)
	s.coppice("recover", "--accept-loss")
	s.cutPower(rival)

	s.Nodes = append(slices.Clone(pair), rival)
	s.each(pair, (*devcluster.Node).Restart)
	s.awaitCommands("resume")
	s.coppice("recover", "--accept-loss")
	s.add("--zone=z1") // No other zone may take the rival's seats, since it would then have a quorum.
	s.coppice("settings", "set", "replace-after", "5s")
	s.awaitStatus("the rival to be replaced", func(status catalog.Status) bool { return !holdsMember(status, rival) })
	s.coppice("settings", "set", "replace-after", "10m")
	author := gittest.New(t)
	tip := s.pushTo(0, author)

	s.must(rival.Restart())
	s.awaitAdvice("move groups/catalog and groups/shard-1 out of its folder")
	s.must(rival.Kill())
	for _, group := range []string{"catalog", "shard-1"} {
		s.must(os.RemoveAll(filepath.Join(rival.Dir, "groups", group)))
	}
	s.restart(rival)
	s.awaitStatus("health", healthy)
	s.requireTrunk(author, tip, 0, 1, 2, 3)
}
