package advertise

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/service/push/pushtest"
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

func countIn(folder string, refs []string) int {
	return len(slices.DeleteFunc(slices.Clone(refs), func(ref string) bool { return !strings.HasPrefix(ref, folder+"/") }))
}

func TestAFetchListsANamesRefsToEveryCredentialAndWritesNothing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, expired := w.gateway(), w.holder("alice", "expired", auth.Write, "")
		w.createAs(expired, "mine", 2)
		v.Hint(w.t.Context(), expired, "refs/heads/mine/0", "refs/heads/mine/1")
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

func TestNoStrangerUnderTheSameNamePushesARefOutOfAListing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const flood = owners.MaxListed + 10
		w.createAs(w.holder("git", "alice", auth.Write, ""), "mine", 3)
		w.createAs(w.holder("git", "stranger", auth.Write, ""), "flood", flood)
		want := besideMain(numbered("mine", 0, 3), numbered("flood", flood-owners.MaxListed, flood))
		w.wantFetch(w.gateway(), w.holder("git", "renewed", auth.Read, ""), []string{branches}, want...)
	})
}

func TestANamesLatestRefsAreListedThoughItsTokenWasRenewed(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		renewed := w.holder("ann", "february", auth.Write, "")
		w.createAs(w.holder("ann", "january", auth.Write, ""), "old", 200)
		w.createAs(renewed, "new", 200)
		const fairShare = 96
		w.wantFetch(w.gateway(), renewed, []string{branches}, besideMain(numbered("new", 0, 200), numbered("old", 200-fairShare, 200))...)
	})
}

func TestAPushIsShownAllOfItsCallersRefsAfterAFetchOrARefusal(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		alice := w.user("alice")
		w.createAs(alice, "mine", maxPushed+1)
		wantShown := func(want int) {
			t.Helper()
			if got, _ := w.forPush(w.gateway(), alice); countIn("mine", got) != want {
				t.Errorf("a push is shown %d of its caller's refs, not %d", countIn("mine", got), want)
			}
		}
		wantShown(0)
		for _, puts := range []int{1, 0} {
			if got := w.costOf(func() { w.forFetch(w.gateway(), alice, branches) }); got.puts != puts {
				t.Errorf("a fetch costs %+v", got)
			}
			wantShown(maxPushed + 1)
		}
		time.Sleep(afterFetch.ttl)
		wantShown(0)
		w.gateway().HintRefused(w.t.Context(), alice, []string{"refs/heads/mine/0"}, true)
		time.Sleep(afterRefusal.ttl / 2)
		wantShown(maxPushed + 1)
	})
}

func TestANameIsSharedOnceItsRefsHaveHundredsOfTips(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		agent := w.user("agent")
		sight := w.gateway().SightOf(&agent)
		w.createAs(agent, "early", sharedTips-1)
		if sight.SharesName(w.t.Context()) {
			t.Error("it is shared too soon")
		}
		w.createAs(agent, "late", 1)
		time.Sleep(2 * copyTTL)
		got := w.costOf(func() {
			for range 10 {
				if !sight.SharesName(w.t.Context()) {
					t.Fatal("it is not shared")
				}
				time.Sleep(time.Second)
			}
		})
		if got.owned != 1 {
			t.Errorf("ten pushes cost %+v", got)
		}
	})
}
