package etcdgroup

// What the ref store's replica uses until it has moved to Server.

import (
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
)

// Server is API without the boundary.
func (m *Member) Server() *etcdserver.EtcdServer {
	if e := m.serving.Load(); e != nil {
		return e.EtcdServer
	}
	return nil
}

// RaftNode returns a server's Raft node.
func RaftNode(server *etcdserver.EtcdServer) raft.Node { return *raftNodeOf(server) }

// TermOf returns Server.Term.
func TermOf(server *etcdserver.EtcdServer) func() uint64 {
	return (*transportOf(server)).(*sender).term.Load
}

// Transport returns what carries a server's messages.
func Transport(server *etcdserver.EtcdServer) *rafthttp.Transport {
	return (*transportOf(server)).(*sender).Transporter.(*rafthttp.Transport)
}

// RecoveryEpoch returns that of a term.
func RecoveryEpoch(term uint64) uint64 { return recoveryEpoch(term) }
