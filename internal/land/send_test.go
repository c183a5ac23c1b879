package land

import (
	"context"
	"errors"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/refstore"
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

type fixedCatalog struct {
	cluster.Source
	state *cluster.State
}

func (c fixedCatalog) State() *cluster.State { return c.state }

func TestAQueueThatFailsWithAnUnknownErrorMayHaveLandedTheChange(t *testing.T) {
	creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
	server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
	defer server.Close()
	defer client.Close()
	go server.Serve(port.Listen())
	server.Handle(methodLand, func(context.Context, []byte) ([]byte, error) { return nil, errors.New("news") })

	s := newSite(t, files{"a": "a"})
	s.land(s.git.Commit(files{"a": "theirs"}, s.first), Rebase)
	state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{1: {ID: 1, Addr: port.Addr, Roles: cluster.RoleGateway}}}
	s.lander = New(Config{Store: s.Store, Pusher: s.Pusher, Client: client, Catalog: fixedCatalog{state: state}})
	// This node's own queue, which is tried next, finds a conflict.
	if err := s.try(s.git.Commit(files{"a": "ours"}, s.first), Rebase).Err; !errors.Is(err, refstore.ErrUnknown) {
		t.Errorf("the client was told: %v", err)
	}
}
