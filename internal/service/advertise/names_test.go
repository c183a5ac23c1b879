package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/store/refstore"
)

// fetchEach fetches some branches by name, a hundred to a command.
func (w *world) fetchEach(v *Lister, c Caller, names []string) error {
	for some := range slices.Chunk(names, 100) {
		var prefixes []string
		for _, name := range some {
			prefixes = append(prefixes, byName(name)...)
		}
		time.Sleep(time.Millisecond)
		if _, err := w.forFetch(v, c, prefixes...); err != nil {
			return err
		}
	}
	return nil
}

func TestAFetchListsEveryRefThatWasNamedAndAPushTheLatest(t *testing.T) {
	inWorld(t, 300, func(w *world) {
		v, reviewer, named := w.gateway(), w.user("reviewer"), numbered("others", 0, 200)
		for _, name := range named {
			w.wantFetch(v, reviewer, byName(name), name)
			time.Sleep(time.Millisecond)
		}
		for range 3 { // Names do not expire.
			w.wantFetch(w.gateway(), reviewer, []string{branches}, besideMain(named)...)
			w.wantPush(w.gateway(), reviewer, besideMain(named[200-recentNames:])...)
			time.Sleep(lossSpan)
		}
	})
}

func TestANarrowGlobIsRememberedAndAWideOneSaysThatItIsNot(t *testing.T) {
	inWorld(t, keptNames+1, func(w *world) {
		v, reviewer := w.gateway(), w.user("reviewer")
		w.createAs(w.user("author"), "stack", 3)
		stack := numbered("stack", 0, 3)
		w.wantFetch(v, reviewer, []string{branches + "stack/"}, stack...)
		w.wantBoth(reviewer, besideMain(stack))
		w.create(numbered("refs/pull", 0, recentNames)...) // Some remotes fetch these every time.
		for prefix, wantsNotice := range map[string]bool{allRefs: false, "refs/pull/": false, branches + "others/": true} {
			time.Sleep(time.Second)
			w.forFetch(v, reviewer, prefix)
			if notice := w.noticeFor(v, reviewer); strings.Contains(notice, "/~/PREFIX") != wantsNotice {
				t.Errorf("a fetch of %s says %q", prefix, notice)
			}
			w.wantBoth(reviewer, besideMain(stack))
		}
	})
}

func TestALongStackCanBePushedInParts(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, ann := w.gateway(), w.user("ann")
		w.createMany(ann, "stack/a", recentNames) // She has pushed these.
		w.createMany(w.user("bob"), "stack/b", recentNames)
		w.forFetch(v, ann, branches+"stack/")
		w.wantPush(v, ann, besideMain(numbered("stack/a", 0, recentNames), numbered("stack/b", 0, recentNames))...)
	})
}

func TestNoNameIsForgottenInSilence(t *testing.T) {
	const refs = maxNames + 200
	inWorld(t, refs, func(w *world) {
		v, all := w.gateway(), numbered("others", 0, refs)
		wantListed := func(c Caller, names []string) {
			t.Helper()
			if got, err := w.forFetch(w.gateway(), c, branches); !slices.Equal(got, besideMain(names)) {
				t.Errorf("%s is listed %d refs, not %d (%v)", c.Who.User, len(got)-1, len(names), err)
			}
		}
		told, named := w.user("told"), all[:manyNames+100]
		w.fetchEach(v, told, named)
		_, done := v.Notice(w.t.Context(), told)
		done(false) // The negotiation goes on.
		wantListed(told, named)
		if notice := w.noticeFor(v, told); !strings.Contains(notice, "oldest 1100") || !strings.Contains(notice, "--shared") {
			t.Errorf("the fetch says %q", notice)
		}
		wantListed(told, named[len(named)-keptNames:])

		// This caller has every commit already, so it is sent no pack.
		failed := w.user("failed")
		err := w.fetchEach(v, failed, all[:4000])
		wantListed(failed, all[:4000])
		if _, ok := errors.AsType[*ForgottenError](w.fetchEach(v, failed, all[4000:])); !ok || err != nil {
			t.Errorf("the fetch that had no room did not say so (%v)", err)
		}
		w.fetchEach(v, failed, all[4000:])
		wantListed(failed, all[4000-keptNames:])

		// The names of deleted refs go first, and no one misses those.
		tidy := w.user("tidy")
		w.fetchEach(v, tidy, named)
		for _, name := range named[keptNames:] {
			w.Push(branches+name, object.ID{}, nil)
		}
		if notice := w.noticeFor(v, tidy); notice != "" {
			t.Errorf("the fetch says %q", notice)
		}
		wantListed(tidy, named[:keptNames])
	})
}

func TestABusyUserNamesOldNamesAreForgottenByOneFetchOfOneNode(t *testing.T) {
	inWorld(t, manyNames+20, func(w *world) {
		ci, all := w.user("ci"), numbered("others", 0, manyNames+20)
		w.fetchEach(w.gateway(), ci, all[:manyNames])
		nodes := []*Lister{w.gateway(), w.gateway(), w.gateway()}
		for i, name := range all[manyNames:] {
			w.fetchEach(nodes[i%len(nodes)], ci, []string{name})
		}
		told := 0
		for _, v := range slices.Repeat(nodes, 4) {
			notice, done := v.Notice(w.t.Context(), ci)
			defer done(true) // Their packs are all on the way at once.
			if notice != "" {
				told++
			}
		}
		if told != 1 {
			t.Errorf("%d fetches read all the names, to forget the oldest", told)
		}
	})
}

func TestAStrangersNamesDisplaceNoneOfACredentialsOwn(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice, stranger := w.gateway(), w.user("git"), w.shared("git")
		w.fetchEach(v, alice, numbered("others", 0, 30))
		for some := range slices.Chunk(numbered(branches+"flood", 0, maxNames), recentNames) {
			time.Sleep(time.Second)
			v.noteFetched(w.t.Context(), stranger, some)
		}
		w.wantFetch(v, alice, []string{branches}, besideMain(numbered("others", 0, 30))...)
	})
}

func TestNamesFollowTheUserNameAndNoStrangerPushesOutACredentialsOwn(t *testing.T) {
	inWorld(t, 200, func(w *world) {
		reader, writer := w.holder("git", "reader", auth.Read, ""), w.holder("git", "writer", auth.Write, "")
		w.wantFetch(w.gateway(), reader, byName("others/1"), "others/1")
		time.Sleep(trip)
		w.wantFetch(w.gateway(), reader, []string{branches}, "main", "others/1")
		w.wantPush(w.gateway(), writer, "main", "others/1")
		w.name(w.gateway(), writer, "refs/heads/others/2")

		v, stranger := w.gateway(), w.holder("git", "stranger", auth.Write, "")
		for i := 3; i < 200; i++ {
			time.Sleep(time.Second)
			w.forFetch(v, stranger, byName(fmt.Sprint("others/", i))...)
			w.name(v, stranger, fmt.Sprint("refs/heads/others/", i))
		}
		if got, err := w.forFetch(v, reader, branches); !slices.Contains(got, "others/1") {
			t.Errorf("the reader is listed %v, %v", got, err)
		}
		if got, _ := w.forPush(v, writer); !slices.Contains(got, "others/2") {
			t.Errorf("the writer is shown %v", got)
		}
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
		w.wantPush(v, alice, "main")
		w.create(ref)
		w.wantFetch(w.gateway(), alice, []string{branches}, "main", "others/1")
		w.wantFetch(v, alice, []string{branches}, "main", "others/1")
	})
}

// A renewed token and a stranger's are alike: each is another credential that gives the same name.
func TestAnotherCredentialCanOnlyAddToANamesListing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice, other := w.user("alice"), w.holder("alice", "renewed-or-a-strangers", auth.Write, "")
		w.wantFetch(w.gateway(), alice, byName("others/2"), "others/2")
		w.wantFetch(w.gateway(), other, byName("others/1"), "others/1")
		for _, c := range []Caller{alice, other} {
			w.wantFetch(w.gateway(), c, []string{branches}, "main", "others/1", "others/2")
		}
	})
}

func TestAFetchOfAnAbsentNameDisturbsNoOther(t *testing.T) {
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

// deadNames takes no write, and answers no read.
type deadNames struct{ refstore.Store }

func (deadNames) Merge(_ context.Context, merges ...refstore.Merge) []refstore.Merged {
	return slices.Repeat([]refstore.Merged{{Err: refstore.ErrUnavailable}}, len(merges))
}

func (d deadNames) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if queries[0].Key.Kind == refstore.KindNames {
		return slices.Repeat([]refstore.Result{{Err: refstore.ErrUnavailable}}, len(queries))
	}
	return d.Store.Read(ctx, queries...)
}

func (w *world) gatewayWithoutNames() *Lister {
	return New(w.Gateway(deadNames{w.Refs}, w.Packs).Store, w, w.isDown)
}

func TestWithoutItsNamesOnlyAFetchThatNeedsThemFails(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gatewayWithoutNames(), w.user("alice")
		w.createAs(alice, "mine", 1)
		w.create("refs/tags/v1")
		for _, needsNames := range [][]string{{branches}, byName("others/1")} {
			if got, err := w.forFetch(v, alice, needsNames...); !errors.Is(err, refstore.ErrUnavailable) {
				t.Errorf("%v lists %v, %v", needsNames, got, err)
			}
		}
		w.wantFetch(v, alice, byName("main", tags), "main", "refs/tags/v1")
		w.wantFetch(v, alice, byName("v1"), "refs/tags/v1")
		if got, err := w.forFetch(v, Caller{Repo: w.Repo, Who: alice.Who, Scope: allRefs}, branches); err != nil || len(got) != 32 {
			t.Errorf("the URL for all refs lists %v, %v", got, err)
		}
		alice.Who.Shared = true
		if _, err := v.ForPush(w.t.Context(), alice); !errors.Is(err, refstore.ErrUnavailable) {
			t.Errorf("a fleet's push ends in %v", err)
		}
	})
}

func TestNoOtherTokenCrowdsOutAnEarlierTokensNames(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, renewed := w.gateway(), w.holder("ann", "renewed", auth.Write, "")
		w.fetchEach(v, w.holder("ann", "old", auth.Write, ""), numbered("others", 0, 30))
		for stranger := range 8 {
			c := w.holder("ann", fmt.Sprint(stranger), auth.Read, "")
			w.name(v, c, branches+"others/1") // It then forgets this one.
			for some := range slices.Chunk(numbered(branches+"flood", 0, maxNames+3*keptNames), keptNames) {
				w.name(v, c, some...)
			}
		}
		w.wantFetch(v, renewed, []string{branches}, besideMain(numbered("others", 0, 30))...)
		if notice := w.noticeFor(v, renewed); !strings.Contains(notice, "its own user name") {
			t.Errorf("the fetch says %q", notice)
		}
	})
}

func TestEachCallerIsToldOnceThatNamesMayBeLost(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		isTold := func(c Caller) bool {
			v := w.gateway()
			w.wantFetch(v, c, []string{branches}, "main")
			_, done := v.Notice(w.t.Context(), c)
			done(false) // No pack was sent.
			return strings.Contains(w.noticeFor(v, c), "fetch it by name again")
		}
		ann, bob := w.user("ann"), w.user("bob")
		if isTold(ann) {
			t.Error("it is told with no loss")
		}
		for range 2 {
			time.Sleep(time.Hour)
			w.state.NamesLost = time.Now()
			if told := []bool{isTold(ann), isTold(ann), isTold(bob)}; !slices.Equal(told, []bool{true, false, true}) {
				t.Errorf("ann, ann and bob are told: %v", told)
			}
		}
	})
}

func TestOneListingFailsForEachCallerThatMayHaveLostAName(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		fetch := func(c Caller) error { _, err := w.forFetch(w.gateway(), c, branches); return err }
		push := func(c Caller) error { _, err := w.gateway().ForPush(w.t.Context(), c); return err }
		wantFailures := func(list func(Caller) error, c Caller, want bool) {
			t.Helper()
			if _, isTold := errors.AsType[*ForgottenError](list(c)); isTold != want || list(c) != nil {
				t.Errorf("%v is told: %v, and then lists with %v", c.Who, isTold, list(c))
			}
		}
		laptop, desk, cloner := w.holder("ann", "laptop", auth.Write, ""), w.holder("ann", "desk", auth.Write, ""), w.user("bob")
		w.name(w.gateway(), laptop, branches+"others/1")
		w.name(w.gateway(), desk, branches+"others/2")
		w.gateway().Served(cloner, w.commits[0], w.Record(trunk).Line.ID, true)
		for range 2 {
			time.Sleep(time.Hour)
			w.state.NamesLost = time.Now()
			time.Sleep(time.Hour)
			if _, err := names(w.gateway().Listed(w.t.Context(), laptop)); err != nil {
				t.Errorf("a search ends in %v", err)
			}
			wantFailures(fetch, laptop, true)
			wantFailures(push, desk, true)
			wantFailures(fetch, cloner, true)
			wantFailures(fetch, w.holder("ann", "renewed", auth.Write, ""), false)
			newcomer := w.user(fmt.Sprint(time.Now().Unix()))
			w.name(w.gateway(), newcomer, branches+"others/3")
			wantFailures(fetch, newcomer, false)
		}
	})
}

func TestNoEarlierTokensCrowdTheLatestNamesOutOfAPush(t *testing.T) {
	inWorld(t, 200, func(w *world) {
		v := w.gateway()
		for token := range 8 {
			c := w.holder("ann", fmt.Sprint(token), auth.Write, "")
			w.fetchEach(v, c, numbered("others", 20*token, 20*token+min(20, 156-20*token)))
			for range 12 {
				time.Sleep(time.Millisecond)
				w.grow(1)
				v.Served(c, w.commits[len(w.commits)-1], w.Record(trunk).Line.ID, true)
			}
		}
		w.wantPush(v, w.holder("ann", "renewed", auth.Write, ""), besideMain(numbered("others", 140, 156))...)
	})
}

func TestTheHolderOfAnIssuersTokenKeepsTheNamesThatItHadUnderItsUserName(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		ann := w.holder("ann", "trust", auth.Write, "")
		whole := ann.key()
		whole.Credential = ""
		former := []owners.Name{{Namer: ann.key(), Ref: branches + "others/1", Stamp: 1}, {Namer: whole, Ref: branches + "others/2", Stamp: 1}}
		if err := w.gateway().names.Load(w.t.Context(), former); err != nil {
			t.Fatal(err)
		}
		ann.Who.Subject = "subject"
		w.name(w.gateway(), ann, branches+"others/3")
		w.wantBoth(ann, besideMain(numbered("others", 1, 4)))

		v := w.gateway()
		ann.Who.User = "with no past"
		w.wantFetch(v, ann, []string{branches}, "main", "others/3")
		if got := w.costOf(func() { w.forFetch(v, ann, branches) }); got.recalls != 1 {
			t.Errorf("its next fetch costs %+v", got)
		}
	})
}

func TestAPushIsShownItsLatestNamesOrFails(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, ann := w.gateway(), w.user("ann")
		w.wantFetch(v, ann, byName("others/1"), "others/1")
		if listing, err := w.gatewayWithoutNames().ForPush(w.t.Context(), ann); err == nil {
			if got, _ := names(listing.Refs); !slices.Contains(got, "others/1") {
				t.Errorf("the push is not shown others/1: %v", got)
			}
		}
	})
}
