package cache_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/cache"
	"coppice.dev/coppice/internal/server/gateway"
)

// lastWords are in the last bytes that a client sends before it leaves.
const lastWords = "goodbye"

// waking gives a cache what it finds after a pause: the end of a request, and behind it a close that it has yet to read.
type waking struct {
	net.Listener
	over <-chan struct{}
}

func (l waking) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return wakingConn{conn.(*net.TCPConn), l.over, new(atomic.Bool)}, nil
}

type wakingConn struct {
	*net.TCPConn
	over <-chan struct{}
	// aborted is set while the server is ending a read, which it waits for.
	aborted *atomic.Bool
}

func (c wakingConn) SetReadDeadline(at time.Time) error {
	c.aborted.Store(!at.IsZero() && at.Before(time.Now()))
	return c.TCPConn.SetReadDeadline(at)
}

func (c wakingConn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	for errors.Is(err, io.EOF) && !c.aborted.Load() {
		select {
		case <-c.over:
			return n, err
		case <-time.After(time.Millisecond):
		}
	}
	for bytes.Contains(p[:n], []byte(lastWords)) && !gateway.HasHungUp(c.TCPConn) {
		time.Sleep(time.Millisecond)
	}
	return n, err
}

func TestAWriteWhoseClientHasLeftIsNotSentHome(t *testing.T) {
	const post = "POST /write HTTP/1.1\r\nHost: cache\r\n"
	for name, c := range map[string]struct{ early, late string }{
		"with no body":          {late: "DELETE /" + lastWords + " HTTP/1.1\r\nHost: cache\r\n\r\n"},
		"with a body":           {late: post + "Content-Length: 7\r\n\r\n" + lastWords},
		"that has begun":        {post + "Content-Length: 7\r\n\r\n", lastWords},
		"that has begun chunks": {post + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n", "7\r\n" + lastWords + "\r\n0\r\n\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			var arrived atomic.Bool
			begun := make(chan struct{}, 1)
			upstream := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/healthz" {
					begun <- struct{}{}
					body, err := io.ReadAll(r.Body)
					arrived.Store(err == nil || bytes.Contains(body, []byte(lastWords)))
				}
			}))
			t.Cleanup(upstream.Close)
			proxy, err := cache.New(t.Context(), cache.Config{Upstream: upstream.URL, Dir: t.TempDir(), DiskBytes: 1 << 30})
			if err != nil {
				t.Fatal(err)
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			go proxy.Serve(t.Context(), waking{listener, t.Context().Done()}, nil)
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if c.early != "" {
				io.WriteString(conn, c.early)
				<-begun
			}
			io.WriteString(conn, c.late)
			conn.(*net.TCPConn).CloseWrite()
			bufio.NewReader(conn).ReadByte() // The cache has dealt with it.
			upstream.Close()                 // So has home.
			if arrived.Load() {
				t.Error("home got all of it")
			}
		})
	}
}
