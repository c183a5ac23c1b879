package rpc_test

import (
	"context"
	"errors"
	"fmt"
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

func TestNoCallPassesBetweenThisReleaseAndOneWithAnOlderFormat(t *testing.T) {
	start := func(at *rpctest.Port, format int) *rpc.Client {
		creds := rpctest.Credentials(t)
		if err := creds.Assume(rpc.Identity{Cluster: "ours", Addr: at.Addr, Format: format, NewestFormat: format}); err != nil {
			t.Fatal(err)
		}
		server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
		server.Handle("write", func(context.Context, []byte) ([]byte, error) { t.Error("a call was served"); return nil, nil })
		go server.Serve(at.Listen())
		t.Cleanup(func() { client.Close(); server.Close() })
		return client
	}
	port, olderPort := rpctest.NewPort(t), rpctest.NewPort(t)
	client, older := start(port, 4), start(olderPort, 3)
	if _, err := older.Call(t.Context(), port.Addr, "write", nil); err == nil {
		t.Fatal("the older node's call was answered")
	}
	rpctest.Eventually(t, "the older node learns why", func() bool {
		_, err := older.Identify(t.Context(), port.Addr)
		return errors.Is(err, rpc.ErrNewerRelease)
	})
	rpctest.Eventually(t, "a new node learns why", func() bool {
		_, err := client.Identify(t.Context(), olderPort.Addr)
		return errors.Is(err, rpc.ErrOlderRelease)
	})
	rpctest.Eventually(t, "a caller learns why", func() bool {
		_, err := client.Call(t.Context(), olderPort.Addr, "write", nil)
		return errors.Is(err, rpc.ErrNotSent) && errors.Is(client.Misconfiguration(olderPort.Addr), rpc.ErrOlderRelease)
	})
}

func TestOnlyTheLatestProcessAtAnAddressIsHeard(t *testing.T) {
	port, shared := rpctest.NewPort(t), rpctest.NewPort(t)
	echo := func(_ context.Context, request []byte) ([]byte, error) { return request, nil }
	start := func(at *rpctest.Port) *rpc.Client {
		creds := credentialsOf(t, rpc.Identity{Cluster: "ours", Addr: at.Addr})
		server := rpc.NewServer(creds)
		server.Handle("echo", echo)
		server.Handle("who", func(context.Context, []byte) ([]byte, error) { return fmt.Appendf(nil, "%p", creds), nil })
		go server.Serve(at.Listen())
		client := rpc.NewClient(creds, at.Addr, server)
		t.Cleanup(func() { client.Close(); server.Close() })
		return client
	}
	call := func(from *rpc.Client, addr string, method rpc.Method) (string, error) {
		reply, err := from.Call(t.Context(), addr, method, nil)
		return string(reply), err
	}
	peer, original := start(port), start(shared)
	first, err := call(peer, shared.Addr, "who")
	if _, echoed := call(original, port.Addr, "echo"); err != nil || echoed != nil {
		t.Fatal(err, echoed)
	}

	// A copy that only looks around supersedes no one.
	twin := start(shared)
	if _, err := twin.Identify(t.Context(), port.Addr); err != nil {
		t.Fatal(err)
	}
	if _, err := call(original, port.Addr, "echo"); err != nil {
		t.Fatal(err)
	}

	// The original still runs, with a connection open in each direction.
	if _, err := call(twin, port.Addr, "echo"); err != nil {
		t.Fatal(err)
	}
	if _, err := call(original, port.Addr, "echo"); !errors.Is(err, rpc.ErrNotSent) {
		t.Fatalf("the original's call ended with %v", err)
	}
	<-original.Superseded()
	rpctest.Eventually(t, "the copy answers", func() bool {
		who, err := call(peer, shared.Addr, "who")
		if who == first {
			t.Error("the original's answer was taken")
		}
		return err == nil
	})
	select {
	case <-twin.Superseded():
		t.Error("the copy was told to stop")
	default:
	}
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
