package etcdgroup

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/protobuf/proto"
)

// Joining.
//
// Before it joins, etcd asks the members in turn for the membership, and then for their versions. It waits up to 21 s
// for each that is frozen, and gives up if the membership has changed meanwhile. The leader's admission has said all
// that already. This assumes that all a join leaves is a log with two ids, and the members in memory.

var membersIn = field[membership.RaftCluster, map[types.ID]*membership.Member]("members")

// seat is what a member with no disk must know of its group.
type seat struct {
	groupID uint64
	members Members
}

// newServer is etcd's NewServer, which takes a seat if it is given one.
func newServer(cfg config.ServerConfig, s *seat) (*etcdserver.EtcdServer, error) {
	if s == nil {
		return etcdserver.NewServer(cfg)
	}
	self, _ := s.members.at(cfg.Name)
	ids, _ := proto.Marshal(&pb.Metadata{NodeID: &self.ID, ClusterID: &s.groupID}) // Numbers cannot fail to encode.
	log, err := wal.Create(cfg.Logger, cfg.WALDir(), ids)
	if err != nil {
		return nil, err
	}
	if err := log.Close(); err != nil {
		return nil, err
	}
	server, err := etcdserver.NewServer(cfg)
	if err != nil {
		return nil, err
	}
	known := server.Cluster().(*membership.RaftCluster)
	known.Lock()
	defer known.Unlock()
	for _, member := range s.members {
		(*membersIn(known))[types.ID(member.ID)] = &membership.Member{
			ID:             types.ID(member.ID),
			RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL(member.Addr)}},
			Attributes:     membership.Attributes{Name: member.Addr},
		}
	}
	return server, nil
}
