package refdb

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// CopyTTL is how long a copy of a shared line's record is used before it is read again. An old copy is
	// wrong about no position, though it may name packs that have since been compacted or cut away.
	CopyTTL = time.Second
	// minCopyTimeout is how long anyone waits for another ref's shard when a copy would do, unless such reads are usually slower.
	minCopyTimeout = 50 * time.Millisecond
)

// MaxSharedLines is how many of a repository's shared lines RecentSharedLines returns.
var MaxSharedLines = limit.Of(256, 3)

// recent is a copy of a record.
type recent struct {
	record *Record
	// checked is when a read of it last ended, well or not. Confirmed is when its shard last gave it, if ever.
	checked, confirmed time.Time
	// purges is the repository's count of those when it was kept.
	purges uint32
}

func (db *DB) purges(id cluster.RepoID) uint32 {
	if repo := db.catalog.State().RepoByID(id); repo != nil {
		return repo.Purges
	}
	return 0
}

// cached returns a copy that may stand in for its record: one whose history neither a recovery nor a purge may have taken away.
func (db *DB) cached(key refstore.Key) (*recent, bool) {
	c, ok := db.copies.GetIfPresent(key)
	return c, ok && !db.void(c.record) && c.purges == db.purges(key.Repo)
}

// isYoung reports whether the copy need not be read again. A patient reader goes only by what the shard has said.
func (c *recent) isYoung(patience time.Duration) bool {
	if patience > 0 {
		return time.Since(c.confirmed) < CopyTTL
	}
	return time.Since(c.checked) < CopyTTL
}

type patienceKey struct{}

// Patiently returns a context in which, for a while, a slow shard is waited for though there is a copy. It is for a reader
// whom copies have led to packs that are gone.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patienceKey{}, time.Now().Add(timeouts.ShardCall))
}

func patienceOf(ctx context.Context) time.Duration {
	if until, ok := ctx.Value(patienceKey{}).(time.Time); ok {
		return time.Until(until)
	}
	return 0
}

// remember keeps a record that its shard has just given or taken.
func (db *DB) remember(r *Record) { db.keep(r, time.Now()) }

func (db *DB) keep(r *Record, confirmed time.Time) {
	now, purges := time.Now(), db.purges(r.Key.Repo)
	db.copies.Compute(r.Key, func(old *recent, found bool) (*recent, otter.ComputeOp) {
		if db.void(r) || found && !db.void(old.record) && r.Version != refstore.Absent && r.Version < old.record.Version {
			return old, otter.CancelOp
		}
		return &recent{r, now, confirmed, purges}, otter.WriteOp
	})
}

// KnownShared reports whether this node has lately seen a ref with a shared line.
func (db *DB) KnownShared(repo cluster.RepoID, ref string) bool {
	c, ok := db.copies.GetEntryQuietly(refKey(repo, ref))
	return ok && c.Value.record.shared()
}

// RecentTrunk returns a recent record of a repository's trunk, without waiting long for its shard.
func (db *DB) RecentTrunk(ctx context.Context, repo *cluster.Repo) (*Record, error) {
	key := refKey(repo.ID, repo.Trunk)
	return db.recent(ctx, []refstore.Key{key},
		func(r *Record) bool { return r.Key == key },
		func(ctx context.Context) (*Record, error) { return db.Read(ctx, repo.ID, repo.Trunk) })
}

// RecentBase returns a recent record of the line that a base is on, without waiting long for its shard.
func (db *DB) RecentBase(ctx context.Context, repo cluster.RepoID, base line.Base) (*Record, error) {
	r, err := db.recentLine(ctx, repo, base.Name, func(r *Record) bool { return r.Line.Lends(base) })
	if cut := err == nil && (!r.shared() || r.Line.Len() < base.Position); cut {
		return nil, ErrNoLine
	}
	return r, err
}

// CachedBase returns what RecentBase would, or nil if that would take a call.
func (db *DB) CachedBase(ctx context.Context, repo cluster.RepoID, base line.Base) *Record {
	for _, key := range [...]refstore.Key{refKey(repo, base.Ref), pinKey(repo, base.Ref, base.ID)} {
		c, ok := db.cached(key)
		isYoung := ok && c.isYoung(patienceOf(ctx))
		if isYoung && c.record.has(base.Name) && c.record.Line.Lends(base) {
			return c.record
		}
	}
	return nil
}

func (db *DB) recentLine(
	ctx context.Context, repo cluster.RepoID, name line.Name, usable func(*Record) bool,
) (*Record, error) {
	return db.recent(ctx, lineKeys(repo, name),
		func(r *Record) bool { return r.has(name) && usable(r) },
		func(ctx context.Context) (*Record, error) { return db.Line(ctx, repo, name) })
}

// recent returns a usable record under one of the keys: a cached copy if it is young, the truth if
// its shard is quick, and otherwise the bestCopy. With none, it waits for the truth.
func (db *DB) recent(
	ctx context.Context, keys []refstore.Key,
	usable func(*Record) bool, read func(context.Context) (*Record, error),
) (*Record, error) {
	var spare recent
	patience := patienceOf(ctx)
	for _, key := range keys {
		if c, ok := db.cached(key); ok && usable(c.record) {
			if c.isYoung(patience) {
				return c.record, nil
			}
			spare = *c
		}
	}
	began := time.Now()
	brief, cancel := context.WithTimeout(ctx, max(db.usualWait(), patience))
	r, err := read(brief)
	cancel()
	db.copyReads.Observe(min(time.Since(began), timeouts.Optional))
	if err != nil && !errors.Is(err, ErrNoLine) {
		if best := db.bestCopy(ctx, keys, spare, usable); best.record != nil {
			db.keep(best.record, best.confirmed)
			return best.record, nil
		}
		r, err = read(ctx)
	}
	if err == nil {
		db.remember(r)
	}
	return r, err
}

// usualWait is how long anyone waits for a shard that they can do without.
func (db *DB) usualWait() time.Duration {
	return min(max(minCopyTimeout, db.copyReads.HedgeAfter()), timeouts.Optional)
}

// lineKeys returns the two keys that may have a line: its ref's, and the pin's that takes it over.
func lineKeys(repo cluster.RepoID, name line.Name) []refstore.Key {
	return []refstore.Key{refKey(repo, name.Ref), pinKey(repo, name.Ref, name.ID)}
}

// bestCopy returns the later of a cached record and its standby copy, if either is usable. Workers renew a standby copy
// when they hide history or delete packs. No one renews a cached one, so by itself it serves only for the readers' grace.
func (db *DB) bestCopy(ctx context.Context, keys []refstore.Key, cached recent, usable func(*Record) bool) (best recent) {
	if time.Since(cached.confirmed) < db.catalog.State().ReadGrace() {
		best = cached
	}
	if copies := db.standbys(ctx, keys...); len(copies) > 0 {
		if r := copies[len(copies)-1]; usable(r) && (best.record == nil || r.Version > best.record.Version) {
			best = recent{record: r}
		}
	}
	if best.record != nil && cached.record != nil && cached.record.Version > best.record.Version {
		return cached
	}
	return best
}

// Forget drops this node's copies of a line's record, for a reader that found a pack of it gone.
func (db *DB) Forget(repo cluster.RepoID, name line.Name) {
	db.copies.Invalidate(refKey(repo, name.Ref))
	db.copies.Invalidate(pinKey(repo, name.Ref, name.ID))
}

// SharedNames names the shared lines that were last written, as far as the cache remembers.
func (db *DB) SharedNames(ctx context.Context, repo cluster.RepoID) []line.Name {
	return NamesIn(db.cache.Get(ctx, cache.Key{Kind: cache.KindShared, Repo: repo})[0])
}

// NameEntry is a line's name as a member of a set in the cache.
func NameEntry(key cache.Key, name line.Name) cache.Entry {
	return cache.Entry{Key: key, Member: string(name.ID[:]), Value: []byte(name.Ref)}
}

// NamesIn undoes NameEntry.
func NamesIn(set []cache.Entry) []line.Name {
	names := make([]line.Name, len(set))
	for i, entry := range set {
		copy(names[i].ID[:], entry.Member)
		names[i].Ref = string(entry.Value)
	}
	return names
}

// RecentSharedLines returns the records of the first SharedNames, or their standby copies where a shard is slow.
func (db *DB) RecentSharedLines(ctx context.Context, repo cluster.RepoID) (current, standbys []*Record) {
	names := db.SharedNames(ctx, repo)
	names = names[:min(len(names), MaxSharedLines)]
	brief, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	records, errs := db.Lines(brief, repo, names)
	var unread []refstore.Key
	for i, err := range errs {
		if err != nil && !errors.Is(err, ErrNoLine) {
			unread = append(unread, lineKeys(repo, names[i])...)
		}
	}
	isPrivate := func(r *Record) bool { return r == nil || !r.shared() }
	return slices.DeleteFunc(records, isPrivate), slices.DeleteFunc(db.standbys(ctx, unread...), isPrivate)
}

// SharedLabel is that of every ref whose line is shared. No owner has it, since no name has a NUL.
var SharedLabel = xxhash.Sum64String("\x00shared")

// SharedRefs asks every shard for the refs whose lines are shared, and returns the latest of those to move.
func (db *DB) SharedRefs(ctx context.Context, repo cluster.RepoID, limit int) (refs []string, _ error) {
	found, err := db.Labelled(ctx, refstore.LabelQuery{
		Repo: repo, Name: SharedLabel, Within: &refstore.Intervals{refstore.Below("refs/")}, Limit: limit, Partial: true,
	})
	for _, ref := range slices.SortedFunc(slices.Values(found), refstore.LatestFirst) {
		refs = append(refs, ref.Key.Name)
	}
	return refs, err
}

// publish makes records that were just written known: to this node, and if shared, to all.
func (db *DB) publish(ctx context.Context, records ...*Record) {
	for _, r := range records {
		if _, cached := db.copies.GetIfPresent(r.Key); cached || r.shared() {
			db.remember(r)
		}
		if r.shared() {
			db.cache.Post(NameEntry(cache.Key{Kind: cache.KindShared, Repo: r.Key.Repo}, r.Line.Name))
		}
		if r.NeedsCopy() {
			db.copyWritten(ctx, r)
		}
	}
}

// Share opens a line to borrowers, if it is not open already, and returns its record.
func (db *DB) Share(ctx context.Context, repo cluster.RepoID, name line.Name) (*Record, error) {
	r, err := db.amendLine(ctx, repo, name, nil, func(r *Record) (*refstore.Txn, error) {
		if r.shared() {
			return nil, nil
		}
		r.Line = r.Line.Share()
		return &refstore.Txn{}, nil
	})
	return r, asUnavailable(err)
}

// borrow returns an epoch in which a base was open to borrowers.
func (db *DB) borrow(ctx context.Context, repo cluster.RepoID, base line.Base) (cluster.Epoch, error) {
	watermark := db.watermark.Load().Lines
	open := func(r *Record) bool { return r.shared() && r.Line.Visible() >= base.Position }
	r, err := db.recentLine(ctx, repo, base.Name, func(r *Record) bool { return r.Seen >= watermark && open(r) })
	if err != nil {
		return 0, err
	}
	if !open(r) {
		return 0, ErrNoLine
	}
	if r.Line.Intact(base.Position) != nil { // Built again, the change is refused, or rests on a line that a mend has made.
		return 0, ErrOutdated
	}
	return r.Seen, nil
}

// FenceBorrowers returns once no update can borrow more of a line unless its writer has read that line since the call
// began. It needs the catalog group and every shard.
func (db *DB) FenceBorrowers(ctx context.Context) error {
	epoch, err := db.catalog.NextEpoch(ctx)
	if err != nil {
		return err
	}
	return db.store.Raise(ctx, refstore.Fence{Lines: epoch})
}
