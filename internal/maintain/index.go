package maintain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// indexSample is how many lines have their index entries checked by a scan. For each that has lost some,
	// the next scan checks as many more.
	indexSample = 32
	// entriesPerRoot is how many of the lines that the index names for one root are looked at.
	entriesPerRoot = 64
	// rootsSideBySide is how many roots of one orphan are looked up at a time.
	rootsSideBySide = 16
)

var entriesPerPut = limit.Of(1024, 3)

// entryBatch gathers entries from several goroutines into few calls.
type entryBatch struct {
	store   index.Store
	mu      sync.Mutex
	entries []index.Entry
}

func (b *entryBatch) add(ctx context.Context, entry index.Entry) error {
	b.mu.Lock()
	b.entries = append(b.entries, entry)
	full := len(b.entries) == entriesPerPut
	b.mu.Unlock()
	if full {
		return b.flush(ctx)
	}
	return nil
}

func (b *entryBatch) flush(ctx context.Context) error {
	b.mu.Lock()
	entries := b.entries
	b.entries = nil
	b.mu.Unlock()
	if len(entries) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return b.store.Put(ctx, entries...)
}

func removal(entry index.Entry, stamp time.Time) index.Entry {
	return index.Entry{Key: entry.Key, Member: entry.Member, Stamp: stamp, Removed: true}
}

// uncachedReader is for reading what no request is likely to want next.
func (w *Worker) uncachedReader(repo *cluster.Repo) *objectdb.Reader {
	return w.ObjectDB.NewReaderThrough(repo, packstore.Uncached(w.ObjectDB.Packs))
}

// eachRoot visits every root in some packs.
func (w *Worker) eachRoot(ctx context.Context, packs []packstore.Location, visit func(pack.Root) error) error {
	for _, at := range packs {
		p, err := pack.Open(ctx, packstore.Uncached(w.ObjectDB.Packs), at)
		if err != nil {
			return err
		}
		after, last := p.Positions()
		for position := after + 1; position <= last; position++ {
			root, err := p.Root(ctx, position)
			if err == nil {
				err = visit(root)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// dropEntries removes the index entries that lead to lines which have been reclaimed.
func (w *Worker) dropEntries(ctx context.Context, removed []*refdb.Record) error {
	batch, now := entryBatch{store: w.ObjectDB.Index}, clock.Now()
	lines := slices.DeleteFunc(slices.Clone(removed), func(r *refdb.Record) bool { return r.Line == nil || r.Kind == refdb.Archive })
	each(ctx, "index", lines, func(ctx context.Context, r *refdb.Record) error {
		var err error
		if r.Line.Shared() {
			err = errors.Join(batch.add(ctx, removal(refdb.SharedEntry(r), now)),
				batch.add(ctx, removal(refdb.SharedNameEntry(r), now)))
		}
		return errors.Join(err, w.eachRoot(ctx, r.Locations(), func(root pack.Root) error {
			return batch.add(ctx, removal(objectdb.RootEntry(r.Key.Repo, root.ID, r.Line.Name, now), now))
		}))
	})
	return batch.flush(ctx)
}

// dropOrphanEntries removes the index entries that were written beside an orphan, by a push that then failed.
func (w *Worker) dropOrphanEntries(ctx context.Context, orphan packstore.Location) error {
	repo := w.repo(orphan.Name.Repo)
	if repo == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	batch := entryBatch{store: w.ObjectDB.Index}
	var roots errgroup.Group
	roots.SetLimit(rootsSideBySide)
	err := w.eachRoot(ctx, []packstore.Location{orphan}, func(root pack.Root) error {
		roots.Go(func() error { return w.dropOrphanEntry(ctx, &batch, repo, orphan.Name, root.ID) })
		return ctx.Err()
	})
	err = cmp.Or(roots.Wait(), err)
	if errors.Is(err, packstore.ErrGone) || errors.Is(err, pack.ErrFormat) || errors.Is(err, pack.ErrDamaged) {
		err = nil // Its pin expired after it was listed, or it is a piece of the ref log, which is not indexed.
	}
	return errors.Join(err, batch.flush(ctx))
}

// dropOrphanEntry is dropOrphanEntries for one root of the orphan.
func (w *Worker) dropOrphanEntry(
	ctx context.Context, batch *entryBatch, repo *cluster.Repo, orphan packstore.Name, root object.ID,
) error {
	entries, err := w.rootEntries(ctx, repo.ID, root)
	for _, entry := range entries {
		// Another may be that of a second try, which is still under way.
		if !bytes.Equal(entry.Value, objectdb.WrittenWith(orphan)) {
			continue
		}
		if holds, err := lineHolds(ctx, w.ObjectDB.NewReader(repo), objectdb.IndexedLine(entry), root); err != nil {
			return err
		} else if !holds {
			// The removal is only just later, so that it loses to any push that writes the entry anew.
			if err := batch.add(ctx, removal(entry, entry.Stamp.Add(time.Nanosecond))); err != nil {
				return err
			}
		}
	}
	return err
}

func (w *Worker) rootEntries(ctx context.Context, repo cluster.RepoID, id object.ID) ([]index.Entry, error) {
	entries, err := w.ObjectDB.Index.Get(ctx, objectdb.RootEntry(repo, id, line.Name{}, time.Time{}).Key, entriesPerRoot)
	if len(entries) > 0 && errors.Is(err, index.ErrIncomplete) {
		err = nil // At worst an entry is written again, or an unused one stays.
	}
	return entries, err
}

func lineHolds(ctx context.Context, reader *objectdb.Reader, name line.Name, root object.ID) (bool, error) {
	r, err := reader.RefDB.Line(ctx, reader.Repo.ID, name)
	if errors.Is(err, refdb.ErrNoLine) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_, found, err := objectdb.Scope{reader.Open(r.Line).Whole()}.FindRoot(ctx, root)
	return found, err
}

// rebuildIndex checks a sample of lines, and returns how many had lost index entries.
func (w *Worker) rebuildIndex(ctx context.Context, scan *shardScan) int {
	var lost atomic.Int64
	each(ctx, "index", scan.sample, func(ctx context.Context, r *refdb.Record) error {
		repo := scan.repos[r.Key.Repo]
		if repo == nil {
			return nil
		}
		rootsLost, err := w.restoreRoots(ctx, repo, r)
		if rootsLost {
			lost.Add(1)
			reindexedLines.Inc()
		}
		return err
	})
	return int(lost.Load())
}

// restoreRoots writes the entries of all a line's roots again, with what they stand for, if it finds any lost.
func (w *Worker) restoreRoots(ctx context.Context, repo *cluster.Repo, r *refdb.Record) (lost bool, _ error) {
	if r.Ref() == repo.Trunk || r.Line.Len() == 0 {
		return false, nil
	}
	if sound, err := w.probeIndex(ctx, repo, r.Line); sound || err != nil {
		return false, err
	}
	batch, now := entryBatch{store: w.ObjectDB.Index}, clock.Now()
	err := w.eachRoot(ctx, r.Locations(), func(root pack.Root) error {
		return batch.add(ctx, objectdb.RootEntry(repo.ID, root.ID, r.Line.Name, now))
	})
	return true, errors.Join(err, batch.flush(ctx))
}

// probeIndex reports whether the index leads to a line from its last root, and from one drawn at random.
func (w *Worker) probeIndex(ctx context.Context, repo *cluster.Repo, l *line.Line) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	open := w.uncachedReader(repo).Open(l)
	for _, position := range slices.Compact([]line.Position{l.Len(), 1 + rand.N(l.Len())}) {
		root, err := open.Root(ctx, position)
		if errors.Is(err, packstore.ErrGone) {
			return false, refdb.ErrOutdated
		} else if err != nil {
			return false, err
		}
		entries, err := w.rootEntries(ctx, repo.ID, root.ID)
		leads := func(entry index.Entry) bool { return objectdb.IndexedLine(entry).ID == l.ID }
		if err != nil || len(entries) < entriesPerRoot && !slices.ContainsFunc(entries, leads) {
			return false, err
		}
	}
	return true, nil
}
