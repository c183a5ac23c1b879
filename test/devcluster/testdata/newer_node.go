// This file joins package node in the build that devcluster.NewerBinary makes.

package node

import (
	"context"
	"fmt"
	"os"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/maintain/migrate"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func init() {
	version = "newer"
	migrate.Steps = append(migrate.Steps,
		migrate.Step{Format: cluster.NewestFormat, Name: "newer folder", Folder: func(string) error {
			fmt.Fprintln(os.Stderr, "newer: migrated the folder")
			return nil
		}},
		migrate.Step{Format: cluster.NewestFormat, Name: "newer records", Cluster: func(ctx context.Context, stores migrate.Stores) error {
			fmt.Fprintln(os.Stderr, "newer: migrated the cluster")
			return stores.RewriteRecords(ctx, refstore.KindRef, func(e refstore.Entry) ([]byte, error) { return e.Value, nil })
		}},
	)
}

// gateNewerValues has shards store values that no older build can read, once the cluster's format allows.
func (n *node) gateNewerValues(context.Context) error {
	proto.WritesNewer = func() bool { return n.catalog.State().Version.Format >= cluster.NewestFormat }
	return nil
}
