package catalog

import (
	"cmp"
	"maps"
	"math"
	"net"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

const (
	// nodesPerShard sets the least number of shards. Members that share a machine slow each other down.
	nodesPerShard = 3
	// maxShards leaves each enough slots for their shares to be even, and bounds what a complete listing has to ask (I7).
	maxShards = cluster.Slots / 4
)

// layout decides which nodes hold which groups. It does no I/O, and edits the State that it is given.
type layout struct {
	state *cluster.State
	// fit are the nodes that may take a member, in order of name.
	fit []cluster.Node
	// load counts each node's members: a shard's as two and the catalog group's as one, so that the catalog
	// group breaks ties but takes no machine from the shards.
	load map[cluster.NodeID]int
	// spread is how many zones each group must outlast. It does not depend on which nodes are fit.
	spread int
	// room, for the nodes that it has, is how many more members of new shards each can take.
	room map[cluster.NodeID]int
	// oneSet says that every shard is to have the members of the first. Any two would share a majority, so there are no rows, and a
	// shard that went down alone would stop the plain pushes of all.
	oneSet bool
}

func weight(g etcdgroup.Group) int {
	if g == etcdgroup.Catalog {
		return 1
	}
	return 2
}

func isFit(node cluster.Node) bool {
	return node.Roles.Has(cluster.RoleRefs) && !node.Dead && !node.Leaving
}

func newLayout(s *cluster.State) *layout {
	l := &layout{state: s, load: map[cluster.NodeID]int{}, spread: attainableSpread(s)}
	l.fit = slices.DeleteFunc(sortedNodes(s), func(node cluster.Node) bool { return !isFit(node) })
	for _, g := range groupsOf(s) {
		for _, node := range membersOf(s, g) {
			l.load[node.ID] += weight(g)
		}
	}
	isOneDomain := len(s.Staying(cluster.RoleRefs)) <= s.Replicas+s.Replicas/2
	l.oneSet = isOneDomain && s.OldestRelease > 0 // A controller of release 0.5 would spread them again.
	return l
}

// burden ranks the nodes that are as good for a group's zones. The least is best.
func (l *layout) burden(node cluster.Node) int {
	if !l.oneSet || len(l.state.Shards) == 0 {
		return l.load[node.ID]
	}
	if slices.Contains(l.state.Shards[shardIDs(l.state)[0]].Members, node.ID) {
		return 0
	}
	return math.MaxInt32
}

// only narrows the nodes that may take a member.
func (l *layout) only(keep func(cluster.NodeID) bool) *layout {
	l.fit = slices.DeleteFunc(l.fit, func(node cluster.Node) bool { return !keep(node.ID) })
	return l
}

// within keeps new shards from nodes that have no room for them. The members of unfounded ones may have yet to take theirs.
func (l *layout) within(room map[cluster.NodeID]int) *layout {
	l.room = maps.Clone(room)
	for _, shard := range l.state.Shards {
		if !shard.Founded {
			l.takeRoom(shard)
		}
	}
	return l
}

func (l *layout) takeRoom(shard cluster.Shard) {
	for _, id := range shard.Members {
		if _, isBounded := l.room[id]; isBounded {
			l.room[id]--
		}
	}
}

func (l *layout) lacksRoom(node cluster.Node) bool {
	room, isBounded := l.room[node.ID]
	return isBounded && room <= 0
}

func groupsOf(s *cluster.State) []etcdgroup.Group {
	return append([]etcdgroup.Group{etcdgroup.Catalog}, shardIDs(s)...)
}

// membersOf returns the nodes that should hold a group, but for founders that have yet to join.
func membersOf(s *cluster.State, g etcdgroup.Group) (members []cluster.Node) {
	if g != etcdgroup.Catalog {
		for _, id := range s.Shards[g].Members {
			members = append(members, s.Nodes[id])
		}
		return members
	}
	for _, node := range s.Nodes {
		if slices.Contains(s.CatalogMembers, node.Addr) {
			members = append(members, node)
		}
	}
	slices.SortFunc(members, func(a, b cluster.Node) int {
		return slices.Index(s.CatalogMembers, a.Addr) - slices.Index(s.CatalogMembers, b.Addr)
	})
	return members
}

// sharesZone counts the others that are in a node's zone.
func sharesZone(node cluster.Node, others []cluster.Node) (count int) {
	for _, other := range others {
		if other.ID != node.ID && other.Zone == node.Zone {
			count++
		}
	}
	return count
}

// best returns the node that should join these members: zones count first, and then its burden.
func (l *layout) best(members []cluster.Node) (best cluster.Node, ok bool) {
	for _, node := range l.fit {
		if slices.Contains(members, node) || l.lacksRoom(node) {
			continue
		}
		if !ok || cmp.Or(
			cmp.Compare(sharesZone(node, members), sharesZone(best, members)),
			cmp.Compare(l.burden(node), l.burden(best)),
		) < 0 {
			best, ok = node, true
		}
	}
	return best, ok
}

// choose returns the members that a new group would have.
func (l *layout) choose() (members []cluster.Node) {
	for range l.state.Replicas {
		if node, ok := l.best(members); ok {
			members = append(members, node)
		}
	}
	return members
}

func (l *layout) wantsShard() bool {
	s := l.state
	awaitsExpected := len(s.Shards) == 0 && len(s.Nodes) < s.Expect
	if len(l.fit) < s.Replicas || awaitsExpected {
		return false
	}
	if len(s.Shards) >= shardsFor(l.fit) {
		return false
	}
	members := l.choose()
	return len(members) == s.Replicas && l.isSpread(members)
}

// shardsFor gives each machine of a large cluster a shard to lead, since a leader does half as much again as its followers.
// Fewer shards make larger batches, so they are better for a small cluster, and for nodes that share their cores.
func shardsFor(nodes []cluster.Node) int {
	machines := map[string]bool{}
	for _, node := range nodes {
		host, _, _ := net.SplitHostPort(node.Addr)
		machines[host] = true
	}
	shards := max(len(nodes)/nodesPerShard, 1)
	if len(machines) >= 2*nodesPerShard {
		shards = max(shards, len(machines))
	}
	return min(shards, maxShards)
}

// PreferredLeaders gives each shard the address of the member that leads the fewest of those before it. A shard that shares
// no member with another has none.
func PreferredLeaders(s *cluster.State) map[cluster.ShardID]string {
	leaders, led, held := map[cluster.ShardID]string{}, map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	for _, shard := range s.Shards {
		for _, member := range shard.Members {
			held[member]++
		}
	}
	chances := maps.Clone(held)
	for _, id := range shardIDs(s) {
		members := s.Shards[id].Members
		if !slices.ContainsFunc(members, func(member cluster.NodeID) bool { return held[member] > 1 }) {
			continue
		}
		chosen := slices.MinFunc(members, func(a, b cluster.NodeID) int { return cmp.Or(led[a]-led[b], chances[a]-chances[b]) })
		leaders[id] = s.Nodes[chosen].Addr
		led[chosen]++
		for _, member := range members {
			chances[member]--
		}
	}
	return leaders
}

// addShards places as many shards as the nodes call for. The first ones share out the slots; later
// ones start with none.
func (l *layout) addShards() {
	s, first := l.state, len(l.state.Shards) == 0
	for l.wantsShard() {
		s.LastShard++
		shard := cluster.Shard{ID: s.LastShard}
		for _, node := range l.choose() {
			shard.Members = append(shard.Members, node.ID)
			l.load[node.ID] += weight(shard.ID)
		}
		s.Shards[shard.ID] = shard
		l.takeRoom(shard)
	}
	if ids := shardIDs(s); first && len(ids) > 0 {
		for slot := range s.Owners {
			s.Owners[slot] = ids[slot*len(ids)/cluster.Slots]
		}
		if rows := s.RowLayout(); rows.Count > 0 { // There are no refs yet, so there is nothing to build.
			rows.ID = 1
			s.Rows = cluster.Rows{Layouts: []cluster.RowLayout{rows}, Read: rows.ID}
		}
	}
}

// unfoundable returns the shards that have no slots, and either have no members or lost one before they were founded.
func unfoundable(s *cluster.State) []cluster.ShardID {
	return slices.DeleteFunc(shardIDs(s), func(id cluster.ShardID) bool {
		members := membersOf(s, id)
		lostAFounder := !s.Shards[id].Founded && slices.ContainsFunc(members, func(node cluster.Node) bool { return node.Dead })
		canRun := len(members) > 0 && !lostAFounder
		return canRun || slices.Contains(s.Owners[:], id)
	})
}

// move is the replacement of one member of a group. A group of one is moved in two: its successor is first
// planned beside it, or neither the successor nor any client would know where the data is.
type move struct {
	group    etcdgroup.Group
	from, to cluster.Node
}

// nextMove returns the most pressing move for a group, if one would help and keep its spread. A dead member goes first,
// then one that may not stay, then one whose replacement spreads the zones or the load better.
func (l *layout) nextMove(g etcdgroup.Group) (chosen move, ok bool) {
	members, urgency := membersOf(l.state, g), 0
	switch {
	case len(members) < l.state.Replicas:
		return move{}, false
	case len(members) > l.state.Replicas && members[1].Dead:
		return move{g, members[1], members[0]}, true // The successor is given up.
	case len(members) > l.state.Replicas:
		return move{g, members[0], members[1]}, true
	}
	for i, from := range members {
		rest := slices.Delete(slices.Clone(members), i, i+1)
		to, found := l.best(rest)
		if !found || to.ID == from.ID {
			continue
		}
		next := move{g, from, to}
		if u := l.urgency(next, rest); u > urgency && l.keepsSpread(next) {
			chosen, urgency = next, u
		}
	}
	return chosen, urgency > 0
}

// WillMove reports whether the controller has a better place for a member of a shard.
func WillMove(s *cluster.State, id cluster.ShardID) bool {
	_, wanted := newLayout(s).nextMove(id)
	return wanted
}

// misplacedGroups returns those that a move would help. It weighs every node for every member.
func misplacedGroups(s *cluster.State) []etcdgroup.Group {
	l := newLayout(s)
	return slices.DeleteFunc(groupsOf(s), func(g etcdgroup.Group) bool {
		_, wanted := l.nextMove(g)
		return !wanted
	})
}

// nextMoves returns the next move of each of some groups, if it is allowed. Each is chosen as if those before it had been made.
func (l *layout) nextMoves(groups []etcdgroup.Group, allowed func(move) bool) (moves []move) {
	for _, g := range groups {
		next, ok := l.nextMove(g)
		if !ok || !allowed(next) {
			continue
		}
		moves = append(moves, next)
		before := membersOf(l.state, g)
		for _, node := range before {
			l.load[node.ID] -= weight(g)
		}
		for _, node := range succeed(before, next.from, next.to) {
			l.load[node.ID] += weight(g)
		}
	}
	return moves
}

func (l *layout) urgency(m move, rest []cluster.Node) int {
	crowding := sharesZone(m.from, rest) - sharesZone(m.to, rest)
	switch {
	case m.from.Dead:
		return 4
	case !isFit(m.from):
		return 3
	case crowding > 0:
		return 2
	case m.group == etcdgroup.Catalog:
		return 0 // It does too little work to be worth a move, during which the cluster is not healthy.
	case crowding == 0 && l.burden(m.from)-l.burden(m.to) > weight(m.group)+1:
		return 1
	}
	return 0
}

// apply edits a State, after which its layout is out of date.
func (m move) apply(s *cluster.State) {
	if m.group == etcdgroup.Catalog {
		s.CatalogMembers = succeed(s.CatalogMembers, m.from.Addr, m.to.Addr)
		return
	}
	shard := s.Shards[m.group]
	shard.Members = succeed(shard.Members, m.from.ID, m.to.ID)
	s.Shards[m.group] = shard
}

// succeed returns a group's members after one move.
func succeed[T comparable](members []T, from, to T) []T {
	switch {
	case len(members) == 1:
		return []T{from, to}
	case slices.Contains(members, to):
		return []T{to}
	}
	members[slices.Index(members, from)] = to
	return members
}
