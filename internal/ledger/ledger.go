// Package ledger gives meaning to the ref store. It reads refs, moves them at one commit point (I3),
// keeps x and x/y apart, and upholds the writer's half of the fence (I5): every transaction that it
// sends says which epochs it relied on.
package ledger

import (
	"context"
	"errors"
	"iter"
	"strings"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/line"
	"coppice.dev/coppice/internal/refstore"
	"coppice.dev/coppice/internal/wire"
)

const (
	maxCachedCopies  = 8192
	maxCachedMarkers = 1 << 17
)

// ErrNoLine reports a line that was reclaimed, or was never published.
var ErrNoLine = errors.New("no such line")

// Ledger is the refs of every repository, as one node sees them. It is safe for concurrent use.
type Ledger struct {
	store   refstore.Store
	hints   hint.Store
	catalog cluster.Catalog

	// copies holds recent records of shared lines and of trunks.
	copies *otter.Cache[refstore.Key, *recent]
	// markers holds the epoch in which each marker was last seen to stand.
	markers *otter.Cache[refstore.Key, cluster.Epoch]
	// floor is the last one that refused a transaction. What is cached from below it is read again.
	floor atomic.Pointer[refstore.Fence]
}

// New returns a Ledger over a store.
func New(store refstore.Store, hints hint.Store, catalog cluster.Catalog) *Ledger {
	l := &Ledger{
		store: store, hints: hints, catalog: catalog,
		copies:  otter.Must(&otter.Options[refstore.Key, *recent]{MaximumSize: maxCachedCopies}),
		markers: otter.Must(&otter.Options[refstore.Key, cluster.Epoch]{MaximumSize: maxCachedMarkers}),
	}
	l.floor.Store(&refstore.Fence{})
	return l
}

// epoch is never zero, which in a Fence means "relied on nothing".
func (l *Ledger) epoch() cluster.Epoch { return max(l.store.Epoch(), 1) }

func refKey(repo cluster.RepoID, ref string) refstore.Key {
	return refstore.Key{Kind: refstore.KindRef, Repo: repo, Name: ref}
}

func holdKey(repo cluster.RepoID, ref string, id [12]byte) refstore.Key {
	return refstore.Key{Kind: refstore.KindHold, Repo: repo, Name: ref + "\x00" + string(id[:])}
}

func refOf(key refstore.Key) string {
	ref, _, _ := strings.Cut(key.Name, "\x00")
	return ref
}

// Read returns the current record of a ref, whose Kind says whether the ref exists.
func (l *Ledger) Read(ctx context.Context, repo cluster.RepoID, ref string) (*Record, error) {
	records, errs := l.read(ctx, 0, refKey(repo, ref))
	return records[0], errs[0]
}

// Guess returns a ref's record as this node's own copy of its shard has it, or nil if there is no such
// copy. It may be stale, and so is good only as the From of a Move.
func (l *Ledger) Guess(repo cluster.RepoID, ref string) *Record {
	e, ok := l.store.Peek(refKey(repo, ref))
	if !ok {
		return nil
	}
	r, _ := Decode(e) // A Read will report what is wrong with it.
	return r
}

// ReadAll is Read for several refs, in one trip to each shard. A ref has a record or an error.
func (l *Ledger) ReadAll(ctx context.Context, repo cluster.RepoID, refs []string) ([]*Record, []error) {
	return l.read(ctx, 0, refKeys(repo, refs)...)
}

func refKeys(repo cluster.RepoID, refs []string) []refstore.Key {
	keys := make([]refstore.Key, len(refs))
	for i, ref := range refs {
		keys[i] = refKey(repo, ref)
	}
	return keys
}

// read reads keys linearizably, and keeps the cached copies fresh on the way. If headBytes is set,
// the records that are not cached have only their Kind, Tip and Peeled.
func (l *Ledger) read(ctx context.Context, headBytes int, keys ...refstore.Key) ([]*Record, []error) {
	queries := make([]refstore.Query, len(keys))
	records, errs := make([]*Record, len(keys)), make([]error, len(keys))
	for i, key := range keys {
		queries[i] = refstore.Query{Key: key, HeadBytes: headBytes}
		if c, ok := l.copies.GetIfPresent(key); ok {
			records[i], queries[i] = c.record, refstore.Query{Key: key, Known: c.record.Version}
		}
	}
	seen := l.epoch()
	for i, result := range l.store.Read(ctx, queries...) {
		result.Key = keys[i]
		cached := records[i]
		switch {
		case result.Err != nil:
			records[i], errs[i] = nil, result.Err
			continue
		case queries[i].HeadBytes > 0:
			records[i] = &Record{Key: keys[i], Version: result.Version}
			if result.Version != refstore.Absent {
				errs[i] = records[i].decodeHead(wire.NewReader(result.Value))
			}
			continue
		case cached != nil && cached.Version == result.Version:
			again := *cached
			records[i] = &again
		default:
			if records[i], errs[i] = Decode(result.Entry); errs[i] != nil {
				continue
			}
		}
		records[i].Seen = seen
		if cached != nil || records[i].shared() {
			l.remember(records[i])
		}
	}
	return records, errs
}

// Tip is what a listing says about a ref.
type Tip struct {
	Ref string
	// ID is zero if the ref does not exist. Peeled is set if ID is an annotated tag.
	ID, Peeled object.ID
	// Err is set by Tips if the ref could not be read.
	Err error
}

// Tips reads the current tips of refs, in one trip to each shard.
func (l *Ledger) Tips(ctx context.Context, repo cluster.RepoID, refs []string) []Tip {
	records, errs := l.read(ctx, HeadBytes, refKeys(repo, refs)...)
	tips := make([]Tip, len(refs))
	for i, ref := range refs {
		if tips[i] = (Tip{Ref: ref, Err: errs[i]}); errs[i] == nil {
			tips[i].ID, tips[i].Peeled = records[i].Tip, records[i].Peeled
		}
	}
	return tips
}

// DecodeTip reads at least HeadBytes of what is stored under a ref's key. A marker has a zero ID.
func DecodeTip(e refstore.Entry) (Tip, error) {
	r := Record{Key: e.Key}
	err := r.decodeHead(wire.NewReader(e.Value))
	return Tip{Ref: e.Key.Name, ID: r.Tip, Peeled: r.Peeled}, err
}

// List yields the refs of a range in name order. It sets the range's Kind and HeadBytes itself.
func (l *Ledger) List(ctx context.Context, r refstore.Range) iter.Seq2[Tip, error] {
	r.Kind, r.HeadBytes = refstore.KindRef, HeadBytes
	return func(yield func(Tip, error) bool) {
		// Markers count against the store's limit and not against the caller's, so a range that
		// was cut short by them is taken up again.
		for r, refs := r, 0; ; {
			entries := 0
			for e, err := range l.store.List(ctx, r) {
				var tip Tip
				if err == nil {
					tip, err = DecodeTip(e)
				}
				if err != nil {
					yield(Tip{}, err)
					return
				}
				if entries, r.After = entries+1, tip.Ref; tip.ID.IsZero() {
					continue
				}
				if refs++; !yield(tip, nil) || refs == r.Limit {
					return
				}
			}
			if r.Limit == 0 || entries < r.Limit {
				return
			}
		}
	}
}

// Line returns the current record that has a line: its ref's, or the Former one.
func (l *Ledger) Line(ctx context.Context, repo cluster.RepoID, name line.Name) (*Record, error) {
	records, errs := l.read(ctx, 0, refKey(repo, name.Ref), holdKey(repo, name.Ref, name.ID))
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	for _, r := range records {
		if r.has(name) {
			return r, nil
		}
	}
	return nil, ErrNoLine
}

func (r *Record) has(name line.Name) bool { return r.Line != nil && r.Line.ID == name.ID }

func (r *Record) shared() bool { return r.Line != nil && r.Line.Shared() }

// Holds yields the holds of a ref, or of every ref if ref is empty.
func (l *Ledger) Holds(ctx context.Context, repo cluster.RepoID, ref string) iter.Seq2[*Record, error] {
	r := refstore.Range{Kind: refstore.KindHold, Repo: repo}
	if ref != "" {
		r.Prefix = ref + "\x00"
	}
	return func(yield func(*Record, error) bool) {
		for e, err := range l.store.List(ctx, r) {
			var hold *Record
			if err == nil {
				hold, err = Decode(e)
			}
			if !yield(hold, err) || err != nil {
				return
			}
		}
	}
}
