package operations

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// These tests keep the default grace period. A short one would soon take away the lines that a mend or a recovery leaves behind.

// losePacks does something, and then takes from every node the packs which that has stored.
func (s *site) losePacks(store func()) {
	saved := s.t.TempDir()
	s.cutPower(s.Nodes...)
	s.each(s.Nodes, func(n *devcluster.Node) error {
		return os.CopyFS(filepath.Join(saved, n.Name), os.DirFS(filepath.Join(n.Dir, "packs")))
	})
	s.restart(s.Nodes...)
	store()
	s.cutPower(s.Nodes...)
	for _, n := range s.Nodes {
		s.must(os.RemoveAll(filepath.Join(n.Dir, "cache")))
		s.must(os.RemoveAll(filepath.Join(n.Dir, "packs")))
		s.must(os.Rename(filepath.Join(saved, n.Name), filepath.Join(n.Dir, "packs")))
		s.must(n.Restart())
	}
	s.await("a check to find the loss", func() bool { // The nodes would look for their packs for long before they were ready.
		_, err := s.Coppice("fsck", devcluster.Repo)
		return err != nil && strings.Contains(err.Error(), "coppice mend")
	})
}

// expectRead asks the GitHub API for something, until the answer is not "try again".
func (s *site) expectRead(path string, status int, text string) {
	s.t.Helper()
	var body []byte
	var got int
	s.await("an answer to "+path, func() bool {
		request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.Nodes[0].URL+"/api/v3/repos/coppice/demo/"+path, nil)
		s.must(err)
		request.Header.Set("Authorization", "Bearer "+s.Token)
		response, err := http.DefaultClient.Do(request)
		s.must(err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		s.must(err)
		got = response.StatusCode
		return got != http.StatusServiceUnavailable
	})
	if got != status || !strings.Contains(string(body), text) {
		s.t.Errorf("%s should give %d and %q, and gives %d: %.300s", path, status, text, got, body)
	}
}

// readEveryWay reads some commits that are whole, of which the author has copies, and asks for one that never existed.
func (s *site) readEveryWay(author *gittest.Repo, commits ...string) {
	s.t.Helper()
	url, absent := s.GitURL(0, "reader", devcluster.Repo), strings.Repeat("1234", 10)
	for _, id := range commits {
		for _, name := range []string{id, id[:10]} {
			s.expectRead("commits/"+name, http.StatusOK, id)
			s.expectRead("commits?sha="+name, http.StatusOK, id)
			s.expectRead("commits/"+name+"/status", http.StatusOK, id)
			s.expectRead("compare/main..."+name, http.StatusOK, "merge_base_commit")
			s.expectRead("contents/kept?ref="+name, http.StatusOK, author.Run("rev-parse", id+":kept"))
			s.expectRead("git/trees/"+name+"?recursive=1", http.StatusOK, author.Run("rev-parse", id+":kept"))
			s.expectRead("tarball/"+name, http.StatusOK, "")
		}
		s.expectRead("git/commits/"+id, http.StatusOK, id)
		for _, how := range []string{"--no-tags", "--depth=1", "--filter=blob:none", "--filter=tree:0"} {
			reader := gittest.New(s.t)
			reader.Run("remote", "add", "origin", url)
			for _, command := range [][]string{{"fetch", "--no-tags", how, "origin", id}, {"checkout", id}, {"fsck"}} {
				if _, err := reader.Try(nil, command...); err != nil {
					s.t.Errorf("with %s: %v", how, err)
					break
				}
			}
		}
	}
	s.expectRead("commits/"+absent, http.StatusUnprocessableEntity, "")
	s.expectRead("commits/"+absent[:10], http.StatusUnprocessableEntity, "")
	s.expectRead("git/commits/"+absent, http.StatusNotFound, "")
	if _, err := gittest.New(s.t).Try(nil, "fetch", url, absent); err == nil || !strings.Contains(err.Error(), "not our ref") {
		s.t.Errorf("a fetch of a commit that never existed: %v", err)
	}
}

// useEveryWay does what needs every ref to be whole.
func (s *site) useEveryWay(author *gittest.Repo) {
	s.t.Helper()
	url, reader := s.GitURL(0, "author", devcluster.Repo), gittest.New(s.t)
	reader.Run("fetch", "--depth=1", url, "+refs/heads/*:refs/remotes/origin/*")
	reader.Run("fetch", "--deepen=1", url, "+refs/heads/*:refs/remotes/origin/*")
	reader.Run("fetch", "--unshallow", url, "+refs/heads/*:refs/remotes/origin/*")
	reader.Run("fsck")
	s.expectRead("branches", http.StatusOK, "main")
	s.expectRead("git/matching-refs/heads", http.StatusOK, "main")

	author.Run("fetch", url, "main")
	author.Run("checkout", "--detach", "FETCH_HEAD")
	commitFile(author, "queued")
	author.Run("push", url, "HEAD:refs/for/main")
	s.expectRead("contents/queued", http.StatusOK, "queued")

	backup := s.t.TempDir()
	s.coppice("backup", devcluster.Repo, backup)
	s.coppice("restore", "copy", backup)
	s.coppice("fsck", "copy")
	s.coppice("fsck", devcluster.Repo)
}

// Trunk loses a pack from its middle. The mend can hide that gap, unless it must keep a deleted branch that no clone has.
func TestEveryKindOfReadWorksAfterAMendFromAClone(t *testing.T) {
	for name, keepsGap := range map[string]bool{"the gap is written off": false, "a deleted branch keeps the gap": true} {
		t.Run(name, func(t *testing.T) {
			s := open(t, "--nodes=1", "--drain=0s")
			author, other, url := gittest.New(t), gittest.New(t), s.GitURL(0, "author", devcluster.Repo)
			push := func(r *gittest.Repo, file, ref string) string {
				tip := commitFile(r, file)
				r.Run("push", url, "HEAD:refs/heads/"+ref)
				return tip
			}
			commits := []string{push(author, "kept", "main")}
			s.losePacks(func() {
				commits = append(commits, push(author, "lost", "main"))
				if keepsGap {
					other.Run("pull", url, "main")
					push(other, "in no clone", "deleted")
					other.Run("push", url, ":deleted")
				}
				commits = append(commits, push(author, "later", "main"), push(author, "topic", "topic"))
			})
			s.coppice("mend", devcluster.Repo, author.Dir)

			s.readEveryWay(author, commits...)
			s.useEveryWay(author)
		})
	}
}

// The shard that is recovered loses the end of trunk, which branches on the other shard have merged.
func TestEveryKindOfReadWorksAfterARecovery(t *testing.T) {
	s := open(t, "--nodes=6", "--drain=0s")
	groups := s.awaitStatus("health", healthy).Groups
	members := slices.DeleteFunc(s.others(), func(n *devcluster.Node) bool { return !holdsMember(catalog.Status{Groups: groups[1:2]}, n) })
	s.Nodes = slices.Concat(members, s.others(members...))
	author, url := gittest.New(t), s.GitURL(3, "author", devcluster.Repo)
	pushTopics := func() {
		for i := range 8 {
			author.Run("push", url, fmt.Sprint("HEAD:refs/heads/topic-", i))
		}
	}
	kept := commitFile(author, "kept")
	author.Run("push", url, "HEAD:refs/heads/main")
	s.restartWith(members[0]) // Once it is ready, it has that push.

	s.must(members[0].Kill())
	sound := commitFile(author, "sound")
	pushTopics()
	author.Run("checkout", "--detach", kept)
	lost := commitFile(author, "lost")
	author.Run("push", url, "HEAD:refs/heads/main")
	author.Run("merge", "--no-edit", sound)
	severed := author.Run("rev-parse", "HEAD")
	pushTopics()
	s.loseAllBut(members[0], members[1:]...)
	s.coppice("recover", "--accept-loss")
	s.replaceDisks(members[1:]...)
	var topics []string
	s.await("a listing", func() bool {
		out, err := author.Try(nil, "ls-remote", url, "topic-*")
		topics = slices.DeleteFunc(strings.Fields(string(out)), func(word string) bool { return !strings.HasPrefix(word, "refs/") })
		return err == nil
	})
	if _, err := s.Coppice("fsck", devcluster.Repo); err == nil {
		t.Fatalf("none of %q is severed", topics)
	}

	s.readEveryWay(author, kept, sound)
	if _, err := gittest.New(t).Try(nil, "fetch", url, topics[0]); err == nil || !strings.Contains(err.Error(), "again: reading the history of") {
		t.Errorf("a fetch of a severed branch: %v", err)
	}
	backup := t.TempDir()
	for _, command := range [][]string{{"backup", devcluster.Repo, backup}, {"restore", "partial", backup}} {
		_, err := s.Coppice(command...)
		if err == nil || !strings.Contains(err.Error(), "is partial") || strings.Count(err.Error(), "refs/heads/topic-") != len(topics) {
			t.Errorf("%s should name %q, and gives %v", command[0], topics, err)
		}
	}
	s.coppice("fsck", "partial")
	author.Run("push", s.GitURL(3, "author", "branch/whole-again/~/"+devcluster.Repo), "HEAD:refs/heads/whole-again") // Shown the topics, Git would send nothing.
	s.readEveryWay(author, severed)
	for _, ref := range topics {
		author.Run("push", url, ":"+ref)
	}
	s.readEveryWay(author, sound, lost, severed)
	s.useEveryWay(author)
}
