package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// loseAllBut ends the nodes that have a group's last writes, and brings back a survivor that was down for those.
func (s *site) loseAllBut(survivor *devcluster.Node, lost ...*devcluster.Node) {
	s.t.Helper()
	s.cutPower(lost...)
	s.must(survivor.Restart())
	s.awaitStatus("the first shard to be stuck, and the survivor to answer", func(status catalog.Status) bool {
		return len(status.Groups) > 1 && status.Groups[1].Health == catalog.Stuck &&
			slices.ContainsFunc(status.Groups[1].Members, func(m catalog.MemberStatus) bool { return m.HasData })
	})
}

// replaceDisks starts nodes again with empty folders.
func (s *site) replaceDisks(nodes ...*devcluster.Node) {
	s.t.Helper()
	s.each(nodes, func(n *devcluster.Node) error { return os.RemoveAll(n.Dir) })
	s.restart(nodes...)
}

func commitFile(r *gittest.Repo, file string) string {
	r.Write(file, []byte("the text of "+file))
	return r.Commit()
}

// A recovery undoes some landings, which a gateway that runs throughout has seen, served and remembered.
func TestWhatARecoveryLostFromTrunkCanBePushedAndLandedAgain(t *testing.T) {
	s := open(t, "--drain=0s")
	stores := s.Nodes[:3]
	s.add("--roles=gateway")
	for _, n := range stores {
		s.restartWith(n, "--roles=refs,packs,worker")
	}
	s.awaitStatus("health", healthy)
	url := func(user string) string { return s.GitURL(3, user, devcluster.Repo) }
	reader := gittest.New(t)
	kept := commitFile(reader, "README")
	reader.Run("push", url("reader"), "HEAD:refs/heads/main")
	changes := map[string]*gittest.Repo{}
	for _, file := range []string{"a", "b", "c", "d", "e", "f"} {
		changes[file] = gittest.New(t)
		changes[file].Run("pull", url(file), "main")
		commitFile(changes[file], file)
	}
	land := func(files ...string) {
		for _, file := range files {
			changes[file].Run("push", url(file), "HEAD:refs/for/main")
		}
	}
	s.restartWith(stores[0]) // Once it is ready, it has trunk's first commit.

	s.must(stores[0].Kill())
	land("a", "b", "c")
	reader.Run("pull", url("reader"), "main")
	s.loseAllBut(stores[0], stores[1:]...)
	s.coppice("recover", "--accept-loss")
	s.restart(stores[1:]...)
	s.awaitStatus("health", healthy)
	if listed := reader.Run("ls-remote", url("reader"), "refs/heads/main"); !strings.HasPrefix(listed, kept) {
		t.Fatalf("trunk should be back at %s, and is listed as %q", kept, listed)
	}

	commitFile(changes["a"], "feature")
	changes["a"].Run("push", url("a"), "HEAD:refs/heads/feature")
	reader.Run("push", url("reader"), "HEAD:refs/heads/fetched")
	s.coppice("fsck", devcluster.Repo)

	land("d", "e", "f", "b")
	clone := gittest.New(t)
	clone.Run("fetch", url("clone"), "main", "feature", "fetched")
	if files := strings.Fields(clone.Run("ls-tree", "--name-only", "FETCH_HEAD")); !slices.Equal(files, []string{"README", "b", "d", "e", "f"}) {
		t.Errorf("trunk has %q", files)
	}
	s.coppice("fsck", devcluster.Repo)
}

// The shard that is recovered loses the end of trunk and some markers, which branches on the other shard rest on.
func TestNoPushRestsOnWhatAnotherShardHasLost(t *testing.T) {
	s := open(t, "--nodes=6", "--drain=0s")
	groups := s.awaitStatus("health", healthy).Groups
	members := slices.DeleteFunc(s.others(), func(n *devcluster.Node) bool { return !holdsMember(catalog.Status{Groups: groups[1:2]}, n) })
	s.Nodes = slices.Concat(members, s.others(members...))
	url := func(user string) string { return s.GitURL(3, user, devcluster.Repo) }
	author, other := gittest.New(t), gittest.New(t)
	kept := commitFile(author, "kept")
	author.Run("push", url("author"), "HEAD:refs/heads/main")
	other.Run("pull", url("other"), "main")
	s.restartWith(members[0]) // Once it is ready, it has that push.

	s.must(members[0].Kill())
	commitFile(author, "lost")
	author.Run("push", url("author"), "HEAD:refs/heads/main")
	commitFile(author, "topic")
	for i := range 8 {
		author.Run("push", url("author"), fmt.Sprint("HEAD:refs/heads/topic-", i))
	}
	for i := range 24 {
		other.Run("push", url("other"), fmt.Sprintf("HEAD:refs/heads/team-%d/sound", i))
	}
	s.loseAllBut(members[0], members[1:]...)
	s.coppice("recover", "--accept-loss")
	s.replaceDisks(members[1:]...)

	var listed []string
	s.await("a listing", func() bool {
		out, err := other.Try(nil, "ls-remote", url("other"))
		listed = strings.Fields(string(out))
		return err == nil
	})
	if i := slices.Index(listed, "refs/heads/main"); i < 1 || listed[i-1] != kept {
		t.Fatalf("trunk should be back at %s, in %q", kept, listed)
	}
	commitFile(other, "rival") // It would take the lost commit's position.
	other.Run("push", url("other"), "HEAD:refs/heads/main")
	commitFile(author, "later")
	for _, ref := range listed {
		if directory, ok := strings.CutSuffix(ref, "/sound"); ok {
			if _, err := other.Try(nil, "push", url("other"), "HEAD:"+directory); err == nil {
				t.Errorf("%s was made beside %s", directory, ref)
			}
			other.Run("push", url("other"), "HEAD:"+ref)
		} else if strings.HasPrefix(ref, "refs/heads/topic-") {
			if _, err := author.Try(nil, "push", url("author"), "HEAD:"+ref); err != nil {
				if !strings.Contains(err.Error(), "coppice fsck") {
					t.Errorf("the refusal does not say what to do: %v", err)
				}
				other.Run("push", url("other"), ":"+ref)
			} else if _, err := gittest.New(t).Try(nil, "fetch", url("reader"), ref); err != nil {
				t.Errorf("a push to %s was acknowledged after the recovery, and cannot be fetched: %v", ref, err)
			}
		}
	}
	author.Run("push", url("author"), "HEAD:refs/heads/topic-0")
	s.coppice("fsck", devcluster.Repo)
}

// The shard that is recovered loses the deletions of some branches, whose names are directories on the other shard by then.
// Half of those pairs are protected, and wait for the operator. No listing ever has both of a pair.
func TestARepositoryCanBeClonedThoughARecoveryBringsBackRefsThatClash(t *testing.T) {
	s := open(t, "--nodes=6", "--drain=0s")
	groups := s.awaitStatus("health", healthy).Groups
	members := slices.DeleteFunc(s.others(), func(n *devcluster.Node) bool { return !holdsMember(catalog.Status{Groups: groups[1:2]}, n) })
	s.Nodes = slices.Concat(members, s.others(members...))
	url, author := s.GitURL(3, "author", devcluster.Repo), gittest.New(t)
	pushEach := func(refspec string) {
		args := []string{"push", url}
		for i := range 32 {
			args = append(args, fmt.Sprintf(refspec, i))
		}
		author.Run(args...)
	}
	commitFile(author, "README")
	author.Run("push", url, "HEAD:refs/heads/main")
	pushEach("HEAD:refs/heads/team-%d")
	pushEach("HEAD:refs/heads/kept-%d")
	s.restartWith(members[0]) // Once it is ready, it has those pushes.

	s.must(members[0].Kill())
	pushEach(":refs/heads/team-%d")
	pushEach("HEAD:refs/heads/team-%d/topic")
	pushEach(":refs/heads/kept-%d")
	pushEach("HEAD:refs/heads/kept-%d/topic")
	running := devcluster.Cluster{Token: s.Token, Nodes: s.Nodes[3:]}
	_, err := running.Coppice("policy", "set", devcluster.Repo, "kept-*", "--no-delete")
	s.must(err)
	s.loseAllBut(members[0], members[1:]...)
	s.coppice("recover", "--accept-loss")
	s.replaceDisks(members[1:]...)

	deletion := regexp.MustCompile("`coppice (ref delete [^`]*)`")
	s.awaitStatus("a pair that only the operator can part", func(status catalog.Status) bool {
		if listed, err := author.Try(nil, "ls-remote", url); err == nil {
			t.Fatalf("refs that clash were listed:\n%s", listed)
		}
		return slices.ContainsFunc(status.Advice, deletion.MatchString)
	})
	for _, version := range []string{"0", "2"} {
		if _, err := author.Try(nil, "-c", "protocol.version="+version, "ls-remote", url); err == nil || !strings.Contains(err.Error(), "a recovery has left both") {
			t.Errorf("in version %s, a listing gave: %v", version, err)
		}
	}
	author.Run("fetch", url, "main")
	s.coppice("policy", "set", devcluster.Repo, "kept-*", "--allow-delete")
	s.awaitStatus("health", func(status catalog.Status) bool {
		for _, match := range deletion.FindAllStringSubmatch(strings.Join(status.Advice, " "), -1) {
			_, _ = s.Coppice(strings.Fields(match[1])...) // The advice outlasts the deletion by a moment.
		}
		return healthy(status)
	})
	reader := gittest.New(t)
	reader.Run("fetch", url, "refs/*:refs/copy/*")
	if aside := reader.Run("for-each-ref", "refs/copy/recovered"); aside == "" || strings.Contains(aside, "topic") {
		t.Errorf("these refs were set aside: %q", aside)
	}
}

// The survivor of the first groups was down while a second shard took half the slots. That shard has lost no member.
func TestARecoveryKeepsAShardThatItsSurvivorNeverHeardOf(t *testing.T) {
	s := open(t, "--drain=0s")
	survivor, lost := s.Nodes[0], s.Nodes[1:3:3]
	s.awaitStatus("health", healthy)
	s.must(survivor.Kill())
	for range 4 {
		s.add()
	}
	s.Nodes = slices.Concat(s.Nodes[3:], s.Nodes[:3]) // Commands go to a new node.
	s.awaitStatus("a second shard", func(status catalog.Status) bool {
		return len(status.Groups) == 3 && status.Groups[2].Health == catalog.Healthy && status.Groups[2].Slots == 512
	})
	author := gittest.New(t)
	tip := commitFile(author, "file")
	var branches []string
	for i := range 8 {
		branches = append(branches, fmt.Sprint("refs/heads/topic-", i))
		author.Run("push", s.GitURL(0, "author", devcluster.Repo), "HEAD:"+branches[i])
	}
	s.loseAllBut(survivor, lost...)
	unharmed := slices.DeleteFunc(branches, func(ref string) bool {
		_, err := s.Coppice("explain", devcluster.Repo, ref)
		return err != nil
	})
	if len(unharmed) == 0 {
		t.Fatal("no branch is on the second shard")
	}

	// While the catalog group is stuck, the survivor's own copy says that its shard has every slot.
	s.coppice("recover", "shard-1", "--accept-loss")
	for range 2 {
		listed, err := author.Try(nil, "ls-remote", s.GitURL(4, "author", devcluster.Repo), unharmed[0])
		if err == nil && !strings.Contains(string(listed), unharmed[0]) {
			t.Errorf("the survivor says that %s does not exist", unharmed[0])
		}
	}
	s.coppice("recover", "--accept-loss")
	s.replaceDisks(lost...)
	s.awaitStatus("health, with every node", func(status catalog.Status) bool { return healthy(status) && len(status.Nodes) == 7 })
	listed := author.Run("ls-remote", s.GitURL(4, "author", devcluster.Repo))
	for _, ref := range unharmed {
		if !strings.Contains(listed, tip+"\t"+ref) {
			t.Errorf("%s is gone, though every member of its shard was up", ref)
		}
	}
}

// The token is revoked while n1 is down, and after a power cut n1 is the first to start.
func TestATokenAloneCannotRecoverTheCatalogThatHasIt(t *testing.T) {
	s := open(t, "--drain=0s")
	all, first, others := s.Nodes, s.Nodes[0], s.Nodes[1:]
	thief := devcluster.Cluster{Token: s.coppice("token", "create", "--admin", "--name", "stolen"), Nodes: all}
	s.await("n1 to have the token", func() bool { _, err := thief.Coppice("status"); return err == nil })
	s.must(first.Stop())
	s.Nodes = others
	s.await("the revocation", func() bool {
		_, err := s.Coppice("token", "revoke", "stolen")
		return err == nil || strings.Contains(err.Error(), "no token has that id")
	})
	author := gittest.New(t)
	tip := author.Commit()
	author.Run("push", s.GitURL(0, "author", devcluster.Repo), "HEAD:refs/heads/later")
	s.Nodes = all
	s.loseAllBut(first, others...)

	guess := filepath.Join(t.TempDir(), "secret")
	s.must(os.WriteFile(guess, []byte(strings.Repeat("guess", 10)), 0o600))
	for _, args := range [][]string{{"catalog"}, {"shard-1"}, {"--secret-file", guess}} {
		_, err := thief.Coppice(append([]string{"recover", "--accept-loss"}, args...)...)
		if err == nil || !strings.Contains(err.Error(), "cluster's secret") {
			t.Errorf("recover %s gave: %v", args, err)
		}
	}
	s.restart(others...)
	s.awaitStatus("health", healthy)
	if listed := author.Run("ls-remote", s.GitURL(1, "author", devcluster.Repo), "later"); !strings.HasPrefix(listed, tip) {
		t.Error("an acknowledged push is gone, though every disk is intact")
	}
	if _, err := thief.Coppice("token", "create", "--admin", "--name", "back-door"); err == nil {
		t.Error("the revoked token has made an administrator's token")
	}
}
