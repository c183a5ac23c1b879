// Package cluster is the cluster's metadata as plain values: the nodes, the shards and their hash slots, the
// repositories, and the epoch. It does no I/O. It owns the placement rule that every node must compute alike from
// those values: rendezvous hashing over zones (spread.go).
//
// The catalog group holds the original, and package catalog gives each node a copy, so that a push never waits for
// that group. A State is immutable, and may be out of date.
package cluster

import (
	"context"
	"iter"
	"time"
)

// NodeID names a node. It is small because every reference to a pack lists some, and never reused.
type NodeID uint32

// ShardID names one etcd group of ref records.
type ShardID uint32

// Slot is the unit in which ref records are placed on shards and moved between them.
type Slot uint16

// Slots is the number of slots in every cluster.
const Slots = 1024

// Epoch is a slowly rising number, and the one fence (I5). Only the catalog group advances it, so
// whoever knows epoch e+1 learned it after everything that preceded that advance.
type Epoch uint64

// Node is a member of the cluster.
type Node struct {
	ID    NodeID
	Name  string
	Zone  string
	Roles Roles
	// Addr is where other nodes call it; URL is where Git clients do.
	Addr string
	URL  string
	// Leaving nodes take no new packs or shards. Dead ones have been silent for so long
	// that their copies are made again elsewhere.
	Leaving bool
	Dead    bool
}

// Tombstone is a node that has been removed, and may not join again until it is admitted.
type Tombstone struct{ Name, Addr string }

// Reservation is an operator's claim to stop one node. It lasts until the node has started again, or Until.
type Reservation struct {
	Node  NodeID
	Until time.Time
	// Holder is the ID of the credential that made it.
	Holder string `json:",omitempty"`
}

// FormerBucket is the address that the bucket last moved from, and the BucketSerial as of that move.
type FormerBucket struct {
	Address string
	Serial  uint64
}

// Shard is one etcd group of ref records.
type Shard struct {
	ID      ShardID
	Members []NodeID
	// Founded is set once the group has run. From then on, empty disks never start it afresh.
	Founded bool
	// RecoveryEpoch is that of its last recovery. Members that have missed that must not be resumed.
	RecoveryEpoch uint64   `json:",omitempty"`
	Loss          SlotLoss `json:",omitzero"`
}

// SlotLoss is what a shard found after its last recovery: that no shard had a complete copy of so many slots. Those
// would seem empty, so the shard serves nothing until an operator has given them up.
type SlotLoss struct {
	RecoveryEpoch uint64
	Slots         int
	GivenUp       bool
}

// Pending reports whether the shard waits for an operator.
func (l SlotLoss) Pending() bool { return l.Slots > 0 && !l.GivenUp }

// State is one moment of the catalog group's contents. It is immutable once published.
type State struct {
	// ID tells this cluster from any other with the same secret and addresses.
	ID string
	// Revision rises with every change.
	Revision int64
	Version  Version `json:",omitzero"`
	// OldestRelease is the least Release that any node runs, as the controller last heard. It is zero while one may run 0.5.
	OldestRelease int `json:",omitempty"`
	// Replicas is the size of every replica group: 3 or 5, or 1 for a lone node.
	Replicas int
	// AllowOneReplica is the operator's word that several nodes may store data, though Replicas is 1.
	AllowOneReplica bool `json:",omitempty"`
	Settings
	Epoch Epoch
	// Recovered is the epoch that began when a shard was last recovered. What anyone read of a shard before then
	// may have been undone. MarkersRestored is what Recovered was when every directory last had its marker.
	Recovered       Epoch `json:",omitempty"`
	MarkersRestored Epoch `json:",omitempty"`
	// RecoveredRepos is what LastRepo was when the catalog group was last recovered. It may lack changes of those repositories.
	RecoveredRepos RepoID `json:",omitempty"`
	// HeardJumps has, for each group that was resumed, the term of the last jump for which every node has answered with no fork.
	HeardJumps map[ShardID]uint64 `json:",omitempty"`
	// NamesLost is when some callers' names may last have been lost, as in a recovery.
	NamesLost time.Time `json:",omitzero"`
	// Clashes are the first few that a recovery has left, and that only an operator can part.
	Clashes []Clash `json:",omitempty"`

	// BucketSerial is at least the serial number of the marker in the bucket, unless the cluster was restored
	// from older folders. It is zero until the bucket is first used.
	BucketSerial uint64
	FormerBucket FormerBucket `json:",omitzero"`

	// CatalogMembers is the addresses of the nodes that should hold the catalog group.
	CatalogMembers []string `json:"Root"` // the name that it is stored under
	// Expect is the number of nodes to wait for before the first shards are placed.
	Expect int
	// LastNode, LastShard and LastRepo are the highest ids ever given out.
	LastNode  NodeID
	LastShard ShardID
	LastRepo  RepoID
	// FirstToken is the ID of the credential that the secret's own token proves, whatever the secret now is.
	FirstToken string `json:",omitempty"`
	// SealedKeys has a copy of the cluster's keys for each secret that it has had, oldest first.
	SealedKeys [][]byte `json:",omitempty"`
	// Quotas are tried in order.
	Quotas []Quota `json:",omitempty"`
	// Removed is oldest first.
	Removed  []Tombstone `json:",omitempty"`
	Reserved Reservation `json:",omitzero"`

	Nodes  map[NodeID]Node
	Shards map[ShardID]Shard
	// Owners says where to ask for each slot. The shard itself has the last word.
	Owners     [Slots]ShardID
	Redundancy RedundancyCheck
	Rows       Rows `json:",omitzero"`

	Repos Repos `json:"-"`
}

// Unheard reports whether a node joined after this moment. Ids only rise, so any other that is not in Nodes has left.
func (s *State) Unheard(id NodeID) bool {
	_, known := s.Nodes[id]
	return !known && id > s.LastNode
}

// Source is a node's copy of the catalog group, for those who only read it.
type Source interface {
	// State returns the latest copy, without any network call.
	State() *State
}

// LiveAddrs yields the addresses of the nodes that are not dead at the time, in an order that varies.
func LiveAddrs(catalog Source) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, n := range catalog.State().Nodes {
			if !n.Dead && !yield(n.Addr) {
				return
			}
		}
	}
}

// Catalog is a Source that can also advance the epoch.
type Catalog interface {
	Source
	// AdvanceEpoch returns an epoch that no node knew before the call began.
	AdvanceEpoch(ctx context.Context) (Epoch, error)
	// NextEpoch is AdvanceEpoch for work that a client can ask for. It may wait, so that however many
	// ask, the epoch rises slowly.
	NextEpoch(ctx context.Context) (Epoch, error)
}
