package cache

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// spareConns are kept fresh, since a handshake is one or two more long trips. Up to maxIdleConns stay for idleLife.
	spareConns, maxIdleConns = 4, 512
	idleLife                 = 45 * time.Second
	// A connection stays with the node that it first reached, which closes it with any answer once it is not ready. So one is
	// fresh, and carries a client's request, only for freshFor after it was last asked something. That is less than a node's drain.
	freshFor = 2 * time.Second
	// The spare ones are renewed each probeInterval. Home is away if nothing at all comes from it in the awayAfter that follows.
	probeInterval, awayAfter = time.Second, 10 * time.Second
	// maxResentBytes bounds a fetch's request that is kept to be sent again.
	maxResentBytes = 64 << 10
)

var (
	errUnsent = errors.New("no connection")
	errAway   = fmt.Errorf("it has been silent for %v", awayAfter)
)

// home is the transport to the cluster. It pools connections itself, because http.Transport cannot open one before it is
// needed, and a long recipe ends with the loss of its own. It sends nothing twice that could change anything.
type home struct {
	url    *url.URL
	dialer *http.Transport
	// heard counts the reads that have brought something.
	heard atomic.Int64

	mu sync.Mutex
	// idle is in order of when each was last asked. warming counts the probes that will add to it.
	idle    []idleConn
	warming int
	// present ends when home is found to be away, and with it every open request.
	present context.Context
	leave   context.CancelFunc
	// unreachable is what the log last said.
	unreachable bool
}

type idleConn struct {
	*http.ClientConn
	asked time.Time
}

func newHome(at *url.URL, dial func(ctx context.Context, network, address string) (net.Conn, error)) *home {
	h := &home{url: at}
	h.present, h.leave = context.WithCancel(context.Background())
	h.dialer = &http.Transport{
		Proxy: http.ProxyFromEnvironment, DisableCompression: true, ReadBufferSize: 64 << 10, WriteBufferSize: 64 << 10,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return heardConn{conn, &h.heard}, nil
		},
	}
	return h
}

type heardConn struct {
	net.Conn
	heard *atomic.Int64
}

func (c heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.heard.Add(int64(min(n, 1)))
	return n, err
}

// RoundTrip implements http.RoundTripper. A read that fails on an old connection is sent once more, on a new one.
func (h *home) RoundTrip(r *http.Request) (*http.Response, error) {
	isShortFetch := postsTo(r, serviceFetch) && r.ContentLength > 0 && r.ContentLength <= maxResentBytes
	if mayResend := r.Method == http.MethodGet && r.ContentLength == 0 || isShortFetch; !mayResend {
		return h.send(h.take(0, freshFor), r)
	}
	first, second := *r, *r
	if isShortFetch {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return nil, err
		}
		first.Body, second.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	}
	conn := h.take(0, freshFor)
	answer, err := h.send(conn, &first)
	if err == nil || conn == nil || errors.Is(err, errAway) || r.Context().Err() != nil {
		return answer, err
	}
	return h.send(nil, &second)
}

// send makes one attempt, on a new connection if conn is nil.
func (h *home) send(conn *http.ClientConn, r *http.Request) (answer *http.Response, err error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	h.mu.Lock()
	unwatch := context.AfterFunc(h.present, func() { cancel(errAway) })
	h.mu.Unlock()
	takeBack := func() {}
	end := func() {
		takeBack()
		unwatch()
		cancel(nil)
	}
	if conn == nil {
		port := cmp.Or(h.url.Port(), map[string]string{"http": "80", "https": "443"}[h.url.Scheme])
		if conn, err = h.dialer.NewClientConn(ctx, h.url.Scheme, net.JoinHostPort(h.url.Hostname(), port)); err != nil {
			defer end()
			return nil, fmt.Errorf("%w: %w", errUnsent, cmp.Or(context.Cause(ctx), err))
		}
	}
	if from, has := ctx.Value(clientKey{}).(*client); has {
		takeBack = from.leaveToHome()
		conn.SetStateHook(func(conn *http.ClientConn) { // RoundTrip reports no failure until a read of the upload has returned.
			if conn.Err() != nil {
				takeBack()
			}
		})
	}
	asked := time.Now()
	if answer, err = conn.RoundTrip(r.WithContext(ctx)); err != nil {
		defer end()
		_ = conn.Close()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	body := answer.Body
	answer.Body = closingBody{body, sync.OnceFunc(func() {
		_ = body.Close() // That closes the connection too, unless all has been read.
		h.put(idleConn{conn, asked})
		end()
	})}
	return answer, nil
}

type closingBody struct {
	io.Reader
	close func()
}

func (b closingBody) Close() error {
	b.close()
	return nil
}

// take returns the idle connection that was asked last, among those of an age, or nil.
func (h *home) take(leastAge, mostAge time.Duration) *http.ClientConn {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.idle = slices.DeleteFunc(h.idle, func(conn idleConn) bool {
		if time.Since(conn.asked) > idleLife {
			_ = conn.Close()
		}
		return conn.Err() != nil
	})
	i := h.firstSince(time.Now().Add(-leastAge)) - 1
	if i < 0 || time.Since(h.idle[i].asked) > mostAge {
		return nil
	}
	conn := h.idle[i].ClientConn
	h.idle = slices.Delete(h.idle, i, i+1)
	return conn
}

// firstSince returns the place of the first idle connection that was asked after a time. It is called with mu held.
func (h *home) firstSince(t time.Time) int {
	return sort.Search(len(h.idle), func(i int) bool { return h.idle[i].asked.After(t) })
}

func (h *home) put(conn idleConn) {
	conn.SetStateHook(nil)
	h.mu.Lock()
	defer h.mu.Unlock()
	if conn.Available() == 0 || len(h.idle) >= maxIdleConns {
		_ = conn.Close()
		return
	}
	h.idle = slices.Insert(h.idle, h.firstSince(conn.asked), conn)
}

// keepWarm probes home on as many connections as will be lacking, until ctx ends. It takes none that is still fresh.
func (h *home) keepWarm(ctx context.Context) {
	for ticks := time.Tick(probeInterval); ; {
		h.mu.Lock()
		young := len(h.idle) - h.firstSince(time.Now().Add(-probeInterval/2))
		lacking := max(spareConns-young-h.warming, 1)
		h.warming += lacking
		h.mu.Unlock()
		for range lacking {
			go h.probe(ctx, h.take(freshFor, idleLife))
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			for conn := h.take(0, idleLife); conn != nil; conn = h.take(0, idleLife) {
				_ = conn.Close()
			}
			return
		}
	}
}

// probe makes a request, without which home would soon close a new connection.
func (h *home) probe(ctx context.Context, conn *http.ClientConn) {
	ctx, cancel := context.WithTimeoutCause(ctx, awayAfter, errAway)
	defer cancel()
	heard := h.heard.Load()
	r, _ := http.NewRequestWithContext(ctx, http.MethodGet, h.url.JoinPath("healthz").String(), nil) // The URL has been parsed.
	answer, err := h.send(conn, r)
	if err == nil {
		_, _ = io.CopyN(io.Discard, answer.Body, 1<<10)
		_ = answer.Body.Close()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.warming--
	if errors.Is(context.Cause(ctx), errAway) && h.heard.Load() == heard {
		h.leave()
		h.present, h.leave = context.WithCancel(context.Background())
	}
	switch {
	case err == nil && h.unreachable:
		slog.Info("home can be reached again")
	case err != nil && !h.unreachable && !errors.Is(err, context.Canceled):
		slog.Warn("home cannot be reached", "err", err)
	}
	h.unreachable = err != nil
}

// describe words a failure for a client.
func (h *home) describe(err error) string {
	if refused, is := errors.AsType[refusal](err); is {
		return string(refused)
	}
	return fmt.Sprintf("this cache cannot reach its home, %s: %v", h.url.Host, err)
}

// refusal is what home has said.
type refusal string

func (r refusal) Error() string { return string(r) }

// refusalOf reads an answer that has failed. If a proxy made it, it says only what its status does.
func refusalOf(answer *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(answer.Body, 1<<10)) // What has come will do.
	if answer.Header.Get("X-Request-Id") == "" || len(text) == 0 {
		return errors.New(answer.Status)
	}
	return refusal(strings.TrimSpace(string(text)))
}
