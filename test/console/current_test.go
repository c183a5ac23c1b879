package console

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func do(work func() error) action {
	return chromedp.Func(func(context.Context, *chromedp.Target) error { return work() })
}

// operator returns what runs a command that must succeed.
func operator(t *testing.T, c *devcluster.Cluster) func(args ...string) string {
	return func(args ...string) string {
		out, err := c.Coppice(args...)
		if err != nil {
			t.Fatal(out, err)
		}
		return strings.TrimSpace(out)
	}
}

func TestAnApproverIsShownAllThatTheClickApproves(t *testing.T) {
	c, git := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t)
	coppice, home := operator(t, c), c.Nodes[0].URL+"/coppice/demo"
	writer := coppice("token", "create", "--repo", devcluster.Repo, "--write")
	url := strings.Replace(c.GitURL(0, "ann", devcluster.Repo), c.Token, writer, 1)
	commit := func(path, text string, flags ...string) {
		git.Write(path, []byte(text))
		git.Run("add", "--all")
		git.Run(append([]string{"commit"}, flags...)...)
	}
	commit("deploy", "safe\n", "--message=Begin")
	git.Run("push", url, "main")
	coppice("policy", "set", devcluster.Repo, "main", "--require-approval", "review")
	commit("deploy", "beneath the tip\n", "--message=Change deploy")
	if err := os.Symlink("deploy", filepath.Join(git.Dir, "link")); err != nil {
		t.Fatal(err)
	}
	if err := os.Chmod(filepath.Join(git.Dir, "deploy"), 0o755); err != nil {
		t.Fatal(err)
	}
	commit("README", "first version\n", "--message=Fix typo")
	git.Run("push", "-o", "change=typo", url, "HEAD:refs/for/main")

	play(t, c.Nodes[0].URL, []step{
		{"a token may be pasted with quotes", []action{
			chromedp.Navigate(home + "/queue"), until(`!document.getElementById("sign-in").hidden`),
			until(`(document.getElementById("token").value = "“` + c.Token + `”", document.getElementById("sign-in").requestSubmit(), true)`),
			shows("view", "Fix typo"),
		}},
		{"the list, which moves, has no button", []action{until(`!document.querySelector("button.approve")`)}},
		{"the change's page has every commit, mode and link", []action{
			follow("Fix typo"), has(".added", "beneath the tip"), has(".added", "first version"),
			shows("view", "from a plain file to an executable"), shows("view", "link added (a symbolic link)"),
		}},
		{"a click approves no later version", []action{
			do(func() error {
				commit("README", "second version\n", "--amend", "--no-edit")
				_, err := git.Try(nil, "push", "-o", "change=typo", url, "HEAD:refs/for/main")
				return err
			}),
			until(`(window.told = "", window.alert = (text) => (told += text), true)`), approve, until(`told.includes("waits no longer")`),
		}},
		{"that has its own page", []action{
			follow("Queue"), follow("Fix typo"), has(".added", "second version"), approve, shows("view", "Approved."),
			follow("Queue"), has(".good", "landed as"),
		}},
		{"a script that passes for binary gets no button", []action{
			do(func() error {
				commit("deploy", "unseen # \x00\n", "--message=Tidy up")
				_, err := git.Try(nil, "push", url, "HEAD:refs/for/main")
				return err
			}),
			follow("Tidy up"), shows("view", "has binary files"), until(`!document.querySelector("button.approve")`),
		}},
		{"a link does not pass for its target", []action{chromedp.Navigate(home + "/blob/main/link"), shows("view", "A symbolic link to deploy")}},
	})
}

func TestWhatIsNoLongerKnownDoesNotPassForCurrent(t *testing.T) {
	c, git := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t)
	coppice, node := operator(t, c), c.Nodes[0]
	git.Write("README", []byte("hello\n"))
	git.Commit()
	git.Run("push", c.GitURL(0, "ann", devcluster.Repo), "main")
	coppice("repo", "create", "empty")
	reader := coppice("token", "create", "--repo", devcluster.Repo, "--read", "--name", "reader")

	play(t, node.URL, []step{
		{"the first repository is shown", []action{
			chromedp.Navigate(node.URL), chromedp.SendKeys("#token", c.Token+"\n"), shows("health", "healthy"), shows("log", "admin:ann"),
		}},
		{"another repository has nothing of it", []action{
			until(`(select => (select.value = "empty", select.onchange(), true))(document.getElementById("repo"))`),
			shows("log-title", "in empty"), shows("log", "No moves"),
		}},
		{"a node that is paused vouches for nothing", []action{
			do(func() error { return node.Signal(syscall.SIGSTOP) }),
			shows("health", "not known"), shows("nodes", "not known"), shows("problem", "does not answer"),
			do(func() error { return node.Signal(syscall.SIGCONT) }), shows("health", "healthy"),
		}},
		{"an empty repository is no error", []action{chromedp.Navigate(node.URL + "/coppice/empty"), shows("view", "is empty")}},
		{"a revoked token leaves nothing for the next", []action{
			become(reader), chromedp.Navigate(node.URL + "/coppice/demo/queue"), shows("view", "Waiting for main"),
			do(func() error { _, err := c.Coppice("token", "revoke", "reader"); return err }),
			chromedp.WaitVisible("#sign-in"), until(`!document.getElementById("view").hasChildNodes()`),
		}},
	})
}
