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
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/test/knownbug"
)

// createAs has a caller make some branches in a folder, each at a commit of its own. That leaves no hint.
func (w *world) createAs(c Caller, folder string, refs int) {
	for i := range refs {
		ref := fmt.Sprint(branches, folder, "/", i)
		tip := w.client.Commit(pushtest.Files{"f": ref}, w.commits[0])
		req := w.Request(ref, object.ID{}, tip, w.client.Pack(tip, w.commits[0]))
		req.Pusher, req.User, req.Owner = c.Who.Name, c.Who.User, owners.Caller(c.Who)
		if err := w.Pusher.Push(w.t.Context(), req)[0].Err; err != nil {
			w.t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
}

func TestAFetchListsANamesRefsToEveryCredentialAndWritesNothing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, expired := w.gateway(), w.holder("alice", "expired", auth.Write, "")
		w.createAs(expired, "mine", 2)
		w.hint(v, expired, "refs/heads/mine/0", "refs/heads/mine/1")
		w.wantFetch(v, w.user("bob"), []string{branches}, "main")
		for _, access := range []auth.Access{auth.Read, auth.Write} {
			got := w.costOf(func() {
				w.wantFetch(v, w.holder("alice", "other", access, ""), []string{branches}, "main", "mine/0", "mine/1")
			})
			if want := (cost{refreshes: 1, owned: 1, gets: 1}); got != want {
				t.Errorf("it costs %+v, want %+v", got, want)
			}
		}
	})
}

// numbered returns the names in a folder from one number up to another.
func numbered(folder string, from, to int) (refs []string) {
	for i := from; i < to; i++ {
		refs = append(refs, fmt.Sprint(folder, "/", i))
	}
	return refs
}

// besideMain returns main and some other names, in order.
func besideMain(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(slices.Concat(lists...), "main"))))
}

// createMany is createAs for more branches than commits are worth making for. They are at trunk's first.
func (w *world) createMany(c Caller, folder string, refs int) {
	for _, name := range numbered(folder, 0, refs) {
		req := w.Request(branches+name, object.ID{}, w.commits[0], nil)
		req.Pusher, req.User, req.Owner = c.Who.Name, c.Who.User, owners.Caller(c.Who)
		if err := w.Pusher.Push(w.t.Context(), req)[0].Err; err != nil {
			w.t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
}

func (w *world) wantBoth(c Caller, want []string) {
	w.t.Helper()
	w.wantFetch(w.gateway(), c, []string{branches}, want...)
	w.wantPush(w.gateway(), c, want...)
}

func (w *world) noticeFor(v *Lister, c Caller) string {
	notice, done := v.Notice(w.t.Context(), c)
	done(true)
	return notice
}

// withFewOwnRefs lowers the bound, so that a test can pass it.
func withFewOwnRefs(t *testing.T) {
	own, name := MaxOwnRefs, maxNameRefs
	MaxOwnRefs, maxNameRefs = 600, 400
	t.Cleanup(func() { MaxOwnRefs, maxNameRefs = own, name })
}

func TestACallerIsShownEveryRefThatItsNameOwns(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		renewed := w.holder("ann", "february", auth.Write, "")
		w.createMany(w.holder("ann", "january", auth.Write, ""), "old", 1100)
		w.createMany(renewed, "new", 300)
		w.wantBoth(renewed, besideMain(numbered("old", 0, 1100), numbered("new", 0, 300)))
	})
}

func TestPastItsBoundAListingFailsAndEachRemedyWorks(t *testing.T) {
	withFewOwnRefs(t)
	inWorld(t, 30, func(w *world) {
		ann := w.user("ann")
		w.createMany(ann, "mine", MaxOwnRefs)
		w.wantBoth(ann, besideMain(numbered("mine", 0, MaxOwnRefs)))
		w.createMany(ann, "more", 1)
		_, fetchErr := w.forFetch(w.gateway(), ann, branches)
		if _, err := w.gateway().ForPush(w.t.Context(), ann); !errors.Is(err, ErrTooManyOwn) || !errors.Is(fetchErr, ErrTooManyOwn) {
			t.Errorf("a push ended in %v, and a fetch in %v", err, fetchErr)
		}
		w.wantFetch(w.gateway(), ann, byName("mine/0", tags), "mine/0")
		if _, err := names(w.gateway().Listed(w.t.Context(), ann)); err != nil {
			t.Errorf("a mirror's search for its ids ended in %v", err)
		}

		scoped, shared := ann, ann
		scoped.Scope, shared.Who.Shared = branches+"mine/", true
		w.wantBoth(scoped, besideMain(numbered("mine", 0, MaxOwnRefs), []string{"more/0"}))
		shared.Who.ID = "with none of the first one's notes"
		w.wantBoth(shared, besideMain(numbered("mine", MaxOwnRefs+1-sharedOwnRefs, MaxOwnRefs), []string{"mine/0", "more/0"}))
	})
}

func TestNoStrangerUnderTheSameNamePushesARefOutOfAListing(t *testing.T) {
	withFewOwnRefs(t)
	inWorld(t, 30, func(w *world) {
		v, alice, flood := w.gateway(), w.holder("git", "alice", auth.Write, ""), 2*maxNameRefs
		w.createAs(w.holder("git", "expired", auth.Write, ""), "old", 3)
		w.createMany(alice, "mine", 300)
		w.createMany(w.holder("git", "stranger", auth.Write, ""), "flood", flood)
		want := besideMain(numbered("mine", 0, 300), numbered("old", 0, 3), numbered("flood", flood-(maxNameRefs+1-303), flood))
		w.wantBoth(alice, want)
		w.wantFetch(v, alice, []string{branches}, want...)
		if notice := w.noticeFor(v, alice); !strings.Contains(notice, "its own user name") {
			t.Errorf("the fetch says %q", notice)
		}
	})
}

// unread returns some names as a push is shown them while the shard of one ref is down.
func (w *world) unread(names []string, down string) (shown []string) {
	for _, name := range names {
		if shardOf(w.state, w.Repo.ID, branches+name) == shardOf(w.state, w.Repo.ID, down) {
			name += "?"
		}
		shown = append(shown, name)
	}
	return shown
}

func TestHintsNameEveryOwnRefOfAShardThatIsDown(t *testing.T) {
	for _, hintedBy := range []string{"its push", "a migration", "a later advertisement"} {
		inWorld(t, 30, func(w *world) {
			const down = branches + "mine/0"
			ann, mine := w.user("ann"), numbered("mine", 0, 300)
			w.createMany(ann, "mine", len(mine))
			for _, name := range mine {
				if hintedBy == "its push" {
					w.hint(w.gateway(), ann, branches+name)
				} else if hintedBy == "a migration" {
					w.Index.Put(w.t.Context(), HintOf(w.Record(branches+name), owners.Caller(ann.Who), ""))
				}
			}
			for i := 0; i < 3 && hintedBy == "a later advertisement"; i++ { // Hints that are in use do not expire.
				w.forPush(w.gateway(), ann)
				time.Sleep(noteTTL / 2)
			}
			w.fail(down)
			minority := w.gateway()
			minority.index = minorityIndex{w.Index, index.ErrMinority}
			w.wantPush(w.gateway(), ann, w.unread(besideMain(mine), down)...)
			w.wantPush(minority, w.holder("ann", "renewed", auth.Write, ""), w.unread(besideMain(mine), down)...)
			w.wantPush(minority, w.user("newcomer"), "main")
			if nearby := minority.Nearby(w.t.Context(), ann); len(nearby) > 8*recentNames {
				t.Errorf("a push may wait for the shard on %d refs' lines", len(nearby))
			}
		})
	}
}

func TestASharedCredentialsRefsAreHintedToo(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const down = branches + "mine/0"
		fleet, mine := w.shared("bot"), numbered("mine", 0, 12)
		w.createMany(fleet, "mine", len(mine))
		w.hint(w.gateway(), fleet, numbered(branches+"mine", 0, len(mine))...)
		w.fail(down)
		for _, c := range []Caller{fleet, w.user("bot")} {
			w.wantPush(w.gateway(), c, w.unread(besideMain(mine), down)...)
		}
	})
}

// loneOwner is one replica of the index, which is up to date for all that it can tell. Until some time it hears of no other.
type loneOwner struct {
	index.Store
	until time.Time
}

func (l loneOwner) GetTagged(ctx context.Context, width index.Width, limit int, keys ...index.Key) ([]index.Entry, error) {
	if time.Now().Before(l.until) {
		return nil, index.ErrMinority
	}
	return l.Store.GetTagged(ctx, width, limit, keys...)
}

func TestAFetchWaitsForTheReplicasThatACutHadHidden(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, ann := w.gateway(), w.user("ann")
		w.wantFetch(w.gateway(), ann, byName("others/1"), "others/1")
		v.index = loneOwner{w.Index, time.Now().Add(2 * time.Second)}
		w.wantFetch(v, ann, []string{branches}, "main", "others/1")
	})
}

func TestAPushIsShownARefThatWasMadeBeyondAPartition(t *testing.T) {
	knownbug.Expect(t, "push-across-a-cut-still-misses-its-branch", "the push is not shown")
	inWorld(t, 30, func(w *world) {
		v, ann := w.gateway(), w.user("ann")
		w.createAs(ann, "mine", 1)
		w.hint(w.gateway(), ann, branches+"mine/0")
		w.fail(branches + "mine/0")
		v.index = loneOwner{w.Index, time.Now().Add(time.Hour)}
		if listing, err := v.ForPush(w.t.Context(), ann); err == nil {
			if got, _ := names(listing.Refs); !slices.Contains(got, "mine/0?") {
				t.Errorf("the push is not shown mine/0: %v", got)
			}
		}
	})
}

func TestNoOtherTokenCrowdsOutWhatANameHas(t *testing.T) {
	knownbug.Expect(t, "token-crowds-a-name", "(?s)an earlier token's name is gone.*an earlier token's ref is gone.*a sibling blocks")
	withFewOwnRefs(t)
	inWorld(t, 30, func(w *world) {
		v, old, renewed := w.gateway(), w.holder("ann", "old", auth.Write, ""), w.holder("ann", "renewed", auth.Write, "")
		stranger := w.holder("ann", "stranger", auth.Write, "")
		w.createMany(old, "mine", 300)
		w.wantFetch(v, old, byName("others/1"), "others/1")
		for some := range slices.Chunk(numbered(branches+"flood", 0, index.MaxMembers), keptNames) {
			time.Sleep(time.Second)
			v.noteFetched(w.t.Context(), w.holder("ann", some[0], auth.Read, ""), some)
		}
		w.createMany(stranger, "more", MaxOwnRefs+1)
		got, err := w.forFetch(v, renewed, branches)
		if err == nil && !slices.Contains(got, "others/1") {
			t.Error("an earlier token's name is gone")
		}
		if err == nil && !slices.Contains(got, "mine/0") {
			t.Error("an earlier token's ref is gone")
		}
		stranger.Who.Minted = "another child of the same parent"
		if _, err := w.forFetch(v, stranger, branches); err != nil {
			t.Errorf("a sibling blocks a minted token: %v", err)
		}
	})
}

func TestAPushFailsIfNothingCanSayWhichRefsAreItsCallers(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		ann, full := w.user("ann"), w.user("full")
		w.createAs(ann, "mine", 1)
		w.hint(w.gateway(), ann, branches+"mine/0")
		w.hint(w.gateway(), full, numbered(branches+"many", 0, index.MaxMembers+1)...)
		w.fail(branches + "mine/0")
		wantFailure := func(what string, store index.Store, c Caller) {
			v, began := w.gateway(), time.Now()
			v.index = store
			if _, err := v.ForPush(w.t.Context(), c); !errors.Is(err, ErrOwnUnknown) || time.Since(began) > 5*time.Second {
				t.Errorf("with %s, the advertisement ended in %v after %v", what, err, time.Since(began))
			}
		}
		wantFailure("a full set of hints", w.Index, full)
		wantFailure("a full set of its name's hints", w.Index, w.holder("full", "renewed", auth.Write, ""))
		wantFailure("a shared token and no index", deadIndex{w.Index}, w.shared("fleet"))
		wantFailure("no index", deadIndex{w.Index}, ann)
		wantFailure("an index that is behind", forgetfulIndex{w.Index}, ann)
	})
}

func TestNoUpdateIsMadeWithoutItsHint(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v := w.gateway()
		v.index = deadIndex{w.Index}
		if err := v.Hint(w.t.Context(), w.user("ann"), []protocol.Update{{Ref: branches + "new", New: w.commits[0]}}); err == nil {
			t.Error("the push may go on")
		}
	})
}

func TestTheHintsOfDeletedRefsMakeRoom(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, ann := w.gateway(), w.user("ann")
		w.createAs(ann, "mine", 1)
		for round := range 10 {
			w.hint(v, ann, numbered(fmt.Sprint(branches, "deleted-", round), 0, 500)...)
			time.Sleep(2 * pushSpan)
			w.wantPush(v, ann, "main", "mine/0")
		}
		known := v.read(w.t.Context(), ann, index.FromAll)
		for _, set := range []int{ownPushed, namedPushed} {
			if hinted := known.hinted(set); len(hinted) != 1+formerHints || !slices.Contains(hinted, branches+"mine/0") {
				t.Errorf("set %d has %d hints", set, len(hinted))
			}
		}
	})
}
