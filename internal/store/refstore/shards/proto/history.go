package proto

import (
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// Place is a revision of a shard, and the recovery epoch in which it was reached.
type Place struct {
	Rev           int64
	RecoveryEpoch uint64
}

func (p *Place) fields(c *message.Codec) {
	message.Int(c, 1, &p.Rev)
	message.Int(c, 2, &p.RecoveryEpoch)
}

// HistoryRequest is the body of MethodHistory.
type HistoryRequest struct {
	Key   refstore.Key
	Since Place
	// Follows says that the caller will ask the next owner for the rest, if the slot has left.
	Follows bool
	// Arrival takes the place of Since at that owner. It is the row that the slot had there while it was arriving.
	Arrival SlotRow
}

// Fields is the message's schema.
func (q *HistoryRequest) Fields(c *message.Codec) {
	message.Nested(c, 1, &q.Key, keyFields)
	message.Embed(c, 2, q.Since.fields)
	message.Bool(c, 3, &q.Follows)
	message.Embed(c, 4, q.Arrival.Fields)
}

// HistoryReply is the answer to MethodHistory.
type HistoryReply struct {
	Entries []refstore.Entry
	// Left is the slot's row, if it has left the shard.
	Left SlotRow
}

// Fields is the message's schema.
func (r *HistoryReply) Fields(c *message.Codec) {
	message.List(c, 4, &r.Entries, entryFields)
	message.Embed(c, 100, r.Left.Fields)
}
