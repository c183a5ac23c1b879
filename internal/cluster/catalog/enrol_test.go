package catalog

import (
	"os"
	"path/filepath"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// The node joined after the disk snapshots from which the others were put back.
func TestNoNewShardGetsTheIDOfOneThatAJoinerStillHas(t *testing.T) {
	nodes := startCluster(t, 3)
	later := nodes[0].add("later")
	left := nodes[0].State().LastShard + 5
	later.stop()
	must(0, os.Mkdir(filepath.Join(later.dir, etcdgroup.Name(left)), 0o700))
	later.start()
	later.join()
	if last := later.State().LastShard; last < left {
		t.Errorf("the next shards are from %d on, and the node has an old shard %d", last+1, left)
	}
}
