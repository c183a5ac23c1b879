package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/admit"
)

// fillCores runs the gate with a round that does not end until relieve is called.
func fillCores(t *testing.T) (relieve func()) {
	full, relieve := context.WithCancel(t.Context())
	var gate sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(func() { stop(); gate.Wait() })
	gate.Go(func() {
		admit.Cores.RunRounds(ctx, func() error { <-full.Done(); return nil })
	})
	return relieve
}

// flood begins attempts, without waiting for any, until one is refused. It returns that one's words.
func flood(t *testing.T, attempts *sync.WaitGroup, attempt func() (refusal string)) string {
	refusals := make(chan string, 1)
	for range 6000 {
		attempts.Go(func() {
			if refusal := attempt(); refusal != "" {
				select {
				case refusals <- refusal:
				default:
				}
			}
		})
		select {
		case refusal := <-refusals:
			return refusal
		case <-time.After(5 * time.Millisecond):
		}
	}
	t.Fatal("no one was refused")
	return ""
}

func TestOnFullCoresOnlyTheFirstRequestOfACommandIsShedAndGitIsToldToRetry(t *testing.T) {
	s := &site{Gateway: gatewaytest.New(t, pushtest.NewCluster(t)), t: t, conns: make(chan net.Conn)}
	s.writer = s.Token(auth.Write)
	server := gateway.NewServer(s.Handler(http.NotFoundHandler()))
	go server.Serve(s)
	defer server.Close()
	// ask makes one request after another on a connection, as a proxy does.
	ask := func(conn net.Conn, path string, body []byte) (*http.Response, string) {
		request, _ := http.NewRequest(map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == nil], "http://coppice"+path, bytes.NewReader(body))
		request.SetBasicAuth("user", s.writer)
		request.Header.Set("Git-Protocol", "version=2")
		go request.Write(conn)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return &http.Response{}, err.Error()
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return response, string(text)
	}
	var attempts sync.WaitGroup
	relieve := fillCores(t)
	defer attempts.Wait()
	defer relieve()
	for i := range 40 { // more than there are turns
		body := s.pushOf(fmt.Sprint("refs/heads/", i), object.ID{}, "begun")
		attempts.Go(func() {
			conn := s.dial()
			defer conn.Close()
			if _, text := ask(conn, receivePack, body); !strings.Contains(text, "ok refs/heads/") {
				t.Errorf("a push that had begun got %q", text)
			}
		})
	}
	flood(t, &attempts, func() string {
		conn := s.dial()
		defer conn.Close()
		ask(conn, "/", nil)
		response, text := ask(conn, advertiseFetch, nil)
		if response.StatusCode == http.StatusOK {
			return ""
		}
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		if response.StatusCode != http.StatusTooManyRequests || seconds < 1 || !strings.Contains(text, "overloaded") {
			t.Errorf("a refusal was %d %v %q", response.StatusCode, response.Header, text)
		}
		return text
	})
}

func TestOnFullCoresHandshakesAreShedButNotThoseOfAProbe(t *testing.T) {
	addr, _, _ := serveTLS(t, func(_ http.ResponseWriter, r *http.Request) { gateway.NoteProbe(r) })
	get := func(from string) error {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		config := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}} //nolint:gosec
		client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: config, DisableKeepAlives: true}}
		response, err := client.Get("https://" + addr)
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	if err := get("127.0.0.2"); err != nil {
		t.Skip("there is no second loopback address: ", err)
	}
	var attempts sync.WaitGroup
	relieve := fillCores(t)
	defer attempts.Wait()
	defer relieve()
	for range 8 {
		attempts.Go(func() {
			if err := get("127.0.0.2"); err != nil {
				t.Errorf("a probe got %v", err)
			}
		})
	}
	flood(t, &attempts, func() string {
		if err := get("127.0.0.1"); err != nil {
			return err.Error()
		}
		return ""
	})
}

func TestOnFullCoresSSHIsRefusedBeforeItsHandshake(t *testing.T) {
	listener, server := listen(t), gatewaytest.New(t, pushtest.NewCluster(t)).NewSSHServer()
	go server.Serve(listener)
	defer server.Shutdown(t.Context())
	var attempts sync.WaitGroup
	relieve := fillCores(t)
	defer attempts.Wait()
	defer relieve()
	refusal := flood(t, &attempts, func() string {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return err.Error()
		}
		defer conn.Close()
		line, _ := bufio.NewReader(conn).ReadString('\n')
		return strings.TrimPrefix(line, "SSH-2.0-Coppice\r\n")
	})
	if !strings.Contains(refusal, "overloaded") {
		t.Errorf("the refusal was %q", refusal)
	}
}
