package shards

import (
	"context"
	"fmt"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
)

// Member is one node's seat in a shard's etcd group. Package quorum provides it.
type Member interface {
	// Server is nil unless the member has caught up (I8), and is replaced when it rejoins.
	Server() *etcdserver.EtcdServer
	Leader() cluster.NodeID
	// Changed is closed at the next change of Server or Leader, and Done when there will be none.
	Changed() <-chan struct{}
	Done() <-chan struct{}
	// Distrust has the member's data copied afresh from the others.
	Distrust(error)
}

// Server answers for the shards that one node hosts.
type Server struct {
	client   *Client
	replicas sync.Map // a set of *replica
}

// handler takes the body of a request, and gives out that of the reply.
type handler func(r *replica, ctx context.Context, in []byte, out *response) error

// NewServer registers the handlers. The client must be the node's own.
func NewServer(calls *rpc.Server, client *Client, precondition refstore.Precondition) *Server {
	client.precondition = precondition
	s := &Server{client: client}
	for m, h := range map[method]handler{
		methodRead:    (*replica).serveRead,
		methodSwap:    (*replica).serveSwap,
		methodMirror:  (*replica).serveMirror,
		methodChanges: (*replica).serveChanges,
		methodPing:    func(*replica, context.Context, []byte, *response) error { return nil },
		methodScan:    (*replica).serveScan,
		methodWatch:   (*replica).serveWatch,
		methodRaise:   (*replica).serveRaise,
		methodReport:  (*replica).serveReport,
		methodStats:   (*replica).serveStats,
		methodReceive: (*replica).serveReceive,
		methodFollow:  (*replica).serveFollow,
		methodFreeze:  (*replica).serveFreeze,
		methodRelease: (*replica).serveRelease,
		methodInquire: (*replica).serveInquire,
		methodClaim:   (*replica).serveClaim,
	} {
		calls.Handle(m.name, func(ctx context.Context, req []byte) ([]byte, error) { return s.serve(ctx, m, h, req) })
	}
	calls.HandleInline(methodTerms, s.serveTerms)
	calls.Handle(methodRelay, client.serveRelay)
	return s
}

func (s *Server) serve(ctx context.Context, m method, h handler, encoded []byte) ([]byte, error) {
	var req request
	if err := message.Decode(encoded, req.fields); err != nil {
		return nil, err
	}
	r := s.client.shard(req.shard).local.Load()
	if r == nil {
		return nil, fmt.Errorf("%w: shard %d is not running here", errNotNow, req.shard)
	}
	if !m.anyEra && r.recovering() {
		return nil, errRecovering
	}
	var cl leaderClaim
	var err error
	if m.linearizable && req.confirms {
		cl, err = r.catchUp(ctx)
	} else if m.linearizable {
		err = r.barrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	out := make(response, 0, 128+len(encoded)%4096)
	if err := h(r, ctx, req.body, &out); err != nil {
		return nil, r.explain(err)
	}
	out.setHeading(r.heading(cl))
	return out, nil
}

// Run serves a shard from a member, whenever that has caught up, until ctx ends or the member is done.
func (s *Server) Run(ctx context.Context, id cluster.ShardID, member Member) {
	for {
		changed := member.Changed()
		if etcd := member.Server(); etcd != nil {
			s.host(ctx, newReplica(id, member, etcd, s.client))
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
	local := &s.client.shard(r.id).local
	local.Store(r)
	s.replicas.Store(r, nil)
	r.run(ctx)
	s.replicas.Delete(r)
	local.CompareAndSwap(r, nil)
}
