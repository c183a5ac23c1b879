package etcdgroup

// This file holds every reach into etcd that its documented API does not cover, so it is the file to read
// when etcd is upgraded. Each numbered section says why the public way will not do and what it assumes.
// internals_test.go has a test for each assumption that the compiler cannot check.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// 1. Unexported fields.
//
// etcd does not export its Raft node, log or transport. Only the node has the leader's record of each follower's
// progress, which shows that a returning member has lost nothing; without it every restart would cost an election.
var (
	raftNodeOf  = raftField[raft.Node]("Node")
	raftLogOf   = raftField[*raft.MemoryStorage]("raftStorage")
	transportOf = raftField[rafthttp.Transporter]("transport")
	streamsOf   = field[rafthttp.Transport, http.RoundTripper]("streamRt")
)

func raftField[T any](name string) func(*etcdserver.EtcdServer) *T {
	return field[etcdserver.EtcdServer, T]("r", name)
}

// field returns the way to a field of an S, through the structs that are named before it. It panics unless that field
// exists and is a T, so a program built with an etcd that differs does not start.
func field[S, T any](names ...string) func(*S) *T {
	at, path := reflect.TypeFor[S](), []int(nil)
	for _, name := range names {
		var found reflect.StructField
		if at.Kind() == reflect.Struct {
			found, _ = at.FieldByName(name)
		}
		if found.Type == nil {
			panic(fmt.Sprintf("etcdgroup: in this etcd %v has no field %s", at, name))
		}
		at, path = found.Type, append(path, found.Index...)
	}
	if want := reflect.TypeFor[T](); at != want {
		panic(fmt.Sprintf("etcdgroup: in this etcd the type of the field %v is %v, not %v", names, at, want))
	}
	return func(s *S) *T { return (*T)(reflect.ValueOf(s).Elem().FieldByIndex(path).Addr().UnsafePointer()) }
}

// lastEntry returns the end of the log, which etcd adds to after its fsync and before its acknowledgement.
func (e *engine) lastEntry() entryID {
	log := *raftLogOf(e.EtcdServer)
	for {
		index, _ := log.LastIndex()                   // It never fails.
		if term, err := log.Term(index); err == nil { // It does if the log has just been cut.
			return entryID{term, index}
		}
	}
}

// Internals is for tests, which stall, cut off and damage a server in ways that nothing else should.
type Internals struct {
	*etcdserver.EtcdServer
	Raft      raft.Node
	Transport *rafthttp.Transport
}

// InternalsForTest returns what is behind a Server.
func (s *Server) InternalsForTest() Internals {
	return Internals{s.e.EtcdServer, s.e.raft, s.e.sender.Transporter.(*rafthttp.Transport)}
}

// 2. Raft's messages.
//
// etcd has no hook for them, so its transport is wrapped in both directions. This assumes that every vote and
// acknowledgement passes through Send, and every incoming message through Process. It also assumes that a
// heartbeat's commit index may be lowered, since Raft never moves its own back.
//
// etcd starts its transport before it can be wrapped. Messages come in by the peer handler, which is not served until
// then, and by the streams that the transport dials. So a stream is granted only if it is dialled with guardedHeader.

// interceptMessages must be called before the server starts.
func interceptMessages(server *etcdserver.EtcdServer, mark watermark, interrupt func(error)) *sender {
	slot := transportOf(server)
	transport := (*slot).(*rafthttp.Transport)
	guard := &staleAckGuard{Raft: transport.Raft, mark: mark, interrupt: interrupt}
	// The transport has begun to dial, and each peer keeps the receiver that it began with. So they begin again.
	transport.RemoveAllPeers()
	transport.Raft = guard
	*streamsOf(transport) = guardedDialer{*streamsOf(transport)}
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
	out := &sender{Transporter: transport, guard: guard, mark: mark, held: map[uint64]*raftpb.Message{}}
	*slot = out
	return out
}

// guardedDialer dials the streams of a member whose guard is posted.
type guardedDialer struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (d guardedDialer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(guardedHeader, "true")
	return d.RoundTripper.RoundTrip(r)
}

// interceptElections must be called before interceptMessages. It assumes that Raft stands only at a Tick, in Campaign,
// or at the word of a leader that has brought it up to date.
func (e *engine) interceptElections(mark watermark) {
	slot := raftNodeOf(e.EtcdServer)
	e.raft = &loneVoterGuard{Node: *slot, caughtUp: func() bool { return e.lastEntry().compare(mark.Log) >= 0 }}
	*slot = e.raft
}

// Process implements rafthttp.Raft.
func (g *staleAckGuard) Process(ctx context.Context, m *raftpb.Message) error {
	if g.mark.forbids(m) || m.GetFrom() == g.ignored.Load() {
		return nil
	}
	if m.GetType() == raftpb.MsgHeartbeat {
		m.Commit = new(g.mayCommit(m))
	}
	return g.Raft.Process(ctx, m)
}

// Pause implements rafthttp.Pausable, which etcd expects of its transport when a test calls PauseSending.
func (c *sender) Pause() { c.Transporter.(rafthttp.Pausable).Pause() }

// Resume implements rafthttp.Pausable.
func (c *sender) Resume() { c.Transporter.(rafthttp.Pausable).Resume() }

// 3. The two terms.
//
// etcd's public Term is not Raft's: it is the term of the last entry applied. A follower can elect a new leader
// and still report the old term, so confirming a leader by it would give stale reads.

// Term returns the term of the latest message that this member sent, without waiting for Raft. The member has
// cast no vote and acknowledged no entry in any later term, since those are messages too.
func (s *Server) Term() uint64 { return s.e.sender.term.Load() }

// appliedTerm returns the term of the last entry applied. Leadership relies on its rising no sooner.
func (e *engine) appliedTerm() uint64 { return e.Term() }

// 4. The store, without etcd's request path.
//
// etcd's Range traces each request, counts every key in the range whatever the limit, and cannot read several
// keys in one transaction. Its watch catches up on any amount of history at once, under a lock that every write needs.

// ReadMode says how long a ReadTx will be open.
type ReadMode = mvcc.ReadTxMode

const (
	// Brief holds up the member's writes while it lasts.
	Brief = mvcc.SharedBufReadTxMode
	// Lengthy does not, and pays for that by copying the write buffer.
	Lengthy = mvcc.ConcurrentReadTxMode
)

// RangeOptions has the revision to read at (Rev), the most keys to return (Limit), and whether to leave out
// their values (FastKeysOnly).
type RangeOptions = mvcc.RangeOptions

// ReadTx is a read of this member's own copy, which is stale unless it follows ReadIndex or a confirmed Leadership.
// No compaction starts while it is open.
type ReadTx struct{ txn mvcc.TxnRead }

// Read opens a transaction, which the caller must End. See KeepOpen.
func (s *Server) Read(mode ReadMode) ReadTx { return ReadTx{s.e.KV().Read(mode, traceutil.TODO())} }

// End closes the transaction.
func (tx ReadTx) End() { tx.txn.End() }

// Revision returns the latest revision that the transaction can see.
func (tx ReadTx) Revision() int64 { return tx.txn.Rev() }

// Range returns the keys from start up to end. A nil end asks for start alone, and an empty one for all after it too.
func (tx ReadTx) Range(start, end []byte, options RangeOptions) ([]*mvccpb.KeyValue, error) {
	found, err := tx.txn.Range(context.Background(), start, end, options)
	if err != nil {
		return nil, err
	}
	return found.KVs, nil
}

// Change is one write in a group's history. Its bytes are etcd's, and last only as long as the visit.
type Change struct {
	// Number counts from zero within the revision.
	Revision, Number int64
	Key, Value       []byte
	Deleted          bool
}

// Changes visits, in order, the changes after revision since and up to until, and stops at visit's first error.
// The transaction must be Lengthy, and must have reached until.
//
// This assumes that etcd stores each change as an mvccpb.KeyValue under its revision, so that they are one
// sequential read, and that any which it returns twice come after all the rest.
func (s *Server) Changes(tx ReadTx, since, until int64, visit func(Change) error) error {
	backend := s.e.Backend()
	raw := backend.ConcurrentReadTx()
	defer raw.RUnlock()
	if backend != s.e.Backend() {
		return ErrRestoring
	}
	if since < tx.txn.FirstRev() {
		return ErrCompacted
	}
	bound := func(rev int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: rev}, mvcc.NewRevBytes()) }
	places, stored := raw.UnsafeRange(schema.Key, bound(since+1), bound(until+1), 0)

	c := Change{Revision: since}
	for i, place := range places {
		// What etcd has just committed can come twice, from its database and then from its buffer.
		if i > 0 && bytes.Compare(place, places[i-1]) <= 0 {
			break
		}
		if err := c.parse(place, stored[i]); err != nil {
			return err
		}
		if err := visit(c); err != nil {
			return err
		}
	}
	// Every revision but the first has a change. If some are missing, this is the database that a
	// snapshot is replacing.
	if max(c.Revision, 1) != until {
		return ErrRestoring
	}
	return nil
}

// parse picks two fields out of an mvccpb.KeyValue without copying, since most changes are of no interest to the reader.
func (c *Change) parse(place, stored []byte) error {
	const keyField, valueField = 1, 5
	at := mvcc.BytesToRev(place)
	*c = Change{Revision: at.Main, Number: at.Sub, Deleted: mvcc.IsTombstone(place)}
	for len(stored) > 0 {
		field, kind, n := protowire.ConsumeField(stored)
		if n < 0 {
			return ErrCorrupt
		}
		if kind == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(stored[protowire.SizeTag(field):])
			switch field {
			case keyField:
				c.Key = content
			case valueField:
				c.Value = content
			}
		}
		stored = stored[n:]
	}
	return nil
}

// Defragment gives the database's free pages back to the disk. The member votes meanwhile, but applies nothing, and
// every ReadTx waits. etcd's own Defragment would also block Size, and with it the member's reports.
func (s *Server) Defragment() error { return s.e.Backend().Defrag() }

// 5. The files of a stopped member.
//
// A member must know what its disk holds before it starts, and etcd can say only once it has started and voted.
// This assumes etcd's buckets and their encodings, and that a forced new cluster keeps the term and the committed
// entries that it finds in the log.

// etcd's default is 64 MiB, and a node may have many members. It is exported "so that tests can" set it.
func init() { wal.SegmentSizeBytes = walSegmentBytes }

// finishCopy puts in place a copy from the leader that the log has accepted. etcd renames it over the
// database without syncing the folder, and stamps the old database with the copy's index as it closes
// it. So a power loss can bring back the old one, which etcd would take to be up to date.
func finishCopy(dir string) error {
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return fmt.Errorf("finding the last copy: %w", err)
	}
	received, err := snap.New(zap.NewNop(), datadir.ToSnapDir(dir)).DBFilePath(snapshot.GetIndex())
	if errors.Is(err, snap.ErrNoDBSnapshot) {
		return nil
	} else if err != nil {
		return err
	}
	if err := os.Rename(received, datadir.ToBackendFileName(dir)); err != nil {
		return err
	}
	return syncFolders(datadir.ToSnapDir(dir))
}

func lastSnapshot(dir string) (*walpb.Snapshot, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(dir))
	if err != nil || len(snapshots) == 0 {
		return &walpb.Snapshot{}, err
	}
	return snapshots[len(snapshots)-1], nil
}

func (p *Progress) readLog(dir string) error {
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return fmt.Errorf("opening the log: %w", err)
	}
	defer log.Close()
	header, state, entries, err := log.ReadAll()
	var owner pb.Metadata
	if err = errors.Join(err, proto.Unmarshal(header, &owner)); err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	p.MemberID, p.Term, p.RecoveryEpoch = owner.GetNodeID(), state.GetTerm(), recoveryEpoch(state.GetTerm())
	p.Last = entryID{snapshot.GetTerm(), snapshot.GetIndex()}
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		p.Last = entryID{last.GetTerm(), last.GetIndex()}
	}
	if state.GetCommit() > p.Last.Index {
		return errors.New("the log ends before its last commit")
	}
	return nil
}

func (p *Progress) readDatabase(dir string) error {
	db, err := bolt.Open(datadir.ToBackendFileName(dir), 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("opening the database: %w", err)
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		return tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
			var previous []byte
			return bucket.ForEach(func(key, value []byte) error {
				// A search goes through the inner pages, which a scan hardly reads.
				if bytes.Compare(previous, key) >= 0 || !bytes.Equal(bucket.Get(key), value) {
					return errors.New("the database is out of order")
				}
				previous = key
				return p.readRow(name, key, value)
			})
		})
	})
}

func (p *Progress) readRow(bucket, key, value []byte) error {
	switch {
	case bytes.Equal(bucket, schema.Key.Name()):
		return proto.Unmarshal(value, &mvccpb.KeyValue{})
	case bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		p.Applied = binary.BigEndian.Uint64(value)
	case bytes.Equal(bucket, schema.Members.Name()):
		var member membership.Member
		if err := json.Unmarshal(value, &member); err != nil {
			return err
		}
		p.Members = append(p.Members, membersOf([]*membership.Member{&member})...)
		slices.SortFunc(p.Members, func(a, b MemberInfo) int { return cmp.Compare(a.ID, b.ID) })
	}
	return nil
}

// beginRecoveryEpoch marks all of a stopped member's log as committed, in a new recovery epoch. etcd would drop the
// entries that this member never heard were committed, and those may have been acknowledged.
//
// If the database is ahead of the log, the log begins again at a snapshot of the database. To fill the gap with empty
// entries would not do, since newcomers would be sent those in place of the writes.
func beginRecoveryEpoch(dir string, leastEpoch uint64) error {
	var p Progress
	if err := errors.Join(p.readLog(dir), p.readDatabase(dir)); err != nil {
		return err
	}
	snapshot, err := lastSnapshot(dir)
	if err != nil {
		return err
	}
	wal.Repair(zap.NewNop(), datadir.ToWALDir(dir)) // A crash may have torn the last write.
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return fmt.Errorf("opening the log: %w", err)
	}
	defer log.Close()
	if _, _, _, err := log.ReadAll(); err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	if p.Applied > p.Last.Index {
		var members raftpb.ConfState // etcd reads it only for whom to remove.
		for _, member := range p.Members {
			members.Voters = append(members.Voters, member.ID)
		}
		p.Last = entryID{p.Term, p.Applied}
		if err := log.SaveSnapshot(&walpb.Snapshot{Term: &p.Last.Term, Index: &p.Last.Index, ConfState: &members}); err != nil {
			return fmt.Errorf("cutting the log: %w", err)
		}
	}
	epoch := max(recoveryEpoch(p.Term)+1, leastEpoch)
	return log.Save(&raftpb.HardState{Term: new(epoch << electionBits), Commit: &p.Last.Index}, nil)
}
