package etcdgroup

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/panics"
)

// peerServer serves etcd's HTTP traffic on connections that the rpc server has authenticated. That is copies of a
// database, and questions about members and versions.
type peerServer struct {
	http   http.Server
	conns  chan net.Conn
	closed chan struct{}
}

// servePeers routes each request by its connection's server name. A nil handler means that the
// member has yet to rejoin, and must not be heard from.
func servePeers(server *rpc.Server, addr string, handlerFor func(serverName string) http.Handler) *peerServer {
	p := &peerServer{conns: make(chan net.Conn), closed: make(chan struct{})}
	p.http = http.Server{
		ReadHeaderTimeout: rafthttp.DefaultConnReadTimeout,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch handler := handlerFor(r.TLS.ServerName); {
			case r.Host != addr:
				// Hanging up makes the caller look its address up again.
				w.Header().Set("Connection", "close")
				http.Error(w, rpc.ErrMisdirected.Error(), http.StatusMisdirectedRequest)
			case handler == nil || strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix):
				http.Error(w, errNotRunning.Error(), http.StatusServiceUnavailable)
			default:
				serveGuarded(handler, w, r)
			}
		}),
	}
	server.Divert(func(conn *tls.Conn) {
		select {
		case p.conns <- conn:
		case <-p.closed:
			conn.Close()
		}
	})
	go p.http.Serve(p) //nolint:errcheck // It ends only when closed.
	return p
}

// serveGuarded reports a bug loudly, and breaks the connection so that the peer cannot take it for success.
func serveGuarded(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	if panics.Guard(func() error { return serveEtcd(handler, w, r) }) != nil {
		panic(http.ErrAbortHandler)
	}
}

// serveEtcd returns the errors that etcd panics with on purpose, to hang up on a message that it refuses.
func serveEtcd(handler http.Handler, w http.ResponseWriter, r *http.Request) (refusal error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case runtime.Error:
			panic(cause)
		case error:
			refusal = cause
		default:
			panic(cause)
		}
	}()
	handler.ServeHTTP(w, r)
	return nil
}

func (p *peerServer) close() { p.http.Close() }

// Accept implements net.Listener.
func (p *peerServer) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. The HTTP server calls it once.
func (p *peerServer) Close() error {
	close(p.closed)
	return nil
}

// Addr implements net.Listener.
func (p *peerServer) Addr() net.Addr { return &net.TCPAddr{} }
