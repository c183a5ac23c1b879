package advertise

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

func TestRepositoryGrowsLargeAndShrinks(t *testing.T) {
	inWorld(t, 19, func(w *world) {
		v, alice, mine := w.gateway(), w.user("alice"), []string{"refs/heads/mine"}
		if refs, _ := w.forPush(v, alice); len(refs) != 20 || !v.VisibilityOf(&alice).Strict(w.t.Context(), mine) {
			t.Fatalf("a small repository lists %v", refs)
		}
		w.create(mine...)
		w.name(v, alice, mine...)
		w.wantPush(v, alice, "main", "mine")
		w.wantPush(w.gateway(), alice, "main", "mine")
		w.wantPush(v, w.user("bob"), "main")
		if v.VisibilityOf(&alice).Strict(w.t.Context(), mine) {
			t.Error("a large repository is strict")
		}
		w.Push(mine[0], object.ID{}, nil)
		time.Sleep(2 * sizeTTL * time.Duration(len(w.state.Shards)/shardsPerTTL))
		if refs, _ := w.forPush(v, alice); len(refs) != 20 {
			t.Errorf("once small again, it lists %v", refs)
		}
	})
}

func TestAPushReadsItsNamesNotesAndOwnRefsOnceAndNoTipAgain(t *testing.T) {
	inWorld(t, 300, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.forPush(v, alice)
		for _, refs := range []int{0, 50} {
			w.createMany(alice, "mine", refs)
			if got, want := w.costOf(func() { w.forPush(v, alice) }), (cost{reads: 1, shards: 1, recalls: 1, gets: 1, owned: 1}); got != want {
				t.Errorf("with %d refs it costs %+v, want %+v", refs, got, want)
			}
		}
	})
}

func TestSmallRepositoryShowsAPushItsListedRefsAndTheNamed(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.create("refs/heads/agents/1", "refs/heads/agents/2")
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: "refs/heads/agents/"}) })
		v, alice := w.gateway(), w.user("alice")
		w.name(v, alice, "refs/heads/agents/2")
		w.wantPush(v, alice, "agents/2", "main", "others/0", "others/1")
		if !v.VisibilityOf(&alice).Strict(w.t.Context(), []string{"refs/heads/others/0"}) || v.VisibilityOf(&alice).Strict(w.t.Context(), []string{"refs/heads/agents/1"}) {
			t.Error("a push must be strict for the refs that everyone is shown, and only for those")
		}
	})
}

func TestAPushDoesWithoutADeadShard(t *testing.T) {
	for _, branches := range []int{2, 30} {
		inWorld(t, branches, func(w *world) {
			v, alice := w.gateway(), w.user("alice")
			w.name(v, alice, "refs/heads/others/1")
			w.fail(trunk)
			for _, allowed := range []time.Duration{2 * timeouts.Listing, 0} {
				start := time.Now()
				refs, haves := w.forPush(v, alice)
				if !slices.Contains(refs, "main?") || !slices.Contains(refs, "others/1") || haves[0] != w.commits[0] {
					t.Errorf("shown %v, and as haves %v", refs, haves)
				}
				if took := time.Since(start); took > allowed {
					t.Errorf("it took %v, not %v", took, allowed)
				}
			}
			w.fail("")
			time.Sleep(timeouts.Listing)
			if refs, _ := w.forPush(v, alice); !slices.Contains(refs, "main") {
				t.Errorf("once it is back, shown %v", refs)
			}
		})
	}
}

// ownerlessSlot fails the reads of one slot, as the store does between a migration's freeze and its take.
type ownerlessSlot struct {
	refstore.Store
	slot cluster.Slot
}

func (s ownerlessSlot) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Store.Read(ctx, queries...)
	for i, query := range queries {
		if query.Key.Slot() == s.slot {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func TestASlotThatDoesNotAnswerHidesNoOtherOfItsShard(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		repo, bobs, alices := w.Repo.ID, "refs/heads/others/1", "refs/heads/others/1"
		for i := 0; shardOf(w.state, repo, alices) != shardOf(w.state, repo, bobs) || slotOf(repo, alices) == slotOf(repo, bobs); i++ {
			alices = fmt.Sprint("refs/heads/alice-", i)
		}
		w.create(alices)
		v := w.gatewayOver(ownerlessSlot{shardedStore{w.Refs, w}, slotOf(repo, bobs)})
		w.name(v, w.user("alice"), alices)
		w.name(v, w.user("bob"), bobs)
		w.wantPush(v, w.user("bob"), "main", "others/1?")
		w.wantPush(v, w.user("alice"), alices[len(branches):], "main")
	})
}

// cutOff is the store of a node that reaches no shard.
type cutOff struct{ refstore.Store }

func (cutOff) Read(_ context.Context, queries ...refstore.Query) []refstore.Result {
	return slices.Repeat([]refstore.Result{{Err: refstore.ErrUnavailable}}, len(queries))
}

func TestANodeThatReachesNoShardShowsAPushNothing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v := w.gatewayOver(cutOff{w.Refs})
		v.isDown = func(cluster.ShardID) bool { return true }
		if _, err := v.ForPush(w.t.Context(), w.user("alice")); !errors.Is(err, refstore.ErrUnavailable) {
			t.Errorf("the advertisement ended in %v", err)
		}
	})
}

func TestHavesHoldWhatWasServedAndSamples(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.grow(999)
		v, alice, on := w.gateway(), w.user("alice"), w.Record(trunk).Line.ID
		clones := w.commits[300 : 300+sharedClones]
		for _, commit := range append([]object.ID{w.commits[298]}, clones...) {
			time.Sleep(time.Millisecond)
			w.gateway().Served(alice, commit, on, true)
		}
		for _, commit := range w.commits[400:451] {
			v.Served(alice, commit, on, false)
			time.Sleep(time.Millisecond)
		}
		_, haves := w.forPush(v, alice)
		for _, owned := range append([]object.ID{w.commits[450]}, clones...) {
			if !slices.Contains(haves, owned) {
				t.Errorf("commit %d was served, and is not a have", slices.Index(w.commits, owned))
			}
		}
		_, samples := w.forPush(v, w.user("stranger"))
		for owned := range len(w.commits) - 1 {
			best := owned
			for !slices.Contains(samples, w.commits[best]) {
				best--
			}
			if behind := len(w.commits) - 1 - owned; owned-best > 3*behind {
				t.Fatalf("a client %d behind would send %d commits again", behind, owned-best)
			}
		}
		if len(samples) > 11 {
			t.Errorf("there are %d have samples", len(samples))
		}

		rewritten := w.client.Commit(pushtest.Files{"new": "history"})
		w.Push(trunk, rewritten, w.client.Pack(rewritten))
		time.Sleep(refdb.CopyTTL)
		if _, haves := w.forPush(v, alice); slices.ContainsFunc(haves, func(id object.ID) bool { return id != rewritten }) {
			t.Errorf("history that may be reclaimed is still promised: %v", haves)
		}
	})
}

func TestASharedCredentialIsNoHotSpot(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		gateways, agent := []*Lister{w.gateway(), w.gateway()}, w.shared("agent")
		for _, v := range gateways {
			v.names.DB = w.Gateway(distantRefs{w.Refs, trip}, w.Packs).Store.RefDB
		}
		w.createMany(agent, "task", 2*256)
		w.forPush(gateways[0], agent)
		const pushes = 1000
		got := w.costOf(func() {
			var all sync.WaitGroup
			for i := range pushes {
				all.Go(func() {
					v := gateways[i%len(gateways)]
					if shown, _ := w.forPush(v, agent); len(shown) > 1+256+recentNames {
						t.Errorf("a push is shown %d refs", len(shown))
					}
					w.forFetch(v, agent, byName(fmt.Sprint("others/", i%10))...)
				})
			}
			all.Wait()
		})
		if writes := len(gateways) * (sharedWriteBurst + sharedWritesPerSecond); got.remembers > writes {
			t.Errorf("%d pushes and fetches at once cost %+v", pushes, got)
		}

		gateways[0].NoteRefused(w.t.Context(), agent, []string{"refs/heads/task/0"})
		if shown, _ := w.forPush(gateways[1], agent); !slices.Contains(shown, "task/0") {
			t.Error("a refusal is not remembered")
		}
	})
}

// withUsual adds to some folders of branches the namespaces, other than theirs, that always have canaries.
func withUsual(folders ...string) []string {
	return slices.Concat([]string{"refs/changes/"}, folders, []string{"refs/merge-requests/", "refs/notes/", "refs/pull/", "refs/remotes/", tags})
}

func (w *world) wantCanaries(v *Lister, c Caller, folders ...string) {
	w.t.Helper()
	shown, _ := w.advertised(v, c)
	var got []string
	for _, ref := range shown {
		if folder, _, ok := strings.Cut(ref, canaryName); ok {
			got = append(got, folder)
		}
	}
	if !slices.Equal(got, folders) {
		w.t.Errorf("the canaries are in %q; want %q", got, folders)
	}
}

// onFewShards makes the cluster a small one.
func (w *world) onFewShards() {
	maps.DeleteFunc(w.state.Nodes, func(id cluster.NodeID, _ cluster.Node) bool { return id > fewNodes })
}

// Over HTTP, Git compares each deletion with every ref that it was shown. It takes seconds over 4,000, and minutes over 30,000.
func TestAMirrorHasFewEnoughCanariesToDeleteWhateverTheNames(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) {
			l.Limit = smallRefs
			l.Unlist(cluster.Unlisted{Prefix: branches})
		})
		const refs = 300
		v, alice := w.gateway(), w.user("alice")
		w.createMany(alice, strings.Repeat("x", 240), refs)
		if shown, _ := w.advertised(v, alice); len(shown) > 3+refs || len(shown) < refs {
			t.Errorf("a mirror would delete %d names", len(shown))
		}
	})
}

func TestOnFewShardsAPushIsShownTheSmallPartOfTheListing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.onFewShards()
		w.setPolicy(func(l *cluster.Listing) {
			*l = cluster.Listing{Limit: 20, Unlisted: []cluster.Unlisted{{Prefix: branches + "others/"}}}
		})
		v, alice := w.gateway(), w.user("alice")
		w.serve(v, alice, 0, true)
		w.create("refs/tags/v1")
		w.wantPush(v, alice, "main", "refs/tags/v1")
		w.create("refs/heads/new/1")
		w.wantPush(v, alice, "main", "new/1", "refs/tags/v1")
		w.wantCanaries(v, alice, "", "others/")
		if nearby := v.Nearby(w.t.Context(), alice); !slices.Contains(nearby, "refs/heads/new/1") {
			t.Errorf("a push may rest only on %v", nearby)
		}

		w.forPush(v, alice)
		w.fail("refs/heads/new/1")
		start := time.Now()
		w.wantCanaries(v, alice, withUsual("", "others/")...)
		if took := time.Since(start); took > 0 {
			t.Errorf("a push waited %v for a shard that is down", took)
		}
		w.fail("")

		for i := range smallRefs {
			w.create(fmt.Sprint("refs/tags/many/", i))
		}
		w.create("refs/heads/many/7")
		w.wantPush(v, alice, "main", "many/7", "new/1", "refs/tags/many/7")
		w.wantCanaries(v, alice, "", "others/", tags)
	})
}

func TestAPushDoesNotWaitForAListingThatIsPastItsCeiling(t *testing.T) {
	inWorld(t, 19, func(w *world) {
		w.onFewShards()
		v, alice := w.gateway(), w.user("alice")
		w.serve(v, alice, 0, true)
		v.minCeiling = 0
		for i := range ceilingFactor * w.Repo.Listing.Limit {
			w.create(fmt.Sprint("refs/heads/more/", i))
		}
		w.wantPush(v, alice, "main")
		if v.refreshForPush(v.stateOf(w.Repo)) != nil {
			t.Error("the next push would wait for another scan")
		}
	})
}

func TestOnlyPrefixesThatAreNotShownInFullHaveCanaries(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: "refs/heads/agents/"}) })
		v, alice, scoped := w.gateway(), w.user("alice"), w.user("alice")
		scoped.Scope = "refs/heads/agents/"
		w.wantCanaries(v, alice)

		w.fail("refs/heads/others/0")
		w.wantCanaries(v, alice, withUsual("", "agents/")...)
		w.wantPush(v, alice, "main", "others/0?", "others/1")
		w.fail("")

		w.create("refs/heads/agents/7/task")
		w.wantCanaries(v, alice, "", "agents/")
		w.wantCanaries(v, scoped)

		for i := range w.Repo.Listing.Limit {
			w.create(fmt.Sprint("refs/heads/agents/8/", i))
		}
		w.wantCanaries(w.gateway(), alice, withUsual("", "agents/")...)
		w.wantCanaries(w.gateway(), scoped, withUsual("")...)
		scoped.Scope = allRefs
		w.wantCanaries(v, scoped)
	})
}

func TestANamedRefIsShownWithItsTwin(t *testing.T) {
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: allRefs}) })
			w.create("refs/tags/others/1")
			v, alice := w.gateway(), w.user("alice")
			w.name(v, alice, "refs/heads/others/1")
			w.wantPush(v, alice, "main", "others/1", "refs/tags/others/1")
			w.fail("refs/heads/others/1")
			w.wantPush(v, alice, "main", "others/1?")
		})
	}
}

func TestAnAgentsPushDoesNotReadTheListedRefs(t *testing.T) {
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			w.onFewShards()
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: branches}) })
			v, agent, confined := w.gateway(), w.user("agent"), w.user("confined")
			confined.Who.Refs = []cluster.Pattern{"refs/heads/others/*", trunk, "refs/for/*"}
			asksAll := func(c Caller) bool {
				got := w.costOf(func() { w.forPush(v, c) })
				return got.lists+got.refreshes > 0
			}
			large := others > w.Repo.Listing.Limit
			w.forPush(v, w.user("another")) // The gateway learns the repository's size.
			if asksAll(agent) == large {
				t.Errorf("beside %d refs, the first push under a name that has not cloned asks every shard: %v", others, large)
			}
			w.serve(v, agent, 0, true)
			w.serve(v, confined, 0, true)
			if !asksAll(agent) || asksAll(confined) {
				t.Error("after a clone, a push is to be shown the listed refs only if it may change one")
			}
			v.NotePushed(w.t.Context(), agent, []protocol.Update{{Ref: "refs/heads/others/1", New: w.commits[0]}})
			if asksAll(agent) == large {
				t.Errorf("beside %d refs, an agent's push asks every shard: %v", others, large)
			}
			v.NoteRefused(w.t.Context(), agent, []string{"refs/tags/v1"})
			if !asksAll(agent) {
				t.Error("after a push of a tag, the listed refs are still left out")
			}
		})
	}
}

func TestAnAgentIsKnownByItsToolsPrefixThoughThatIsStillListed(t *testing.T) {
	inWorld(t, 20, func(w *world) {
		w.onFewShards()
		v, agent := w.gateway(), w.user("agent")
		w.serve(v, agent, 0, true)
		w.createAs(agent, "codex", 1)
		if got := w.costOf(func() { w.wantPush(v, agent, "codex/0", "main") }); got.refreshes > 0 {
			t.Errorf("its push cost %+v", got)
		}
	})
}

func TestAPushThatCannotMoveTrunkDoesNotAskItsShard(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, confined := w.gateway(), w.user("confined")
		confined.Who.Refs = []cluster.Pattern{"refs/heads/others/*", "refs/for/*"}
		w.name(v, confined, "refs/heads/others/1")
		w.forPush(v, w.user("another")) // The gateway gets its copy of trunk.
		w.costOf(func() {
			if refs, haves := w.forPush(v, confined); !slices.Equal(refs, []string{"others/1"}) || !slices.Contains(haves, w.commits[0]) {
				t.Errorf("it is shown %v, and the commits %v", refs, haves)
			}
		})
		if w.asked[shardOf(w.state, w.Repo.ID, trunk)] {
			t.Error("trunk's shard was asked")
		}
	})
}

func TestEveryNamespaceThatIsNotShownInFullHasACanary(t *testing.T) {
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: allRefs}) })
			w.create("refs/notes/commits", "refs/built/1", "refs/built/2", "refs/shipped/1")
			shown, _ := w.advertised(w.gateway(), w.user("alice"))
			for _, namespace := range []string{"refs/notes/", "refs/built/", "refs/shipped/"} {
				if !slices.Contains(shown, namespace+canaryName) {
					t.Errorf("beside %d refs, %s has no canary in %v", others, namespace, shown)
				}
			}
		})
	}
}

func TestARefThatOnlyThisNodeCannotReadIsShownAtItsTip(t *testing.T) {
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			v, alice := w.gateway(), w.user("alice")
			w.name(v, alice, "refs/heads/others/0", "refs/heads/others/1")
			w.fail("refs/heads/others/1")
			w.peersReach.Store(true)
			for range 3 {
				w.wantPush(v, alice, "main", "others/0", "others/1")
			}
		})
	}
}

func TestANewNamespaceHasACanaryAtOnceOnEveryNode(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.advertised(v, alice)
		w.gateway().NotePushed(w.t.Context(), w.user("bob"), w.create("refs/deploy/old"))
		if shown, _ := w.advertised(v, alice); !slices.Contains(shown, "refs/deploy/"+canaryName) {
			t.Errorf("it is shown %v", shown)
		}
	})
}

func TestAFewNotesAreShownInFullBesideManyTags(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.onFewShards()
		w.setPolicy(func(l *cluster.Listing) { l.Limit = cluster.DefaultListingLimit })
		for i := range smallRefs + 1 {
			w.create(fmt.Sprint("refs/tags/", i))
		}
		for i := range fewOtherRefs + 1 {
			w.create(fmt.Sprint("refs/changes/", i))
		}
		w.create("refs/notes/commits", "refs/notes/review")
		v, alice := w.gateway(), w.user("alice")
		w.serve(v, alice, 0, true)
		w.wantPush(v, alice, "main", "refs/notes/commits", "refs/notes/review")
		w.wantCanaries(v, alice, "refs/changes/", tags)
	})
}

func TestHundredsOfRefusedRefsAreShownToTheNextTry(t *testing.T) {
	for _, limit := range []int{20, smallRefs} {
		inWorld(t, 300, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.Limit = limit })
			var refs []string
			for i := range 299 {
				refs = append(refs, fmt.Sprint(branches, "others/", i))
			}
			w.gateway().NoteRefused(w.t.Context(), w.user("alice"), refs)
			if shown, _ := w.forPush(w.gateway(), w.user("alice")); len(shown) != 1+len(refs) {
				t.Errorf("with a limit of %d, %d refs are shown", limit, len(shown))
			}
		})
	}
}
