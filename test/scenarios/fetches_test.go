package scenarios

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// acknowledged is trunk and a topic as they were last pushed.
type acknowledged struct {
	commits int
	topic   string
}

// reader is one kind of client. It fails if it ends up without what was acknowledged before it began.
type reader func(r *gittest.Repo, url string, before acknowledged) error

// all runs commands until one fails. Git's own gc is off, as in the background it would race with them.
func all(r *gittest.Repo, commands ...string) error {
	const settings = "-c transfer.fsckObjects=true -c gc.auto=0 "
	for _, command := range commands {
		if _, err := r.Try(nil, strings.Fields(settings+command)...); err != nil {
			return err
		}
	}
	return nil
}

// holds checks a clone's trunk by the count that each commit writes down.
func holds(r *gittest.Repo, dir, revision string, before acknowledged) error {
	out, err := r.Try(nil, "-C", dir, "show", revision+":count")
	var commits int
	_, _ = fmt.Sscan(string(out), &commits)
	if err == nil && commits < before.commits {
		err = fmt.Errorf("got commit %d after %d was acknowledged", commits, before.commits)
	}
	if err != nil {
		return err
	}
	return all(r, "-C "+dir+" fsck --full")
}

func cloner(flags string) reader {
	return func(r *gittest.Repo, url string, before acknowledged) error {
		defer os.RemoveAll(filepath.Join(r.Dir, "clone"))
		if err := all(r, "clone "+flags+" "+url+" clone"); err != nil {
			return err
		}
		return holds(r, "clone", "HEAD", before)
	}
}

var readers = map[string]reader{
	"clone":   cloner(""),
	"shallow": cloner("--depth=2 --no-single-branch"),
	"partial": cloner("--filter=tree:0"),
	"shallow follower in version 0": func(r *gittest.Repo, url string, before acknowledged) error {
		depth := ""
		if _, err := os.Stat(filepath.Join(r.Dir, ".git", "shallow")); err != nil {
			depth = "--depth=1"
		}
		if err := all(r, "-c protocol.version=0 fetch "+depth+" "+url+" main:followed"); err != nil {
			return err
		}
		return holds(r, ".", "followed", before)
	},
	"by id": func(r *gittest.Repo, url string, before acknowledged) error {
		return all(r, "fetch --depth=1 "+url+" "+before.topic, "fsck --full")
	},
}

// Packs are compacted and deleted under the readers all the while, and one node crashes and comes back.
func TestEveryKindOfFetchGoesOnThroughChurnAndACrash(t *testing.T) {
	t.Parallel()
	const grace = 5 * time.Second
	c := devcluster.Start(t, "--grace="+grace.String())
	author := gittest.New(t)
	var latest atomic.Pointer[acknowledged]
	push := func(n int) {
		author.Write("count", fmt.Append(nil, n))
		author.Write(fmt.Sprint("src/", n%7), fmt.Append([]byte(strings.Repeat("unchanged\n", 200)), n%5))
		author.Commit()
		topic := author.Run("commit-tree", "-p", "main", "-m", "Topic", "main^{tree}")
		url := c.GitURL(n%2, "author", devcluster.Repo)
		// A push may end as unknown when a leader dies. Reading is what is being tested.
		if all(author, fmt.Sprintf("push %s main %s:refs/heads/topic%d +%[2]s:refs/heads/forced", url, topic, n)) == nil {
			latest.Store(&acknowledged{n, topic})
		}
	}
	push(0)
	if latest.Load() == nil {
		t.Fatal("the first push failed")
	}

	running, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for name, read := range readers {
		r := gittest.New(t)
		clients.Go(func() {
			for i := 0; running.Err() == nil; i++ {
				start := time.Now()
				err := read(r, c.GitURL(i%2, "reader", devcluster.Repo), *latest.Load())
				// Only a reader that outlasts the grace period may fail, and then loudly.
				if err != nil && (time.Since(start) < grace || !toldOfReclaiming(err)) {
					t.Errorf("%s: %v", name, err)
					return
				}
			}
		})
	}
	n := 0
	for _, fault := range []func() error{c.Nodes[2].Kill, c.Nodes[2].Restart, c.Nodes[2].AwaitReady} {
		for end := time.Now().Add(8 * time.Second); time.Now().Before(end); push(n) {
			n++
		}
		if err := fault(); err != nil {
			t.Fatal(err)
		}
	}
}

func toldOfReclaiming(err error) bool {
	return strings.Contains(err.Error(), "no longer exists") || strings.Contains(err.Error(), "not our ref")
}

// A clone that borrows from a local cache sends haves. Like any clone of one branch, it never goes back for a tag.
func TestACloneWithAReferenceGetsTheTagsThatItWasListed(t *testing.T) {
	t.Parallel()
	c := devcluster.Start(t)
	// Like a load balancer, this sends a listing to one node and the fetch that follows it to another.
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		body, _ := io.ReadAll(r.In.Body)
		r.Out.Body, r.Out.GetBody = io.NopCloser(bytes.NewReader(body)), nil
		node := c.Nodes[0]
		if r.In.Method == http.MethodPost && !bytes.Contains(body, []byte("command=ls-refs")) {
			node = c.Nodes[1]
		}
		r.Out.URL.Scheme, r.Out.URL.Host, _ = strings.Cut(node.URL, "://")
	}})
	defer balancer.Close()

	for repo, scope := range map[string]string{"new-tag": "", "unlisted-tag": "/~"} {
		_, err := c.Coppice("repo", "create", repo)
		if err == nil && scope != "" {
			_, err = c.Coppice("policy", "config", repo, "--unlist", "refs/tags/")
		}
		if err != nil {
			t.Fatal(err)
		}
		author, ci := gittest.New(t), gittest.New(t)
		for _, version := range []string{"one", "two"} {
			author.Write("README", []byte(version))
			author.Commit()
			author.Run("push", "--quiet", c.GitURL(0, "author", repo), "main")
			if version == "one" {
				ci.Run("clone", "--quiet", "--bare", c.GitURL(1, "ci", repo), "cache")
			}
		}
		// The node that will send the pack has just listed the tip by name, and the tags as they were.
		author.Run("tag", "--message=The first release", "v1")
		ci.Run("fetch", "--quiet", c.GitURL(1, "ci", repo), "main")
		author.Run("push", "--quiet", c.GitURL(0, "author", repo), "v1")

		remote := strings.Replace(c.GitURL(0, "ci", repo), strings.TrimPrefix(c.Nodes[0].URL, "http://"), balancer.Listener.Addr().String(), 1)
		ci.Run("clone", "--quiet", "--single-branch", "--reference=cache", remote+scope, "borrowing")
		ci.Run("clone", "--quiet", "--single-branch", remote+scope, "plain")
		for _, clone := range []string{"borrowing", "plain"} {
			if tags := ci.Run("-C", clone, "tag"); tags != "v1" {
				t.Errorf("the %s clone of %s has the tags %q", clone, repo, tags)
			}
		}
	}
}
