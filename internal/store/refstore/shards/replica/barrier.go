package replica

import (
	"context"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A read is linearizable if the member that answers has every write that was acknowledged before the
// read began (I4).
//
// Raft's own proof is ReadIndex: the leader notes its commit index, and then checks by a round of
// heartbeats that it has not been replaced. That round follows the call to the leader, and waits behind
// every member's fsync. But it shows only this: a majority of the voters was in the leader's term at
// moments after the read began. Then no later leader had been elected when it began, and all that had
// been acknowledged is at or below this leader's commit index. No clock is involved, nor does it matter
// who hears from that majority, or whether before or after the leader reads. So a gateway asks both at once:
//
//	gateway --- read x ----> leader     "x is 7. I lead A, B and C in term 5."
//	        --- terms? ----> follower   "I am B, in term 5."
//
// The leader's statement is a claim, and the gateway uses the answer only once the terms confirm it. A
// gateway that shares a node with a follower has that term for nothing. One that cannot confirm a claim
// asks again, and has the member pass a barrier: a leader then collects the terms itself. Whatever goes
// wrong with that, and on a member that does not lead, ReadIndex decides.
//
// Each condition below is needed, and barrier_test.go has the stale read that follows without it.
//   - The leader has committed an entry in its term, and has applied its commit index.
//   - The majority is of the leader's voters, and not of the catalog's members.
//   - Each term was asked for after the read began, and comes from a member that has caught up (I8).
//   - It is Raft's term, which rises before a member votes. etcd's is that of the last entry applied.

// CurrentTerm implements conn.Local. A member that has stopped serving gives no term.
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
	lead, err := r.etcd.Leadership(ctx, timeouts.Stretched(timeouts.Quorum))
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

// barrier returns once this member has applied every write that was acknowledged before the call. The longer
// replies queue, the more callers share its call for terms.
func (r *replica) barrier(ctx context.Context) error {
	return r.sharedBarrier(ctx, min(2*r.pool.Calls.Queueing(), conn.Rest(len(r.pool.Catalog.State().Nodes))))
}

// sharedBarrier is barrier for a caller who can wait out a rest since the last call for terms.
func (r *replica) sharedBarrier(ctx context.Context, rest time.Duration) error {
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
	if poll := r.pool.Shard(r.id).PollTerms(followers, len(cl.Voters)/2, rest); poll != nil && poll.Confirms(ctx, cl) {
		return nil
	}
	return r.readIndex(ctx)
}

func (r *replica) readIndex(ctx context.Context) error {
	slowBarriers.Inc()
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.Quorum)
	defer cancel()
	if r.etcd.ReadIndex(ctx) != nil {
		return fmt.Errorf("%w: it cannot reach a quorum", proto.ErrNotNow)
	}
	return nil
}
