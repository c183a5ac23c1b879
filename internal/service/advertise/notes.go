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

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// What is noted of a caller is in five sets of the index. They are placed by the user name, so one call reads or writes
// them all. The first two are the root credential's own, and no stranger can push anything out of those. The others follow
// the user name across credentials.
const (
	ownPushed = iota // It also has the cells of served commits, and the marks that ask for owned refs.
	ownFetched
	namedPushed
	namedFetched
	namedServed
	noteSets

	// toNamed is the distance from a credential's own set to the user name's.
	toNamed = namedPushed - ownPushed
)

const (
	// noteTTL is when an unused note is forgotten, so that users who have left take no space.
	noteTTL = 90 * 24 * time.Hour
	// tombstoneTTL outlasts the repair of a node that missed a removal.
	tombstoneTTL = time.Minute
	// maxNotes bounds a read of one set, its copy, and the writes that are put off (I7).
	maxNotes = 2*maxPushed + 2*servedCells + branchCells

	// A note is not written again if it was seen in its place within copyTTL, and was written within stampTTL.
	copyTTL  = time.Second
	stampTTL = time.Minute

	// A caller is hot while hotRequests requests have each left a hint within hotSpan. Many clients share its name, and
	// hints cannot serve them all. Each gateway then reads and writes its notes once in hotInterval, to overload no node.
	hotRequests = 120
	hotSpan     = 750 * time.Millisecond
	hotInterval = 250 * time.Millisecond
)

// notes are a caller's sets, each with its latest member first. The slices are replaced, and never changed.
type notes struct {
	sets [noteSets][]index.Entry
	hot  bool
	// partial says that no quorum of the index answered, and unanswered that no node of it did.
	partial, unanswered bool
}

// notebook is a gateway's copy of one caller's notes. The copy serves to skip a write that would change nothing, and to predict
// which refs the next read will name. It stands in for a read only if the caller is hot, or the index gives no answer.
type notebook struct {
	keys [noteSets]index.Key
	// sharedName is the last answer of SharesName.
	sharedName memo[bool]

	mu       sync.Mutex
	sets     [noteSets][]index.Entry
	readAt   time.Time
	hotUntil time.Time
	// pending has a hot caller's writes that are put off.
	pending  []index.Entry
	flushing bool
	// countedBytes is how much of the copy has been added to generationBytes.
	countedBytes    int64
	generationBytes *atomic.Int64
}

// notebookOf tags the sets of a caller with no user name by the credential, so that such callers do not all fall to one node.
func (v *Lister) notebookOf(c Caller) *notebook {
	credential := auth.ShortID(c.Who.Root())
	name := cmp.Or(c.Who.User, "\n"+credential) + index.TagEnd + credential // No user name has a control character.
	return v.copies.of(index.Key{Kind: index.KindPushed, Repo: c.Repo.ID, Name: name})
}

func newNotebook(own index.Key, generationBytes *atomic.Int64) *notebook {
	tag := own.Name[:strings.Index(own.Name, index.TagEnd)+1]
	return &notebook{generationBytes: generationBytes, keys: [noteSets]index.Key{
		ownPushed:    own,
		ownFetched:   {Kind: index.KindHint, Repo: own.Repo, Name: own.Name + " fetched"},
		namedPushed:  {Kind: index.KindHint, Repo: own.Repo, Name: tag + " pushed"},
		namedFetched: {Kind: index.KindHint, Repo: own.Repo, Name: tag + " fetched"},
		namedServed:  {Kind: index.KindServed, Repo: own.Repo, Name: tag},
	}}
}

// cached returns the copy, or nothing if that was last used longer ago than ttl.
func (b *notebook) cached(ttl time.Duration) notes {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, used := clock.Now(), b.readAt
	if pushed := b.sets[ownPushed]; len(pushed) > 0 && pushed[0].Stamp.After(used) {
		used = pushed[0].Stamp
	}
	if now.Sub(used) >= ttl {
		return notes{}
	}
	return notes{sets: b.sets, hot: now.Before(b.hotUntil)}
}

// read returns up to limit members of each of a caller's sets. It makes do with whatever the index can tell.
func (v *Lister) read(ctx context.Context, b *notebook, width index.Width, limit int) notes {
	b.mu.Lock()
	now := clock.Now()
	known := notes{sets: b.sets, hot: now.Before(b.hotUntil)}
	due := !known.hot || now.Sub(b.readAt) >= hotInterval
	if known.hot && due {
		b.readAt = now // The others carry on with the copy meanwhile.
	}
	b.mu.Unlock()
	if !due {
		return known
	}
	stored, err := v.index.GetTagged(ctx, width, limit, b.keys[:]...)
	if err != nil && len(stored) == 0 {
		known.partial, known.unanswered = true, !errors.Is(err, index.ErrIncomplete)
		return known
	}
	var sets [noteSets][]index.Entry
	for _, e := range stored {
		e.Member, e.Value = strings.Clone(e.Member), slices.Clone(e.Value) // or they would keep whole replies
		set := slices.Index(b.keys[:], e.Key)
		sets[set] = append(sets[set], e)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sets, b.readAt = sets, now
	b.apply(b.pending)
	return notes{sets: b.sets, hot: now.Before(b.hotUntil), partial: err != nil}
}

// errNoQuorum means that a caller's notes could not be read in full.
var errNoQuorum = fmt.Errorf("%w: no quorum has the caller's hints", index.ErrUnavailable)

// readWhole is read for a listing that Git may prune by, once a shard has answered. It waits for a quorum as long as for a shard's.
// If trunk's shard runs without the missing replicas, those may be gone for good, as after a recovery. The ones that are left then do.
func (v *Lister) readWhole(ctx context.Context, c Caller) (notes, error) {
	b, deadline := v.notebookOf(c), time.Now().Add(timeouts.ShardCall)
	for {
		known := v.read(ctx, b, index.FromAll, maxNotes)
		isLate := time.Now().After(deadline)
		heardTheRest := isLate && !known.unanswered
		if !known.partial || heardTheRest && v.readsTrunk(ctx, c) {
			return known, nil
		}
		if isLate || !wait.For(ctx, timeouts.IndexDown) {
			return notes{}, cmp.Or(ctx.Err(), errNoQuorum)
		}
	}
}

// readsTrunk reports whether this node reaches a quorum of trunk's shard now, and so is not cut off.
func (v *Lister) readsTrunk(ctx context.Context, c Caller) bool {
	_, err := v.neededTips(ctx, c.Repo.ID, []string{c.Repo.Trunk})
	return err == nil
}

// writeAgain is for some notes that missed their quorum. It leaves them wherever readWhole will look.
func (v *Lister) writeAgain(ctx context.Context, c Caller, entries []index.Entry) error {
	known, err := v.readWhole(ctx, c)
	if err != nil {
		return err
	}
	if err := v.write(ctx, v.notebookOf(c), entries); !known.partial {
		return err
	}
	return ctx.Err()
}

// apply makes some writes to the copy, as the index would.
func (b *notebook) apply(entries []index.Entry) {
	var cloned [noteSets]bool
	for _, e := range entries {
		i := slices.Index(b.keys[:], e.Key)
		if !cloned[i] {
			b.sets[i], cloned[i] = slices.Clone(b.sets[i]), true
		}
		b.sets[i] = index.Apply(b.sets[i], e, max(len(b.sets[i]), maxNotes))
	}
	b.checkHot()
	b.count()
}

// checkHot counts requests by their stamps, since all the hints of one have the same.
func (b *notebook) checkHot() {
	now, requests := clock.Now(), 0
	for _, set := range b.sets[:namedPushed] {
		for i := 0; i < len(set) && now.Sub(set[i].Stamp) < hotSpan; i++ {
			repeats := i > 0 && set[i-1].Stamp.Equal(set[i].Stamp)
			if !repeats && !isAhead(set[i], now) {
				requests++
			}
		}
	}
	if requests >= hotRequests {
		b.hotUntil = now.Add(2 * hotInterval)
	}
}

// has reports whether a note is known to be among the latest few of its kind in a set, so that there is no need to write it.
func (b *notebook) has(set int, e index.Entry, latest int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, old := range b.sets[set] {
		if old.Member == e.Member {
			age := e.Stamp.Sub(old.Stamp).Abs()
			fresh := age < stampTTL && min(age, e.Stamp.Sub(b.readAt)) < copyTTL
			stored := old.Consistency != index.Async && slices.Equal(old.Value, e.Value)
			return fresh && stored
		}
		if isRef(old) == isRef(e) {
			latest--
		}
		if latest == 0 {
			break
		}
	}
	return false
}

// write saves some notes, in the same calls as some other entries. It fails only for those that must reach a quorum.
func (v *Lister) write(ctx context.Context, b *notebook, entries []index.Entry, others ...index.Entry) error {
	b.mu.Lock()
	batch := append(b.pending[max(0, len(b.pending)-maxNotes):], entries...)
	b.pending = nil
	if clock.Now().Before(b.hotUntil) {
		noteWrites.deferred.Inc()
		b.pending, batch = batch, nil
		v.flushSoon(b)
	} else {
		noteWrites.sent.Inc()
	}
	b.mu.Unlock()

	err := v.index.Put(ctx, append(batch, others...)...)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.apply(entries) // only now, or another request would rely on a write that is still on its way
	return err
}

// flushSoon sends a hot caller's pending writes after hotInterval. b.mu is held.
func (v *Lister) flushSoon(b *notebook) {
	if b.flushing {
		return
	}
	b.flushing = true
	inBackground(func(ctx context.Context) error {
		time.Sleep(hotInterval)
		b.mu.Lock()
		batch := b.pending
		b.pending, b.flushing = nil, false
		b.mu.Unlock()
		return v.index.Put(ctx, batch...)
	})
}

// discard removes some hints from the index, and waits for nothing. A removal that this node kept back would make its listings
// differ from the others'.
func (v *Lister) discard(ctx context.Context, entries []index.Entry) {
	gone := removals(entries)
	if len(gone) == 0 {
		return
	}
	for i := range gone {
		gone[i].Consistency = index.Async
	}
	_ = v.index.Put(ctx, gone...) // The next advertisement tries again.
}

// removals are stamped just after what they remove, so that they lose to any later use of the ref.
func removals(entries []index.Entry) (tombstones []index.Entry) {
	for _, e := range entries {
		if age := clock.Since(e.Stamp); age >= 0 {
			tombstones = append(tombstones, index.Entry{
				Key: e.Key, Member: e.Member, Removed: true, Stamp: e.Stamp.Add(time.Nanosecond),
				TTL: age + tombstoneTTL, Consistency: index.Hint,
			})
		}
	}
	return tombstones
}
