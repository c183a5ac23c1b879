package rpc_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func TestADetourGivesOnlyThePeersOwnAnswers(t *testing.T) {
	client, server, peer := pair(t)
	server.Handle("fail", func(context.Context, []byte) ([]byte, error) { return nil, errSample })
	unable, able := rpctest.NewPort(t), rpctest.NewPort(t)
	serve(t, unable) // It relays nothing, like a node of an older release.
	relay := rpc.NewClient(rpctest.Credentials(t), able.Addr, serve(t, able))
	t.Cleanup(relay.Close)
	peer.KeepTo(t, relay)
	detour := rpc.Detour{Client: client, Relays: slices.Values([]string{peer.Addr, unable.Addr, able.Addr})}

	rpctest.Eventually(t, "the peer's reply comes", func() bool {
		reply, _ := detour.Call(t.Context(), peer.Addr, "echo", []byte("hello"))
		return string(reply) == "hello"
	})
	rpctest.Eventually(t, "the peer's error comes", func() bool {
		_, err := detour.Call(t.Context(), peer.Addr, "fail", nil)
		return errors.Is(err, errSample)
	})
	server.Close()
	for range 3 {
		_, err := detour.Call(t.Context(), peer.Addr, "echo", nil)
		if _, answered := errors.AsType[*rpc.HandlerError](err); answered || err == nil {
			t.Errorf("a peer that is down seemed to answer: %v", err)
		}
	}
}
