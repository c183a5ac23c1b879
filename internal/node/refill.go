package node

import (
	"context"
	"log/slog"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain"
)

const (
	// refillBudget is how long a node that still has its disk looks for packs that it missed. That
	// takes a scan of every record, which a large cluster cannot afford at each restart.
	refillBudget = 10 * time.Second
	// It waits a little for a shard or a node that is down, as when all start at once; longer, if it is empty.
	refillPatience = 3 * time.Second
	wipedPatience  = 20 * time.Second
	refillPause    = 200 * time.Millisecond
)

// refill gets back the packs and hints that this node should have, so that once it is ready, another's
// disk can go.
func (n *node) refill(life context.Context) error {
	if !n.cfg.Roles.Has(cluster.RolePacks) || n.catalog.Newcomer() {
		return nil
	}
	ctx, patience := life, wipedPatience
	if !n.wiped {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(life, refillBudget)
		defer cancel()
		patience = refillPatience
	}
	defer n.ownHints.AwaitWhole(ctx, patience) // Nothing else can rebuild the ref logs.
	refill := maintain.Refill{Self: n.self, Refs: n.refs, Ledger: n.ledger, Disks: n.packNodes}
	var failingSince time.Time
	for ; ; time.Sleep(refillPause) {
		copied, err := refill.Run(ctx, n.catalog.State())
		if copied > 0 || failingSince.IsZero() {
			failingSince = time.Now()
		}
		if copied > 0 {
			slog.Info("fetched packs that this node lacked", "count", copied)
		}
		if err == nil || life.Err() != nil {
			return life.Err()
		}
		if ctx.Err() != nil || time.Since(failingSince) > patience {
			slog.Info("leaving any packs that this node still lacks to the workers", "reason", err)
			return nil
		}
	}
}
