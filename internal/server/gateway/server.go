package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"coppice.dev/coppice/internal/support/express"
	"coppice.dev/coppice/internal/support/lobby"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/typed"
)

const (
	// headerTimeout is how long a stranger may hold a connection without saying who they are.
	headerTimeout = 10 * time.Second
	// maxStrangers bounds the stacks and buffers of such connections. The lobby weighs what they send.
	maxStrangers = 8192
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

// clients has the connections of HTTP and SSH. The other half of the process's descriptors is for its stores and its peers.
var clients = lobby.New(lobby.Descriptors()/2, maxStrangers)

// AllowStrangers sets how much memory all requests may take before they have shown a credential.
func AllowStrangers(bytes int64) { clients.Allow(bytes) }

// connOf returns nil for a request that did not come by HTTP.
func connOf(ctx context.Context) net.Conn {
	if seat := lobby.SeatOf(ctx); seat != nil {
		return seat.Conn
	}
	return nil
}

// NewServer returns a server that no slow client can tie up. A request that may rightly last
// longer replaces its limits on reading and writing with ones on stalling, once it knows its caller.
func NewServer(handler http.Handler) *express.Server {
	return &express.Server{Takes: isGit, Wrap: meter, Server: &http.Server{
		ConnState: func(conn net.Conn, state http.ConnState) {
			switch conn = express.Socket(conn); state {
			case http.StateIdle:
				clients.Rest(conn)
			case http.StateClosed, http.StateHijacked:
				clients.Leave(conn)
				http2.leave(conn)
			default:
			}
		},
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return lobby.WithSeat(express.WithProbes(ctx, conn), clients.Enter(express.Socket(conn)))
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
	}}
}

func meter(ctx context.Context, _ net.Conn) net.Conn { return lobby.SeatOf(ctx).Metered() }

func isGit(r *http.Request) bool {
	_, ok := routeOf(r)
	return ok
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
// Every request passes it, so it also checks the head.
func reportPanics(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkHead(r); err != nil {
			w.Header().Set("Connection", "close")
			http.Error(w, err.Error(), http.StatusRequestHeaderFieldsTooLarge)
			return
		}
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
	first, err := loadKeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("loading the certificate: %w", err)
	}
	c := &certificate{certFile: certFile, keyFile: keyFile, current: &first, checked: time.Now()}
	return &tls.Config{
		MinVersion: tls.VersionTLS12, GetCertificate: c.get,
		NextProtos: []string{protocolHTTP1, protocolHTTP2}, GetConfigForClient: admitHello,
		DynamicRecordSizingDisabled: true, // Each record is a system call, and Git has no use for part of an answer.
	}, nil
}

func loadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	chain, err := typed.ReadFile(certFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := typed.ReadFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair([]byte(chain), []byte(key))
}

type certificate struct {
	certFile, keyFile string

	mu      sync.Mutex
	current *tls.Certificate
	checked time.Time
	loading chan *tls.Certificate // nil unless the files are being read
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.loading == nil && time.Since(c.checked) >= certificateCheckInterval {
		c.checked, c.loading = time.Now(), make(chan *tls.Certificate, 1)
		go c.load(c.loading)
	}
	if c.loading != nil {
		select {
		case next := <-c.loading:
			c.current, c.loading = cmp.Or(next, c.current), nil
		case <-time.After(max(time.Until(c.checked.Add(certificateCheckInterval)), time.Microsecond)): // The disk may hang.
		}
	}
	return c.current, nil
}

// load sends nil if it fails. The two files do not change at one moment, so a pair that does not match is expected.
func (c *certificate) load(loaded chan<- *tls.Certificate) {
	defer close(loaded)
	defer panics.Catch(nil)
	if next, err := loadKeyPair(c.certFile, c.keyFile); err != nil {
		slog.Warn("keeping the certificate in use, because its files cannot be loaded", "err", err)
	} else {
		loaded <- &next
	}
}
