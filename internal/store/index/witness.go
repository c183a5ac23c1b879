package index

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
)

// A partition that has lost every copy looks like one that was never written to. So whoever fills the index first puts a
// Witness in each partition, which is lost with it. While the witness stands, so do the entries that were written after it.
//
// A witness is two entries. The first is written before the refill is asked for, and the second after. The first alone does not
// show that anyone asked, and the second alone does not show that nothing was lost in between.

// Witness names one filling of the index.
type Witness string

const firstHalf, secondHalf = "<", ">"

func witnessKey(on partition) Key {
	return Key{Kind: KindWitness, Name: string(binary.BigEndian.AppendUint16(nil, uint16(on)))}
}

// Refill gives every partition a new witness. ask must see to it that all the entries which that vouches for are written again.
func Refill(ctx context.Context, store Store, ask func(context.Context) error) (Witness, error) {
	witness := rand.Text()
	put := func(half string) error {
		entries := make([]Entry, partitions)
		for on := range partition(partitions) {
			entries[on] = Entry{Key: witnessKey(on), Member: half + witness, Stamp: clock.Now(), Consistency: Strict}
		}
		return store.Put(ctx, entries...)
	}
	if err := put(firstHalf); err != nil {
		return "", err
	}
	if err := ask(ctx); err != nil {
		return "", err
	}
	return Witness(witness), put(secondHalf)
}

// GetWitnessed returns a whole set, and the witnesses that stand in its partition. It takes one call to each node.
func GetWitnessed(ctx context.Context, store Store, key Key) (set []Entry, witnesses []Witness, _ error) {
	entries, err := store.GetTagged(ctx, FromQuorum, MaxMembers, key, witnessKey(partitionOf(key.encode())))
	var halves []string
	for _, e := range entries {
		if e.Key == key {
			set = append(set, e)
		} else {
			halves = append(halves, e.Member)
		}
	}
	for _, half := range halves {
		if witness, first := strings.CutPrefix(half, firstHalf); first && slices.Contains(halves, secondHalf+witness) {
			witnesses = append(witnesses, Witness(witness))
		}
	}
	return set, witnesses, err
}

// doubtWitnesses is for a partition in which this node may have lost an entry that only an absent owner has. Until that
// owner is heard from, this node's answers cancel the witnesses that it has now, and so the other nodes' copies of them.
// A reader then refills the index, and the new witness stands. Nothing is stored, since each start begins in doubt.
func (s *Server) doubtWitnesses(on partition) error {
	if s.doubted[on].Load() != nil {
		return nil
	}
	held, err := s.table.stored(witnessKey(on).encode())
	if err != nil {
		return err
	}
	removals, err := recode(held, func(halves []Entry) []Entry {
		for i := range halves {
			halves[i].Removed = true
		}
		return halves
	})
	if err == nil {
		s.doubted[on].Store(&removals)
	}
	return err
}

// mayBeRolledBack reports whether a node that starts may have lost entries which the shards take for written. A lone node's
// shards would have gone back with it.
func mayBeRolledBack(state *cluster.State) bool { return !state.TrustDisks && len(state.Nodes) > 1 }

// dropWitnesses is for a disk that may lack part of what it held. Anti-entropy brings them back with the rest, if any node has that.
func (t *table) dropWitnesses() error {
	batch := t.db.NewBatch()
	defer batch.Close()
	sets := make([]encodedSet, partitions)
	for on := range partition(partitions) {
		sets[on].key = witnessKey(on).encode()
		_ = batch.Delete(sets[on].key, nil) // Only an indexed batch can fail to grow.
	}
	err := t.commit(batch, sets, true)
	t.cache.InvalidateAll()
	return err
}
