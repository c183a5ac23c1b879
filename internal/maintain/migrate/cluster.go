package migrate

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Stores is the replicated state that a cluster step may change.
type Stores struct {
	Catalog  *catalog.Catalog
	Refs     refstore.Store
	Calls    *rpc.Client
	ObjectDB *objectdb.Store
}

// Cluster runs the cluster steps that are still to be done on the way to a format, and then records that the cluster is in it.
func (p Plan) Cluster(ctx context.Context, stores Stores, to int) error {
	if err := stores.Catalog.Sync(ctx); err != nil {
		return err
	}
	version := stores.Catalog.State().Version
	// record changes nothing if another leader has got there meanwhile.
	record := func(edit func(*cluster.Version)) error {
		return stores.Catalog.Update(ctx, func(s *cluster.State) error {
			if s.Version.Format < to {
				edit(&s.Version)
			}
			return nil
		})
	}
	for _, step := range p.between(version.Format, to) {
		if step.Cluster == nil || slices.Contains(version.Done, step.Name) {
			continue
		}
		slog.Info("migrating the cluster", "format", step.Format, "step", step.Name)
		if err := step.Cluster(ctx, stores); err != nil {
			return fmt.Errorf("%s: %w", step.Name, err)
		}
		if err := record(func(v *cluster.Version) { v.Done = append(v.Done, step.Name) }); err != nil {
			return err
		}
	}
	return record(func(v *cluster.Version) { *v = cluster.Version{Format: to} })
}
