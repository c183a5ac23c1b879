package proxies

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/test/knownbug"
)

// The states of a mock node.
const (
	ready   = "ready"
	unready = "unready"
	frozen  = "frozen"
	cutOff  = "cut off" // and yet to notice
	broken  = "broken"
	full    = "full"
)

// mockNode answers a client with its state, as soon as it has one byte of the body.
func mockNode(state *atomic.Value) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex()
		_, _ = r.Body.Read(make([]byte, 1))
		now := state.Load()
		switch {
		case now == frozen:
			<-r.Context().Done()
		case now == broken:
			panic(http.ErrAbortHandler)
		case r.URL.Path == "/dead-shard", r.URL.Path == "/readyz" && now == unready, r.URL.Path == "/" && now == cutOff:
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.URL.Path == "/" && now == full:
			state.Store(ready) // So a second try would succeed.
			w.WriteHeader(http.StatusTooManyRequests)
		}
		fmt.Fprint(w, now)
	}
}

// Each of these is a minute by default.
func TestNginxAllowsTenMinutesOfSilenceEachWay(t *testing.T) {
	config, err := os.ReadFile("../../deploy/nginx.conf")
	if err != nil {
		t.Fatal(err)
	}
	for _, timeout := range []string{"client_body_timeout", "send_timeout", "proxy_send_timeout", "proxy_read_timeout"} {
		if !regexp.MustCompile(`(?m)^    ` + timeout + ` +10m;`).Match(config) {
			t.Errorf("the server's %s is not 10m", timeout)
		}
	}
}

func TestWhichNodeNginxChooses(t *testing.T) {
	t.Parallel()
	var states [3]atomic.Value
	var edits []string
	for i := range states {
		states[i].Store(ready)
		node := httptest.NewServer(mockNode(&states[i]))
		t.Cleanup(node.Close)
		edits = append(edits, fmt.Sprint("git", i+1, ":7400"), node.Listener.Addr().String())
	}
	f := start(t, "nginx.conf", "", edits...)
	for _, c := range []struct {
		name, path, want string
		states           [3]string
		unfinished, once bool
	}{
		{name: "an upload is passed on from its start", states: [3]string{ready, ready, ready}, unfinished: true, want: "200 ready"},
		{name: "a node that drains or starts gets nothing", states: [3]string{unready, ready, unready}, want: "200 ready"},
		{name: "a frozen node is passed over", states: [3]string{ready, frozen, ready}, want: "200 ready"},
		{name: "a small request is sent again after a 503", states: [3]string{cutOff, ready, cutOff}, want: "200 ready"},
		{name: "a 429 is for Git to try again", states: [3]string{full, broken, broken}, once: true, want: "429 full"},
		{name: "a right 503 counts against no node", states: [3]string{ready, ready, ready}, path: "dead-shard", want: "503 ready"},
		{name: "with none ready, one that runs answers", states: [3]string{broken, unready, broken}, want: "200 unready"},
		{name: "a 503 is not followed by a try of a dead node", states: [3]string{broken, cutOff, broken}, want: "503 cut off"},
		{name: "nor if none is ready", states: [3]string{broken, unready, broken}, path: "dead-shard", want: "503 unready"},
		{name: "nor by one of a node that drains", states: [3]string{cutOff, unready, ready}, want: "200 ready"},
		{
			name: "with none running, nginx says so", states: [3]string{broken, broken, broken},
			want: "503 no node answers, and nothing was changed; try again shortly\n",
		},
	} {
		for i, state := range c.states {
			states[i].Store(state)
		}
		for range states {
			if got, err := f.post(c.path, c.unfinished); got != c.want {
				t.Errorf("%s: got %.40q, %v; want %q", c.name, got, err, c.want)
				break
			}
			if c.once {
				break
			}
		}
	}
}

// post returns the answer's status and body. An unfinished request keeps its own body open.
func (f *front) post(path string, unfinished bool) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	var body io.Reader = strings.NewReader("x")
	if unfinished {
		rest, end := io.Pipe()
		context.AfterFunc(ctx, func() { end.Close() })
		body = io.MultiReader(body, rest)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.url+"/"+path, body)
	f.check(err)
	answer, err := f.client.Do(request)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return fmt.Sprintf("%d %s", answer.StatusCode, text), err
}

func TestGitIsSoonerToldOfANodeThatFallsSilentThanTheAPIIs(t *testing.T) {
	t.Parallel()
	for config, limit := range map[string]string{"nginx.conf": "proxy_read_timeout   ", "haproxy.cfg": "timeout server "} {
		t.Run(config, func(t *testing.T) {
			t.Parallel()
			arrived := make(chan struct{}, 4)
			paused, resume := context.WithCancel(t.Context())
			defer resume()
			node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "demo") {
					arrived <- struct{}{}
					<-paused.Done()
				}
			}))
			t.Cleanup(node.Close)
			at := node.Listener.Addr().String()
			f := start(t, config, "", limit+"10m", limit+"1s", "git1:7400", at, "git2:7400", at, "git3:7400", at)
			mended := make(chan string, 1)
			go func() {
				got, _ := f.post("api/v1/repos/demo/lost/log", false)
				mended <- got
			}()
			select {
			case <-arrived:
			case got := <-mended:
				t.Fatalf("a mend got %q, and did not reach the node", got)
			}
			if got, err := f.post("demo.git/git-receive-pack", false); !strings.HasPrefix(got, "504 ") {
				t.Errorf("a push got %q, %v", got, err)
			}
			resume()
			if got := <-mended; got != "200 " {
				t.Errorf("a mend that was silent for longer got %q", got)
			}
		})
	}
}

func TestASilentNodeIsGivenNoLongerOverSSHThanAPushIs(t *testing.T) {
	t.Parallel()
	node, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	at := node.Addr().String()
	f := start(t, "haproxy.cfg", "", "timeout server 90s", "timeout server 1s", "git1:2222", at, "git2:2222", at, "git3:2222", at)
	conn, err := net.Dial("tcp", f.ssh)
	f.check(err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	io.WriteString(conn, "SSH-2.0-test\r\n")
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the client still waits")
	}
}

func TestAPushEndsSoonAfterItsNodeStopsAnsweringAltogether(t *testing.T) {
	t.Parallel()
	for _, config := range []string{"nginx.conf", "haproxy.cfg"} {
		t.Run(config, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "proxy-waits-an-hour-for-a-paused-node", "the push still waits")
			var paused atomic.Bool
			node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "demo") || paused.Load() {
					paused.Store(true)
					<-t.Context().Done()
				}
			}))
			t.Cleanup(node.Close)
			at := node.Listener.Addr().String()
			f := start(t, config, "", "git1:7400", at, "git2:7400", at, "git3:7400", at)
			ended := make(chan struct{})
			go func() {
				f.post("demo.git/git-receive-pack", false)
				close(ended)
			}()
			select {
			case <-ended:
			case <-time.After(15 * time.Second): // Two checks of the node's health have failed by then.
				t.Error("the push still waits")
			}
		})
	}
}
