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
			owners[slot] = cluster.ShardID(1 + slot*c.from/cluster.Slots) // as a new cluster has them
		}
		moved := map[cluster.Slot]bool{}
		for steps := 0; ; steps++ {
			fill(all, &owners)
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

func fill(all map[cluster.ShardID]*proto.Table, owners *[cluster.Slots]cluster.ShardID) {
	for _, table := range all {
		*table = proto.Table{}
	}
	for slot, id := range owners {
		all[id].Slots[slot].State = proto.Owned
		all[id].Owned.Add(cluster.Slot(slot))
	}
}

func TestPartnersEndOnDifferentShardsWhereverTheyBegin(t *testing.T) {
	for _, c := range []struct{ from, to int }{{1, 2}, {1, 3}, {2, 2}, {2, 3}, {4, 4}, {4, 2}, {7, 3}, {8, 12}, {16, 16}} {
		all := map[cluster.ShardID]*proto.Table{}
		var active []cluster.ShardID
		for i := range max(c.from, c.to) {
			all[cluster.ShardID(i+1)] = new(proto.Table)
			if i < c.to {
				active = append(active, cluster.ShardID(i+1))
			}
		}
		var owners [cluster.Slots]cluster.ShardID
		for slot := range owners {
			owners[slot] = cluster.ShardID(1 + slot%c.from)
		}
		for steps := 0; ; steps++ {
			fill(all, &owners)
			transfers := nextTransfers(all, active)
			if len(transfers) == 0 {
				break
			} else if steps == 100 {
				t.Fatalf("%+v: the slots never rest", c)
			}
			for _, transfer := range transfers {
				for slot := range transfer.Slots {
					owners[slot] = transfer.To
				}
			}
		}
		for _, id := range active {
			owned := &all[id].Owned
			if over := owned.Len() - cluster.Slots/c.to; pairsIn(owned) > 0 || over < 0 || over > 1 {
				t.Errorf("%+v: shard %d has %d slots, with %d pairs", c, id, owned.Len(), pairsIn(owned))
			}
		}
	}
}
