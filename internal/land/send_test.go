package land

import (
	"context"
	"errors"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/rpc/rpctest"
)

func TestAChangeLeavesAFrozenQueueBeforeItsPatienceIsOver(t *testing.T) {
	creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
	server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
	defer server.Close()
	defer client.Close()
	go server.Serve(port.Listen())
	port.Freeze()
	defer port.Thaw()
	_, err := New(Config{Client: client}).offer(t.Context(), cluster.Node{Addr: port.Addr}, nil, queuePatience)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("the call ended in %v", err)
	}
}
