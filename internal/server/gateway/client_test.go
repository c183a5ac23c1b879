package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

// site is a gateway's real HTTP server, reached through pipes. Its clock moves only when everything
// waits, so a test sees exactly how long each client is held up, and takes no time to do so.
type site struct {
	*gatewaytest.Gateway
	t      *testing.T
	writer string
	conns  chan net.Conn
	client *http.Client
}

func onSite(t *testing.T, test func(t *testing.T, s *site)) {
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster { return c }, test)
}

func onSiteOf(t *testing.T, wrap func(*pushtest.Cluster) *pushtest.Cluster, test func(t *testing.T, s *site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{Gateway: gatewaytest.New(t, wrap(pushtest.NewCluster(t))), t: t, conns: make(chan net.Conn)}
		s.writer = s.Token(auth.Write)
		s.client = &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true,
			DialContext:       func(context.Context, string, string) (net.Conn, error) { return s.dial(), nil },
		}}
		server := gateway.NewServer(s.Handler(http.NotFoundHandler()))
		go server.Serve(s)
		defer time.Sleep(time.Hour) // Background work ends.
		defer server.Close()
		test(t, s)
	})
}

func (s *site) dial() net.Conn {
	ours, theirs := net.Pipe()
	s.conns <- theirs
	return ours
}

func (s *site) Accept() (net.Conn, error) {
	if conn, ok := <-s.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (s *site) Close() error   { close(s.conns); return nil }
func (s *site) Addr() net.Addr { return &net.TCPAddr{} }

// do makes a GET, or a POST if there is a body.
func (s *site) do(user, token, path string, body io.Reader, header ...string) (int, string) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, _ := http.NewRequest(method, "http://coppice"+path, body)
	if user+token != "" {
		request.SetBasicAuth(user, token)
	}
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := s.client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

const (
	advertisePush  = "/demo.git/info/refs?service=git-receive-pack"
	advertiseFetch = "/demo.git/info/refs?service=git-upload-pack"
	receivePack    = "/demo.git/git-receive-pack"
	uploadPack     = "/demo.git/git-upload-pack"
)

// pushOf is the body of a push that moves a ref from old to a new child of trunk's first commit.
func (s *site) pushOf(ref string, old object.ID, content string) []byte {
	return s.pushOfAll(content, protocol.Update{Ref: ref, Old: old})
}

// pushOfAll is pushOf for several refs.
func (s *site) pushOfAll(content string, updates ...protocol.Update) []byte {
	commit := s.Client.Commit(pushtest.Files{"file": content}, s.First)
	for i := range updates {
		updates[i].New = commit
	}
	var body bytes.Buffer
	w := protocol.NewWriter(&body)
	request := protocol.PushRequest{
		Updates:      updates,
		Capabilities: protocol.Capabilities{"report-status", "side-band-64k"},
	}
	request.Write(w)
	w.Send()
	return append(body.Bytes(), s.Client.Pack(commit, s.First)...)
}

// push returns "ok", or why not.
func (s *site) push(user, token string, body io.Reader) string {
	status, text := s.do(user, token, receivePack, body)
	band := protocol.NewSidebandReader(protocol.NewReader(strings.NewReader(text)), io.Discard)
	report, err := protocol.ReadReport(protocol.NewReader(band))
	switch {
	case status != http.StatusOK:
		return fmt.Sprint(status, " ", text)
	case err != nil:
		return err.Error()
	case report.Results[0].Reason != "":
		return report.Results[0].Reason
	}
	return "ok"
}

// open sends the head of a POST, and leaves its body to the caller.
func (s *site) open(path, framing string) net.Conn {
	conn := s.dial()
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: coppice\r\nAuthorization: Bearer %s\r\nGit-Protocol: version=2\r\n"+
		"Connection: close\r\n%s\r\n\r\n", path, s.writer, framing)
	return conn
}

// servesAtOnce fails unless a push and a fetch's advertisement go through without waiting.
func (s *site) servesAtOnce(ref string) {
	s.t.Helper()
	start := time.Now()
	status, _ := s.do("bystander", s.writer, advertiseFetch, nil)
	outcome := s.push("bystander", s.writer, bytes.NewReader(s.pushOf(ref, object.ID{}, "bystander")))
	if status != http.StatusOK || outcome != "ok" || time.Since(start) > 0 {
		s.t.Errorf("a bystander got %d and %q, after %v", status, outcome, time.Since(start))
	}
}
