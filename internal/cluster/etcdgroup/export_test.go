package etcdgroup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"

	dto "github.com/prometheus/client_model/go"
	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

func (m *Member) MajorityFindsSlow(ctx context.Context, leader uint64) bool {
	e := m.engine.Load()
	return m.majorityFindsSlow(ctx, e, e.members().Voters(), leader)
}

// Transferee returns the address of the member that this one would hand the lead to.
func (m *Member) Transferee(ctx context.Context) string {
	transferee, _ := m.chooseTransferee(ctx, m.engine.Load())
	return transferee.Addr
}

// FillDisk has the Host find no room on its disk.
func (h *Host) FillDisk() { h.withheldBytes.Store(1 << 62) }

// Runs reports whether the member takes part in Raft.
func (m *Member) Runs() bool { return m.engine.Load() != nil }

// HasSteppedOut reports whether the member's last run ended for want of room.
func (m *Member) HasSteppedOut() bool { return m.steppedOut.Load() }

// CompactDatabase rewrites a stopped member's.
func CompactDatabase(dir string) error {
	path := datadir.ToBackendFileName(dir)
	from, err := bolt.Open(path, 0, nil)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := bolt.Open(path+".new", 0o600, &bolt.Options{NoFreelistSync: true})
	if err != nil {
		return err
	}
	return errors.Join(bolt.Compact(to, from, 0), to.Close(), os.Rename(path+".new", path))
}

// Phase is what the member reports.
func (m *Member) Phase() Phase { return m.report().Phase }

// DelayReports has the Host call wait before each report.
func (h *Host) DelayReports(wait func()) {
	rpc.HandleJSON(h.server, methodReport, func(ctx context.Context, g Group) (Report, error) {
		wait()
		return h.report(ctx, g)
	})
}

// ClaimCatchingUp has the Host's members say that they are catching up, when they serve.
func (h *Host) ClaimCatchingUp() {
	rpc.HandleJSON(h.server, methodReport, func(ctx context.Context, g Group) (Report, error) {
		report, err := h.report(ctx, g)
		if report.Phase == Serving {
			report.Phase = CatchingUp
		}
		return report, err
	})
}

// ClaimSlow has the Host's members say which members are slow, instead of judging.
func (h *Host) ClaimSlow(members func() []uint64) {
	handle(h, h.server, methodSlow, func(*Member, context.Context, struct{}) ([]uint64, error) { return members(), nil })
}

// Stand has a follower act as if its leader were gone.
func (m *Member) Stand(ctx context.Context) {
	e := m.engine.Load()
	m.stand(ctx, e, e.Lead())
}

// StopRaftsTimer keeps a running member's Raft from giving a leader up by itself, until restart is called.
func (m *Member) StopRaftsTimer() (restart func()) {
	n := m.engine.Load().node
	set := func(ticks int) {
		_ = n.do(func() {
			*field[raft.RawNode, int]("raft", "electionTimeout")(n.raw) = ticks
			*field[raft.RawNode, int]("raft", "randomizedElectionTimeout")(n.raw) = ticks + rand.N(ticks)
		})
	}
	set(1 << 28)
	return func() { set(timeouts.ElectionTicks) }
}

// Position counts the voters that a running member's Raft has come to, and says where its log ends.
func (m *Member) Position() (voters int, last uint64) {
	if e := m.engine.Load(); e != nil {
		return len(e.raft.Status().Config.Voters.IDs()), e.lastEntry().Index
	}
	return 0, 0
}

// CutCalls keeps a running member's node from making any call, and ends its links. Raft's messages go on, by new ones.
func (m *Member) CutCalls() (closeLinks func()) {
	t, links := m.engine.Load().transport, rpc.NewClient(m.host.creds, m.host.addr, m.host.server)
	t.change(func() { t.client = links })
	m.host.client.Close()
	return links.Close
}

// Deafen keeps the other members' Raft messages from a running member, until it stops.
func (m *Member) Deafen() { m.engine.Load().sender.Pause() }

// SendNoEntryAfter has a running member keep the rest of its log from the others, until it stops. No change of membership
// may be under way.
func (m *Member) SendNoEntryAfter(last uint64) {
	c := m.engine.Load().sender
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Transporter = cutLog{c.Transporter, last}
}

// TellOfNoCommit has a running member keep the others from learning what is committed, until it stops.
func (m *Member) TellOfNoCommit() {
	c := m.engine.Load().sender
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Transporter = noCommits{c.Transporter}
}

type noCommits struct{ rafthttp.Transporter }

func (c noCommits) Send(messages []*raftpb.Message) {
	for _, m := range messages {
		m.Commit = nil
	}
	c.Transporter.Send(messages)
}

type cutLog struct {
	rafthttp.Transporter
	last uint64
}

func (c cutLog) Send(messages []*raftpb.Message) {
	for _, m := range messages {
		if beyond := slices.IndexFunc(m.Entries, func(e *raftpb.Entry) bool { return e.GetIndex() > c.last }); beyond >= 0 {
			m.Entries = m.Entries[:beyond]
		}
	}
	c.Transporter.Send(messages)
}

// Applied returns the membership that a running member has come to, whatever it was told when it was admitted.
func (m *Member) Applied() Membership {
	if e := m.engine.Load(); e != nil {
		return e.membership()
	}
	return Membership{}
}

// PauseBeforeGuard makes an etcd of a member that has yet to rejoin, and calls pause before it posts the guard. It returns
// the leader that Raft had heard from by then.
func (m *Member) PauseBeforeGuard(pause func()) (leader uint64, err error) {
	cfg, err := m.engineConfig(context.Background(), startOptions{})
	if err != nil {
		return 0, err
	}
	server, err := etcdserver.NewServer(cfg)
	if err != nil {
		return 0, err
	}
	pause()
	leader = (*raftNodeOf(server)).Status().Lead
	server.Start()
	server.HardStop()
	return leader, nil
}

// Adopt has a leader follow a plan, unless its group has seen a later one.
func (m *Member) Adopt(ctx context.Context, revision int64) bool {
	return m.engine.Load().adopt(ctx, Plan{Revision: revision})
}

// Remove has a leader remove a member.
func (m *Member) Remove(ctx context.Context, id uint64) error { return m.engine.Load().remove(ctx, id) }

// WithholdCommits has a leader tell a member of no commit that it has not applied itself.
func (m *Member) WithholdCommits(id uint64) { m.engine.Load().sender.leaving.Store(id) }

// Scrub has a serving member compare its data with the others' now, and until ctx ends.
func (m *Member) Scrub(ctx context.Context) { m.serve(ctx, m.engine.Load()) }

// PeerHandler returns what answers etcd's own requests to the member's present run.
func (m *Member) PeerHandler() http.Handler { return m.engine.Load().peers }

// Suspicions counts those of all members in the process.
func Suspicions() int {
	var m dto.Metric
	suspicions.Write(&m)
	return int(m.GetCounter().GetValue())
}

const MethodReport, MethodReach = methodReport, methodReach

// KnowEveryTerm has a recovery from this member supersede even members that restart, as it does those that run on beyond a partition.
func (m *Member) KnowEveryTerm() error { return m.reached.add(reaching(1<<electionBits - 1)) }

// RefuseDigests keeps other members from comparing their data with that of the Host's.
func (h *Host) RefuseDigests() {
	handle(h, h.server, methodDigest, func(*Member, context.Context, int64) (digest, error) {
		return digest{}, errNotRunning
	})
}

func RaftField[T any](name string) { raftField[T](name) }

var (
	Inspect        = inspect
	KnowsCommitted = knowsCommitted
	RecoverAt      = recoverAt
)

// AppendToLog gives a stopped member one more entry, as a leader does that loses power before it has stored it.
func AppendToLog(dir string, kind raftpb.EntryType) error {
	own, err := inspect(dir)
	if err != nil {
		return err
	}
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return err
	}
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return err
	}
	_, state, _, err := log.ReadAll()
	next := &raftpb.Entry{Term: &own.Last.Term, Index: new(own.Last.Index + 1), Type: &kind}
	return errors.Join(err, log.Save(state, []*raftpb.Entry{next}), log.Close())
}

func InspectCopy(path string) error {
	_, err := inspectCopy(path)
	return err
}

func InspectDatabase(dir string) error {
	return withoutFaults(func() error { return new(Progress).readDatabase(dir) })
}

func CheckPages(file io.ReaderAt, bucket *bolt.Bucket) error {
	return newPageWalk(file, bucket.Tx()).check(bucket)
}

const (
	CatchUpEntries  = catchUpEntries
	NewsProbes      = newsProbes
	UselessProbes   = uselessProbes
	WALSegmentBytes = walSegmentBytes
)

// AddLearner has a leader add a member that does not vote.
func (m *Member) AddLearner(ctx context.Context, addr string) error {
	if e := m.engine.Load(); e != nil {
		return e.addLearner(ctx, addr)
	}
	return errNotRunning
}

// HoldChanges keeps a running member from changing the membership, as if its proposals were lost.
func (m *Member) HoldChanges() { m.engine.Load().changingMembers <- struct{}{} }

// Reconcile has a leader take a turn at the membership, and returns that before and after.
func (m *Member) Reconcile(ctx context.Context) (before, after Members) {
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	e := m.engine.Load()
	before = e.members()
	if e.leads() {
		_ = m.reconcile(ctx, e)
	}
	return before, e.members()
}

// WouldYield reports whether a leader finds the preferred member fit to take its place.
func (m *Member) WouldYield(ctx context.Context) bool {
	_, fit := m.preferredLeader(ctx, m.engine.Load())
	return fit
}

// Admit has a leader answer an applicant that has no disk.
func (m *Member) Admit(ctx context.Context, addr string) error {
	_, err := m.admit(ctx, applicant{Addr: addr})
	return err
}

// KnowsVersion reports whether this member knows that its group has agreed on this version of etcd.
func (m *Member) KnowsVersion() bool {
	e := m.engine.Load()
	return e != nil && e.ClusterVersion() != nil && version.Cluster(e.ClusterVersion().String()) == version.Cluster(version.Version)
}

// AnswerAsPeer has a server answer what etcd asks of another member.
func AnswerAsPeer(server *rpc.Server, addr string, handler http.HandlerFunc) (stop func()) {
	return servePeers(server, addr, func(string) http.Handler { return handler }).close
}

// DelayCopies keeps etcd from putting a copy in place until release is called.
func (i Internals) DelayCopies() (release func()) {
	database := field[etcdserver.EtcdServer, sync.RWMutex]("bemu")(i.EtcdServer)
	database.RLock()
	return database.RUnlock
}

// StallLinks has each call to a quiet leader on this Host hold up its link, and so the pings too.
func (h *Host) StallLinks(wait func()) {
	h.server.HandleInline(methodGreet, func(context.Context, []byte) ([]byte, error) {
		wait()
		return nil, nil
	})
}

// AppendUncommitted brings a stopped member's log level with a leader's, and has it end with the write of a key, which names
// a sideload of the same name.
func AppendUncommitted(dir, leadersDir, key string) error {
	write, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, Put: &pb.PutRequest{Key: []byte(key)}})
	data := append(protowire.AppendString(protowire.AppendTag(nil, nameField, protowire.BytesType), key), write...)
	var wanted []*raftpb.Entry
	return errors.Join(err, editLog(leadersDir, func(_ *wal.WAL, _ *raftpb.HardState, entries []*raftpb.Entry) error {
		wanted = entries
		if last := entries[len(entries)-1]; !bytes.Equal(last.Data, data) {
			wanted = append(entries, &raftpb.Entry{Term: last.Term, Index: new(last.GetIndex() + 1), Data: data})
		}
		return nil
	}), editLog(dir, func(log *wal.WAL, state *raftpb.HardState, _ []*raftpb.Entry) error {
		return log.Save(state, slices.DeleteFunc(wanted, func(e *raftpb.Entry) bool { return e.GetIndex() <= state.GetCommit() }))
	}))
}

// PrepareSnapshot returns what saves a snapshot of all that is applied now, as etcd does after many entries.
func (s *Server) PrepareSnapshot() (save func() error) {
	index, members := s.e.AppliedIndex(), &raftpb.ConfState{}
	term, err := (*raftLogOf(s.e.EtcdServer)).Term(index)
	for _, member := range s.e.members() {
		members.Voters = append(members.Voters, member.ID)
	}
	s.e.syncDatabase()
	return func() error {
		release, ok := s.KeepOpen()
		if !ok {
			return errNotRunning
		}
		defer release()
		if err != nil {
			return err
		}
		return (*storageOf(s.e.EtcdServer)).SaveSnap(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: members}})
	}
}

var ChangesBucket = changesBucket

func putting(key string) []byte {
	write, _ := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, Put: &pb.PutRequest{Key: []byte(key)}})
	return write
}

// AppendWrite adds a write to a stopped member's log, which it does not know to be committed. It comes after all of the others' logs.
func AppendWrite(dir, key string, others ...string) error {
	var longest []*raftpb.Entry
	for _, each := range append(others, dir) {
		_, entries, err := readEntries(each)
		if err != nil {
			return err
		}
		if len(longest) == 0 || idOf(entries[len(entries)-1]).compare(idOf(longest[len(longest)-1])) > 0 {
			longest = entries
		}
	}
	last := longest[len(longest)-1]
	longest = append(longest, &raftpb.Entry{Term: last.Term, Index: new(last.GetIndex() + 1), Data: putting(key)})
	return editLog(dir, func(log *wal.WAL, state *raftpb.HardState, _ []*raftpb.Entry) error {
		state.Term = new(max(state.GetTerm(), last.GetTerm()))
		return log.Save(state, slices.DeleteFunc(longest, func(e *raftpb.Entry) bool { return e.GetIndex() <= state.GetCommit() }))
	})
}

// AppendAsLeader has a running leader add a write to its log.
func (m *Member) AppendAsLeader(ctx context.Context, key string) error {
	return m.engine.Load().raft.Propose(ctx, putting(key))
}

// Refound is a recovery's request, which has heard of a term.
func (m *Member) Refound(ctx context.Context, heardOf uint64) error {
	_, err := m.refound(ctx, newHistory{Reached: Reached{0: heardOf}})
	return err
}

const KeptLogSteps = keptLogSteps

// SetLogStep takes a running member.
func (m *Member) SetLogStep(bytes int64) { m.engine.Load().trimmer.stepBytes.Store(bytes) }

func bytesOf(entries []*raftpb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry.Data)
	}
	return bytes
}

// LogBytesInMemory takes a running member that is at rest.
func (m *Member) LogBytesInMemory() int {
	log := *raftLogOf(m.engine.Load().EtcdServer)
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	entries, _ := log.Entries(first, last+1, 1<<40)
	return bytesOf(entries)
}

// LogBytesAtStart takes a stopped member.
func LogBytesAtStart(dir string) (int, error) {
	_, entries, err := readEntries(dir)
	return bytesOf(entries), err
}
