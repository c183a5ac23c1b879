package replica

import (
	"context"
	"flag"
	"runtime"
	"strconv"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
)

// TestMain bounds the tests that run at once. Each has several etcd servers, and under the race detector
// a process with many more starves their elections, however many cores it has.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), 8)))
	m.Run()
}

// rig is a cluster whose replicas a test can reach into.
type rig struct {
	*shardtest.Cluster
	// catalog is told of recoveries.
	catalog *catalog.Catalog
}

func newRig(t testing.TB, count, owning, size int, consumers ...refstore.Consumer) *rig {
	shards := map[cluster.ShardID]cluster.Shard{}
	for i := range count {
		shards[cluster.ShardID(i+1)] = cluster.Shard{}
	}
	r := &rig{catalog: catalog.NewMemory(cluster.State{Shards: shards})}
	r.Cluster = shardtest.Start(t, func(calls *rpc.Server, pool *conn.Pool, schema tables.Schema) *Server {
		server := NewServer(calls, pool, schema)
		server.Recoveries, server.Consumers = r.catalog, consumers
		return server
	}, count, owning, size)
	return r
}

// leader returns the replica that leads a shard.
func (r *rig) leader(id cluster.ShardID) (found *replica) {
	grouptest.Await(r.T, "a replica that leads", func() bool {
		found = r.replica(id, r.Groups[id].Leader())
		return found != nil
	})
	return found
}

func (r *rig) replica(id cluster.ShardID, i int) *replica {
	return r.Server(id, i).(*Server).replica(id)
}

func (r *rig) compact(id cluster.ShardID) {
	etcd := r.leader(id).etcd
	etcd.Compact(context.Background(), etcd.InternalsForTest().KV().Rev())
}
