package cluster

import (
	"hash/crc32"
	"maps"
	"slices"
)

// AffinityGroups divides the gateways of one State among its shards. Each ref has one owner in its shard's group, and
// other gateways forward requests for the ref there, so that its caches are warm and its record is usually local.
type AffinityGroups struct {
	state   *State
	byShard map[ShardID][]Node
	all     []Node
}

// AffinityGroups gives each shard the gateways among its members, and deals out the others evenly.
func (s *State) AffinityGroups() *AffinityGroups {
	c := &AffinityGroups{state: s, byShard: make(map[ShardID][]Node, len(s.Shards)), all: s.Working(RoleGateway)}
	shards, memberOf := slices.Sorted(maps.Keys(s.Shards)), map[NodeID][]ShardID{}
	for _, id := range shards {
		for _, member := range s.Shards[id].Members {
			memberOf[member] = append(memberOf[member], id)
		}
	}
	dealt := 0
	for _, node := range c.all {
		joins := memberOf[node.ID]
		if joins == nil && len(shards) > 0 {
			joins = []ShardID{shards[dealt%len(shards)]}
			dealt++
		}
		for _, id := range joins {
			c.byShard[id] = append(c.byShard[id], node)
		}
	}
	return c
}

// Owner returns the owner of a ref in a slot, unless there is no gateway. It goes by the ref's name,
// since a gateway of a large cluster would have too few slots for its share to be even.
func (c *AffinityGroups) Owner(slot Slot, ref string) (Node, bool) {
	return c.OwnerAmong(slot, ref, func(Node) bool { return true })
}

// OwnerAmong is Owner, but passes over the gateways that are not fit. Their refs spread over the rest of the group.
func (c *AffinityGroups) OwnerAmong(slot Slot, ref string, fit func(Node) bool) (Node, bool) {
	group := c.byShard[c.state.Owners[slot]]
	if len(group) == 0 {
		group = c.all
	}
	if len(group) == 0 {
		return Node{}, false
	}
	hash, size := mix(uint64(crc32.ChecksumIEEE([]byte(ref)))), uint64(len(group))
	if owner := group[hash%size]; fit(owner) {
		return owner, true
	}
	group = slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return !fit(n) })
	if len(group) == 0 {
		return Node{}, false
	}
	return group[hash/size%uint64(len(group))], true
}
