package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// refsAtOnce bounds one outbox's requests. After as many failures in a row, the receiver is taken to be down.
	refsAtOnce = 16
	// A ref whose delivery has failed rests for firstRetry, and then for twice as long each time, up to lastRetry.
	firstRetry, lastRetry = 500 * time.Millisecond, 8 * time.Second
	// saveEvery bounds the deliveries that a crash repeats, and how long a slow ref keeps later ones waiting.
	saveEvery = 2 * time.Second
	// lookAnywayEvery is for a chunk that has come without a change of the head.
	lookAnywayEvery = 5 * time.Second
)

var attempts = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "coppice_webhook_attempts_total", Help: "Attempts to deliver an event to a webhook, by outcome: delivered, failed or refused.",
}, []string{"outcome"})

// sender empties one outbox. It passes through the pages in order, and leaves in each what it could not deliver. Once it has
// left an event of a ref, it sends none of that ref's for the rest of the pass. That keeps their order, and holds up no other ref.
//
// No event may get behind a pass while a later one of its ref lies ahead. A slow append can put one there, so a pass ends where
// the outbox did when it began. So can another sender that merges chunks, so a pass ends if that has written the account.
//
// While the receiver is down, it tries one event of each page, slowly. It still passes through them all, which merges small
// chunks and measures the outbox.
type sender struct {
	*Service
	box  outbox
	room func() int
	wake chan struct{}
	// head is the version that was last seen, and excess how many bytes the last pass found beyond the room.
	head   refstore.Version
	excess int
	// account is the record as this pass found it, or last wrote it.
	account *refdb.Record

	mu sync.Mutex
	// resting has the refs whose last delivery failed, and failures counts the attempts since one succeeded.
	resting  map[string]rest
	failures int
	// unsaved is what the stored account lacks. failure is the latest, while any event that has failed waits.
	unsaved Account
	failure error
}

type rest struct {
	length time.Duration
	until  time.Time
}

func newSender(s *Service, box outbox, room func() int) *sender {
	return &sender{Service: s, box: box, room: room, wake: make(chan struct{}, 1), resting: map[string]rest{}}
}

func (s *sender) see(head refstore.Version) {
	if head != s.head && len(s.wake) == 0 {
		s.wake <- struct{}{}
	}
	s.head = head
}

func (s *sender) isDown() bool { return s.failures >= refsAtOnce }

// receiver returns the outbox's repository and webhook. The second is nil if either has gone.
func (s *sender) receiver() (*cluster.Repo, *cluster.Webhook) {
	repo := s.Catalog.State().RepoByID(s.box.repo)
	if repo == nil {
		return nil, nil
	}
	return repo, repo.Webhook(s.box.hook())
}

// run ends when the outbox has moved to another shard, or its webhook has gone.
func (s *sender) run(ctx context.Context, shard cluster.ShardID) {
	subject := "webhook " + s.box.name
	defer background.NoteOf(context.WithoutCancel(ctx), sendTask, subject, nil)
	for ctx.Err() == nil && s.Catalog.State().Owners[s.box.headKey().Slot()] == shard {
		if _, hook := s.receiver(); hook == nil {
			background.Note(ctx, sendTask, s.deleteIfRemoved(ctx))
			return
		}
		left, err := s.pass(ctx)
		background.NoteOf(ctx, sendTask, subject, errors.Join(err, s.failure))
		pause := lookAnywayEvery
		if left || err != nil {
			pause = firstRetry
		}
		select {
		case <-s.wake:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// deleteIfRemoved asks the catalog group, since this node may only have yet to hear of the webhook.
func (s *sender) deleteIfRemoved(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	err := s.Catalog.Sync(ctx)
	if _, hook := s.receiver(); err != nil || hook != nil {
		return err
	}
	return s.box.delete(ctx)
}

// pass reports whether it has left any event.
func (s *sender) pass(ctx context.Context) (left bool, _ error) {
	end, err := s.open(ctx)
	if err != nil {
		return true, err
	}
	held, bytes := map[string]bool{}, 0
	for after := ""; ; {
		repo, hook := s.receiver()
		if hook == nil || !repo.Served() {
			return true, nil
		}
		p, err := s.read(ctx, after, end)
		if err != nil {
			return true, err
		}
		if len(p.chunks) == 0 {
			break
		}
		after = p.chunks[len(p.chunks)-1].Key.Name
		if s.excess > 0 {
			if err := s.drop(ctx, p); err != nil || s.excess <= 0 {
				return true, err
			}
			continue
		}
		wasDown := s.isDown()
		kept := s.sendPage(ctx, repo, hook, p.events, held)
		if err := s.save(ctx, p, kept); err != nil {
			return true, err
		}
		if wasDown && !s.isDown() { // It begins again, with the oldest.
			return true, nil
		}
		if s.isDown() && !wait.For(ctx, firstRetry) {
			return true, nil
		}
		for _, e := range kept {
			bytes += e.bytes()
		}
		if p.isLast {
			break
		}
	}
	s.excess = bytes - s.room()
	maps.DeleteFunc(s.resting, func(ref string, _ rest) bool { return !held[ref] })
	if len(s.resting) == 0 {
		s.failure = nil
	}
	return len(held) > 0, nil
}

// open begins a pass, and returns the name at which that ends.
func (s *sender) open(ctx context.Context) (end string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	records, err := s.box.db.ReadNotes(ctx, s.box.headKey(), s.box.accountKey())
	if err != nil {
		return "", err
	}
	s.account = new(*records[1])
	return s.box.chunkKey(nextSequence(records[0]), "").Name, nil
}

var errRival = errors.New("another node is sending from the same outbox")

func (s *sender) read(ctx context.Context, after, end string) (page, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	p, err := s.box.read(ctx, after, end)
	if err != nil || after == "" {
		return p, err
	}
	now, err := s.box.db.ReadNotes(ctx, s.box.accountKey())
	if err == nil && now[0].Version != s.account.Version {
		err = errRival
	}
	return p, err
}

// drop gives up the oldest events of an outbox that is over its room. The receiver will be told of that.
func (s *sender) drop(ctx context.Context, p page) error {
	const reason = "the oldest events were dropped, since too many were waiting"
	notice, kept := gap(reason), p.events
	s.unsaved.add(Account{Failures: []Failure{failureOf(notice, errors.New(reason), true)}})
	for ; s.excess > 0 && len(kept) > 0; kept = kept[1:] {
		s.excess -= kept[0].bytes()
		if kept[0].name != eventGap {
			s.unsaved.Dropped++
		}
	}
	if s.excess <= 0 || p.isLast {
		kept = slices.Insert(kept, 0, notice)
	}
	return s.save(ctx, page{chunks: p.chunks}, kept)
}

// save leaves only some events of a page, and brings the account up to date.
func (s *sender) save(ctx context.Context, p page, kept []event) error {
	steps := p.keeping(kept)
	if len(steps) == 0 && len(s.unsaved.Failures) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	account, err := decodeAccount(s.account)
	if err != nil {
		return err
	}
	account.add(s.unsaved)
	s.unsaved = Account{}
	s.account.Body, _ = json.Marshal(account) // It cannot fail to encode.
	s.account.Version, err = s.box.db.SwapNotes(ctx, nil, append(steps, put(s.account, s.account.Body))...)
	return err
}

// sendPage returns the events that must be kept, and adds their refs to those that are held.
func (s *sender) sendPage(ctx context.Context, repo *cluster.Repo, hook *cluster.Webhook, events []event, held map[string]bool) []event {
	var refs []string
	byRef := map[string][]int{}
	for i, e := range events {
		isDue := !held[e.ref] && time.Now().After(s.resting[e.ref].until)
		if isDue && byRef[e.ref] == nil {
			refs = append(refs, e.ref)
		}
		byRef[e.ref] = append(byRef[e.ref], i)
	}
	// A ref that has not failed yet says the most about the receiver.
	slices.SortStableFunc(refs, func(a, b string) int { return cmp.Compare(s.resting[a].length, s.resting[b].length) })
	ended, began := make([]bool, len(events)), time.Now()
	var sending panics.Group
	sending.SetLimit(refsAtOnce)
	for n, ref := range refs {
		if n > 0 && !s.mayGoOn(began) {
			break
		}
		sending.Go(func() error {
			for _, i := range byRef[ref] {
				if ended[i] = s.attempt(ctx, repo, hook, events[i]); !ended[i] || !s.mayGoOn(began) {
					break
				}
			}
			return nil
		})
	}
	_ = sending.Wait() // After a panic the event is kept.
	var kept []event
	for i, e := range events {
		if !ended[i] {
			kept, held[e.ref] = append(kept, e), true
		}
	}
	return kept
}

func (s *sender) mayGoOn(began time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.isDown() && time.Since(began) < saveEvery
}

// mayWait reports whether an event should wait for commits that cannot be read now.
func (s *sender) mayWait(e event) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.resting[e.ref].length < lastRetry || clock.Since(e.time) < commitsPatience
}

// attempt reports whether an event needs no other.
func (s *sender) attempt(ctx context.Context, repo *cluster.Repo, hook *cluster.Webhook, e event) bool {
	if e.name != eventGap && !slices.Contains(hook.Events, e.name) { // It was wanted once.
		return true
	}
	err := s.deliver(ctx, repo, *hook, e)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err == nil:
		attempts.WithLabelValues("delivered").Inc()
		s.unsaved.Delivered++
	case errors.Is(err, errRefused):
		attempts.WithLabelValues("refused").Inc()
		s.unsaved.add(Account{Dropped: 1, Failures: []Failure{failureOf(e, err, true)}})
	default:
		attempts.WithLabelValues("failed").Inc()
		s.unsaved.add(Account{Failures: []Failure{failureOf(e, err, false)}})
		length := min(max(2*s.resting[e.ref].length, firstRetry), lastRetry)
		s.resting[e.ref] = rest{length, time.Now().Add(length)}
		s.failures, s.failure = s.failures+1, fmt.Errorf("%w; see `coppice webhook show %s %s`", err, repo.Name, hook.ID)
		return false
	}
	delete(s.resting, e.ref)
	s.failures = 0
	return true
}

func (s *sender) deliver(ctx context.Context, repo *cluster.Repo, sealed cluster.Webhook, e event) error {
	hook, err := s.Store.Keys().OpenWebhook(sealed)
	if err != nil {
		return err
	}
	return postEvent(ctx, s.Store.NewReader(repo), &hook, e, s.mayWait(e))
}

func failureOf(e event, err error, dropped bool) Failure {
	return Failure{clock.Now().UTC(), e.delivery(), e.name, e.ref, fmt.Sprintf("%.500s", err), dropped}
}
