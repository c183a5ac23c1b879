package webhook_test

import (
	"context"
	"errors"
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

// runBeside runs a worker, beside a second that answers as serve has it.
func (s *site) runBeside(ctx context.Context, serve func(*rpc.Server)) {
	creds, port := rpctest.Credentials(s.t), rpctest.NewPort(s.t)
	server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
	s.t.Cleanup(server.Close)
	s.t.Cleanup(client.Close)
	serve(server)
	go server.Serve(port.Listen())

	state := s.State()
	state.Nodes = map[cluster.NodeID]cluster.Node{1: {ID: 1, Roles: cluster.RoleWorker}, 2: {ID: 2, Roles: cluster.RoleWorker, Addr: port.Addr}}
	service := webhook.Service{
		Store: s.Store, Refs: s.Refs, Catalog: catalog.NewMemory(*state), RoomBytes: webhook.UsualRoomBytes, Calls: client, Self: 1,
	}
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	running.Go(func() { service.Run(ctx, 0) })
}

func TestAWorkerThatCannotReachTheReceiverHasAnotherPost(t *testing.T) {
	s := newSite(t, func(d delivery) int {
		if d.Ref == "refs/heads/b0" {
			return http.StatusUnprocessableEntity
		}
		return http.StatusOK
	})
	cutOff := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { got.Conn.Close() }})
	s.push(4, 3)
	s.runBeside(cutOff, webhook.ServeRelay)
	s.expectInOrder(9)
	s.await("the refused events are dropped", func(r webhook.Report) bool { return r.Dropped == 3 })
}

// The receiver admits only the first worker's address, and misses one of its requests.
func TestAWorkerGivesUpARelayThatTheReceiverTurnsAway(t *testing.T) {
	s := newSite(t, always(http.StatusOK))
	var once sync.Once
	cutOnce := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		once.Do(func() { got.Conn.Close() })
	}})
	s.push(1, 3)
	s.runBeside(cutOnce, func(relay *rpc.Server) {
		relay.Handle("webhook.post", func(context.Context, []byte) ([]byte, error) { return nil, errors.New("status 403") })
	})
	s.expectInOrder(3)
}
