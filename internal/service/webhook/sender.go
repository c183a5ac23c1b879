package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// lookAnywayEvery is for a chunk that has come without a change of the head.
	lookAnywayEvery = 5 * time.Second
	// idlePagePause follows a page of which nothing was delivered, so that a long outbox is not read again and again at full speed.
	idlePagePause = 100 * time.Millisecond
)

// sender empties one outbox. It passes through the pages in order, and leaves in each what it could not deliver. Once it has
// left an event of a ref, it sends none of that ref's for the rest of the pass. That keeps their order, and holds up no other ref.
//
// No event may get behind a pass while a later one of its ref lies ahead. A slow append can put one there, so a pass ends where
// the outbox did when it began. So can another sender that merges chunks, so a pass ends if that has written the account.
//
// A request may outlive its pass (requests.go). So whatever the receiver does, a pass reaches the end, which merges small chunks
// and measures the outbox.
type sender struct {
	*Service
	box  outbox
	room func() int
	wake chan struct{}
	// head is the version that was last seen, and excess how many bytes the last pass found beyond the room.
	head   refstore.Version
	excess int
	// bytes is how much the last pass left, less that excess.
	bytes atomic.Int64
	// account is the record as this pass found it, or last wrote it.
	account *refdb.Record
	// relay is the worker that posts for this one, or nil.
	relay atomic.Pointer[cluster.Node]

	requests
}

func newSender(s *Service, box outbox, room func() int) *sender {
	return &sender{Service: s, box: box, room: room, wake: make(chan struct{}, 1), requests: newRequests(box)}
}

func (s *sender) see(head refstore.Version) {
	if head != s.head && len(s.wake) == 0 {
		s.wake <- struct{}{}
	}
	s.head = head
}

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
	defer s.running.Wait()
	for ctx.Err() == nil && s.Catalog.State().Owners[s.box.headKey().Slot()] == shard {
		if _, hook := s.receiver(); hook == nil {
			background.Note(ctx, sendTask, s.deleteIfRemoved(ctx))
			return
		}
		left, err := s.pass(ctx)
		background.NoteOf(ctx, sendTask, subject, errors.Join(err, s.lastFailure()))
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
	held, bytes, told, began := map[refKey]bool{}, 0, false, time.Now()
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
			if err := s.drop(ctx, p, told); err != nil || s.excess <= 0 {
				return true, err
			}
			told = true
			continue
		}
		s.sendPage(ctx, repo, hook, p.events, held)
		kept, ended := s.unended(p.events)
		if err := s.save(ctx, p, kept, ended); err != nil {
			return true, err
		}
		for _, e := range kept {
			bytes, held[keyOf(e)] = bytes+e.bytes(), true
		}
		if p.isLast {
			break
		}
		if len(kept) == len(p.events) && !wait.For(ctx, idlePagePause) {
			return true, nil
		}
	}
	s.excess = max(0, bytes-s.room())
	s.bytes.Store(int64(bytes - s.excess))
	s.endPass(began, held)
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

// drop gives up the oldest events of an outbox that is over its room. Unless this pass has told the receiver of that already,
// the same swap stores a gap, so that no crash can come between the two.
func (s *sender) drop(ctx context.Context, p page, told bool) error {
	const reason = "the oldest events were dropped, since too many were waiting"
	var lost Account
	notice, excess := gap(reason), s.excess
	kept, ended := s.unended(p.events)
	if !told {
		excess += notice.bytes()
	}
	for ; excess > 0 && len(kept) > 0; kept = kept[1:] {
		excess -= kept[0].bytes()
		if kept[0].name != eventGap {
			lost.Dropped++
		}
	}
	if !told {
		kept, lost.Failures = slices.Insert(kept, 0, notice), []Failure{failureOf(notice, errors.New(reason), true)}
	}
	err := s.save(ctx, p, kept, ended, lost)
	if err == nil {
		s.excess = excess
	} else {
		s.excess = 0 // The swap may have been made, so the next pass measures again.
	}
	return err
}

// save leaves only some events of a page, and brings the account up to date.
func (s *sender) save(ctx context.Context, p page, kept []event, more ...Account) error {
	steps := p.keeping(kept)
	unsaved, isDue := s.takeUnsaved(len(steps) > 0)
	if !isDue {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	account, err := decodeAccount(s.account)
	if err != nil {
		return err
	}
	for _, part := range append(more, unsaved) {
		account.add(part)
	}
	s.account.Body, _ = json.Marshal(account) // It cannot fail to encode.
	s.account.Version, err = s.box.db.SwapNotes(ctx, nil, append(steps, put(s.account, s.account.Body))...)
	if err != nil {
		s.putBack(unsaved) // An account has each failure once, however often it is added.
		return err
	}
	s.forget(p.events, kept)
	return nil
}
