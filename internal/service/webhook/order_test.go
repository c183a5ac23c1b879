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

	"coppice.dev/coppice/internal/cluster"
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
			c.Repo.Webhooks = []cluster.Webhook{{ID: "h", URL: receiver.URL}}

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
