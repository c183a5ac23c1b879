package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/support/express"
)

// finishTimeout is how long the requests in flight have to finish, after the drain. With the usual drain it
// leaves time to close the stores within 30 s, which is how long Kubernetes waits unless it is told otherwise.
const finishTimeout = 20 * time.Second

// front is the port that clients call. It answers health checks from the start, and all else once
// the node has been wired.
type front struct {
	server  *express.Server
	handler atomic.Pointer[http.Handler]
	ssh     *gateway.SSHServer // or nil
	// draining is closed when the node begins to stop, and closing when it takes no more requests.
	draining, closing chan struct{}
	// awaited says why a node that is starting is not ready yet.
	awaited atomic.Pointer[func() string]
}

const catchingUp = "it is catching up"

func (f *front) await(reason string) { f.awaited.Store(new(func() string { return reason })) }

func (n *node) listen(context.Context) error {
	f := &front{draining: make(chan struct{}), closing: make(chan struct{})}
	f.await(catchingUp)
	f.server = gateway.NewServer(http.HandlerFunc(n.route))
	if n.cfg.TLSCert != "" {
		var err error
		if f.server.TLSConfig, err = gateway.LoadTLS(n.cfg.TLSCert, n.cfg.TLSKey); err != nil {
			return badKey("tls-cert", "%w", err)
		}
	}
	listener, err := gateway.Listen(n.cfg.HTTP)
	if err != nil {
		return badKey("http", "%w", err)
	}
	n.front = f
	n.onStop(func() { f.server.Close() })
	go func() {
		if err := f.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.fail(fmt.Errorf("serving clients: %w", err))
		}
	}()
	return nil
}

func (n *node) route(w http.ResponseWriter, r *http.Request) {
	if n.unready() != "" { // A balancer of connections cannot move one that a cache or a proxy keeps open.
		w.Header().Set("Connection", "close")
	}
	switch handler := n.front.handler.Load(); {
	case r.URL.Path == "/healthz":
		answerCheck(w, r, "")
	case r.URL.Path == "/readyz":
		answerCheck(w, r, cmp.Or(n.unready(), alreadyTried(r)))
	case handler == nil:
		n.refuseWhileStarting(w)
	default:
		gateway.AssumeOrigin(r, n.cfg.PublicURL)
		(*handler).ServeHTTP(w, r)
	}
}

func (n *node) refuseWhileStarting(w http.ResponseWriter) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, "this node is starting, so try again or try another; "+n.unready(), http.StatusServiceUnavailable)
}

// unready says why the node should be sent no clients, or nothing if it is ready.
func (n *node) unready() string {
	switch {
	case n.front.stopping():
		return "it is stopping"
	case !n.ready.Load():
		return (*n.front.awaited.Load())()
	}
	return n.catalog.Trouble()
}

// alreadyTried lets a proxy that has been refused ask for any ready node but those at some addresses.
func alreadyTried(r *http.Request) string {
	own := fmt.Sprint(r.Context().Value(http.LocalAddrContextKey))
	if slices.Contains(strings.Split(r.Header.Get("X-Coppice-Tried"), ","), own) {
		return "it has been tried"
	}
	return ""
}

func answerCheck(w http.ResponseWriter, r *http.Request, trouble string) {
	gateway.NoteProbe(r)
	if trouble != "" {
		http.Error(w, "not ready: "+trouble, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

func (f *front) stopping() bool {
	select {
	case <-f.draining:
		return true
	default:
		return false
	}
}

// drain is the first thing done to stop. The node says that it is not ready, and gives up leading,
// but serves on for a while: a push is several requests, and a balancer takes time to notice. That no
// client is connected proves nothing, since each Git command makes a new connection.
func (n *node) drain() {
	slog.Info("draining")
	began := time.Now()
	wasReady := n.ready.Swap(false)
	close(n.front.draining)
	ctx, cancel := context.WithTimeout(context.Background(), n.cfg.Drain+finishTimeout)
	defer cancel()

	var finishing, handingOver sync.WaitGroup
	defer finishing.Wait()
	finishing.Go(func() { n.lander.Shutdown(ctx) })
	for _, member := range n.host.Members() {
		handingOver.Go(func() { member.StepDown(ctx) })
	}
	handingOver.Wait()
	for wasReady && time.Since(began) < n.cfg.Drain && !n.cfg.Hurried() {
		time.Sleep(readyPoll)
	}
	close(n.front.closing)
	if n.front.ssh != nil {
		finishing.Go(func() { n.front.ssh.Shutdown(ctx) })
	}
	if err := n.front.server.Shutdown(ctx); err != nil {
		slog.Warn("stopping with requests unfinished", "error", err)
		n.front.server.Close()
	}
}
