package replica

import (
	"maps"
	"time"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

// ration keeps names and statuses from stopping the writes of refs. It goes by the holders of sets and the payers of swaps, which are
// credentials, and lasts for one run of a leader.
//
// A shard keeps each value that was written for proto.History. So however empty it is, a holder may write only so fast.
// Once it is two thirds of the way to full, a holder's sets may grow by only so much. One that is at its limit takes only removals.
type ration struct {
	most  int64
	grown map[string]int64
	// paidAt is when each holder's writes so far will be paid for.
	paidAt map[string]time.Time
	now    time.Time
	// weights outlast a leader, since each weighs the sets anew.
	weights *weights
	room    int64
}

const (
	// rationsPerShard is how many holders' growth would fill a shard.
	rationsPerShard = 64
	// A holder may write rationBytes at once, and so many more in each proto.History. Each write is allowed usualWriteBytes
	// beside that, so that a fleet's small ones never wait.
	rationBytes, usualWriteBytes = 32 << 20, 1 << 10
	// usualSwapBytes takes its place in a swap. It holds a few statuses of one check.
	usualSwapBytes = 2 << 10
	// Swaps of up to smallSwapBytes have a ration apart, so that a payer's large ones do not stop them. It holds all of a usual check's.
	smallSwapBytes = 8 << 10
)

func (r *replica) currentRation() ration {
	now := time.Now()
	if r.paidAt == nil {
		r.paidAt = map[string]time.Time{}
	}
	maps.DeleteFunc(r.paidAt, func(_ string, at time.Time) bool { return at.Before(now) })
	switch {
	case r.atLimit.Load():
		return ration{grown: map[string]int64{}, paidAt: r.paidAt, now: now, weights: r.weights}
	case !r.rationed.Load():
		r.grown = nil
	case r.grown == nil:
		r.grown = map[string]int64{}
	}
	return ration{max(r.fullBytes.Load()/rationsPerShard, 1), r.grown, r.paidAt, now, r.weights, r.roomForSets()}
}

func (r ration) allows(m refstore.Merge) bool {
	return r.grown == nil || m.How == refstore.Remove || r.grown[refstore.HolderOf(m.Name)] < r.most
}

// isPastShare is false of what workers and restores load, which clients were told is stored.
func (r ration) isPastShare(m refstore.Merge) bool {
	return m.How == refstore.Add && !r.weights.allows(refstore.HolderOf(m.Name), r.room)
}

// mustWait is false of what workers and restores load, since they write each set once.
func (r ration) mustWait(m refstore.Merge) bool {
	return m.How == refstore.Add && r.isSpent(refstore.HolderOf(m.Name))
}

func (r ration) charge(name string, grown, written int) {
	holder := refstore.HolderOf(name)
	r.weights.add(holder, grown)
	if r.grown != nil {
		r.grown[holder] += int64(grown)
	}
	if written > 0 {
		r.owe(holder, written-usualWriteBytes)
	}
}

func (r ration) isSpent(holder string) bool { return r.paidAt[holder].Sub(r.now) >= proto.History }

func (r ration) owe(holder string, bytes int) {
	owed := max(r.paidAt[holder].Sub(r.now), 0) + proto.History/rationBytes*time.Duration(bytes)
	r.paidAt[holder] = r.now.Add(min(owed, proto.History+proto.History/8)) // After a restore it is not to wait for long.
}

// paysFor charges a swap to its payer, if it has one, and reports whether it may be made now.
func (r *replica) paysFor(txn refstore.Txn) bool {
	size := txn.Size()
	if txn.Payer == "" || size <= usualSwapBytes {
		return true
	}
	r.rationing.Lock()
	defer r.rationing.Unlock()
	room, payer := r.currentRation(), " "+txn.Payer // No holder of a set has a blank.
	if size <= smallSwapBytes {
		payer = " " + payer
	}
	if room.isSpent(payer) {
		return false
	}
	room.owe(payer, size-usualSwapBytes)
	return true
}
