package etcdgroup

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Applying transactions.
//
// For each key that it writes, etcd decodes an entry into some thirty objects, traces them, and prepares answers and events that
// no one reads. Every member does that, and it was twice the work of the write itself. So etcd is shown each committed entry with
// its transaction sealed, as a field that it does not know. The applier here carries out a PlainTxn, and
// unseals any other for etcd's own. Both store the same bytes, so the members of a group need not agree on which to use.
//
// This assumes that no key has a lease or a watcher, that etcd names each entry to its indexer before it applies that, and that
// a write which has made a change takes one revision, however many more it is not told of.
const (
	txnField, headerField protowire.Number = 6, 100
	sealedField           protowire.Number = 20002
	// etcd charges no transaction more against the quota than so many times its length.
	maxCostPerByte = 64
)

var applyingOf = field[etcdserver.EtcdServer, cindex.ConsistentIndexer]("consistIndex")

// sealed returns some committed entries as etcd is to see them. They are the log's own, so it changes none.
func sealed(entries []*raftpb.Entry) []*raftpb.Entry {
	entries = slices.Clone(entries)
	for i, entry := range entries {
		in := fields{rest: entry.Data}
		for in.take(nameField, protowire.BytesType) { // Sideloads are of no more use.
			continue
		}
		if entry.GetType() != raftpb.EntryNormal || !in.take(txnField, protowire.BytesType) {
			continue
		}
		txn, header := in.bytes, in.rest
		if in.take(headerField, protowire.BytesType) && len(in.rest) == 0 {
			data := append(make([]byte, 0, len(entry.Data)+protowire.SizeTag(sealedField)), header...)
			data = appendBytes(data, sealedField, txn)
			entries[i] = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type, Data: data}
		}
	}
	return entries
}

// applier wraps etcd's.
type applier struct {
	apply.UberApplier
	store *checkedStore
	log   *trimmer
	// hasRoom reports whether etcd would neither refuse nor alarm for a transaction of some length.
	hasRoom func(bytes int) bool
	// writes is memory for each decision's.
	writes []Op
}

// interceptApplier must be called after interceptDatabase, and before the server starts.
func (e *engine) interceptApplier() {
	e.trimmer = newTrimmer(e.EtcdServer)
	a := &applier{store: e.store, log: e.trimmer, hasRoom: func(bytes int) bool {
		return len(e.Alarms()) == 0 && e.store.database.Load().Size()+maxCostPerByte*int64(bytes) < e.Cfg.QuotaBackendBytes
	}}
	indexer := applyingOf(e.EtcdServer)
	*indexer = rewrapper{*indexer, applierOf(e.EtcdServer), a}
}

// rewrapper keeps the applier in its place, where etcd puts a new one of its own after each copy from a leader.
type rewrapper struct {
	cindex.ConsistentIndexer
	place *apply.UberApplier
	ours  *applier
}

func (r rewrapper) SetConsistentApplyingIndex(index, term uint64) {
	if *r.place != r.ours {
		r.ours.UberApplier, *r.place = *r.place, r.ours
	}
	r.ConsistentIndexer.SetConsistentApplyingIndex(index, term)
}

// Apply implements apply.UberApplier.
func (a *applier) Apply(r *apply.InternalRaftRequestWrapper, isNew membership.ShouldApplyV3) *apply.Result {
	in := fields{rest: r.ProtoReflect().GetUnknown()}
	if !bool(isNew) || !in.take(sealedField, protowire.BytesType) {
		return a.UberApplier.Apply(r, isNew)
	}
	a.log.applying(len(in.bytes))
	if a.hasRoom(len(in.bytes)) {
		if reply := a.applyPlain(in.bytes); reply != nil {
			return &apply.Result{Resp: reply}
		}
	}
	r.Txn = new(pb.TxnRequest)
	if err := proto.Unmarshal(in.bytes, r.Txn); err != nil {
		panic(fmt.Errorf("etcdgroup: a committed entry is malformed: %w", err)) // So would etcd.
	}
	return a.UberApplier.Apply(r, isNew)
}

// applyPlain returns nil for a transaction that is not plain, of which it has then done nothing.
func (a *applier) applyPlain(txn []byte) *pb.TxnResponse {
	database := a.store.database.Load()
	d := decision{writes: a.writes[:0], modified: func(key []byte) int64 {
		if s, found := database.index.find(key, math.MaxInt64); found {
			return s.revision
		}
		return 0
	}}
	succeeds, isPlain := d.decide(txn, false)
	a.writes = d.writes
	defer clear(a.writes)
	if !isPlain {
		return nil
	}
	tx := a.store.Write(untraced) // From here on, the database counts the entry as applied.
	defer tx.End()
	revision := database.writeAll(tx, d.writes)
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: revision}, Succeeded: succeeds, Responses: d.answers}
}

// writeAll returns the revision after some writes. etcd makes the first change, and so takes that revision.
func (b *checkedBackend) writeAll(tx mvcc.TxnWrite, writes []Op) int64 {
	for ; len(tx.Changes()) == 0; writes = writes[1:] {
		switch {
		case len(writes) == 0:
			return tx.Rev()
		case writes[0].Deletes:
			tx.DeleteRange(writes[0].Key, nil)
		default:
			tx.Put(writes[0].Key, writes[0].Value, lease.NoLease)
		}
	}
	at, deletions := mvcc.Revision{Main: tx.Rev() + 1, Sub: 1}, 0
	memory := make([]byte, 0, rowsBytes(writes))
	for _, w := range writes {
		s := keyState{revision: at.Main, number: at.Sub, deleted: true}
		if !w.Deletes {
			s = b.index.put(w.Key, at)
		} else if b.index.Tombstone(w.Key, at) == nil {
			deletions++
		} else {
			continue // It is absent.
		}
		place := s.appendPlace(memory)
		change := appendChange(place[len(place):], w, s)
		b.addChange(slices.Clip(place), w.Key, change)
		memory = change[len(change)+trailerBytes : len(change)+trailerBytes]
		at.Sub++
	}
	etcdsDeletions.Add(float64(deletions))
	etcdsPuts.Add(float64(int(at.Sub) - 1 - deletions))
	return at.Main
}

// rowsBytes is room for the places and rows of some writes. The database keeps them until its next commit.
func rowsBytes(writes []Op) (bytes int) {
	const maxFieldsBytes = 5 * (1 + 10)
	for _, w := range writes {
		bytes += placeBytes + maxFieldsBytes + len(w.Key) + len(w.Value) + trailerBytes
	}
	return bytes
}

// appendChange encodes an mvccpb.KeyValue as etcd does.
func appendChange(b []byte, w Op, s keyState) []byte {
	b = appendBytes(b, keyField, w.Key)
	if s.deleted {
		return b
	}
	b = appendNumber(b, createdField, s.created)
	b = appendNumber(b, modifiedField, s.revision)
	b = appendNumber(b, versionField, s.version)
	if len(w.Value) > 0 {
		b = appendBytes(b, valueField, w.Value)
	}
	return b
}

// The changes of which etcd is not told still count in its metrics.
var etcdsPuts, etcdsDeletions = etcdsCounter("put"), etcdsCounter("delete")

func etcdsCounter(what string) prometheus.Counter {
	err := prometheus.Register(prometheus.NewCounter(prometheus.CounterOpts{
		Name: "etcd_mvcc_" + what + "_total", Help: "Total number of " + what + "s seen by this member.",
	}))
	etcds, _ := errors.AsType[prometheus.AlreadyRegisteredError](err)
	return etcds.ExistingCollector.(prometheus.Counter)
}
