package replica

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// CurrentTerm returns this member's word, as of now.
func (r *replica) CurrentTerm() proto.MemberTerm {
	term := r.etcd.Term()
	if r.member.Server() != r.etcd {
		return proto.MemberTerm{}
	}
	return proto.MemberTerm{Shard: r.id, Member: r.etcd.ID(), Term: term}
}

// claimLead waits until a leader has applied its commit index, and returns its claim. Any other member
// makes none.
func (r *replica) claimLead(ctx context.Context) (proto.LeaderClaim, error) {
	lead, err := r.etcd.Leadership(ctx, proto.BarrierTimeout)
	if err != nil {
		return proto.LeaderClaim{}, fmt.Errorf("%w: %w", proto.ErrNotNow, err)
	}
	if lead.Term == 0 {
		return proto.LeaderClaim{}, nil
	}
	return proto.LeaderClaim{Leader: proto.MemberTerm{Shard: r.id, Member: r.etcd.ID(), Term: lead.Term}, Voters: lead.Voters}, nil
}

// catchUp returns once this member has applied every write that was acknowledged before the call,
// provided that the claim which it returns, if any, is confirmed.
func (r *replica) catchUp(ctx context.Context) (proto.LeaderClaim, error) {
	cl, err := r.claimLead(ctx)
	if err == nil && !cl.Made() {
		err = r.readIndex(ctx)
	}
	return cl, err
}

// barrier returns once this member has applied every write that was acknowledged before the call.
func (r *replica) barrier(ctx context.Context) error {
	cl, err := r.catchUp(ctx)
	if err != nil || !cl.Made() {
		return err
	}
	var followers []string
	for _, id := range cl.Voters {
		if addr, ok := r.etcd.AddrOf(id); ok && id != cl.Leader.Member {
			followers = append(followers, addr)
		}
	}
	slices.Sort(followers)
	if poll := r.pool.Shard(r.id).PollTerms(followers, len(cl.Voters)/2); poll != nil && poll.Confirms(ctx, cl) {
		return nil
	}
	return r.readIndex(ctx)
}

func (r *replica) readIndex(ctx context.Context) error {
	slowBarriers.Inc()
	ctx, cancel := context.WithTimeout(ctx, proto.BarrierTimeout)
	defer cancel()
	if r.etcd.ReadIndex(ctx) != nil {
		return fmt.Errorf("%w: it cannot reach a quorum", proto.ErrNotNow)
	}
	return nil
}
