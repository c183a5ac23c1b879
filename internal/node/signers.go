package node

import (
	"context"
	"errors"
	"math/rand/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

const methodSignerStands rpc.Method = "auth.signer_stands"

// serveSigners lets workers ask a gateway about an issuer's key.
func serveSigners(server *rpc.Server, confirm func(context.Context, auth.Signer) error) {
	rpc.HandleJSON(server, methodSignerStands, func(ctx context.Context, signer auth.Signer) (bool, error) {
		err := confirm(ctx, signer)
		if errors.Is(err, auth.ErrIssuerAway) {
			return false, err
		}
		return err == nil, nil
	})
}

// signers confirms an issuer's keys for a worker. It asks a gateway first, since only those are sure to be let call the issuer.
type signers struct {
	client  *rpc.Client
	catalog cluster.Source
	own     func(context.Context, auth.Signer) error
}

func (s signers) confirm(ctx context.Context, signer auth.Signer) error {
	gateways := s.catalog.State().Working(cluster.RoleGateway)
	if signer == (auth.Signer{}) || len(gateways) == 0 {
		return s.own(ctx, signer)
	}
	brief, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	stands, err := rpc.CallJSON[bool](brief, s.client, gateways[rand.N(len(gateways))].Addr, methodSignerStands, signer)
	switch {
	case err != nil:
		return s.own(ctx, signer)
	case !stands:
		return auth.ErrUnrecognised
	}
	return nil
}
