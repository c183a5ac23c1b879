package rpc_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func credentialsOf(t *testing.T, id rpc.Identity) *rpc.Credentials {
	creds := rpctest.Credentials(t)
	if err := creds.Assume(id); err != nil {
		t.Fatal(err)
	}
	return creds
}

func TestACallReachesOnlyTheNodeThatWasMeant(t *testing.T) {
	port := rpctest.NewPort(t)
	client := rpc.NewClient(credentialsOf(t, rpc.Identity{Cluster: "ours", Addr: "caller:1"}), "", nil)
	t.Cleanup(client.Close)
	var served atomic.Int64
	answerAs := func(id rpc.Identity) {
		server := rpc.NewServer(credentialsOf(t, id))
		server.Handle("count", func(context.Context, []byte) ([]byte, error) { served.Add(1); return nil, nil })
		go server.Serve(port.Listen())
		t.Cleanup(server.Close)
	}
	for who, id := range map[string]rpc.Identity{
		"another cluster's node": {Cluster: "theirs", Addr: port.Addr},
		"another node":           {Cluster: "ours", Addr: "elsewhere:1"},
		"a node with no cluster": {Addr: port.Addr},
	} {
		answerAs(id)
		_, err := client.Call(t.Context(), port.Addr, "count", nil)
		if !errors.Is(err, rpc.ErrNotSent) || served.Load() > 0 || client.Healthy(port.Addr) {
			t.Errorf("%s served %d calls, and the caller got %v", who, served.Load(), err)
		}
		if found, _ := client.Identify(t.Context(), port.Addr); found != id {
			t.Errorf("%s was identified as %+v", who, found)
		}
	}
	// The wrong nodes still run, so a connection that was kept to one of them would show.
	answerAs(rpc.Identity{Cluster: "ours", Addr: port.Addr})
	rpctest.Eventually(t, "the right node is reached", func() bool {
		_, err := client.Call(t.Context(), port.Addr, "count", nil)
		return err == nil
	})
}

func TestAPanicFailsOneCallWithAnUnknownOutcome(t *testing.T) {
	remote, server, port := pair(t)
	server.Handle("panic", func(context.Context, []byte) ([]byte, error) { panic("a bug") })
	for _, client := range []*rpc.Client{remote, rpc.NewClient(rpctest.Credentials(t), port.Addr, server)} {
		_, called := client.Call(t.Context(), port.Addr, "panic", nil)
		started := make(chan error)
		client.Start(port.Addr, "panic", nil, func(_ []byte, err error) { started <- err })
		for _, err := range []error{called, <-started} {
			if !errors.Is(err, rpc.ErrNoReply) || !strings.Contains(err.Error(), "a bug") {
				t.Errorf("the caller got %v", err)
			}
		}
		if _, err := client.Call(t.Context(), port.Addr, "echo", nil); err != nil {
			t.Errorf("the next call failed: %v", err)
		}
	}
	if n := port.Accepted.Load(); n != 1 {
		t.Errorf("the calls took %d connections", n)
	}
}
