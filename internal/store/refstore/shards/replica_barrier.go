package shards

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

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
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

// barrierTimeout is how long a member waits for a quorum before it says that it has none. It
// outlasts an election.
const barrierTimeout = time.Second

// memberTerm is a member's word that it was in a term. Its zero value says nothing.
type memberTerm struct {
	shard        cluster.ShardID
	member, term uint64
}

func (t *memberTerm) fields(c *message.Codec) {
	message.Int(c, 1, &t.shard)
	message.Int(c, 2, &t.member)
	message.Int(c, 3, &t.term)
}

// currentTerm returns this member's word, as of now.
func (r *replica) currentTerm() memberTerm {
	term := r.raftTerm()
	if r.member.Server() != r.etcd {
		return memberTerm{}
	}
	return memberTerm{r.id, uint64(r.etcd.MemberID()), term}
}

// leaderClaim is a leader's word that it has every acknowledged write, unless it has been replaced.
type leaderClaim struct {
	leader memberTerm
	voters []uint64
}

func (cl *leaderClaim) fields(c *message.Codec) {
	message.Embed(c, 1, cl.leader.fields)
	message.List(c, 2, &cl.voters, func(id *uint64, c *message.Codec) { message.Int(c, 1, id) })
}

func (cl leaderClaim) made() bool { return cl.leader != memberTerm{} }

// confirmedBy reports whether a majority of the voters was in the leader's term.
func (cl leaderClaim) confirmedBy(terms []memberTerm) bool {
	agreed := 0
	for _, voter := range cl.voters {
		if voter == cl.leader.member || slices.Contains(terms, memberTerm{cl.leader.shard, voter, cl.leader.term}) {
			agreed++
		}
	}
	return agreed > len(cl.voters)/2
}

// outdatedBy reports whether some member has gone on to a later term.
func (cl leaderClaim) outdatedBy(terms []memberTerm) bool {
	return slices.ContainsFunc(terms, func(t memberTerm) bool { return t.shard == cl.leader.shard && t.term > cl.leader.term })
}

// mayClaim reports whether a member leads a simple majority, and knows what is committed. It does not know
// that until it has committed an entry of its own term.
func mayClaim(status raft.Status, appliedTerm uint64) bool {
	joint := len(status.Config.Voters[1]) > 0
	return status.RaftState == raft.StateLeader && appliedTerm == status.GetTerm() && !joint
}

// claimLead waits until a leader has applied its commit index, and returns its claim. Any other member
// makes none.
func (r *replica) claimLead(ctx context.Context) (leaderClaim, error) {
	applied, appliedTerm := r.etcd.AppliedIndex(), r.etcd.Term()
	status := r.raft.Status()
	if mayClaim(status, appliedTerm) && applied < status.GetCommit() {
		if err := r.awaitApplied(ctx, status.GetCommit()); err != nil {
			return leaderClaim{}, err
		}
		status = r.raft.Status() // Those entries may have changed the voters.
	}
	if !mayClaim(status, appliedTerm) {
		return leaderClaim{}, nil
	}
	return leaderClaim{memberTerm{r.id, status.ID, status.GetTerm()}, slices.Collect(maps.Keys(status.Config.Voters[0]))}, nil
}

func (r *replica) awaitApplied(ctx context.Context, index uint64) error {
	select {
	case <-r.etcd.ApplyWait(index):
		return nil
	case <-time.After(barrierTimeout):
	case <-ctx.Done():
	}
	return fmt.Errorf("%w: it is behind with its log", errNotNow)
}

// catchUp returns once this member has applied every write that was acknowledged before the call,
// provided that the claim which it returns, if any, is confirmed.
func (r *replica) catchUp(ctx context.Context) (leaderClaim, error) {
	cl, err := r.claimLead(ctx)
	if err == nil && !cl.made() {
		err = r.readIndex(ctx)
	}
	return cl, err
}

// barrier returns once this member has applied every write that was acknowledged before the call.
func (r *replica) barrier(ctx context.Context) error {
	cl, err := r.catchUp(ctx)
	if err != nil || !cl.made() {
		return err
	}
	var followers []string
	for _, id := range cl.voters {
		if voter := r.etcd.Cluster().Member(types.ID(id)); voter != nil && id != cl.leader.member {
			followers = append(followers, voter.Name)
		}
	}
	slices.Sort(followers)
	if poll := r.client.shard(r.id).pollTerms(followers, len(cl.voters)/2); poll != nil && poll.confirms(ctx, cl) {
		return nil
	}
	return r.readIndex(ctx)
}

func (r *replica) readIndex(ctx context.Context) error {
	slowBarriers.Inc()
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		err := r.etcd.LinearizableReadNotify(ctx)
		if err == nil {
			return nil
		}
		if !errors.Is(err, etcderrors.ErrLeaderChanged) {
			return fmt.Errorf("%w: it cannot reach a quorum", errNotNow)
		}
	}
}
