package api_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/silence"
	"coppice.dev/coppice/internal/support/wait"
)

// pipes is a listener that takes no real time.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	p <- theirs
	return ours, nil
}

// dawdler takes an hour over each read.
type dawdler struct{ io.Reader }

func (d dawdler) Read(p []byte) (int, error) {
	time.Sleep(time.Hour)
	return d.Reader.Read(p[:1])
}

func TestTheClientTellsASilentNodeFromASlowOne(t *testing.T) {
	const never = 1000 * time.Hour
	for _, c := range []struct {
		name, method string
		// The node pauses before its answer, and after each byte of it. If once is set, it does so only in the first call.
		before, within, health time.Duration
		once, dawdles          bool
		want                   error
		calls                  int32
	}{
		{name: "a paused node", method: "GET", before: never, health: never, want: api.ErrStopped, calls: 1},
		{name: "one that is paused midway", method: "GET", within: never, health: never, want: api.ErrStopped, calls: 1},
		{name: "one behind a balancer", method: "GET", within: never, once: true, calls: 2},
		{name: "a change is not repeated", method: "POST", before: never, once: true, want: silence.Err, calls: 1},
		{name: "a node that is slow to begin", method: "GET", before: 10 * time.Minute, calls: 4},
		{name: "one that is slow to send", method: "POST", within: 80 * time.Second, calls: 1},
		{name: "a slow caller", method: "POST", within: time.Second, dawdles: true, calls: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var calls atomic.Int32
			server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				if r.URL.Path == "/healthz" {
					wait.For(r.Context(), c.health)
					return
				}
				before, within := c.before, c.within
				if calls.Add(1) > 1 && c.once {
					before, within = 0, 0
				}
				wait.For(r.Context(), before)
				for _, b := range []byte(`{"a":1}`) {
					w.Write([]byte{b})
					http.NewResponseController(w).Flush()
					wait.For(r.Context(), within)
				}
			})}
			listener := make(pipes)
			go server.Serve(listener)
			defer server.Close()
			client := &api.Client{URL: "http://coppice", Transport: &http.Transport{DialContext: listener.dial}}
			ctx, cancel := context.WithTimeout(t.Context(), never/10)
			defer cancel()
			var err error
			if c.dawdles {
				var body io.ReadCloser
				if body, err = client.Open(ctx, c.method, "/", dawdler{strings.NewReader("pack")}); err == nil {
					_, err = io.ReadAll(dawdler{body})
					body.Close()
				}
			} else {
				err = client.Do(ctx, c.method, "/", nil, &struct{}{})
			}
			if !errors.Is(err, c.want) || calls.Load() != c.calls {
				t.Errorf("%s: %d calls ended with %v, and not %d with %v", c.name, calls.Load(), err, c.calls, c.want)
			}
		})
	}
}
