package etcdgroup

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
)

// QuotaBytes is the size of database at which a group refuses every write.
const QuotaBytes = 8 << 30

// Errors of writes. After either of these a write is certainly not in the log; after any other it may be.
var (
	// ErrDropped means that the group has no leader, or is changing it.
	ErrDropped = raft.ErrProposalDropped
	// ErrBusy means that the member is too far behind with applying its log.
	ErrBusy = etcderrors.ErrTooManyRequests
)

// Errors of reads.
var (
	// ErrCompacted means that a revision is older than the history that the group keeps.
	ErrCompacted = mvcc.ErrCompacted
	// ErrFutureRevision means that this member has not reached a revision yet.
	ErrFutureRevision = mvcc.ErrFutureRev
	// ErrRestoring means that the member's database is being replaced by the leader's.
	ErrRestoring = errors.New("it is loading a snapshot")
	// ErrCorrupt means that the database holds something that was never written. The member then distrusts itself.
	ErrCorrupt = errors.New("a row of its database fails its checksum")
	// ErrBehind means that a leader did not apply its committed entries in time.
	ErrBehind = errors.New("it is behind with its log")
)

// Server is one run of a member's etcd server, from its rejoin to its stop, as the rest of Coppice may use it:
// a replicated key-value store with revisions and transactions. Txn and Range take the protobuf types of
// etcd's stable API. Commit and Read do less, and cost less. The methods that go beyond that API are in internals_*.go.
//
// A Server may stop at any time, and the member's next run has a new one.
type Server struct {
	e    *engine
	host *Host
	// recoveryEpoch is that of Raft's term as the member began to serve. See appliedTerm for why etcd's will not do.
	recoveryEpoch uint64
}

// ID returns this member's ID.
func (s *Server) ID() uint64 { return uint64(s.e.MemberID()) }

// Addr returns this member's address.
func (s *Server) Addr() string { return s.e.Cfg.Name }

// Folder returns the member's own. It goes when the member's data does, and so may be used only under KeepOpen.
func (s *Server) Folder() string { return s.e.Cfg.DataDir }

// AddrOf returns the address of the member with an ID, if there is one.
func (s *Server) AddrOf(id uint64) (string, bool) {
	member := s.e.Cluster().Member(types.ID(id))
	if member == nil {
		return "", false
	}
	return member.Name, true
}

// LeaderID returns the ID of the member that this one believes to lead, or zero.
func (s *Server) LeaderID() uint64 { return s.e.Lead() }

// Leads reports whether this member believes that it leads. It may have been replaced.
func (s *Server) Leads() bool { return s.e.leads() }

// Elected returns a channel that is closed when the member next learns of a new leader.
func (s *Server) Elected() <-chan struct{} { return s.e.LeaderChangedNotify() }

// Stopping returns a channel that is closed when the server begins to stop.
func (s *Server) Stopping() <-chan struct{} { return s.e.StoppingNotify() }

// KeepOpen keeps the database open until release is called, which must be soon after Stopping is closed.
// It reports false if the server is stopping already. Read is safe only while the database is kept open.
func (s *Server) KeepOpen() (release func(), ok bool) {
	// etcd waits for an attached goroutine before it closes, and starts none once it is stopping.
	started, released := make(chan struct{}), make(chan struct{})
	s.e.GoAttach(func() {
		close(started)
		<-released
	})
	select {
	case <-started:
		return func() { close(released) }, true
	case <-s.Stopping():
		close(released)
		return nil, false
	}
}

// RecoveryEpoch names the last recovery that the member's data has been through. It rises with each, from zero.
func (s *Server) RecoveryEpoch() uint64 { return s.recoveryEpoch }

// Branch names the stretch of history in which this member now is. It changes with every jump (fork.go), and seldom otherwise.
func (s *Server) Branch() uint64 { return s.e.raft.Status().GetTerm() / laneTerms }

// Txn puts a transaction through the log, and returns once this member has applied it. Its conditions cannot see values.
// Of its steps, the reply tells only what a read found, and whether a nested transaction succeeded.
func (s *Server) Txn(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	return s.e.Txn(ctx, txn)
}

// Range is etcd's own read, which is linearizable unless the request says Serializable. Read costs less.
func (s *Server) Range(ctx context.Context, keys *pb.RangeRequest) (*pb.RangeResponse, error) {
	reply, err := s.e.Range(ctx, keys)
	if slices.ContainsFunc(reply.GetKvs(), isStandIn) {
		return nil, ErrCorrupt
	}
	return reply, err
}

// Compact has every member drop the history before a revision, unless that is gone already.
func (s *Server) Compact(ctx context.Context, revision int64) error {
	_, err := s.e.Compact(ctx, &pb.CompactionRequest{Revision: revision})
	if errors.Is(err, ErrCompacted) {
		return nil
	}
	return err
}

// ReadIndex returns once this member has applied every write that was acknowledged before the call. It costs
// a round of heartbeats, and waits through elections until ctx ends.
func (s *Server) ReadIndex(ctx context.Context) error {
	for {
		err := s.e.LinearizableReadNotify(ctx)
		if !errors.Is(err, etcderrors.ErrLeaderChanged) {
			return err
		}
	}
}

// Leadership is a leader's statement that it has applied every acknowledged write, unless it has been replaced.
// It has not been, if a majority of Voters give this Term when they are asked after the read began.
type Leadership struct {
	Term   uint64
	Voters []uint64
}

// Leadership waits, for up to timeout, until a leader has applied its commit index. It returns the zero
// value on a member that cannot make the statement, whose caller must use ReadIndex.
func (s *Server) Leadership(ctx context.Context, timeout time.Duration) (Leadership, error) {
	applied, appliedTerm := s.e.AppliedIndex(), s.e.appliedTerm()
	status := s.e.node.brief()
	if knowsCommitted(status, appliedTerm) && applied < status.GetCommit() {
		select {
		case <-s.e.ApplyWait(status.GetCommit()):
		case <-time.After(timeout):
			return Leadership{}, ErrBehind
		case <-ctx.Done():
			return Leadership{}, ErrBehind
		}
		status = s.e.node.brief() // Those entries may have changed the voters.
	}
	if !knowsCommitted(status, appliedTerm) {
		return Leadership{}, nil
	}
	return Leadership{status.GetTerm(), status.Config.Voters[0].Slice()}, nil
}

// knowsCommitted reports whether a member leads a simple majority, and knows what is committed. It does not know
// that until it has committed an entry of its own term.
func knowsCommitted(status raft.Status, appliedTerm uint64) bool {
	joint := len(status.Config.Voters[1]) > 0
	return status.RaftState == raft.StateLeader && appliedTerm == status.GetTerm() && !joint
}

// CommitIndex returns the index of the last entry that Raft knows to be committed.
func (s *Server) CommitIndex() uint64 { return s.e.raft.Status().GetCommit() }

// EveryVoterHas reports whether each voter has stored the log up to an index. Only a leader can say yes.
func (s *Server) EveryVoterHas(index uint64) bool {
	followers := s.e.raft.Status().Progress
	for _, progress := range followers {
		if !progress.IsLearner && progress.Match < index {
			return false
		}
	}
	return len(followers) > 0
}

// Size returns the bytes of the database that are in use, and those of its whole file.
func (s *Server) Size() (used, file int64) {
	backend := s.e.Backend()
	return backend.SizeInUse(), backend.Size()
}

// OverQuota reports whether some member's file has reached QuotaBytes. The group then refuses every write
// until ClearOverQuota is called.
func (s *Server) OverQuota() bool { return slices.ContainsFunc(s.e.Alarms(), isOverQuota) }

// ClearOverQuota lets the group write again. It lifts every member's alarm, since the one that raised it may be gone.
// A member that is still full raises its own again at the next write.
func (s *Server) ClearOverQuota(ctx context.Context) error {
	for _, alarm := range s.e.Alarms() {
		if !isOverQuota(alarm) {
			continue
		}
		request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := s.e.Alarm(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func isOverQuota(alarm *pb.AlarmMember) bool { return alarm.Alarm == pb.AlarmType_NOSPACE }
