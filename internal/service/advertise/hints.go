package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
)

// Git asks for a push's advertisement before it names a ref, so among millions the server must guess. The guess is the
// caller's hints: the names that they lately pushed, were refused, or fetched by name.
//
// A hint can do no harm. It is only a name, and its tip is read from the record. It lets a push delete nothing. If it is lost,
// a push is refused, and the refusal or a fetch leaves it again. So no push fails for a hint, and most are not synced.
//
// But an unlisted ref that was fetched by name is listed by its hint alone, and Git prunes what it is not listed. That hint is written
// to a quorum and read from one, or else the fetch fails. See readWhole for an index that has lost its quorum.

const (
	// Of each set the latest baseHints count. So do up to maxPushed that the credential pushed within recentSpan, or hotPushed
	// if the caller is hot.
	baseHints, maxPushed, hotPushed = 16, 128, 24
	recentSpan                      = 5 * time.Minute
	// absentTTL is how long a hint outlasts its ref, as a push of that may still be under way.
	absentTTL = time.Minute
	// maxSkew is how far apart two nodes' clocks may be, and still count as agreeing.
	maxSkew = 100 * time.Millisecond
	// retrySpan is how long the hint of a refusal stays ahead of a hot caller's others.
	retrySpan = 10 * time.Second
)

// asOwner is the value of a hint whose push made its caller an owner. A fetch finds that ref by its owners, and lists
// the ref of any other hint.
var asOwner = []byte{'p'}

func isRef(e index.Entry) bool { return strings.HasPrefix(e.Member, allRefs) }

func isAhead(e index.Entry, now time.Time) bool { return e.Stamp.Sub(now) > maxSkew }

// latest divides the hints of a set into those that count, and the rest. A hint with a stamp in the future takes none of
// the places, so that a wrong clock keeps no later one out.
func latest(set []index.Entry, most int) (refs []string, dropped []index.Entry) {
	now, earliest, places := clock.Now(), clock.Earliest(), 0
	for _, e := range set {
		switch recent := earliest.Sub(e.Stamp) < recentSpan; {
		case !isRef(e):
		case isAhead(e, now):
			refs = append(refs, e.Member)
		case places < baseHints, places < most && recent:
			refs, places = append(refs, e.Member), places+1
		default:
			dropped = append(dropped, e)
		}
	}
	return refs, dropped
}

// forPush returns the hints that count for a push, likeliest first and with repeats, and those that never will again.
func (n notes) forPush() (refs []string, dropped []index.Entry) {
	if n.hot {
		refs, _ = latest(n.sets[ownPushed], hotPushed)
	} else {
		refs, dropped = latest(n.sets[ownPushed], maxPushed)
	}
	for _, set := range n.sets[ownFetched:namedServed] {
		more, _ := latest(set, baseHints)
		refs = append(refs, more...)
	}
	return refs, dropped
}

// fetched returns the hints that count for a fetch, with repeats.
func (n notes) fetched() (refs []string) {
	for _, set := range n.sets[:namedServed] {
		unowned := slices.DeleteFunc(slices.Clone(set), func(e index.Entry) bool { return slices.Equal(e.Value, asOwner) })
		more, _ := latest(unowned, baseHints)
		refs = append(refs, more...)
	}
	return refs
}

// hints yields every hint, whether or not it counts.
func (n notes) hints(yield func(index.Entry) bool) {
	for _, set := range n.sets[:namedServed] {
		for _, e := range set {
			if isRef(e) && !yield(e) {
				return
			}
		}
	}
}

// pushed yields the hints of pushes. Those give up their places when their refs go. The hint of a fetch leaves only by its age,
// since its ref may be made again while a clone still tracks it.
func (n notes) pushed(yield func(index.Entry) bool) {
	n.sets[ownFetched], n.sets[namedFetched] = nil, nil
	n.hints(yield)
}

// gone returns the hints of pushes whose refs have been deleted, or were never made.
func (n notes) gone(isAbsent func(ref string) bool) (entries []index.Entry) {
	now := clock.Earliest()
	for e := range n.pushed {
		if now.Sub(e.Stamp) > absentTTL && isAbsent(e.Member) {
			entries = append(entries, e)
		}
	}
	return entries
}

// hints returns the entries that hint some refs, in one of a credential's own sets and in the user name's. Trunk needs none.
func (b *notebook) hints(c Caller, set int, refs []string, value []byte, stamp time.Time) (entries []index.Entry) {
	for _, ref := range refs {
		own := index.Entry{Key: b.keys[set], Member: ref, Value: value, Stamp: stamp, TTL: noteTTL, Consistency: index.Hint}
		if set == ownPushed {
			own.Consistency = index.UrgentHint
		}
		named := own
		named.Key = b.keys[set+toNamed]
		if ref != c.Repo.Trunk && len(entries) < 2*maxPushed {
			entries = append(entries, own, named)
		}
	}
	return entries
}

// Hint notes some refs that the caller has pushed, or else the first of them. It comes before the client is answered, so
// that the client's next push finds them through any gateway.
func (v *Lister) Hint(ctx context.Context, c Caller, refs ...string) { v.hint(ctx, c, refs, asOwner) }

// HintUnmoved is Hint for refs that were already as a push asked. Its client now tracks them, though it may not own them.
func (v *Lister) HintUnmoved(ctx context.Context, c Caller, refs []string) { v.hint(ctx, c, refs, nil) }

func (v *Lister) hint(ctx context.Context, c Caller, refs []string, value []byte) {
	b := v.notebookOf(c)
	if entries := b.hints(c, ownPushed, refs, value, clock.Now()); len(entries) > 0 {
		_ = v.write(ctx, b, entries) // No request fails for a hint.
	}
}

// HintWith hints the ref of an update that is about to be made, in the same calls as some other entries of the index. A
// zero old id shows that the ref was not hinted, whatever this gateway's copy says.
func (v *Lister) HintWith(ctx context.Context, c Caller, u protocol.Update, others []index.Entry) error {
	b := v.notebookOf(c)
	entries := b.hints(c, ownPushed, []string{u.Ref}, asOwner, clock.Now())
	if needless := len(entries) == 0 || !u.Old.IsZero() && b.has(ownPushed, entries[0], 1); needless {
		return v.index.Put(ctx, others...)
	}
	return v.write(ctx, b, entries, others...)
}

// Hintable returns how many of the first of some refs one advertisement is sure to have room for.
func Hintable(refs []string) int {
	room := maxHintedBytes
	for i, ref := range refs {
		if room -= refLineBytes + len(ref); room < 0 || i == maxPushed {
			return i
		}
	}
	return len(refs)
}

// Retriable is Hintable for a refusal, whose further refs may overflow into a set of their own.
func (v *Lister) Retriable(c Caller, refs []string) int {
	if v.Hot(c) {
		return Hintable(refs)
	}
	return min(len(refs), Hintable(refs)+smallRefs)
}

func (b *notebook) overflow() index.Key {
	key := b.keys[ownPushed]
	key.Name += " refused"
	return key
}

// overflowed returns the refs of recent refusals for which the caller's hints had no room.
func (v *Lister) overflowed(ctx context.Context, n *pushNotes) (refs []string) {
	if n.hot || !n.marked(afterOverflow, afterOverflow.ttl) {
		return nil
	}
	entries, _ := v.index.GetTagged(ctx, index.FromQuorum, smallRefs, n.book.overflow()) // No push fails for a hint.
	for _, e := range entries {
		refs = append(refs, e.Member)
	}
	return refs
}

// HintRefused hints the Retriable refs whose push was refused because they were not shown. It reads the caller's hints first and outbids
// them, so that the next try is not refused too. If some ref was the caller's own, they are shown all their own from now on.
// It fails only if the caller's quota cannot pay, as no push has.
func (v *Lister) HintRefused(ctx context.Context, c Caller, refs []string, own bool) error {
	b := v.notebookOf(c)
	known, stamp := v.read(ctx, b, index.FromQuorum, maxNotes), clock.Now()
	if known.hot {
		stamp = stamp.Add(retrySpan)
	}
	if top := known.sets[ownPushed]; len(top) > 0 && !stamp.After(top[0].Stamp) {
		stamp = top[0].Stamp.Add(time.Microsecond)
	}
	entries := b.hints(c, ownPushed, refs, nil, stamp)
	if own {
		entries = append(entries, b.mark(afterRefusal))
	}
	var urgent []index.Entry
	for _, ref := range refs[Hintable(refs):] {
		urgent = append(urgent, index.Entry{Key: b.overflow(), Member: ref, Stamp: stamp, TTL: afterOverflow.ttl})
	}
	if len(urgent) > 0 {
		entries = append(entries, b.mark(afterOverflow))
	}
	if err := v.toll.Pay(ctx, c.Quota, slices.Concat(entries, urgent)...); err != nil {
		return err
	}
	if known.hot {
		urgent = append(urgent, entries...) // Such a caller's writes are put off, and the earliest of them may be dropped.
	}
	_ = v.write(ctx, b, entries, urgent...) // as in Hint
	return nil
}

// Hot reports whether so many clients share the caller's name that hints cannot serve them.
func (v *Lister) Hot(c Caller) bool { return v.notebookOf(c).cached(generationTTL).hot }

// NotePushed is told of the updates that the caller has made. It counts new refs toward the listing's limit, drops
// the hints of deleted ones, and remembers that the caller has a commit which they pushed to trunk.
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
	if len(updates) == 1 && updates[0].New.IsZero() {
		v.unhint(ctx, c, updates[0].Ref)
	}
}

// unhint spares the caller's next pushes a call to the shard of a ref that is gone. It waits for nothing.
func (v *Lister) unhint(ctx context.Context, c Caller, ref string) {
	hints := slices.Collect(v.notebookOf(c).cached(generationTTL).pushed)
	v.discard(ctx, slices.DeleteFunc(hints, func(e index.Entry) bool { return e.Member != ref }))
}

// saving is a write of notes that has begun. The zero saving has nothing to write.
type saving struct {
	entries []index.Entry
	done    <-chan struct{}
	// failure is the index's, once the write is done.
	failure *error
}

// wait returns once the write has got as far as its entries ask.
func (s saving) wait(ctx context.Context) error {
	if s.done == nil {
		return nil
	}
	select {
	case <-s.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if *s.failure != nil {
		return fmt.Errorf("%w: noting a fetch by name: %w", index.ErrUnavailable, *s.failure)
	}
	return nil
}

// save begins to write some hints for a fetch, if the caller's quota can pay. A writer's may take all of that, since a lease needs them.
func (v *Lister) save(c Caller, b *notebook, entries ...index.Entry) saving {
	if len(entries) == 0 {
		return saving{}
	}
	var failure error
	done := inBackground(func(ctx context.Context) error {
		if c.Who.Allows(c.Repo.ID, auth.Write) {
			if err := v.toll.Pay(ctx, c.Quota, entries...); err != nil {
				return err
			}
		} else if !v.toll.Allows(ctx, c.Quota, entries...) {
			return nil
		}
		failure = v.write(ctx, b, entries)
		return failure
	})
	return saving{entries, done, &failure}
}

// needsHint reports whether only a hint may keep a ref in the caller's listings, and so from being pruned.
func (v *Lister) needsHint(c Caller, ref string) bool { return !v.SightOf(&c).Lists(ref) }

// saveFetched begins to hint some fetched refs. One that is hinted already is written too, since the stamps decide which hints count.
func (v *Lister) saveFetched(c Caller, refs ...string) saving {
	b := v.notebookOf(c)
	entries := b.hints(c, ownFetched, refs, nil, clock.Now())
	for i, e := range entries {
		if v.needsHint(c, e.Member) {
			entries[i].Consistency = index.Quorum
		}
	}
	return v.save(c, b, entries...)
}

// awaitFetched waits for the hints of some refs: to the end if a listing needs one, and briefly if only a push may.
func (v *Lister) awaitFetched(ctx context.Context, c Caller, s saving) error {
	if slices.ContainsFunc(s.entries, func(e index.Entry) bool { return e.Consistency == index.Quorum }) {
		if err := s.wait(ctx); !errors.Is(err, index.ErrUnavailable) {
			return err
		}
		return v.writeAgain(ctx, c, s.entries)
	}
	if slices.ContainsFunc(s.entries, func(e index.Entry) bool { return c.Who.MayChange(c.Repo.ID, e.Member) }) {
		awaitNote(s.done)
	}
	return nil
}

// hintFetched hints the refs that a fetch has found by name. No hint is written before its ref is known to exist, since it
// would take the place of one that a listing needs.
func (v *Lister) hintFetched(ctx context.Context, c Caller, found []refdb.Tip) error {
	return v.awaitFetched(ctx, c, v.saveFetched(c, refsOf(found[:min(len(found), index.MaxHints)])...))
}
