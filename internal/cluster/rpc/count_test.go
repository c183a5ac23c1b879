package rpc_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

// counted is a process that counts the calls which it has answered.
type counted struct {
	*rpc.Client
	creds    *rpc.Credentials
	server   *rpc.Server
	addr     string
	answered atomic.Int64
}

func startCounted(t *testing.T, at *rpctest.Port) *counted {
	p := &counted{creds: credentialsOf(t, rpc.Identity{Cluster: "ours", Addr: at.Addr}), addr: at.Addr}
	server := rpc.NewServer(p.creds)
	p.server = server
	server.Handle("ask", func(context.Context, []byte) ([]byte, error) { p.answered.Add(1); return nil, nil })
	go server.Serve(at.Listen())
	p.Client = rpc.NewClient(p.creds, at.Addr, server)
	t.Cleanup(func() { p.Close(); server.Close() })
	return p
}

func (p *counted) ask(t *testing.T, other *counted) error {
	_, err := p.Call(t.Context(), other.addr, "ask", nil)
	return err
}

func TestAProcessWhoseMemoryIsTakenBackNeitherAnswersNorBelievesAWitness(t *testing.T) {
	for name, isAsked := range map[string]bool{"it is asked": true, "it asks": false} {
		t.Run(name, func(t *testing.T) {
			forgetful, witness, stranger := startCounted(t, rpctest.NewPort(t)), startCounted(t, rpctest.NewPort(t)), startCounted(t, rpctest.NewPort(t))
			caller, called := forgetful, witness
			if isAsked {
				caller, called = witness, forgetful
			}
			first := caller.ask(t, called)
			takeBack := forgetful.creds.SnapshotForTest()
			if err := errors.Join(first, caller.ask(t, called), caller.ask(t, called)); err != nil {
				t.Fatal(err)
			}
			takeBack()
			before := forgetful.answered.Load()
			if caller.ask(t, called) == nil || stranger.ask(t, forgetful) == nil || forgetful.answered.Load() != before {
				t.Error("a call went through")
			}
			if !forgetful.creds.HasForgotten() || witness.creds.HasForgotten() {
				t.Error("the wrong one has been told that it has forgotten")
			}
		})
	}
}

func TestCallsThatOvertakeEachOtherOrARestartAlarmNoOne(t *testing.T) {
	port := rpctest.NewPort(t)
	a, b := startCounted(t, rpctest.NewPort(t)), startCounted(t, port)
	var calling sync.WaitGroup
	for _, call := range []func(context.Context, string, rpc.Method, []byte) ([]byte, error){a.Call, a.CallBulk, a.CallIdle, b.Call, b.CallBulk} {
		for _, addr := range []string{a.addr, b.addr, a.addr, b.addr} {
			calling.Go(func() {
				for range 200 {
					if _, err := call(t.Context(), addr, "ask", nil); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
	}
	calling.Wait()
	again := startCounted(t, port)
	if err := again.ask(t, a); err != nil {
		t.Error(err)
	}
	rpctest.Eventually(t, "the new process answers", func() bool { return a.ask(t, again) == nil })
	if a.creds.HasForgotten() || b.creds.HasForgotten() || again.creds.HasForgotten() {
		t.Error("one has been told that it has forgotten")
	}
}
