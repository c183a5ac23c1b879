package etcdgroup

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// A transaction is plain if it has only conditions that one key was last written at some revision, and then only puts of one
// key, deletions of one key, and plain transactions. All of a shard's are, but for those that move slots.
//
// A plain one can be decided where it lies, in the bytes of its log entry. See internals_apply.go for why.

// The fields of a TxnRequest, of a RequestOp, and of a Compare.
const (
	compareField, successField                   = 1, 2
	putField, deleteField, nestedField           = 2, 3, 4
	targetField, comparedKeyField, revisionField = 2, 3, 6
)

// fields reads those of a protobuf message, without copying. Something is left in rest if the message is malformed.
type fields struct {
	rest   []byte
	number protowire.Number
	kind   protowire.Type
	bytes  []byte
	varint uint64
}

func (f *fields) next() bool {
	number, kind, tagBytes := protowire.ConsumeTag(f.rest)
	if tagBytes < 0 {
		return false
	}
	f.number, f.kind, f.bytes, f.varint = number, kind, nil, 0
	var n int
	switch value := f.rest[tagBytes:]; kind {
	case protowire.BytesType:
		f.bytes, n = protowire.ConsumeBytes(value)
	case protowire.VarintType:
		f.varint, n = protowire.ConsumeVarint(value)
	default:
		n = protowire.ConsumeFieldValue(number, kind, value)
	}
	if n >= 0 {
		f.rest = f.rest[tagBytes+n:]
	}
	return n >= 0
}

// take reads the next field only if it has some number and type.
func (f *fields) take(number protowire.Number, kind protowire.Type) bool {
	before := f.rest
	if f.next() && f.number == number && f.kind == kind {
		return true
	}
	f.rest, f.bytes, f.varint = before, nil, 0
	return false
}

// write is a put or a deletion.
type write struct {
	key, value []byte
	deletes    bool
}

// decision is what a plain transaction comes to. Its bytes are the transaction's.
type decision struct {
	// modified returns the revision that last wrote a key, or zero. As in etcd, no condition sees the transaction's own writes.
	modified func(key []byte) int64
	writes   []write
	// answers has one for each step of the outermost transaction.
	answers []*pb.ResponseOp
}

// These answers are shared. They say only whether a nested transaction has succeeded.
var (
	wrote      = new(pb.ResponseOp)
	nestedThat = map[bool]*pb.ResponseOp{
		true:  {Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: &pb.TxnResponse{Succeeded: true}}},
		false: {Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: &pb.TxnResponse{}}},
	}
)

// decide reads a TxnRequest. Any field that is not expected makes that not plain, and so does any order but etcd's own.
func (d *decision) decide(txn []byte, isNested bool) (succeeds, isPlain bool) {
	in := fields{rest: txn}
	for succeeds = true; in.take(compareField, protowire.BytesType); {
		key, revision, isPlain := parseCondition(in.bytes)
		if !isPlain {
			return false, false
		}
		succeeds = succeeds && d.modified(key) == revision
	}
	for in.take(successField, protowire.BytesType) {
		if !succeeds {
			continue
		}
		answer := d.step(in.bytes)
		if answer == nil {
			return false, false
		} else if !isNested {
			d.answers = append(d.answers, answer)
		}
	}
	return succeeds, len(in.rest) == 0
}

func parseCondition(compare []byte) (key []byte, revision int64, isPlain bool) {
	in := fields{rest: compare}
	isOfRevision := in.take(targetField, protowire.VarintType) && in.varint == uint64(pb.Compare_MOD)
	if !isOfRevision || !in.take(comparedKeyField, protowire.BytesType) {
		return nil, 0, false
	}
	key = in.bytes
	in.take(revisionField, protowire.VarintType)
	return key, int64(in.varint), len(in.rest) == 0
}

// step reads a RequestOp, and returns nil unless that is plain.
func (d *decision) step(op []byte) *pb.ResponseOp {
	const writtenKeyField, writtenValueField = 1, 2
	in := fields{rest: op}
	if !in.next() || in.kind != protowire.BytesType || len(in.rest) > 0 {
		return nil
	}
	switch request := (fields{rest: in.bytes}); in.number {
	case nestedField:
		if succeeds, isPlain := d.decide(in.bytes, true); isPlain {
			return nestedThat[succeeds]
		}
	case putField, deleteField:
		request.take(writtenKeyField, protowire.BytesType)
		w := write{key: request.bytes, deletes: in.number == deleteField}
		if !w.deletes && request.take(writtenValueField, protowire.BytesType) {
			w.value = request.bytes
		}
		if len(w.key) > 0 && len(request.rest) == 0 {
			d.writes = append(d.writes, w)
			return wrote
		}
	}
	return nil
}
