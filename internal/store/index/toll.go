package index

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster/quota"
)

const (
	// entryBytes is about what an entry takes beside its names and its value.
	entryBytes = 64
	// maxPaid is how many members a Toll remembers (I7).
	maxPaid = 1 << 17
	// tollMembers is how many members of a set are read, beside one for each entry. Any older one counts as new.
	tollMembers = 256
)

// A Toll charges a quota for entries under keys that a client can invent, such as those of a user name. An entry that
// replaces another is free, so a fleet pays once for each name and not for each fetch. To tell which those are takes a
// read, unless this node has met the member lately. A credential with no quota costs no read. The entries of one
// charge must share a hash tag, or have none.
type Toll struct {
	store Store
	seed  maphash.Seed
	// paid holds the hashes of members that were stored already, or have been paid for.
	paid *otter.Cache[uint64, struct{}]
}

// NewToll returns a Toll that is safe for concurrent use.
func NewToll(store Store) *Toll {
	return &Toll{store, maphash.MakeSeed(), otter.Must(&otter.Options[uint64, struct{}]{MaximumSize: maxPaid})}
}

// Pay fails with a *quota.Exceeded if some entries that a fetch needs may not be written.
func (t *Toll) Pay(ctx context.Context, account *quota.Account, entries ...Entry) error {
	if !account.Limits(quota.Notes) {
		return nil
	}
	entries = t.unpaid(entries)
	return t.settle(account.TakeNote, entries, t.read(ctx, entries))
}

// Allows is Pay for entries that only save work, and reports whether they may be written. While the quota has plenty
// to spare, it pays for them all, and saves the read.
func (t *Toll) Allows(ctx context.Context, account *quota.Account, entries ...Entry) bool {
	if !account.Limits(quota.Notes) {
		return true
	}
	entries = t.unpaid(entries)
	if t.settle(account.TakeSpare, entries, nil) == nil {
		return true
	}
	return t.settle(account.TakeHint, entries, t.read(ctx, entries)) == nil
}

func (t *Toll) unpaid(entries []Entry) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), t.isPaid)
}

// settle charges for those of some entries that add to the sets given.
func (t *Toll) settle(take func(bytes int64) error, entries []Entry, sets map[Key][]Entry) error {
	bytes := 0
	for _, e := range entries {
		if !slices.ContainsFunc(sets[e.Key], func(old Entry) bool { return old.Member == e.Member }) {
			bytes += entryBytes + len(e.Key.Name) + len(e.Member) + len(e.Value)
		}
	}
	if bytes > 0 {
		if err := take(int64(bytes)); err != nil {
			return err
		}
	}
	for _, e := range entries {
		t.paid.SetIfAbsent(t.hash(e), struct{}{})
	}
	return nil
}

// read returns the sets of some entries, as far as they can be read. What was not heard of counts as new.
func (t *Toll) read(ctx context.Context, entries []Entry) map[Key][]Entry {
	var keys []Key
	for _, e := range entries {
		if !slices.Contains(keys, e.Key) {
			keys = append(keys, e.Key)
		}
	}
	sets := map[Key][]Entry{}
	if len(keys) > 0 && keys[0].Kind.tagged() {
		members, _ := t.store.GetTagged(ctx, FromQuorum, tollMembers+len(entries), keys...)
		for _, e := range members {
			sets[e.Key] = append(sets[e.Key], e)
		}
		return sets
	}
	for _, key := range keys {
		sets[key], _ = t.store.Get(ctx, key, tollMembers+len(entries))
	}
	return sets
}

func (t *Toll) isPaid(e Entry) bool {
	_, paid := t.paid.GetIfPresent(t.hash(e))
	return paid
}

func (t *Toll) hash(e Entry) uint64 {
	type member struct {
		key  Key
		name string
	}
	return maphash.Comparable(t.seed, member{e.Key, e.Member})
}
