package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	"coppice.dev/coppice/internal/api"
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/fetch"
	"coppice.dev/coppice/internal/gateway"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/maintain"
	"coppice.dev/coppice/internal/push"
	"coppice.dev/coppice/internal/view"
)

// startGateway opens the node to clients. Every node serves the API and its metrics; only a gateway
// serves Git.
func (n *node) startGateway(context.Context) error {
	scratch := n.path("scratch")
	if err := errors.Join(os.RemoveAll(scratch), os.Mkdir(scratch, 0o700)); err != nil {
		return fmt.Errorf("emptying the scratch folder: %w", err)
	}
	nudger := maintain.NewNudger(n.client, n.catalog)
	n.history.Nudge = nudger.Nudge
	n.background(nudger.Run)

	gate := gateway.New(gateway.Config{
		Catalog: n.catalog,
		Views:   view.New(n.history, n.catalog),
		Pusher:  push.New(n.history, push.Config{Limits: packfile.DefaultLimits, ScratchDir: scratch}),
		Fetcher: fetch.New(n.history, fetch.Config{ScratchDir: scratch}),
	})
	handler := api.New(api.Config{Catalog: n.catalog.Catalog, Cluster: n.catalog, Gateway: gate})
	if n.cfg.Roles.Has(cluster.RoleGateway) {
		handler = gate.Handler(handler)
	}
	n.front.handler.Store(&handler)
	n.onStop(n.drain)
	return nil
}
