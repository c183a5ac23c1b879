package gateway

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/lobby"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	maxSessionsPerConnection = 32
	acceptRetryDelay         = 50 * time.Millisecond
	// loginTimeout is OpenSSH's, and lets a person check the host key and type a passphrase. The lobby bounds who waits.
	loginTimeout = 2 * time.Minute
)

// SSHServer serves Git over SSH to the holders of known keys.
type SSHServer struct {
	gateway *Gateway
	config  ssh.ServerConfig

	// draining ends when no new session may start, and open when those under way must stop.
	draining, open context.Context
	drain, close   context.CancelFunc
	connections    sync.WaitGroup
	// unread sums the backlogs of each key's connections.
	unread admit.Shares
}

// NewSSHServer returns a server with the cluster's host key, so that a client can be sent to any node.
func (g *Gateway) NewSSHServer() *SSHServer {
	s := &SSHServer{gateway: g}
	s.unread.Most = maxUnreadBytes
	s.open, s.close = context.WithCancel(context.Background())
	s.draining, s.drain = context.WithCancel(s.open)
	sound := ssh.SupportedAlgorithms() // The library's defaults have more, which use SHA-1.
	macs := slices.DeleteFunc(sound.MACs, func(name string) bool { return name == ssh.HMACSHA1 })
	// OpenSSH would choose ChaCha20, for which Go has no assembly on x86. Every client has AES too.
	ciphers := slices.DeleteFunc(sound.Ciphers, func(name string) bool { return name == ssh.CipherChaCha20Poly1305 })
	s.config = ssh.ServerConfig{
		ServerVersion: "SSH-2.0-Coppice", PublicKeyAuthAlgorithms: sound.PublicKeyAuths,
		Config: ssh.Config{KeyExchanges: sound.KeyExchanges, Ciphers: ciphers, MACs: macs},
	}
	return s
}

// hostKey is looked up each time, since a node may start on a copy of the catalog that is older than its secret.
func (s *SSHServer) hostKey() ssh.Signer {
	key, _ := ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(s.gateway.Catalog.Keys().SSHHost)) // It takes any Ed25519 key.
	return key
}

// Fingerprint is that of the host key, as SSH clients print it.
func (s *SSHServer) Fingerprint() string { return ssh.FingerprintSHA256(s.hostKey().PublicKey()) }

// identityKey finds the caller in the permissions of the key that was proved, and not in those of
// one that was only offered.
type identityKey struct{}

func identityOf(conn *ssh.ServerConn) auth.Identity {
	return conn.Permissions.ExtraData[identityKey{}].(auth.Identity)
}

// configure returns the configuration of one connection. A key that this node does not know may be new, but a client
// offers all that it has, so the node catches up only once.
func (s *SSHServer) configure(ctx context.Context) *ssh.ServerConfig {
	config, catchUp := s.config, sync.OnceValue(func() bool { return s.gateway.TryCatchUp(ctx) })
	config.AddHostKey(s.hostKey())
	config.PublicKeyCallback = func(conn ssh.ConnMetadata, key ssh.PublicKey) (*ssh.Permissions, error) {
		who, err := auth.CheckKey(s.gateway.Catalog, userName(conn.User()), key)
		if errors.Is(err, auth.ErrUnrecognised) && catchUp() {
			who, err = auth.CheckKey(s.gateway.Catalog, userName(conn.User()), key)
		}
		if err != nil {
			return nil, err
		}
		return &ssh.Permissions{ExtraData: map[any]any{identityKey{}: who}}, nil
	}
	return &config
}

// Serve accepts connections until Shutdown.
func (s *SSHServer) Serve(listener net.Listener) {
	s.connections.Add(1)
	defer s.connections.Done()
	stopWatching := context.AfterFunc(s.draining, func() { _ = listener.Close() })
	defer stopWatching()
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Warn("cannot accept an SSH connection", "err", err)
			time.Sleep(acceptRetryDelay)
		default:
			seat := clients.Enter(conn)
			s.connections.Go(func() { s.serveConnection(seat) })
		}
	}
}

// Shutdown lets the sessions under way finish, until ctx ends.
func (s *SSHServer) Shutdown(ctx context.Context) {
	defer s.close()
	stopWatching := context.AfterFunc(ctx, s.close)
	defer stopWatching()
	s.drain()
	s.connections.Wait()
}

func (s *SSHServer) serveConnection(seat *lobby.Seat) {
	defer panics.Catch(nil)
	raw := seat.Conn
	defer clients.Leave(raw)
	ctx, hangUp := context.WithCancel(s.open)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	if awaitHandshake(ctx, seat, admit.Caller{Credential: seat.Network()}, admit.New, loginTimeout) != nil {
		_, _ = io.WriteString(raw, errOverloaded.Message+"\r\n") // A client skips any line before the version, and ssh -v shows it.
		return
	}
	proxy := &proxied{Conn: seat.Metered(), seat: seat}
	backlog := &backlog{proxied: proxy, shares: &s.unread}
	conn, channels, requests, err := ssh.NewServerConn(backlog, s.configure(ctx))
	if err != nil {
		slog.Log(ctx, s.gateway.logs.strangers.level(slog.LevelInfo), "an SSH client was refused",
			"from", raw.RemoteAddr().String(), "forwarded_for", proxy.client, "err", fmt.Sprintf("%.1000v", err))
		return
	}
	_ = raw.SetDeadline(time.Time{})
	go ssh.DiscardRequests(requests)
	key := identityOf(conn).ID
	if !seat.Claim(key) {
		return
	}
	defer backlog.restart("")
	stopBeating := beat(func() { _, _, _ = conn.SendRequest("keepalive@openssh.com", false, nil) }) // A session finds out if it fails.
	defer stopBeating()

	ended := make(chan struct{}, maxSessionsPerConnection)
	for sessions := 0; ; {
		// A connection may be reused for several commands, but is not kept for ever without any.
		var idle <-chan time.Time
		var draining <-chan struct{}
		if sessions == 0 {
			backlog.restart(key)
			clients.Rest(raw)
			idle, draining = time.After(idleTimeout), s.draining.Done()
		}
		select {
		case offer, ok := <-channels:
			if !ok || !seat.Claim(key) {
				return
			}
			if offer.ChannelType() != "session" || sessions == maxSessionsPerConnection {
				_ = offer.Reject(ssh.Prohibited, "only a few Git sessions may be opened")
				continue
			}
			sessions++
			s.connections.Go(func() {
				s.serveSession(ctx, raw, conn, backlog, offer, hangUp)
				ended <- struct{}{}
			})
		case <-ended:
			sessions--
		case <-draining:
			// The client hangs up when it has read the last of its answer.
			defer time.AfterFunc(time.Second, hangUp).Stop()
			_ = conn.Wait()
			return
		case <-idle:
			return
		}
	}
}
