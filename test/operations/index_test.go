package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func TestAShortIDIsFoundOnceAClusterIsHealthyAfterAPowerCut(t *testing.T) {
	s := open(t)
	author := gittest.New(t)
	s.pushTo(0, author)
	for _, survivor := range s.Nodes[:2] {
		s.cutPower(s.others(survivor)...)
		s.restart(s.others(survivor)...)
		s.awaitStatus("health", healthy)
		s.coppice("check", "show", devcluster.Repo, author.Run("rev-parse", "--short=9", "HEAD"))
	}
}

// A push searches no unlisted branch, so only the table of commits can lead it to the commit.
func TestAPushBuildsOnAnUnlistedCommitAfterEveryTableIsLost(t *testing.T) {
	s := open(t)
	s.coppice("policy", "config", devcluster.Repo, "--unlist", "agents/")
	author := gittest.New(t)
	for i, ref := range []string{"main", "agents/topic", "agents/topic"} {
		author.Write("file", []byte{byte(i)})
		author.Commit()
		author.Run("push", s.GitURL(0, "author", devcluster.Repo), "HEAD:refs/heads/"+ref)
	}
	requireAbsent := func() {
		t.Helper()
		if _, err := s.Coppice("ref", "set", devcluster.Repo, "typo", strings.Repeat("1", 40)); !strings.Contains(fmt.Sprint(err), "nor in the repository") {
			t.Fatalf("a mistyped id got: %v", err)
		}
	}
	requireAbsent()

	s.cutPower(s.Nodes...)
	for _, n := range s.Nodes {
		manifests, _ := filepath.Glob(filepath.Join(n.Dir, "groups", "*", "tables", "MANIFEST-*"))
		if len(manifests) == 0 {
			t.Fatal("the tables are not where they were")
		}
		for _, path := range manifests {
			s.must(os.Remove(path))
		}
	}
	s.restart(s.Nodes...)
	s.coppice("ref", "set", devcluster.Repo, "rescued", author.Run("rev-parse", "HEAD~"))
	requireAbsent()
}

func TestShortIDsAreFoundWithTwoNodesDownWhileEveryGroupHasALeader(t *testing.T) {
	s := open(t, "--nodes=6")
	status := s.awaitStatus("balance", func(status catalog.Status) bool { return healthy(status) && status.Balanced })
	shareAGroup := func(a, b *devcluster.Node) bool {
		return slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool {
			has := func(n *devcluster.Node) bool {
				return slices.ContainsFunc(g.Members, func(m catalog.MemberStatus) bool { return m.Node == n.Name })
			}
			return has(a) && has(b)
		})
	}
	var down []*devcluster.Node // Two of one zone never share a group, and will do if no others are found.
	for i, a := range s.Nodes[1:] {
		for k, b := range s.Nodes[1:] {
			if a != b && !shareAGroup(a, b) && (down == nil || i%3 != k%3) {
				down = []*devcluster.Node{a, b}
			}
		}
	}
	s.cutPower(down...)
	author := gittest.New(t)
	for i := range 12 {
		author.Write("file", []byte{byte(i)})
		tip := author.Commit()
		s.await("a push", func() bool {
			_, err := author.Try(nil, "push", s.GitURL(0, "author", devcluster.Repo), fmt.Sprint("HEAD:refs/heads/b", i))
			return err == nil
		})
		s.await("a short id", func() bool { _, err := s.Coppice("check", "show", devcluster.Repo, tip[:9]); return err == nil })
	}
}
