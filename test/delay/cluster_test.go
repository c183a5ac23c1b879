package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/devcluster"
)

// startDistant returns a cluster whose nodes have just started again, with every link between them delayed.
func startDistant(t *testing.T, roundTrip time.Duration) *devcluster.Cluster {
	c := devcluster.Start(t, "--round-trip="+roundTrip.String())
	restartBehindProxy(t, c, roundTrip)
	return c
}

func restartBehindProxy(t *testing.T, c *devcluster.Cluster, roundTrip time.Duration) *proxy {
	p := new(proxy)
	p.setRoundTrip(roundTrip)
	for _, n := range c.Nodes {
		must(t, n.Kill())
	}
	for _, n := range c.Nodes {
		advertised := n.Command[slices.Index(n.Command, "--listen")+1]
		front := grouptest.ListenAgain(t, advertised)
		t.Cleanup(func() { front.Close() })
		spare := grouptest.Listen(t)
		behind := spare.Addr().String()
		spare.Close()
		go p.serve(front, behind)
		n.Command = append(n.Command, "--advertise", advertised, "--listen", behind)
		must(t, n.Restart())
	}
	for _, n := range c.Nodes {
		must(t, n.AwaitReady())
	}
	return p
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var electionCounters = regexp.MustCompile(`(?m)^coppice_group_(leader_changes|silent_leaders)_total .*`)

// elections returns each node's counts of new leaders and of leaders that it took for silent.
func elections(t *testing.T, c *devcluster.Cluster) (counts []string) {
	for _, n := range c.Nodes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+"/metrics", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+c.Token)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		must(t, err)
		counts = append(counts, electionCounters.FindAllString(string(text), -1)...)
	}
	if len(counts) != 2*len(c.Nodes) {
		t.Fatalf("the nodes count only %q", counts)
	}
	return counts
}

// pushThroughEach has stock Git push a commit through each node, and then requires every group to be healthy.
func pushThroughEach(c *devcluster.Cluster, dir string) error {
	for i := range c.Nodes {
		const script = `git init -q && git -c user.name=A -c user.email=a@example.com commit -q --allow-empty -m a &&
			git push -q "$0" HEAD:refs/heads/topic`
		git := exec.Command("sh", "-c", script, c.GitURL(i, "alice", devcluster.Repo))
		git.Dir = dir
		git.Env = append(git.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1")
		if out, err := git.CombinedOutput(); err != nil {
			return fmt.Errorf("pushing through node %d: %w: %s", i, err, out)
		}
	}
	out, err := c.Coppice("status", "--json")
	if err != nil {
		return err
	}
	var status catalog.Status
	if err := json.Unmarshal([]byte(out), &status); err != nil {
		return err
	}
	for _, group := range status.Groups {
		if group.Health != catalog.Healthy {
			return fmt.Errorf("%s is %s", group.Name, group.Health)
		}
	}
	return nil
}

// A busy machine may cause an election at any distance, so this waits for one round of pushes that sees none.
func TestADistantClusterElectsALeaderAndKeepsIt(t *testing.T) {
	t.Parallel()
	c, dir := startDistant(t, timeouts.MaxRoundTrip), t.TempDir()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		before := elections(t, c)
		err := pushThroughEach(c, dir)
		after := elections(t, c)
		if err == nil && slices.Equal(before, after) {
			return
		}
		t.Logf("the round ended with %v, and the counts went from %q to %q", err, before, after)
		if time.Now().After(deadline) {
			t.Fatal("no round was free of failures and elections")
		}
	}
}

// The delay makes a modest pack take as long to copy as a few gigabytes would, at a round trip for each MiB.
func TestANodeWithAnOldDiskIsNotReadyUntilItHasCopiedItsPacks(t *testing.T) {
	t.Parallel()
	c := devcluster.Start(t, "--round-trip="+timeouts.MaxRoundTrip.String(), "--drain=0s")
	p, n := restartBehindProxy(t, c, 0), c.Nodes[2]
	push := exec.Command("sh", "-ec", `git init -q; git config core.compression 0; head -c 50M /dev/urandom >file; git add file
		git -c user.name=A -c user.email=a@example.com commit -qm a; git push -q "$0" HEAD:refs/heads/main`,
		c.GitURL(0, "alice", devcluster.Repo))
	push.Dir = t.TempDir()
	push.Env = append(push.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1")
	must(t, n.Kill()) // So its disk is from before the push.
	if out, err := push.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	p.setRoundTrip(timeouts.MaxRoundTrip)
	must(t, n.Restart())
	await(t, "the node is ready", n.Ready)
	if packs, _ := filepath.Glob(filepath.Join(n.Dir, "packs", "files", "*", "*")); len(packs) == 0 {
		t.Error("the node says that it is ready, and lacks the pack of an acknowledged push")
	}
}

// The nodes expect 20 ms, and one of them 300. The links swing between no delay and more than any node waits for a peer.
func TestARoundTripThatIsSetWronglyLosesNoPush(t *testing.T) {
	t.Parallel()
	c := devcluster.Start(t, "--drain=0s")
	c.Nodes[1].Command = append(c.Nodes[1].Command, "--round-trip="+timeouts.MaxRoundTrip.String())
	p := restartBehindProxy(t, c, 0)
	var pushes atomic.Int64
	var pushers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(pushers.Wait)
	acknowledged := make([][]string, len(c.Nodes))
	for i := range c.Nodes {
		author, url := gittest.New(t), c.GitURL(i, fmt.Sprint("author", i), devcluster.Repo)
		pushers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				branch := fmt.Sprintf("refs/heads/from-%d-%d", i, n)
				author.Write("file", []byte(branch))
				commit := author.Commit()
				if author.Command("push", url, "HEAD:"+branch).Run() == nil {
					acknowledged[i] = append(acknowledged[i], fmt.Sprintf("%v\t%s\n", commit, branch))
					pushes.Add(1)
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		p.setRoundTrip(roundTrip)
		time.Sleep(5 * time.Second)
		p.setRoundTrip(0)
		goal := pushes.Load() + 6
		await(t, "pushes are acknowledged again", func() bool { return pushes.Load() >= goal })
	}
	stop()
	pushers.Wait()

	mirror := gittest.New(t)
	await(t, "everything is fetched", func() bool {
		return mirror.Command("fetch", c.GitURL(0, "mirror", devcluster.Repo)+"/~", "refs/heads/from-*:refs/heads/from-*").Run() == nil
	})
	mirror.Run("fsck", "--full")
	fetched := mirror.Run("for-each-ref", "--format=%(objectname)%09%(refname)")
	for _, line := range slices.Concat(acknowledged...) {
		if !strings.Contains(fetched+"\n", line) {
			t.Errorf("lost %s", line)
		}
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}
