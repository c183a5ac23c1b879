package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/index"
)

// lameIndex has no quorum: a write fails though it reaches one node, and a read has only that node's answer.
type lameIndex struct{ index.Store }

func (l lameIndex) Put(ctx context.Context, entries ...index.Entry) error {
	return errors.Join(l.Store.Put(ctx, entries...), index.ErrUnavailable)
}

func (l lameIndex) GetTagged(ctx context.Context, width index.Width, limit int, keys ...index.Key) ([]index.Entry, error) {
	entries, _ := l.Store.GetTagged(ctx, width, limit, keys...)
	for i := range entries {
		entries[i].Consistency = index.Async
	}
	return entries, index.ErrIncomplete
}

func TestWithoutAQuorumOnlyWhatNeedsTheViewFails(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.create("refs/tags/v1")
		v.index = lameIndex{w.Index}
		w.wantFetch(v, alice, byName("v1", tags), "refs/tags/v1")
		if got, err := w.forFetch(v, alice, branches); !errors.Is(err, ErrIncomplete) {
			t.Errorf("a listing came back as %v, %v", got, err)
		}
		time.Sleep(trip)
		if _, err := w.forFetch(v, alice, byName("others/1")...); !errors.Is(err, index.ErrUnavailable) {
			t.Errorf("a fetch of an unlisted branch ended with %v", err)
		}
		w.wantPush(v, alice, "main", "others/1", "refs/tags/v1")

		// The copy has the branch on top, but one node's word excuses no write.
		synctest.Wait() // The push has left work in the background.
		v.index = w.Index
		update := protocol.Update{Ref: "refs/heads/others/1", Old: w.commits[0]}
		if got := w.costOf(func() { v.UseWith(w.t.Context(), alice, update, nil) }); got.puts != 1 {
			t.Errorf("a push costs %+v", got)
		}
	})
}

func TestARefThatIsDeletedAndMadeAgainIsInTheView(t *testing.T) {
	const ref = "refs/heads/others/1"
	for name, makeAgain := range map[string]func(w *world, v *Views, c Caller){
		"by a push":   func(w *world, v *Views, c Caller) { v.UseWith(w.t.Context(), c, protocol.Update{Ref: ref}, nil) },
		"and fetched": func(w *world, v *Views, c Caller) { w.forFetch(v, c, byName(ref)...) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 30, func(w *world) {
				advertiser, receiver, alice := w.gateway(), w.gateway(), w.user("alice")
				receiver.Use(alice, []string{ref}).Save()
				w.wantPush(advertiser, alice, "main", "others/1")
				time.Sleep(trip)
				began := time.Now()
				receiver.Drop(w.t.Context(), alice, []string{ref}, began)
				w.wantPush(w.gateway(), alice, "main")

				time.Sleep(trip)
				makeAgain(w, advertiser, alice)
				receiver.Drop(w.t.Context(), alice, []string{ref}, began) // as if the deletion had been held up
				w.wantFetch(w.gateway(), alice, []string{branches}, "main", "others/1")
			})
		})
	}
}

func TestARefThatIsMadeAgainByASlowerClockIsInTheView(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice, refs := w.gateway(), w.user("alice"), []string{"refs/heads/others/1"}
		v.Use(alice, refs).Save()
		time.Sleep(trip)
		v.Drop(w.t.Context(), alice, refs, time.Now())
		time.Sleep(trip)
		w.gateway().use(alice, refs, time.Now().Add(-100*time.Millisecond), index.Quorum).Save()
		w.wantFetch(w.gateway(), alice, []string{branches}, "main", "others/1")
	})
}

// While only two nodes answer, and one's clock is a day ahead, cluster time is a day ahead.
func TestAViewRecoversFromAClockThatWasAhead(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, refs, ahead := w.user("alice"), []string{"refs/heads/others/1"}, time.Now().Add(24*time.Hour)
		w.gateway().use(alice, refs, ahead, index.Quorum).Save()
		w.gateway().Drop(w.t.Context(), alice, refs, ahead.Add(time.Second))
		time.Sleep(time.Hour)
		w.gateway().Use(alice, refs).Save()
		w.wantFetch(w.gateway(), alice, []string{branches}, "main", "others/1")
	})
}

func TestRefsFromAClockThatWasAheadKeepNoLaterOneOutOfTheView(t *testing.T) {
	inWorld(t, 2*maxMembers, func(w *world) {
		v, alice, ahead := w.gateway(), w.user("alice"), time.Now().Add(24*time.Hour)
		for i := range 2 * maxMembers {
			v.use(alice, []string{fmt.Sprint("refs/heads/others/", i)}, ahead.Add(time.Duration(i)*time.Second), index.Quorum).Save()
		}
		v.Drop(w.t.Context(), alice, []string{"refs/heads/others/500"}, ahead.Add(time.Hour))
		time.Sleep(time.Hour)

		// One is new, one far down the view, one has been removed from it, and one is only fetched.
		w.create("refs/heads/new")
		for _, name := range []string{"new", "others/1", "others/500"} {
			w.gateway().Use(alice, []string{branches + name}).Save()
		}
		w.wantFetch(w.gateway(), alice, byName("others/2"), "others/2")
		fetched, _ := w.forFetch(w.gateway(), alice, branches)
		pushed, _ := w.forPush(w.gateway(), alice)
		for _, name := range []string{"new", "others/1", "others/500", "others/2"} {
			if !slices.Contains(fetched, name) || !slices.Contains(pushed, name) {
				t.Errorf("%s is not in the view", name)
			}
		}
		if len(pushed) != 1+maxRefs {
			t.Errorf("a push is shown %d refs, as if the view were hot", len(pushed))
		}
	})
}

// unsure runs work on a node that has heard only one other's clock, which is a day ahead of its own.
func unsure(work func()) { clock.Suppose(0, 24*time.Hour, work) }

func TestANodeThatIsUnsureOfTheTimeTakesNothingOutOfAView(t *testing.T) {
	const mine = 2 * baseRefs
	inWorld(t, mine, func(w *world) {
		v, other, alice := w.gateway(), w.gateway(), w.user("alice")
		for i := range mine {
			time.Sleep(time.Second)
			v.Use(alice, []string{fmt.Sprint("refs/heads/others/", i)}).Save()
		}
		wantAll := func(when string, refs int) {
			t.Helper()
			if got, err := w.forFetch(w.gateway(), alice, branches); len(got) != 1+refs {
				t.Errorf("%s, a fetch is shown %d refs, and %v", when, len(got), err)
			}
		}
		v.Use(alice, []string{"refs/heads/new"}).Save() // Its push is under way.
		unsure(func() {
			wantAll("on that node", mine)
			w.forPush(other, alice)
			other.Use(alice, []string{"refs/heads/others/31"}).Save()
		})
		w.create("refs/heads/new")
		wantAll("afterwards", mine+1)
	})
}

// The second node goes by a copy of the view from before the first wrote to it.
func TestARefThatANodeUnsureOfTheTimeHasDeletedCanBeMadeAgainThroughAnother(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, other, alice, refs := w.gateway(), w.gateway(), w.user("alice"), []string{"refs/heads/others/1"}
		w.forPush(other, alice)
		unsure(func() {
			change := v.Use(alice, append([]string{"refs/heads/others/2"}, refs...))
			w.Index.Put(w.t.Context(), change.entries...) // Save would outwait that copy.
			time.Sleep(trip)
			v.Drop(w.t.Context(), alice, refs, clock.Now())
		})
		other.Use(alice, refs).Save()
		w.wantFetch(w.gateway(), alice, []string{branches}, "main", "others/1", "others/2")
	})
}

// The second node has only just read the view each time. At first that has no stamp from the future, and then it has.
func TestARefOutranksWhatANodeUnsureOfTheTimeHasJustAdded(t *testing.T) {
	inWorld(t, maxRefs, func(w *world) {
		v, other, alice := w.gateway(), w.gateway(), w.user("alice")
		var many []string
		for i := range maxRefs {
			many = append(many, fmt.Sprint("refs/heads/others/", i))
		}
		for _, name := range []string{"first", "second"} {
			w.create(branches + name)
			w.forPush(other, alice)
			time.Sleep(trip)
			unsure(func() { v.Use(alice, many).Save() })
			other.Use(alice, []string{branches + name}).Save()
			if got, err := w.forFetch(w.gateway(), alice, branches); !slices.Contains(got, name) {
				t.Errorf("%s is not in the view: %v", name, err)
			}
		}
	})
}

func TestAFetchListsWhatWasPushedWhileTheViewWasHot(t *testing.T) {
	inWorld(t, 2*hotRequests, func(w *world) {
		writer, reader, agent := w.gateway(), w.gateway(), w.user("agent")
		for i := range 2 * hotRequests {
			time.Sleep(time.Millisecond)
			name := fmt.Sprint("others/", i)
			writer.Use(agent, []string{branches + name}).Save()
			if got, _ := w.forFetch(reader, agent, branches); !slices.Contains(got, name) || len(got) != 1+min(i+1, maxRefs) {
				t.Fatalf("after %s, a fetch is shown %v", name, got)
			}
		}
		if !writer.Promote(agent, nil) {
			t.Error("the view is not hot")
		}
	})
}

func TestCopiesOfViewsAreBoundedInBytes(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		var refs []string
		for i := range maxRefs {
			refs = append(refs, fmt.Sprint(branches, i, strings.Repeat("/nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn", 12)))
		}
		v := w.gateway()
		for user := range maxNewCopies {
			v.Use(w.user(fmt.Sprint(user)), refs)
		}
		if bytes := (len(v.copies.new) + len(v.copies.old)) * len(strings.Join(refs, "")); bytes > 2*maxGenerationBytes {
			t.Errorf("the copies have %d MiB of names", bytes>>20)
		}
	})
}
