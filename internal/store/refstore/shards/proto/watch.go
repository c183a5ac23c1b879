package proto

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// Mark is a place in a shard's log: a revision above the number of a change within it.
type Mark uint64

const markBits = 20

// MarkAt returns the mark of a revision's numbered change.
func MarkAt(rev, change int64) Mark { return Mark(rev<<markBits | change) }

// Rev is the revision that the mark is in.
func (m Mark) Rev() int64 { return int64(m >> markBits) }

// WatchRequest asks for the changes to a span from a mark on, or with no mark for the present one.
type WatchRequest struct {
	Span
	From      Mark
	HeadBytes int
	// Writer is what WriterKey held at From, in the history that the caller has seen.
	Writer uint64
}

// Fields is the message's schema.
func (q *WatchRequest) Fields(c *message.Codec) {
	message.Bytes(c, 1, &q.Start)
	message.Bytes(c, 2, &q.End)
	message.Int(c, 3, &q.From)
	message.Int(c, 4, &q.HeadBytes)
	message.Int(c, 5, &q.Writer)
}

// Event is a change, and the mark that follows it.
type Event struct {
	Before, After refstore.Entry
	Next          Mark
}

// WatchReply is the events up to the mark Next.
type WatchReply struct {
	Events []Event
	Next   Mark
	// RecoveryEpoch is that of the log that the marks are in.
	RecoveryEpoch uint64
	// Writer is what WriterKey held at Next, and at the mark of every event.
	Writer uint64
	// If Source is set, slots arrived from that shard before the first event, and its log must be
	// read up to SourceMark first.
	Source     cluster.ShardID
	SourceMark Mark
	// Holding is the shard's at the mark of the present, if that was asked for.
	Holding Holding
}

// Holding sums up a shard's table, so that it changes whenever a slot comes or goes. Slots counts those that the shard
// owns. Generations adds up those of all its rows, and so rises even if a slot comes and goes again.
type Holding struct {
	Slots       int
	Generations uint64
	NewestPeer  cluster.ShardID
}

// Holding sums up the table.
func (t *Table) Holding() Holding {
	h := Holding{Slots: t.Owned.Len(), NewestPeer: t.NewestPeer}
	for _, s := range &t.Slots {
		h.Generations += uint64(s.Generation)
	}
	return h
}

// Fields is the message's schema.
func (p *WatchReply) Fields(c *message.Codec) {
	message.List(c, 1, &p.Events, func(e *Event, c *message.Codec) {
		message.Nested(c, 1, &e.Before, stateFields) // Its key is that of after.
		message.Nested(c, 2, &e.After, entryFields)
		message.Int(c, 3, &e.Next)
	})
	message.Int(c, 2, &p.Next)
	message.Int(c, 3, &p.RecoveryEpoch)
	message.Int(c, 4, &p.Source)
	message.Int(c, 5, &p.SourceMark)
	message.Int(c, 6, &p.Writer)
	message.Int(c, 7, &p.Holding.Slots)
	message.Int(c, 8, &p.Holding.Generations)
	message.Int(c, 9, &p.Holding.NewestPeer)
}
