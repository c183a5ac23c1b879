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

	"coppice.dev/coppice/internal/message"
)

// A barrier proves that a member has every write that was acknowledged before a call began (I4).
//
// etcd's own is Raft's ReadIndex: the leader notes its commit index, and then checks by a round of
// heartbeats that it has not been replaced. Those heartbeats wait behind every member's fsync. So a
// leader makes the same check without them. If a majority of the voters was in its term at moments
// after the call began, then no later leader had been elected by then, and all that had been
// acknowledged is at or below its own commit index. No clock is involved.
//
// A gateway that shares a node with a follower sends that follower's word with its call, which in a
// group of three is a majority already. Otherwise the leader asks for it. Whatever goes wrong on this
// path, or on a member that does not lead, ReadIndex decides.

const (
	// barrierTimeout is how long a member waits for a quorum before it says that it has none. It
	// outlasts an election.
	barrierTimeout = time.Second
	// witnessTimeout is how long a leader waits for a follower's word before it turns to ReadIndex.
	witnessTimeout = 25 * time.Millisecond
)

// witness is a member's word that it was in a term. The zero witness says nothing.
type witness struct{ member, term uint64 }

func (w *witness) fields(c *message.Codec) {
	message.Int(c, 1, &w.member)
	message.Int(c, 2, &w.term)
}

// witnessKey finds in a call's context the witness that came with it.
type witnessKey struct{}

// testify returns this member's word, as of now. The term must be Raft's own, which rises before the
// member votes; etcd's is that of the last entry applied.
func (r *replica) testify() witness {
	if r.member.Server() != r.etcd {
		return witness{}
	}
	status := r.raft.Status()
	return witness{status.ID, status.GetTerm()}
}

func (r *replica) serveWitness(_ context.Context, _ []byte, out *response) error {
	word := r.testify()
	out.setBody(word.fields)
	return nil
}

// barrier returns once this member has applied every write that was acknowledged before the call.
func (r *replica) barrier(ctx context.Context) error {
	if !r.leads() {
		return r.readIndex(ctx)
	}
	brought, _ := ctx.Value(witnessKey{}).(witness)
	index, ok := uint64(0), false
	if brought != (witness{}) {
		index, ok = r.confirm(r.raft.Status(), brought)
	}
	if !ok {
		done := make(chan uint64, 1)
		if r.confirmations.add(done) {
			index, ok = <-done
		}
	}
	if !ok {
		return r.readIndex(ctx)
	}
	if r.etcd.AppliedIndex() >= index {
		return nil
	}
	select {
	case <-r.etcd.ApplyWait(index):
		return nil
	case <-time.After(barrierTimeout):
	case <-ctx.Done():
	}
	return fmt.Errorf("%w: it is behind with its log", errNotNow)
}

// confirm returns the commit index of a leader whose term the witnesses bear out.
func (r *replica) confirm(status raft.Status, witnesses ...witness) (index uint64, ok bool) {
	// Until it has committed an entry of its own term, a leader does not know what is committed.
	if status.RaftState != raft.StateLeader || r.etcd.Term() != status.GetTerm() || len(status.Config.Voters[1]) > 0 {
		return 0, false
	}
	voters, agreed := status.Config.Voters[0], 0
	for voter := range voters {
		if voter == status.ID || slices.Contains(witnesses, witness{voter, status.GetTerm()}) {
			agreed++
		}
	}
	return status.GetCommit(), agreed > len(voters)/2
}

// confirmation gets a confirmed commit index, or is closed.
type confirmation chan<- uint64

func (confirmation) weight() int { return 1 }

// askWitnesses confirms the leader once for all who wait. It asks no more followers than it needs,
// and the same ones until that fails.
func (r *replica) askWitnesses(waiting []confirmation) {
	ctx, cancel := context.WithTimeout(context.Background(), witnessTimeout)
	defer cancel()
	status := r.raft.Status()
	voters := slices.Sorted(maps.Keys(status.Config.Voters[0]))
	need := len(voters) / 2
	voters = slices.DeleteFunc(voters, func(id uint64) bool { return id == status.ID })
	witnesses := make([]witness, need)
	for i := range witnesses {
		follower := r.etcd.Cluster().Member(types.ID(voters[(r.firstWitness+i)%len(voters)]))
		if follower == nil {
			continue
		}
		var word witness
		if _, err := r.client.shard(r.id).send(ctx, follower.Name, methodWitness, nil, word.fields); err == nil {
			witnesses[i] = word
		}
	}
	index, ok := r.confirm(status, witnesses...)
	if !ok {
		r.firstWitness++
	}
	for _, done := range waiting {
		if ok {
			done <- index
		}
		close(done)
	}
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
