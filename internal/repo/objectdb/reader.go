// Package objectdb is the object database: it finds and reads the roots, entries and objects that lines hold.
//
// There is no table of all a repository's objects. A request opens a [Reader], starts from the record of a ref,
// and searches a [Scope], which is a few spans of lines. So all that it finds was reached from a record (I4).
// To find one by id, [Reader.Locate] says which records to read. It goes by the shards' tables of commits, which roots.go fills.
//
// A pack may be compacted away under a slow request, which then plans again with [Reader.Replan]. The package
// also stores the results of compaction (rewrite.go), for workers and for a push that finds them behind.
package objectdb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/encoded"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/ahead"
	"coppice.dev/coppice/internal/support/budget"
)

// Store is a cluster's two stores and its cache, and this node's cache of objects. It is safe for concurrent use.
type Store struct {
	RefDB *refdb.DB
	Packs packstore.Store
	Cache cache.Cache
	// Keys returns the cluster's keys, with which a repository's landings are signed and its webhooks opened.
	Keys func() auth.Keys
	// RequestCompaction, if set, tells a worker that a line has packs to compact. It must not block.
	RequestCompaction func(cluster.RepoID, line.Name)
	// ConfirmPack, if not nil, is for packs that arrive at the pace of a client.
	ConfirmPack refdb.Confirm
	// Encoded and shunned are nil until TakeShortcuts. Shunned has the names of the layers of snapshots that have lately failed.
	Encoded *encoded.Cache
	shunned *sync.Map

	// shortening has, by its first pack, each compaction that Shorten has begun.
	shortening   singleflight.Group
	objects      *objectCache
	snapshotting singleflight.Group
}

// NewStore returns a Store that keeps up to cacheBytes of inflated objects.
func NewStore(refs *refdb.DB, packs packstore.Store, cacheBytes int64) *Store {
	noKeys := func() auth.Keys { return auth.Keys{} }
	return &Store{RefDB: refs, Packs: packs, Cache: refs.Cache(), Keys: noKeys, objects: newObjectCache(cacheBytes)}
}

// TakeShortcuts lets a new Store's readers end their chains of deltas in a cache, or in trunk's snapshot. Otherwise they read
// nothing but lines, as a check must.
func (s *Store) TakeShortcuts(cache *encoded.Cache) { s.Encoded, s.shunned = cache, new(sync.Map) }

// Aside returns a Store with a cache of objects of its own, for work that passes through old versions
// and must push out none that a push needs.
func (s *Store) Aside(cacheBytes int64) *Store {
	aside := NewStore(s.RefDB, s.Packs, cacheBytes)
	aside.Encoded, aside.shunned = s.Encoded, s.shunned
	return aside
}

// Reader reads one repository for one request, on one goroutine at a time. It opens each line and
// pack once.
type Reader struct {
	*Store
	Repo *cluster.Repo
	// SkipLost has searches pass over the packs that are known to be lost, as if they held nothing.
	SkipLost bool
	// LostBase, if not nil, returns the content of a delta's base that may have been in a lost pack.
	LostBase func(context.Context, object.ID) ([]byte, error)
	// Impatient has a search fail with refstore.ErrBuilding where it would wait for a table.
	Impatient bool
	// Awaited may be replaced with one that the other Readers of a request share.
	Awaited *Awaited
	packs   packstore.Store
	lines   map[line.ID]*Line
	// opened has every copy of a line that has been opened, since a plan may rest on several. It only grows.
	opened []*leasedLine
	// confined is set by Confine.
	confined []line.Mark
	// leasing is held to change those two, and by the lease's goroutine to read them.
	leasing sync.Mutex
}

// NewReader returns a Reader of a repository.
func (s *Store) NewReader(repo *cluster.Repo) *Reader {
	return s.NewReaderThrough(repo, s.Packs)
}

// NewReaderThrough returns a Reader that reads from a view of s.Packs, such as the uncached one.
func (s *Store) NewReaderThrough(repo *cluster.Repo, packs packstore.Store) *Reader {
	return &Reader{Store: s, Repo: repo, Awaited: new(Awaited), packs: packs, lines: map[line.ID]*Line{}}
}

// Line is an open line.
type Line struct {
	*line.Line
	reader *Reader
	packs  []*pack.Reader
	// opened is nil until the line's snapshot is first asked for.
	opened *openSnapshot
	// leased is nil unless the line is among its Reader's.
	leased *leasedLine
}

// Open returns an open line that holds all that l does. One request may meet copies of a record of several ages.
func (r *Reader) Open(l *line.Line) *Line { return r.openUpTo(l, l.Visible()) }

// openUpTo is Open for a caller who gives out no more than a prefix.
func (r *Reader) openUpTo(l *line.Line, last line.Position) *Line {
	open := r.lines[l.ID]
	if open == nil || open.isOutdatedBy(l) {
		open = &Line{Line: l, reader: r, packs: make([]*pack.Reader, len(l.Packs)), leased: r.noteOpened(l)}
		r.lines[l.ID] = open
	}
	open.leased.extend(last)
	return open
}

// borrowsMore reports whether l has a base, or more of one, that another copy of the line lacks. A fast-forward to a
// commit that can be borrowed changes nothing else.
func borrowsMore(l, other *line.Line) bool {
	return slices.ContainsFunc(l.Bases, func(base line.Base) bool {
		known, _ := other.Base(base.ID)
		return known.Position < base.Position
	})
}

func (l *Line) isOutdatedBy(other *line.Line) bool {
	if l.Len() < other.Len() || l.Rank < other.Rank {
		return true
	}
	return l.Len() == other.Len() && borrowsMore(other, l.Line)
}

// OpenPending opens a line that no record has yet, such as one with the bases that a push is giving it.
func (r *Reader) OpenPending(l *line.Line) *Line {
	pending := &Line{Line: l, reader: r, packs: make([]*pack.Reader, len(l.Packs))}
	if open := r.lines[l.ID]; open != nil && len(l.Packs) > 0 && len(open.Packs) > 0 && &open.Packs[0] == &l.Packs[0] {
		pending.packs = open.packs
	}
	return pending
}

// OpenBase opens the line that a base is on. It may be longer than the base.
func (r *Reader) OpenBase(ctx context.Context, base line.Base) (*Line, error) {
	if open := r.lines[base.ID]; open != nil && open.Lends(base) {
		open.leased.extend(base.Position)
		return open, nil
	}
	l, err := r.readBase(ctx, base)
	if err != nil {
		return nil, err
	}
	return r.openUpTo(l, base.Position), nil
}

// openBases opens those of some bases that a frontier has. It reads their records side by side, since a trunk that has merged
// large branches gives every branch a dozen bases, whose copies all lapse together.
func (r *Reader) openBases(ctx context.Context, bases []line.Base, f line.Frontier) error {
	var unread []line.Base
	for _, base := range bases {
		base.Position = f.At(base.ID)
		if open := r.lines[base.ID]; base.Position == 0 || open != nil && open.Lends(base) {
			continue
		}
		if record := r.RefDB.CachedBase(ctx, r.Repo.ID, base); record != nil {
			r.openUpTo(record.Line, base.Position)
		} else {
			unread = append(unread, base)
		}
	}
	if unread == nil {
		return nil
	}
	weightless := func(line.Base) int64 { return 0 }
	for l, err := range ahead.Load(ctx, ahead.Window{Items: len(unread)}, unread, weightless, r.readBase) {
		if err != nil {
			return err
		}
		r.openUpTo(l, f.At(l.ID))
	}
	return nil
}

func (r *Reader) readBase(ctx context.Context, base line.Base) (*line.Line, error) {
	record, err := r.RefDB.RecentBase(ctx, r.Repo.ID, base)
	if errors.Is(err, refdb.ErrNoLine) {
		// Only a borrower that has itself been reclaimed can outlive its base.
		err = fmt.Errorf("%w: %w", packstore.ErrGone, err)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the history of %s: %w", base.Ref, err)
	}
	return record.Line, nil
}

// Pack opens one of the line's packs.
func (l *Line) Pack(ctx context.Context, index int) (p *pack.Reader, err error) {
	if l.packs[index] == nil {
		l.packs[index], err = pack.Open(ctx, l.reader.packs, l.Packs[index].Location)
	}
	switch k := l.Packs[index]; {
	case !k.Lost:
	case err != nil:
		return nil, l.Intact(k.Last)
	case overhangs(l.packs[index], k): // A newer record may have it cut to size.
		return nil, fmt.Errorf("%w: %w", l.Intact(k.Last), packstore.ErrGone)
	}
	return l.packs[index], err
}

// findEntries searches one of the line's packs, and returns the pack too. A search for very many ids is
// sequential, since it touches most of the pack index.
func (l *Line) findEntries(ctx context.Context, index int, ids []object.ID) (*pack.Reader, []pack.Entry, error) {
	sequential := len(ids) > manyIDs
	if sequential && l.packs[index] == nil && !l.Packs[index].Lost {
		p, err := pack.Open(ctx, packstore.Sequential(l.reader.packs), l.Packs[index].Location)
		if err != nil {
			return nil, nil, err
		}
		l.packs[index] = p.Through(l.reader.packs)
	}
	p, err := l.Pack(ctx, index)
	if err != nil {
		return nil, nil, err
	}
	searched := p
	if sequential {
		searched = p.Sequential()
	}
	found, err := searched.FindEntries(ctx, ids)
	return p, found, err
}

// Release lets go of the blocks that the line's open packs remember.
func (l *Line) Release() {
	for _, p := range l.packs {
		if p != nil {
			p.Release()
		}
	}
}

// Root is a root, and the line that it was found on.
type Root struct {
	pack.Root
	Line *Line
}

// Mark is where the root is.
func (r Root) Mark() line.Mark { return line.Mark{Line: r.Line.ID, Position: r.Position} }

// Root returns the root at a position from 1 to Len.
func (l *Line) Root(ctx context.Context, at line.Position) (Root, error) {
	if err := budget.Work(ctx, budget.StepBytes); err != nil {
		return Root{}, err
	}
	p, err := l.Pack(ctx, l.PackAt(at))
	if err != nil {
		return Root{}, err
	}
	root, err := p.Root(ctx, at)
	return l.rootOf(root), err
}

func (l *Line) rootOf(stored pack.Root) Root {
	stored.Needs, stored.Covers = l.Bound(stored.Position, stored.Needs, stored.Covers)
	return Root{stored, l}
}

// Repo is the repository that the line belongs to.
func (l *Line) Repo() *cluster.Repo { return l.reader.Repo }
