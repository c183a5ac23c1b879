package proxies

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

// as makes a request with a User-Agent, and returns its status, or 0.
func (f *front) as(agent, method, path string, body io.Reader) int {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, f.url+path, body)
	request.Header.Set("User-Agent", agent)
	answer, err := f.client.Do(request)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	return answer.StatusCode
}

func TestOnlyGitsPushIsGivenUpSoonWhenItsNodeIsPaused(t *testing.T) {
	t.Parallel()
	for _, config := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(config, func(t *testing.T) {
			t.Parallel()
			const git, push = "git/2.39.5", "/demo.git/git-receive-pack"
			var arrived atomic.Int32
			paused, resume := context.WithCancel(t.Context())
			defer resume()
			node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "demo") {
					arrived.Add(1)
					io.Copy(io.Discard, r.Body)
					<-paused.Done()
				}
			}))
			t.Cleanup(node.Close)
			at := node.Listener.Addr().String()
			f := start(t, config, "", " 90s", " 1s", "git1:7400", at, "git2:7400", at, "git3:7400", at)

			pack, packing := io.Pipe()
			patient := map[string]func() int{
				"a fetch":                 func() int { return f.as(git, http.MethodPost, "/demo.git/git-upload-pack", strings.NewReader("x")) },
				"a push with no sideband": func() int { return f.as("go-git/5", http.MethodPost, push, strings.NewReader("x")) },
				"a push that Git is slow to pack": func() int {
					return f.as(git, http.MethodPost, push, io.MultiReader(strings.NewReader("commands"), pack))
				},
			}
			failures := make(chan string)
			for what, do := range patient {
				go func() {
					if status := do(); status != http.StatusOK {
						failures <- fmt.Sprintf("%s got %d", what, status)
					} else {
						failures <- ""
					}
				}()
			}
			rpctest.Eventually(t, "they have reached the node", func() bool { return int(arrived.Load()) == len(patient) })
			advertised := f.as(git, http.MethodGet, "/demo.git/info/refs?service=git-receive-pack", nil)
			small := f.as(git, http.MethodPost, push, strings.NewReader("x"))
			large := advertised
			if config == "nginx.conf" { // HAProxy cannot tell it from one that Git is slow to pack.
				large = f.as(git, http.MethodPost, push, io.MultiReader(strings.NewReader("x")))
			}
			if advertised != http.StatusGatewayTimeout || small != advertised || large != advertised {
				t.Errorf("an advertisement, a small push and a large one got %d, %d and %d", advertised, small, large)
			}
			resume()
			packing.Close()
			for range patient {
				if failure := <-failures; failure != "" {
					t.Error(failure)
				}
			}
		})
	}
}

func TestHAProxyAsksANodeThatIsNotReadyOnlyWhileNoneIs(t *testing.T) {
	t.Parallel()
	var states [3]atomic.Value
	var edits []string
	for i := range states {
		states[i].Store(ready)
		node := httptest.NewServer(mockNode(&states[i]))
		t.Cleanup(node.Close)
		edits = append(edits, fmt.Sprint("git", i+1, ":7400"), node.Listener.Addr().String())
	}
	f := start(t, "haproxy.cfg", "", edits...)
	for _, c := range []struct {
		states [3]string
		want   string
	}{{[3]string{broken, unready, broken}, "200 unready"}, {[3]string{unready, unready, ready}, "200 ready"}} {
		for i, state := range c.states {
			states[i].Store(state)
		}
		inARow := 0
		rpctest.Eventually(t, fmt.Sprintf("of %q, every answer is %q", c.states, c.want), func() bool {
			inARow++
			if got, _ := f.post("", false); got != c.want {
				inARow = 0
			}
			return inARow == 2*len(states)
		})
	}
}
