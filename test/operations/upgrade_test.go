package operations

import (
	"fmt"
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
	for _, binary := range []string{newer, s.Nodes[0].Command[0]} {
		for _, n := range s.Nodes {
			n.Command[0] = binary
			s.drainAndRestart(n)
			useGit()
		}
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
		"failed refs.swap", "failed push.build", "failed fetch.list", "failed fetch.answer", "failed land.submit",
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
