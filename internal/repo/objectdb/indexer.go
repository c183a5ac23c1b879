package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// Indexer names the consumer of the shards' feed that derives the index's entries for roots. IndexRoots is its Take.
	Indexer = "indexer"
	// linesIndexedAtOnce bounds the packs that one shard's indexer has open. A batch of a rescan has a thousand lines,
	// which may be in a bucket.
	linesIndexedAtOnce = 128
	// entryBytes is about what an entry takes in memory, beside its member.
	entryBytes = 192

	// A hint lasts for hintTTL, so none has to be removed if its push fails. It is stamped hintAge in the past, so that the
	// indexer's entry takes its place whatever the clocks say.
	hintTTL = time.Hour
	hintAge = 20 * 365 * 24 * time.Hour
)

// RootEntry says that a line holds a root. Those of trunk's lines have none, as every search looks there.
func RootEntry(repo cluster.RepoID, id object.ID, on line.Name, stamp time.Time) index.Entry {
	return index.Entry{Key: rootKey(repo, id), Member: string(on.ID[:]) + on.Ref, Stamp: stamp}
}

// RootHint is the RootEntry that a push writes beside its swap, so that no one need wait for the indexer.
func RootHint(repo cluster.RepoID, id object.ID, on line.Name) index.Entry {
	hint := RootEntry(repo, id, on, clock.Now().Add(-hintAge))
	hint.TTL, hint.Consistency = hintAge+hintTTL, index.OneCopy
	return hint
}

// strictEntry is the RootEntry on which the proof of a miss rests.
func strictEntry(repo cluster.RepoID, id object.ID, on line.Name, stamp time.Time) index.Entry {
	entry := RootEntry(repo, id, on, stamp)
	entry.Consistency = index.Strict
	return entry
}

func rootKey(repo cluster.RepoID, id object.ID) index.Key {
	return index.Key{Kind: index.KindRoot, Repo: repo, Name: string(object.SHA1.Bytes(&id))}
}

func topicOf(key index.Key) refstore.Topic { return refstore.Topic(key.Partition()) }

// growth is the part of a record's line after some position.
type growth struct {
	*refdb.Record
	after line.Position
}

// IndexRoots returns once the index has, durably, an entry for each root that a batch has added to any line. It leaves in the
// backlog those whose partitions seem to be down, so that they hold up no others.
func (s *Store) IndexRoots(ctx context.Context, b refstore.Batch) error {
	grown, err := growthIn(b)
	if err != nil {
		return err
	}
	entries := index.Batch{Store: s.Index}
	write := func(e index.Entry) error {
		if !s.Index.LacksQuorum(e.Key) || b.Backlog.IsFull() {
			return entries.Add(ctx, e)
		}
		put := func(ctx context.Context) error { return s.Index.Put(ctx, e) }
		return b.Backlog.Add(ctx, topicOf(e.Key), entryBytes+len(e.Member), put)
	}
	lines, indexing := panics.WithContext(ctx)
	lines.SetLimit(linesIndexedAtOnce)
	for _, g := range grown {
		lines.Go(func() error { return s.indexGrowth(indexing, write, g) })
	}
	return cmp.Or(lines.Wait(), entries.Flush(ctx))
}

// growthIn returns what a batch adds to lines. One that only moves from its ref to a pin does not grow.
func growthIn(b refstore.Batch) (grown []growth, _ error) {
	indexed := map[refdb.LineKey]*refdb.Record{}
	see := func(e refstore.Entry, isNew bool) error {
		r, err := refdb.Decode(e)
		if err != nil || r.Kind != refdb.Live && r.Kind != refdb.FormerLine {
			return err
		}
		g := growth{Record: r}
		if was := indexed[r.LineKey()]; was != nil && was.Line.FirstLost() == nil { // or it may have regained roots
			g.after = was.Line.Len()
		}
		if isNew && g.after < r.Line.Len() {
			grown = append(grown, g)
		}
		indexed[r.LineKey()] = r
		return nil
	}
	for _, c := range b.Changes {
		if err := cmp.Or(see(c.Before, false), see(c.Entry, true)); err != nil {
			return nil, err
		}
	}
	clear(indexed) // A rescan takes nothing for indexed.
	for _, e := range b.Rescanned {
		if err := see(e, true); err != nil {
			return nil, err
		}
	}
	return grown, nil
}

// indexGrowth reads the new roots from their packs, or fails. If a pack cannot be read, the line's present record says
// whether another has taken its place.
func (s *Store) indexGrowth(ctx context.Context, write func(index.Entry) error, g growth) error {
	repo, err := s.RefDB.Repo(g.Key.Repo)
	if repo == nil || g.Ref() == repo.Trunk {
		return err
	}
	stamp := g.Time
	if g.Line.Born < s.RefDB.Recovered() { // The recovery may have brought it back after its entries were removed.
		stamp = clock.Now()
	}
	add := func(root pack.Root) error { return write(strictEntry(repo.ID, root.ID, g.Line.Name, stamp)) }
	for g.after < g.Line.Len() {
		k := g.Line.Packs[g.Line.PackAt(g.after+1)]
		if failure := s.EachRoot(ctx, k.Location, g.after, add); failure != nil {
			now, err := s.RefDB.Line(ctx, repo.ID, g.Line.Name)
			if errors.Is(err, refdb.ErrNoLine) {
				return nil
			} else if err != nil {
				return err
			}
			g.Record = now
			i := slices.IndexFunc(now.Line.Packs, func(named line.Pack) bool { return named.Equal(k.Location) && named.After == k.After })
			if i < 0 {
				continue
			}
			err = s.passOver(ctx, now.Line.Name, now.Line.Packs[i], failure)
			if err == nil && !now.Tip.IsZero() { // Whoever was listed the tip must hear that it is lost, and not that it does not exist.
				err = add(pack.Root{ID: now.Tip})
			}
			if err != nil {
				return fmt.Errorf("indexing %s: %w", g.Ref(), err)
			}
		}
		g.after = k.Last
	}
	return nil
}

// passOver fails unless the indexer may go on without a pack that it could not read. It may once the pack is marked as
// lost, since the line is indexed again when the mark comes off.
func (s *Store) passOver(ctx context.Context, name line.Name, k line.Pack, failure error) error {
	if k.Lost {
		return nil
	}
	if errors.Is(failure, pack.ErrDamaged) { // Its checksums are sound, so no wait would mend it.
		slog.ErrorContext(ctx, "a pack is malformed, and its commits are not indexed; run `coppice fsck`", "ref", name.Ref, "error", failure)
		return nil
	}
	_, err := s.NoteReadBack(ctx, name, k, failure)
	return err
}

// EachRoot visits a pack's roots after some position.
func (s *Store) EachRoot(ctx context.Context, at packstore.Location, after line.Position, visit func(pack.Root) error) error {
	p, err := pack.Open(ctx, s.inPassing(at), at)
	if err != nil {
		return err
	}
	before, last := p.Positions()
	for position := max(before, after) + 1; position <= last; position++ {
		root, err := p.Root(ctx, position)
		if err == nil {
			err = visit(root)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Reindex has the indexer write every entry again if the index has open gaps, and returns those that it closed. Concurrent
// callers share one. Each of its calls has a timeout, and none is a request's to pay for or to cut short.
func (s *Store) Reindex() ([]index.Gap, error) {
	closed, err, _ := s.reindexing.Do("", func() (any, error) {
		return index.CloseGaps(context.Background(), s.Index, func(ctx context.Context) error {
			reindexings.Inc()
			return s.RefDB.Feed().Rescan(ctx, Indexer)
		})
	})
	return closed.([]index.Gap), err
}

// AwaitReindex is Reindex, but stops waiting for it when ctx ends.
func (s *Store) AwaitReindex(ctx context.Context) ([]index.Gap, error) {
	var closed []index.Gap
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer panics.Catch(&err)
		closed, err = s.Reindex()
	}()
	select {
	case <-done:
		return closed, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ReindexIfLost calls Reindex if a random partition has an open gap. All then may, as after a restart of every node.
func (s *Store) ReindexIfLost(ctx context.Context) error {
	_, gaps, err := index.GetWithGaps(ctx, s.Index, rootKey(0, object.ID{byte(rand.N(256)), byte(rand.N(256))}))
	if err == nil && len(gaps.Open) > 0 {
		_, err = s.Reindex()
	}
	return err
}
