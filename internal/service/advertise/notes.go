package advertise

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// What is noted of a caller is in five sets of the index. They are placed by the user name, so one call reads or writes
// them all. The first two are the root credential's own, and no stranger can push anything out of those. The others follow
// the user name across credentials.
const (
	ownPushed = iota // It also has refusals, and the cells of served commits.
	ownFetched
	namedPushed
	namedFetched
	namedServed
	noteSets

	// toNamed is the distance from a credential's own set to the user name's.
	toNamed = namedPushed - ownPushed
)

const (
	// noteTTL is when an unused note is forgotten, so that users who have left take no space. One in use is renewed after renewalAge.
	noteTTL, renewalAge = 90 * 24 * time.Hour, 24 * time.Hour
	// tombstoneTTL outlasts the repair of a node that missed a removal.
	tombstoneTTL = time.Minute
	// maxSkew is how far apart two nodes' clocks may be, and still count as agreeing.
	maxSkew = 100 * time.Millisecond

	// A whole fleet's notes lie on three nodes. So for a shared credential, a gateway reads only the latest sharedNotes of each
	// set, one read at a time, and drops the writes that pass a rate.
	sharedNotes                             = 256
	sharedWritesPerSecond, sharedWriteBurst = 20, 200
)

// notes are a caller's sets, each with its latest member first. Requests may share them.
type notes struct {
	sets [noteSets][]index.Entry
	// err is set unless a quorum of the index answered.
	err error
}

// notebook is what a gateway keeps about one caller for a minute or two. It never stands in for a read of their refs or names.
type notebook struct {
	keys         [noteSets]index.Key
	sharedReads  batch.Shared[notes]
	sharedWrites *rate.Limiter
	// notice is for the caller's next fetch that sends a pack. isUntidy asks that fetch to forget some names.
	notice   atomic.Pointer[string]
	isUntidy atomic.Bool

	mu sync.Mutex
	// hints are the own refs that had hints at the last advertisement, in name order. served is the name's set as of readAt.
	// Both only spare a write that would change nothing.
	hints  []string
	served []index.Entry
	readAt time.Time
	// countedBytes is how much of the copy has been added to generationBytes.
	countedBytes    int64
	generationBytes *atomic.Int64
}

func (v *Lister) notebookOf(c Caller) *notebook {
	return v.copies.of(ownKey(c.Repo.ID, c.Who.Person(), c.Who.Root()))
}

// ownKey tags the sets of a caller with no user name by the credential, so that such callers do not all fall to one node.
func ownKey(repo cluster.RepoID, person, credentialID string) index.Key {
	credential := auth.ShortID(credentialID)
	name := cmp.Or(person, "\n"+credential) + index.TagEnd + credential // No user name has a control character.
	return index.Key{Kind: index.KindPushed, Repo: repo, Name: name}
}

func keysOf(own index.Key) [noteSets]index.Key {
	tag := own.Name[:strings.Index(own.Name, index.TagEnd)+1]
	return [noteSets]index.Key{
		ownPushed:    own,
		ownFetched:   {Kind: index.KindHint, Repo: own.Repo, Name: own.Name + " fetched"},
		namedPushed:  {Kind: index.KindHint, Repo: own.Repo, Name: tag + " pushed"},
		namedFetched: {Kind: index.KindHint, Repo: own.Repo, Name: tag + " fetched"},
		namedServed:  {Kind: index.KindServed, Repo: own.Repo, Name: tag},
	}
}

func newNotebook(own index.Key, generationBytes *atomic.Int64) *notebook {
	return &notebook{keys: keysOf(own), generationBytes: generationBytes, sharedWrites: rate.NewLimiter(sharedWritesPerSecond, sharedWriteBurst)}
}

func (b *notebook) tell(notice string) { b.notice.Store(&notice) }

func (b *notebook) hasHint(ref string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return contains(b.hints, ref)
}

func (b *notebook) setHints(refs []string) {
	for i, ref := range refs {
		refs[i] = strings.Clone(ref) // or they would keep whole replies
	}
	slices.Sort(refs)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hints = refs
	b.count()
}

func readLimit(c Caller) int {
	if c.Who.IsShared() {
		return sharedNotes
	}
	return index.MaxMembers
}

// read makes do with whatever the index can tell.
func (v *Lister) read(ctx context.Context, c Caller, width index.Width) notes {
	b := v.notebookOf(c)
	if !c.Who.IsShared() {
		return v.readSets(ctx, b, width, index.MaxMembers)
	}
	known, err := b.sharedReads.Next(func() (notes, error) {
		ctx, cancel := detached(readTimeout)
		defer cancel()
		return v.readSets(ctx, b, index.FromQuorum, sharedNotes), nil
	}).Wait(ctx)
	known.err = cmp.Or(err, known.err)
	return known
}

func (v *Lister) readSets(ctx context.Context, b *notebook, width index.Width, limit int) (known notes) {
	now := clock.Now()
	stored, err := v.index.GetTagged(ctx, width, limit, b.keys[:]...)
	for set, key := range b.keys {
		end := slices.IndexFunc(stored, func(e index.Entry) bool { return e.Key != key })
		if end < 0 {
			end = len(stored)
		}
		known.sets[set], stored = stored[:end:end], stored[end:]
	}
	if known.err = err; err == nil {
		b.setServed(known.sets[namedServed], now)
	}
	return known
}

// errNoQuorum means that a caller's notes could not be read in full.
var errNoQuorum = fmt.Errorf("%w: none of its nodes is sure to have the caller's names", index.ErrUnavailable)

// readWhole is read for a listing that Git may prune by. It waits for a quorum as long as for a shard, since links return one by
// one after a cut. Then one owner that is up to date will do: every shard has answered, so the others are down, and not cut off.
func (v *Lister) readWhole(ctx context.Context, c Caller) (notes, error) {
	for deadline := time.Now().Add(timeouts.ShardCall); ; {
		known, isLate := v.read(ctx, c, index.FromAll), time.Now().After(deadline)
		heardTheRest := isLate && errors.Is(known.err, index.ErrIncomplete)
		if known.err == nil || heardTheRest && (errors.Is(known.err, index.ErrMinority) || v.hasAcceptedLoss(ctx, c)) {
			return known, nil
		}
		if isLate || !wait.For(ctx, timeouts.IndexDown) {
			return notes{}, cmp.Or(ctx.Err(), errNoQuorum)
		}
	}
}

// writeSurely saves notes that a listing needs. It waits for the index as long as for a shard.
func (v *Lister) writeSurely(ctx context.Context, c Caller, entries []index.Entry) error {
	for deadline := time.Now().Add(timeouts.ShardCall); len(entries) > 0; {
		err := v.index.Put(ctx, entries...)
		if !errors.Is(err, index.ErrUnavailable) {
			return err
		}
		if v.hasAcceptedLoss(ctx, c) {
			break
		}
		if time.Now().After(deadline) || !wait.For(ctx, timeouts.IndexDown) {
			return fmt.Errorf("noting the caller's refs: %w", cmp.Or(ctx.Err(), err))
		}
	}
	return nil
}

// hasAcceptedLoss reports whether the index's missing nodes may be gone for good, so that those which are left must do: an
// operator has run a recovery, and this node is not cut off.
func (v *Lister) hasAcceptedLoss(ctx context.Context, c Caller) bool {
	if v.catalog.State().Recovered == 0 {
		return false
	}
	_, err := v.neededTips(ctx, c.Repo.ID, []string{c.Repo.Trunk})
	return err == nil
}

// inBothSets returns the entries that note some refs, in one of a credential's own sets and in the user name's.
func (b *notebook) inBothSets(set int, refs []string, value []byte, consistency index.Consistency) []index.Entry {
	entries := b.inSet(set, refs, value, consistency)
	for _, e := range entries {
		e.Key = b.keys[set+toNamed]
		entries = append(entries, e)
	}
	return entries
}

func (b *notebook) inSet(set int, refs []string, value []byte, consistency index.Consistency) (entries []index.Entry) {
	now := clock.Now()
	for _, ref := range refs {
		entries = append(entries, index.Entry{Key: b.keys[set], Member: ref, Value: value, Stamp: now, TTL: noteTTL, Consistency: consistency})
	}
	return entries
}

// everyRef returns, with repeats, each ref that has a note.
func (n notes) everyRef() []string {
	return membersWhere(slices.Concat(n.sets[:namedServed]...), isRef)
}

func isRef(e index.Entry) bool { return strings.HasPrefix(e.Member, allRefs) }

func membersWhere(set []index.Entry, holds func(index.Entry) bool) (members []string) {
	for _, e := range set {
		if holds(e) {
			members = append(members, e.Member)
		}
	}
	return members
}

// latest returns the first refs of a set. One with a stamp in the future takes none of the places, so that a wrong
// clock keeps no later one out.
func latest(set []index.Entry, most int) (refs []string) {
	now := clock.Now()
	for _, e := range set {
		if most == 0 {
			break
		}
		if !isRef(e) {
			continue
		}
		refs = append(refs, e.Member)
		if e.Stamp.Sub(now) <= maxSkew {
			most--
		}
	}
	return refs
}

// renewals lengthen the lives of the notes that are in use, in one of a credential's own sets and in the user name's. They keep their order.
func renewals(known notes, set int, inUse func(index.Entry) bool) (entries []index.Entry) {
	now := clock.Earliest()
	for _, set := range [][]index.Entry{known.sets[set], known.sets[set+toNamed]} {
		for _, e := range set {
			if age := now.Sub(e.Stamp); e.TTL > 0 && e.TTL-age < noteTTL-renewalAge && inUse(e) {
				e.Stamp, e.TTL, e.Consistency = e.Stamp.Add(time.Nanosecond), age+noteTTL, index.Async
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// removals are stamped just after what they remove, so that they lose to any later use of the ref.
func removals(entries []index.Entry) (tombstones []index.Entry) {
	for _, e := range entries {
		tombstones = append(tombstones, index.Entry{
			Key: e.Key, Member: e.Member, Removed: true, Stamp: e.Stamp.Add(time.Nanosecond),
			TTL: max(clock.Since(e.Stamp), 0) + tombstoneTTL, Consistency: index.UrgentHint,
		})
	}
	return tombstones
}
