package advertise

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
)

// A caller has *named* the refs that it has fetched by name or by a narrow glob, and those that it has pushed to unseen. Its clone
// tracks them, and Git prunes what it is not listed. So a fetch lists them all, and a push is shown the latest few.
//
// No name is forgotten in silence. But Git shows a message only beside a pack, or as the reason for a failure. So names gather
// past their bound, until a fetch that sends a pack can say which go. If the set fills before one does, the fetch by name fails, once.

const (
	// keptNames is how many names a caller is sure of. It is also the most refs that a narrow glob matches.
	keptNames = 1000
	// The others are forgotten once there are tidyNames, so that it is seldom done.
	tidyNames = 2 * keptNames
	// recentNames are shown to a push. They are all that a shared credential is listed.
	recentNames = 16

	// A push is shown up to maxRefused refs for retrySpan after their refusal, or sharedRefused with a shared credential.
	maxRefused, sharedRefused = 2000, 128
	retrySpan                 = 5 * time.Minute
)

const remedyForNames = "fetch them by name again when you need them, or add /~/PREFIX to the URL. " +
	"If many clients share your user name, give them a token that was made with --shared."

const tooManyAtOnce = "You asked for too many unlisted refs at once for a plain fetch to keep them all up to date; " + remedyForNames + "\n"

// ForgottenError fails a fetch by name that had to forget other names, and had no other way to say so.
type ForgottenError struct{ notice string }

func (e *ForgottenError) Error() string { return e.notice + " Run this command again." }

// isRefusal is true of the notes of refs, beside the hints, that a set of pushes has.
func isRefusal(e index.Entry) bool { return isRef(e) && !isHint(e) }

// namedForPush returns, with repeats, the refs besides its own that a push is shown. The latest hints are among them, since
// a ref keeps only a few owners. A name that has become the caller's own takes no place, so a long stack can be pushed in parts.
func (n notes) namedForPush(own []string) []string {
	own = slices.Sorted(slices.Values(own))
	refs := append(membersWhere(n.sets[ownPushed], isRefusal), latest(n.sets[ownPushed], recentNames)...)
	for _, set := range [][]index.Entry{n.sets[ownFetched], n.sets[namedFetched]} {
		others := slices.DeleteFunc(slices.Clone(set[:min(len(set), keptNames)]), func(e index.Entry) bool { return contains(own, e.Member) })
		refs = append(refs, latest(others, recentNames)...)
	}
	return refs
}

// named returns, with repeats, every ref that the caller has named.
func (n notes) named(c Caller) []string {
	most, refused := index.MaxMembers, isRefusal
	if c.Who.IsShared() {
		most = recentNames
		// Releases 0.1 and 0.2 noted every name as a refusal is, but for longer.
		refused = func(e index.Entry) bool { return isRefusal(e) && e.TTL == retrySpan }
	}
	return slices.Concat(membersWhere(n.sets[ownPushed], refused), latest(n.sets[ownFetched], most), latest(n.sets[namedFetched], most))
}

// tipsOfNames reads the unlisted refs that the caller has named, among some names.
func (v *Lister) tipsOfNames(ctx context.Context, c Caller, known notes, within func(string) bool) ([]refdb.Tip, error) {
	if due := renewals(known, ownFetched, isRef); len(due) > 0 {
		_ = v.index.Put(ctx, due...) // They have months left.
	}
	refs := slices.DeleteFunc(known.named(c), func(ref string) bool { return !within(ref) })
	slices.Sort(refs)
	return v.neededTips(ctx, c.Repo.ID, slices.Compact(refs))
}

// needsName reports whether only its name may keep a ref in the caller's listings.
func (v *Lister) needsName(c Caller, ref string) bool { return !v.SightOf(&c).Lists(ref) }

// noteFetched remembers the refs that a fetch has found by name. It waits to the end if a listing needs one, and briefly if only a push may.
func (v *Lister) noteFetched(ctx context.Context, c Caller, refs []string) error {
	refs = slices.DeleteFunc(refs, func(ref string) bool { return ref == c.Repo.Trunk })
	if len(refs) == 0 {
		return nil
	}
	if slices.ContainsFunc(refs, func(ref string) bool { return v.needsName(c, ref) }) {
		return v.remember(ctx, c, refs, true)
	}
	done := inBackground(func(ctx context.Context) error { return v.remember(ctx, c, refs, false) })
	if slices.ContainsFunc(refs, func(ref string) bool { return c.Who.MayChange(c.Repo.ID, ref) }) {
		awaitNote(done)
	}
	return nil
}

// notingGlobs yields some runs, and then remembers the refs of each glob that has proved narrow. It passes over the
// likes of refs/pull/*, which come with every fetch and would take the places of the branches that a push needs.
func (v *Lister) notingGlobs(ctx context.Context, c Caller, runs iter.Seq2[Run, error], globs []string) iter.Seq2[Run, error] {
	s := v.stateOf(c.Repo)
	globs = slices.DeleteFunc(globs, func(glob string) bool { return !hasAnyPrefix(glob, []string{branches, tags}) && !s.hidesAny(glob) })
	if len(globs) == 0 {
		return runs
	}
	return func(yield func(Run, error) bool) {
		matches := map[string][]string{}
		var glob string // Refs come in order, so most have the glob of the one before.
		for run, err := range runs {
			if !yield(run, err) || err != nil {
				return
			}
			for _, tip := range run.Tips {
				if glob = prefixOf(tip.Ref, glob, globs); glob != "" && len(matches[glob]) <= keptNames {
					matches[glob] = append(matches[glob], tip.Ref)
				}
			}
		}
		var refs []string
		for glob, matched := range matches {
			if len(matched) <= keptNames {
				refs = append(refs, matched...)
			} else if s.hidesAny(glob) && !c.Lists(glob) && !c.Who.IsShared() {
				v.notebookOf(c).tell(tooManyAtOnce)
			}
		}
		if err := v.noteFetched(ctx, c, refs); err != nil {
			yield(Run{}, err)
		}
	}
}

// remember adds some refs to the caller's names. If the request can fail for it, and so say why, it may forget others to make room.
func (v *Lister) remember(ctx context.Context, c Caller, refs []string, canFail bool) error {
	b, most, plenty := v.notebookOf(c), index.MaxMembers-keptNames, keptNames
	if c.Who.IsShared() {
		if most, plenty = recentNames, sharedNotes; !b.sharedWrites.Allow() {
			return nil
		}
	} else if len(refs) > most && canFail {
		b.tell(tooManyAtOnce)
	}
	refs = refs[:min(len(refs), most)]
	names, _ := v.index.GetTagged(ctx, index.FromQuorum, readLimit(c), b.keys[ownFetched]) // The bounds have slack for a short answer.
	if len(names)+len(refs) > tidyNames {
		b.isUntidy.Store(true)
	}
	if len(names)+len(refs) > index.MaxMembers {
		if err := v.makeRoom(ctx, c, canFail); err != nil {
			return err
		}
	}
	consistency := index.Hint
	if slices.ContainsFunc(refs, func(ref string) bool { return v.needsName(c, ref) }) {
		consistency = index.AllOwners
	}
	entries := b.inBothSets(ownFetched, refs, nil, consistency)
	// Once there are plenty, a name only takes the place of another.
	if len(names) < plenty && !v.toll.Allows(ctx, c.Quota, entries...) {
		if c.Who.IsShared() {
			return nil
		}
		if err := v.toll.Pay(ctx, c.Quota, entries...); err != nil { // Names may take all of the quota.
			return err
		}
	}
	return v.writeSurely(ctx, c, entries)
}

// makeRoom forgets names from a full set. If the caller would miss any, it fails.
func (v *Lister) makeRoom(ctx context.Context, c Caller, canFail bool) error {
	spare, notice, err := v.spareNames(ctx, c)
	if err == nil && (notice == "" || canFail) {
		err = v.writeSurely(ctx, c, spare)
	}
	if err == nil && notice != "" {
		return &ForgottenError{notice}
	}
	return err
}

// spareNames returns the removals that leave the caller keptNames at most. The names of refs that are deleted or listed go first.
// If others must go too, the notice says so.
func (v *Lister) spareNames(ctx context.Context, c Caller) (_ []index.Entry, notice string, _ error) {
	b, s := v.notebookOf(c), v.stateOf(c.Repo)
	names, err := v.index.GetTagged(ctx, index.FromQuorum, index.MaxMembers, b.keys[ownFetched])
	if len(names) <= keptNames {
		return nil, "", err
	}
	tips, err := v.tips(ctx, s.ID, slices.DeleteFunc(membersWhere(names, isRef), func(ref string) bool { return !s.unlisted.Contains(ref) }))
	if err != nil {
		return nil, "", err
	}
	live := slices.Sorted(slices.Values(refsOf(slices.DeleteFunc(tips, absent))))
	var spare []index.Entry
	var missed []string
	kept := 0
	for i, e := range names {
		isLive := contains(live, e.Member)
		if isLive && kept < keptNames {
			kept++
		} else if i >= recentNames {
			inherited := e
			inherited.Key = b.keys[namedFetched]
			spare = append(spare, e, inherited)
			if isLive {
				missed = append(missed, e.Member)
			}
		}
	}
	if len(missed) > 0 {
		notice = fmt.Sprintf("You have named over %d unlisted refs. A plain fetch no longer lists the oldest %d, such as %s; %s",
			keptNames, len(missed), missed[0], remedyForNames)
	}
	spare = removals(spare)
	for i := range spare {
		spare[i].Consistency = index.AllOwners // as the names were written, since one replica may answer the next listing
	}
	return spare, notice, nil
}

// Notice returns what this node has yet to tell a caller of their listings, if anything. Call done with whether the client was sent it.
func (v *Lister) Notice(ctx context.Context, c Caller) (notice string, done func(sent bool)) {
	b := v.notebookOf(c)
	pending, isUntidy := b.notice.Swap(nil), b.isUntidy.Swap(false)
	var spare []index.Entry
	if isUntidy {
		if spare, notice, _ = v.spareNames(ctx, c); notice != "" { // After a failure, the next fetch by name asks for this again.
			notice += "\n"
		}
	}
	if pending != nil {
		notice += *pending
	}
	return notice, func(sent bool) {
		if !sent && notice != "" {
			b.notice.CompareAndSwap(nil, pending)
			b.isUntidy.CompareAndSwap(false, isUntidy)
		} else if len(spare) > 0 {
			_ = v.index.Put(ctx, spare...) // as above
		}
	}
}

// NoteUnmoved remembers refs that were already as a push asked. Its client now tracks them, though it may not own them.
func (v *Lister) NoteUnmoved(ctx context.Context, c Caller, refs []string) {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref string) bool { return ref == c.Repo.Trunk })
	if len(refs) > 0 {
		_ = v.remember(ctx, c, refs[:min(len(refs), keptNames)], false) // The push has been made.
	}
}

// NoteRefused has the caller's next pushes shown the first of some refs, which one was refused for not having been shown. It returns
// how many. It fails only if the caller's quota cannot pay, as no push has.
func (v *Lister) NoteRefused(ctx context.Context, c Caller, refs []string) (noted int, _ error) {
	most := maxRefused
	if c.Who.IsShared() {
		most = sharedRefused
	}
	refs = refs[:min(len(refs), most)]
	key, now := v.notebookOf(c).keys[ownPushed], clock.Now()
	entries := make([]index.Entry, len(refs))
	for i, ref := range refs {
		entries[i] = index.Entry{Key: key, Member: ref, Stamp: now, TTL: retrySpan, Consistency: index.UrgentHint}
	}
	if err := v.toll.Pay(ctx, c.Quota, entries...); err != nil {
		return len(refs), err
	}
	_ = v.index.Put(ctx, entries...) // The next try is refused too, and writes them again.
	v.NoteUnmoved(ctx, c, refs)
	return len(refs), nil
}
