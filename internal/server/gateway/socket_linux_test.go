package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/server/gateway/gatewaytest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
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
		for !gateway.HasHungUp(r) {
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
	left := make(chan struct{})
	conn, want, read := fetchThatWaits(t, func(*http.Request) { <-left })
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
