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
	// hintSample is how many lines have their hints checked by a survey. For each that has lost some,
	// the next survey checks as many more.
	hintSample = 32
	// hintsPerRoot is how many of the lines that hints name for one root are looked at.
	hintsPerRoot = 64
	// rootsSideBySide is how many roots of one orphan are looked up at a time.
	rootsSideBySide = 16
)

var hintsPerPut = limit.Of(1024, 3)

// hintBatch gathers hints from several goroutines into few calls.
type hintBatch struct {
	store index.Store
	mu    sync.Mutex
	hints []index.Entry
}

func (b *hintBatch) add(ctx context.Context, h index.Entry) error {
	b.mu.Lock()
	b.hints = append(b.hints, h)
	full := len(b.hints) == hintsPerPut
	b.mu.Unlock()
	if full {
		return b.flush(ctx)
	}
	return nil
}

func (b *hintBatch) flush(ctx context.Context) error {
	b.mu.Lock()
	hints := b.hints
	b.hints = nil
	b.mu.Unlock()
	if len(hints) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return b.store.Put(ctx, hints...)
}

func removal(h index.Entry, stamp time.Time) index.Entry {
	return index.Entry{Key: h.Key, Member: h.Member, Stamp: stamp, Removed: true}
}

// uncachedReader is for reading what no request is likely to want next.
func (w *Worker) uncachedReader(repo *cluster.Repo) *objectdb.Reader {
	return w.ObjectDB.NewReaderThrough(repo, packstore.Uncached(w.ObjectDB.Packs))
}

// eachRoot visits the id of every root in some packs.
func (w *Worker) eachRoot(ctx context.Context, packs []packstore.Location, visit func(object.ID) error) error {
	for _, at := range packs {
		p, err := pack.Open(ctx, packstore.Uncached(w.ObjectDB.Packs), at)
		if err != nil {
			return err
		}
		after, last := p.Positions()
		for position := after + 1; position <= last; position++ {
			root, err := p.Root(ctx, position)
			if err == nil {
				err = visit(root.ID)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// dropHints removes the hints that lead to lines which have been reclaimed.
func (w *Worker) dropHints(ctx context.Context, removed []*refdb.Record) error {
	batch, now := hintBatch{store: w.ObjectDB.Index}, clock.Now()
	lines := slices.DeleteFunc(slices.Clone(removed), func(r *refdb.Record) bool { return r.Line == nil })
	each(ctx, "hint", lines, func(ctx context.Context, r *refdb.Record) error {
		var err error
		if r.Line.Shared() {
			err = batch.add(ctx, removal(refdb.SharedEntry(r), now))
		}
		return errors.Join(err, w.eachRoot(ctx, r.Locations(), func(id object.ID) error {
			return batch.add(ctx, removal(objectdb.RootEntry(r.Key.Repo, id, r.Line.Name, now), now))
		}))
	})
	return batch.flush(ctx)
}

// dropStrayHints removes the hints that were written beside an orphan, by a push that then failed.
func (w *Worker) dropStrayHints(ctx context.Context, orphan packstore.Location) error {
	repo := w.repo(orphan.Name.Repo)
	if repo == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	batch := hintBatch{store: w.ObjectDB.Index}
	var roots errgroup.Group
	roots.SetLimit(rootsSideBySide)
	err := w.eachRoot(ctx, []packstore.Location{orphan}, func(id object.ID) error {
		roots.Go(func() error { return w.dropStrayHint(ctx, &batch, repo, orphan.Name, id) })
		return ctx.Err()
	})
	err = cmp.Or(roots.Wait(), err)
	if errors.Is(err, packstore.ErrGone) || errors.Is(err, pack.ErrFormat) || errors.Is(err, pack.ErrDamaged) {
		err = nil // Its hold was swept after it was listed, or it is a piece of the ref log, which has no hints.
	}
	return errors.Join(err, batch.flush(ctx))
}

// dropStrayHint is dropStrayHints for one root of the orphan.
func (w *Worker) dropStrayHint(
	ctx context.Context, batch *hintBatch, repo *cluster.Repo, orphan packstore.Name, root object.ID,
) error {
	hints, err := w.rootHints(ctx, repo.ID, root)
	for _, h := range hints {
		// Another may be that of a second try, which is still under way.
		if !bytes.Equal(h.Value, objectdb.WrittenWith(orphan)) {
			continue
		}
		if holds, err := lineHolds(ctx, w.ObjectDB.NewReader(repo), objectdb.IndexedLine(h), root); err != nil {
			return err
		} else if !holds {
			// The removal is only just later, so that it loses to any push that writes the hint anew.
			if err := batch.add(ctx, removal(h, h.Stamp.Add(time.Nanosecond))); err != nil {
				return err
			}
		}
	}
	return err
}

func (w *Worker) rootHints(ctx context.Context, repo cluster.RepoID, id object.ID) ([]index.Entry, error) {
	hints, err := w.ObjectDB.Index.Get(ctx, objectdb.RootEntry(repo, id, line.Name{}, time.Time{}).Key, hintsPerRoot)
	if len(hints) > 0 && errors.Is(err, index.ErrIncomplete) {
		err = nil // At worst an entry is written again, or a stray one stays.
	}
	return hints, err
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

// rebuildHints checks a sample of lines, and returns how many had lost hints.
func (w *Worker) rebuildHints(ctx context.Context, c *census) int {
	var lost atomic.Int64
	each(ctx, "hint", c.sample, func(ctx context.Context, r *refdb.Record) error {
		repo := c.repos[r.Key.Repo]
		if repo == nil || r.Ref() == repo.Trunk {
			return nil
		}
		if sound, err := w.probeHints(ctx, repo, r.Line); sound || err != nil {
			return err
		}
		lost.Add(1)
		rebuiltHints.Inc()
		batch, now := hintBatch{store: w.ObjectDB.Index}, clock.Now()
		err := w.eachRoot(ctx, r.Locations(), func(id object.ID) error {
			return batch.add(ctx, objectdb.RootEntry(repo.ID, id, r.Line.Name, now))
		})
		return errors.Join(err, batch.flush(ctx))
	})
	return int(lost.Load())
}

// probeHints reports whether hints lead to a line from its last root, and from one drawn at random.
func (w *Worker) probeHints(ctx context.Context, repo *cluster.Repo, l *line.Line) (bool, error) {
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
		hints, err := w.rootHints(ctx, repo.ID, root.ID)
		leads := func(h index.Entry) bool { return objectdb.IndexedLine(h).ID == l.ID }
		if err != nil || len(hints) < hintsPerRoot && !slices.ContainsFunc(hints, leads) {
			return false, err
		}
	}
	return true, nil
}
