package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// oneOutbox has a receiver that is told each event's action, which is also its ref.
type oneOutbox struct {
	*Service
	t   *testing.T
	box outbox
}

func newOutbox(t *testing.T, answer func(ctx context.Context, action string) int) oneOutbox {
	t.Parallel()
	c := pushtest.NewCluster(t)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var sent struct{ Action string }
		body, _ := io.ReadAll(r.Body)
		json.Unmarshal(body, &sent)
		w.WriteHeader(answer(r.Context(), sent.Action))
	}))
	t.Cleanup(receiver.Close)
	c.Repo.Webhooks = []cluster.Webhook{{ID: "h", URL: receiver.URL, Events: []string{cluster.EventQueue}}}
	service := &Service{Store: c.Store, Refs: c.Refs, Catalog: catalog{c}, RoomBytes: UsualRoomBytes}
	return oneOutbox{service, t, numberedOutbox(c.Store.RefDB, c.Repo.ID, "h", 0)}
}

func (o oneOutbox) add(prefix string, count int) {
	var events []event
	for i := range count {
		ref := fmt.Sprint(prefix, i)
		events = append(events, event{name: cluster.EventQueue, ref: ref, detail: fields{"action": ref}.encode()})
	}
	if err := o.box.append(o.t.Context(), events); err != nil {
		o.t.Fatal(err)
	}
}

func (o oneOutbox) start() {
	var running sync.WaitGroup
	o.t.Cleanup(running.Wait)
	running.Go(func() { o.Run(o.t.Context(), 0) })
}

func (o oneOutbox) report() Report {
	r, _ := ReportOn(o.t.Context(), o.box.db, o.box.repo, "h")
	return r
}

func TestASoundRefIsSentHoweverManyOthersFail(t *testing.T) {
	o := newOutbox(t, func(_ context.Context, action string) int {
		if action == "sound0" {
			return http.StatusOK
		}
		return http.StatusInternalServerError
	})
	o.add("earlier", 300)
	o.add("sound", 1)
	o.add("later", 300)
	o.start()
	rpctest.Eventually(t, "the sound ref's event is delivered", func() bool { return o.report().Delivered == 1 })
}

func TestOtherRefsAreSentWhileARequestHangs(t *testing.T) {
	var tries atomic.Int32
	answered := make(chan struct{})
	o := newOutbox(t, func(ctx context.Context, action string) int {
		if strings.HasPrefix(action, "slow") {
			tries.Add(1)
			select {
			case <-answered:
			case <-ctx.Done():
			}
		}
		return http.StatusOK
	})
	o.add("slow", 1)
	o.start()
	rpctest.Eventually(t, "a request hangs", func() bool { return tries.Load() > 0 })
	o.add("other", 5)
	rpctest.Eventually(t, "the others are delivered", func() bool { return o.report().Delivered == 5 })
	close(answered)
	rpctest.Eventually(t, "the slow one is delivered", func() bool { return o.report().Delivered == 6 })
	if r := o.report(); tries.Load() != 1 || len(r.Failures)+r.Waiting > 0 {
		t.Errorf("it was tried %d times, and the report is %+v", tries.Load(), r)
	}
}

func TestEachEventOfAFullOutboxWaitsOrIsDroppedBehindAGap(t *testing.T) {
	o := newOutbox(t, func(context.Context, string) int { return http.StatusBadGateway })
	const events = 8
	for i := range events {
		o.box.append(t.Context(), pageOf("a", fmt.Sprint(i)))
	}
	s := newSender(o.Service, o.box, func() int { return 2 * pageBytes })
	for range 2 {
		s.pass(t.Context())
	}
	first, _ := o.box.read(t.Context(), "", o.box.chunkKey(1, "").Name)
	if r := o.report(); r.Dropped < events/2 || r.Dropped+r.Waiting != events+1 {
		t.Errorf("of %d events and a gap, %d were dropped and %d wait", events, r.Dropped, r.Waiting)
	}
	if len(first.events) != 1 || first.events[0].name != eventGap {
		t.Error("the first swap that dropped an event stored no gap")
	}
}

func TestAnOutboxMayHaveTheRoomThatOthersLeave(t *testing.T) {
	for want, others := range map[int][]int64{1200: {0, 0, 0}, 1000: {200, 0}, 400: {900, 200, 0}} {
		var senders sync.Map
		for i, bytes := range others {
			other := new(sender)
			other.bytes.Store(bytes)
			senders.Store(i, other)
		}
		if got := (&Service{RoomBytes: 1200}).roomOf(outbox{}.headKey(), &senders); got != want {
			t.Errorf("beside %v it may have %d, want %d", others, got, want)
		}
	}
}

// unanswered gives no answer to its first swap, which it may have applied.
type unanswered struct {
	refstore.Store
	applies, failed bool
}

func (u *unanswered) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if u.failed {
		return u.Store.Swap(ctx, txn)
	}
	if u.failed = true; u.applies {
		u.Store.Swap(ctx, txn)
	}
	return 0, refstore.ErrUnknown
}

func TestEachEventIsCountedOnceThoughASaveFails(t *testing.T) {
	for _, applies := range []bool{false, true} {
		t.Run(fmt.Sprint(applies), func(t *testing.T) {
			o := newOutbox(t, func(_ context.Context, action string) int {
				return map[string]int{"taken0": http.StatusOK, "refused0": http.StatusUnprocessableEntity}[action]
			})
			o.add("taken", 1)
			o.add("refused", 1)
			c, box := o.Catalog.(catalog), o.box
			box.db = c.Gateway(&unanswered{Store: c.Refs, applies: applies}, c.Packs).Store.RefDB
			s := newSender(o.Service, box, func() int { return UsualRoomBytes })
			defer s.running.Wait()
			rpctest.Eventually(t, "nothing waits", func() bool {
				left, _ := s.pass(t.Context())
				return !left
			})
			if r := o.report(); r.Delivered != 1 || r.Dropped != 1 || len(r.Failures) != 1 {
				t.Errorf("the report is %+v", r)
			}
		})
	}
}

func TestEventsThatGotNoAnswerInTimeAreRetriedOneByOne(t *testing.T) {
	const events = 5
	var tries atomic.Int32
	caughtUp := make(chan struct{})
	o := newOutbox(t, func(ctx context.Context, _ string) int {
		tries.Add(1)
		select {
		case <-caughtUp:
		case <-ctx.Done():
		}
		return http.StatusOK
	})
	o.add("ref", events)
	s := newSender(o.Service, o.box, func() int { return UsualRoomBytes })
	defer s.running.Wait()
	passUntil := func(what string, holds func() bool) {
		rpctest.Eventually(t, what, func() bool {
			s.pass(t.Context())
			return holds()
		})
	}
	passUntil("each is tried", func() bool { return tries.Load() >= events })
	s.running.Wait()
	before := tries.Load()
	passUntil("one is retried", func() bool { return tries.Load() > before })
	s.pass(t.Context())
	s.mu.Lock()
	open := len(s.busy)
	s.mu.Unlock()
	if open > 1 {
		t.Errorf("%d retries are open at once", open)
	}
	close(caughtUp)
	passUntil("all are delivered", func() bool { return o.report().Delivered == events })
}

func TestRequestsKeepTheirPlacesWhileAReceiverTakesEventsSlowly(t *testing.T) {
	caughtUp := make(chan struct{})
	o := newOutbox(t, func(_ context.Context, action string) int {
		if action == "slow0" {
			<-time.After(saveEvery)
		} else {
			<-caughtUp
		}
		return http.StatusOK
	})
	s := newSender(o.Service, o.box, func() int { return UsualRoomBytes })
	defer s.running.Wait()
	defer close(caughtUp)
	o.add("slow", 1)
	s.pass(t.Context())
	s.running.Wait()
	began := time.Now()
	o.add("ref", 3*refsAtOnce)
	s.pass(t.Context())
	s.pass(t.Context())
	s.mu.Lock()
	defer s.mu.Unlock()
	if wasStalled := time.Since(began) > 3*saveEvery; len(s.busy) > refsAtOnce && !wasStalled {
		t.Errorf("%d requests are open at once", len(s.busy))
	}
}

func TestASlowReceiverGetsSeveralRetriesAtOnceAfterAnOutage(t *testing.T) {
	var isBack atomic.Bool
	o := newOutbox(t, func(ctx context.Context, _ string) int {
		if isBack.Load() {
			<-time.After(saveEvery)
		} else {
			<-ctx.Done()
		}
		return http.StatusOK
	})
	o.add("ref", 1)
	s := newSender(o.Service, o.box, func() int { return UsualRoomBytes })
	rpctest.Eventually(t, "it times out", func() bool {
		s.pass(t.Context())
		s.running.Wait()
		return s.lastFailure() != nil
	})
	isBack.Store(true)
	rpctest.Eventually(t, "it is delivered", func() bool {
		s.pass(t.Context())
		s.running.Wait()
		return o.report().Delivered == 1
	})
	if !s.backoff.allows(s.backoff.turn, 1) {
		t.Error("retries still go one at a time")
	}
}
