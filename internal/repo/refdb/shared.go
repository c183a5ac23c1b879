package refdb

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	// CopyTTL is how long a copy of a shared line's record is used before it is read again. An old copy is
	// wrong about no position, though it may name packs that have since been compacted or cut away.
	CopyTTL = time.Second
	// minCopyTimeout is how long anyone waits for another ref's shard when a copy would do, unless such reads are usually slower.
	// The copies in the index cost far more to read than a record does.
	minCopyTimeout = 50 * time.Millisecond
)

// MaxSharedLines is how many of a repository's shared lines SharedLines returns.
var MaxSharedLines = limit.Of(256, 3)

// recent is a copy of a record.
type recent struct {
	record *Record
	// checked is when a read of it last ended, well or not. Confirmed is when its shard last gave it, if ever.
	checked, confirmed time.Time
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
	now := time.Now()
	db.copies.Compute(r.Key, func(old *recent, found bool) (*recent, otter.ComputeOp) {
		if db.void(r) || found && !db.void(old.record) && r.Version != refstore.Absent && r.Version < old.record.Version {
			return old, otter.CancelOp
		}
		return &recent{r, now, confirmed}, otter.WriteOp
	})
}

// KnownShared reports whether this node has lately seen a ref with a shared line.
func (db *DB) KnownShared(repo cluster.RepoID, ref string) bool {
	c, ok := db.copies.GetEntryQuietly(refKey(repo, ref))
	return ok && c.Value.record.shared()
}

// Trunk returns a recent record of a repository's trunk, without waiting long for its shard.
func (db *DB) Trunk(ctx context.Context, repo *cluster.Repo) (*Record, error) {
	key := refKey(repo.ID, repo.Trunk)
	return db.recent(ctx, repo.ID, []refstore.Key{key},
		func(r *Record) bool { return r.Key == key },
		func(ctx context.Context) (*Record, error) { return db.Read(ctx, repo.ID, repo.Trunk) })
}

// RefreshTrunk brings what Trunk returns up to date, unless its shard is slow or down.
func (db *DB) RefreshTrunk(ctx context.Context, repo *cluster.Repo) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Optional)
	defer cancel()
	_, err := db.Read(ctx, repo.ID, repo.Trunk) // A read renews any copy.
	return err
}

// Base returns a recent record of the line that a base is on, without waiting long for its shard.
func (db *DB) Base(ctx context.Context, repo cluster.RepoID, base line.Base) (*Record, error) {
	r, err := db.recentLine(ctx, repo, base.Name, func(r *Record) bool { return r.Line.Lends(base) })
	if cut := err == nil && (!r.shared() || r.Line.Len() < base.Position); cut {
		return nil, ErrNoLine
	}
	return r, err
}

// CachedBase returns what Base would, or nil if that would take a call.
func (db *DB) CachedBase(ctx context.Context, repo cluster.RepoID, base line.Base) *Record {
	for _, key := range [...]refstore.Key{refKey(repo, base.Ref), pinKey(repo, base.Ref, base.ID)} {
		c, ok := db.copies.GetIfPresent(key)
		isYoung := ok && !db.void(c.record) && c.isYoung(patienceOf(ctx))
		if isYoung && c.record.has(base.Name) && c.record.Line.Lends(base) {
			return c.record
		}
	}
	return nil
}

func (db *DB) recentLine(
	ctx context.Context, repo cluster.RepoID, name line.Name, usable func(*Record) bool,
) (*Record, error) {
	return db.recent(ctx, repo, []refstore.Key{refKey(repo, name.Ref), pinKey(repo, name.Ref, name.ID)},
		func(r *Record) bool { return r.has(name) && usable(r) },
		func(ctx context.Context) (*Record, error) { return db.Line(ctx, repo, name) })
}

// recent returns a usable record under one of the keys: a cached copy if it is young, the truth if
// its shard is quick, and otherwise the bestCopy. With none, it waits for the truth.
func (db *DB) recent(
	ctx context.Context, repo cluster.RepoID, keys []refstore.Key,
	usable func(*Record) bool, read func(context.Context) (*Record, error),
) (*Record, error) {
	var spare recent
	patience := patienceOf(ctx)
	for _, key := range keys {
		if c, ok := db.copies.GetIfPresent(key); ok && !db.void(c.record) && usable(c.record) {
			if c.isYoung(patience) {
				return c.record, nil
			}
			spare = *c
		}
	}
	began := time.Now()
	usualWait := min(max(minCopyTimeout, db.copyReads.HedgeAfter()), timeouts.Optional)
	brief, cancel := context.WithTimeout(ctx, max(usualWait, patience))
	r, err := read(brief)
	cancel()
	db.copyReads.Observe(min(time.Since(began), timeouts.Optional))
	if err != nil && !errors.Is(err, ErrNoLine) {
		if best := db.bestCopy(ctx, repo, spare, usable); best.record != nil {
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

// bestCopy returns the latest usable record among a cached one and the copies in the index, if any. Workers renew those
// when they hide history or delete packs. No one renews a cached copy, so by itself it serves only for the readers' grace.
func (db *DB) bestCopy(ctx context.Context, repo cluster.RepoID, cached recent, usable func(*Record) bool) (best recent) {
	if time.Since(cached.confirmed) < db.catalog.State().ReadGrace() {
		best = cached
	}
	indexed, _ := db.SharedLines(ctx, repo) // without the index there is still best, or the shard
	for _, r := range indexed {
		mayServe := !db.void(r) && usable(r)
		if mayServe && (best.record == nil || r.Version > best.record.Version) {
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

// SharedLines returns copies of the records of a repository's most recently used shared lines. They
// come from the index, so they may be old, and some may be missing.
func (db *DB) SharedLines(ctx context.Context, repo cluster.RepoID) ([]*Record, error) {
	entries, err := db.index.Get(ctx, index.Key{Kind: index.KindShared, Repo: repo}, MaxSharedLines)
	var records []*Record
	for _, entry := range entries {
		in := wire.NewReader(entry.Value)
		seen := cluster.Epoch(in.Uint())
		e := refstore.Entry{Key: refstore.Key{Kind: refstore.Kind(in.Byte()), Repo: repo, Name: in.Text()}}
		e.Version, e.Value = refstore.Version(in.Uint()), in.Rest()
		if r, err := Decode(e); err == nil && r.shared() {
			r.Seen = seen
			records = append(records, r)
		}
	}
	return records, err
}

// RecentSharedLines is SharedLines, but gives the truth of each line whose shard answers soon, and none that is gone.
func (db *DB) RecentSharedLines(ctx context.Context, repo cluster.RepoID) []*Record {
	indexed, _ := db.SharedLines(ctx, repo) // A search of them proves nothing anyway.
	names := make([]line.Name, len(indexed))
	for i, r := range indexed {
		names[i] = r.Line.Name
	}
	brief, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	records, errs := db.Lines(brief, repo, names)
	for i, err := range errs {
		if err != nil && !errors.Is(err, ErrNoLine) && !db.void(indexed[i]) {
			records[i] = indexed[i]
		}
	}
	return slices.DeleteFunc(records, func(r *Record) bool { return r == nil || !r.shared() })
}

// SharedNames names every shared line that the index knows of, the most recently used first.
func (db *DB) SharedNames(ctx context.Context, repo cluster.RepoID) ([]line.Name, error) {
	entries, err := db.index.Get(ctx, index.Key{Kind: index.KindSharedName, Repo: repo}, index.MaxMembers)
	names := make([]line.Name, len(entries))
	for i, entry := range entries {
		copy(names[i].ID[:], entry.Member)
		names[i].Ref = string(entry.Value)
	}
	return names, err
}

// SharedNameEntry is the index entry by which a search finds a shared line.
func SharedNameEntry(r *Record) index.Entry {
	return index.Entry{
		Key:    index.Key{Kind: index.KindSharedName, Repo: r.Key.Repo},
		Member: string(r.Line.ID[:]), Value: []byte(r.Line.Ref), Stamp: clock.Now(),
	}
}

// SharedEntry is the index entry that lets others find a shared line while its shard is down.
func SharedEntry(r *Record) index.Entry {
	var w wire.Writer
	w.Uint(uint64(r.Seen))
	w.Byte(byte(r.Key.Kind))
	w.Text(r.Key.Name)
	w.Uint(uint64(r.Version))
	w.Fixed(r.Encode())
	return index.Entry{
		Key:    index.Key{Kind: index.KindShared, Repo: r.Key.Repo},
		Member: string(r.Line.ID[:]), Value: w, Stamp: clock.Now(),
	}
}

// publish makes records that were just written known: to this node, and if shared, to all. Their copies are stamped
// with a time before the swap. So they lose to those of every later swap, however long this writer has been paused.
func (db *DB) publish(ctx context.Context, beforeSwap time.Time, records ...*Record) {
	var entries []index.Entry
	for _, r := range records {
		if _, cached := db.copies.GetIfPresent(r.Key); cached || r.shared() {
			db.remember(r)
		}
		if r.shared() {
			entry, name := SharedEntry(r), SharedNameEntry(r)
			entry.Stamp, name.Stamp = beforeSwap, beforeSwap
			entries = append(entries, entry, name)
		}
	}
	if len(entries) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeouts.Optional)
	defer cancel()
	if err := db.index.Put(ctx, entries...); err != nil {
		slog.DebugContext(ctx, "the copy of a shared line's record was not saved", "error", err)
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
