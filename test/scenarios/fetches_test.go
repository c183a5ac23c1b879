package scenarios

import (
	"context"
	"fmt"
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
