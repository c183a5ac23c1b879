package node

import (
	"context"
	"errors"

	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

func TestAWorkerThatCannotCallTheIssuerGoesByAGateway(t *testing.T) {
	creds, port := rpctest.Credentials(t), rpctest.NewPort(t)
	server, client := rpc.NewServer(creds), rpc.NewClient(creds, "", nil)
	defer server.Close()
	defer client.Close()
	answers := map[string]error{"sound": nil, "withdrawn": auth.ErrUnrecognised, "unknown": auth.ErrIssuerAway}
	serveSigners(server, func(_ context.Context, signer auth.Signer) error { return answers[signer.Thumbprint] })
	go server.Serve(port.Listen())

	nodes := map[cluster.NodeID]cluster.Node{1: {ID: 1, Roles: cluster.RoleGateway, Addr: port.Addr}}
	worker := signers{client, catalog.NewMemory(cluster.State{Nodes: nodes}), func(context.Context, auth.Signer) error { return auth.ErrIssuerAway }}
	for key, want := range answers {
		rpctest.Eventually(t, "a verdict on the key that is "+key, func() bool {
			err := worker.confirm(t.Context(), auth.Signer{Thumbprint: key})
			if !errors.Is(err, want) && !errors.Is(err, auth.ErrIssuerAway) { // A slow call gives no verdict.
				t.Fatalf("a key that is %s gives %v", key, err)
			}
			return errors.Is(err, want)
		})
	}
}
