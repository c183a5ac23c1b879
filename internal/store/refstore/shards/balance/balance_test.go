package balance

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func TestShardsMigrateInDisjointPairsSoALargerClusterTakesFewMoreSteps(t *testing.T) {
	for _, c := range []struct{ from, to, mostSteps int }{{1, 2, 4}, {8, 16, 1}, {24, 27, 25}, {100, 200, 8}, {9, 216, 25}} {
		all := map[cluster.ShardID]*proto.Table{}
		var active []cluster.ShardID
		for id := range cluster.ShardID(c.to) {
			all[id+1], active = new(proto.Table), append(active, id+1)
		}
		var owners [cluster.Slots]cluster.ShardID
		for slot := range owners {
			owners[slot] = cluster.ShardID(1 + slot%c.from)
		}
		moved := map[cluster.Slot]bool{}
		for steps := 0; ; steps++ {
			for _, table := range all {
				*table = proto.Table{}
			}
			for slot, id := range owners {
				all[id].Slots[slot].State = proto.Owned
				all[id].Owned.Add(cluster.Slot(slot))
			}
			transfers, busy := nextTransfers(all, active), map[cluster.ShardID]bool{}
			if len(transfers) == 0 {
				break
			} else if steps == c.mostSteps {
				t.Fatalf("%+v: too many steps", c)
			}
			for _, transfer := range transfers {
				for slot := range transfer.Slots {
					if moved[slot] || owners[slot] != transfer.From {
						t.Fatalf("%+v: slot %d moves twice, or from a stranger", c, slot)
					}
					owners[slot], moved[slot] = transfer.To, true
				}
				busy[transfer.From], busy[transfer.To] = true, true
			}
			if len(busy) != 2*len(transfers) {
				t.Fatalf("%+v: a shard is in two migrations", c)
			}
		}
		for id, table := range all {
			if over := table.Owned.Len() - cluster.Slots/c.to; over < 0 || over > 1 {
				t.Errorf("%+v: shard %d has %d slots", c, id, table.Owned.Len())
			}
		}
	}
}
