package webhook

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	// refsAtOnce is how many places an outbox has for retries, and the most that it has for first tries.
	refsAtOnce = 16
	// A ref whose delivery has failed rests for firstRetry, and then for twice as long each time, up to lastRetry.
	firstRetry, lastRetry = 500 * time.Millisecond, 8 * time.Second
	// saveEvery bounds the deliveries that a crash repeats, and how long a slow ref keeps its place, or its page waiting.
	saveEvery = 2 * time.Second
)

var attempts = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "coppice_webhook_attempts_total", Help: "Attempts to deliver an event to a webhook, by outcome: delivered, failed or refused.",
}, []string{"outcome"})

// requests is what a sender knows of its deliveries. Each ref has one request at a time.
//
// First tries have places of their own, so refs that fail cannot keep them waiting. Retries are rationed: one that fails keeps
// its place for all of saveEvery, and refs take turns. One that succeeds gives up its place at once, so a receiver that has
// come back is caught up at full speed.
type requests struct {
	running    sync.WaitGroup
	firstTries *window
	retries    *semaphore.Weighted
	born       time.Time

	mu sync.Mutex
	// busy has the refs with a request under way, and since when. resting has those whose last one failed.
	busy    map[refKey]time.Time
	resting map[refKey]rest
	// ended has the events that need no other attempt and are still stored.
	ended map[event]ending
	// Each ref is retried once in a turn, which lasts until a pass has passed over none for lack of a place.
	turn       int
	passedOver bool
	backoff    backoff
	// tookNewest says that the last first try went out of order.
	tookNewest bool
	// recovering says that the last retry succeeded.
	recovering bool
	// lagged is when the receiver last took an event, if that was after over saveEvery.
	lagged time.Time
	// unsaved has the failures that the stored account lacks. failure is the latest, while any event that has failed waits.
	unsaved Account
	failure error
}

// An ending is counted by the swap that removes its event, and so once, whichever swaps fail.
type ending struct {
	since time.Time
	count Account
}

// A refKey stands for a ref, of which millions may wait. Two that share one would only be sent in order.
type refKey uint64

func keyOf(e event) refKey { return refKey(xxhash.Sum64String(e.ref)) }

// A rest lasts until the sender has some age, and some turn has begun.
type rest struct {
	length, until time.Duration
	turn          int
	// backoffTurn, unless it is zero, says that the request timed out, and is the backoff's turn in which it is due.
	backoffTurn int
}

func newRequests(box outbox) requests {
	return requests{
		firstTries: newWindow(box.firstWindow()), retries: semaphore.NewWeighted(refsAtOnce), born: time.Now(),
		busy: map[refKey]time.Time{}, resting: map[refKey]rest{}, ended: map[event]ending{},
	}
}

// due returns the events of each ref that may be sent now.
func (r *requests) due(events []event, held map[refKey]bool) (firstTries, retries [][]event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var refs []refKey
	byRef := map[refKey][]event{}
	for _, e := range events {
		ref := keyOf(e)
		if mustWait := held[ref] || !r.busy[ref].IsZero(); mustWait || r.hasEnded(e) {
			continue
		}
		if byRef[ref] == nil {
			refs = append(refs, ref)
		}
		byRef[ref] = append(byRef[ref], e)
	}
	open := 0
	for ref := range r.busy {
		if r.resting[ref].backoffTurn > 0 {
			open++
		}
	}
	for _, ref := range refs {
		switch rest, failed := r.resting[ref]; {
		case !failed:
			firstTries = append(firstTries, byRef[ref])
		case rest.turn > r.turn || rest.until > time.Since(r.born):
		case rest.backoffTurn == 0:
			retries = append(retries, byRef[ref])
		case r.backoff.allows(rest.backoffTurn, open):
			retries, open = append(retries, byRef[ref]), open+1
		}
	}
	return firstTries, retries
}

func (r *requests) hasEnded(e event) bool { return !r.ended[e].since.IsZero() }

// unended returns the events that must be kept, and the account of the others.
func (r *requests) unended(events []event) (kept []event, others Account) {
	r.mu.Lock()
	defer r.mu.Unlock()
	counted := map[event]bool{}
	for _, e := range events {
		if !r.hasEnded(e) {
			kept = append(kept, e)
		} else if !counted[e] {
			others.add(r.ended[e].count)
			counted[e] = true
		}
	}
	return kept, others
}

// forget is told that the store has only some of a page's events left.
func (r *requests) forget(events, kept []event) {
	stored := make(map[event]bool, len(kept))
	for _, e := range kept {
		stored[e] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range events {
		if !stored[e] {
			delete(r.ended, e)
		}
	}
}

// takeUnsaved returns what the stored account lacks, if that has a failure or a swap is to be made anyway.
func (r *requests) takeUnsaved(anyway bool) (unsaved Account, isDue bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if isDue = anyway || len(r.unsaved.Failures) > 0; isDue {
		unsaved, r.unsaved = r.unsaved, Account{}
	}
	return unsaved, isDue
}

func (r *requests) putBack(unsaved Account) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsaved.add(unsaved)
}

// endPass forgets what a whole pass has not met, which has been dropped or sent by another node.
func (r *requests) endPass(began time.Time, held map[refKey]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.ended, func(_ event, end ending) bool { return end.since.Before(began) })
	maps.DeleteFunc(r.resting, func(ref refKey, _ rest) bool { return !held[ref] })
	if len(r.resting) == 0 {
		r.failure = nil
	}
	if !r.passedOver {
		r.turn++
	}
	r.passedOver = false
	r.backoff.endPass()
}

func (r *requests) lastFailure() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failure
}

func (r *requests) isRecovering() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.recovering
}

// isLagging reports whether the receiver is working through a queue, which more requests would only lengthen.
func (r *requests) isLagging() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.lagged) < answerWithin
}

// sendPage begins the requests that are due. For up to saveEvery, it waits for those that are likely to succeed.
func (s *sender) sendPage(ctx context.Context, repo *cluster.Repo, hook *cluster.Webhook, events []event, held map[refKey]bool) {
	patience, cancel := context.WithTimeout(ctx, saveEvery)
	defer cancel()
	var awaited []<-chan struct{}
	firstTries, retries := s.due(events, held)
	retry := func() <-chan struct{} {
		next := retries[0]
		retries = retries[1:]
		return s.sendRef(ctx, repo, hook, next, s.retries)
	}
	for len(retries) > 0 && s.retries.TryAcquire(1) {
		if done := retry(); s.isRecovering() {
			awaited = append(awaited, done)
		}
	}
	for len(firstTries) > 0 && s.firstTries.Acquire(patience, 1) == nil {
		var next []event
		next, firstTries = s.takeFirstTry(firstTries)
		awaited = append(awaited, s.sendRef(ctx, repo, hook, next, s.firstTries))
	}
	for len(retries) > 0 && s.isRecovering() {
		if s.retries.Acquire(patience, 1) != nil {
			break
		}
		awaited = append(awaited, retry())
	}
	s.mu.Lock()
	s.passedOver = s.passedOver || len(retries) > 0
	s.mu.Unlock()
	for _, done := range awaited {
		select {
		case <-done:
		case <-patience.Done():
		}
	}
}

// takeFirstTry takes the oldest ref. But while a request hangs, so may all that came with it, and the newest has every other turn.
func (r *requests) takeFirstTry(due [][]event) (next []event, rest [][]event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	hangs := false
	for _, began := range r.busy {
		hangs = hangs || time.Since(began) >= saveEvery
	}
	if r.tookNewest = hangs && !r.tookNewest; r.tookNewest {
		return due[len(due)-1], due[:len(due)-1]
	}
	return due[0], due[1:]
}

// places are those for first tries, or those for retries.
type places interface{ Release(int64) }

// sendRef sends one ref's events in order, until one fails or saveEvery has passed. It has been given one of some places.
func (s *sender) sendRef(ctx context.Context, repo *cluster.Repo, hook *cluster.Webhook, events []event, places places) <-chan struct{} {
	ref, began, done := keyOf(events[0]), time.Now(), make(chan struct{})
	s.setBusy(ref, true)
	lapse := time.AfterFunc(saveEvery, func() {
		defer panics.Catch(nil)
		if s.isLagging() {
			<-done
		}
		places.Release(1)
	})
	s.running.Go(func() {
		defer close(done)
		defer s.setBusy(ref, false)
		defer panics.Catch(nil) // The event is then kept.
		ended := s.attempt(ctx, repo, hook, events[0])
		for i := 1; i < len(events) && ended; i++ {
			if time.Since(began) >= saveEvery {
				break
			}
			ended = s.attempt(ctx, repo, hook, events[i])
		}
		if isRationed := !ended && places == s.retries; !isRationed && lapse.Stop() {
			places.Release(1)
		}
	})
	return done
}

func (r *requests) setBusy(ref refKey, busy bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if busy {
		r.busy[ref] = time.Now()
	} else {
		delete(r.busy, ref)
	}
}

// mayWait reports whether an event should wait for commits that cannot be read now.
func (r *requests) mayWait(e event) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.resting[keyOf(e)].length < lastRetry || clock.Since(e.time) < commitsPatience
}

// attempt reports whether an event needs no other.
func (s *sender) attempt(ctx context.Context, repo *cluster.Repo, hook *cluster.Webhook, e event) bool {
	var err error
	began := time.Now()
	isWanted := e.name == eventGap || slices.Contains(hook.Events, e.name)
	if isWanted {
		err = s.deliver(ctx, repo, *hook, e)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last, isRetry := s.resting[keyOf(e)]
	if isRetry {
		s.recovering = err == nil || errors.Is(err, errRefused)
	}
	timedOut := errors.Is(err, errUnreached) && time.Since(began) >= answerWithin
	hasGotThrough := err == nil && last.backoffTurn > 0
	if timedOut {
		s.backoff.window = 1
	} else if hasGotThrough || time.Since(began) < saveEvery {
		s.backoff.window = min(s.backoff.window+1, refsAtOnce)
	}
	if isWanted && !timedOut {
		s.firstTries.answered(time.Since(began), err == nil)
	}
	var count Account
	switch {
	case !isWanted: // It was once.
	case err == nil:
		attempts.WithLabelValues("delivered").Inc()
		count.Delivered, s.lagged = 1, time.Time{}
		if time.Since(began) >= saveEvery {
			s.lagged = time.Now()
		}
	case errors.Is(err, errRefused):
		attempts.WithLabelValues("refused").Inc()
		count = Account{Dropped: 1, Failures: []Failure{failureOf(e, err, true)}}
	default:
		attempts.WithLabelValues("failed").Inc()
		s.unsaved.add(Account{Failures: []Failure{failureOf(e, err, false)}})
		next := rest{length: min(max(2*last.length, firstRetry), lastRetry), turn: s.turn + 1}
		next.until = time.Since(s.born) + next.length
		if timedOut {
			next.backoffTurn = s.backoff.turn + 1
		}
		s.resting[keyOf(e)], s.failure = next, fmt.Errorf("%w; see `coppice webhook show %s %s`", err, repo.Name, hook.ID)
		return false
	}
	delete(s.resting, keyOf(e))
	s.ended[e] = ending{time.Now(), count}
	return true
}

func (s *sender) deliver(ctx context.Context, repo *cluster.Repo, sealed cluster.Webhook, e event) error {
	hook, err := s.Store.Keys().OpenWebhook(sealed)
	if err != nil {
		return err
	}
	return postEvent(ctx, s.Store.NewReader(repo), &hook, e, s.mayWait(e), s.postByRoute)
}

func failureOf(e event, err error, dropped bool) Failure {
	return Failure{clock.Now().UTC(), e.delivery(), e.name, e.ref, fmt.Sprintf("%.500s", err), dropped}
}
