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
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-semver/semver"
	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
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

	"coppice.dev/coppice/internal/cluster/rpc"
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
		if at.Kind() == reflect.Pointer {
			at = at.Elem()
		}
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
// message's commit index may be lowered, since Raft never moves its own back.
//
// etcd starts its transport before it can be wrapped. Messages come in by the peer handler, which is not served until
// then, and by the streams that the transport dials. So a stream is granted only if it is dialled with guardedHeader.

// interceptMessages must be called before the server starts.
func (e *engine) interceptMessages(creds *rpc.Credentials, mark watermark, interrupt func(error)) *sender {
	server := e.EtcdServer
	slot := transportOf(server)
	transport := (*slot).(*rafthttp.Transport)
	guard := &staleAckGuard{Raft: transport.Raft, mark: mark, interrupt: interrupt}
	guard.changed, _ = (*raftLogOf(server)).LastIndex() // It never fails.
	// The transport has begun to dial, and each peer keeps the receiver that it began with. So they begin again.
	transport.RemoveAllPeers()
	transport.Raft = &copyGuard{Raft: guard, e: e}
	transport.Snapshotter = snap.New(e.Cfg.Logger, arrivals(e.Cfg.DataDir))
	*streamsOf(transport) = guardedDialer{*streamsOf(transport), creds}
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			transport.AddPeer(member.ID, member.PeerURLs)
		}
	}
	out := &sender{Transporter: transport, guard: guard, mark: mark, applied: server.AppliedIndex, held: map[uint64]*raftpb.Message{}}
	*slot = out
	return out
}

// guardedDialer dials the streams of a member whose guard is posted. A stream ends if its process is superseded.
type guardedDialer struct {
	http.RoundTripper
	creds *rpc.Credentials
}

// RoundTrip implements http.RoundTripper.
func (d guardedDialer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(guardedHeader, "true")
	response, err := d.RoundTripper.RoundTrip(r)
	if err == nil {
		response.Body = d.creds.Vet(*response.TLS, response.Body)
	}
	return response, err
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
	if index := max(lastChangeIn(m.GetEntries()).Index, m.GetSnapshot().GetMetadata().GetIndex()); index > 0 {
		g.noteChange(index)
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
// A copy of the leader's data does not count as an entry, so a follower that serves may still have zero.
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
	if slices.ContainsFunc(found.KVs, isStandIn) {
		return nil, ErrCorrupt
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
	// etcd's own Backend would wait for a restore, which waits for the transaction.
	database := s.e.store.database.Load()
	switch {
	case database == nil:
		return ErrRestoring
	case since < tx.txn.FirstRev():
		return ErrCompacted
	}
	raw := database.Backend.ConcurrentReadTx()
	defer raw.RUnlock()
	// A damaged place can end the range early. So that goes on to the next revision, or else has no end.
	bound := func(rev int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: rev}, mvcc.NewRevBytes()) }
	end, last := bound(until+2), until+1
	if until == tx.Revision() {
		end, last = []byte{0xff}, until
	}
	places, stored := raw.UnsafeRange(schema.Key, bound(since+1), end, 0)

	c := Change{Revision: max(since, 1)} // Every revision but the first has a change.
	for i, place := range places {
		if !isSound(place, stored[i]) {
			return database.fail()
		}
		// What etcd has just committed can come twice, from its database and then from its buffer.
		if i > 0 && bytes.Compare(place, places[i-1]) <= 0 {
			break
		}
		previous := c
		if c.parse(place, stored[i]) != nil || !c.follows(previous) {
			return database.fail()
		}
		if c.Revision > until {
			break
		}
		if err := visit(c); err != nil {
			return err
		}
	}
	if c.Revision < last {
		return database.fail()
	}
	return nil
}

func (c *Change) follows(previous Change) bool {
	return c.Revision == previous.Revision+1 && c.Number == 0 || c.Revision == previous.Revision && c.Number == previous.Number+1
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
// This assumes etcd's buckets and their encodings, the headers of bbolt's pages (pages.go), and that a forced new
// cluster keeps the term and the committed entries that it finds in the log.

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

func copyName(index uint64) string { return fmt.Sprintf("%016x.snap.db", index) }

// arrivals is the folder in which the transport stores a copy, before it passes on the message that came with it.
func arrivals(dir string) string { return filepath.Join(datadir.ToMemberDir(dir), "arrivals") }

// clearCopies removes those that an earlier run has left, and must follow finishCopy.
func clearCopies(dir string) error {
	files, _ := os.ReadDir(datadir.ToSnapDir(dir)) // A new member has no such folder.
	for _, file := range files {
		if strings.HasSuffix(file.Name(), ".snap.db") {
			if err := os.Remove(filepath.Join(datadir.ToSnapDir(dir), file.Name())); err != nil {
				return err
			}
		}
	}
	return errors.Join(os.RemoveAll(arrivals(dir)), os.MkdirAll(arrivals(dir), 0o700))
}

// inspectCopy reads all of a copy from the leader. A start makes any bucket that is missing, but a copy must have them all.
func inspectCopy(path string) error {
	return withoutFaults(func() error { return new(Progress).readDatabaseAt(path, schema.AllBuckets) })
}

// offerCopy moves a copy to where etcd looks for it, tells Raft, and returns once etcd has no more need of it. This assumes
// that Raft ignores a copy unless that is beyond its commit index, and commits the index of one that it accepts at once.
func (e *engine) offerCopy(path string, index uint64, tellRaft func() error) error {
	release, ok := e.public.KeepOpen()
	if !ok {
		return errNotRunning
	}
	defer release()
	if e.public.CommitIndex() >= index {
		return tellRaft()
	}
	offered := filepath.Join(e.Cfg.SnapDir(), copyName(index))
	if err := errors.Join(os.Rename(path, offered), syncFolders(e.Cfg.SnapDir())); err != nil {
		return err
	}
	err := tellRaft()
	if e.public.CommitIndex() >= index {
		select {
		case <-e.ApplyWait(index):
		case <-e.StoppingNotify():
			return err // The log may have accepted it.
		}
	}
	return errors.Join(err, os.RemoveAll(offered))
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
	p.Removal = lastChangeIn(entries) // It is for the database to say whether that removed this member.
	p.Last, p.LastChange = entryID{snapshot.GetTerm(), snapshot.GetIndex()}, max(snapshot.GetIndex(), p.Removal.Index)
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		p.Last = entryID{last.GetTerm(), last.GetIndex()}
	}
	if state.GetCommit() > p.Last.Index {
		return errors.New("the log ends before its last commit")
	}
	return nil
}

// lastChangeIn returns the last change of membership among some entries, or zero.
func lastChangeIn(entries []*raftpb.Entry) (change entryID) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			change = entryID{entry.GetTerm(), entry.GetIndex()}
		}
	}
	return change
}

// editLog opens a stopped member's log, and gives it to edit with what it holds after its last snapshot.
func editLog(dir string, edit func(*wal.WAL, *raftpb.HardState, []*raftpb.Entry) error) error {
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
	_, state, entries, err := log.ReadAll()
	if err != nil {
		return fmt.Errorf("reading the log: %w", err)
	}
	return edit(log, state, entries)
}

// noteCommitted has a stopped member's log say that an entry is committed, if it holds that entry. Two logs that
// share an entry share all before it.
func noteCommitted(dir string, committed entryID) error {
	return editLog(dir, func(log *wal.WAL, state *raftpb.HardState, entries []*raftpb.Entry) error {
		isIt := func(entry *raftpb.Entry) bool { return entryID{entry.GetTerm(), entry.GetIndex()} == committed }
		if state.GetCommit() >= committed.Index || !slices.ContainsFunc(entries, isIt) {
			return nil
		}
		state.Commit = &committed.Index
		return log.Save(state, nil)
	})
}

func (p *Progress) readDatabase(dir string) error {
	return p.readDatabaseAt(datadir.ToBackendFileName(dir), nil)
}

func (p *Progress) readDatabaseAt(path string, required []backend.Bucket) error {
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("opening the database: %w", err)
	}
	defer db.Close()
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("opening the database: %w", err)
	}
	defer file.Close()
	// bbolt maps the file with read-ahead off, so after a boot the scan would wait for the disk at every page.
	_, _ = io.Copy(io.Discard, file) // A page that cannot be read matters only if the scan needs it.
	found := contents{Progress: p, damaged: map[string]bool{}}
	err = db.View(func(tx *bolt.Tx) error {
		pages := newPageWalk(file, tx)
		if err := pages.check(tx.Cursor().Bucket()); err != nil {
			return err
		}
		for _, bucket := range required {
			if tx.Bucket(bucket.Name()) == nil {
				return fmt.Errorf("the database lacks the bucket %q", bucket.Name())
			}
		}
		return tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
			if err := pages.check(bucket); err != nil {
				return err
			}
			var previous []byte
			return bucket.ForEach(func(key, value []byte) error {
				// A search goes through the inner pages, which a scan hardly reads.
				if bytes.Compare(previous, key) >= 0 || !bytes.Equal(bucket.Get(key), value) {
					return errors.New("the database is out of order")
				}
				previous = key
				return found.readRow(name, key, value)
			})
		})
	})
	return cmp.Or(err, found.check())
}

// contents is what a scan of a database has found.
type contents struct {
	*Progress
	// appliedChecksum is stored beside Applied, and also covers memberKeys.
	appliedChecksum []byte
	memberKeys      tally
	// revision is that of the last change, and compacted the one before which history has been dropped.
	revision, compacted int64
	// damaged has the keys whose latest rows are damaged.
	damaged            map[string]bool
	tally, storedTally tally
}

func (c *contents) readRow(bucket, key, value []byte) error {
	inMeta := func(name []byte) bool { return bytes.Equal(bucket, schema.Meta.Name()) && bytes.Equal(key, name) }
	switch {
	case bytes.Equal(bucket, schema.Key.Name()):
		return c.readChange(key, value)
	case bytes.Equal(bucket, schema.Members.Name()):
		return c.readMember(key, value)
	case inMeta(schema.MetaConsistentIndexKeyName):
		c.Applied = binary.BigEndian.Uint64(value)
	case inMeta(appliedChecksumKey):
		c.appliedChecksum = bytes.Clone(value)
	case inMeta(tallyKey):
		c.storedTally = tally(binary.BigEndian.Uint64(value))
	case inMeta(compactionKey), inMeta(schema.FinishedCompactKeyName):
		c.compacted = max(c.compacted, mvcc.BytesToRev(value).Main)
	default:
		return decodeOwnRow(bucket, key, value)
	}
	return nil
}

// decodeOwnRow fails for a row of etcd's own, which has no checksum, if etcd would end the process on finding it in a copy.
func decodeOwnRow(bucket, key, value []byte) error {
	switch {
	case bytes.Equal(bucket, schema.Alarm.Name()):
		return proto.Unmarshal(key, new(pb.AlarmMember))
	case bytes.Equal(bucket, schema.MembersRemoved.Name()):
		_, err := types.IDFromString(string(key))
		return err
	case bytes.Equal(bucket, schema.Cluster.Name()) && bytes.Equal(key, schema.ClusterClusterVersionKeyName):
		stored, err := semver.NewVersion(string(value))
		own := semver.New(version.Version)
		if err != nil || (semver.Version{Major: own.Major, Minor: own.Minor}).LessThan(*stored) {
			return fmt.Errorf("the database names %q as etcd's version", value)
		}
	}
	return nil
}

func (c *contents) readChange(place, row []byte) error {
	var change mvccpb.KeyValue
	if err := proto.Unmarshal(row, &change); err != nil {
		return err
	}
	c.revision = mvcc.BytesToRev(place).Main
	c.tally.add(place)
	switch {
	case isSound(place, row):
		delete(c.damaged, string(change.Key))
	case belongsTo(place, row, change.Key):
		c.damaged[string(change.Key)] = true
	default:
		return errors.New("a row is damaged, and its key with it")
	}
	return nil
}

// readMember needs no checksum of the row, which gives the member's ID and address twice, and "isLearner" is spelt right or not at all.
func (c *contents) readMember(key, row []byte) error {
	var member membership.Member
	if err := json.Unmarshal(row, &member); err != nil {
		return err
	}
	again, err := json.Marshal(member)
	if err != nil || !bytes.Equal(again, row) || !bytes.Equal(key, schema.BackendMemberKey(member.ID)) ||
		!slices.Equal(member.PeerURLs, []string{peerURL(member.Name)}) {
		return fmt.Errorf("the row of a member is damaged: %q", row)
	}
	c.memberKeys.add(key)
	c.Members = append(c.Members, membersOf([]*membership.Member{&member})...)
	slices.SortFunc(c.Members, func(a, b MemberInfo) int { return cmp.Compare(a.ID, b.ID) })
	return nil
}

// check lets an only voter start with damaged rows if it knows their keys, since it then refuses to read just those.
// After any other damage, some key would look absent, or would have an old value.
func (c *contents) check() error {
	switch {
	case !bytes.Equal(c.appliedChecksum, checksumOfApplied(c.Applied, c.memberKeys)):
		return errors.New("the index of the last entry applied, or the list of members, fails its checksum")
	case c.compacted > max(c.revision, 1): // A compaction keeps the changes of its own revision.
		return errors.New("the database is compacted beyond its last change")
	case c.tally != c.storedTally:
		return errors.New("the database has lost rows, or gained some")
	case len(c.damaged) == 0:
		return nil
	}
	damage := fmt.Errorf("%d rows fail their checksums", len(c.damaged))
	if c.Members.hasOnlyVoter(c.MemberID) {
		slog.Error("the only copy of a group's data is damaged; restore a backup", "error", damage)
		return nil
	}
	return damage
}

// beginRecoveryEpoch marks all of a stopped member's log as committed, in a new recovery epoch. etcd would drop the
// entries that this member never heard were committed, and those may have been acknowledged.
//
// If the database is ahead of the log, the log begins again at a snapshot of the database. To fill the gap with empty
// entries would not do, since newcomers would be sent those in place of the writes.
func beginRecoveryEpoch(dir string, request refounding) error {
	var p Progress
	if err := errors.Join(p.readLog(dir), p.readDatabase(dir)); err != nil {
		return err
	}
	return editLog(dir, func(log *wal.WAL, _ *raftpb.HardState, _ []*raftpb.Entry) error {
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
		epoch := max(recoveryEpoch(p.Term)+1, request.LeastEpoch)
		if err := readLineage(dir, p.RecoveryEpoch).after(p.RecoveryEpoch, epoch, request.Met).store(dir); err != nil {
			return fmt.Errorf("recording the recovery: %w", err)
		}
		return log.Save(&raftpb.HardState{Term: new(epoch << electionBits), Commit: &p.Last.Index}, nil)
	})
}

// 6. Checksums.
//
// etcd has no hook for its database either, so its store is given a wrapper, which adds and verifies the checksums of
// checksum.go. This assumes that the store writes every change with UnsafeSeqPut, looks one up with no end to the
// range, scans them as it is restored, and deletes them only in a compaction. It also assumes that every commit
// saves the applied index by UnsafeSave, and that a member's row is deleted only as the member is listed as removed.
var (
	storeOf   = field[etcdserver.EtcdServer, mvcc.WatchableKV]("kv")
	indexerOf = field[etcdserver.EtcdServer, cindex.ConsistentIndexer]("beHooks", "indexer")
)

// interceptDatabase must be called before the server starts.
func interceptDatabase(server *etcdserver.EtcdServer) (*checkedStore, error) {
	committing := server.Backend().BatchTx()
	committing.Lock()
	*indexerOf(server) = &checkedIndexer{ConsistentIndexer: *indexerOf(server)}
	committing.Unlock()
	store := &checkedStore{WatchableKV: server.KV(), damaged: make(signal, 1)}
	*storeOf(server) = store
	return store, store.Restore(server.Backend())
}

// checkedStore wraps each database that etcd gives its store: the member's own, and then any copy from a leader.
type checkedStore struct {
	mvcc.WatchableKV
	// database is nil during a restore, which cannot end while a transaction is open.
	database atomic.Pointer[checkedBackend]
	// damaged is raised by a read that meets a damaged row.
	damaged signal
}

// Restore implements mvcc.KV. The database has been inspected, so a damaged row is one that has been replaced, or
// else an only voter's. This member drops its history, rather than keep that for a reader to meet.
func (s *checkedStore) Restore(database backend.Backend) error {
	checked := &checkedBackend{Backend: database, damaged: s.damaged}
	s.database.Store(nil)
	defer s.database.Store(checked)
	err := s.WatchableKV.Restore(checked)
	checked.restored.Store(true)
	if err != nil || !checked.scannedDamage {
		return err
	}
	if _, err := s.Compact(traceutil.TODO(), s.Rev()); !errors.Is(err, ErrCompacted) {
		return err
	}
	return nil
}

type checkedBackend struct {
	backend.Backend
	damaged signal
	// restored is set after the scan by which the store builds its index, and scannedDamage by that scan.
	restored      atomic.Bool
	scannedDamage bool

	// The lock of the BatchTx guards these. tally is stored whenever it has changed.
	tally   tally
	changed bool
}

func (b *checkedBackend) fail() error {
	b.damaged.raise()
	return ErrCorrupt
}

func (b *checkedBackend) ReadTx() backend.ReadTx { return checkedReadTx{b.Backend.ReadTx(), b} }

func (b *checkedBackend) ConcurrentReadTx() backend.ReadTx {
	return checkedReadTx{b.Backend.ConcurrentReadTx(), b}
}

func (b *checkedBackend) BatchTx() backend.BatchTx { return checkedBatchTx{b.Backend.BatchTx(), b} }

// lookUp returns the change at a place, or else a stand-in for it, since etcd can take no error here. A stand-in has no
// key, by which readers know it. It has the right revision, so the member decides conditions on that as the others do.
func (b *checkedBackend) lookUp(tx backend.UnsafeReader, place []byte) (places, changes [][]byte) {
	places, rows := tx.UnsafeRange(schema.Key, place, nil, 0)
	if len(rows) == 1 && isSound(place, rows[0]) {
		rows[0] = rows[0][:len(rows[0])-trailerBytes]
		return places, rows
	}
	b.damaged.raise()
	standIn, _ := proto.Marshal(&mvccpb.KeyValue{ModRevision: mvcc.BytesToRev(place).Main}) // A number cannot fail to encode.
	return [][]byte{place}, [][]byte{standIn}
}

func isStandIn(kv *mvccpb.KeyValue) bool { return len(kv.Key) == 0 }

func isChanges(bucket backend.Bucket) bool { return bucket.ID() == schema.Key.ID() }

type checkedReadTx struct {
	backend.ReadTx
	of *checkedBackend
}

func (tx checkedReadTx) UnsafeRange(bucket backend.Bucket, start, end []byte, limit int64) (keys, values [][]byte) {
	if isChanges(bucket) && end == nil {
		return tx.of.lookUp(tx.ReadTx, start)
	}
	keys, values = tx.ReadTx.UnsafeRange(bucket, storedKey(start), end, limit)
	if isChanges(bucket) && !tx.of.restored.Load() {
		for i, place := range keys {
			tx.of.tally.add(place)
			tx.of.scannedDamage = tx.of.scannedDamage || !isSound(place, values[i])
		}
	}
	return keys, values
}

type checkedBatchTx struct {
	backend.BatchTx
	of *checkedBackend
}

func (tx checkedBatchTx) UnsafeRange(bucket backend.Bucket, start, end []byte, limit int64) (keys, values [][]byte) {
	if isChanges(bucket) && end == nil {
		return tx.of.lookUp(tx.BatchTx, start)
	}
	return tx.BatchTx.UnsafeRange(bucket, start, end, limit) // A compaction reads only the places.
}

func (tx checkedBatchTx) UnsafeSeqPut(bucket backend.Bucket, place, value []byte) {
	if isChanges(bucket) {
		var change Change
		_ = change.parse(place, value) // etcd has just encoded it.
		value, tx.of.changed = withChecksums(place, change.Key, value), true
		tx.of.tally.add(place)
	}
	tx.BatchTx.UnsafeSeqPut(bucket, place, value)
}

func (tx checkedBatchTx) UnsafeDelete(bucket backend.Bucket, place []byte) {
	if isChanges(bucket) {
		tx.of.tally.remove(place)
		tx.of.changed = true
	}
	tx.BatchTx.UnsafeDelete(bucket, place)
}

func (tx checkedBatchTx) UnsafePut(bucket backend.Bucket, key, value []byte) {
	tx.BatchTx.UnsafePut(bucket, storedKey(key), value)
}

var tallyKey, compactionKey = []byte("tally_of_changes"), []byte("compaction")

// storedKey renames etcd's note of the compaction that it last began. etcd would resume that as it starts, before the wrapper
// is there to tally what is deleted. Now only the wrapper's restore finds the note.
func storedKey(key []byte) []byte {
	if bytes.Equal(key, schema.ScheduledCompactKeyName) {
		return compactionKey
	}
	return key
}

// Unlock stores the tally.
func (tx checkedBatchTx) Unlock() {
	if tx.of.changed {
		tx.BatchTx.UnsafePut(schema.Meta, tallyKey, tx.of.tally.encode())
		tx.of.changed = false
	}
	tx.BatchTx.Unlock()
}

// checkedIndexer stores a checksum of the index of the last entry applied, up to which etcd skips every entry, and of
// who the members were then.
type checkedIndexer struct {
	cindex.ConsistentIndexer

	// members has the keys of the members that a database should hold. For a moment after a restore, two databases commit.
	mu       sync.Mutex
	database backend.UnsafeReadWriter
	members  map[string]bool
}

var appliedChecksumKey = []byte("checksum_of_applied")

func (c *checkedIndexer) UnsafeSave(tx backend.UnsafeReadWriter) {
	c.ConsistentIndexer.UnsafeSave(indexWriter{tx, c.tallyMembers(tx)})
}

// tallyMembers counts a member from when its row is first seen until it is listed as removed. To count the rows that are
// found now would vouch for a damaged page.
func (c *checkedIndexer) tallyMembers(database backend.UnsafeReadWriter) (memberKeys tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.database != database {
		c.database, c.members = database, map[string]bool{}
	}
	_ = database.UnsafeForEach(schema.Members, func(key, _ []byte) error { // It fails only if this does.
		c.members[string(key)] = true
		return nil
	})
	for key := range c.members {
		if removed, _ := database.UnsafeRange(schema.MembersRemoved, []byte(key), nil, 0); len(removed) > 0 {
			delete(c.members, key)
		} else {
			memberKeys.add([]byte(key))
		}
	}
	return memberKeys
}

type indexWriter struct {
	backend.UnsafeReadWriter
	memberKeys tally
}

func (tx indexWriter) UnsafePut(bucket backend.Bucket, key, value []byte) {
	tx.UnsafeReadWriter.UnsafePut(bucket, key, value)
	if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
		tx.UnsafeReadWriter.UnsafePut(bucket, appliedChecksumKey, checksumOfApplied(binary.BigEndian.Uint64(value), tx.memberKeys))
	}
}

// checksumOfApplied is empty for zero, which etcd does not store.
func checksumOfApplied(index uint64, memberKeys tally) []byte {
	if index == 0 {
		return nil
	}
	return appendChecksum(nil, memberKeys.encode(), binary.BigEndian.AppendUint64(nil, index))
}

// 7. Joining.
//
// Before it joins, etcd asks the members in turn for the membership, and then for their versions. It waits up to 21 s
// for each that is frozen, and gives up if the membership has changed meanwhile. The leader's admission has said all
// that already. This assumes that all a join leaves is a log with two ids, and the members in memory.

var membersIn = field[membership.RaftCluster, map[types.ID]*membership.Member]("members")

// seat is what a member with no disk must know of its group.
type seat struct {
	groupID uint64
	members Members
}

// newServer is etcd's NewServer, which takes a seat if it is given one.
func newServer(cfg config.ServerConfig, s *seat) (*etcdserver.EtcdServer, error) {
	if s == nil {
		return etcdserver.NewServer(cfg)
	}
	self, _ := s.members.at(cfg.Name)
	ids, _ := proto.Marshal(&pb.Metadata{NodeID: &self.ID, ClusterID: &s.groupID}) // Numbers cannot fail to encode.
	log, err := wal.Create(cfg.Logger, cfg.WALDir(), ids)
	if err != nil {
		return nil, err
	}
	if err := log.Close(); err != nil {
		return nil, err
	}
	server, err := etcdserver.NewServer(cfg)
	if err != nil {
		return nil, err
	}
	known := server.Cluster().(*membership.RaftCluster)
	known.Lock()
	defer known.Unlock()
	for _, member := range s.members {
		(*membersIn(known))[types.ID(member.ID)] = &membership.Member{
			ID:             types.ID(member.ID),
			RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL(member.Addr)}},
			Attributes:     membership.Attributes{Name: member.Addr},
		}
	}
	return server, nil
}
