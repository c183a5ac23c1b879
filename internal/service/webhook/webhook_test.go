package webhook_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/service/webhook"
	"coppice.dev/coppice/internal/store/refstore"
)

type delivery struct {
	ID, Event, Ref string
	Before, After  object.ID
}

// site is one webhook, whose receiver answers as it is told to.
type site struct {
	*pushtest.Cluster
	t   *testing.T
	git *pushtest.Client

	mu     sync.Mutex
	answer func(delivery) int
	taken  []delivery
}

func (*site) Sync(context.Context) error { return nil }

func newSite(t *testing.T, answer func(delivery) int) *site {
	t.Parallel()
	s := &site{Cluster: pushtest.NewCluster(t), t: t, git: pushtest.NewClient(), answer: answer}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d := delivery{ID: r.Header.Get("X-GitHub-Delivery"), Event: r.Header.Get("X-GitHub-Event")}
		json.NewDecoder(r.Body).Decode(&d)
		s.mu.Lock()
		defer s.mu.Unlock()
		status := s.answer(d)
		if status == http.StatusOK {
			s.taken = append(s.taken, d)
		}
		w.WriteHeader(status)
	}))
	t.Cleanup(receiver.Close)
	s.Repo.Webhooks = []cluster.Webhook{{ID: "h", URL: receiver.URL, Events: []string{"push"}, Prefixes: []string{"refs/"}}}
	s.Refs.Consume(refstore.Consumer{Name: webhook.Consumer, Take: s.enqueue})
	return s
}

func (s *site) enqueue(ctx context.Context, b refstore.Batch) error {
	return webhook.Enqueue(ctx, s.Store.RefDB, s.State(), b)
}

func always(status int) func(delivery) int { return func(delivery) int { return status } }

func (s *site) answerWith(answer func(delivery) int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answer = answer
}

func (s *site) run(room int) {
	var running sync.WaitGroup
	s.t.Cleanup(running.Wait)
	running.Go(func() {
		(&webhook.Service{Store: s.Store, Refs: s.Refs, Catalog: s, RoomBytes: room}).Run(s.t.Context(), 0)
	})
}

// push moves each of some refs, so many times.
func (s *site) push(refs, times int) {
	for n := range times {
		for i := range refs {
			ref := fmt.Sprint("refs/heads/b", i)
			tip := s.git.Commit(pushtest.Files{ref: fmt.Sprint(n)})
			s.Push(ref, tip, s.git.Pack(tip))
		}
		if err := s.Refs.AwaitConsumer(s.t.Context(), webhook.Consumer); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *site) await(what string, holds func(webhook.Report) bool) (report webhook.Report) {
	s.t.Helper()
	rpctest.Eventually(s.t, what, func() bool {
		var err error
		report, err = webhook.ReportOn(s.t.Context(), s.Store.RefDB, s.Repo.ID, "h")
		return err == nil && holds(report)
	})
	return report
}

// expectInOrder requires the first deliveries of each ref to lead, one from another, to its tip.
func (s *site) expectInOrder(events int) {
	s.t.Helper()
	s.await("nothing waits", func(r webhook.Report) bool { return r.Waiting == 0 })
	s.mu.Lock()
	defer s.mu.Unlock()
	tips, seen := map[string]object.ID{}, map[string]bool{}
	for _, d := range s.taken {
		if !seen[d.ID] {
			if d.Before != tips[d.Ref] {
				s.t.Fatalf("%+v came out of order", d)
			}
			tips[d.Ref], seen[d.ID] = d.After, true
		}
	}
	if len(seen) != events {
		s.t.Errorf("%d of %d events came", len(seen), events)
	}
}

func TestEventsOutlastAnOutageAndComeInOrderThoughTwoNodesSendThem(t *testing.T) {
	s := newSite(t, always(http.StatusServiceUnavailable))
	s.run(webhook.UsualRoomBytes)
	s.run(webhook.UsualRoomBytes)
	s.push(200, 3)
	report := s.await("all wait, and some have failed", func(r webhook.Report) bool { return r.Waiting == 600 && len(r.Failures) > 0 })
	if f := report.Failures[0]; !strings.Contains(f.Error, "503") || f.Dropped || report.Oldest.IsZero() {
		t.Errorf("the report is %+v", report)
	}
	attempts := 0
	s.answerWith(func(delivery) int {
		if attempts++; attempts%20 == 0 {
			return http.StatusBadRequest
		}
		return http.StatusOK
	})
	s.expectInOrder(600)
}

func TestARefThatTheReceiverFailsOnHoldsUpNoOther(t *testing.T) {
	s := newSite(t, func(d delivery) int {
		if d.Ref == "refs/heads/b0" && d.Before.IsZero() {
			return http.StatusInternalServerError
		}
		return http.StatusOK
	})
	s.push(30, 2)
	s.run(webhook.UsualRoomBytes)
	s.await("only its two events wait", func(r webhook.Report) bool { return r.Waiting == 2 && r.Delivered == 58 })
	s.answerWith(always(http.StatusOK))
	s.expectInOrder(60)
}

func TestARefusedEventIsDroppedAndReported(t *testing.T) {
	s := newSite(t, always(http.StatusRequestEntityTooLarge))
	s.push(1, 2)
	s.run(webhook.UsualRoomBytes)
	s.await("both are dropped", func(r webhook.Report) bool { return r.Waiting == 0 && r.Dropped == 2 && r.Failures[0].Dropped })
}

func TestAFullOutboxDropsItsOldestEventsAndSaysSo(t *testing.T) {
	s := newSite(t, always(http.StatusBadGateway))
	s.push(1, 100)
	s.run(5 << 10)
	s.await("some are dropped", func(r webhook.Report) bool { return r.Dropped > 0 })
	s.answerWith(always(http.StatusOK))
	report := s.await("nothing waits", func(r webhook.Report) bool { return r.Waiting == 0 })
	s.mu.Lock()
	defer s.mu.Unlock()
	pushes := slices.DeleteFunc(slices.Clone(s.taken), func(d delivery) bool { return d.Event == "gap" })
	told, hasLatest := len(pushes) < len(s.taken), pushes[len(pushes)-1].After == s.Record("refs/heads/b0").Tip
	if !told || !hasLatest || len(pushes)+report.Dropped != 100 {
		t.Errorf("%d were dropped, and these came: %+v", report.Dropped, s.taken)
	}
}

func TestAGapInTheFeedIsDelivered(t *testing.T) {
	s := newSite(t, always(http.StatusOK))
	s.enqueue(t.Context(), refstore.Batch{Missed: []cluster.Slot{1}})
	s.run(webhook.UsualRoomBytes)
	s.expectInOrder(1)
}

func TestARemovedWebhookLeavesNoRecord(t *testing.T) {
	s := newSite(t, always(http.StatusOK))
	s.push(20, 1)
	s.Repo.Webhooks = nil
	s.run(webhook.UsualRoomBytes)
	for _, kind := range []refstore.Kind{refstore.KindWebhook, refstore.KindOutbox} {
		rpctest.Eventually(t, "its records have gone", func() bool {
			for range s.Store.RefDB.Notes(t.Context(), refstore.Range{Kind: kind, Repo: s.Repo.ID}) {
				return false
			}
			return true
		})
	}
	s.expectInOrder(0)
}
