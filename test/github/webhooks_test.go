package github

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/go-github/v93/github"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
)

const hookSecret = "between-us"

// receiver keeps a line for the first delivery of each event, as GitHub's client reads it.
type receiver struct {
	*httptest.Server
	t    *testing.T
	down atomic.Bool

	mu    sync.Mutex
	seen  map[string]bool
	lines []string
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{t: t, seen: map[string]bool{}}
	r.Server = httptest.NewServer(r)
	t.Cleanup(func() {
		r.Close()
		t.Logf("%s received %q", r.URL, r.lines)
	})
	return r
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	body, err := github.ValidatePayload(req, []byte(hookSecret))
	if err != nil || r.down.Load() || github.ValidateSignature(req.Header.Get(github.SHA1SignatureHeader), body, []byte(hookSecret)) != nil {
		http.Error(w, "not now", http.StatusBadRequest)
		return
	}
	var line string
	switch parsed, _ := github.ParseWebHook(github.WebHookType(req), body); e := parsed.(type) {
	case *github.PushEvent:
		line = fmt.Sprint(e.Repo.GetFullName(), " ", e.GetRef(), " by ", e.Pusher.GetName(), " at ", e.HeadCommit.GetMessage())
		for word, holds := range map[string]bool{" created": e.GetCreated(), " forced": e.GetForced(), " deleted": e.GetDeleted()} {
			if holds {
				line += word
			}
		}
		for _, c := range e.Commits {
			line += fmt.Sprint("; ", c.GetMessage(), c.Added, c.Modified, c.Removed)
		}
	case *github.MergeGroupEvent:
		line = "test " + e.MergeGroup.GetHeadSHA()
	default:
		var queue struct {
			Action string
			Change struct{ Subject, Reason string }
		}
		json.Unmarshal(body, &queue)
		line = fmt.Sprint(github.WebHookType(req), queue)
	}
	var passed struct {
		Options []string `json:"push_options"`
	}
	if json.Unmarshal(body, &passed); len(passed.Options) > 0 {
		line += fmt.Sprintf(" %q", passed.Options)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if id := github.DeliveryID(req); !r.seen[id] {
		r.seen[id], r.lines = true, append(r.lines, line)
	}
}

// await returns the lines that begin with a prefix, without it, once there are so many.
func (r *receiver) await(prefix string, count int) (lines []string) {
	r.t.Helper()
	rpctest.Eventually(r.t, fmt.Sprintf("%d events begin with %q", count, prefix), func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		lines = nil
		for _, line := range r.lines {
			if rest, ok := strings.CutPrefix(line, prefix); ok {
				lines = append(lines, rest)
			}
		}
		return len(lines) >= count
	})
	return lines
}

func (r *receiver) expect(prefix string, want ...string) {
	r.t.Helper()
	if got := r.await(prefix, len(want)); !slices.Equal(got, want) {
		r.t.Errorf("after %q came\n%q, and not\n%q", prefix, got, want)
	}
}

func TestWebhooksTellOfPushesAndLandings(t *testing.T) {
	t.Parallel()
	all, tags, git, c := newReceiver(t), newReceiver(t), gittest.New(t), devcluster.Start(t)
	alice, bob := c.GitURL(1, "alice", "demo"), c.GitURL(2, "bob", "demo")
	commit := func(message, file string, flags ...string) {
		git.Write(file, []byte(message))
		git.Run("add", "--all")
		git.Run(append([]string{"commit", "--message", message}, flags...)...)
	}
	list := func(repo string) (listed api.Webhooks) {
		out := must(c.Coppice("webhook", "list", repo, "--json"))
		if json.Unmarshal([]byte(out), &listed) != nil || strings.Contains(out+c.Logs(), hookSecret) {
			t.Fatalf("the list is malformed, or the secret shows in it or in a log: %s", out)
		}
		return listed
	}
	commit("base", "a")
	git.Run("push", alice, "main")
	for range 2 {
		must(c.Coppice("webhook", "add", "demo", all.URL, "--secret", hookSecret))
	}
	must(c.Coppice("webhook", "add", "demo", tags.URL, "--secret", "mistyped", "--prefix", "refs/tags/"))

	commit("one", "a")
	git.Run("rm", "a")
	commit("two", "d/b")
	git.Run("push", alice, "HEAD:refs/heads/topic")
	commit("three", "c")
	git.Run("push", "-o", "ci.variable=A=b c", "-o", "ci.skip", alice, "HEAD:topic")
	all.await("coppice/demo refs/heads/topic ", 2)

	all.down.Store(true)
	commit("amended", "c", "--amend")
	git.Run("tag", "--message=release", "v1")
	git.Run("push", "--force", alice, "HEAD:topic", "v1")
	git.Run("push", "-o", "task.done", bob, ":topic")
	c.Nodes[0].Kill()
	all.down.Store(false)
	all.expect("coppice/demo refs/heads/topic ", "by alice at two created; one[] [a] []; two[d/b] [] [a]",
		`by alice at three; three[c] [] [] ["ci.variable=A=b c" "ci.skip"]`, "by alice at amended forced; amended[c] [] []",
		`by bob at  deleted ["task.done"]`)
	if err := errors.Join(c.Nodes[0].Restart(), c.Nodes[0].AwaitReady()); err != nil {
		t.Fatal(err)
	}

	rpctest.Eventually(t, "the wrong secret shows", func() bool { return len(list("demo").Webhooks[1].Failures) > 0 })
	mistyped := list("demo").Webhooks[1].ID
	if out := must(c.Coppice("webhook", "show", "demo", mistyped)); !strings.Contains(out, `status 400: "not now"`) {
		t.Errorf("it shows\n%s", out)
	}
	must(c.Coppice("webhook", "set", "demo", mistyped, "--secret", hookSecret))
	tags.expect("coppice/demo ", "refs/tags/v1 by alice at amended created")

	git.Run("checkout", "--detach", "v1~3")
	commit("unchecked", "u")
	git.Run("push", "-o", "squash=", "-o", "ci.skip", bob, "HEAD:refs/for/main")

	must(c.Coppice("policy", "set", "demo", "main", "--require-check", "ci"))
	for i, verdict := range []string{"fail", "pass"} {
		git.Run("checkout", "--detach", "v1~3")
		commit(verdict, "e")
		git.Run("push", "-o", "will."+verdict, bob, "HEAD:refs/for/main")
		all.await("test ", i+1)
		rpctest.Eventually(t, "the change has ended", func() bool {
			tests := all.await("test ", i+1)
			must(c.Coppice("check", "set", "demo", tests[len(tests)-1], "ci", verdict))
			return len(all.await("queue", 0)) == 2*i+2
		})
	}
	all.expect("queue", `{queued {fail }} ["will.fail"]`, `{dropped {fail failed}} ["will.fail"]`,
		`{queued {pass }} ["will.pass"]`, `{landed {pass }} ["will.pass"]`)
	all.expect("coppice/demo refs/heads/main ", `by bob at unchecked; unchecked[u] [] [] ["ci.skip"]`, `by bob at pass; pass[e] [] [] ["will.pass"]`)

	backups := t.TempDir()
	must(c.Coppice("backup", "demo", backups))
	must(c.Coppice("restore", "copy", backups))
	git.Run("push", c.GitURL(1, "alice", "copy"), "v1:refs/tags/unheard")
	must(c.Coppice("webhook", "set", "copy", mistyped, "--on"))
	git.Run("push", c.GitURL(1, "alice", "copy"), ":refs/tags/unheard")
	tags.expect("coppice/copy ", "refs/tags/unheard by alice at  deleted")
	all.expect("coppice/copy ")
	must(c.Coppice("webhook", "remove", "copy", mistyped))
	if left := list("copy").Webhooks; len(left) != 1 || !left[0].Off {
		t.Errorf("the copy has %+v", left)
	}
}
