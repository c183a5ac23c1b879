package shardtest

import (
	"context"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// Meddler stands between every client and the network. It makes the call with send, or does not.
type Meddler func(ctx context.Context, m rpc.Method, send Sender) ([]byte, error)

// Sender makes the call that a Meddler was given.
type Sender func(context.Context) ([]byte, error)

// Isolate cuts a node off from everyone, without closing a connection, until heal is called.
func (r *Cluster) Isolate(id cluster.ShardID, i int) (heal func()) {
	node := r.Groups[id].Nodes[i]
	r.Cut.Store(node.Addr, true)
	victim, mends := node.Member.Server(), []func(){func() { r.Cut.Delete(node.Addr) }}
	for _, n := range r.Groups[id].Nodes {
		if other := n.Member.Server(); n != node && other != nil && victim != nil {
			in, out := other.InternalsForTest().Transport, victim.InternalsForTest().Transport
			in.CutPeer(victim.InternalsForTest().MemberID())
			out.CutPeer(other.InternalsForTest().MemberID())
			mends = append(mends, func() {
				in.MendPeer(victim.InternalsForTest().MemberID())
				out.MendPeer(other.InternalsForTest().MemberID())
			})
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// MeddleWith passes every later call through m.
func (r *Cluster) MeddleWith(m Meddler) { r.meddle.Store(&m) }

// network is one node's calls, as the cluster lets them through.
type network struct {
	cluster *Cluster
	calls   *rpc.Client
	self    string
}

func (l network) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	return l.pass(ctx, addr, m, func(ctx context.Context) ([]byte, error) { return l.calls.Call(ctx, addr, m, req) })
}

func (l network) CallBulk(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	return l.pass(ctx, addr, m, func(ctx context.Context) ([]byte, error) { return l.calls.CallBulk(ctx, addr, m, req) })
}

func (l network) Start(addr string, m rpc.Method, req []byte, done func([]byte, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeouts.ShardCall)
		defer cancel()
		done(l.Call(ctx, addr, m, req))
	}()
}

func (l network) Alive(addr string) bool   { return !l.crosses(addr) }
func (l network) Healthy(addr string) bool { return l.Alive(addr) }

func (l network) AliveWithin(addr string, _ time.Duration) bool { return l.Alive(addr) }

func (l network) Queueing() time.Duration { return time.Duration(l.cluster.Queueing.Load()) }

// crosses reports whether a call to addr would have to cross the cut.
func (l network) crosses(addr string) bool {
	_, to := l.cluster.Cut.Load(addr)
	_, from := l.cluster.Cut.Load(l.self)
	_, link := l.cluster.CutLinks.Load([2]string{l.self, addr})
	return to != from || link
}

// pass holds a call up for as long as the cut lasts. As over TCP, it then arrives late: a connection
// cannot lose one call and carry the next.
func (l network) pass(ctx context.Context, addr string, m rpc.Method, send Sender) ([]byte, error) {
	for l.crosses(addr) {
		if !wait.For(ctx, 5*time.Millisecond) {
			return nil, fmt.Errorf("%w: %w", rpc.ErrNoReply, ctx.Err())
		}
	}
	if meddle := l.cluster.meddle.Load(); meddle != nil {
		return (*meddle)(ctx, m, send)
	}
	return send(ctx)
}
