package operations

import (
	"os"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func stuck(status catalog.Status) bool {
	for _, group := range status.Groups {
		if group.Health != catalog.Stuck {
			return false
		}
	}
	return true
}

func TestWithOneNodeDeadASecondRestarts(t *testing.T) {
	s := open(t)
	s.sendTo(s.Nodes[:2]...)
	stop := s.startWriters()
	s.must(s.Nodes[2].Kill())
	requireForecast := func(words string) {
		s.await("recover to say: "+words, func() bool {
			_, err := s.Coppice("recover")
			return err != nil && strings.Contains(err.Error(), words)
		})
	}

	// By default that takes an operator, who is told what is at stake.
	s.must(s.Nodes[1].Kill())
	requireForecast("shard-1 may lose acknowledged changes: any that only n2 and n3 had")
	s.must(s.Nodes[1].Restart())
	requireForecast("shard-1 will lose nothing: n1 and n2 are a majority")
	s.awaitStatus("every group to be stuck", stuck)
	s.coppice("recover", "--accept-loss")
	s.awaitProgress()
	s.restart(s.Nodes[2])
	s.awaitStatus("health", healthy)

	s.coppice("settings", "set", "trust-disks", "true")
	s.must(s.Nodes[2].Kill())
	s.must(s.Nodes[1].Kill())
	s.must(s.Nodes[1].Restart())
	stop()
}

// pushTo makes a commit, and pushes it to trunk through a node.
func (s *site) pushTo(node int, author *gittest.Repo) (tip string) {
	s.t.Helper()
	tip = author.Commit()
	author.Run("push", s.GitURL(node, "author", devcluster.Repo), "HEAD:refs/heads/main")
	return tip
}

// neverGoesBack requires a node, for as long as it would take to resume, to list trunk at tip or not to answer.
func (s *site) neverGoesBack(node int, reader *gittest.Repo, tip string) {
	s.t.Helper()
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		listed, err := reader.Try(nil, "ls-remote", s.GitURL(node, "reader", devcluster.Repo), "refs/heads/main")
		if err == nil && !strings.HasPrefix(string(listed), tip) {
			s.t.Fatalf("main was acknowledged at %s, and has gone back to %q", tip, listed)
		}
	}
}

func (s *site) requireTrunk(reader *gittest.Repo, tip string, nodes ...int) {
	s.t.Helper()
	for _, i := range nodes {
		if listed := reader.Run("ls-remote", s.GitURL(i, "reader", devcluster.Repo), "refs/heads/main"); !strings.HasPrefix(listed, tip) {
			s.t.Errorf("main was acknowledged at %s, and %s lists %q", tip, s.Nodes[i].Name, listed)
		}
	}
}

func TestARestoredFolderDoesNotBringBackTrustInDisks(t *testing.T) {
	s := open(t, "--drain=0s")
	restored, lagging, sound := s.Nodes[0], s.Nodes[1], s.Nodes[2]
	author := gittest.New(t)
	s.coppice("settings", "set", "trust-disks", "true")
	s.must(restored.Stop())
	restore := s.backUp(restored)
	s.restart(restored)

	// A node that has not heard of the change would start on trust with the restored one.
	s.must(lagging.Kill())
	s.requireRefusal("the change is saved, but n2", "settings", "set", "trust-disks", "false")
	s.restart(lagging)
	s.await("every node to have the change", func() bool {
		_, err := s.Coppice("settings", "set", "trust-disks", "false")
		return err == nil
	})

	s.must(lagging.Kill())
	tip := s.pushTo(0, author)
	s.cutPower(restored, sound)
	restore()
	s.each(s.others(sound), (*devcluster.Node).Restart)
	s.neverGoesBack(0, author, tip)
	status := s.awaitStatus("every group to be stuck", stuck)
	for _, group := range status.Groups {
		for _, member := range group.Members {
			if member.Node == restored.Name && member.State != "waiting" {
				t.Errorf("in %s the restored disk is %s", group.Name, member.State)
			}
		}
	}
	s.restart(sound)
	s.awaitStatus("health", healthy)
	s.requireTrunk(author, tip, 0, 1, 2)
}

// The removed node never hears that the setting is off. With the restored folder it is a majority of the old membership.
func TestARemovedMemberAndARestoredFolderHearOfTheMemberThatWaits(t *testing.T) {
	s := open(t, "--drain=0s")
	restored, sound, removed := s.Nodes[0], s.Nodes[1], s.Nodes[2]
	author := gittest.New(t)
	s.pushTo(0, author)
	s.coppice("settings", "set", "trust-disks", "true")
	s.must(restored.Stop())
	restore := s.backUp(restored)
	s.restart(restored)
	successor := s.add("--zone=z3")
	s.must(removed.Kill())
	s.coppice("node", "remove", removed.Name)
	s.awaitStatus("its replacement", func(status catalog.Status) bool { return healthy(status) && !holdsMember(status, removed) })
	s.await("every node to distrust disks", func() bool {
		_, err := s.Coppice("settings", "set", "trust-disks", "false")
		return err == nil
	})
	tip := s.pushTo(0, author)

	s.cutPower(restored, sound, successor)
	restore()
	s.each([]*devcluster.Node{successor, restored}, (*devcluster.Node).Restart)
	s.awaitReadyz(successor, "catalog group")
	s.awaitStatus("every group to be stuck", stuck)
	s.must(removed.Restart())
	s.neverGoesBack(0, author, tip)
	s.must(removed.Kill())
	s.restart(sound)
	s.awaitStatus("health", healthy)
	s.requireTrunk(author, tip, 0, 1, 3)
}

// The copy is a majority of the voters that it knows, and says that disks are trusted.
func TestAFolderFromJustAfterARecoveryDoesNotResumeAlone(t *testing.T) {
	s := open(t, "--drain=0s")
	survivor, others := s.Nodes[0], s.Nodes[1:]
	author := gittest.New(t)
	s.coppice("settings", "set", "trust-disks", "true")
	s.cutPower(others...)
	s.awaitStatus("every group to be stuck", stuck)
	s.coppice("recover", "--accept-loss")
	s.must(survivor.Stop())
	restore := s.backUp(survivor)

	// It resumes without an operator, once the nodes that were to join it say that they have not.
	s.each(others, func(n *devcluster.Node) error { return os.RemoveAll(n.Dir) })
	s.restart(s.Nodes...)
	s.awaitStatus("health", healthy)
	s.await("every node to distrust disks", func() bool {
		_, err := s.Coppice("settings", "set", "trust-disks", "false")
		return err == nil
	})
	tip := s.pushTo(0, author)

	s.cutPower(s.Nodes...)
	restore()
	s.must(survivor.Restart())
	s.neverGoesBack(0, author, tip)
	s.restart(others...)
	s.awaitStatus("health", healthy)
	s.requireTrunk(author, tip, 0, 1, 2)
}
