package proto

import (
	"encoding/json"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// ErrSlotsGone means that a migration can never succeed, because one of its slots has gone another way.
var ErrSlotsGone = rpc.NewError("refs.slots_gone", "the slots have moved elsewhere")

// Transfer names a batch of slots, each with its generation at the source. A generation has one
// owner, once, so a late message about a transfer can affect no other.
type Transfer struct {
	From, To cluster.ShardID
	Slots    map[cluster.Slot]uint32
}

// Encode returns the transfer as a call's body.
func (t Transfer) Encode() []byte {
	b, _ := json.Marshal(t) // numbers cannot fail to encode
	return b
}

// DecodeTransfer undoes Encode.
func DecodeTransfer(body []byte) (t Transfer, err error) {
	err = json.Unmarshal(body, &t)
	for slot := range t.Slots {
		if slot >= cluster.Slots {
			return t, message.ErrMalformed
		}
	}
	return t, err
}

// Set returns the slots of the transfer.
func (t Transfer) Set() cluster.SlotSet {
	var set cluster.SlotSet
	for slot := range t.Slots {
		set.Add(slot)
	}
	return set
}

// Possible reports whether the source's table lets the transfer go on. Once false, it stays so.
func (t Transfer) Possible(source *Table) bool {
	for slot, generation := range t.Slots {
		s := source.Slots[slot]
		mayGive := s.State == Owned || s.State == Frozen && s.Peer == t.To
		if s.Generation != generation || !mayGive {
			return false
		}
	}
	return true
}
