package advertise

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/store/refstore"
)

// A caller has *named* the refs that it has fetched by name or by a narrow glob, and those that it has pushed to unseen. Its clone
// tracks them, and Git prunes what it is not listed. So a fetch lists them all, and a push is shown the latest few.
//
// No name is forgotten in silence. But Git shows a message only beside a pack, or as the reason for a failure. So names gather
// past their bound, until a fetch that sends a pack can say which go. If they reach maxNames first, the fetch by name fails, once.

const (
	// keptNames is how many names a caller is sure of. It is also the most refs that a narrow glob matches.
	keptNames = 1000
	// The others are forgotten once there are manyNames, so that it is seldom done.
	manyNames, maxNames = 2 * keptNames, 4096
	// Past manyNames, only one in namesPerAlarm new ones has its node see to that. A busy user name fetches through every node at once.
	namesPerAlarm = 128
	// maxInherited bounds those of the user name's other credentials in one listing (I7).
	maxInherited = 16 * keptNames
	// recentNames are shown to a push. They are all that a shared credential is listed.
	recentNames = 16
	// nameBytes is about what a name takes beside its texts.
	nameBytes = 160
)

const remedyForNames = "fetch them by name again when you need them, or add /~/PREFIX to the URL. " +
	"If many clients share your user name, give them a token that was made with --shared."

const tooManyAtOnce = "You asked for too many unlisted refs at once for a plain fetch to keep them all up to date; " + remedyForNames + "\n"

// ForgottenError fails a command that had no other way to say that some names are gone.
type ForgottenError struct{ notice string }

func (e *ForgottenError) Error() string { return e.notice + " Run this command again." }

// ErrOffloaded takes the place of a ForgottenError for a Caller that is Offloaded. Nothing has been forgotten.
var ErrOffloaded = errors.New("only the client's own gateway may answer this")

// latest asks for so many names of the caller's credential, and of the user name's others.
func (c Caller) latest(own, others int) owners.NameQuery {
	if c.Who.IsShared() {
		own, others = recentNames, recentNames
	}
	return owners.NameQuery{Namer: c.key(), Own: own, Others: others}
}

// everyName asks for all that a fetch lists. A set can pass its bound in an outage.
func (c Caller) everyName() owners.NameQuery {
	q := c.latest(4*maxNames, keptNames)
	if !c.Who.IsShared() {
		q.Shares = maxInherited
	}
	return q
}

// recall returns the names that a query asks for, with the caller's former ones.
func (v *Lister) recall(ctx context.Context, c Caller, q owners.NameQuery) (owners.Recalled, error) {
	found, err := v.names.Recall(ctx, q)
	if err != nil {
		return found, err
	}
	return v.withFormerNames(ctx, c, q, found)
}

// withFormerNames adds those that the holder of an issuer's token has under its user name, where releases before 0.5 filed them.
// They did not note its subject, so no migration could move them. No one adds to them, so a node remembers who has none.
func (v *Lister) withFormerNames(ctx context.Context, c Caller, q owners.NameQuery, found owners.Recalled) (owners.Recalled, error) {
	c.Who.Subject = ""
	former := c.key()
	if _, hasNone := v.unnamed.GetIfPresent(former); hasNone || former == q.Namer {
		return found, nil
	}
	before := len(found.Names)
	for _, credential := range []string{former.Credential, ""} {
		more, err := v.names.Recall(ctx, owners.NameQuery{Namer: owners.Namer{Repo: former.Repo, User: former.User, Credential: credential}, Own: q.Own})
		if err != nil {
			return found, err
		}
		found.Names, found.OwnCut = append(found.Names, more.Names...), found.OwnCut || more.OwnCut
	}
	if len(found.Names) == before {
		v.unnamed.Set(former, struct{}{})
	}
	return found, nil
}

func hasName(names []owners.Name, ref string) bool {
	return slices.ContainsFunc(names, func(n owners.Name) bool { return n.Ref == ref })
}

// namedRefs leaves out the marks of losses.
func namedRefs(names []owners.Name) (refs []string) {
	for _, n := range names {
		if strings.HasPrefix(n.Ref, allRefs) {
			refs = append(refs, n.Ref)
		}
	}
	return refs
}

// unowned returns, in order, those of a caller's names that are within some, and are not among its own refs. It sorts those.
func unowned(names []owners.Name, own []string, within refstore.Intervals) []string {
	if len(names) == 0 {
		return nil
	}
	slices.Sort(own)
	refs := slices.DeleteFunc(namedRefs(names), func(ref string) bool { return !within.Contains(ref) || contains(own, ref) })
	slices.Sort(refs)
	return slices.Compact(refs)
}

// noteFetched remembers the refs that a fetch has found by name. The fetch fails for that only if a listing needs one, and waits for
// it only if a push may.
func (v *Lister) noteFetched(ctx context.Context, c Caller, refs []string) error {
	refs = slices.DeleteFunc(refs, func(ref string) bool { return ref == c.Repo.Trunk })
	switch {
	case slices.ContainsFunc(refs, func(ref string) bool { return !v.VisibilityOf(&c).Lists(ref) }):
		return v.remember(ctx, c, refs, true)
	case slices.ContainsFunc(refs, func(ref string) bool { return c.Who.MayChange(c.Repo.ID, ref) }):
		_ = v.remember(ctx, c, refs, false) // The push will be refused once.
	case len(refs) > 0:
		inBackground(func(ctx context.Context) error { return v.remember(ctx, c, refs, false) })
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
				v.tell(c, tooManyAtOnce)
			}
		}
		slices.Sort(refs) // So the same command changes nothing the next time.
		if err := v.noteFetched(ctx, c, refs); err != nil {
			yield(Run{}, err)
		}
	}
}

// remember adds some refs to the caller's names. If the request can fail for it, and so say why, it may forget others to make room.
func (v *Lister) remember(ctx context.Context, c Caller, refs []string, canFail bool) error {
	if c.Who.IsShared() {
		refs = refs[:min(len(refs), recentNames)]
		if !v.stateOfCaller(c).sharedWrites.Allow() || v.pay(ctx, c, refs) != nil {
			return nil
		}
		return v.keepLatest(ctx, c.key(), refs, recentNames)
	}
	if most := mostAtOnce(refs); len(refs) > most {
		refs = refs[:most]
		v.tell(c, tooManyAtOnce)
	}
	if err := v.pay(ctx, c, refs); err != nil {
		return err
	}
	held, err := v.names.Remember(ctx, c.key(), refs, maxNames)
	if raisesAlarm(held, len(refs)) {
		v.stateOfCaller(c).hasManyNames.Store(true)
	}
	if !errors.Is(err, refstore.ErrSetFull) {
		return err
	}
	spare, notice, err := v.spareNames(ctx, c)
	if err == nil && notice != "" && canFail && c.Offloaded {
		return ErrOffloaded
	}
	if err == nil && (notice == "" || canFail) {
		err = v.names.Forget(ctx, spare)
	}
	if err == nil && notice != "" {
		return &ForgottenError{notice}
	} else if err == nil {
		_, err = v.names.Remember(ctx, c.key(), refs, 2*maxNames)
	}
	return err
}

// raisesAlarm reports whether a write that has left so many names is to have some forgotten. Writes that race can all miss their turn,
// so near the bound every one does.
func raisesAlarm(held, added int) bool {
	return held > manyNames && ((held-manyNames-1)%namesPerAlarm < added || held > manyNames+keptNames)
}

// mostAtOnce is how many of some refs are sure to fit beside the names that are kept.
func mostAtOnce(refs []string) int {
	room := refstore.MaxSetBytes - (keptNames+recentNames)*protocol.MaxRefNameBytes
	for i, ref := range refs {
		if room -= len(ref); room < 0 || i == maxNames-keptNames {
			return i
		}
	}
	return len(refs)
}

// keepLatest adds to a set of which only the latest few are wanted.
func (v *Lister) keepLatest(ctx context.Context, who owners.Namer, refs []string, wanted int) error {
	held, err := v.names.Remember(ctx, who, refs, 4*maxNames)
	if held > 16*wanted {
		found, _ := v.names.Recall(ctx, owners.NameQuery{Namer: who, Own: maxNames})
		_ = v.names.Forget(ctx, found.Names[min(len(found.Names), wanted):]) // The next write tries again.
	}
	return err
}

// pay charges the caller's quota for those of some names that are new. While it has plenty to spare, it pays for all and saves the read.
func (v *Lister) pay(ctx context.Context, c Caller, refs []string) error {
	cost := func(refs []string) int64 {
		return int64(len(refs)*(nameBytes+len(c.key().User)) + len(strings.Join(refs, "")))
	}
	if !c.Quota.Limits(quota.Notes) || c.Quota.TakeSpare(cost(refs)) == nil {
		return nil
	}
	found, _ := v.names.Recall(ctx, c.latest(keptNames, 0)) // What was not heard of counts as new.
	unpaid := slices.DeleteFunc(slices.Clone(refs), func(ref string) bool { return hasName(found.Names, ref) })
	switch {
	case len(unpaid) == 0 || len(found.Names) >= keptNames: // Then a name only takes the place of another.
		return nil
	case c.Who.IsShared():
		return c.Quota.TakeHint(cost(unpaid))
	}
	return c.Quota.TakeNote(cost(unpaid))
}

// spareNames returns those without which the caller has keptNames at most. The names of refs that are deleted or listed go first.
// If others must go too, the notice says so.
func (v *Lister) spareNames(ctx context.Context, c Caller) (spare []owners.Name, notice string, _ error) {
	s := v.stateOf(c.Repo)
	found, err := v.names.Recall(ctx, c.latest(4*maxNames, 0))
	if len(found.Names) <= keptNames {
		return nil, "", err
	}
	tips, err := v.tips(ctx, s.ID, slices.DeleteFunc(namedRefs(found.Names), func(ref string) bool { return !s.unlisted.Contains(ref) }))
	if err != nil {
		return nil, "", err
	}
	live := slices.Sorted(slices.Values(refsOf(slices.DeleteFunc(tips, absent))))
	var needed []string
	for i, n := range found.Names {
		isLive := contains(live, n.Ref)
		if isLive {
			needed = append(needed, n.Ref)
		}
		if isKept := i < recentNames || isLive && len(needed) <= keptNames; !isKept {
			spare = append(spare, n)
		}
	}
	if len(needed) > keptNames {
		notice = fmt.Sprintf("You have named over %d unlisted refs. A plain fetch no longer lists the oldest %d, such as %s; %s",
			keptNames, len(needed)-keptNames, needed[keptNames], remedyForNames)
	}
	return spare, notice, nil
}

// HasNotice reports whether this node may have something to tell a caller. No other node knows of that.
func (v *Lister) HasNotice(c Caller) bool {
	if c.Repo == nil {
		return false
	}
	state, ok := v.callers.GetIfPresent(c.key())
	return ok && (state.notice.Load() != nil || state.hasLostNames.Load() || state.hasManyNames.Load())
}

// Notice returns what this node has yet to tell a caller of their listings, if anything. Call done with whether the client was sent it.
func (v *Lister) Notice(ctx context.Context, c Caller) (notice string, done func(sent bool)) {
	state, ok := v.callers.GetIfPresent(c.key())
	if !ok {
		return "", func(bool) {}
	}
	var spare []owners.Name
	forgets := state.hasManyNames.CompareAndSwap(true, false) // The caller's other fetches do not repeat this.
	if forgets {
		if spare, notice, _ = v.spareNames(ctx, c); notice != "" { // After a failure, a later fetch by name asks for this again.
			notice += "\n"
		}
	}
	lost, tellsOfLoss, pending := v.catalog.State().NamesLost, state.hasLostNames.Load(), state.notice.Load()
	if tellsOfLoss {
		notice += lossNotice(lost) + "\n"
	}
	if pending != nil {
		notice += *pending
	}
	return notice, func(sent bool) {
		if (!sent || c.Offloaded) && notice != "" {
			state.hasManyNames.CompareAndSwap(false, forgets)
			return
		}
		state.notice.CompareAndSwap(pending, nil)
		_ = v.names.Forget(ctx, spare) // After a failure here or below, the caller is told again.
		if tellsOfLoss {
			_ = v.markAsTold(ctx, c, lost)
		}
	}
}

// NoteUnmoved remembers refs that a push named and did not move. Its client may now track them, though it does not own them.
// It fails only if the caller's quota cannot pay.
func (v *Lister) NoteUnmoved(ctx context.Context, c Caller, refs []string) error {
	refs = slices.DeleteFunc(slices.Clone(refs), func(ref string) bool { return ref == c.Repo.Trunk })
	if len(refs) == 0 {
		return nil
	}
	if exceeded, ok := errors.AsType[*quota.Exceeded](v.remember(ctx, c, refs[:min(len(refs), keptNames)], false)); ok {
		return exceeded
	}
	return nil
}
