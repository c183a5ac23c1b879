package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
)

// Pushes wait for this much after an upgrade: the scan of the records, and not the reading of their packs.
func BenchmarkAShardBuildsItsOwnersAndCensus(b *testing.B) {
	const branches = 400_000
	noPacks := objectdb.RootReader(func(ctx context.Context) (*objectdb.Store, error) { <-ctx.Done(); return nil, ctx.Err() })
	client := shardtest.Start(b, func(calls *rpc.Server, pool *conn.Pool, _ tables.Schema) *replica.Server {
		return replica.NewServer(calls, pool, tables.Schema{Labels: owners.Labels, Holdings: refdb.Holdings, Roots: noPacks})
	}, 1, 1, 1).NewClient()
	var steps [cluster.Slots][]refstore.Step
	for i := range branches {
		key := refstore.Key{Kind: refstore.KindRef, Repo: 1, Name: fmt.Sprint("refs/heads/agents/task-", i)}
		at := packstore.Location{Name: packstore.NewName(1, key.Slot(), 1), Size: 20 << 10, Nodes: []cluster.NodeID{1, 2, 3}}
		r := refdb.Record{Key: key, Kind: refdb.Live, Time: time.Now(), Pusher: fmt.Sprint("ci:", i%45_000), Line: line.New(key.Name).Append(at, 1)}
		steps[key.Slot()] = append(steps[key.Slot()], refstore.Step{Key: key, Put: r.Encode()})
	}
	var filling errgroup.Group
	filling.SetLimit(64)
	for _, ofSlot := range steps {
		for some := range slices.Chunk(ofSlot, refstore.MaxSteps) {
			filling.Go(func() error {
				_, err := client.Swap(b.Context(), refstore.Txn{Steps: some})
				return err
			})
		}
	}
	if err := filling.Wait(); err != nil {
		b.Fatal(err)
	}
	isBuilt := func() bool {
		_, err := client.Labelled(b.Context(), refstore.LabelQuery{Repo: 1, Limit: 1})
		return err == nil
	}
	for !isBuilt() {
	}
	for b.Loop() {
		if err := client.RebuildTables(b.Context(), 0); err != nil {
			b.Fatal(err)
		}
		for !isBuilt() {
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/branches, "ns/branch")
}
