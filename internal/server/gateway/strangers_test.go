package gateway_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// servePatiently serves HTTP, and gives a head all the time that it wants.
func servePatiently(t *testing.T, config *tls.Config) net.Listener {
	listener, server := listen(t), gateway.NewServer(http.NotFoundHandler())
	server.ReadHeaderTimeout, server.TLSConfig = time.Hour, config
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return listener
}

// say returns all that is answered until the server hangs up, and fails if it does not.
func say(t *testing.T, to net.Listener, text string) string {
	conn, err := net.Dial("tcp", to.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	patience := time.AfterFunc(30*time.Second, func() { conn.Close() })
	io.WriteString(conn, text)
	answer, _ := io.ReadAll(conn)
	if !patience.Stop() {
		t.Errorf("the connection that sent %.20q is kept", text)
	}
	return string(answer)
}

func TestEveryPortWeighsWhatAStrangerSends(t *testing.T) {
	gateway.AllowStrangers(256 << 10)
	defer gateway.AllowStrangers(512 << 20)
	ssh := listen(t)
	go gatewaytest.New(t, pushtest.NewCluster(t)).NewSSHServer().Serve(ssh)
	say(t, ssh, "SSH-2.0-a\r\n\x00\x03\x00\x04\x04\x14"+strings.Repeat(",", 20_000))
	say(t, servePatiently(t, nil), "GET / HTTP/1.1\r\nHost: a\r\n"+strings.Repeat("abc:\n", 4000))
	say(t, servePatiently(t, &tls.Config{MinVersion: tls.VersionTLS12}), "\x16\x03\x01\x3f\xff"+strings.Repeat("\x01", 15_000))
}

func TestAHeadThatWouldSwellIsRefused(t *testing.T) {
	server, long := servePatiently(t, nil), strings.Repeat("p", 1000)
	for fields, want := range map[string]string{
		"Host: a\r\nX-Forwarded-Prefix: /git":        "404",
		"Host: a\r\nX-Forwarded-Prefix: " + long:     "431",
		"Host: a\r\nX-Forwarded-Host: " + long:       "431",
		"Host: " + long:                              "431",
		"Host: a" + strings.Repeat("\r\nabc:", 1000): "431",
	} {
		if got := say(t, server, "GET / HTTP/1.1\r\nConnection: close\r\n"+fields+"\r\n\r\n"); !strings.HasPrefix(got, "HTTP/1.1 "+want) {
			t.Errorf("%.40q is answered %.40q", fields, got)
		}
	}
}
