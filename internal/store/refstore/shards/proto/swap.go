package proto

import (
	"fmt"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
)

// SwapRequest is the body of MethodSwap.
type SwapRequest struct{ refstore.Txn }

// Fields is the message's schema.
func (r *SwapRequest) Fields(c *message.Codec) {
	message.Nested(c, 1, &r.Relies, fenceFields)
	message.List(c, 2, &r.Steps, func(step *refstore.Step, c *message.Codec) {
		message.Nested(c, 1, &step.Key, keyFields)
		message.Int(c, 2, &step.Expect)
		message.Bool(c, 3, &step.Delete)
		message.OptionalBytes(c, 4, &step.Put)
		message.Bool(c, 5, &step.Raises)
	})
	message.Text(c, 3, &r.Sideload.Name)
	message.List(c, 4, &r.Sideload.Nodes, func(id *cluster.NodeID, c *message.Codec) { message.Int(c, 1, id) })
	message.Bytes(c, 5, &r.Sideload.Data)
	message.Text(c, 6, &r.Payer)
}

// AppendTxn appends the body of a swap.
func AppendTxn(dst []byte, txn refstore.Txn) []byte {
	return message.Append(dst, (&SwapRequest{txn}).Fields)
}

// RaiseRequest is the body of MethodRaise.
type RaiseRequest struct{ Watermark refstore.Fence }

// Fields is the message's schema.
func (r *RaiseRequest) Fields(c *message.Codec) { message.Nested(c, 1, &r.Watermark, fenceFields) }

// Verdict is how a swap ended. Only Applied and Unknown may have written anything. A caller takes any value that it
// has not heard of for Unknown.
type Verdict byte

// The verdicts.
const (
	Unknown Verdict = iota
	Applied
	Conflict
	Fenced
	// Moved: the shard does not own the slot.
	Moved
	Busy
	Full
	// Overtaken: what the swap was planned from changed before the log applied it. It is planned again.
	Overtaken
	// NoSideload: the sideload's nodes are not the members, or not all are in step with this one as their leader.
	NoSideload
)

// VerdictNames are the verdicts' labels in metrics.
var VerdictNames = [...]string{
	"unknown", "applied", "conflict", "fenced", "moved", "busy", "full", "overtaken", "no_sideload",
}

// SwapReply is a verdict, with whichever field explains it.
type SwapReply struct {
	Verdict   Verdict
	Version   refstore.Version
	Current   []refstore.Entry
	Watermark refstore.Fence
	Peer      cluster.ShardID
	// Rationed says that Busy is for the swap's payer alone, and will last.
	Rationed bool
}

// Fields is the message's schema.
func (s *SwapReply) Fields(c *message.Codec) {
	message.Int(c, 1, &s.Verdict)
	message.Int(c, 2, &s.Version)
	message.List(c, 3, &s.Current, entryFields)
	message.Nested(c, 4, &s.Watermark, fenceFields)
	message.Int(c, 5, &s.Peer)
	message.Bool(c, 8, &s.Rationed) // A MergeAnswer has those in between.
}

// Err returns what a final verdict means to the caller of refstore.Store's Swap.
func (s SwapReply) Err(shard cluster.ShardID) error {
	switch s.Verdict {
	case Applied:
		return nil
	case Conflict:
		return &refstore.ConflictError{Current: s.Current}
	case Fenced:
		return &refstore.FencedError{Watermark: s.Watermark}
	case NoSideload:
		return refstore.ErrNoSideload
	case Full:
		return fmt.Errorf("shard %d: %w; delete refs, or add nodes with the refs role", shard, refstore.ErrShardFull)
	}
	return fmt.Errorf("%w: shard %d did not confirm the write", refstore.ErrUnknown, shard)
}
