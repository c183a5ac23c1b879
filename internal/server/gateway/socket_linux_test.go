package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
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
