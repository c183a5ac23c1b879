package operations

import (
	"fmt"
	"os"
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

// forked is a cluster that was resumed on an old disk. Each side has a branch and a repository that are named for it.
type forked struct {
	*site
	pair   []*devcluster.Node
	absent *devcluster.Node
	author *gittest.Repo
	tips   map[string]string
}

func (f forked) write(side string, catalogChanges int) {
	f.tips["refs/heads/"+side] = f.pushNewCommit(f.author, 0, "refs/heads/"+side)
	f.coppice("repo", "create", side)
	f.author.Run("push", f.GitURL(0, "author", side), "HEAD:refs/heads/only-"+side)
	f.coppice("token", "create", "--name", side+"-token", "--repo", side, "--read")
	for i := range catalogChanges {
		f.coppice("settings", "set", "replace-after", fmt.Sprint(20+i, "m"))
	}
}

// fork has n2 miss what n1 and n3 acknowledge, puts n1 back, and resumes n1 and n2. Of the two catalogs, the one that is named
// reaches the higher revision.
func fork(t *testing.T, busier string) forked {
	s := open(t, "--drain=0s", "--grace=1s")
	f := forked{site: s, pair: s.Nodes[:2], absent: s.Nodes[2], author: gittest.New(t), tips: map[string]string{}}
	changes := map[string]int{busier: 15}
	base := s.pushTo(0, f.author)
	s.must(s.Nodes[0].Stop())
	rollBack := s.backUp(s.Nodes[0])
	s.restart(s.Nodes[0])
	s.awaitStatus("health", healthy)
	s.cutPower(s.Nodes[1])
	f.write("missing", changes["missing"])
	time.Sleep(2 * time.Second) // for n3 to store that those are committed
	s.cutPower(s.Nodes[0], f.absent)
	rollBack()

	s.each(f.pair, (*devcluster.Node).Restart)
	f.resume()
	f.author.Run("reset", "--hard", base)
	f.write("resumed", changes["resumed"])
	return f
}

func (f forked) resume() {
	f.awaitCommands("resume")
	f.awaitStatus("the time of each group's last write", func(status catalog.Status) bool {
		return !slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool { return g.LastWrite.IsZero() })
	})
	f.coppice("resume")
	f.await("the pair to be ready", func() bool { return f.pair[0].Ready() && f.pair[1].Ready() })
}

func (f forked) meet() {
	f.must(f.absent.Restart())
	f.awaitCommands("recover catalog --keep NODE --accept-loss", "recover shard-1 --keep NODE --accept-loss")
	f.awaitStatus("the sides to be named", func(status catalog.Status) bool {
		return !slices.ContainsFunc(status.Groups, func(g catalog.GroupStatus) bool { return fmt.Sprint(g.Rivals) != "[[n1 n2] [n3]]" })
	})
}

func (f forked) requireOnly(side, other string) {
	f.t.Helper()
	f.awaitStatus("health", healthy)
	listed := f.author.Run("ls-remote", f.GitURL(0, "author", devcluster.Repo))
	if !strings.Contains(listed, f.tips["refs/heads/"+side]) || strings.Contains(listed, other) {
		f.t.Errorf("the refs are:\n%s", listed)
	}
	if repos := f.coppice("repo", "list"); !strings.Contains(repos, side) || strings.Contains(repos, other) {
		f.t.Errorf("the repositories are:\n%s", repos)
	}
	f.coppice("fsck", devcluster.Repo)
}

// These are the steps of "Two histories" in the operators' guide.
func TestThePushesThatAResumeLostComeBackWithTheirNode(t *testing.T) {
	f := fork(t, "resumed")
	const model = "a file in Git LFS"
	f.author.Run("lfs", "install", "--local")
	f.author.Run("lfs", "track", "*.bin")
	f.author.Write("model.bin", []byte(model))
	f.tips["refs/heads/resumed"] = f.pushNewCommit(f.author, 0, "refs/heads/resumed")
	f.meet()
	f.requireRefusal("may lack acknowledged changes", "resume")

	f.must(f.absent.Stop())
	f.resume()
	saved := t.TempDir()
	f.coppice("backup", devcluster.Repo, saved)
	f.meet()
	f.coppice("recover", "--keep", f.absent.Name, "--accept-loss")
	f.requireOnly("missing", "resumed")

	f.coppice("restore", "other-side", saved)
	reader := gittest.New(t)
	reader.Run("remote", "add", "copy", f.GitURL(0, "reader", "other-side"))
	reader.Run("remote", "add", "origin", f.GitURL(0, "reader", devcluster.Repo))
	guide, err := os.ReadFile("../../docs/operators.md")
	f.must(err)
	for _, command := range regexp.MustCompile(`git [\w :-]*BRANCH`).FindAllString(string(guide), -1) {
		reader.Run(strings.Fields(strings.ReplaceAll(command, "BRANCH", "resumed"))[1:]...)
	}
	f.requireListed(reader, 1, f.tips)
	user := gittest.New(t)
	user.Run("lfs", "install", "--local")
	user.Run("remote", "add", "-f", "origin", f.GitURL(2, "reader", devcluster.Repo))
	user.Run("checkout", "resumed")
	if got, err := os.ReadFile(filepath.Join(user.Dir, "model.bin")); string(got) != model {
		t.Errorf("the file has %q: %v", got, err)
	}
}

// Every node is restored, and then n3 gets its later disk back. That makes no jump, as to take back a machine's memory makes none.
func TestStatusNamesTheRefsOfADiskThatWasRolledBackOver(t *testing.T) {
	s := open(t, "--drain=0s")
	author, holder := gittest.New(t), s.Nodes[2]
	s.pushTo(0, author)
	s.each(s.Nodes, (*devcluster.Node).Stop)
	restores := []func(){s.backUp(s.Nodes[0]), s.backUp(s.Nodes[1]), s.backUp(holder)}
	for range 3 { // These take its terms past any that the restored cluster reaches.
		s.restart(s.Nodes...)
		s.each(s.Nodes, (*devcluster.Node).Stop)
	}
	s.restart(s.Nodes...)
	s.pushNewCommit(author, 2, "refs/heads/undone")
	s.must(holder.Stop())
	s.restart(holder) // It has caught up, and so knows the push to be committed.
	s.each(s.Nodes, (*devcluster.Node).Stop)
	undo := s.backUp(holder)
	for _, restore := range restores {
		restore()
	}
	s.restart(s.Nodes...)
	s.must(holder.Stop())
	undo()
	s.restart(holder)
	s.awaitAdvice("refs/heads/undone in " + devcluster.Repo)
}

func TestThePushesThatAResumeLostCanBeGivenUp(t *testing.T) {
	f := fork(t, "missing")
	f.meet()
	said := f.coppice("recover", "--keep", f.pair[0].Name, "--accept-loss")
	if !strings.Contains(said, "resumed-token") || strings.Contains(said, "missing-token") {
		t.Errorf("recover does not list the tokens that are now valid:\n%s", said)
	}
	f.requireOnly("resumed", "missing")
}

func TestARepositoryOfOneSideOfAForkGetsNoRefsOfTheOthers(t *testing.T) {
	f := fork(t, "")
	f.meet()
	f.coppice("recover", "catalog", "--keep", f.pair[0].Name, "--accept-loss")
	f.coppice("recover", "shard-1", "--keep", f.absent.Name, "--accept-loss")
	f.awaitStatus("health", healthy)
	if listed := f.author.Run("ls-remote", f.GitURL(0, "author", "resumed")); strings.Contains(listed, "only-missing") {
		t.Errorf("the refs are:\n%s", listed)
	}
}
