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
}

// Fields is the message's schema.
func (q *HistoryRequest) Fields(c *message.Codec) {
	message.Nested(c, 1, &q.Key, keyFields)
	message.Embed(c, 2, q.Since.fields)
}
