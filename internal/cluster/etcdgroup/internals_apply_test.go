package etcdgroup

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/wait"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// etcdsApplier applies transactions as etcd's own does, and counts them.
type etcdsApplier struct {
	store *checkedStore
	count int
}

func (a *etcdsApplier) Apply(r *apply.InternalRaftRequestWrapper, _ membership.ShouldApplyV3) *apply.Result {
	a.count++
	reply, _, err := txn.Txn(context.Background(), zap.NewNop(), r.Txn, true, a.store, &lease.FakeLessor{}, false)
	return &apply.Result{Resp: reply, Err: err}
}

func newAppliers(t testing.TB) (*applier, *etcdsApplier) {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync = filepath.Join(t.TempDir(), "db"), true
	config.BatchInterval, config.BatchLimit = databaseSyncEvery, databaseSyncChanges
	database := backend.New(config)
	database.BatchTx().Lock()
	database.BatchTx().UnsafeCreateBucket(changesBucket)
	database.BatchTx().Unlock()
	plain := mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	t.Cleanup(func() { plain.Close(); database.Close() })
	store := &checkedStore{WatchableKV: plain, index: indexOf(plain)}
	if err := store.Restore(database); err != nil {
		t.Fatal(err)
	}
	etcds := &etcdsApplier{store: store}
	log := newTrimmer(nil)
	log.stepBytes.Store(1 << 62)
	return &applier{UberApplier: etcds, store: store, log: log, hasRoom: func(int) bool { return true }}, etcds
}

func entryOf(request *pb.TxnRequest, sideloads int) *raftpb.Entry {
	var data []byte
	for range sideloads {
		data = protowire.AppendString(protowire.AppendTag(data, nameField, protowire.BytesType), "a pack")
	}
	data, _ = proto.MarshalOptions{}.MarshalAppend(data, &pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, Txn: request})
	return &raftpb.Entry{Data: data}
}

var noWaiters = wait.New()

func applyEntry(a apply.UberApplier, entry *raftpb.Entry) *pb.TxnResponse {
	result, _ := apply.Apply(zap.NewNop(), entry, a, noWaiters, membership.ApplyBoth)
	return result.Resp.(*pb.TxnResponse)
}

func ifUnchanged(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

func putOp(request *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func nestedOp(request *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

// randomTxn is mostly plain, and most of its conditions hold. It writes some keys twice.
func randomTxn(random *rand.Rand, tx ReadTx, depth int) *pb.TxnRequest {
	key := func() []byte { return fmt.Appendf(nil, "k\x00%d", random.IntN(12)) }
	isOdd := func() bool { return random.IntN(60) == 0 }
	request := new(pb.TxnRequest)
	for range random.IntN(3) {
		key := key()
		revision, _ := tx.Modified(key, 0)
		c := ifUnchanged(key, revision+int64(random.IntN(8)/7))
		switch {
		case isOdd():
			c.Result = pb.Compare_NOT_EQUAL
		case isOdd():
			c.RangeEnd = []byte("l")
		case isOdd():
			c.Target, c.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{Version: 1}
		case isOdd():
			c.TargetUnion = nil
		}
		request.Compare = append(request.Compare, c)
	}
	for range random.IntN(5) {
		op := putOp(&pb.PutRequest{Key: key(), Value: make([]byte, random.IntN(3)*random.IntN(200)), PrevKv: isOdd()})
		switch n := random.IntN(4); {
		case n == 0:
			deletion := &pb.DeleteRangeRequest{Key: key()}
			if isOdd() {
				deletion.RangeEnd = key()
			}
			op = &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}
		case n == 1 && depth < 2:
			op = nestedOp(randomTxn(random, tx, depth+1))
		}
		request.Success = append(request.Success, op)
	}
	if isOdd() {
		request.Failure = []*pb.RequestOp{putOp(&pb.PutRequest{Key: key()})}
	}
	return request
}

func outcomeOf(reply *pb.TxnResponse) string {
	outcome := fmt.Sprint(reply.Header.Revision, reply.Succeeded)
	for _, step := range reply.Responses {
		outcome += fmt.Sprint(" ", step.GetResponseTxn().GetSucceeded())
	}
	return outcome
}

func contentsOf(store *checkedStore) (rows []string) {
	store.Commit()
	database := store.database.Load()
	tx := database.Backend.ConcurrentReadTx()
	defer tx.RUnlock()
	for _, bucket := range []backend.Bucket{changesBucket, schema.Meta} {
		_ = tx.UnsafeForEach(bucket, func(key, value []byte) error {
			rows = append(rows, string(key)+string(value))
			return nil
		})
	}
	for row := range database.index.rows.From(nil, nil) {
		rows = append(rows, string(row))
	}
	return rows
}

func TestASealedEntryIsAnsweredAndStoredAsEtcdWould(t *testing.T) {
	t.Parallel()
	const entries = 4000
	ours, unsealed := newAppliers(t)
	_, etcds := newAppliers(t)
	random := rand.New(rand.NewPCG(1, 2))
	for i := range entries {
		tx := etcds.store.open(Brief)
		request := randomTxn(random, tx, 0)
		tx.End()
		entry := entryOf(request, i%3)
		got, want := outcomeOf(applyEntry(ours, sealed([]*raftpb.Entry{entry})[0])), outcomeOf(applyEntry(etcds, entry))
		if got != want {
			t.Fatalf("%v has the outcome %s, and in etcd %s", request, got, want)
		}
	}
	if !slices.Equal(contentsOf(ours.store), contentsOf(etcds.store)) {
		t.Error("the databases or their indexes differ")
	}
	if unsealed.count < entries/20 || unsealed.count > entries/4 {
		t.Errorf("%d entries of %d were left to etcd", unsealed.count, entries)
	}
}

func TestNearItsQuotaEtcdAppliesEveryEntry(t *testing.T) {
	ours, etcds := newAppliers(t)
	ours.hasRoom = func(int) bool { return false }
	entry := entryOf(&pb.TxnRequest{Success: []*pb.RequestOp{putOp(&pb.PutRequest{Key: []byte("k")})}}, 0)
	if applyEntry(ours, sealed([]*raftpb.Entry{entry})[0]); etcds.count != 1 {
		t.Error("it did not")
	}
}

// BenchmarkApply has entries of thirty keys, as a busy shard does.
func BenchmarkApply(b *testing.B) {
	for _, isSealed := range []bool{false, true} {
		b.Run(fmt.Sprint("sealed=", isSealed), func(b *testing.B) {
			ours, _ := newAppliers(b)
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				request, tx := new(pb.TxnRequest), ours.store.open(Brief)
				for range 3 {
					nested := new(pb.TxnRequest)
					for range 10 {
						key := fmt.Appendf(nil, "kv\x00\x00\x00\x01%x.0\x00someone\x000token", rand.Uint64N(50_000)*0x9e3779b97f4a7c15)
						revision, _ := tx.Modified(key, 0)
						nested.Compare = append(nested.Compare, ifUnchanged(key, revision))
						nested.Success = append(nested.Success, putOp(&pb.PutRequest{Key: key, Value: make([]byte, 200)}))
					}
					request.Success = append(request.Success, nestedOp(nested))
				}
				tx.End()
				entries := []*raftpb.Entry{entryOf(request, 1)}
				b.StartTimer()
				if isSealed {
					entries = sealed(entries)
				}
				applyEntry(ours, entries[0])
			}
		})
	}
}

// randomPlainTxn also returns the request that means the same.
func randomPlainTxn(random *rand.Rand, depth int) (*PlainTxn, *pb.TxnRequest) {
	text := func(least int) []byte { return bytes.Repeat([]byte{'x'}, least+random.IntN(1<<random.IntN(16))) }
	plain, request := new(PlainTxn), new(pb.TxnRequest)
	for range random.IntN(3) {
		c := Condition{text(1), random.Int64N(1 << random.IntN(63))}
		plain.If, request.Compare = append(plain.If, c), append(request.Compare, ifUnchanged(c.Key, c.Revision))
	}
	for range random.IntN(4) {
		step := Op{Key: text(1), Value: text(0)}
		op := putOp(&pb.PutRequest{Key: step.Key, Value: step.Value})
		switch n := random.IntN(3); {
		case n == 0:
			step.Deletes, op.Request = true, &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: step.Key}}
		case n == 1 && depth < 2:
			var nested *pb.TxnRequest
			step.Nested, nested = randomPlainTxn(random, depth+1)
			op = nestedOp(nested)
		}
		plain.Then, request.Success = append(plain.Then, step), append(request.Success, op)
	}
	return plain, request
}

func TestAPlainTxnIsLoggedAsEtcdsOwnRequest(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 1000 {
		plain, request := randomPlainTxn(random, 0)
		id := 1 + random.Uint64()>>random.IntN(64)
		entry := &raftpb.Entry{Data: encodeEntry(plain, []Sideload{{Name: "one"}, {Name: "two"}}, id)}
		got, want := new(pb.InternalRaftRequest), &pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: id}, Txn: request}
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(entry.Data, got); err != nil || !proto.Equal(got, want) {
			t.Fatalf("etcd reads another request: %v", err)
		}
		d := decision{modified: func([]byte) int64 { return 0 }}
		_, isPlain := d.decide(plain.appendTo(nil), false)
		if isSealed := sealed([]*raftpb.Entry{entry})[0] != entry; !isPlain || !isSealed || !slices.Equal(namesIn(entry), []string{"one", "two"}) {
			t.Fatalf("it is plain: %v; it is sealed: %v; its sideloads are %q", isPlain, isSealed, namesIn(entry))
		}
	}
}

// BenchmarkCompaction drops nine changes in ten, as a busy shard does, and counts the CPU for each.
func BenchmarkCompaction(b *testing.B) {
	const keys, changes, perEntry = 30_000, 300_000, 30
	ours, _ := newAppliers(b)
	ours.store.pace.usual = 0
	for b.Loop() {
		b.StopTimer()
		for range changes / perEntry {
			txn := new(PlainTxn)
			for range perEntry {
				txn.Then = append(txn.Then, Op{Key: fmt.Appendf(nil, "kv%x.0\x00someone", rand.Uint64N(keys)*0x9e3779b97f4a7c15), Value: make([]byte, 300)})
			}
			ours.applyPlain(txn.appendTo(nil))
		}
		b.StartTimer()
		done, err := ours.store.Compact(untraced, ours.store.Rev())
		if <-done; err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*changes), "ns/change")
}
