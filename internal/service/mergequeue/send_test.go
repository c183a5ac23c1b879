package mergequeue

import (
	"context"
	"errors"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

func TestAChangeLeavesAFrozenQueueBeforeItsTimeoutIsOver(t *testing.T) {
	creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
	server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
	defer server.Close()
	defer client.Close()
	go server.Serve(port.Listen())
	port.Freeze()
	defer port.Thaw()
	ctx, cancel := context.WithTimeout(t.Context(), timeouts.Queue)
	defer cancel()
	o := New(Config{Client: client}).offer(ctx, cluster.Node{Addr: port.Addr}, nil)
	<-o.done
	if !errors.Is(o.result.Err, context.Canceled) {
		t.Errorf("the call ended in %v", o.result.Err)
	}
}

// oneGateway is a catalog with a single gateway, at this address.
type oneGateway string

func (addr oneGateway) State() *cluster.State {
	return &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{1: {ID: 1, Roles: cluster.RoleGateway, Addr: string(addr)}}}
}

// conflictAfter returns the error of a change that goes to one queue and then conflicts in its own node's.
func conflictAfter(t *testing.T, queue rpc.Handler) error {
	creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
	server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
	defer server.Close()
	defer client.Close()
	server.Handle(methodLand, queue)
	go server.Serve(port.Listen())

	s := newSite(t, files{"a": "0"})
	s.land(s.git.Commit(files{"a": "1"}, s.first), Rebase)
	s.lander = New(Config{Store: s.Store, Pusher: s.Pusher, Catalog: oneGateway(port.Addr), Client: client})
	return s.try(s.git.Commit(files{"a": "2"}, s.first), Rebase).Err
}

func TestASlowQueueIsHeardBeforeAConflictIsReported(t *testing.T) {
	err := conflictAfter(t, func(context.Context, []byte) ([]byte, error) {
		time.Sleep(timeouts.Queue + time.Second)
		return encodeResult(push.Result{Err: &push.Refusal{Reason: push.Conflict, Message: "conflict in a"}}), nil
	})
	if reasonOf(err) != push.Conflict {
		t.Errorf("got %v", err)
	}
}

func TestAQueueThatFailsWithAnUnknownErrorMayHaveLandedTheChange(t *testing.T) {
	err := conflictAfter(t, func(context.Context, []byte) ([]byte, error) { return nil, errors.New("news") })
	if !errors.Is(err, refstore.ErrUnknown) {
		t.Errorf("got %v", err)
	}
}
