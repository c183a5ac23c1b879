package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
)

// deadIndex takes no write, and answers no read.
type deadIndex struct{ index.Store }

func (deadIndex) Put(context.Context, ...index.Entry) error { return index.ErrUnavailable }

func (deadIndex) GetTagged(context.Context, index.Width, int, ...index.Key) ([]index.Entry, error) {
	return nil, index.ErrUnavailable
}

// minorityIndex has lost most of its replicas for good.
type minorityIndex struct {
	index.Store
	shortfall error
}

func (m minorityIndex) Put(ctx context.Context, entries ...index.Entry) error {
	return errors.Join(m.Store.Put(ctx, entries...), index.ErrUnavailable)
}

func (m minorityIndex) GetTagged(ctx context.Context, width index.Width, limit int, keys ...index.Key) ([]index.Entry, error) {
	entries, err := m.Store.GetTagged(ctx, width, limit, keys...)
	return entries, errors.Join(err, m.shortfall)
}

func TestAfterARecoveryFetchesGoOnWithWhatIsLeftOfTheIndex(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, other, alice := w.gateway(), w.gateway(), w.user("alice")
		w.createAs(alice, "mine", 1)
		w.wantFetch(w.gateway(), alice, byName("others/1"), "others/1")
		w.state.Recovered = 1
		v.index, other.index = minorityIndex{w.Index, index.ErrIncomplete}, minorityIndex{w.Index, index.ErrMinority}
		w.wantFetch(v, w.user("newcomer"), []string{branches}, "main")
		w.wantFetch(v, alice, byName("others/2"), "others/2")
		w.wantFetch(other, alice, []string{branches}, "main", "mine/0", "others/1", "others/2")

		w.fail(trunk)
		if got, err := w.forFetch(v, alice, byName("others/3")...); !errors.Is(err, index.ErrUnavailable) {
			t.Errorf("a node that may be cut off lists %v, %v", got, err)
		}
	})
}

// forgetfulIndex has only replicas that missed every hint.
type forgetfulIndex struct{ index.Store }

func (forgetfulIndex) GetTagged(context.Context, index.Width, int, ...index.Key) ([]index.Entry, error) {
	return nil, index.ErrIncomplete
}

func TestAListingIsWholeOrFailsThoughWhatIsLeftOfTheIndexLacksAHint(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.wantFetch(w.gateway(), alice, byName("others/1"), "others/1")
		v.index = forgetfulIndex{w.Index}
		if got, err := w.forFetch(v, alice, branches); err == nil && !slices.Contains(got, "others/1") {
			t.Errorf("the listing lacks a named branch: %v", got)
		}
	})
}

func TestWithoutTheIndexOnlyAFetchThatNeedsAHintFails(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.createAs(alice, "mine", 1)
		w.create("refs/tags/v1")
		v.index = deadIndex{w.Index}
		for _, needsHints := range [][]string{{branches}, byName("others/1")} {
			began := time.Now()
			if got, err := w.forFetch(v, alice, needsHints...); !errors.Is(err, index.ErrUnavailable) || time.Since(began) > 5*time.Second {
				t.Errorf("%v lists %v, %v after %v", needsHints, got, err, time.Since(began))
			}
		}
		w.wantFetch(v, alice, byName("main", tags), "main", "refs/tags/v1")
		w.wantFetch(v, alice, byName("v1"), "refs/tags/v1")
		if got, err := w.forFetch(v, Caller{Repo: w.Repo, Who: alice.Who, Scope: allRefs}, branches); err != nil || len(got) != 32 {
			t.Errorf("the URL for all refs lists %v, %v", got, err)
		}
		w.wantPush(v, alice, "main", "mine/0")
	})
}

// heldRefs answers for owners only once a cut has ended.
type heldRefs struct {
	refstore.Store
	until time.Time
}

func (h heldRefs) Labelled(ctx context.Context, q refstore.LabelQuery) ([]refstore.Labelled, error) {
	time.Sleep(time.Until(h.until))
	return h.Store.Labelled(ctx, q)
}

// cutOffIndex gives up on its quorum until then.
type cutOffIndex struct {
	index.Store
	until time.Time
}

func (c cutOffIndex) GetTagged(ctx context.Context, width index.Width, limit int, keys ...index.Key) ([]index.Entry, error) {
	if time.Now().Before(c.until) {
		time.Sleep(trip)
		return nil, index.ErrIncomplete
	}
	return c.Store.GetTagged(ctx, width, limit, keys...)
}

func TestAListingThatOutlastsACutHasItsHints(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice := w.user("alice")
		w.wantFetch(w.gateway(), alice, byName("others/1"), "others/1")
		healed := time.Now().Add(10 * trip)
		v := New(w.Gateway(heldRefs{shardedStore{w.Refs, w}, healed}, w.Packs).Store, w, w.isDown)
		v.index = cutOffIndex{w.Index, healed}
		w.wantFetch(v, alice, []string{branches}, "main", "others/1")
	})
}

func TestHintsFollowTheNameAndNoStrangerPushesOutACredentialsOwn(t *testing.T) {
	inWorld(t, 200, func(w *world) {
		reader, writer := w.holder("git", "reader", auth.Read, ""), w.holder("git", "writer", auth.Write, "")
		w.wantFetch(w.gateway(), reader, byName("others/1"), "others/1")
		time.Sleep(trip)
		w.wantFetch(w.gateway(), reader, []string{branches}, "main", "others/1")
		w.wantPush(w.gateway(), writer, "main", "others/1")
		w.hint(w.gateway(), writer, "refs/heads/others/2")

		v, stranger := w.gateway(), w.holder("git", "stranger", auth.Write, "")
		for i := 3; i < 200; i++ {
			time.Sleep(time.Second)
			w.forFetch(v, stranger, byName(fmt.Sprint("others/", i))...)
			w.hint(v, stranger, fmt.Sprint("refs/heads/others/", i))
		}
		if got, err := w.forFetch(v, reader, branches); !slices.Contains(got, "others/1") {
			t.Errorf("the reader is listed %v, %v", got, err)
		}
		if got, _ := w.forPush(v, writer); !slices.Contains(got, "others/2") {
			t.Errorf("the writer is shown %v", got)
		}
	})
}

func TestAHintOfTheEarlierFormatCountsAsPushedAndAsFetched(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		key := index.Key{Kind: 'v', Repo: w.Repo.ID, Name: "alice\x00token"}
		w.Index.Put(w.t.Context(), index.Entry{Key: key, Member: "refs/heads/others/1", Stamp: clock.Now()})
		w.wantPush(w.gateway(), w.user("alice"), "main", "others/1")
		w.wantFetch(w.gateway(), w.user("alice"), []string{branches}, "main", "others/1")
	})
}

func TestARefThatIsMadeAgainOutlastsTheRemovalOfItsOldHint(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const ref = "refs/heads/others/1"
		v, alice := w.gateway(), w.user("alice")
		w.hint(v, alice, ref)
		w.Push(ref, object.ID{}, nil)
		time.Sleep(2 * pushSpan)
		w.wantPush(v, alice, "main")
		w.hint(w.gateway(), alice, ref)
		w.create(ref)
		time.Sleep(trip)
		w.hint(v, alice, "refs/heads/others/2") // with the removal
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")
	})
}

func TestHintsFromAClockThatWasAheadKeepNoLaterOneOut(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice := w.user("alice")
		hintAhead := func(hints int) {
			clock.Suppose(time.Hour, time.Hour, func() {
				for i := range hints {
					w.hint(w.gateway(), alice, fmt.Sprint("refs/heads/ahead/", i))
				}
			})
		}
		hintAhead(4 * recentNames)
		w.hint(w.gateway(), alice, "refs/heads/others/1")
		w.wantPush(w.gateway(), alice, "main", "others/1")

		// So many fill a whole set, and then it takes one refusal.
		clock.Suppose(time.Hour, time.Hour, func() { w.hint(w.gateway(), alice, numbered(branches+"ahead", 0, index.MaxMembers)...) })
		w.gateway().NoteRefused(w.t.Context(), alice, []string{"refs/heads/others/2"})
		w.wantPush(w.gateway(), alice, "main", "others/2")
	})
}

func TestANodeThatIsUnsureOfTheTimeRemovesNoHint(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.hint(v, alice, numbered(branches+"under-way", 0, 2*formerHints)...)
		clock.Suppose(0, time.Hour, func() { w.forPush(v, alice) })
		if got := v.read(w.t.Context(), alice, index.FromAll).hinted(ownPushed); len(got) != 2*formerHints {
			t.Errorf("%d hints are left", len(got))
		}
	})
}

func TestCopiesOfNotesAreBoundedInBytes(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		var refs []string
		for i := range recentNames {
			refs = append(refs, fmt.Sprint(branches, i, strings.Repeat("/nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn", 96)))
		}
		v := w.gateway()
		for user := range maxNewCopies {
			v.notebookOf(w.user(fmt.Sprint(user))).setHints(slices.Clone(refs))
		}
		if bytes := len(slices.Collect(v.copies.books.Values)) * len(strings.Join(refs, "")); bytes > 2*maxGenerationBytes {
			t.Errorf("the copies have %d MiB of names", bytes>>20)
		}
	})
}

func TestAPushIsShownItsOwnRefsWhileTheIndexIsAway(t *testing.T) {
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: branches}) })
			v, alice := w.gateway(), w.user("alice")
			w.createAs(alice, "mine", 1)
			v.index = deadIndex{w.Index}
			w.wantPush(v, alice, "main", "mine/0")
		})
	}
}

// cutOffOwners reaches no shard that has an owned ref until some time.
type cutOffOwners struct {
	refstore.Store
	until time.Time
}

func (c cutOffOwners) Labelled(ctx context.Context, q refstore.LabelQuery) ([]refstore.Labelled, error) {
	if time.Now().Before(c.until) {
		return nil, refstore.ErrPartial
	}
	return c.Store.Labelled(ctx, q)
}

func TestAPushIsShownItsOwnRefsThoughLinksReturnOneByOne(t *testing.T) {
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: branches}) })
			alice := w.user("alice")
			w.createAs(alice, "mine", 1)
			w.hint(w.gateway(), alice, "refs/heads/mine/0")
			healingIn := func(d time.Duration) *Lister {
				v := New(w.Gateway(cutOffOwners{shardedStore{w.Refs, w}, time.Now().Add(d)}, w.Packs).Store, w, w.isDown)
				v.index = cutOffIndex{w.Index, time.Now().Add(d)}
				return v
			}
			w.wantPush(healingIn(3*time.Second), alice, "main", "mine/0")
			if _, err := healingIn(time.Hour).ForPush(w.t.Context(), alice); !errors.Is(err, ErrOwnUnknown) {
				t.Errorf("in a lasting cut, the advertisement ended in %v", err)
			}
		})
	}
}

func TestAPushThatOutlastsACutHasItsHints(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.wantFetch(w.gateway(), alice, byName("others/1"), "others/1")
		v.index = cutOffIndex{w.Index, time.Now().Add(trip)}
		w.wantPush(v, alice, "main", "others/1")
	})
}

func TestARefThatIsNamedAgainIsTheLatest(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		for _, i := range []int{1, 2, 3, 4, 5, 6, 7, 8, 1, 9, 10, 11, 12, 13, 14, 15, 16, 17} {
			name := fmt.Sprint("others/", i)
			w.wantFetch(v, alice, byName(name), name)
			time.Sleep(time.Millisecond)
		}
		if got, _ := w.forPush(w.gateway(), alice); !slices.Contains(got, "others/1") || slices.Contains(got, "others/2") {
			t.Errorf("a push is shown %v", got)
		}
	})
}

func TestNodesAgreeOnANamedRefThatIsMadeAgain(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const ref = "refs/heads/others/1"
		v, alice := w.gateway(), w.user("alice")
		w.wantFetch(v, alice, byName("others/1"), "others/1")
		w.Push(ref, object.ID{}, nil)
		time.Sleep(2 * pushSpan)
		w.wantPush(v, alice, "main")
		w.create(ref)
		w.wantFetch(w.gateway(), alice, []string{branches}, "main", "others/1")
		w.wantFetch(v, alice, []string{branches}, "main", "others/1")
	})
}

// A renewed token and a stranger's are alike: each is another credential that gives the same name.
func TestAnotherCredentialCanOnlyAddToANamesListing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, other := w.user("alice"), w.holder("alice", "renewed, or a stranger's", auth.Write, "")
		w.wantFetch(w.gateway(), alice, byName("others/2"), "others/2")
		w.wantFetch(w.gateway(), other, byName("others/1"), "others/1")
		for _, c := range []Caller{alice, other} {
			w.wantFetch(w.gateway(), c, []string{branches}, "main", "others/1", "others/2")
		}
	})
}

func TestAFetchOfAnAbsentNameDisturbsNoHint(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, want := w.user("alice"), []string{"main"}
		w.gateway().noteFetched(w.t.Context(), alice, []string{"refs/heads/remade"}) // It has since been deleted.
		for i := range recentNames - 1 {
			time.Sleep(trip)
			want = append(want, fmt.Sprint("others/", 10+i))
			w.wantFetch(w.gateway(), alice, byName(want[i+1]), want[i+1])
		}
		w.wantFetch(w.gateway(), alice, byName("remade"))
		w.create("refs/heads/remade")
		want = append(want, "remade")
		w.wantFetch(w.gateway(), alice, []string{branches}, want...)

		go w.forFetch(w.distantGateway(2*trip, 0), alice, byName("awaited")...)
		time.Sleep(trip)
		w.wantFetch(w.gateway(), alice, []string{branches}, want...)
	})
}
