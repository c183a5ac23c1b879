package fetch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/panics"
)

// To show that an object does not exist takes a sweep of the whole repository, and one sweep does for many
// objects. So a search that finds another sweeping on its node waits for the next shared sweep, which looks
// for all that the waiting searches lack. That sweep begins after they did, so its word is as good as their
// own. It then rests for as long as it took, which bounds what any number of mistyped ids can cost.
const (
	maxSharedIDs = 256
	// sharedSweepTimeout bounds a shared sweep, which belongs to no request.
	sharedSweepTimeout = 30 * time.Second
	maxSweepRestarts   = 8
)

// sharedSweeps are those of one node.
type sharedSweeps struct {
	// active counts the node's sweeps of either kind, the waiting and the resting among them.
	active atomic.Int64
	// running lets one shared sweep go at a time.
	running chan struct{}

	mu   sync.Mutex
	next map[cluster.RepoID]*sharedSweep
}

type sharedSweep struct {
	ids  set
	done chan struct{}
	// absent holds the ids that do not exist. It is empty if the sweep did not reach its end.
	absent set
}

// askSharedSweep returns a refusal if a shared sweep shows that something wanted does not exist. Otherwise
// the search must go on by itself.
func (s *search) askSharedSweep(ctx context.Context) error {
	if len(s.missing) > fewIDs || s.fetcher.cursors.get(s.cursorKey()) != (cursor{}) {
		return nil
	}
	sweep := s.fetcher.joinSharedSweep(s.Repo, s.remaining())
	if sweep == nil {
		return nil
	}
	select {
	case <-sweep.done:
	case <-s.fetcher.closing:
		return errClosing
	case <-ctx.Done():
		return ctx.Err()
	}
	if i := slices.IndexFunc(s.remaining(), sweep.absent.has); i >= 0 {
		return errNotOurRef(s.remaining()[i])
	}
	return nil
}

// joinSharedSweep returns nil if no one else is sweeping, or the next sweep is full.
func (f *Fetcher) joinSharedSweep(repo *cluster.Repo, ids []object.ID) *sharedSweep {
	shared := &f.shared
	shared.mu.Lock()
	defer shared.mu.Unlock()
	sweep := shared.next[repo.ID]
	if sweep == nil && shared.active.Load() > 0 {
		sweep = &sharedSweep{ids: set{}, done: make(chan struct{})}
		shared.next[repo.ID] = sweep
		shared.active.Add(1)
		go f.runSharedSweep(repo, sweep)
	}
	if sweep == nil || len(sweep.ids) >= maxSharedIDs {
		return nil
	}
	for _, id := range ids {
		sweep.ids.add(id)
	}
	return sweep
}

func (f *Fetcher) runSharedSweep(repo *cluster.Repo, sweep *sharedSweep) {
	shared := &f.shared
	defer shared.active.Add(-1)
	shared.running <- struct{}{}
	defer func() { <-shared.running }()
	shared.mu.Lock()
	delete(shared.next, repo.ID)
	shared.mu.Unlock()

	began := time.Now()
	sweep.absent = f.findAbsent(repo, slices.Collect(maps.Keys(sweep.ids)))
	close(sweep.done)
	time.Sleep(time.Since(began))
}

// findAbsent returns those of some ids that no record's line holds, or none if it cannot tell.
func (f *Fetcher) findAbsent(repo *cluster.Repo, ids []object.ID) set {
	defer panics.Catch(nil)
	ctx, cancel := context.WithTimeout(context.Background(), sharedSweepTimeout)
	defer cancel()
	session := &session{Request: Request{Repo: repo}, fetcher: f, reader: f.store.NewReader(repo), share: &share{}}
	s := session.newSearch(ids, func(want) (bool, error) { return true, nil })
	s.content, s.leaveSweeps = true, func() {}
	sweepsBegun.Inc()
	for range maxSweepRestarts {
		var at cursor
		err := s.sweepFrom(ctx, &at)
		if err == nil && s.failure == nil && at.kind == len(sweptKinds) {
			return s.missing
		}
		if !errors.Is(err, packstore.ErrGone) {
			break
		}
		s.reader.Restart() // The next try passes over what this one has searched.
	}
	return nil
}
