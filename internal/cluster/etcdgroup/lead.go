package etcdgroup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/tracker"

	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	barrierKey = "\x00barrier"
	planKey    = "\x00plan"

	// promoteWithinEntries is how close to the leader a learner must be to get a vote.
	promoteWithinEntries = 1000
)

var errNotLeader = errors.New("that member no longer leads")

// applicant is a stopped member that asks the leader to let it rejoin.
type applicant struct {
	Addr string
	Progress
	// Doubtful means that its last run never got as far as to match another member.
	Doubtful bool
}

// admission is a leader's answer. It has no Members if the applicant is not one.
type admission struct {
	Membership
	// Without is the membership, for an applicant that is not in it.
	Without  Membership
	Mark     watermark
	KeepDisk bool
	// Redundant means that the group has all that was ever committed on the applicant's disk.
	Redundant bool
	// Log is the leader's, by which the applicant finds any writes of its own that the group lacks.
	Log Progress `json:",omitzero"`
	// GroupID is etcd's id of the group, and Version that of the etcd which its members have agreed on.
	GroupID uint64
	Version string
}

// admit makes it safe for a stopped member to start, whatever it has forgotten.
func (m *Member) admit(ctx context.Context, a applicant) (admission, error) {
	e := m.engine.Load()
	if e == nil || !e.leads() {
		return admission{}, errNotLeader
	}
	if own := e.membership(); !own.descendsFrom(a.Membership) {
		if a.descendsFrom(own) {
			m.interrupt(errOtherHistory)
		}
		return admission{}, errOtherHistory
	}
	// A leader that is being replaced hands over just as its successor applies. What it then proposes may be lost, with no word of that.
	ctx, cancel := e.whileLeading(ctx)
	defer cancel()
	// The applicant is stopped, so this commits only once a quorum of the others has the whole log.
	if err := e.commitBarrier(ctx); err != nil {
		return admission{}, fmt.Errorf("committing without the applicant: %w", err)
	}
	log := e.progress()
	standing := log.Judge(a.Progress)
	if standing == Forked {
		m.interrupt(errOtherHistory)
		return admission{}, errOtherHistory
	}
	redundant := standing == Held && e.holds(a)
	if _, isMember := e.members().at(a.Addr); !isMember {
		if plan := m.plan(); !plan.has(a.Addr) || !e.adopt(ctx, plan) {
			return admission{Without: e.membership(), Redundant: redundant, Log: log}, nil
		}
		if err := e.addLearner(ctx, a.Addr); err != nil {
			return admission{}, err
		}
	}
	current, status := e.membership(), e.raft.Status()
	member, _ := current.Members.at(a.Addr)
	progress, tracked := status.Progress[member.ID]
	if !tracked {
		return admission{}, errNotLeader
	}
	term := status.GetTerm()
	isCurrent := a.MemberID == member.ID && a.RecoveryEpoch == current.RecoveryEpoch && slices.Equal(a.Members, current.Members)
	keep := standing == Held && !a.Doubtful && isCurrent && !isJump(term, a.Term)
	remembersAll := keep && a.Last.Term == term && a.Last.Index >= progress.Match
	if progress.Match > 0 && !remembersAll {
		return admission{}, m.forgetProgress(ctx, e, member)
	}
	mark := watermark{term, entryID{term, status.GetCommit()}}
	verdict := admission{Membership: current, Mark: mark, KeepDisk: keep, Redundant: redundant, Log: log, GroupID: uint64(e.Cluster().ID())}
	if agreed := e.ClusterVersion(); agreed != nil {
		verdict.Version = version.Cluster(agreed.String())
	}
	return verdict, nil
}

// whileLeading returns a context that ends when this member stops leading, as it will if it needs an applicant for a quorum.
func (e *engine) whileLeading(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for e.leads() && wait.For(ctx, minRejoinPause) {
		}
		cancel()
	}()
	return ctx, cancel
}

func (e *engine) commitBarrier(ctx context.Context) error {
	// A deletion goes through the log even while the group is over its quota.
	_, err := e.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(barrierKey)})
	return err
}

// forgetProgress makes the group forget what a member acknowledged and has since lost. Raft would
// never send it those entries again, and would tell it to commit them. A new leader starts afresh.
func (m *Member) forgetProgress(ctx context.Context, e *engine, member MemberInfo) error {
	m.log.Warn("a member is back with less than it acknowledged", "member", member.Addr)
	var err error
	if member.Learner {
		err = changeMembers(ctx, e, e.RemoveMember, member.ID)
	} else {
		err = m.handOver(ctx, e)
	}
	return errors.Join(errors.New("the group first had to forget this member's past"), err)
}

func (e *engine) addLearner(ctx context.Context, addr string) error {
	return changeMembers(ctx, e, e.AddMember, membership.Member{
		ID:             newMemberID(e.appliedTerm()),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL(addr)}, IsLearner: true},
		Attributes:     membership.Attributes{Name: addr},
	})
}

// remove keeps a member from applying its own removal before this one has. It could not start again after that, and if the
// power were cut, the others would still need its vote.
func (e *engine) remove(ctx context.Context, id uint64) error {
	e.sender.leaving.Store(id)
	return changeMembers(ctx, e, e.RemoveMember, id)
}

// changeMembers makes one change of membership, in its turn.
func changeMembers[T any](
	ctx context.Context, e *engine, change func(context.Context, T) ([]*membership.Member, error), whom T,
) error {
	select {
	case e.changingMembers <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-e.changingMembers }()
	_, err := change(ctx, whom)
	return err
}

// adopt records that the group follows this plan, and reports false if it has seen a later one. The write is conditional
// on a revision and not on the value, since a member whose row is damaged would decide that otherwise than the rest.
func (e *engine) adopt(ctx context.Context, plan Plan) bool {
	key, revision := []byte(planKey), fmt.Appendf(nil, "%020d", plan.Revision)
	for {
		found, err := e.Range(ctx, &pb.RangeRequest{Key: key})
		last := new(mvccpb.KeyValue)
		if len(found.GetKvs()) > 0 {
			last = found.Kvs[0]
		}
		if err != nil || bytes.Compare(last.Value, revision) > 0 {
			return false
		}
		reply, err := e.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: last.ModRevision}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: revision}}}},
		})
		if err != nil || reply.Succeeded {
			return err == nil
		}
	}
}

// reconcile takes one step towards the plan. A newcomer becomes a learner when it asks for admission,
// and a voter when it serves. Only then is the member that it replaces removed. That follows at once, since one zone may
// have half the voters meanwhile, and etcd cannot make both changes as one.
func (m *Member) reconcile(ctx context.Context, e *engine) error {
	plan, members := m.plan(), e.members()
	if !plan.has(m.host.addr) || m.Server() == nil { // Clients would not come to this leader.
		if _, ideal := m.chooseTransferee(ctx, e); ideal && e.adopt(ctx, plan) {
			return m.handOver(ctx, e)
		}
	}
	complete := !slices.ContainsFunc(plan.Peers, func(peer Peer) bool {
		member, ok := members.at(peer.Addr)
		return !ok || member.Learner
	})
	for _, member := range members {
		wanted := plan.has(member.Addr)
		awaitsVote := wanted && member.Learner
		switch {
		case awaitsVote && m.canVote(ctx, e, member) && e.adopt(ctx, plan):
			m.log.Info("giving a new member its vote", "member", member.Addr)
			if err := changeMembers(ctx, e, e.PromoteMember, member.ID); err != nil || !e.leads() {
				return err
			}
			return m.reconcile(ctx, e)
		case !wanted && member.Addr != m.host.addr && (member.Learner || complete && e.canSpare(member)) && e.adopt(ctx, plan):
			m.log.Info("removing a member", "member", member.Addr)
			return e.remove(ctx, member.ID)
		case complete && len(members) == 2 && m.votesDamaged(ctx, member) && e.adopt(ctx, plan):
			// No quorum of two does without it, and no third voter is coming. It returns as a learner, with a fresh copy.
			m.log.Warn("removing a damaged member", "member", member.Addr)
			return e.remove(ctx, member.ID)
		}
	}
	return nil
}

// votesDamaged reports whether a voter still runs though it is damaged, while this member serves.
func (m *Member) votesDamaged(ctx context.Context, member MemberInfo) bool {
	isOtherVoter := !member.Learner && member.Addr != m.host.addr
	if !isOtherVoter || m.Server() == nil {
		return false
	}
	report := Poll(ctx, m.host.client, m.group, []string{member.Addr})[member.Addr]
	return report.Damaged && report.running() && report.MemberID == member.ID
}

func (m *Member) canVote(ctx context.Context, e *engine, learner MemberInfo) bool {
	status := e.raft.Status()
	return status.Progress[learner.ID].Match+promoteWithinEntries > status.GetCommit() &&
		Poll(ctx, m.host.client, m.group, []string{learner.Addr})[learner.Addr].Phase == Serving
}

// canSpare reports whether the voters in touch would still be a quorum without this one.
func (e *engine) canSpare(leaving MemberInfo) bool {
	rest := slices.DeleteFunc(e.members().Voters(), func(member MemberInfo) bool { return member == leaving })
	progress, active := e.raft.Status().Progress, 0
	for _, member := range rest {
		if p := progress[member.ID]; p.RecentActive && p.State == tracker.StateReplicate {
			active++
		}
	}
	return active >= rest.quorum()
}

// handOver passes leadership to another voter, and waits until that one leads.
func (m *Member) handOver(ctx context.Context, e *engine) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.HandOver)
	defer cancel()
	for e.leads() {
		transferee, _ := m.chooseTransferee(ctx, e)
		if transferee.ID == 0 {
			return errors.New("no other member can lead")
		}
		changed := e.LeaderChangedNotify()
		e.raft.TransferLeadership(ctx, uint64(e.MemberID()), transferee.ID)
		select {
		case <-changed:
		case <-time.After(timeouts.Election): // Raft has given up on it.
		case <-ctx.Done():
			return fmt.Errorf("handing over leadership: %w", ctx.Err())
		}
	}
	return nil
}

// chooseTransferee returns the first voter to say that it serves and is staying, or else any that runs. One that
// has lately been slow is chosen only for want of another.
func (m *Member) chooseTransferee(ctx context.Context, e *engine) (transferee MemberInfo, isIdeal bool) {
	plan := m.plan()
	voters := slices.DeleteFunc(e.members().Voters(), func(member MemberInfo) bool { return member.Addr == m.host.addr })
	ideal := func(r Report) bool {
		return r.fitToLead() &&
			slices.ContainsFunc(voters, func(member MemberInfo) bool { return member.ID == r.MemberID && plan.has(member.Addr) })
	}
	best := func(r Report) bool {
		addr, _ := e.public.AddrOf(r.MemberID)
		return ideal(r) && !m.host.client.OnProbation(addr)
	}
	reports := poll(ctx, m.host.client, m.group, []string{m.host.addr}, timeouts.Probe, best)
	for _, member := range voters {
		switch report := reports[member.Addr]; {
		case best(report):
			return member, true
		case ideal(report):
			transferee, isIdeal = member, true
		case report.running() && !report.Stopping && !isIdeal:
			transferee = member
		}
	}
	return transferee, isIdeal
}
