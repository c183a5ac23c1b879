package maintain

import (
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
)

func TestMovesEvenOutDisksAsFarAsZonesAllow(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		name, zones string
		// The first three nodes have all the parts, of a GiB each. The disks are in GiB too.
		parts       int
		disks, want []int64
	}{
		{"a node joins each zone", "abcabc", 12, nil, []int64{6, 6, 6, 6, 6, 6}},
		{"a node joins one zone", "abca", 12, nil, []int64{6, 12, 12, 6}},
		{"a zone joins", "abcd", 12, nil, []int64{9, 9, 9, 9}},
		{"there is one zone", "aaaa", 12, nil, []int64{9, 9, 9, 9}},
		{"a larger disk takes more", "abca", 12, []int64{104, 104, 104, 304}, []int64{3, 12, 12, 9}},
		{"a move would only turn things round", "abcabc", 1, nil, []int64{1, 1, 1, 0, 0, 0}},
	} {
		state, disks := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{}}, map[cluster.NodeID]cluster.DiskUsage{}
		held := make([]int64, len(c.zones))
		for i, zone := range c.zones {
			id, size := cluster.NodeID(i+1), int64(100*gib)
			if c.disks != nil {
				size = c.disks[i] * gib
			}
			if i < 3 {
				held[i] = int64(c.parts)
			}
			state.Nodes[id] = cluster.Node{ID: id, Zone: string(zone)}
			disks[id] = cluster.DiskUsage{DiskBytes: size, FreeBytes: size}.With(held[i] * gib)
		}
		part := linePack{pack: line.Pack{Location: packstore.Location{Size: gib, Nodes: []cluster.NodeID{1, 2, 3}}}}
		for _, m := range planMoves(state, disks, slices.Repeat([]linePack{part}, c.parts)) {
			held[m.from-1]--
			held[m.to-1]++
		}
		if !slices.Equal(held, c.want) {
			t.Errorf("when %s, the nodes end with %v and not %v", c.name, held, c.want)
		}
	}
}

func TestASurplusCopyIsChosenByItsZone(t *testing.T) {
	for zones, want := range map[string][]cluster.NodeID{
		"abca": {1, 2, 3}, "aaab": {1, 2, 4}, "aaaba": {1, 2, 4}, "aaaa": {1, 2, 3}, "aaaB": {1, 2, 3, 4}, // B is leaving.
	} {
		check := copyCheck{state: &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{}}, minZones: 2}
		check.state.Replicas = 3
		var listed []cluster.NodeID
		for i, zone := range zones {
			id := cluster.NodeID(i + 1)
			check.state.Nodes[id] = cluster.Node{ID: id, Zone: string(zone), Roles: cluster.RolePacks, Leaving: zone == 'B'}
			listed = append(listed, id)
		}
		if got := check.neededAmong(listed); !slices.Equal(got, want) {
			t.Errorf("of copies in the zones %s, those on %v stay, and not those on %v", zones, got, want)
		}
	}
}
