package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/stack"
)

const (
	// headerTimeout is how long a stranger may hold a connection without saying who they are.
	headerTimeout = 10 * time.Second
	// idleTimeout spans a client's pause between the advertisement and its push.
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10
	// uploadWindowBytes is how far an HTTP/2 client may send ahead. Git with some versions of curl can
	// deadlock if the end of a push has to wait for the window, so it is as wide as memory allows.
	uploadWindowBytes = 4 << 20
	// An HTTP/2 connection keeps a buffer as large as the largest frame that it has read.
	maxFrameBytes = 64 << 10

	certificateCheckInterval = time.Second
)

// connKey finds an HTTP request's connection in its context.
type connKey struct{}

// connOf returns nil for a request that did not come by HTTP.
func connOf(ctx context.Context) net.Conn {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	return conn
}

// NewServer returns a server that no slow client can tie up. A request that may rightly last
// longer replaces its limits on reading and writing with ones on stalling, once it knows its caller.
func NewServer(handler http.Handler) *http.Server {
	http2 := &http2Connections{open: map[net.Conn]bool{}}
	return &http.Server{
		BaseContext: func(net.Listener) context.Context {
			return context.WithValue(context.Background(), http2Key{}, http2)
		},
		ConnState: http2.noteState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		Handler:           reportPanics(handler),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       httpStallLimit,
		WriteTimeout:      httpStallLimit,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxHTTP2Streams,
			MaxReadFrameSize:              maxFrameBytes,
			WriteByteTimeout:              httpStallLimit,
			MaxReceiveBufferPerConnection: uploadWindowBytes - 1, // net/http takes no more
			MaxReceiveBufferPerStream:     uploadWindowBytes - 1,
		},
	}
}

// Listen opens a port for HTTP. Each Git command is a new connection, and deadlines find the dead ones,
// so it skips the costly extras.
func Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	expectRequests(listener)
	return listener, nil
}

// reportPanics logs a panic that nothing else has caught, which net/http would log among its complaints about clients.
func reportPanics(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		stack.Grow()
		err := panics.Guard(func() error {
			handler.ServeHTTP(w, r)
			return nil
		})
		if err != nil {
			panic(http.ErrAbortHandler) // It drops the connection, so that half an answer cannot pass for a whole one.
		}
	})
}

// LoadTLS serves the certificate in these files, and takes up a new one soon after they change.
func LoadTLS(certFile, keyFile string) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("loading the certificate: %w", err)
	}
	c := &certificate{certFile: certFile, keyFile: keyFile, current: &first, checked: time.Now()}
	return rationHTTP2(&tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: c.get}), nil
}

type certificate struct {
	certFile, keyFile string

	mu      sync.Mutex
	current *tls.Certificate
	checked time.Time
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.checked) >= certificateCheckInterval {
		c.checked = time.Now()
		// The two files do not change at one moment, so a pair that does not match is expected.
		if next, err := tls.LoadX509KeyPair(c.certFile, c.keyFile); err != nil {
			slog.Warn("keeping the certificate in use, because its files cannot be loaded", "err", err)
		} else {
			c.current = &next
		}
	}
	return c.current, nil
}
