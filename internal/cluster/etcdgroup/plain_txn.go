package etcdgroup

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// A PlainTxn is a transaction of the only kind that a shard needs. It is logged as etcd's TxnRequest, but is encoded and decided
// without any of those types, in the bytes of its entry. See internals_apply.go for why.
type PlainTxn struct {
	If   []Condition
	Then []Op
}

// Condition requires that a key was last written at a revision, or with zero that it is absent. It does not see the writes of its
// own entry.
type Condition struct {
	Key      []byte
	Revision int64
}

// Op puts a value, or deletes a key, or is a nested transaction, which succeeds or fails alone.
type Op struct {
	Key, Value []byte
	Deletes    bool
	Nested     *PlainTxn
}

// Outcome is that of a PlainTxn.
type Outcome struct{ reply *pb.TxnResponse }

// Succeeded reports whether its conditions held.
func (o Outcome) Succeeded() bool { return o.reply.GetSucceeded() }

// NestedSucceeded is for a step of a transaction that has succeeded.
func (o Outcome) NestedSucceeded(step int) bool {
	return o.reply.Responses[step].GetResponseTxn().Succeeded
}

// Revision is that of its writes.
func (o Outcome) Revision() int64 { return o.reply.Header.Revision }

// The fields of a TxnRequest, of a RequestOp, and of a Compare.
const (
	compareField, successField                   = 1, 2
	putField, deleteField, nestedField           = 2, 3, 4
	targetField, comparedKeyField, revisionField = 2, 3, 6
	writtenKeyField, writtenValueField           = 1, 2
)

// fieldBytes is the length of a field of so many bytes, whose number is small.
func fieldBytes(bytes int) int { return 1 + protowire.SizeBytes(bytes) }

func (t *PlainTxn) bytes() (bytes int) {
	for _, c := range t.If {
		bytes += fieldBytes(c.bytes())
	}
	for _, s := range t.Then {
		_, request := s.request()
		bytes += fieldBytes(fieldBytes(request))
	}
	return bytes
}

func (c Condition) bytes() int {
	return 2 + fieldBytes(len(c.Key)) + 1 + protowire.SizeVarint(uint64(c.Revision))
}

// request returns the field of a RequestOp that the step fills, and the length of that.
func (s Op) request() (_ protowire.Number, bytes int) {
	switch {
	case s.Nested != nil:
		return nestedField, s.Nested.bytes()
	case s.Deletes:
		return deleteField, fieldBytes(len(s.Key))
	}
	return putField, fieldBytes(len(s.Key)) + fieldBytes(len(s.Value))
}

// appendTo appends the TxnRequest.
func (t *PlainTxn) appendTo(b []byte) []byte {
	for _, c := range t.If {
		b = appendNumber(appendLength(b, compareField, c.bytes()), targetField, int64(pb.Compare_MOD))
		b = appendNumber(appendBytes(b, comparedKeyField, c.Key), revisionField, c.Revision)
	}
	for _, s := range t.Then {
		field, bytes := s.request()
		switch b = appendLength(appendLength(b, successField, fieldBytes(bytes)), field, bytes); field {
		case nestedField:
			b = s.Nested.appendTo(b)
		case deleteField:
			b = appendBytes(b, writtenKeyField, s.Key)
		default:
			b = appendBytes(appendBytes(b, writtenKeyField, s.Key), writtenValueField, s.Value)
		}
	}
	return b
}

// appendLength begins a field of so many bytes. Package message will not do for what is stored, since it may add fields of its own.
func appendLength(b []byte, field protowire.Number, bytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(bytes))
}

func appendBytes(b []byte, field protowire.Number, value []byte) []byte {
	return append(appendLength(b, field, len(value)), value...)
}

func appendNumber(b []byte, field protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(value))
}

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

// decision is what a PlainTxn comes to. Its bytes are the transaction's.
type decision struct {
	// modified returns the revision that last wrote a key, or zero.
	modified func(key []byte) int64
	writes   []Op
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

// decide reads a TxnRequest. Any field that is not expected makes that no PlainTxn, and so does any order but etcd's own.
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
		w := Op{Key: request.bytes, Deletes: in.number == deleteField}
		if !w.Deletes && request.take(writtenValueField, protowire.BytesType) {
			w.Value = request.bytes
		}
		if len(w.Key) > 0 && len(request.rest) == 0 {
			d.writes = append(d.writes, w)
			return wrote
		}
	}
	return nil
}
