package refdb

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/wire"
)

const (
	maxCachedCopies  = 8192
	maxLastCopies    = 256
	maxCachedMarkers = 1 << 17
)

// ErrNoLine reports a line that was reclaimed, or was never published.
var ErrNoLine = errors.New("no such line")

// DB is the refs of every repository, as one node sees them. It is safe for concurrent use.
type DB struct {
	store   refstore.Store
	catalog cluster.Catalog
	cache   cache.Cache

	// copies holds recent records of shared lines and of trunks.
	copies    *otter.Cache[refstore.Key, *recent]
	copyReads rpc.Timing
	// lastCopies holds the standby copies of shared lines that this node last wrote.
	lastCopies *otter.Cache[refstore.Key, *Record]
	// markers holds the epoch in which each marker was last seen to stand.
	markers *otter.Cache[refstore.Key, cluster.Epoch]
	// brokenSeals holds, for each repository whose tags this node has lately moved, when it saw that they could be.
	brokenSeals *otter.Cache[cluster.RepoID, brokenSeal]
	// watermark is the last one that refused a transaction. What is cached from below it is read again.
	watermark    atomic.Pointer[refstore.Fence]
	leases       *leaseWriters
	anyIsLeaving cluster.Memo[bool]
}

// New returns a DB over a store.
func New(store refstore.Store, shared cache.Cache, catalog cluster.Catalog) *DB {
	db := &DB{
		store: refstore.Metered{Store: store}, cache: shared, catalog: catalog,
		copies:      otter.Must(&otter.Options[refstore.Key, *recent]{MaximumSize: maxCachedCopies}),
		lastCopies:  otter.Must(&otter.Options[refstore.Key, *Record]{MaximumSize: maxLastCopies}),
		markers:     otter.Must(&otter.Options[refstore.Key, cluster.Epoch]{MaximumSize: maxCachedMarkers}),
		brokenSeals: otter.Must(&otter.Options[cluster.RepoID, brokenSeal]{MaximumSize: maxCachedCopies}),
		leases:      newLeaseWriters(),
	}
	db.watermark.Store(&refstore.Fence{})
	return db
}

// Store is the ref store, for the keys that another package keeps.
func (db *DB) Store() refstore.Store { return db.store }

// State is this node's copy of the catalog.
func (db *DB) State() *cluster.State { return db.catalog.State() }

// Epoch is the highest that this node has heard of.
func (db *DB) Epoch() cluster.Epoch { return db.epoch() }

// epoch is never zero, which in a Fence means "relied on nothing".
func (db *DB) epoch() cluster.Epoch { return max(db.store.Epoch(), 1) }

// Grace is how long history that no ref reaches is kept.
func (db *DB) Grace() time.Duration { return db.catalog.State().Grace }

// Cache is the cluster's.
func (db *DB) Cache() cache.Cache { return db.cache }

// Feed is that of the store's changes.
func (db *DB) Feed() refstore.Feed { return db.store }

// FindRoots is that of the ref store.
func (db *DB) FindRoots(ctx context.Context, q refstore.RootQuery) iter.Seq2[refstore.FoundRoots, error] {
	return db.store.FindRoots(ctx, q)
}

// RebuildTables is that of the ref store.
func (db *DB) RebuildTables(ctx context.Context, slot cluster.Slot) error {
	return db.store.RebuildTables(ctx, slot)
}

// Repo returns the repository that has an id, or nil if that has been deleted. It fails if this node has yet to hear of it.
func (db *DB) Repo(id cluster.RepoID) (*cluster.Repo, error) {
	state := db.catalog.State()
	repo := state.RepoByID(id)
	if repo == nil && id > state.LastRepo {
		return nil, fmt.Errorf("this node has yet to hear of repository %d", id)
	}
	return repo, nil
}

func refKey(repo cluster.RepoID, ref string) refstore.Key {
	return refstore.Key{Kind: refstore.KindRef, Repo: repo, Name: ref}
}

func markerKey(repo cluster.RepoID, directory string) refstore.Key {
	return refstore.Key{Kind: refstore.KindMarker, Repo: repo, Name: directory}
}

func pinKey(repo cluster.RepoID, ref string, id [12]byte) refstore.Key {
	return refstore.Key{Kind: refstore.KindPin, Repo: repo, Name: ref + "\x00" + string(id[:])}
}

func refOf(key refstore.Key) string {
	ref, _, _ := strings.Cut(key.Name, "\x00")
	return ref
}

// Read returns the current record of a ref, whose Kind says whether the ref exists.
func (db *DB) Read(ctx context.Context, repo cluster.RepoID, ref string) (*Record, error) {
	records, errs := db.read(ctx, refKey(repo, ref))
	return records[0], errs[0]
}

// ReadStale returns a ref's record as this node's own copy of its shard has it, or nil if there is no such
// copy. It may be stale, and so is good only as the From of an Update.
func (db *DB) ReadStale(repo cluster.RepoID, ref string) *Record {
	e, ok := db.store.ReadLocal(refKey(repo, ref))
	if !ok {
		return nil
	}
	r, _ := Decode(e) // A Read will report what is wrong with it.
	return r
}

// ReadAll is Read for several refs, in one trip to each shard. A ref has a record or an error.
func (db *DB) ReadAll(ctx context.Context, repo cluster.RepoID, refs []string) ([]*Record, []error) {
	return db.read(ctx, refKeys(repo, refs)...)
}

// ReadForFetch is ReadAll for a fetch's listing. Those are most of all reads, so they wait a little to share calls.
func (db *DB) ReadForFetch(ctx context.Context, repo cluster.RepoID, refs []string, with *Attachment) ([]*Record, []error) {
	return db.readKeys(ctx, refKeys(repo, refs), true, with)
}

// Attachment is a request to the refstore.Attacher at a ref's shard, and then its reply, if any.
type Attachment struct {
	Ref, Request string
	Reply        []byte
}

func refKeys(repo cluster.RepoID, refs []string) []refstore.Key {
	keys := make([]refstore.Key, len(refs))
	for i, ref := range refs {
		keys[i] = refKey(repo, ref)
	}
	return keys
}

// read reads keys linearizably.
func (db *DB) read(ctx context.Context, keys ...refstore.Key) ([]*Record, []error) {
	return db.readKeys(ctx, keys, false, nil)
}

func (db *DB) readKeys(ctx context.Context, keys []refstore.Key, unhurried bool, with *Attachment) ([]*Record, []error) {
	queries := make([]refstore.Query, len(keys))
	records, errs := make([]*Record, len(keys)), make([]error, len(keys))
	for i, key := range keys {
		queries[i], records[i] = db.query(key, 0)
		queries[i].Unhurried = unhurried
		asked := with != nil && with.Ref == key.Name
		if asked && !queries[i].Hot {
			queries[i].Attach = with.Request
		}
	}
	seen := db.epoch()
	for i, result := range db.store.Read(ctx, queries...) {
		result.Key = keys[i]
		records[i], errs[i] = db.record(result, records[i], seen)
		if queries[i].Attach != "" {
			with.Reply = result.Attachment
		}
	}
	return records, errs
}

// query asks for the head of a key, or for all of it if headBytes is zero. If there is a cached copy it
// returns that, and asks for whatever it takes to keep it fresh. Only trunks and shared lines have copies,
// and every gateway reads those, so such a query is marked as hot, as a seal's is.
func (db *DB) query(key refstore.Key, headBytes int) (refstore.Query, *Record) {
	if c, ok := db.copies.GetIfPresent(key); ok && !db.void(c.record) {
		return refstore.Query{Key: key, Known: c.record.Version, Hot: true}, c.record
	}
	return refstore.Query{Key: key, HeadBytes: headBytes, Hot: key.Kind == refstore.KindSeal}, nil
}

// record is the answer to a query for a whole key, which was sent in the epoch seen or later.
func (db *DB) record(result refstore.Result, cached *Record, seen cluster.Epoch) (r *Record, err error) {
	switch {
	case result.Err != nil:
		return nil, result.Err
	case cached != nil && cached.Version == result.Version:
		r = new(*cached)
	default:
		if r, err = Decode(result.Entry); err != nil {
			return nil, err
		}
	}
	r.Seen = seen
	if cached != nil || r.shared() {
		db.remember(r)
	}
	return r, nil
}

// Tip is what a listing says about a ref.
type Tip struct {
	Ref string
	// ID is zero if the ref does not exist. Peeled is set if ID is an annotated tag.
	ID, Peeled object.ID
	// Err is set by Tips if the ref could not be read.
	Err error
}

// ByPeeled orders annotated tags by what they point at.
func ByPeeled(a, b Tip) int { return a.Peeled.Compare(b.Peeled) }

// Tips reads the current tips of refs, in one trip to each shard.
func (db *DB) Tips(ctx context.Context, repo cluster.RepoID, refs []string) []Tip {
	return db.tips(ctx, repo, refs, false)
}

// TipsInReach is Tips, but does not wait for a shard that is down.
func (db *DB) TipsInReach(ctx context.Context, repo cluster.RepoID, refs []string) []Tip {
	return db.tips(ctx, repo, refs, true)
}

func (db *DB) tips(ctx context.Context, repo cluster.RepoID, refs []string, partial bool) []Tip {
	queries, cached := make([]refstore.Query, len(refs)), make([]*Record, len(refs))
	headBytes := db.HeadBytes(repo)
	for i, ref := range refs {
		queries[i], cached[i] = db.query(refKey(repo, ref), headBytes)
		queries[i].Partial = partial
	}
	tips, seen := make([]Tip, len(refs)), db.epoch()
	for i, result := range db.store.Read(ctx, queries...) {
		result.Key = queries[i].Key
		tip, err := Tip{}, result.Err
		if cached[i] != nil {
			var r *Record
			if r, err = db.record(result, cached[i], seen); err == nil {
				tip = Tip{ID: r.Tip, Peeled: r.Peeled}
			}
		} else if err == nil && result.Version != refstore.Absent {
			tip, err = DecodeTip(result.Entry)
		}
		if err != nil {
			tip = Tip{Err: err}
		}
		tip.Ref = refs[i]
		tips[i] = tip
	}
	return tips
}

// DecodeTip reads at least HeadBytes of what is stored under a ref's key.
func DecodeTip(e refstore.Entry) (Tip, error) {
	r := Record{Key: e.Key}
	_, _, err := r.decodeHead(wire.NewReader(e.Value))
	return Tip{Ref: e.Key.Name, ID: r.Tip, Peeled: r.Peeled}, err
}

// List yields the refs of a range in name order. It sets the range's Kind and HeadBytes itself.
func (db *DB) List(ctx context.Context, r refstore.Range) iter.Seq2[Tip, error] {
	r.Kind, r.HeadBytes = refstore.KindRef, db.HeadBytes(r.Repo)
	return tipsOf(db.store.List(ctx, r))
}

func tipsOf(entries iter.Seq2[refstore.Entry, error]) iter.Seq2[Tip, error] {
	return func(yield func(Tip, error) bool) {
		for e, err := range entries {
			var tip Tip
			if err == nil {
				tip, err = DecodeTip(e)
			}
			if !yield(tip, err) || err != nil {
				return
			}
		}
	}
}

// Records is List for whole records.
func (db *DB) Records(ctx context.Context, r refstore.Range) iter.Seq2[*Record, error] {
	r.Kind = refstore.KindRef
	return db.decoded(ctx, r)
}

// Changes returns the tips that the refs of a range have been given since a checkpoint, as
// refstore.Store's Changes does. The ID of a deleted ref is zero.
func (db *DB) Changes(
	ctx context.Context, r refstore.Range, since refstore.Checkpoint,
) ([]Tip, refstore.Checkpoint, error) {
	r.Kind, r.HeadBytes = refstore.KindRef, db.HeadBytes(r.Repo)
	entries, next, err := db.store.Changes(ctx, r, since)
	tips := make([]Tip, len(entries))
	for i, e := range entries {
		tips[i].Ref = e.Key.Name
		if e.Version != refstore.Absent {
			if tips[i], err = DecodeTip(e); err != nil {
				break
			}
		}
	}
	return tips, next, err
}

// Labelled finds refs by a label, as refstore.Store's Labelled does. Each value is enough for DecodeTip.
func (db *DB) Labelled(ctx context.Context, q refstore.LabelQuery) ([]refstore.Labelled, error) {
	q.HeadBytes = db.HeadBytes(q.Repo)
	return db.store.Labelled(ctx, q)
}

// CheckLabels is refstore.Store's.
func (db *DB) CheckLabels(ctx context.Context, repo cluster.RepoID, labeler refstore.Labeler) error {
	return db.store.CheckLabels(ctx, repo, labeler)
}

// Line returns the current record that has a line: its ref's, or its FormerLine pin.
func (db *DB) Line(ctx context.Context, repo cluster.RepoID, name line.Name) (*Record, error) {
	records, errs := db.Lines(ctx, repo, []line.Name{name})
	return records[0], errs[0]
}

// Lines is Line for several, in one trip to each shard. A line has a record or an error.
func (db *DB) Lines(ctx context.Context, repo cluster.RepoID, names []line.Name) ([]*Record, []error) {
	keys := make([]refstore.Key, 0, 2*len(names))
	for _, name := range names {
		keys = append(keys, homeKey(repo, name), pinKey(repo, name.Ref, name.ID))
	}
	pairs, failures := db.read(ctx, keys...)
	records, errs := make([]*Record, len(names)), make([]error, len(names))
	for i, name := range names {
		switch errs[i] = errors.Join(failures[2*i], failures[2*i+1]); {
		case errs[i] != nil:
		case pairs[2*i].has(name):
			records[i] = pairs[2*i]
		case pairs[2*i+1].has(name):
			records[i] = pairs[2*i+1]
		default:
			errs[i] = ErrNoLine
		}
	}
	return records, errs
}

// RemainingLines returns the current records of those of some lines that still exist.
func (db *DB) RemainingLines(ctx context.Context, repo cluster.RepoID, names []line.Name) ([]*Record, error) {
	if len(names) == 0 {
		return nil, nil
	}
	records, errs := db.Lines(ctx, repo, names)
	errs = slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, ErrNoLine) })
	return slices.DeleteFunc(records, func(r *Record) bool { return r == nil }), errors.Join(errs...)
}

func (r *Record) has(name line.Name) bool { return r.Line != nil && r.Line.ID == name.ID }

func (r *Record) shared() bool { return r.Line != nil && r.Line.Shared() }

// Pins yields the pins of a ref, or of every ref if ref is empty.
func (db *DB) Pins(ctx context.Context, repo cluster.RepoID, ref string) iter.Seq2[*Record, error] {
	r := refstore.Range{Kind: refstore.KindPin, Repo: repo}
	if ref != "" {
		r.Prefix = ref + "\x00"
	}
	return db.decoded(ctx, r)
}

// Page yields the first few records of a kind whose keys sort after a name.
func (db *DB) Page(ctx context.Context, repo cluster.RepoID, kind refstore.Kind, after string, limit int) iter.Seq2[*Record, error] {
	return db.decoded(ctx, refstore.Range{Kind: kind, Repo: repo, After: after, Limit: limit})
}

func (db *DB) decoded(ctx context.Context, r refstore.Range) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		for e, err := range db.store.List(ctx, r) {
			var record *Record
			if err == nil {
				record, err = Decode(e)
			}
			if !yield(record, err) || err != nil {
				return
			}
		}
	}
}

// A scan may be stopped early, so its first page is short. Each of the others is twice the last, up to maxRecordsPerPage.
var firstRecordsPerPage, maxRecordsPerPage = limit.Of(64, 7), limit.Of(1024, 56)

var tipsPerPage = limit.Of(16<<10, 112)

// Scan yields every ref of a repository, and then every pin. The caller may take its time over each.
func (db *DB) Scan(ctx context.Context, repo cluster.RepoID) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		for _, kind := range [...]refstore.Kind{refstore.KindRef, refstore.KindPin} {
			for r, err := range singly(db.Pages(ctx, repo, kind, "")) {
				if !yield(r, err) || err != nil {
					return
				}
			}
		}
	}
}

// Pages is Scan for the records of one kind whose keys sort after a name.
func (db *DB) Pages(ctx context.Context, repo cluster.RepoID, kind refstore.Kind, after string) iter.Seq2[[]*Record, error] {
	all := refstore.Range{Kind: kind, Repo: repo, After: after, Limit: firstRecordsPerPage}
	return func(yield func([]*Record, error) bool) {
		for page, err := range db.inPages(ctx, all, maxRecordsPerPage) {
			records := make([]*Record, len(page))
			for i := 0; i < len(page) && err == nil; i++ {
				records[i], err = Decode(page[i])
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(records, nil) {
				return
			}
		}
	}
}

// ScanTips is Scan for just the refs' tips, which are far smaller.
func (db *DB) ScanTips(ctx context.Context, repo cluster.RepoID) iter.Seq2[Tip, error] {
	all := refstore.Range{Kind: refstore.KindRef, Repo: repo, HeadBytes: db.HeadBytes(repo), Limit: tipsPerPage}
	return tipsOf(singly(db.inPages(ctx, all, tipsPerPage)))
}

// inPages lists all of a range, whose Limit is that of the first page. It holds no revision of a shard while it yields.
func (db *DB) inPages(ctx context.Context, r refstore.Range, maxLimit int) iter.Seq2[[]refstore.Entry, error] {
	return func(yield func([]refstore.Entry, error) bool) {
		for r := r; ; r.Limit = min(2*r.Limit, maxLimit) {
			var page []refstore.Entry
			for e, err := range db.store.List(ctx, r) {
				if err != nil {
					yield(nil, err)
					return
				}
				page, r.After = append(page, e), e.Key.Name
			}
			if !yield(page, nil) || len(page) < r.Limit {
				return
			}
		}
	}
}

// singly yields what some pages hold.
func singly[T any](pages iter.Seq2[[]T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for page, err := range pages {
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range page {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}
