package advertise

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Needs foresees which shards a request will wait for, beside those of the refs that it names. It is for admission, so a wrong
// guess costs only time.
type Needs struct {
	// Usual are the slots that any such command of the caller's asks, which is known at its first request.
	Usual []cluster.Slot
	// Wants is set if it asks every shard that is up, and Requires if it also fails without one.
	Wants, Requires bool
}

// NeedsOfUpdate is for a push, which gives notice at its caller's homes.
func (v *Lister) NeedsOfUpdate(c Caller) Needs {
	return Needs{Usual: c.key().HomeSlots(&v.catalog.State().Rows)}
}

// NeedsOfPush is for ForPush.
func (v *Lister) NeedsOfPush(c Caller) (n Needs) {
	s, rows := v.stateOf(c.Repo), &v.catalog.State().Rows
	if c.Branch == "" {
		n = v.NeedsOfUpdate(c)
	}
	if v.needsTrunk(s, c) {
		n.Usual = append(n.Usual, refstore.Key{Repo: s.ID, Name: s.Trunk}.Slot())
	}
	n.Wants = c.Branch == "" && (rows.Readable(s.ID) == nil || s.mayChangeListed(c) && !s.large.cached())
	n.Requires = c.Scope != ""
	return n
}

// NeedsOfFetch is what the first request of a fetch can tell.
func (v *Lister) NeedsOfFetch(c Caller) (n Needs) {
	if c.Branch != "" {
		return n
	}
	if !c.Who.IsShared() {
		n.Usual = c.key().HomeSlots(&v.catalog.State().Rows)
	}
	n.Usual = append(n.Usual, refdb.SealSlot(c.Repo.ID), refstore.Key{Repo: c.Repo.ID, Name: c.Repo.Trunk}.Slot())
	return n
}

// NeedsOfListing is for ForFetch.
func (v *Lister) NeedsOfListing(c Caller, prefixes []string) Needs {
	n := v.NeedsOfFetch(c)
	if c.Branch == "" {
		s, q := v.stateOf(c.Repo), parseQuery(prefixes, c.Scope)
		isSealed := slices.Equal(q.wide, []string{tags}) && (s.hidesAll(tags) || s.sealed.hasCopy())
		n.Wants, n.Requires = q.upstream != "", len(q.complete) > 0 || len(q.wide) > 0 && !isSealed
	}
	return n
}

func (t *sealedTags) hasCopy() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.kept.listing != nil
}
