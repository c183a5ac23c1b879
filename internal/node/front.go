package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/gateway"
)

const (
	// minDrain lets a client that has just seen this node ready get its connection in.
	minDrain = 300 * time.Millisecond
	// finishTimeout is how long the requests in flight have to finish, after the drain.
	finishTimeout = 30 * time.Second
)

// front is the port that clients call. It answers health checks from the start, and all else once
// the node has been wired.
type front struct {
	server      *http.Server
	handler     atomic.Pointer[http.Handler]
	connections atomic.Int64
	ssh         *gateway.SSHServer // or nil
	draining    chan struct{}
}

func (n *node) listen(context.Context) error {
	f := &front{draining: make(chan struct{})}
	f.server = gateway.NewServer(http.HandlerFunc(n.route))
	f.server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			f.connections.Add(1)
		case http.StateClosed, http.StateHijacked:
			f.connections.Add(-1)
		}
	}
	serve := f.server.Serve
	if n.cfg.TLSCert != "" {
		var err error
		if f.server.TLSConfig, err = gateway.LoadTLS(n.cfg.TLSCert, n.cfg.TLSKey); err != nil {
			return badKey("tls-cert", "%w", err)
		}
		serve = func(l net.Listener) error { return f.server.ServeTLS(l, "", "") }
	}
	// Each Git command is a new connection, and deadlines find the dead ones, so skip the costly extras.
	listen := net.ListenConfig{KeepAlive: -1}
	listen.SetMultipathTCP(false)
	listener, err := listen.Listen(context.Background(), "tcp", n.cfg.HTTP)
	if err != nil {
		return badKey("http", "%w", err)
	}
	n.front = f
	n.onStop(func() { f.server.Close() })
	go func() {
		if err := serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.fail(fmt.Errorf("serving clients: %w", err))
		}
	}()
	return nil
}

func (n *node) route(w http.ResponseWriter, r *http.Request) {
	switch handler := n.front.handler.Load(); {
	case r.URL.Path == "/healthz":
		answerCheck(w, true)
	case r.URL.Path == "/readyz":
		answerCheck(w, n.ready.Load())
	case handler == nil:
		w.Header().Set("Retry-After", "1")
		http.Error(w, "this node is starting; try again, or try another", http.StatusServiceUnavailable)
	default:
		(*handler).ServeHTTP(w, r)
	}
}

func answerCheck(w http.ResponseWriter, ok bool) {
	w.Header().Set("Connection", "close") // A checker's connection must not prolong a drain.
	if !ok {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// drain is the first thing done to stop. The node says that it is not ready, and gives up leading,
// but serves on for a while: a push is several requests, and a balancer takes time to notice.
func (n *node) drain() {
	slog.Info("draining")
	began := time.Now()
	wasReady := n.ready.Swap(false)
	close(n.front.draining)
	ctx, cancel := context.WithTimeout(context.Background(), n.cfg.Drain+finishTimeout)
	defer cancel()

	var handingOver sync.WaitGroup
	for _, member := range n.host.Members() {
		handingOver.Go(func() { member.StepDown(ctx) })
	}
	handingOver.Wait()
	for wasReady && time.Since(began) < n.cfg.Drain && (time.Since(began) < minDrain || n.front.connections.Load() > 0) {
		time.Sleep(readyPoll)
	}
	var finishing sync.WaitGroup
	defer finishing.Wait()
	if n.front.ssh != nil {
		finishing.Go(func() { n.front.ssh.Shutdown(ctx) })
	}
	if err := n.front.server.Shutdown(ctx); err != nil {
		slog.Warn("stopping with requests unfinished", "error", err)
		n.front.server.Close()
	}
}
