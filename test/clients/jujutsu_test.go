package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/recent"
)

// jujutsu is a clone by that client. It prunes at every fetch, abandons the commits of a branch that it is no longer
// shown, and gives every push a lease.
type jujutsu struct {
	t   *testing.T
	dir string
}

func cloneWithJujutsu(t *testing.T, url string) jujutsu {
	j := jujutsu{t, t.TempDir()}
	j.run("git clone %s .", url)
	return j
}

func (j jujutsu) run(format string, args ...any) string {
	j.t.Helper()
	return run(j.t, j.dir, strings.Fields("jj --quiet "+fmt.Sprintf(format, args...))...)
}

func (j jujutsu) commit(file, bookmark string) {
	j.t.Helper()
	if err := os.WriteFile(filepath.Join(j.dir, file), []byte(file), 0o600); err != nil {
		j.t.Fatal(err)
	}
	j.run("commit -m %s", file)
	j.run("bookmark set %s -r @-", bookmark)
}

func (j jujutsu) fetchAndKeep(files ...string) {
	j.t.Helper()
	j.run("git fetch")
	for _, file := range files {
		if _, err := os.Stat(filepath.Join(j.dir, file)); err != nil {
			j.t.Fatalf("a fetch has abandoned work: %v", err)
		}
	}
}

func useJujutsu(t *testing.T) {
	recent.Use(t)
	for name, value := range map[string]string{"JJ_USER": "A", "JJ_EMAIL": "a@example.com", "JJ_CONFIG": t.TempDir(), "XDG_CONFIG_HOME": t.TempDir()} {
		t.Setenv(name, value)
	}
}

func TestJujutsuKeepsItsWorkUnderAnUnlistedPrefix(t *testing.T) {
	useJujutsu(t)
	c := devcluster.Start(t)
	coppice := func(args ...string) string {
		out, err := c.Coppice(args...)
		if err != nil {
			t.Error(err)
		}
		return out
	}
	withNewToken := func(node int, user, repo string) string {
		return strings.Replace(c.GitURL(node, user, repo), c.Token, coppice("token", "create", "--repo", devcluster.Repo, "--write"), 1)
	}
	coppice("policy", "config", devcluster.Repo, "--unlist", "agents/")
	author := gittest.New(t)
	edit(author, "file", 0)
	edit(author, "theirs", 0)
	author.Run("push", c.GitURL(0, "author", devcluster.Repo), "main~:refs/heads/main", "main:refs/heads/agents/theirs")
	expect := func(j jujutsu, branch, id string) {
		j.t.Helper()
		if got, _, _ := strings.Cut(author.Run("ls-remote", c.GitURL(0, "author", "~/"+devcluster.Repo), branch), "\t"); got != id {
			j.t.Fatalf("the server has %s at %q, not %q", branch, got, id)
		}
	}

	for user, repo := range map[string]string{"plain": devcluster.Repo, "exact": "branch/agents/exact/~/" + devcluster.Repo} {
		t.Run("rewrites and deletes at the "+user+" URL", func(t *testing.T) {
			j, branch := cloneWithJujutsu(t, withNewToken(1, user, repo)), "agents/"+user
			j.commit("mine", branch)
			j.run("git push -b %s", branch)
			j.fetchAndKeep("mine")
			j.run("describe @- -m reworded")
			j.run("git push -b %s", branch)
			expect(j, branch, j.run("log --no-graph -r @- -T commit_id"))
			j.run("bookmark delete %s", branch)
			j.run("git push --deleted")
			expect(j, branch, "")
		})
	}
	t.Run("renews its token", func(t *testing.T) {
		j := cloneWithJujutsu(t, withNewToken(1, "ann", devcluster.Repo))
		j.run("git fetch -b agents/theirs")
		j.run("new agents/theirs@origin")
		j.commit("mine", "agents/ann")
		j.run("git push -b agents/ann")
		j.run("git remote set-url origin %s", withNewToken(2, "ann", devcluster.Repo))
		j.fetchAndKeep("mine", "theirs")
		j.commit("more", "agents/ann")
		j.run("git push -b agents/ann")
	})
	t.Run("has more branches than a push is shown", func(t *testing.T) {
		url := withNewToken(1, "bob", devcluster.Repo)
		push := []string{"push", url}
		for i := range 200 {
			push = append(push, fmt.Sprint("main:refs/heads/agents/bob-", i))
		}
		author.Run(push...)
		j := cloneWithJujutsu(t, url)
		for _, branch := range []string{"agents/bob-0", "agents/bob-99", "agents/bob-199"} {
			j.run("bookmark track %s --remote origin", branch)
			j.run("new %s", branch)
			j.commit("mine", branch)
			j.run("git push -b %s", branch)
			expect(j, branch, j.run("log --no-graph -r @- -T commit_id"))
		}
	})
}

func TestJujutsuReplacesAStackThatWaits(t *testing.T) {
	useJujutsu(t)
	c := devcluster.Start(t)
	coppice := func(args ...string) string {
		out, err := c.Coppice(args...)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	author := gittest.New(t)
	edit(author, "file", 0)
	author.Run("push", c.GitURL(0, "author", devcluster.Repo), "HEAD:refs/heads/main")
	coppice("policy", "set", devcluster.Repo, "main", "--require-check", "tests")
	url := strings.Replace(c.GitURL(1, "agent", devcluster.Repo), c.Token, coppice("token", "create", "--repo", devcluster.Repo, "--write"), 1)
	j := cloneWithJujutsu(t, url)
	j.commit("lower", "lower")
	j.commit("upper", "upper")
	wantWaiting := func(subjects ...string) (last string) {
		t.Helper()
		var page api.Changes
		if err := json.Unmarshal([]byte(coppice("queue", "list", devcluster.Repo, "--json")), &page); err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, change := range page.Changes {
			got, last = append(got, change.Subject), change.Commit.String()
		}
		if !slices.Equal(got, subjects) {
			t.Fatalf("%q are waiting, want %q", got, subjects)
		}
		return last
	}
	upload := func(revision string) { j.run("gerrit upload -r %s -b main --remote origin", revision) }
	upload("lower")
	upload("upper")
	wantWaiting("lower", "upper")

	j.run("describe lower -m lower2")
	upload("upper")
	wantWaiting("upper")

	// These commits have no trailer, and are known by Jujutsu's header alone.
	j.run("describe upper -m upper2")
	run(t, j.dir, "git", "push", "origin", "upper:refs/for/main")
	last := wantWaiting("upper2")
	coppice("check", "set", devcluster.Repo, last, "tests", "pass")
	coppice("queue", "wait", devcluster.Repo, last)
	author.Run("fetch", url, "main")
	if got := author.Run("log", "--format=%s", "HEAD..FETCH_HEAD"); got != "upper2\nlower2" {
		t.Errorf("trunk has got %q", got)
	}
}
