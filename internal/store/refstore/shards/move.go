package shards

import (
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
)

// errSlotsGone means that a move can never succeed, because one of its slots has gone another way.
var errSlotsGone = rpc.NewError("refs.slots_gone", "the slots have moved elsewhere")

// transfer names a batch of slots, each with its generation at the source. A generation has one
// owner, once, so a late message about a transfer can affect no other.
type transfer struct {
	From, To cluster.ShardID
	Slots    map[cluster.Slot]uint32
}

func (t transfer) encode() []byte {
	b, _ := json.Marshal(t) // numbers cannot fail to encode
	return b
}

func decodeTransfer(body []byte) (t transfer, err error) {
	err = json.Unmarshal(body, &t)
	for slot := range t.Slots {
		if slot >= cluster.Slots {
			return t, message.ErrMalformed
		}
	}
	return t, err
}

func (t transfer) set() slotSet {
	var set slotSet
	for slot := range t.Slots {
		set.add(slot)
	}
	return set
}

// possible reports whether the source's table lets the transfer go on. Once false, it stays so.
func (t transfer) possible(source *table) bool {
	for slot, generation := range t.Slots {
		s := source.slots[slot]
		if s.generation != generation || s.tenure != owned && (s.tenure != frozen || s.peer != t.To) {
			return false
		}
	}
	return true
}

// phase is the next step of a move.
type phase string

const (
	// phaseClear deletes whatever the destination holds of the slots.
	phaseClear phase = "clear"
	// phaseCopy copies them as they were at one revision of the source.
	phaseCopy phase = "copy"
	// phaseFollow replays the source's later swaps, until few are left.
	phaseFollow phase = "follow"
	// phaseFlip freezes the slots at the source, replays the rest, and takes them over. Only during
	// this step does anyone wait.
	phaseFlip phase = "flip"
	// phaseRelease has only to remove the move. Its write marks the slots' arrival in the log.
	phaseRelease phase = "release"
)

// move is a transfer and its progress. The destination stores it, and its leader carries it out.
// Every write of a move requires the move as its writer last saw it, and rewrites it. So a new leader
// goes on from where the last one stopped, and of two movers one loses at its next write.
type move struct {
	transfer
	Phase phase
	// Rev is the source's revision that the copy reflects, and Next the key that the copy has got to.
	Rev  int64
	Next []byte

	// stored is the revision at which the destination stored it.
	stored int64
}

func decodeMove(stored []byte) (*move, error) {
	body, err := unseal(moveKey, stored)
	if err != nil {
		return nil, err
	}
	m := new(move)
	return m, json.Unmarshal(body, m)
}

func (m *move) put() *pb.RequestOp {
	body, _ := json.Marshal(m) // numbers and bytes cannot fail to encode
	return put(moveKey, seal(moveKey, body))
}
