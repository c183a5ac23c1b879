package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// Of four nodes, one is no member of the shard, and so sends pushes and fetches to the branches' owners.
func TestARollingUpgradeAndItsRollbackFailNoPush(t *testing.T) {
	s := open(t, "--nodes=4")
	newer, err := devcluster.NewerBinary()
	s.must(err)
	author, reader, laggard := gittest.New(t), gittest.New(t), gittest.New(t)
	url := func(node int, user string) string { return s.GitURL(node%len(s.Nodes), user, devcluster.Repo) }
	commits := 0
	commit := func() string {
		commits++
		author.Write(fmt.Sprint("file-", commits), []byte("text"))
		return author.Commit()
	}
	commit()
	author.Run("push", url(0, "author"), "HEAD:refs/heads/main")

	// Through each node, stock Git pushes a branch and lands it, and fetches both through the next node.
	useGit := func() {
		for i := range s.Nodes {
			tip := commit()
			author.Run("push", url(i, "author"), "HEAD:refs/heads/topic")
			reader.Run("fetch", url(i+1, "reader"), "topic:topic")
			if i%2 == 1 { // The bundle of the last push is not enough for it.
				laggard.Run("fetch", url(i+1, "laggard"), "topic:topic")
			}
			author.Run("push", url(i, "author"), "HEAD:refs/for/main")
			reader.Run("fetch", url(i+1, "reader"), "main:landed")
			if got := reader.Run("rev-parse", "topic", "landed"); got != tip+"\n"+tip {
				t.Fatalf("pushed and landed %s, and fetched:\n%s", tip, got)
			}
		}
	}

	stop := s.startWriters()
	older, last := s.Nodes[0].Command[0], s.Nodes[3]
	roll := func(binary string, nodes ...*devcluster.Node) {
		for _, n := range nodes {
			n.Command[0] = binary
			s.drainAndRestart(n)
			useGit()
		}
	}
	format := s.awaitStatus("an answer", anyStatus).Format
	s.coppice("upgrade", "finish") // There is nothing to do yet.
	roll(newer, s.others(last)...)
	s.awaitAdvice("Restart n4 with")
	s.requireRefusal("Restart n4 with", "upgrade", "finish")
	roll(newer, last)
	s.awaitAdvice("Every node reads format")
	roll(older, s.Nodes...)
	if strings.Contains(s.Logs(), "newer: migrated") || s.awaitStatus("an answer", anyStatus).Format != format {
		t.Fatal("something was migrated, though the upgrade was never finished")
	}
	stop()
	s.requireNoFailure()
	reader.Run("fsck")
	laggard.Run("fsck")
	s.awaitStatus("health", healthy)
	s.coppice("fsck", devcluster.Repo)

	logs := s.Logs()
	for _, event := range []string{
		"greeting accepted", "greeting refused",
		"failed refs.swap", "failed push.apply", "failed fetch.answer", "failed land.submit",
	} {
		if !strings.Contains(logs, "newer: "+event) {
			t.Errorf("no newer node logged %q", event)
		}
	}
	// A node that cannot read a message can often do without it, so only its log would show that.
	for row := range strings.Lines(logs) {
		if strings.Contains(row, "newer: wrong") || strings.Contains(row, "malformed") {
			t.Fatal(row)
		}
	}
}

func TestAnUpgradeFinishesUnderLoadAndTheOlderReleaseIsThenRefused(t *testing.T) {
	s := open(t)
	newer, err := devcluster.NewerBinary()
	s.must(err)
	n := s.Nodes[2]
	older := n.Command[0]
	s.must(n.Stop())
	rollBack := s.backUp(n)
	oldIdentity, err := os.ReadFile(filepath.Join(n.Dir, "identity"))
	s.must(err)
	s.restart(n)

	stop := s.startWriters()
	format := s.awaitStatus("health", healthy).Format
	for _, n := range s.Nodes {
		n.Command[0] = newer
		s.drainAndRestart(n)
	}
	s.coppice("upgrade", "finish")
	s.awaitProgress()
	if status := s.awaitStatus("health", healthy); status.Format != format+1 || len(status.Advice) > 0 {
		t.Errorf("the format is %d, and the advice %q", status.Format, status.Advice)
	}

	// It makes no difference whether the folder is the node's own, one from before the upgrade, or empty.
	s.sendTo(s.others(n)...)
	s.awaitProgress()
	s.must(n.Stop())
	s.requireNoFailure()
	n.Command[0] = older
	s.requireUntouchedRefusal(n, fmt.Sprint("is in format ", format+1))
	empty := func() { s.must(os.RemoveAll(n.Dir)) }
	knowsOnlyItsCluster := func() { s.must(os.WriteFile(filepath.Join(n.Dir, "identity"), oldIdentity, 0o600)) } // as another old node may tell it
	for _, folder := range []func(){empty, knowsOnlyItsCluster, rollBack} {
		folder()
		if out, err := s.runToExit(n); err == nil || !strings.Contains(out, "run the release that the cluster runs") {
			t.Fatalf("the older release ended with %v:\n%s", err, out)
		}
	}

	// The folder from before learns of the upgrade at its first start, and is migrated at the next.
	n.Command[0] = newer
	s.restart(n)
	s.await("the folder to record the format", func() bool {
		identity, _ := os.ReadFile(filepath.Join(n.Dir, "identity"))
		return strings.Contains(string(identity), fmt.Sprint(`"Format":`, format+1))
	})
	s.drainAndRestart(n)
	stop()
	s.coppice("fsck", devcluster.Repo)
	for _, part := range []string{"cluster", "folder"} {
		if !strings.Contains(s.Logs(), "newer: migrated the "+part) {
			t.Errorf("the %s was not migrated", part)
		}
	}
}
