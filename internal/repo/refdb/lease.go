package refdb

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/panics"
)

// The grace period protects a reader for only so long, and a clone may take hours. So a slow reader takes a read
// lease on its packs. Workers then put off deleting those that compaction has replaced, and give up none for want of room.
// Dropped history must go on time, so a grace period after a line has lost its ref, its leases hold only for readers who
// keep within what other refs borrow. Those who do not give up the packs by themselves, if others keep them from being deleted.
// A lease is in the index, since its loss can do no more than fail that reader, loudly.
//
// Each slot has a set of its leased packs, each with the id of its line. The set also has a *reach* for each position up to
// which someone reads one of those lines. One more set for each repository says whether there are any at all.

// maxLeaseGraces is for how many grace periods one reader can keep space from being reclaimed (I7).
// A short grace period makes no clone quicker, so a reader may always have minLeaseSpan.
const maxLeaseGraces, minLeaseSpan = 24, 4 * time.Minute

// maxLeaseTTL bounds how long packs stay after their reader has gone.
const maxLeaseTTL = 10 * time.Minute

func anyLeaseKey(repo cluster.RepoID) index.Key {
	return index.Key{Kind: index.KindReadLease, Repo: repo}
}

func leaseKey(repo cluster.RepoID, slot cluster.Slot) index.Key {
	return index.Key{Kind: index.KindReadLease, Repo: repo, Name: string([]byte{byte(slot >> 8), byte(slot)})}
}

// A Reach is a line, and the last position of it that a reader may give out.
type Reach struct {
	Line     line.Name
	Position line.Position
}

// LeasedPacks yields packs, each with the reach in its line.
type LeasedPacks = iter.Seq2[packstore.Name, Reach]

// LeaseIfSlow has some packs of a repository kept until the caller ends the lease. It does nothing for a quarter of the
// readers' grace, or until the grace period changes, and then ranges over packs on another goroutine. The caller must read
// them in the context that it returns.
func (db *DB) LeaseIfSlow(ctx context.Context, repo cluster.RepoID, packs LeasedPacks) (reading context.Context, end func()) {
	grace := db.Grace()
	if grace == 0 {
		// Only tests have none. In a synctest bubble, timers that are due at once can crash the race detector (go.dev/issue/78156).
		return ctx, func() {}
	}
	l := &lease{db: db, repo: repo, packs: packs, began: time.Now(), grace: grace}
	reading = l.withdrawn.From(ctx)
	ctx, cancel := context.WithCancel(ctx)
	timer := panics.AfterFunc(min(grace/4, time.Second), func() { l.hold(ctx) })
	return reading, func() {
		timer.Stop()
		cancel()
	}
}

// lease is that of one reader.
type lease struct {
	db    *DB
	repo  cluster.RepoID
	packs LeasedPacks
	began time.Time
	// grace is the period when it began.
	grace     time.Duration
	withdrawn packstore.Withdrawn
}

// hold renews the lease until ctx ends. A renewal waits for nothing else: neither for the request's turn on a core, nor for the
// search for lapsed packs, which reads a set for each slot. If renewals are slow, each lasts the longer.
func (l *lease) hold(ctx context.Context) {
	ctx = budget.Exempt(ctx)
	panics.Go(func() {
		l.repeat(ctx, func(grace time.Duration) {
			if time.Since(l.began) >= grace {
				l.db.ReadLeases().withdrawLapsed(ctx, l.repo, l.packs, &l.withdrawn)
			}
		})
	})
	var slowest time.Duration
	l.repeat(ctx, func(grace time.Duration) {
		began := time.Now()
		if err := l.db.renewLease(ctx, l.repo, l.packs, min(2*grace+4*slowest, maxLeaseTTL)); err != nil {
			slog.DebugContext(ctx, "a read lease was not renewed, and will be later", "error", err)
		}
		slowest = max(slowest, time.Since(began))
	})
}

// repeat gives a task the present grace period, four times in each, for as long as the lease may last.
func (l *lease) repeat(ctx context.Context, task func(grace time.Duration)) {
	grace := l.grace
	first := cluster.Settings{Grace: grace}.ReadGrace()/4 - time.Since(l.began)
	for rest := first; cluster.Rest(ctx, l.db.catalog, grace, rest); rest = min(grace, maxLeaseTTL) / 4 {
		if grace = l.db.Grace(); time.Since(l.began) >= max(maxLeaseGraces*grace, minLeaseSpan) {
			return
		}
		task(grace)
	}
}

// renewLease makes its calls side by side, and goes on past a failure, since a round must not outlast the lease.
func (db *DB) renewLease(ctx context.Context, repo cluster.RepoID, packs LeasedPacks, ttl time.Duration) error {
	entries := index.Batch{Store: db.index}
	add := func(key index.Key, member string, value []byte) {
		_ = entries.Add(ctx, index.Entry{Key: key, Member: member, Value: value, Stamp: clock.Now(), TTL: ttl}) // Flush has its error.
	}
	add(anyLeaseKey(repo), "", nil)
	var last Reach
	for name, reach := range packs {
		if reach != last {
			add(leaseKey(repo, name.Slot), reachMember(reach), reach.Line.ID[:])
			last = reach
		}
		add(leaseKey(repo, name.Slot), string(name.Nonce[:]), reach.Line.ID[:])
	}
	return entries.Flush(ctx)
}

// reachMember is longer than the member of a pack.
func reachMember(reach Reach) string {
	return string(binary.BigEndian.AppendUint32(reach.Line.ID[:], uint32(reach.Position)))
}

// nearestReach returns the least that any reader goes in a line, or zero if no lease says.
func nearestReach(leased map[string]line.ID, id line.ID) (nearest line.Position) {
	for member, of := range leased {
		if of != id || len(member) != len(id)+4 {
			continue
		}
		if reach := line.Position(binary.BigEndian.Uint32([]byte(member[len(id):]))); reach > 0 {
			nearest = min(cmp.Or(nearest, reach), reach)
		}
	}
	return nearest
}

// ReadLeases is the leases as one pass of a worker sees them. What it has read serves for a quarter of the readers' grace,
// in which no one who has yet to take a lease can have come to need one. It is for one goroutine.
type ReadLeases struct {
	// Outgrown reports whether a ref still has all the history of a private line that it has left, as after a fast-forward to trunk.
	// That takes reading packs, so the caller sets it. If it is nil, no line counts as outgrown.
	Outgrown func(ctx context.Context, pin *Record) bool

	db   *DB
	sets map[index.Key]map[string]line.ID
	// dropped says of a line whether all its readers may be reading history of it that was dropped over a grace period ago.
	dropped map[LineKey]bool
	// since is when sets and dropped were last empty.
	since   time.Time
	failure error
}

// ReadLeases reads nothing until it is asked.
func (db *DB) ReadLeases() *ReadLeases {
	return &ReadLeases{db: db, sets: map[index.Key]map[string]line.ID{}, dropped: map[LineKey]bool{}, since: time.Now()}
}

// Keep reports whether a lease keeps a pin. After a failure it reads nothing more.
func (l *ReadLeases) Keep(ctx context.Context, pin *Record) (bool, error) {
	repo := pin.Key.Repo
	early := pin.Kind == FormerLine && clock.Since(pin.Time) < l.db.Grace()
	if pin.Kind != ReplacedPacks && !early && !l.mayBeOutgrown(pin) {
		return false, nil
	}
	if time.Since(l.since) > l.db.catalog.State().ReadGrace()/4 {
		clear(l.sets)
		clear(l.dropped)
		l.since = time.Now()
	}
	if len(l.set(ctx, anyLeaseKey(repo))) == 0 {
		return false, l.failure
	}
	leased := l.set(ctx, leaseKey(repo, pin.Key.Slot()))
	if pin.Kind == FormerLine { // The reader may have packs that the line has since replaced, and those go with it.
		isLeased := slices.Contains(slices.Collect(maps.Values(leased)), pin.Line.ID)
		return isLeased && (early || l.Outgrown(ctx, pin)), l.failure
	}
	for _, at := range pin.Packs {
		if id, ok := leased[string(at.Name.Nonce[:])]; ok {
			kept := !l.isDropped(ctx, repo, line.Name{Ref: pin.Ref(), ID: id}, leased)
			return kept, l.failure
		}
	}
	return false, l.failure
}

func (l *ReadLeases) isDropped(ctx context.Context, repo cluster.RepoID, name line.Name, leased map[string]line.ID) bool {
	key := LineKey{repo, name.ID}
	if _, known := l.dropped[key]; !known && l.failure == nil {
		r, err := l.db.Line(ctx, repo, name)
		if err != nil && !errors.Is(err, ErrNoLine) {
			l.failure = err
		}
		l.dropped[key] = err != nil || !l.mayBeRead(r, nearestReach(leased, name.ID))
		if err == nil && l.mayBeOutgrown(r) {
			l.dropped[key] = l.dropped[key] && !l.Outgrown(ctx, r)
		}
	}
	return l.dropped[key]
}

// mayBeOutgrown leaves out shared lines, which retirement reclaims whoever reads them.
func (l *ReadLeases) mayBeOutgrown(r *Record) bool {
	wasLeft := r.Kind == FormerLine && !r.Discarded
	return l.Outgrown != nil && wasLeft && !r.Line.Shared()
}

// withdrawLapsed finds those of one reader's packs that only other readers' leases keep.
func (l *ReadLeases) withdrawLapsed(ctx context.Context, repo cluster.RepoID, packs LeasedPacks, from *packstore.Withdrawn) {
	var judged Reach
	var lapsed *Record
	for name, reach := range packs {
		if reach != judged {
			judged, lapsed = reach, l.lapsedAlone(ctx, repo, name.Slot, reach)
		}
		if lapsed != nil && !slices.ContainsFunc(lapsed.Locations(), func(at packstore.Location) bool { return at.Name == name }) {
			from.Add(name)
		}
	}
}

// lapsedAlone returns a line's record, if a reach goes into its dropped history and another reader stops short of that reach.
func (l *ReadLeases) lapsedAlone(ctx context.Context, repo cluster.RepoID, slot cluster.Slot, reach Reach) *Record {
	if nearest := nearestReach(l.set(ctx, leaseKey(repo, slot)), reach.Line.ID); nearest == 0 || nearest >= reach.Position {
		return nil
	}
	if r, err := l.db.Line(ctx, repo, reach.Line); err == nil && !l.mayBeRead(r, reach.Position) {
		return r
	}
	return nil
}

// mayBeRead relies on retirement, which hides in time all of a shared line that nothing borrows.
func (l *ReadLeases) mayBeRead(r *Record, upTo line.Position) bool {
	lends := r.Line.Shared() && upTo > 0 && upTo <= r.Line.Visible()
	return r.Exists() || clock.Since(r.Time) < l.db.Grace() || lends
}

func (l *ReadLeases) set(ctx context.Context, key index.Key) map[string]line.ID {
	if l.sets[key] == nil && l.failure == nil {
		var entries []index.Entry
		entries, l.failure = l.db.index.Get(ctx, key, index.MaxMembers)
		l.sets[key] = make(map[string]line.ID, len(entries))
		for _, entry := range entries {
			var id line.ID
			copy(id[:], entry.Value)
			l.sets[key][entry.Member] = id
		}
	}
	return l.sets[key]
}
