package etcdgroup

import (
	"context"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/idutil"
	"go.etcd.io/etcd/pkg/v3/wait"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"google.golang.org/protobuf/encoding/protowire"
)

// Proposing a transaction.
//
// etcd takes a request only as a tree of its own types, and has no place in it for the names of sideloads. So the entry is
// encoded here. This assumes that a request's header needs only an ID, under which etcd hands its result to whoever waits.
const (
	idField = 1
	// maxUnapplied is etcd's own bound on the committed entries that a proposer may have yet to apply (I7).
	maxUnapplied = 5000
)

var requestIDsOf, waitersOf = field[etcdserver.EtcdServer, *idutil.Generator]("reqIDGen"), field[etcdserver.EtcdServer, wait.Wait]("w")

// randomizeRequestIDs must be called before the server starts. etcd counts on from 40 bits of the clock's milliseconds, which a
// restored machine may repeat, and ids tell histories apart (openings.go).
func (e *engine) randomizeRequestIDs() {
	*requestIDsOf(e.EtcdServer) = idutil.NewGenerator(uint16(e.MemberID()), time.UnixMilli(rand.Int64N(1<<40)))
}

// encodeEntry returns an InternalRaftRequest, after the names of some sideloads.
func encodeEntry(txn *PlainTxn, sideloads []Sideload, id uint64) []byte {
	const tagAndLengthBytes, headerBytes = 8, 16
	txnBytes, room := txn.bytes(), tagAndLengthBytes+headerBytes
	for _, blob := range sideloads {
		room += tagAndLengthBytes + len(blob.Name)
	}
	data := make([]byte, 0, room+txnBytes)
	for _, blob := range sideloads {
		data = append(appendLength(data, nameField, len(blob.Name)), blob.Name...)
	}
	data = txn.appendTo(appendLength(data, txnField, txnBytes))
	return appendNumber(appendLength(data, headerField, 1+protowire.SizeVarint(id)), idField, int64(id))
}

// propose returns once this member has applied the transaction.
func (e *engine) propose(ctx context.Context, txn *PlainTxn, sideloads []Sideload) (Outcome, error) {
	if applied := e.AppliedIndex(); e.CommittedIndex() > applied+maxUnapplied {
		return Outcome{}, ErrBusy
	}
	id, waiters := (*requestIDsOf(e.EtcdServer)).Next(), *waitersOf(e.EtcdServer)
	data := encodeEntry(txn, sideloads, id)
	if len(data) > maxRequestBytes {
		return Outcome{}, etcderrors.ErrRequestTooLarge
	}
	applied := waiters.Register(id)
	defer waiters.Trigger(id, nil) // That forgets it.
	if err := e.raft.Propose(ctx, data); err != nil {
		return Outcome{}, err
	}
	select {
	case answer := <-applied:
		result := answer.(*apply.Result)
		if result.Err != nil {
			return Outcome{}, result.Err
		}
		return Outcome{result.Resp.(*pb.TxnResponse)}, nil
	case <-ctx.Done():
		return Outcome{}, ctx.Err()
	case <-e.StopNotify():
		return Outcome{}, etcderrors.ErrStopped
	}
}
