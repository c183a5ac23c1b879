package gateway_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/support/wait"
)

func TestAFailedDiskEndsOnlyTheRequestsThatStandStill(t *testing.T) {
	const long = 5 * time.Minute
	inSystemCall := func(context.Context, io.Writer) { time.Sleep(long) }
	waiting := func(ctx context.Context, _ io.Writer) { wait.For(ctx, long) }
	sending := func(ctx context.Context, w io.Writer) {
		for began := time.Now(); time.Since(began) < long && wait.For(ctx, 10*time.Second); {
			w.Write(make([]byte, 2<<10))
		}
	}
	for _, c := range []struct {
		name   string
		failed bool
		work   func(context.Context, io.Writer)
		body   io.Reader
		want   int
	}{
		{"a slow request on a sound disk", false, inSystemCall, nil, http.StatusOK},
		{"one that makes progress", true, sending, nil, http.StatusOK},
		{"a read that waits", true, waiting, nil, http.StatusServiceUnavailable},
		{"a change that waits", true, waiting, strings.NewReader(""), http.StatusGatewayTimeout},
		{"one that cannot be cancelled", true, inSystemCall, nil, 0},
	} {
		onSite(t, func(t *testing.T, s *site) {
			s.DiskFailed = func() bool { return c.failed }
			endpoint := gateway.Endpoint{
				Op: "api", Access: auth.Read,
				Serve: func(w http.ResponseWriter, r *http.Request, _ *gateway.Call) error {
					http.NewResponseController(w).SetWriteDeadline(time.Time{})
					c.work(r.Context(), w)
					return r.Context().Err()
				},
				Refuse: func(w http.ResponseWriter, _ *gateway.Call, p *gateway.Problem) { w.WriteHeader(p.Status) },
			}
			other := &site{t: t, conns: make(chan net.Conn)}
			other.client = &http.Client{Transport: &http.Transport{
				DisableKeepAlives: true,
				DialContext:       func(context.Context, string, string) (net.Conn, error) { return other.dial(), nil },
			}}
			server := gateway.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.Serve(w, r, endpoint) }))
			go server.Serve(other)
			defer server.Close()
			began := time.Now()
			got, _ := other.do("ann", s.writer, "/", c.body)
			if got != c.want || got != http.StatusOK && time.Since(began) > 25*time.Second {
				t.Errorf("%s got %d after %v, and not %d", c.name, got, time.Since(began), c.want)
			}
		})
	}
}

func TestACertificateWhoseFileHangsStaysInUse(t *testing.T) {
	certFile, keyFile := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
	writeCertificate(t, certFile, keyFile)
	config, err := gateway.LoadTLS(certFile, keyFile)
	if err := errors.Join(err, os.Remove(certFile), syscall.Mkfifo(certFile, 0o600)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second) // until the files are due to be read
	got := make(chan *tls.Certificate, 1)
	go func() {
		certificate, _ := config.GetCertificate(nil)
		got <- certificate
	}()
	select {
	case certificate := <-got:
		if certificate == nil {
			t.Error("a handshake got no certificate")
		}
	case <-time.After(30 * time.Second):
		t.Error("a handshake waits for the file")
	}
	os.WriteFile(certFile, nil, 0o600) // The read ends.
}
