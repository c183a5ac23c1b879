package shards

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/rpc"
	"coppice.dev/coppice/internal/wire"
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
type Server struct{ client *Client }

// handler reads a request's body from in, and appends the reply's to out.
type handler func(r *replica, ctx context.Context, in *wire.Reader, out *wire.Writer) error

// NewServer registers the handlers. The client must be the node's own.
func NewServer(calls *rpc.Server, client *Client) *Server {
	s := &Server{client: client}
	for m, h := range map[method]handler{
		methodRead:    (*replica).serveRead,
		methodSwap:    (*replica).serveSwap,
		methodMirror:  (*replica).serveMirror,
		methodChanges: (*replica).serveChanges,
		methodWitness: (*replica).serveWitness,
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
	calls.Handle(methodRelay, client.serveRelay)
	return s
}

func (s *Server) serve(ctx context.Context, m method, h handler, req []byte) ([]byte, error) {
	in := wire.NewReader(req)
	id := cluster.ShardID(in.Uint())
	if w := readWitness(in); w != (witness{}) {
		ctx = context.WithValue(ctx, witnessKey{}, w)
	}
	r := s.client.shard(id).local.Load()
	if r == nil {
		return nil, fmt.Errorf("%w: shard %d is not running here", errNotNow, id)
	}
	if !m.anyEra && r.recovering() {
		return nil, errRecovering
	}
	// The heading is known last, and goes in the room left in front of the body.
	const headingBytes = 32
	out := make(wire.Writer, headingBytes, 2*headingBytes+len(req)%4096)
	if err := h(r, ctx, in, &out); err != nil {
		return nil, r.explain(err)
	}
	head := make(wire.Writer, 0, headingBytes)
	r.heading().write(&head)
	out = out[headingBytes-len(head):]
	copy(out, head)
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
	r.run(ctx)
	local.CompareAndSwap(r, nil)
}
