package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// quorumPause spaces the lookups that wait for a quorum of the index, which takes a moment after nodes have started.
const quorumPause = 200 * time.Millisecond

// maxIndexerWait bounds a request's wait for the indexer, since a rescan of a large cluster takes minutes.
const maxIndexerWait = 30 * time.Second

var errIndexerIsLate = fmt.Errorf("%w: the index of commits is still being written", refstore.ErrUnavailable)

// ErrCrowdedOut means that the index has had to forget some of the lines that hold a commit.
var ErrCrowdedOut = errors.New("so many branches have held it that it can no longer be found by its id; name one that has it")

// A Search looks for objects by id. The Reader says which records to try, and the Search says what will do.
type Search struct {
	IDs []object.ID
	// Lacks reports whether one of IDs is still to be found.
	Lacks func(object.ID) bool
	// Try looks on the lines of some records, as [Reader.SoundParts] or [Reader.SoundClosure] opens them. Its error ends the search.
	Try func(context.Context, []*refdb.Record) error
	// Within, if not nil, names commits that may have an id as a tree or a blob. It must be safe for concurrent use.
	Within func(context.Context, object.ID) ([]object.ID, error)
}

// Awaited is how a request's wait for the indexer ended, so that it need not wait again for each of its refs. It is safe for
// concurrent use.
type Awaited struct {
	mu sync.Mutex
	// gaps is nil until a wait has succeeded. It has those that were closed before that, and is never changed in place.
	gaps map[index.Gap]bool
	// owed has the partitions for which the last wait showed nothing, in order.
	owed    []refstore.Topic
	failure error
	// exhausted is set once a search has waited in vain for some partition, so that no other does.
	exhausted atomic.Bool
}

func (a *Awaited) outcome() (map[index.Gap]bool, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.gaps, a.failure
}

func (a *Awaited) owes(topic refstore.Topic) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, found := slices.BinarySearch(a.owed, topic)
	return found
}

// note returns the failure, unless that concerns only some partitions.
func (a *Awaited) note(closed []index.Gap, failure error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	var owed []refstore.Topic
	if partial, ok := errors.AsType[*refstore.OwedError](failure); ok {
		owed, failure = partial.Topics, nil
	}
	a.failure = failure
	if failure != nil {
		return failure
	}
	gaps := map[index.Gap]bool{}
	maps.Copy(gaps, a.gaps)
	for _, gap := range closed {
		gaps[gap] = true
	}
	a.gaps, a.owed = gaps, owed
	return nil
}

type indexerWaitKey struct{}

// OnIndexerWait has Locate call f before it waits for the indexer, so that a request can give up what others need. If f fails,
// so does the search. It may be called from several goroutines at once.
func OnIndexerWait(ctx context.Context, f func(context.Context) error) context.Context {
	return context.WithValue(ctx, indexerWaitKey{}, f)
}

func beforeIndexerWait(ctx context.Context) error {
	if f, ok := ctx.Value(indexerWaitKey{}).(func(context.Context) error); ok {
		return f(ctx)
	}
	return nil
}

// Locate has a search try every line that holds any of its ids as a root, until it lacks none. So if Locate returns nil, no
// line had what is still lacking when the request began. If a store is silent, it fails instead.
//
// The index names those lines, but for trunk's. Its silence is proof only once the indexer has been awaited, and only in a
// partition whose gaps were all closed before that.
func (r *Reader) Locate(ctx context.Context, s Search) error {
	heard, err := r.lookUp(ctx, s)
	if err != nil || s.done() {
		return err
	}
	if errors.Is(heard.failure, refstore.ErrUnavailable) { // There will be no proof, and each step may take as long to fail.
		return heard.failure
	}
	if r.Awaited == nil {
		r.Awaited = new(Awaited)
	}
	trunks, err := r.tryTrunks(ctx, s)
	began, advanced := time.Now(), time.Now()
	for err == nil && !s.done() && heard.inDoubt(s, r.Awaited) {
		if err := beforeIndexerWait(ctx); err != nil {
			return err
		}
		if r.Awaited.exhausted.Load() {
			break
		}
		isOwed := slices.ContainsFunc(heard.answers, func(a answer) bool { return r.Awaited.owes(a.topic) })
		if isOwed || errors.Is(heard.failure, index.ErrIncomplete) {
			wait.For(ctx, quorumPause)
		}
		hadWork := heard.needSettling(r.Awaited)
		unsettled := r.settle(ctx, heard)
		heard, err = r.lookUp(ctx, s) // Even so, the shards that did answer may have caught up.
		heard.failure = cmp.Or(unsettled, heard.failure)
		if unsettled != nil {
			break
		}
		// To close gaps and await the indexer may take long, and show more gaps. That is no wait in vain.
		isAdvancing := hadWork || heard.needSettling(r.Awaited)
		if isAdvancing && advanced.Sub(began) < maxIndexerWait {
			advanced = time.Now()
		}
		if time.Since(advanced) > timeouts.IndexCall && heard.inDoubt(s, r.Awaited) {
			r.Awaited.exhausted.Store(true)
		}
	}
	switch {
	case err != nil || s.done():
		return err
	case heard.inDoubt(s, r.Awaited):
		return cmp.Or(heard.failure, index.ErrIncomplete)
	}
	for _, a := range heard.answers {
		if a.overflowed && s.Lacks(a.id) {
			return fmt.Errorf("commit %s: %w", a.id, ErrCrowdedOut)
		}
	}
	return cmp.Or(heard.failure, trunks)
}

// TryIndexed has a search try the lines that the index names now. What it then lacks may exist all the same.
func (r *Reader) TryIndexed(ctx context.Context, s Search) error {
	heard, err := r.lookUp(ctx, s)
	if errors.Is(heard.failure, index.ErrIncomplete) {
		return err
	}
	return cmp.Or(err, heard.failure)
}

func (s Search) done() bool { return !slices.ContainsFunc(s.IDs, s.Lacks) }

// settle closes the gaps that some lookups met, waits for the indexer, and notes that it has filled them.
func (r *Reader) settle(ctx context.Context, heard lookups) (err error) {
	if _, err := r.Awaited.outcome(); err != nil {
		return err
	}
	var closed, opened []index.Gap
	for _, a := range heard.answers {
		if a.err != nil && !errors.Is(a.err, index.ErrIncomplete) {
			return a.err
		}
		closed, opened = append(closed, a.gaps.Closed...), append(opened, a.gaps.Open...)
	}
	if len(opened) > 0 {
		if opened, err = r.Reindex(); err != nil {
			return err
		}
	}
	patience, cancel := context.WithTimeoutCause(ctx, maxIndexerWait, errIndexerIsLate)
	defer cancel()
	err = r.RefDB.Feed().AwaitConsumer(patience, Indexer)
	if err != nil && errors.Is(context.Cause(patience), errIndexerIsLate) {
		err = errIndexerIsLate
	}
	if err == nil || ctx.Err() == nil {
		err = r.Awaited.note(slices.Concat(closed, opened), err)
	}
	return err
}

// tryTrunks has a search try the present and former lines of every ref that has been trunk. It returns why any could not be
// read, and the search's own error. A line only ever moves from a ref to a pin, so the pins are read last.
func (r *Reader) tryTrunks(ctx context.Context, s Search) (failure, _ error) {
	for _, ref := range slices.Concat([]string{r.Repo.Trunk}, r.Repo.FormerTrunks) {
		present, unread := r.RefDB.Read(ctx, r.Repo.ID, ref)
		if unread != nil {
			failure = unread
			continue
		}
		if err := s.try(ctx, present); err != nil || s.done() {
			return nil, err
		}
		var pins []*refdb.Record
		for pin, unread := range r.RefDB.Pins(ctx, r.Repo.ID, ref) {
			if unread != nil {
				failure = unread
			} else if pin.Kind == refdb.FormerLine {
				pins = append(pins, pin)
			}
		}
		if err := s.try(ctx, pins...); err != nil || s.done() {
			return nil, err
		}
	}
	return failure, nil
}

// try is Try for those of some records that are not nil, and have a line.
func (s Search) try(ctx context.Context, records ...*refdb.Record) error {
	records = slices.DeleteFunc(records, func(r *refdb.Record) bool { return r == nil || r.Line == nil })
	if len(records) == 0 {
		return nil
	}
	return s.Try(ctx, records)
}

// LocateRoot is Locate for one commit or tag.
func (r *Reader) LocateRoot(ctx context.Context, id object.ID) (Root, bool, error) {
	return r.searchForRoot(ctx, id, r.Locate)
}

// Discover is TryIndexed for one commit or tag.
func (r *Reader) Discover(ctx context.Context, id object.ID) (Root, bool, error) {
	return r.searchForRoot(ctx, id, r.TryIndexed)
}

// searchForRoot takes a copy that rests on a lost pack only as a last resort.
func (r *Reader) searchForRoot(ctx context.Context, id object.ID, run func(context.Context, Search) error) (Root, bool, error) {
	var best Root
	var failure error
	sound := false
	err := run(ctx, Search{
		IDs:   []object.ID{id},
		Lacks: func(object.ID) bool { return !sound },
		Try: func(ctx context.Context, records []*refdb.Record) error {
			lines, err := r.SoundParts(ctx, records...)
			failure = cmp.Or(err, failure)
			if len(lines) > 1 {
				lines.OpenPacks(ctx)
			}
			for i := 0; i < len(lines) && !sound; i++ {
				root, found, err := lines[i:i+1].FindRoot(ctx, id)
				if found {
					best, sound = root, !root.RestsOnLoss(ctx)
				}
				failure = cmp.Or(err, failure)
			}
			return ctx.Err()
		},
	})
	if best.Line != nil {
		return best, true, nil
	}
	return Root{}, false, cmp.Or(failure, err)
}
