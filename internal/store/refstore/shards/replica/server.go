package replica

import (
	"context"
	"fmt"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
)

// Member is one node's member of a shard's etcd group. Package etcdgroup provides it.
type Member interface {
	// Server is nil unless the member has caught up (I8), and is replaced when it rejoins.
	Server() *etcdgroup.Server
	Leader() cluster.NodeID
	// Changed is closed at the next change of Server or Leader, and Done when there will be none.
	Changed() <-chan struct{}
	Done() <-chan struct{}
	// Distrust has the member's data copied afresh from the others.
	Distrust(error)
}

// Server answers for the shards that one node hosts.
type Server struct {
	// Recoveries must be set before Run, if any shard may be recovered.
	Recoveries Recoveries
	// Consumers must be set before Run too, and be the same on every node.
	Consumers []refstore.Consumer
	// Attacher may be set before Run.
	Attacher refstore.Attacher

	pool     *conn.Pool
	schema   tables.Schema
	replicas sync.Map // cluster.ShardID to *replica
}

// handler decodes the body of a request, and sets the body of the reply.
type handler func(r *replica, ctx context.Context, in []byte, out *proto.Response) error

// NewServer registers the handlers. The pool must be the node's own.
func NewServer(calls *rpc.Server, pool *conn.Pool, schema tables.Schema) *Server {
	s := &Server{pool: pool, schema: schema}
	for m, h := range map[proto.Method]handler{
		proto.MethodRead:          (*replica).serveRead,
		proto.MethodSharedRead:    (*replica).serveRead,
		proto.MethodSwap:          (*replica).serveSwap,
		proto.MethodRefresh:       (*replica).serveRefresh,
		proto.MethodChanges:       (*replica).serveChanges,
		proto.MethodHistory:       (*replica).serveHistory,
		proto.MethodLabelled:      (*replica).serveLabelled,
		proto.MethodLabelDigest:   (*replica).serveLabelDigest,
		proto.MethodCensus:        (*replica).serveCensus,
		proto.MethodRoots:         (*replica).serveRoots,
		proto.MethodRebuildTables: (*replica).serveRebuildTables,
		proto.MethodPing:          func(*replica, context.Context, []byte, *proto.Response) error { return nil },
		proto.MethodScan:          (*replica).serveScan,
		proto.MethodWatch:         (*replica).serveWatch,
		proto.MethodAwaitFeed:     (*replica).serveAwaitFeed,
		proto.MethodRaise:         (*replica).serveRaise,
		proto.MethodReport:        (*replica).serveReport,
		proto.MethodTouch:         (*replica).serveTouch,
		proto.MethodReceive:       (*replica).serveReceive,
		proto.MethodFollow:        (*replica).serveFollow,
		proto.MethodFreeze:        (*replica).serveFreeze,
		proto.MethodAskSource:     (*replica).serveAskSource,
		proto.MethodRelease:       (*replica).serveRelease,
		proto.MethodInquire:       (*replica).serveInquire,
		proto.MethodClaim:         (*replica).serveClaim,
		proto.MethodMerge:         (*replica).serveMerge,
	} {
		calls.HandleRecycling(m.Name, func(ctx context.Context, req []byte) ([]byte, error) { return s.serve(ctx, m, h, req) })
	}
	calls.HandleInline(proto.MethodTerms, s.serveTerms)
	return s
}

func (s *Server) serve(ctx context.Context, m proto.Method, h handler, encoded []byte) ([]byte, error) {
	var req proto.Request
	if err := message.Decode(encoded, req.Fields); err != nil {
		return nil, err
	}
	r := s.replica(req.Shard)
	if r == nil {
		return nil, fmt.Errorf("%w: shard %d is not running here", proto.ErrNotNow, req.Shard)
	}
	if !m.WhileRecovering && r.recovering() {
		return nil, errRecovering
	}
	var cl proto.LeaderClaim
	var err error
	switch {
	case m.LeaderConfirms:
		err = r.sharedBarrier(ctx, conn.Rest(len(s.pool.Catalog.State().Nodes)))
	case m.Linearizable && req.Confirms:
		cl, err = r.catchUp(ctx)
	case m.Linearizable:
		err = r.barrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	out := make(proto.Response, 0, 128+len(encoded)%4096)
	if err := h(r, ctx, req.Body, &out); err != nil {
		return nil, r.explain(err)
	}
	out.SetHeader(r.header(cl))
	return out, nil
}

// Run serves a shard from a member, whenever that has caught up, until ctx ends or the member is done.
func (s *Server) Run(ctx context.Context, id cluster.ShardID, member *etcdgroup.Member) {
	for {
		changed := member.Changed()
		if etcd := member.Server(); etcd != nil {
			s.host(ctx, newReplica(id, member, etcd, s))
		}
		select {
		case <-changed:
		case <-member.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

// host serves from one replica for as long as its etcd is the member's.
func (s *Server) host(ctx context.Context, r *replica) {
	detach := s.pool.Shard(r.id).Attach(r)
	s.replicas.Store(r.id, r)
	r.run(ctx)
	s.replicas.CompareAndDelete(r.id, r)
	detach()
}

// replica returns the replica that serves a shard here, or nil.
func (s *Server) replica(id cluster.ShardID) *replica {
	found, _ := s.replicas.Load(id)
	r, _ := found.(*replica)
	return r
}

// serveTerms gives the Raft term of each replica on this node. barrier.go says what that proves.
func (s *Server) serveTerms(context.Context, []byte) ([]byte, error) {
	var reply proto.TermsReply
	for _, r := range s.replicas.Range {
		reply = append(reply, r.(*replica).CurrentTerm())
	}
	return message.Encode(reply.Fields), nil
}
