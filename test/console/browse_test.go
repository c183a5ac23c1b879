package console

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// markup would become an element if a page took any name or content for HTML.
const markup = "<img src=x onerror=alert(1)>"

// follow opens the first link with some text, as one does who was sent its address.
func follow(text string) action {
	find := `[...document.links].find((a) => a.textContent == ` + strconv.Quote(text) + `)?.href`
	return chromedp.Func(func(ctx context.Context, page *chromedp.Target) error {
		address, err := chromedp.Poll[string](find, chromedp.WithPollingTimeout(2*time.Minute))(ctx, page)
		if err == nil {
			_, err = chromedp.Navigate(address)(ctx, page)
		}
		return err
	})
}

func has(selector, text string) action {
	return until(`[...document.querySelectorAll(` + strconv.Quote(selector) + `)].some((e) => e.textContent.includes(` + strconv.Quote(text) + `))`)
}

var approve = until(`[...document.querySelectorAll("button.approve")].some((button) => (button.click(), true))`)

// become has later requests carry another token.
func become(token string) action {
	return until(`Boolean(sessionStorage.token = ` + strconv.Quote(token) + `)`)
}

// underAPath returns the URL of a proxy that serves a node under a path.
func underAPath(t *testing.T, node string) string {
	proxy := httptest.NewServer(http.StripPrefix("/git", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: strings.TrimPrefix(node, "http://")})
		r.SetXForwarded()
		r.Out.Header.Set("X-Forwarded-Prefix", "/git")
	}}))
	t.Cleanup(proxy.Close)
	return proxy.URL + "/git"
}

func TestADeveloperReadsARepository(t *testing.T) {
	c, git := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t)
	coppice := operator(t, c)
	const program, branch = "package main\n\nfunc main() {\n\tprintln(\"héllo\")\n}\n", "team/a+b#1"
	for name, text := range map[string]string{
		"README.md": "hello\n", "src/main.go": program, "src/logo.png": "\x00", "src/100% #?.txt": "odd", "src/caf\xe9": "latin",
		markup: markup + "\u202e\u200b\U000e0041\u3164\U000e0100", "info/refs": "not Git's",
	} {
		git.Write(name, []byte(text))
	}
	git.Commit()
	git.Run("switch", "--create", branch)
	git.Write("src/main.go", []byte(strings.Replace(program, "héllo", markup, 1)))
	git.Run("mv", "README.md", "README")
	git.Run("commit", "--all", "--message=Greet with "+markup+"\n\nA body.")
	change := git.Run("rev-parse", "HEAD")
	git.Run("push", c.GitURL(0, "ann", devcluster.Repo), "main", branch)

	root := underAPath(t, c.Nodes[0].URL)
	home := root + "/coppice/demo"
	play(t, root, []step{
		{"a shared address asks for a token, and then shows its line", []action{
			chromedp.Navigate(home + "/blob/main/src/main.go#L4"),
			chromedp.SendKeys("#token", coppice("token", "create", "--repo", devcluster.Repo, "--read")+"\n"),
			has(":target", `println("héllo")`), shows("clone", "git clone "+home+".git"),
		}},
		{"the first page leads to the files", []action{chromedp.Navigate(root + "/"), follow("demo"), has("#view a", "README.md")}},
		{"names and contents stay text", []action{follow(markup), has("#L1", markup+"‹U+202E›‹U+200B›‹U+E0041›‹U+3164›‹U+E0100›")}},
		{"a file may have a path of Git's", []action{follow("Files"), follow("info/"), follow("refs"), has("#L1", "not Git's")}},
		{"odd names have addresses", []action{
			follow("Branches"), follow(branch), follow("src/"), follow("100% #?.txt"), has("#L1", "odd"),
			follow("src"), follow("caf\ufffd"), has("#L1", "latin"), follow("src"), follow("logo.png"), shows("view", "binary"),
		}},
		{"a file has a history", []action{follow("src"), follow("main.go"), follow("History"), shows("view", "Greet with "+markup)}},
		{"a commit has a diff", []action{follow(change[:8]), has(".added", markup), has(".removed", "héllo"), shows("view", "README.md → README")}},
		{"a branch is compared with trunk", []action{
			follow("Branches"), follow(branch), follow("Commits"), follow("Compare with trunk"), shows("view", "1 ahead and 0 behind"), has(".added", markup),
		}},
		{"the queue shows a change's checks", []action{
			chromedp.Func(func(context.Context, *chromedp.Target) error {
				coppice("policy", "set", devcluster.Repo, "main", "--require-check", "tests", "--require-approval", "review")
				_, err := git.Try(nil, "push", c.GitURL(0, "ann", devcluster.Repo), "HEAD:refs/for/main")
				return err
			}),
			follow("Queue"), has(".pending", "tests pending"), has(".pending", "review pending"), shows("view", markup),
		}},
		{"its page approves it, for whoever may", []action{
			follow("Greet with " + markup), has(".added", markup), until(`!document.querySelector("button.approve")`),
			become(c.Token), follow("Queue"), follow("Greet with " + markup), approve, has(".good", "review success by"), follow("Queue"),
		}},
		{"and then its outcome", []action{
			chromedp.Func(func(context.Context, *chromedp.Target) error {
				_, err := c.Coppice("check", "set", devcluster.Repo, change, "review", "fail")
				return err
			}),
			has(".bad", "rejected"),
		}},
		{"what is missing is explained", []action{chromedp.Navigate(home + "/tree/absent"), shows("problem", "No commit found")}},
	})
}
