package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/raft/v3"

	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// CurrentTerm returns this member's word, as of now.
func (r *replica) CurrentTerm() proto.MemberTerm {
	term := r.raftTerm()
	if r.member.Server() != r.etcd {
		return proto.MemberTerm{}
	}
	return proto.MemberTerm{Shard: r.id, Member: uint64(r.etcd.MemberID()), Term: term}
}

// mayClaim reports whether a member leads a simple majority, and knows what is committed. It does not know
// that until it has committed an entry of its own term.
func mayClaim(status raft.Status, appliedTerm uint64) bool {
	joint := len(status.Config.Voters[1]) > 0
	return status.RaftState == raft.StateLeader && appliedTerm == status.GetTerm() && !joint
}

// claimLead waits until a leader has applied its commit index, and returns its claim. Any other member
// makes none.
func (r *replica) claimLead(ctx context.Context) (proto.LeaderClaim, error) {
	applied, appliedTerm := r.etcd.AppliedIndex(), r.etcd.Term()
	status := r.raft.Status()
	if mayClaim(status, appliedTerm) && applied < status.GetCommit() {
		if err := r.awaitApplied(ctx, status.GetCommit()); err != nil {
			return proto.LeaderClaim{}, err
		}
		status = r.raft.Status() // Those entries may have changed the voters.
	}
	if !mayClaim(status, appliedTerm) {
		return proto.LeaderClaim{}, nil
	}
	return proto.LeaderClaim{Leader: proto.MemberTerm{Shard: r.id, Member: status.ID, Term: status.GetTerm()}, Voters: slices.Collect(maps.Keys(status.Config.Voters[0]))}, nil
}

func (r *replica) awaitApplied(ctx context.Context, index uint64) error {
	select {
	case <-r.etcd.ApplyWait(index):
		return nil
	case <-time.After(proto.BarrierTimeout):
	case <-ctx.Done():
	}
	return fmt.Errorf("%w: it is behind with its log", proto.ErrNotNow)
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
		if voter := r.etcd.Cluster().Member(types.ID(id)); voter != nil && id != cl.Leader.Member {
			followers = append(followers, voter.Name)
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
	for {
		err := r.etcd.LinearizableReadNotify(ctx)
		if err == nil {
			return nil
		}
		if !errors.Is(err, etcderrors.ErrLeaderChanged) {
			return fmt.Errorf("%w: it cannot reach a quorum", proto.ErrNotNow)
		}
	}
}
