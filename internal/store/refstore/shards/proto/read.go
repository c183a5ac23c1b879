package proto

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

func fenceFields(f *refstore.Fence, c *message.Codec) {
	message.Int(c, 1, &f.Packs)
	message.Int(c, 2, &f.Lines)
	message.Int(c, 3, &f.Names)
	message.Int(c, 4, &f.Clock)
	message.Int(c, 5, &f.Policy)
	message.Int(c, 6, &f.Tags)
	message.Int(c, 7, &f.Rows)
}

func keyFields(k *refstore.Key, c *message.Codec) {
	message.Int(c, 1, &k.Kind)
	message.Int(c, 2, &k.Repo)
	message.Text(c, 3, &k.Name)
}

// stateFields is an entry without its key.
func stateFields(e *refstore.Entry, c *message.Codec) {
	message.Int(c, 2, &e.Version)
	message.Bytes(c, 3, &e.Value)
}

func entryFields(e *refstore.Entry, c *message.Codec) {
	message.Nested(c, 1, &e.Key, keyFields)
	stateFields(e, c)
}

// ReadRequest is the body of MethodRead.
type ReadRequest []refstore.Query

// Fields is the message's schema.
func (r *ReadRequest) Fields(c *message.Codec) {
	message.List(c, 1, (*[]refstore.Query)(r), func(q *refstore.Query, c *message.Codec) {
		message.Nested(c, 1, &q.Key, keyFields)
		message.Int(c, 2, &q.HeadBytes)
		message.Int(c, 3, &q.Known)
		message.Bool(c, 4, &q.Hot)
		message.Text(c, 5, &q.Attach)
		message.Bool(c, 6, &q.Partial)
		message.Int(c, 7, &q.Below)
		message.Bool(c, 8, &q.WithWatermark)
		message.Text(c, 9, &q.After)
	})
}

// EncodeQueries returns the body of a read.
func EncodeQueries(queries ReadRequest) []byte {
	return message.Append(make([]byte, 0, 64*len(queries)), queries.Fields)
}

// ReadReply has an answer for each query.
type ReadReply []ReadAnswer

// ReadAnswer is a key's state if the shard owns its slot, and otherwise the shard to ask instead.
type ReadAnswer struct {
	refstore.Result
	Owned bool
	Peer  cluster.ShardID
}

// Fields is the message's schema.
func (r *ReadReply) Fields(c *message.Codec) {
	message.List(c, 1, (*[]ReadAnswer)(r), func(a *ReadAnswer, c *message.Codec) {
		message.Bool(c, 1, &a.Owned)
		stateFields(&a.Entry, c)
		message.Int(c, 4, &a.Peer)
		message.Bytes(c, 5, &a.Attachment)
		message.List(c, 6, &a.Below, entryFields)
		message.Bool(c, 7, &a.More)
		message.Nested(c, 8, &a.Watermark, fenceFields)
	})
}
