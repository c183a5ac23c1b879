package operations

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// storedParts has a function for each kind of thing that users store. It is called while an earlier release runs, and returns
// the check to be made after the upgrade. Both happen in this order.
var storedParts = []func(*oldSite) (check func()){
	trunkInTheBucket, archivedLogs, branchesAndTags, ownUnlistedBranches, fetchedNames, fleets, refLogs, landings, resentLandings,
	policies, tokens, sshKeys, settingsAndQuotas,
}

const demo = devcluster.Repo

// clone returns a repository at trunk's tip, whose origin is the cluster under a user's name.
func (s *oldSite) clone(user string) *gittest.Repo {
	r := gittest.New(s.t)
	r.Run("remote", "add", "origin", s.GitURL(1, user, demo))
	r.Run("pull", "origin", "main")
	return r
}

func change(r *gittest.Repo, file string) (commit string) {
	r.Write(file, []byte(strings.Repeat("a line that deltas can share\n", 50)+rand.Text()))
	return r.Commit()
}

func (s *site) requireSame(what, got, want string) {
	s.t.Helper()
	if got != want {
		s.t.Errorf("%s: got\n%s\nwant\n%s", what, got, want)
	}
}

func (s *site) requireGitRefusal(r *gittest.Repo, words string, args ...string) {
	s.t.Helper()
	if _, err := r.Try(nil, args...); err == nil || !strings.Contains(err.Error(), words) {
		s.t.Errorf("git %v should be refused with %q, and gave: %v", args, words, err)
	}
}

// keepsAnswer runs a command now, and returns the check that its answer still has all that it had.
func (s *oldSite) keepsAnswer(args ...string) (check func()) {
	ask := func() (answer any) {
		s.must(json.Unmarshal([]byte(s.coppice(append(args, "--json")...)), &answer))
		return answer
	}
	before := ask()
	return func() {
		if after := ask(); !includes(after, before) {
			s.t.Errorf("%v gave\n%v\nand now gives\n%v", args, before, after)
		}
	}
}

// includes reports whether one JSON value is another, but for added fields.
func includes(whole, part any) bool {
	switch part := part.(type) {
	case map[string]any:
		fields, _ := whole.(map[string]any)
		for name, value := range part {
			if !includes(fields[name], value) {
				return false
			}
		}
		return true
	case []any:
		items, _ := whole.([]any)
		return slices.EqualFunc(items, part, includes)
	}
	return whole == part
}

func all(checks ...func()) func() {
	return func() {
		for _, check := range checks {
			check()
		}
	}
}

// awaitWorkers hurries the workers until they have done something. They also drop all that could be restored.
func (s *oldSite) awaitWorkers(what string, done func() bool) {
	s.coppice("settings", "set", "grace", "2s")
	s.await(what, done)
	s.coppice("settings", "set", "grace", "1h")
}

func trunkInTheBucket(s *oldSite) func() {
	author := gittest.New(s.t)
	change(author, "README")
	tip := change(author, "README")
	author.Run("push", s.GitURL(0, "author", demo), "HEAD:refs/heads/main")
	s.awaitWorkers("trunk to be in the bucket", func() bool {
		out, err := s.Coppice("explain", demo, "main")
		return err == nil && strings.Contains(out, "bucket")
	})
	return func() {
		reader := s.clone("reader")
		reader.Run("merge-base", "--is-ancestor", tip, "HEAD")
		reader.Run("fsck")
		if status := s.coppice("status"); !strings.Contains(status, "is in order") {
			s.t.Errorf("the bucket is not in order:\n%s", status)
		}
	}
}

var archivings = regexp.MustCompile(`outcome="done",task="archive"\} [1-9]`)

// The first push is also too large for a segment, and so gets a file of its own.
func archivedLogs(s *oldSite) func() {
	author, large := s.clone("author"), make([]byte, 3<<20)
	rand.Read(large)
	author.Write("large", large)
	for range 20 {
		change(author, "busy")
		author.Run("push", "origin", "HEAD:refs/heads/busy")
	}
	s.awaitWorkers("the log to be archived", func() bool {
		return slices.ContainsFunc(s.Nodes, func(n *devcluster.Node) bool {
			answer, err := http.Get(strings.Replace(n.URL, "://", "://u:"+s.Token+"@", 1) + "/metrics")
			s.must(err)
			defer answer.Body.Close()
			return archivings.MatchReader(bufio.NewReader(answer.Body))
		})
	})
	return s.keepsAnswer("ref", "log", demo, "busy")
}

func branchesAndTags(s *oldSite) func() {
	author := s.clone("author")
	author.Run("tag", "kept/light")
	for _, branch := range []string{"kept/base", "kept/stacked", "kept/deep/er"} {
		author.Run("checkout", "-b", branch)
		for range 2 {
			change(author, "file")
			author.Run("push", "origin", branch)
		}
	}
	author.Run("tag", "-m", "a release", "kept/annotated")
	author.Run("push", "origin", "--tags")
	s.coppice("import", "imported", author.Dir)
	refs := func(r *gittest.Repo) string { return r.Run("for-each-ref", "refs/heads/kept", "refs/tags/kept") }
	return func() {
		for _, repo := range []string{demo, "imported"} {
			mirror := gittest.New(s.t)
			mirror.Run("fetch", s.GitURL(3, "mirror", repo)+"/~", "refs/heads/kept/*:refs/heads/kept/*", "refs/tags/*:refs/tags/*")
			s.requireSame("the refs of "+repo, refs(mirror), refs(author))
			mirror.Run("fsck")
		}
		gittest.New(s.t).Run("fetch", "--depth=1", s.GitURL(2, "ci", demo), author.Run("rev-parse", "kept/stacked~"))
		s.coppice("check", "show", demo, author.Run("rev-parse", "--short=9", "kept/stacked~"))
		s.requireGitRefusal(author, "rejected", "push", "origin", "HEAD:refs/heads/kept/deep")
		change(author, "file")
		author.Run("push", "origin", "kept/deep/er", "HEAD:refs/heads/kept/new")
	}
}

func ownUnlistedBranches(s *oldSite) func() {
	s.coppice("policy", "config", demo, "--unlist", "agents/")
	tips := map[string]string{}
	for _, user := range []string{"ann", "bob"} {
		agent := s.clone(user)
		tips[user] = change(agent, user)
		agent.Run("push", "origin", "HEAD:refs/heads/agents/"+user)
	}
	return func() {
		for user, tip := range tips {
			listed := gittest.New(s.t).Run("ls-remote", s.GitURL(2, user, demo), "agents/*")
			s.requireSame("the unlisted branches that "+user+" is shown", listed, tip+"\trefs/heads/agents/"+user)
		}
	}
}

// A reviewer's plain fetch must go on following a branch that it once fetched by name, and must not prune it.
func fetchedNames(s *oldSite) func() {
	const branch = "agents/reviewed"
	author, reviewer := s.clone("author"), s.clone("reviewer")
	change(author, "draft")
	author.Run("push", "origin", "HEAD:refs/heads/"+branch)
	reviewer.Run("fetch", "origin", branch)
	return func() {
		tip := change(author, "revised")
		author.Run("push", "origin", "HEAD:refs/heads/"+branch)
		reviewer.Run("fetch", "--prune", "origin")
		s.requireSame("the reviewer's copy of the branch", reviewer.Run("rev-parse", "origin/"+branch), tip)
	}
}

// A name with a thousand branches passed for a fleet's. Its fast-forward of a branch that it is not shown must still land, given the option.
// Another user of the same token is shown all its own.
func fleets(s *oldSite) func() {
	const branches = 300
	s.coppice("policy", "config", demo, "--unlist", "fleet/,bulk/")
	agent, bulk := s.clone("agent"), s.clone("bulk")
	base, first := agent.Run("rev-parse", "HEAD"), change(agent, "first")
	agent.Run("push", "origin", "HEAD:refs/heads/fleet/first")
	tasks, copies := []string{"push", "origin"}, []string{"push", "origin"}
	for i := range branches {
		tasks = append(tasks, fmt.Sprint(agent.Run("commit-tree", "-p", base, "-m", fmt.Sprint(i), base+"^{tree}"), ":refs/heads/fleet/", i))
		copies = append(copies, fmt.Sprint("HEAD:refs/heads/bulk/", i))
	}
	agent.Run(tasks...)
	bulk.Run(copies...)
	more := []string{"push", "origin"}
	for i := range 700 {
		more = append(more, fmt.Sprint(base, ":refs/heads/fleet/more-", i))
	}
	agent.Run(more...)
	return func() {
		for user, want := range map[string]int{"agent": 256, "bulk": branches} {
			listed := gittest.New(s.t).Run("ls-remote", s.GitURL(2, user, demo), "fleet/*", "bulk/*")
			s.requireSame("the branches that "+user+" is shown", fmt.Sprint(strings.Count(listed, "\t")), fmt.Sprint(want))
		}
		s.requireSame("that tokens are listed as shared", fmt.Sprint(strings.Contains(s.coppice("token", "list"), "shared-for-1-names")), "true")
		change(agent, "second")
		agent.Run("push", "-o", "coppice.fast-forward", "origin", "HEAD:refs/heads/fleet/first")
		s.requireSame("the parent of the fleet's push", agent.Run("rev-parse", "origin/fleet/first~"), first)
	}
}

func refLogs(s *oldSite) func() {
	author := s.clone("author")
	lost := change(author, "lost")
	author.Run("push", "origin", "HEAD:refs/heads/forced", "HEAD:refs/heads/deleted")
	author.Run("reset", "--hard", "HEAD~")
	change(author, "other")
	author.Run("push", "origin", "+HEAD:refs/heads/forced", ":refs/heads/deleted")
	return all(s.keepsAnswer("ref", "log", demo, "forced"), s.keepsAnswer("ref", "log", demo, "deleted"), func() {
		for _, ref := range []string{"forced", "deleted"} {
			s.coppice("ref", "restore", demo, ref)
			reader := gittest.New(s.t)
			reader.Run("fetch", s.GitURL(0, "reader", demo), ref)
			s.requireSame("the restored tip of "+ref, reader.Run("rev-parse", "FETCH_HEAD"), lost)
		}
	})
}

// A change that the queue has rebased must not land again, even once trunk has undone it.
func landings(s *oldSite) func() {
	first, second := s.clone("first"), s.clone("second")
	change(first, "first")
	change(second, "second")
	first.Run("push", "origin", "HEAD:refs/for/main")
	second.Run("push", "origin", "HEAD:refs/for/main")
	first.Run("pull", "--ff-only", "origin", "main")
	first.Run("revert", "--no-edit", "HEAD")
	first.Run("push", "origin", "HEAD:refs/for/main")
	return all(s.keepsAnswer("ref", "log", demo, "main"), func() {
		change(second, "third")
		second.Run("push", "origin", "HEAD:refs/for/main")
		first.Run("fetch", "origin", "main")
		s.requireSame("what landed after the upgrade", first.Run("diff", "--name-only", "HEAD", "FETCH_HEAD"), "third")
	})
}

// The queue's copy of a change comes back from a clone, to a line that cannot take the list of what it stands for from another.
func resentLandings(s *oldSite) func() {
	if s.release == "bd82da2" { // It kept no record of this, and itself lands such a change again.
		return all()
	}
	const repo = "resent"
	s.coppice("repo", "create", repo)
	author, other := s.clone("author"), s.clone("other")
	url := func() string { return s.GitURL(0, "author", repo) }
	author.Run("push", url(), "HEAD:refs/heads/main")
	change(other, "ahead")
	other.Run("push", url(), "HEAD:refs/heads/dev")
	change(author, "reverted")
	author.Run("push", url(), "HEAD:refs/for/dev")
	other.Run("pull", "--ff-only", url(), "dev")
	other.Run("revert", "--no-edit", "HEAD")
	return func() {
		other.Run("push", url(), "HEAD:refs/for/main")
		author.Run("push", "-o", "squash", url(), "HEAD:refs/for/main")
		other.Run("fetch", url(), "main")
		s.requireSame("trunk after a change was sent again", other.Run("rev-parse", "FETCH_HEAD"), other.Run("rev-parse", "HEAD"))
	}
}

func policies(s *oldSite) func() {
	author := s.clone("author")
	author.Run("push", "origin", "HEAD:refs/heads/release/1")
	s.coppice("policy", "set", demo, "release/*", "--no-force", "--no-delete")
	s.coppice("policy", "set", demo, "scratch/*", "--ttl", "14d")
	s.coppice("policy", "config", demo, "--log-retention", "30d", "--list", "release/")
	return all(s.keepsAnswer("policy", "show", demo), s.keepsAnswer("repo", "list"), func() {
		s.requireGitRefusal(author, "--allow-force", "push", "origin", "+HEAD~:refs/heads/release/1")
		s.requireGitRefusal(author, "rejected", "push", "origin", ":refs/heads/release/1")
	})
}

func tokens(s *oldSite) func() {
	url := func(name string, flags ...string) string {
		token := s.coppice(append([]string{"token", "create", "--repo", demo, "--name", name}, flags...)...)
		return strings.Replace(s.GitURL(2, name, demo), s.Token, token, 1)
	}
	narrow, reader, revoked := url("narrow", "--write", "--refs", "narrow/*", "--ttl", "30d"), url("reader", "--read"), url("revoked", "--read")
	s.coppice("token", "revoke", "revoked")
	issuer := httptest.NewTLSServer(http.NotFoundHandler())
	s.t.Cleanup(issuer.Close)
	s.coppice("trust", "add", issuer.URL, "--audience", "ci", "--claim", "sub=app:*", "--repo", demo, "--read")
	return all(s.keepsAnswer("token", "list"), s.keepsAnswer("trust", "list"), func() {
		author := s.clone("author")
		author.Run("push", narrow, "HEAD:refs/heads/narrow/x")
		s.requireGitRefusal(author, "rejected", "push", narrow, "HEAD:refs/heads/wide")
		author.Run("fetch", reader, "main")
		s.requireGitRefusal(author, "403", "push", reader, "HEAD:refs/heads/wide")
		s.requireGitRefusal(author, "Authentication failed", "fetch", revoked, "main")
	})
}

// The host's key must not change either.
func sshKeys(s *oldSite) func() {
	key := filepath.Join(s.t.TempDir(), "key")
	s.must(exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key).Run())
	s.coppice("key", "add", key+".pub", "--repo", demo, "--write", "--name", "laptop")
	author := s.clone("author")
	push := func(hostKeys string) {
		change(author, "over-ssh")
		ssh := fmt.Sprintf("core.sshCommand=ssh -F none -i '%s' -o IdentityAgent=none -o BatchMode=yes "+
			"-o UserKnownHostsFile='%[1]s.hosts' -o StrictHostKeyChecking=%s", key, hostKeys)
		author.Run("-c", ssh, "push", "ssh://author@"+s.Nodes[0].SSH+"/"+demo+".git", "HEAD:refs/heads/over-ssh")
	}
	push("accept-new")
	return all(s.keepsAnswer("key", "list"), func() { push("yes") })
}

func settingsAndQuotas(s *oldSite) func() {
	s.coppice("settings", "set", "replace-after", "25m")
	s.coppice("quota", "set", "narrow", "--refs-per-day", "1000")
	return all(s.keepsAnswer("quota", "list"), func() {
		if settings := s.coppice("settings"); !strings.Contains(settings, "25m") {
			s.t.Errorf("replace-after was 25m:\n%s", settings)
		}
	})
}
