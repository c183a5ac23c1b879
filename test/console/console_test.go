// Package console drives the console in a real browser, against a cluster under load.
package console

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"coppice.dev/coppice/test/devcluster"
)

func openBrowser(t *testing.T, url string) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WSURLReadTimeout(2*time.Minute), chromedp.WindowSize(1280, 900),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("explicitly-allowed-ports", url[strings.LastIndexByte(url, ':')+1:])) // browsers shun some, such as 6000
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

type action = chromedp.Action[chromedp.Void]

// until waits for a condition in the page.
func until(condition string) action {
	poll := chromedp.Poll[bool](condition,
		chromedp.WithPollingInterval(100*time.Millisecond), chromedp.WithPollingTimeout(2*time.Minute))
	return chromedp.Func(func(ctx context.Context, page *chromedp.Target) error {
		_, err := poll(ctx, page)
		return err
	})
}

func shows(id, text string) action {
	return until(`document.getElementById("` + id + `").textContent.includes("` + text + `")`)
}

type step struct {
	name    string
	actions []action
}

// play takes steps in a new browser. If COPPICE_SCREENSHOTS names a folder, it leaves a picture of each there.
func play(t *testing.T, url string, steps []step) {
	browser := openBrowser(t, url)
	err := chromedp.Listen(browser, func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Errorf("the page threw: %v", event.ExceptionDetails)
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(event.Request.URL, url+"/") {
				t.Errorf("the page loads %s", event.Request.URL)
			}
		}
	})
	if err != nil {
		t.Fatalf("this test needs Chromium or Chrome: %v", err)
	}
	for _, step := range steps {
		if err := chromedp.Do(browser, append(step.actions, until(`!document.querySelector("main img")`), photograph(step.name))...); err != nil {
			t.Fatalf("%s: %v", step.name, err)
		}
	}
}

func photograph(name string) action {
	return chromedp.Func(func(ctx context.Context, page *chromedp.Target) error {
		dir := os.Getenv("COPPICE_SCREENSHOTS")
		if dir == "" {
			return nil
		}
		picture, err := chromedp.CaptureScreenshot()(ctx, page)
		return errors.Join(err, os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o600))
	})
}

func TestAnOperatorWatchesTheClusterAndFindsABranch(t *testing.T) {
	c := devcluster.Start(t)
	var load sync.WaitGroup
	defer load.Wait()
	loading, stop := context.WithCancel(t.Context())
	defer stop()
	if out, err := c.Coppice("bench", "populate", "--branches=10", "--files=200"); err != nil {
		t.Fatal(out, err)
	}
	if out, err := c.Coppice("policy", "config", devcluster.Repo, "--unlist=bots/"); err != nil {
		t.Fatal(out, err)
	}
	if out, err := c.Coppice("rule", "add", devcluster.Repo, "tickets", "--message=<b>never</b>", "--log-only"); err != nil {
		t.Fatal(out, err)
	}
	load.Go(func() {
		for loading.Err() == nil {
			_, _ = c.Coppice("bench", "--cluster", filepath.Join(c.Dir(), "cluster.json"),
				"--rate=10", "--users=5", "--queue=120", "--warmup=0s", "--duration=5s")
		}
	})

	play(t, c.Nodes[0].URL, []step{
		{"a wrong token shows nothing", []action{
			chromedp.Navigate(c.Nodes[0].URL), chromedp.SendKeys("#token", "wrong\n"),
			shows("problem", "not recognised"), until(`document.querySelector("main").hidden`),
		}},
		{"nodes and shards are listed", []action{
			chromedp.SendKeys("#token", c.Token+"\n"), shows("nodes", "n3"), shows("groups", "shard-1"), shows("health", "healthy"),
		}},
		{"charts and hot refs follow the load", []action{
			until(`parseFloat(document.querySelector("#rates b")?.textContent) > 0`),
			until(`parseFloat(document.querySelector("#waits b")?.textContent) > 0`),
			shows("hot", "refs/for/main"), until(`/[1-9].* landing/.test(document.getElementById("queue").textContent.split(",")[1])`),
		}},
		{"unlisted prefixes are named", []action{shows("unlisted", "bots/* (by an administrator)")}},
		{"rules and their violations are listed", []action{
			shows("rules", "messages match <b>never</b> (only logged)"), shows("violations", "has a message that does not match"),
		}},
		{"a branch has a history and packs", []action{
			chromedp.SendKeys("#search", "mai"),
			// It is clicked in the page, as the answer to a later keystroke may replace the button at any moment.
			until(`(found => found.length == 1 && (found[0].click(), true))(document.querySelectorAll("#refs button"))`),
			shows("log", "admin:"), until(`document.querySelectorAll("#packs rect").length > 1`),
		}},
		{"a dead node shows", []action{
			chromedp.Func(func(context.Context, *chromedp.Target) error { return c.Nodes[2].Kill() }),
			until(`document.querySelectorAll("#nodes .bad").length == 1`),
		}},
	})
}
