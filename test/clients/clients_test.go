// Package clients checks that Git's other implementations can clone, fetch and push, and that the tools
// which read a listing get the right answers from a crowded repository.
package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func run(t *testing.T, dir string, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+os.DevNull)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(command, " "), err, out)
	}
	return string(out)
}

func buildGoGit(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "gogit")
	run(t, "testdata/gogit", "go", "build", "-buildvcs=false", "-o", program, ".")
	return program
}

// buildLibgit2 uses the system's library, unless some flags name another.
func buildLibgit2(t *testing.T, flags ...string) string {
	program := filepath.Join(t.TempDir(), "libgit2")
	run(t, "testdata", append([]string{"cc", "-o", program, "libgit2.c", "-lgit2"}, flags...)...)
	return program
}

// edit commits a small change to a long file, which makes a delta.
func edit(r *gittest.Repo, name string, version int) string {
	r.Write(name, fmt.Appendf(nil, "%sversion %d\n", strings.Repeat("a line that stays the same\n", 100), version))
	return r.Commit()
}

func TestOtherClientsCloneFetchAndPush(t *testing.T) {
	cluster := devcluster.Start(t)
	for _, c := range []struct {
		name    string
		build   func(*testing.T) string
		shallow bool
	}{
		{"go-git", buildGoGit, true},
		{"libgit2", func(t *testing.T) string { return buildLibgit2(t) }, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			program := c.build(t)
			if _, err := cluster.Coppice("repo", "create", c.name); err != nil {
				t.Fatal(err)
			}
			// The client's own branch is unlisted, so its later pushes are shown canaries.
			if _, err := cluster.Coppice("policy", "config", c.name, "--unlist", "mine"); err != nil {
				t.Fatal(err)
			}
			client := func(args ...string) { run(t, ".", append([]string{program}, args...)...) }
			exercise(t, client, cluster.GitURL(0, "alice", c.name), cluster.GitURL(1, "bob", c.name), c.shallow)
		})
	}
}

func exercise(t *testing.T, client func(args ...string), authorURL, clientURL string, clonesShallow bool) {
	author := gittest.New(t)
	for version := range 40 {
		edit(author, "file", version)
	}
	author.Run("tag", "-a", "-m", "A release", "v1")
	author.Run("push", authorURL, "main", "main~3:refs/heads/old", "v1")

	clone := gittest.New(t)
	if err := os.RemoveAll(filepath.Join(clone.Dir, ".git")); err != nil {
		t.Fatal(err)
	}
	expect := func(revision, want string) {
		t.Helper()
		clone.Run("fsck", "--full")
		if clone.Run("rev-parse", revision) != author.Run("rev-parse", want) {
			t.Fatalf("the client's %s is not the author's %s", revision, want)
		}
	}
	client("clone", clone.Dir, clientURL, "0")
	expect("HEAD", "main")
	expect("v1", "v1")

	// The new commits are stored as deltas against what the client has, and one is a revert.
	edit(author, "file", 40)
	edit(author, "file", 39)
	author.Run("push", authorURL, "main")
	author.Run("switch", "--create", "topic")
	edit(author, "file", 41)
	author.Run("push", authorURL, "topic")
	client("fetch", clone.Dir, "0")
	expect("origin/main", "main")
	expect("origin/topic", "topic")

	clone.Run("switch", "--create", "mine", "origin/topic")
	for version := range 2 {
		edit(clone, "mine", version)
		client("push", clone.Dir, "refs/heads/mine:refs/heads/mine")
		author.Run("fetch", authorURL, "mine")
		expect("mine", "FETCH_HEAD")
	}
	client("push", clone.Dir, ":refs/heads/old")
	if listed := author.Run("ls-remote", authorURL, "old"); listed != "" {
		t.Fatalf("the deleted branch is still listed: %s", listed)
	}

	if !clonesShallow {
		return
	}
	shallow := filepath.Join(t.TempDir(), "shallow")
	client("clone", shallow, clientURL, "1")
	if got := clone.Run("-C", shallow, "rev-list", "HEAD"); got != author.Run("rev-parse", "main") {
		t.Fatalf("a clone of depth 1 has the commits %s", got)
	}
	clone.Run("-C", shallow, "fsck", "--full")
}
