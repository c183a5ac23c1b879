package gateway_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func writeCertificate(t *testing.T, certFile, keyFile string) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		IsCA: true, BasicConstraintsValid: true,
	}
	template.Subject.CommonName = rand.Text()
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	const saved = "\ufeff%s" // with a byte order mark, as editors on Windows do
	os.WriteFile(certFile, fmt.Appendf(nil, saved, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})), 0o600)
	os.WriteFile(keyFile, fmt.Appendf(nil, saved, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600)
}

// serveTLS serves HTTPS until the test ends, with the certificate that is in two files.
func serveTLS(t *testing.T, handler http.HandlerFunc) (addr, certFile, keyFile string) {
	certFile, keyFile = filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	writeCertificate(t, certFile, keyFile)
	server := gateway.NewServer(handler)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		server.TLSConfig, err = gateway.LoadTLS(certFile, keyFile)
	}
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String(), certFile, keyFile
}

func TestStockGitOverHTTPSWithACertificateThatChanges(t *testing.T) {
	g := gatewaytest.New(t, pushtest.NewCluster(t))
	var major atomic.Int64
	handler := g.Handler(http.NotFoundHandler())
	addr, certFile, keyFile := serveTLS(t, func(w http.ResponseWriter, r *http.Request) {
		major.Store(int64(r.ProtoMajor))
		handler.ServeHTTP(w, r)
	})

	url := fmt.Sprintf("https://alice:%s@%s/demo.git", g.Token(auth.Write), addr)
	for _, version := range []string{"HTTP/1.1", "HTTP/2"} {
		// Git trusts only the certificate that is in the file now.
		writeCertificate(t, certFile, keyFile)
		time.Sleep(time.Second)
		pusher, fetcher := gittest.New(t), gittest.New(t)
		for _, repo := range []*gittest.Repo{pusher, fetcher} {
			repo.Run("config", "http.sslCAInfo", certFile)
			repo.Run("config", "http.version", version)
		}
		noise := make([]byte, 3<<20)
		rand.Read(noise)
		pusher.Write("big", noise)
		tip := pusher.Commit()
		pusher.Run("push", url, "HEAD:refs/heads/"+version)
		fetcher.Run("fetch", url, version)
		if got := fetcher.Run("rev-parse", "FETCH_HEAD"); got != tip || major.Load() != 1 {
			t.Errorf("%s: fetched %s, not %s, over HTTP/%d", version, got, tip, major.Load())
		}
	}
}

// Each connection of HTTP/2 may keep 4 MiB that its client has sent ahead.
func TestOnlySomeConnectionsGetHTTP2AndGitIsServedWithout(t *testing.T) {
	g := gatewaytest.New(t, pushtest.NewCluster(t))
	addr, certFile, _ := serveTLS(t, g.Handler(http.NotFoundHandler()).ServeHTTP)
	var conns []net.Conn
	hangUp := func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
	defer hangUp()
	// dial counts the protocols that some more connections get.
	dial := func(count int, offered ...string) map[string]int {
		got := map[string]int{}
		for range count {
			conn, err := tls.Dial("tcp", addr, &tls.Config{NextProtos: offered, InsecureSkipVerify: true}) //nolint:gosec
			if err != nil {
				continue
			}
			const prefaceAndSettings = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
			protocol := conn.ConnectionState().NegotiatedProtocol
			if protocol == "h2" {
				fmt.Fprint(conn, prefaceAndSettings) // or it would soon be closed
			}
			conns = append(conns, conn)
			got[protocol]++
		}
		return got
	}
	either, only := dial(70, "h2", "http/1.1"), dial(140, "h2")
	if either["http/1.1"] != 70 || only["h2"] != 140 {
		t.Errorf("clients of both versions got %v, and those of HTTP/2 alone %v", either, only)
	}
	var open atomic.Int64
	var reads sync.WaitGroup
	for _, conn := range conns {
		if conn.(*tls.Conn).ConnectionState().NegotiatedProtocol == "h2" {
			reads.Go(func() {
				conn.SetReadDeadline(time.Now().Add(time.Second))
				if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
					open.Add(1)
				}
			})
		}
	}
	reads.Wait()
	if open.Load() > 128 {
		t.Errorf("%d connections of HTTP/2 are open, so strangers did not give up their places", open.Load())
	}
	repo := gittest.New(t)
	repo.Run("-c", "http.sslCAInfo="+certFile, "-c", "http.version=HTTP/2", "fetch",
		fmt.Sprintf("https://alice:%s@%s/demo.git", g.Token(auth.Read), addr), "main")
	hangUp()
	for began := time.Now(); gateway.HTTP2Connections() > 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the places were not given back")
		}
	}
}

func TestStockGitThroughAProxyThatSpeaksOnlyHTTP2(t *testing.T) {
	g := gatewaytest.New(t, pushtest.NewCluster(t))
	addr, _, _ := serveTLS(t, func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 2 {
			t.Errorf("a request came by %s", r.Proto)
		}
		g.Handler(http.NotFoundHandler()).ServeHTTP(w, r)
	})
	transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: &tls.Config{InsecureSkipVerify: true}} //nolint:gosec
	transport.Protocols.SetHTTP2(true)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: addr})
	proxy.Transport = transport
	front := httptest.NewServer(proxy)
	defer front.Close()

	remote := fmt.Sprintf("http://alice:%s@%s/demo.git", g.Token(auth.Write), front.Listener.Addr())
	pusher, fetcher, noise := gittest.New(t), gittest.New(t), make([]byte, 3<<20)
	rand.Read(noise)
	pusher.Write("big", noise)
	tip := pusher.Commit()
	pusher.Run("push", remote, "HEAD:refs/heads/topic")
	fetcher.Run("fetch", remote, "topic")
	if got := fetcher.Run("rev-parse", "FETCH_HEAD"); got != tip {
		t.Errorf("fetched %s, not %s", got, tip)
	}
}
