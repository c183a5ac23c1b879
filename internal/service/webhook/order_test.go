package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

type catalog struct{ *pushtest.Cluster }

func (catalog) Sync(context.Context) error { return nil }

// pageOf returns an event that shares its page with no other.
func pageOf(ref, action string) []event {
	return []event{{name: cluster.EventQueue, ref: ref, detail: fields{"action": action, "bulk": strings.Repeat("x", pageBytes/2)}.encode()}}
}

// While a sender is at its first page, a ref's first event comes to lie before that page's end, and its second after it.
func TestAPassSendsNoEventWhoseForerunnerIsBehindIt(t *testing.T) {
	first, second, stuck := pageOf("a", "first"), pageOf("a", "second"), pageOf("b", "stuck")
	for name, race := range map[string]struct {
		waiting   [][]event
		meanwhile func(context.Context, *sender) error
	}{
		"a slow shard appends under a number that has been used": {[][]event{stuck, stuck}, func(ctx context.Context, other *sender) error {
			late := &refdb.Record{Key: other.box.chunkKey(0, "")}
			_, err := other.box.db.SwapNotes(ctx, nil, put(late, encodeEvents(first)))
			return errors.Join(err, other.box.append(ctx, second))
		}},
		"another sender merges two chunks": {[][]event{stuck, first, second}, func(ctx context.Context, other *sender) error {
			_, unopened := other.open(ctx)
			var p page
			for chunk := range other.box.db.Notes(ctx, other.box.chunks()) {
				p.chunks = append(p.chunks, chunk)
			}
			return errors.Join(unopened, other.save(ctx, page{chunks: p.chunks[:2]}, first))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := pushtest.NewCluster(t)
			box := numberedOutbox(c.Store.RefDB, c.Repo.ID, "h", 0)
			start := func() *sender {
				return newSender(&Service{Store: c.Store, Catalog: catalog{c}}, box, func() int { return UsualRoomBytes })
			}
			var once sync.Once
			taken := make(chan string, 8)
			receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var sent struct{ Action string }
				json.NewDecoder(r.Body).Decode(&sent)
				if sent.Action != "stuck" {
					taken <- sent.Action
					return
				}
				once.Do(func() {
					if err := race.meanwhile(t.Context(), start()); err != nil {
						t.Error(err)
					}
				})
				w.WriteHeader(http.StatusServiceUnavailable)
			}))
			defer receiver.Close()
			c.Repo.Webhooks = []cluster.Webhook{{ID: "h", URL: receiver.URL, Events: []string{cluster.EventQueue}}}

			for _, events := range race.waiting {
				if err := box.append(t.Context(), events); err != nil {
					t.Fatal(err)
				}
			}
			s := start()
			for range 2 {
				s.pass(t.Context())
			}
			if len(taken) != 2 {
				t.Fatalf("%d of 2 events came", len(taken))
			}
			if got := []string{<-taken, <-taken}; !slices.Equal(got, []string{"first", "second"}) {
				t.Errorf("the events came as %q", got)
			}
		})
	}
}

// The receiver knows only merge_group, and answers none until it has been sent all.
func TestABranchsCandidatesGoSideBySideWhileItsOtherEventsFail(t *testing.T) {
	c := pushtest.NewCluster(t)
	var arriving sync.WaitGroup
	arriving.Add(refsAtOnce)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-GitHub-Event") != cluster.EventMergeGroup {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		arriving.Done()
		arriving.Wait()
	}))
	c.Repo.Webhooks = []cluster.Webhook{{ID: "h", URL: receiver.URL, Events: []string{cluster.EventMergeGroup, cluster.EventQueue}}}
	due := map[outbox][]event{}
	for i := range byte(refsAtOnce) {
		change := &checks.Change{Branch: pushtest.Trunk, Commit: object.ID{i}, Candidate: &checks.Candidate{Commit: object.ID{i}}}
		for _, e := range queueEvents([]checks.Event{checks.EventQueued, checks.EventCandidate}, change, time.Now()) {
			box := outboxFor(c.Store.RefDB, c.Repo.ID, "h", e)
			due[box] = append(due[box], e)
		}
	}
	pass := func(waiting int) {
		var passes sync.WaitGroup
		for box, events := range due {
			due[box] = nil
			passes.Go(func() {
				box.append(t.Context(), events)
				newSender(&Service{Store: c.Store, Catalog: catalog{c}}, box, func() int { return UsualRoomBytes }).pass(t.Context())
			})
		}
		passes.Wait()
		if r, err := ReportOn(t.Context(), c.Store.RefDB, c.Repo.ID, "h"); r.Delivered != refsAtOnce || r.Waiting != waiting {
			t.Fatalf("for %v, %d were delivered and %d wait (%v)", c.Repo.Webhooks[0].Events, r.Delivered, r.Waiting, err)
		}
	}
	pass(refsAtOnce)
	c.Repo.Webhooks[0].Events = []string{cluster.EventMergeGroup}
	pass(0)
	receiver.Close()
}
