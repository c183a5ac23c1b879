package operations

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"

	"coppice.dev/coppice/internal/git/gittest"
)

// laterParts are as storedParts, for what the releases before format 3 could not store.
var laterParts = []func(*oldSite) (check func()){waitingChanges, namedChange, waitingEvents, filesInLFS}

// newRepo returns a clone of a new repository with one commit.
func (s *site) newRepo(name string) *gittest.Repo {
	s.coppice("repo", "create", name)
	author := gittest.New(s.t)
	author.Run("remote", "add", "origin", s.GitURL(0, "author", name))
	change(author, "README")
	author.Run("push", "origin", "HEAD:refs/heads/main")
	return author
}

func waitingChanges(s *oldSite) func() {
	const repo = "checked"
	author := s.newRepo(repo)
	s.coppice("policy", "set", repo, "main", "--require-check", "tests")
	token := s.coppice("token", "create", "--repo", repo, "--write", "--name", "waiting")
	tip := change(author, "file")
	author.Run("push", strings.Replace(s.GitURL(0, "author", repo), s.Token, token, 1), "HEAD:refs/for/main")
	candidates := func() string { return author.Run("ls-remote", "origin", "refs/queue/*") }
	s.await("a candidate", func() bool { return candidates() != "" })
	candidate := strings.Fields(candidates())[0]
	return func() {
		s.coppice("check", "set", repo, candidate, "tests", "pass")
		s.coppice("queue", "wait", repo, tip)
		s.requireSame("trunk", author.Run("ls-remote", "origin", "refs/heads/main"), candidate+"\trefs/heads/main")
	}
}

// The receiver is down until after the upgrade, so its event waits through that.
func waitingEvents(s *oldSite) func() {
	const repo = "hooked"
	receiver := s.newReceiver()
	author := s.newRepo(repo)
	s.coppice("webhook", "add", repo, receiver.URL, "--secret", receiverSecret)
	push := func() string {
		tip := change(author, "file")
		author.Run("push", "origin", "HEAD:refs/heads/main")
		return tip
	}
	before := push()
	return func() {
		receiver.up.Store(true)
		receiver.await(before, push())
	}
}

func filesInLFS(s *oldSite) func() {
	const repo = "large"
	author, content := s.newRepo(repo), strings.Repeat(rand.Text(), 1000)
	author.Run("lfs", "install", "--local")
	author.Run("lfs", "track", "*.bin")
	author.Write("file.bin", []byte(content))
	author.Commit()
	author.Run("push", "origin", "HEAD:refs/heads/main")
	return func() {
		reader := gittest.New(s.t)
		reader.Run("lfs", "install", "--local")
		reader.Run("remote", "add", "origin", s.GitURL(3, "reader", repo))
		reader.Run("pull", "origin", "main")
		got, err := os.ReadFile(filepath.Join(reader.Dir, "file.bin"))
		s.must(err)
		s.requireSame("the file in LFS", string(got), content)
	}
}

// The earlier release's backup restores, and so does one that is added to it. This comes last, since it adds repositories.
func backups(s *oldSite) func() {
	const repo = demo
	author, place := s.clone("author"), s.t.TempDir()
	s.coppice("backup", repo, place)
	restore := func(as string) {
		s.coppice("restore", as, place)
		s.coppice("fsck", as)
		reader := gittest.New(s.t)
		reader.Run("pull", s.GitURL(0, "reader", as), "main")
		s.requireSame("the trunk of "+as, reader.Run("rev-parse", "HEAD"), author.Run("rev-parse", "HEAD"))
	}
	return func() {
		restore("first-copy")
		author.Run("pull", "--ff-only", "origin", "main")
		change(author, "file")
		author.Run("push", "origin", "HEAD:refs/heads/main")
		s.coppice("backup", repo, place)
		restore("second-copy")
	}
}

// No earlier release noted a waiting change's Change-Id.
func namedChange(s *oldSite) func() {
	const repo = "revised"
	author := s.newCheckedRepo(repo)
	change(author, "file")
	author.Run("commit", "--amend", "-m", "Old", "-m", "Change-Id: I1")
	old := author.Run("rev-parse", "HEAD")
	author.Run("push", "origin", "HEAD:refs/for/main")
	return func() {
		author.Run("commit", "--amend", "-m", "New", "-m", "Change-Id: I1")
		author.Run("push", "origin", "HEAD:refs/for/main")
		s.requireSame("the end of the old version", string(s.queued(repo, old).Reason), "replaced")
	}
}
