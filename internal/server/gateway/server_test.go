package gateway_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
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
	os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600)
	os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)
}

func TestStockGitOverHTTPSWithACertificateThatChanges(t *testing.T) {
	g := gatewaytest.New(t, pushtest.NewCluster(t))
	certFile, keyFile := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	writeCertificate(t, certFile, keyFile)
	var major atomic.Int64
	handler := g.Handler(http.NotFoundHandler())
	server := gateway.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		major.Store(int64(r.ProtoMajor))
		handler.ServeHTTP(w, r)
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		server.TLSConfig, err = gateway.LoadTLS(certFile, keyFile)
	}
	if err != nil {
		t.Fatal(err)
	}
	go server.ServeTLS(listener, "", "")
	defer server.Close()

	url := fmt.Sprintf("https://alice:%s@%s/demo.git", g.Token(auth.Write), listener.Addr())
	for want, version := range map[int64]string{1: "HTTP/1.1", 2: "HTTP/2"} {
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
		if got := fetcher.Run("rev-parse", "FETCH_HEAD"); got != tip || major.Load() != want {
			t.Errorf("%s: fetched %s, not %s, over HTTP/%d", version, got, tip, major.Load())
		}
	}
}
