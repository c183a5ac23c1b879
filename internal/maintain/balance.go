package maintain

import (
	"cmp"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// evenEnough is how many times fuller than another a disk may be, with nothing moved between them.
const evenEnough = 1.1

// move takes one copy of a part, which is a whole pack or an extent, from one node to another.
type move struct {
	part     *linePack
	from, to cluster.NodeID
}

// planMoves returns moves that would even out some disks, the most useful first. No copy goes to a zone that has
// more of its part's other copies.
func planMoves(state *cluster.State, disks map[cluster.NodeID]cluster.DiskUsage, parts []linePack) (moves []move) {
	disks = maps.Clone(disks)
	held, planned := map[cluster.NodeID][]*linePack{}, map[*linePack][]cluster.NodeID{}
	for i := range parts {
		planned[&parts[i]] = parts[i].pack.Nodes
		for _, id := range parts[i].pack.Nodes {
			held[id] = append(held[id], &parts[i])
		}
	}
	emptiest := slices.Sorted(maps.Keys(disks))
	// next uses up the parts that it finds no place for, so all the calls together look at each copy once.
	next := func() (move, bool) {
		slices.SortStableFunc(emptiest, func(a, b cluster.NodeID) int { return cmp.Compare(disks[a].Fill(), disks[b].Fill()) })
		for _, from := range slices.Backward(emptiest) {
			for len(held[from]) > 0 {
				part := held[from][0]
				held[from] = held[from][1:]
				for _, to := range emptiest {
					if !worthMoving(part.pack.Size, disks[from], disks[to]) {
						break
					}
					if keepsApart(state, planned[part], from, to) {
						return move{part, from, to}, true
					}
				}
			}
		}
		return move{}, false
	}
	for m, ok := next(); ok; m, ok = next() {
		disks[m.from], disks[m.to] = disks[m.from].With(-m.part.pack.Size), disks[m.to].With(m.part.pack.Size)
		nodes := slices.Clone(planned[m.part])
		nodes[slices.Index(nodes, m.from)] = m.to
		moves, planned[m.part] = append(moves, m), nodes
	}
	return moves
}

// worthMoving reports whether two disks are uneven, and would be clearly less so if some bytes were moved.
func worthMoving(bytes int64, from, to cluster.DiskUsage) bool {
	return from.Fill() > evenEnough*to.Fill() && from.With(-bytes*2/3).Fill() > to.With(bytes*2/3).Fill()
}

// keepsApart reports whether a move would leave a part's copies on different nodes, and as well spread over zones as they are.
func keepsApart(state *cluster.State, holders []cluster.NodeID, from, to cluster.NodeID) bool {
	othersNear := func(id cluster.NodeID) (count int) {
		for _, other := range holders {
			if other != from && state.Nodes[other].Zone == state.Nodes[id].Zone {
				count++
			}
		}
		return count
	}
	return !slices.Contains(holders, to) && othersNear(to) <= othersNear(from)
}
