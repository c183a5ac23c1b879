package fetch

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/panics"
)

// To show that an object does not exist takes an exhaustive search of the repository, and one search does for many
// objects. So a request that finds another searching on its node waits for the next shared search, which looks for
// all that the waiting requests lack. That search begins after they did, so its answer is as good as their own. It
// runs for as long as any of them waits, and then rests for as long as it took, which bounds what any number of
// mistyped ids can cost.
const (
	maxSharedIDs      = 256
	maxSearchRestarts = 8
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
}

// askSharedSearch returns a refusal if a shared search shows that something wanted does not exist. Otherwise
// the search must go on by itself.
func (s *search) askSharedSearch(ctx context.Context) error {
	if len(s.missing) > fewIDs || s.fetcher.unfinished.get(s.progressKey()) != nil {
		return nil
	}
	batch := s.fetcher.joinSharedSearch(s.Repo, s.remaining())
	if batch == nil {
		return nil
	}
	defer s.fetcher.leaveSharedSearch(s.Repo, batch)
	select {
	case <-batch.done:
	case <-s.fetcher.closing:
		return errClosing
	case <-ctx.Done():
		return ctx.Err()
	}
	if i := slices.IndexFunc(s.remaining(), batch.absent.has); i >= 0 {
		return errNotOurRef(s.remaining()[i])
	}
	return nil
}

// joinSharedSearch returns nil if no one else is searching exhaustively, or the next shared search is full.
func (f *Fetcher) joinSharedSearch(repo *cluster.Repo, ids []object.ID) *sharedSearch {
	shared := &f.shared
	shared.mu.Lock()
	defer shared.mu.Unlock()
	batch := shared.next[repo.ID]
	if batch == nil && shared.active.Load() > 0 {
		ctx, cancel := context.WithCancel(context.Background())
		batch = &sharedSearch{ids: set{}, done: make(chan struct{}), cancel: cancel}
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
	batch.absent = f.findAbsent(ctx, repo, slices.Collect(maps.Keys(batch.ids)))
	close(batch.done)
	time.Sleep(time.Since(began))
}

// findAbsent returns those of some ids that no record's line holds, or none if it cannot tell.
func (f *Fetcher) findAbsent(ctx context.Context, repo *cluster.Repo, ids []object.ID) set {
	defer panics.Catch(nil)
	session := &session{Request: Request{Repo: repo}, fetcher: f, reader: f.store.NewReader(repo), usage: &usage{}}
	s := session.newSearch(ids, func(want) (bool, error) { return true, nil })
	s.content, s.shared, s.releasePermit = true, true, func() {}
	exhaustiveSearches.Inc()
	var at cursor
	err := s.reader.Replan(maxSearchRestarts, func() error {
		at = cursor{} // A later attempt passes over what an earlier one has searched.
		return s.scanFrom(ctx, &at)
	}, nil)
	if err != nil || s.failure != nil || at.kind != len(scannedKinds) {
		return nil
	}
	return s.missing
}
