package maintain

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/store/packstore"
)

// A pack that names its shard is repaired with no swap: it is copied to the members that lack it. One that is dead or leaving is
// waited for, since the controller will move it. Only if the members cannot keep the pack does it get nodes of its own.

// followsShard reports whether a pack names its shard and nothing else.
func followsShard(at packstore.Location) bool { return len(at.Nodes) == 1 && at.OnShard() }

// diagnoseOnShard is diagnose for such a pack. Former keepers count while they have it, and are sent nothing.
func (c *copyCheck) diagnoseOnShard(fix repair) (_ repair, short, feasible bool) {
	name := fix.pack.Name
	stock, members := c.inventory.packs[name], len(c.state.MembersOf(name.Slot))
	for i, id := range c.state.Keepers(name.Slot) {
		switch {
		case !c.state.Nodes[id].Works(cluster.RolePacks):
		case stock != nil && slices.Contains(stock.sound, id):
			fix.sound = append(fix.sound, id)
		case c.inventory.heard[id] && i < members:
			fix.lacking = append(fix.lacking, id)
		}
	}
	if name.Epoch >= c.inventory.epoch {
		return fix, false, false // Its copies may have arrived since they were listed.
	}
	fix.stranded = c.strands(c.state.Owners[name.Slot])
	short = len(fix.sound) < c.state.Replicas || c.state.Zones(fix.sound) < c.minZones
	hasElsewhere := !short || len(fix.sound)+len(fix.lacking) < c.stayingNodes
	return fix, short, len(fix.lacking) > 0 || fix.stranded && hasElsewhere
}

// strands reports whether a shard's members are too few, or in too few zones, to keep its packs, and no move will mend that.
func (c *copyCheck) strands(id cluster.ShardID) bool {
	stranded, known := c.stranded[id]
	if !known {
		working := slices.DeleteFunc(slices.Clone(c.state.Shards[id].Members), func(member cluster.NodeID) bool {
			return !c.state.Nodes[member].Works(cluster.RolePacks)
		})
		areTooFew := len(working) < c.state.Replicas || c.state.Zones(working) < c.minZones
		stranded = areTooFew && !catalog.WillMove(c.state, id)
		c.stranded[id] = stranded
	}
	return stranded
}

// copyToMembers is the quick way for a new member's share. Each pack that it does not copy is then tried alone.
func (w *Worker) copyToMembers(ctx context.Context, fixes []repair) {
	lacked := map[cluster.NodeID][]*repair{}
	for i, fix := range fixes {
		for _, id := range fix.lacking {
			if followsShard(fix.pack.Location) {
				lacked[id] = append(lacked[id], &fixes[i])
			}
		}
	}
	for id, fixes := range lacked {
		packs := make([]packstore.Location, len(fixes))
		for i, fix := range fixes {
			packs[i] = fix.pack.Location
		}
		for i, copied := range w.Disks.CopyAll(ctx, id, packs) {
			if fix := fixes[i]; copied {
				fix.sound, fix.lacking = append(fix.sound, id), slices.DeleteFunc(fix.lacking, func(other cluster.NodeID) bool { return other == id })
			}
		}
	}
}

// takeOffShard prepares the usual two swaps, in which the shard departs as a node would. It does nothing if no other node can help.
func (w *Worker) takeOffShard(ctx context.Context, fix *repair) {
	if w.copyToSpares(ctx, fix, fix.sound); len(fix.added) > 0 || w.enough(fix.sound) {
		fix.added, fix.sound, fix.departing = slices.Concat(fix.sound, fix.added), nil, []cluster.NodeID{packstore.TheShard}
	}
}

// hasMoved reports whether a pack needs the former keepers of its slot no longer.
func (c *copyCheck) hasMoved(fix *repair) bool {
	members := c.state.MembersOf(fix.pack.Name.Slot)
	lacksIt := func(id cluster.NodeID) bool { return !slices.Contains(fix.sound, id) }
	return !fix.pack.OnShard() || !slices.ContainsFunc(members, lacksIt) && !c.isShort(members)
}
