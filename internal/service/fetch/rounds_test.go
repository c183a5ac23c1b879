package fetch_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

const release = "refs/tags/release"

// twoBranches has a trunk and a topic that each have four commits of their own, and a tag where they part.
func twoBranches(t *testing.T) *world {
	w := newWorld(t, 0)
	w.push(topic, w.edit(trunk, "README", 0), w.tips[trunk])
	w.push(release, w.tips[trunk], w.tips[trunk])
	for version := range 4 {
		w.edit(trunk, "README", version+1)
		w.edit(topic, "notes", version)
	}
	return w
}

// oldClient is stock Git, speaking version 0 over HTTP.
type oldClient struct {
	*gittest.Repo
	mu sync.Mutex
	// between runs before the second of posts.
	between func()
	posts   int
}

// cloneInVersion0 fetches each branch's tip.
func (w *world) cloneInVersion0() *oldClient {
	c := &oldClient{Repo: gittest.New(w.t)}
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if r.Method == http.MethodPost {
			c.posts++
		}
		if c.posts == 2 && c.between != nil {
			c.between()
			c.between = nil
		}
		w.ServeHTTP(out, r)
	}))
	w.t.Cleanup(server.Close)
	c.Run("config", "protocol.version", "0")
	c.Run("remote", "add", "origin", server.URL)
	must(0, c.fetch("--depth=1 origin", nil))
	return c
}

// fetch runs between once it has been told its boundary. Whether or not it succeeds, it must leave the clone sound.
func (c *oldClient) fetch(args string, between func()) error {
	c.mu.Lock()
	c.between, c.posts = between, 0
	c.mu.Unlock()
	_, err := c.Try(nil, append([]string{"fetch", "--quiet"}, strings.Fields(args)...)...)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Run("log", "--all")
	c.Run("fsck", "--full")
	return err
}

func TestVersion0DeepensWhatItWantsWhateverMovesBetweenItsRequests(t *testing.T) {
	for args, commits := range map[string]string{"--deepen=1 origin main": "2", "--depth=1000000 origin main": "5", "--unshallow origin": "5"} {
		t.Run(args, func(t *testing.T) {
			w := twoBranches(t)
			client := w.cloneInVersion0()
			err := client.fetch(args, func() {
				w.push(topic, object.ID{})
				if strings.HasSuffix(args, "main") { // Otherwise topic is wanted, and is served for the grace period.
					w.reclaim(topic)
					w.Cache.Lose()
					w.reconnect(w.Packs)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			if got := client.Run("rev-list", "--count", "origin/main"); got != commits {
				t.Errorf("main has %s commits, and not %s", got, commits)
			}
		})
	}
}

func TestVersion0OverHTTPIsRefusedWhatARefCouldTakeBack(t *testing.T) {
	for _, args := range []string{"--unshallow origin main", "--shallow-exclude=release origin main"} {
		t.Run(args, func(t *testing.T) {
			w := twoBranches(t)
			client := w.cloneInVersion0()
			if err := client.fetch(args, nil); err == nil || !strings.Contains(err.Error(), "use protocol.version=2") {
				t.Errorf("the fetch ended in %v", err)
			}
			client.Run("config", "protocol.version", "2")
			if err := client.fetch(args, nil); err != nil {
				t.Errorf("in version 2 it ended in %v", err)
			}

			client = w.cloneInVersion0()
			client.Run("remote", "set-url", "origin", w.serveStream())
			if err := client.fetch(args, nil); err != nil {
				t.Errorf("on one stream it ended in %v", err)
			}
		})
	}
}

func TestVersion0UnshallowsWhatItWantsBesideADeletedBranch(t *testing.T) {
	w := twoBranches(t)
	client := w.cloneInVersion0()
	w.push(topic, object.ID{})
	err := client.fetch("--unshallow origin", func() { w.reclaim(topic) })
	if err != nil || client.Run("rev-list", "--count", "origin/main") != "5" {
		t.Errorf("main was not unshallowed: %v", err)
	}
}

func TestVersion0OnOneStreamSendsNoPackForAnotherBoundary(t *testing.T) {
	w := newWorld(t, 0)
	commits := w.longTrunk(5)
	w.push(release, commits[1], commits[1])
	args := &protocol.FetchRequest{Wants: commits[5:], Shallows: commits[5:], DeepenNot: []string{"release"}}
	request, haves := w.request(args), new(strings.Reader)
	request.Flush = func() error {
		w.push(release, commits[3], commits[3])
		for _, k := range w.compact(trunk) {
			w.Packs.Delete(t.Context(), k.Location)
		}
		haves.Reset("0009done\n")
		return nil
	}
	var answer strings.Builder
	if served, err := w.fetcher.ServeV0(t.Context(), &answer, protocol.NewReader(haves), request, false); err == nil &&
		!strings.Contains(answer.String(), "PACK\x00\x00\x00\x02\x00\x00\x00\x09") {
		t.Errorf("it was told of three more commits, and the answer was %.200q, %+v", &answer, served)
	}
}

// Some libraries ask for their boundary and their pack at once.
func TestVersion0MayUnshallowAnyBranchInOneRequest(t *testing.T) {
	w := twoBranches(t)
	args := &protocol.FetchRequest{Wants: w.listed(trunk), Shallows: w.listed(trunk, topic), Depth: protocol.InfiniteDepth}
	var answer strings.Builder
	served, err := w.fetcher.ServeV0(t.Context(), &answer, protocol.NewReader(strings.NewReader("0009done\n")), w.request(args), true)
	if !served.Sent || !strings.Contains(answer.String(), fmt.Sprint("unshallow ", w.tips[topic])) {
		t.Errorf("the answer was %.200q, %v", &answer, err)
	}
}

// Such a fetch unshallows nothing, so Git's own check covers all that it could lack.
func TestAnExclusionThatMovesBetweenRequestsBreaksNoClone(t *testing.T) {
	for steps := range 4 {
		w := twoBranches(t)
		var commits []object.ID
		client := w.cloneInVersion0()
		for version := range 5 {
			commits = append(commits, w.edit(trunk, "later", version))
		}
		w.push(release, commits[1], commits[1])
		err := client.fetch("--no-tags --shallow-exclude=release origin main", func() { w.push(release, commits[steps], commits[steps]) })
		if err != nil && steps == 1 {
			t.Errorf("with nothing moved, the fetch ended in %v", err)
		}
	}
}
