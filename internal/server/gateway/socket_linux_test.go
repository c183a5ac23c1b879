package gateway_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"

	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/test/knownbug"

	"coppice.dev/coppice/internal/support/express"
)

// endlessRefs tells when a read begins, and when it is given up.
type endlessRefs struct {
	refstore.Store
	events chan struct{}
}

func (e endlessRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if queries[0].Key.Name == "refs/heads/endless" {
		e.events <- struct{}{}
		<-ctx.Done()
		e.events <- struct{}{}
	}
	return e.Store.Read(ctx, queries...)
}

func TestWorkEndsWhenAClientLeavesWithItsUploadUnread(t *testing.T) {
	c := pushtest.NewCluster(t)
	refs := endlessRefs{c.Refs, make(chan struct{}, 16)}
	g := gatewaytest.New(t, c.Gateway(refs, c.Packs))
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	server := gateway.NewServer(g.Handler(http.NotFoundHandler()))
	go server.Serve(listener)
	defer server.Close()

	var body bytes.Buffer
	w := protocol.NewWriter(&body)
	(&protocol.PushRequest{Updates: []protocol.Update{{Ref: "refs/heads/endless", New: object.ID{1}}}}).Write(w)
	w.Send()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: coppice\r\nAuthorization: Bearer %s\r\nContent-Length: 9999999\r\n\r\n%sPACK",
		receivePack, g.Token(auth.Write), &body)
	<-refs.events
	conn.Close()
	select {
	case <-refs.events:
	case <-time.After(20 * time.Second):
		t.Error("the work goes on")
	}
}

// An upload begins a push, and returns where to write it and how to close its socket.
type upload func(*testing.T, *gatewaytest.Gateway) (_ io.Writer, leave func() error)

func uploadByHTTP2(t *testing.T, g *gatewaytest.Gateway) (io.Writer, func() error) {
	addr, _, _ := serveTLS(t, g.Handler(http.NotFoundHandler()).ServeHTTP)
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	transport := &http.Transport{
		Protocols: new(http.Protocols), TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, //nolint:gosec
		DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
	}
	transport.Protocols.SetHTTP2(true)
	body, w := io.Pipe()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+addr+receivePack, body)
	request.SetBasicAuth("", g.Token(auth.Write))
	go func() {
		if answer, err := transport.RoundTrip(request); err == nil {
			io.Copy(io.Discard, answer.Body)
			answer.Body.Close()
		}
	}()
	return w, conn.Close
}

func uploadBySSH(t *testing.T, g *gatewaytest.Gateway) (io.Writer, func() error) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	server := g.NewSSHServer()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	go server.Serve(listener)
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	_, private, _ := ed25519.GenerateKey(nil)
	signer, _ := ssh.NewSignerFromKey(private)
	key, err := auth.NewKey(string(ssh.MarshalAuthorizedKey(signer.PublicKey())), "key", auth.Grant{Access: auth.Admin})
	check(err)
	check(g.Catalog.PutCredential(t.Context(), key))
	client, err := ssh.Dial("tcp", listener.Addr().String(), &ssh.ClientConfig{
		User: "git", Auth: []ssh.AuthMethod{ssh.PublicKeys(signer)}, HostKeyCallback: ssh.InsecureIgnoreHostKey(), //nolint:gosec
	})
	check(err)
	session, err := client.NewSession()
	check(err)
	w, err := session.StdinPipe()
	check(err)
	check(session.Start("git-receive-pack '/demo.git'"))
	return w, client.Close
}

// These protocols have windows of their own, so the socket is always read, and a close never waits behind an upload.
func TestWorkEndsWhenAClientOfHTTP2OrSSHLeavesWithItsUploadUnread(t *testing.T) {
	for name, begin := range map[string]upload{"HTTP2": uploadByHTTP2, "SSH": uploadBySSH} {
		t.Run(name, func(t *testing.T) {
			c := pushtest.NewCluster(t)
			refs := endlessRefs{c.Refs, make(chan struct{}, 16)}
			body, leave := begin(t, gatewaytest.New(t, c.Gateway(refs, c.Packs)))
			w := protocol.NewWriter(body)
			(&protocol.PushRequest{Updates: []protocol.Update{{Ref: "refs/heads/endless", New: object.ID{1}}}}).Write(w)
			w.Send()
			io.WriteString(body, "PACK")
			<-refs.events
			var writes atomic.Int64
			go func() {
				for err := error(nil); err == nil; writes.Add(1) {
					_, err = body.Write(make([]byte, 32<<10))
				}
			}()
			for last := int64(-1); last != writes.Load(); time.Sleep(250 * time.Millisecond) {
				last = writes.Load()
			}
			t.Logf("the client is held up after %d KiB", 32*writes.Load())
			if len(refs.events) > 0 {
				t.Fatal("the work ended before the client left")
			}
			leave()
			select {
			case <-refs.events:
			case <-time.After(20 * time.Second):
				t.Error("the work goes on")
			}
		})
	}
}

// fetchThatWaits begins a fetch whose body is not read until wait returns. The channel tells how many bytes then were.
func fetchThatWaits(t *testing.T, wait func(*http.Request)) (_ net.Conn, want string, _ <-chan int) {
	g, read := gatewaytest.New(t, pushtest.NewCluster(t)), make(chan int)
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	server := gateway.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wait(r)
		var body bytes.Buffer
		r.Body = io.NopCloser(io.TeeReader(r.Body, &body))
		g.Handler(http.NotFoundHandler()).ServeHTTP(w, r)
		read <- body.Len()
	}))
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: coppice\r\nAuthorization: Bearer %s\r\nContent-Length: 9999999999\r\n\r\n",
		uploadPack, g.Token(auth.Read))
	return conn, "0032want " + g.First.String() + "\n", read
}

// The kernels hold megabytes of each request that waits, and deliver them though its client has left.
func TestWhatAClientHasLeftBehindIsNotRead(t *testing.T) {
	conn, want, read := fetchThatWaits(t, func(r *http.Request) {
		for !gateway.RequestHasHungUp(r) {
			time.Sleep(time.Millisecond)
		}
	})
	io.WriteString(conn, strings.Repeat(want, 100))
	conn.Close()
	if n := <-read; n > 0 {
		t.Errorf("%d bytes were read", n)
	}
}

// A close travels behind what its client has sent, so it does not arrive while the socket's buffer is full.
func TestWhatAClientHasSentAheadOfItsLeavingIsNotRead(t *testing.T) {
	expectNothingReadAfterLeaving(t, 0)
}

func TestNothingIsReadAfterAClientLeavesThoughItsUploadWasOftenHeldUp(t *testing.T) {
	knownbug.ExpectRace(t, "work-after-leaving", "bytes were read after the client had left")
	expectNothingReadAfterLeaving(t, 7)
}

func expectNothingReadAfterLeaving(t *testing.T, earlierProbes int) {
	left := make(chan struct{})
	conn, want, read := fetchThatWaits(t, func(r *http.Request) {
		for range earlierProbes {
			express.Probe(r.Context())()
		}
		<-left
	})
	if _, err := io.ReadFull(conn, make([]byte, earlierProbes)); err != nil {
		t.Fatal(err)
	}
	wants := strings.Repeat(want, 1000)
	for blocked := 0; blocked < 4; {
		conn.SetWriteDeadline(time.Now().Add(250 * time.Millisecond))
		blocked++
		if sent, _ := io.WriteString(conn, wants); sent > 0 {
			blocked = 0
		}
	}
	conn.Close()
	close(left)
	if n := <-read; n > 0 {
		t.Errorf("%d bytes were read after the client had left", n)
	}
}
