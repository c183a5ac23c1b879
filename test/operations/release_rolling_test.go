package operations

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// The cache and the command line stay those of 0.5 throughout, since they are upgraded apart from the nodes.
func TestTheRealRelease5IsUpgradedANodeAtATimeAndBack(t *testing.T) {
	t.Parallel()
	s := &site{t: t}
	old, err := devcluster.ReleaseBinary(devcluster.Release5)
	s.must(err)
	program, err := devcluster.Binary()
	s.must(err)
	s.Cluster = devcluster.StartProgram(t, old, "--drain=0s")
	s.coppice("policy", "config", demo, "--unlist", "agents/")

	address := s.SpareAddress(0)
	cache := exec.CommandContext(t.Context(), old, "cache", "--upstream", s.Nodes[0].URL, "--dir", t.TempDir(), "--http", address)
	s.must(cache.Start())
	t.Cleanup(func() { _ = cache.Wait() }) // The context has killed it.
	s.await("the cache", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	cached := strings.Replace(s.GitURL(0, "author", demo), strings.TrimPrefix(s.Nodes[0].URL, "http://"), address, 1)

	author, place, branches := gittest.New(t), t.TempDir(), 0
	tip := change(author, "README")
	author.Run("push", s.GitURL(0, "author", demo), "HEAD:refs/heads/main")
	useGit := func() {
		for i := range s.Nodes {
			tip, branches = change(author, fmt.Sprint("file-", branches)), branches+1
			author.Run("push", s.GitURL(i, "author", demo), fmt.Sprint("HEAD:refs/heads/agents/", branches))
			author.Run("push", s.GitURL(i, "author", demo), "HEAD:refs/for/main")
		}
		for _, url := range []string{cached, s.GitURL(1, "author", demo), s.GitURL(2, "author", demo)} {
			reader := gittest.New(t)
			reader.Run("fetch", url, "refs/heads/*:refs/got/*")
			s.requireSame("trunk", reader.Run("rev-parse", "refs/got/main"), tip)
			s.requireSame("the own branches", fmt.Sprint(strings.Count(reader.Run("for-each-ref"), "/agents/")), fmt.Sprint(branches))
		}
	}
	roll := func(to string) {
		for _, n := range s.Nodes {
			n.Command[0] = to
			s.restartWith(n)
			s.awaitStatus("health", healthy)
			useGit()
		}
	}
	useGit()
	s.coppice("backup", demo, place)
	saved := tip
	roll(program)

	s.Program = program
	s.coppice("restore", "copy", place)
	s.requireSame("the restored trunk", author.Run("ls-remote", s.GitURL(0, "author", "copy"), "refs/heads/main"), saved+"\trefs/heads/main")
	s.coppice("fsck", "copy")
	s.Program = old
	roll(old)
	s.coppice("fsck", demo)
}
