package advertise

import (
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
)

// A hint is the name of a ref that the caller may own. Only the hints can name a ref whose shard is down.
//
// The invariant is that each ref which a caller owns has a hint, unless one of the caller's sets is full. So a push writes its hints
// before any swap, and fails if it cannot. A hint too many does no harm: it is only a name, and lets a push delete nothing.
// Each advertisement that hears from every shard restores the invariant, as after a restore or the loss of the index.
//
// A shared credential is promised only its latest refs. It writes hints to its name's set alone, and drops those that pass its rate.

const (
	// A hint whose ref the caller does not own stays for pushSpan, since its push may be under way. The latest formerHints stay
	// for good: one may be an upstream that has been deleted (upstream.go).
	pushSpan    = time.Minute
	formerHints = 128
)

// asOwner is the value that tells a hint from the other notes of its set.
var asOwner = []byte{'p'}

func isHint(e index.Entry) bool { return isRef(e) && slices.Equal(e.Value, asOwner) }

// hinted returns the refs that one set hints, latest first.
func (n notes) hinted(set int) []string { return membersWhere(n.sets[set], isHint) }

// hintsVouch reports whether some notes hint all that a caller is promised. A full set may have dropped some hints. One owner's
// copy of the sets will do, unless it is that of a node which was cut off.
func (v *Lister) hintsVouch(c Caller, n notes) bool {
	if n.err != nil && v.reachesNoShard() {
		v.NoteCutOff()
	}
	isWhole := n.err == nil || errors.Is(n.err, index.ErrMinority) && !v.wasJustCutOff()
	isFull := max(len(n.sets[ownPushed]), len(n.sets[namedPushed])) >= index.MaxMembers
	return isWhole && (!isFull || c.Who.IsShared())
}

// Hint must succeed before some updates are made.
func (v *Lister) Hint(ctx context.Context, c Caller, updates []protocol.Update) error {
	b := v.notebookOf(c)
	var refs []string
	for _, u := range updates {
		isHinted := !u.Old.IsZero() && b.hasHint(u.Ref)
		needsHint := !u.New.IsZero() && u.Ref != c.Repo.Trunk && !isHinted
		if needsHint && len(refs) < index.MaxMembers {
			refs = append(refs, u.Ref)
		}
	}
	if !c.Who.IsShared() {
		return v.writeSurely(ctx, c, b.inBothSets(ownPushed, refs, asOwner, index.AllOwners))
	}
	if len(refs) == 0 || !b.sharedWrites.Allow() {
		return nil
	}
	return v.writeSurely(ctx, c, b.inSet(namedPushed, refs, asOwner, index.AllOwners))
}

// HintOf returns a hint for one owner of a ref that no push has hinted, as in a migration or a restore. The owner's credential has some ID, or
// none if it is gone. The hint is in the user name's set, where every credential finds it.
func HintOf(r *refdb.Record, owner refdb.Owner, credentialID string) index.Entry {
	key := keysOf(ownKey(r.Key.Repo, owner.Person, credentialID))[namedPushed]
	return index.Entry{Key: key, Member: r.Ref(), Value: asOwner, Stamp: clock.Now(), TTL: noteTTL, Consistency: index.AllOwners}
}

// repairHints makes the hints agree with the answer of all the owner tables. As a rule they do, and it writes nothing.
func (v *Lister) repairHints(ctx context.Context, c Caller, known notes, own owners.Owned) {
	if known.err != nil || c.Who.IsShared() {
		return
	}
	b, refs := v.notebookOf(c), refsOf(own.Tips)
	owned := slices.Sorted(slices.Values(refs))
	isOwned := func(e index.Entry) bool { return contains(owned, e.Member) || c.Lists(e.Member) }
	b.setHints(membersWhere(known.sets[ownPushed], func(e index.Entry) bool { return isHint(e) && e.Consistency != index.Async && isOwned(e) }))

	repairs := renewals(known, ownPushed, func(e index.Entry) bool { return isHint(e) && isOwned(e) })
	for set, due := range map[int][]string{ownPushed: refs[:own.Own], namedPushed: refs} {
		spent, hinted := spentHints(known.sets[set], isOwned), slices.Sorted(slices.Values(known.hinted(set)))
		missing := slices.DeleteFunc(slices.Clone(due), func(ref string) bool { return contains(hinted, ref) })
		room := index.MaxMembers - len(known.sets[set]) + len(spent) // If they do not fit, the set ends up full.
		repairs = slices.Concat(repairs, removals(spent), b.inSet(set, missing[:min(len(missing), room)], asOwner, index.UrgentHint))
	}
	if len(repairs) > 0 {
		_ = v.index.Put(ctx, repairs...) // The next advertisement tries again.
	}
}

// spentHints returns those of a set that are of no more use.
func spentHints(set []index.Entry, isOwned func(index.Entry) bool) []index.Entry {
	former := slices.DeleteFunc(slices.Clone(set), func(e index.Entry) bool { return !isHint(e) || isOwned(e) })
	now := clock.Earliest()
	return slices.DeleteFunc(former[min(len(former), formerHints):], func(e index.Entry) bool { return now.Sub(e.Stamp) < pushSpan })
}

// NotePushed is told of the updates that the caller has made. It counts new refs toward the listing's limit, and
// remembers that the caller has a commit which they pushed to trunk.
func (v *Lister) NotePushed(ctx context.Context, c Caller, updates []protocol.Update) {
	if slices.ContainsFunc(updates, func(u protocol.Update) bool { return u.Old.IsZero() }) {
		v.created(ctx, v.stateOf(c.Repo), updates)
		v.announceNamespaces(ctx, v.stateOf(c.Repo), updates)
	}
	for _, u := range updates {
		if u.Ref == c.Repo.Trunk && !u.New.IsZero() {
			v.pushedTrunk(ctx, c, u.New)
		}
	}
}
