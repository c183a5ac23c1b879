package etcdgroup

import (
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// Group names a replicated group: a shard, or Catalog.
type Group = cluster.ShardID

// Catalog is the group that holds the catalog. Shards are numbered from 1.
const Catalog Group = 0

// Name is how logs, folders and messages refer to a group.
func Name(g Group) string {
	if g == Catalog {
		return "catalog"
	}
	return fmt.Sprintf("%s%d", shardPrefix, g)
}

const shardPrefix = "shard-"

// Peer is a node that holds, or should hold, a member. The address is its identity in the group.
type Peer struct {
	ID   cluster.NodeID
	Addr string
}

// Plan is who should be in a group. The group's leader works towards it one safe step at a time.
type Plan struct {
	Peers []Peer
	// Leader, if set, is the address of the peer that should lead while it is well.
	Leader string
	// Revision orders plans. A group never follows one older than the last it acted on.
	Revision int64
	// MayFound lets the peers create the group, if every one of them says that it never ran.
	MayFound bool
	// TrustDisks lets an intact member start with no leader, without hearing from every voter.
	TrustDisks bool
}

func (p Plan) has(addr string) bool {
	return slices.ContainsFunc(p.Peers, func(peer Peer) bool { return peer.Addr == addr })
}

// Addrs returns the addresses of the peers.
func (p Plan) Addrs() []string {
	addrs := make([]string, len(p.Peers))
	for i, peer := range p.Peers {
		addrs[i] = peer.Addr
	}
	return addrs
}

// MemberInfo is one member in a group's actual membership.
type MemberInfo struct {
	// ID is Raft's member ID. A disk belongs to one ID for good.
	ID      uint64
	Addr    string
	Learner bool `json:",omitempty"`
}

// Members is a group's membership, in order of ID.
type Members []MemberInfo

func (s Members) at(addr string) (MemberInfo, bool) {
	i := slices.IndexFunc(s, func(member MemberInfo) bool { return member.Addr == addr })
	if i < 0 {
		return MemberInfo{}, false
	}
	return s[i], true
}

func (s Members) has(id uint64) bool {
	return slices.ContainsFunc(s, func(member MemberInfo) bool { return member.ID == id })
}

func (s Members) addrs() []string {
	addrs := make([]string, len(s))
	for i, member := range s {
		addrs[i] = member.Addr
	}
	return addrs
}

// Voters returns the members that count towards a quorum.
func (s Members) Voters() Members {
	return slices.DeleteFunc(slices.Clone(s), func(member MemberInfo) bool { return member.Learner })
}

func (s Members) quorum() int { return len(s.Voters())/2 + 1 }

func (s Members) hasOnlyVoter(id uint64) bool {
	voters := s.Voters()
	return len(voters) == 1 && voters[0].ID == id
}
