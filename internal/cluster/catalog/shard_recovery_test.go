package catalog

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestAfterAShardsRecoveryItsPacksMustBeShownToHaveEnoughCopies(t *testing.T) {
	c := NewMemory(cluster.State{Shards: map[cluster.ShardID]cluster.Shard{1: {ID: 1}}})
	if state := must(c.NoteRecovery(t.Context(), 1, 7)); state.Redundancy.Done() {
		t.Error("the cluster may be called healthy at once")
	}
}
