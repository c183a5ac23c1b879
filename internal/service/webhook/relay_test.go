package webhook_test

import (
	"net/http"
	"net/http/httptrace"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/service/webhook"
)

func TestAWorkerThatCannotReachTheReceiverHasAnotherPost(t *testing.T) {
	s := newSite(t, func(d delivery) int {
		if d.Ref == "refs/heads/b0" {
			return http.StatusUnprocessableEntity
		}
		return http.StatusOK
	})
	creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
	server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
	defer server.Close()
	defer client.Close()
	webhook.ServeRelay(server)
	go server.Serve(port.Listen())

	state := s.State()
	state.Version.Format = cluster.Format4
	state.Nodes = map[cluster.NodeID]cluster.Node{1: {ID: 1, Roles: cluster.RoleWorker}, 2: {ID: 2, Roles: cluster.RoleWorker, Addr: port.Addr}}
	service := webhook.Service{
		Store: s.Store, Refs: s.Refs, Catalog: catalog.NewMemory(*state), RoomBytes: webhook.UsualRoomBytes, Calls: client, Self: 1,
	}
	cutOff := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { got.Conn.Close() }})
	s.push(4, 3)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { service.Run(cutOff, 0) })
	s.expectInOrder(9)
	s.await("the refused events are dropped", func(r webhook.Report) bool { return r.Dropped == 3 })
}
