package fetch

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
)

// To show that an object does not exist takes an exhaustive search of the repository, and one search does for many
// objects. So a request that finds another searching on its node waits for the next shared search, which looks for
// all that the waiting requests lack. That search begins after they did, so its answer is as good as their own. It
// runs for as long as any of them waits, and then rests for as long as all its searchers took, so any number of
// mistyped ids cost less than a core. It says where an object is as soon as it finds one, so no request has to search again.
const (
	maxSharedIDs      = 256
	maxSearchRestarts = 8
	// A search mostly waits for calls, so a shared one is made by several searchers, which take headsPerShare at a time.
	sharedSearchers = 4
	headsPerShare   = 512
)

// sharedSearches are the shared exhaustive searches of one node.
type sharedSearches struct {
	// active counts the node's exhaustive searches, shared or not, the waiting and the resting among them.
	active atomic.Int64
	// running lets one shared search go at a time.
	running chan struct{}

	mu   sync.Mutex
	next map[cluster.RepoID]*sharedSearch
}

type sharedSearch struct {
	ids  set
	done chan struct{}
	// waiters counts the requests that want its answer. The last to leave cancels it.
	waiters int
	cancel  context.CancelFunc
	// absent holds the ids that do not exist. It is empty if the search did not reach its end.
	absent set

	mu sync.Mutex
	// holders has a line for each id that has been found, and news is closed when it gains one.
	holders map[object.ID]line.Name
	news    chan struct{}
}

func (b *sharedSearch) accept(w want) (bool, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holders[w.id] = w.line.Name
	close(b.news)
	b.news = make(chan struct{})
	return true, nil
}

// holdersOf returns a line for each of some ids that has been found so far.
func (b *sharedSearch) holdersOf(ids []object.ID) (names []line.Name, news <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, id := range ids {
		if name, found := b.holders[id]; found {
			names = append(names, name)
		}
	}
	return names, b.news
}

// askSharedSearch returns a refusal if a shared search shows that something wanted does not exist. Otherwise
// it returns the lines on which that found any, and for the rest the search must go on by itself.
func (s *search) askSharedSearch(ctx context.Context) ([]line.Name, error) {
	if !s.mayShare() {
		return nil, nil
	}
	batch := s.fetcher.joinSharedSearch(s.Repo, s.remaining())
	if batch == nil {
		return nil, nil
	}
	defer s.fetcher.leaveSharedSearch(s.Repo, batch)
	for ended := false; ; {
		holders, news := batch.holdersOf(s.remaining())
		if ended || len(holders) == len(s.missing) {
			return holders, nil
		}
		select {
		case <-news:
		case <-batch.done:
			if i := slices.IndexFunc(s.remaining(), batch.absent.has); i >= 0 {
				return nil, errNotOurRef(s.remaining()[i])
			}
			ended = true
		case <-s.fetcher.closing:
			return nil, errClosing
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *search) mayShare() bool {
	return len(s.missing) <= fewIDs && s.fetcher.unfinished.get(s.progressKey()) == nil
}

// isGathering reports whether any request waits for a repository's next shared search.
func (s *sharedSearches) isGathering(repo *cluster.Repo) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.next[repo.ID] != nil
}

// joinSharedSearch returns nil if no one else is searching exhaustively, or the next shared search is full.
func (f *Fetcher) joinSharedSearch(repo *cluster.Repo, ids []object.ID) *sharedSearch {
	shared := &f.shared
	shared.mu.Lock()
	defer shared.mu.Unlock()
	batch := shared.next[repo.ID]
	if batch == nil && shared.active.Load() > 0 {
		ctx, cancel := context.WithCancel(context.Background())
		batch = &sharedSearch{
			ids: set{}, done: make(chan struct{}), cancel: cancel,
			holders: map[object.ID]line.Name{}, news: make(chan struct{}),
		}
		shared.next[repo.ID] = batch
		shared.active.Add(1)
		go f.runSharedSearch(ctx, repo, batch)
	}
	if batch == nil || len(batch.ids) >= maxSharedIDs {
		return nil
	}
	for _, id := range ids {
		batch.ids.add(id)
	}
	batch.waiters++
	return batch
}

func (f *Fetcher) leaveSharedSearch(repo *cluster.Repo, batch *sharedSearch) {
	shared := &f.shared
	shared.mu.Lock()
	defer shared.mu.Unlock()
	batch.waiters--
	if batch.waiters == 0 {
		batch.cancel()
		shared.closeToOthers(repo, batch)
	}
}

// closeToOthers needs mu.
func (s *sharedSearches) closeToOthers(repo *cluster.Repo, batch *sharedSearch) {
	if s.next[repo.ID] == batch {
		delete(s.next, repo.ID)
	}
}

func (f *Fetcher) runSharedSearch(ctx context.Context, repo *cluster.Repo, batch *sharedSearch) {
	shared := &f.shared
	defer shared.active.Add(-1)
	select {
	case shared.running <- struct{}{}:
	case <-ctx.Done():
		return
	}
	defer func() { <-shared.running }()
	shared.mu.Lock()
	shared.closeToOthers(repo, batch)
	shared.mu.Unlock()

	began := time.Now()
	batch.absent = f.findAbsent(ctx, repo, batch)
	close(batch.done)
	time.Sleep(sharedSearchers * time.Since(began))
}

// findAbsent returns those of a shared search's ids that no record's line holds, or none if it cannot tell.
func (f *Fetcher) findAbsent(ctx context.Context, repo *cluster.Repo, batch *sharedSearch) set {
	defer panics.Catch(nil)
	exhaustiveSearches.Inc()
	searchers := make([]*search, sharedSearchers)
	for i := range searchers {
		session := &session{Request: Request{Repo: repo}, fetcher: f, reader: f.store.NewReader(repo), usage: &usage{}}
		s := session.newSearch(slices.Collect(maps.Keys(batch.ids)), batch.accept)
		s.content, s.shared, s.releasePermit = true, true, func() {}
		searchers[i] = s
	}
	// Nearly every line borrows from trunk, and its filter rules nothing out until that has been searched.
	_ = searchers[0].onLatestTrunk(ctx) // The scan meets any error again.
	for _, s := range searchers {
		s.searched, s.failure = maps.Clone(searchers[0].searched), nil
	}
	for at, left := (cursor{}), maxScannedKeys; at.kind < len(scannedKinds); {
		var tips, others []refdb.Head
		for head, err := range searchers[0].heads(ctx, &at, &left) {
			switch {
			case err != nil:
				return nil
			case batch.ids.has(head.Tip):
				tips = append(tips, head)
			default:
				others = append(others, head)
			}
		}
		if scanTogether(ctx, searchers, slices.Concat(tips, others)) != nil || left < 0 {
			return nil
		}
	}
	absent := maps.Clone(batch.ids)
	for id := range batch.holders {
		delete(absent, id)
	}
	return absent
}

// scanTogether has each of some heads scanned by one of some searches. It fails if any of that is left undone.
func scanTogether(ctx context.Context, searchers []*search, heads []refdb.Head) error {
	shares := slices.Collect(slices.Chunk(heads, min(len(heads)/len(searchers)+1, headsPerShare)))
	var taken atomic.Int64
	scans, ctx := errgroup.WithContext(ctx)
	for _, s := range searchers {
		scans.Go(func() (err error) {
			defer panics.Catch(&err)
			for i := taken.Add(1) - 1; i < int64(len(shares)) && err == nil; i = taken.Add(1) - 1 {
				// A later attempt passes over what an earlier one has searched.
				err = s.reader.Replan(maxSearchRestarts, func() error { return s.scan(ctx, listed(shares[i])) }, nil)
				err = cmp.Or(err, s.failure)
			}
			return err
		})
	}
	return scans.Wait()
}

func listed(heads []refdb.Head) iter.Seq2[refdb.Head, error] {
	return func(yield func(refdb.Head, error) bool) {
		for i := 0; i < len(heads) && yield(heads[i], nil); i++ {
		}
	}
}
