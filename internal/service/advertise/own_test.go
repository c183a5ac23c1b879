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
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// createAs has a caller make some branches in a folder, each at a commit of its own.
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
		w.wantFetch(v, w.user("bob"), []string{branches}, "main")
		for _, access := range []auth.Access{auth.Read, auth.Write} {
			got := w.costOf(func() {
				w.wantFetch(v, w.holder("alice", "other", access, ""), []string{branches}, "main", "mine/0", "mine/1")
			})
			if want := (cost{refreshes: 1, owned: 1, recalls: 1}); got != want {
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
	own, name := owners.MaxOwn, owners.MaxOthers
	owners.MaxOwn, owners.MaxOthers = 600, 400
	t.Cleanup(func() { owners.MaxOwn, owners.MaxOthers = own, name })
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
		w.createMany(ann, "mine", owners.MaxOwn)
		w.wantBoth(ann, besideMain(numbered("mine", 0, owners.MaxOwn)))
		w.createMany(ann, "more", 1)
		_, fetchErr := w.forFetch(w.gateway(), ann, branches)
		if _, err := w.gateway().ForPush(w.t.Context(), ann); !errors.Is(err, owners.ErrTooMany) || !errors.Is(fetchErr, owners.ErrTooMany) {
			t.Errorf("a push ended in %v, and a fetch in %v", err, fetchErr)
		}
		w.wantFetch(w.gateway(), ann, byName("mine/0", tags), "mine/0")
		if _, err := names(w.gateway().Listed(w.t.Context(), ann)); err != nil {
			t.Errorf("a mirror's search for its ids ended in %v", err)
		}

		scoped, shared := ann, ann
		scoped.Scope, shared.Who.Shared = branches+"mine/", true
		w.wantBoth(scoped, besideMain(numbered("mine", 0, owners.MaxOwn), []string{"more/0"}))
		shared.Who.ID = "with none of the first one's notes"
		w.wantBoth(shared, besideMain(numbered("mine", owners.MaxOwn+1-256, owners.MaxOwn), []string{"mine/0", "more/0"}))
	})
}

func TestNoStrangerUnderTheSameNamePushesARefOutOfAListing(t *testing.T) {
	withFewOwnRefs(t)
	inWorld(t, 30, func(w *world) {
		v, alice, flood := w.gateway(), w.holder("git", "alice", auth.Write, ""), 2*owners.MaxOthers
		w.createAs(w.holder("git", "expired", auth.Write, ""), "old", 3)
		w.createMany(alice, "mine", 300)
		w.createMany(w.holder("git", "stranger", auth.Write, ""), "flood", flood)
		want := besideMain(numbered("mine", 0, 300), numbered("old", 0, 3), numbered("flood", flood-(owners.MaxOthers-3), flood))
		w.wantPush(v, alice, besideMain(numbered("mine", 0, 300), numbered("old", 0, 3))...) // It does not wait for the flood.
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

func TestNoOwnRefOfAShardThatIsDownPassesForAbsent(t *testing.T) {
	for _, refs := range []int{10, 300} {
		inWorld(t, 2, func(w *world) {
			const down = branches + "mine/0"
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: branches}) })
			ann, mine := w.user("ann"), numbered("mine", 0, refs)
			w.createMany(ann, "mine", len(mine))
			v := w.gateway()
			w.forPush(v, ann)
			w.fail(down)
			w.wantPush(v, w.holder("ann", "renewed", auth.Write, ""), w.unread(besideMain(mine), down)...)
			if nearby := v.Nearby(w.t.Context(), ann); len(nearby) > 8*recentNames {
				t.Errorf("a push may wait for the shard on %d refs' lines", len(nearby))
			}
			v.readOwn = func(context.Context, *refdb.DB, owners.Request) (owners.Listing, error) {
				return owners.Listing{}, owners.ErrUnknown
			}
			if _, err := v.ForPush(w.t.Context(), ann); !errors.Is(err, owners.ErrUnknown) {
				t.Errorf("with nothing to say which refs are its own, the advertisement ended in %v", err)
			}
		})
	}
}

// A wrong yes would let `git push --delete NAME` take the one of the two that Git was shown.
func TestATwinCountsAsShownOnlyIfItIs(t *testing.T) {
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) {
				*l = cluster.Listing{Limit: 20, Unlisted: []cluster.Unlisted{{Prefix: branches + "others/"}, {Prefix: branches + "hidden/"}}}
			})
			ann := w.user("ann")
			for folder, isSure := range map[string]bool{"hidden": others == 2, "codex": others == 2, "release": true} {
				w.createMany(ann, folder, 1)
				ref, twin, v := branches+folder+"/0", tags+folder+"/0", w.gateway()
				w.create(twin)
				shown, _ := w.forPush(v, ann)
				if got := v.VisibilityOf(&ann).ShowsWith(w.t.Context(), ref, twin); got != isSure || got && !slices.Contains(shown, twin) {
					t.Errorf("beside %d refs, %s is said to bring its twin: %v; it is shown %v", others, ref, got, shown)
				}
			}
		})
	}
}

func TestNoSiblingBlocksAMintedToken(t *testing.T) {
	withFewOwnRefs(t)
	inWorld(t, 30, func(w *world) {
		child := w.holder("ann", "parent", auth.Write, "")
		w.createMany(child, "mine", 2)
		w.createMany(child, "more", owners.MaxOwn+1)
		child.Who.Minted, child.Who.Refs = "another child of the same parent", []cluster.Pattern{branches + "mine/*"}
		w.wantPush(w.gateway(), child, numbered("mine", 0, 2)...)
		if got, err := w.forFetch(w.gateway(), child, branches); !slices.Contains(got, "mine/0") {
			t.Errorf("a sibling blocks a minted token: %v", err)
		}
		child.Who.Access, child.Who.Refs = auth.Read, nil
		if _, err := w.forFetch(w.gateway(), child, branches); err != nil {
			t.Errorf("a sibling blocks a minted token that only reads: %v", err)
		}
	})
}

func TestAnEarlierTokensRefsDoNotGiveWayToThePresentOnes(t *testing.T) {
	withFewOwnRefs(t)
	inWorld(t, 30, func(w *world) {
		renewed := w.holder("ann", "february", auth.Write, "")
		w.createMany(w.holder("ann", "january", auth.Write, ""), "old", 100)
		w.createMany(renewed, "new", owners.MaxOthers-20)
		w.wantBoth(renewed, besideMain(numbered("old", 0, 100), numbered("new", 0, owners.MaxOthers-20)))
	})
}

// A clone of one branch asks so with --tags and with --prune-tags.
func TestAFetchByNameIsListedItsCallersUnlistedTags(t *testing.T) {
	for _, unlisted := range []string{tags + "build-", tags} {
		inWorld(t, 1, func(w *world) {
			const own, named, strangers = tags + "build-1", tags + "build-2", tags + "build-3"
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: unlisted}) })
			v, ann := w.gateway(), w.user("ann")
			req := w.Request(own, object.ID{}, w.commits[0], nil)
			req.Pusher, req.User, req.Owner = ann.Who.Name, ann.Who.User, owners.Caller(ann.Who)
			if err := w.Pusher.Push(w.t.Context(), req)[0].Err; err != nil {
				t.Fatal(err)
			}
			w.create(named, strangers)
			w.name(v, ann, named)
			w.wantFetch(v, ann, byName("main", tags), "main", own, named)
		})
	}
}
