package objectdb_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

func entryOf(r *refdb.Record) refstore.Entry {
	return refstore.Entry{Key: r.Key, Version: r.Version, Value: r.Encode()}
}

// A restore writes a ref's last tip first, and then appends its packs.
func TestALineThatGrowsByOneCommitOtherThanItsTipIsIndexed(t *testing.T) {
	s := newSite(t)
	s.push(topic)
	before := s.Record(topic)
	added := s.git.Commit(pushtest.Files{"more": "1"}, before.Tip)
	s.pusher.Push(topic, added, s.git.Pack(added, before.Tip))
	after, store := *s.Record(topic), s.Gateway(s.Refs, s.Packs).Store
	after.Tip, store.Index = object.ID{9}, index.NewMemory()
	err := store.IndexRoots(t.Context(), refstore.Batch{Changes: []refstore.Change{{Before: entryOf(before), Entry: entryOf(&after)}}})
	if lines, _ := store.NewReader(s.Repo).IndexedLines(t.Context(), added); len(lines) != 1 {
		t.Errorf("the index names the lines %v (%v)", lines, err)
	}
}

func TestTheIndexerFollowsAPackThatHasMovedSinceItsBatch(t *testing.T) {
	s := newSite(t)
	s.push(topic)
	before := s.Record(topic)
	if _, err := s.Store.Compact(t.Context(), before.Line.Name, before.Line.Packs, s.Packs); err != nil {
		t.Fatal(err)
	}
	s.Packs.Delete(t.Context(), before.Locations()...)
	store := s.Gateway(s.Refs, s.Packs).Store
	store.Index = index.NewMemory()
	err := store.IndexRoots(t.Context(), refstore.Batch{Rescanned: []refstore.Entry{entryOf(before)}})
	if lines, _ := store.NewReader(s.Repo).IndexedLines(t.Context(), before.Tip); len(lines) != 1 || s.Record(topic).Line.FirstLost() != nil {
		t.Errorf("the index names the lines %v, or a pack is marked as lost (%v)", lines, err)
	}
}

type unreadablePacks struct {
	packstore.Store
	failure error
}

func (s unreadablePacks) ReadBlocks(context.Context, packstore.Location, int64, int) ([][]byte, error) {
	return nil, s.failure
}

func TestTheIndexerPassesOverAPackOnlyOnceItIsMarkedAsLost(t *testing.T) {
	for failure, lost := range map[error]bool{packstore.ErrGone: false, &packstore.NoCopyError{Cause: packstore.ErrGone}: true} {
		s := newSite(t)
		s.push(topic)
		store := s.Gateway(s.Refs, unreadablePacks{s.Packs, failure}).Store
		err := store.IndexRoots(t.Context(), refstore.Batch{Rescanned: []refstore.Entry{entryOf(s.Record(topic))}})
		if marked := s.Record(topic).Line.FirstLost() != nil; marked != lost || (err == nil) != lost {
			t.Errorf("every holder has answered: %t; the pack is marked: %t, and the batch ended with %v", lost, marked, err)
		}
	}
}

// endlessRescan is a store whose indexer is always at work.
type endlessRescan struct{ refstore.Store }

func (endlessRescan) AwaitConsumer(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestARequestDoesNotWaitOutALongRescan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute-time.Second)
		defer cancel()
		reader := s.Gateway(endlessRescan{s.Refs}, s.Packs).Store.NewReader(s.Repo)
		for _, absent := range []object.ID{{1}, {2}} {
			err := reader.Locate(ctx, objectdb.Search{
				IDs:   []object.ID{absent},
				Lacks: func(object.ID) bool { return true },
				Try:   func(context.Context, []*refdb.Record) error { return nil },
			})
			if !errors.Is(err, refstore.ErrUnavailable) || ctx.Err() != nil {
				t.Errorf("the search ended with %v", err)
			}
		}
	})
}

// holedIndex takes no writes in the partition of one set.
type holedIndex struct {
	index.Store
	hole index.Key
}

func (s holedIndex) LacksQuorum(key index.Key) bool { return key.Partition() == s.hole.Partition() }

func (s holedIndex) Put(ctx context.Context, entries ...index.Entry) error {
	if slices.ContainsFunc(entries, func(e index.Entry) bool { return s.LacksQuorum(e.Key) }) {
		return index.ErrUnavailable
	}
	return s.Store.Put(ctx, entries...)
}

func TestAPartitionThatTakesNoWritesStopsOnlyItsOwnShortIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		held, store, backlog := s.push(topic), s.Gateway(s.Refs, s.Packs).Store, refstore.NewBacklog()
		r := s.Record(topic)
		store.Index = holedIndex{s.Index, objectdb.RootHint(s.Repo.ID, held, r.Line.Name).Key}
		if err := store.IndexRoots(t.Context(), refstore.Batch{Rescanned: []refstore.Entry{entryOf(r)}, Backlog: backlog}); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		gateway := s.Gateway(awaited{s.Refs, func() error { return &refstore.OwedError{Topics: backlog.Stuck()} }}, s.Packs)
		for _, id := range []object.ID{r.Tip, held} {
			short, _ := object.ParseAbbreviation(id.String()[:9])
			ids, err := gateway.Store.NewReader(s.Repo).Expand(t.Context(), short)
			if (err != nil) != (id == held) || err == nil && !slices.Equal(ids, []object.ID{id}) {
				t.Errorf("in the partition that is down: %t; the short id leads to %v (%v)", id == held, ids, err)
			}
		}
		s.expect(gateway, held, false, index.ErrIncomplete)
		s.expect(gateway, object.ID{r.Tip[0], r.Tip[1]}, false, nil)
		reader, began := gateway.Store.NewReader(s.Repo), time.Now()
		for range 20 {
			_, _, _ = reader.LocateRoot(t.Context(), held)
		}
		if _, _, err := reader.LocateRoot(t.Context(), object.ID{r.Tip[0], r.Tip[1]}); err != nil || time.Since(began) > 10*time.Second {
			t.Errorf("one request waited %v for that partition, and was then told of another: %v", time.Since(began), err)
		}
	})
}
