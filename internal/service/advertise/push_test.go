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
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

func TestRepositoryGrowsLargeAndShrinks(t *testing.T) {
	inWorld(t, 19, func(w *world) {
		v, alice, mine := w.gateway(), w.user("alice"), []string{"refs/heads/mine"}
		if refs, _ := w.forPush(v, alice); len(refs) != 20 || !v.Strict(w.t.Context(), alice, mine) {
			t.Fatalf("a small repository lists %v", refs)
		}
		w.create(mine...)
		v.Use(alice, mine).Save()
		w.wantPush(v, alice, "main", "mine")
		w.wantPush(w.gateway(), alice, "main", "mine")
		w.wantPush(v, w.user("bob"), "main")
		if v.Strict(w.t.Context(), alice, mine) {
			t.Error("a large repository is strict")
		}
		w.Push(mine[0], object.ID{}, nil)
		time.Sleep(2 * sizeTTL)
		if refs, _ := w.forPush(v, alice); len(refs) != 20 {
			t.Errorf("once small again, it lists %v", refs)
		}
	})
}

func TestPushCostsOneReadOfTheViewAndOneTripToEachShard(t *testing.T) {
	inWorld(t, 300, func(w *world) {
		v, alice, mine := w.gateway(), w.user("alice"), []string{"refs/heads/others/7"}
		w.forPush(v, alice)
		push := func() {
			w.forPush(v, alice)
			v.UseWith(w.t.Context(), alice, protocol.Update{Ref: mine[0], Old: w.commits[0]}, nil)
			v.NotePushed(w.t.Context(), alice, []protocol.Update{{Ref: mine[0], New: w.commits[0]}})
		}
		if got, want := w.costOf(push), (cost{reads: 1, shards: 1, gets: 1, puts: 1}); got != want {
			t.Errorf("the first push costs %+v, want %+v", got, want)
		}
		if got, want := w.costOf(push), (cost{reads: 2, shards: 2, gets: 1}); got != want {
			t.Errorf("the next costs %+v, want %+v", got, want)
		}
	})
}

func TestViewHoldsMoreOnlyWhileTheyAreInUse(t *testing.T) {
	inWorld(t, 200, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		for i := range 200 {
			v.Use(alice, []string{fmt.Sprint("refs/heads/others/", i)}).Save()
			time.Sleep(100 * time.Millisecond)
		}
		if refs, _ := w.forPush(v, alice); len(refs) != 1+maxRefs {
			t.Errorf("a busy user is shown %d refs", len(refs))
		}
		time.Sleep(recentSpan)
		if refs, _ := w.forPush(v, alice); len(refs) != 1+baseRefs || !slices.Contains(refs, "others/199") {
			t.Errorf("later they are shown %v", refs)
		}
	})
}

func TestDeletedRefsGiveUpTheirPlace(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		v.Use(alice, []string{"refs/heads/others/1"}).Save()
		for i := range 3 * baseRefs {
			time.Sleep(recentSpan)
			w.wantPush(v, alice, "main", "others/1")
			v.Use(alice, []string{fmt.Sprint("refs/heads/merged-and-deleted/", i)}).Save()
		}
	})
}

// advertisedBytes is the most that an advertisement of some branches takes.
func advertisedBytes(shown []string) int {
	return maxHaves*51 + len(shown)*(refLineBytes+len(branches)) + len(strings.Join(shown, ""))
}

func TestAdvertisementIsBoundedWhateverTheNames(t *testing.T) {
	for _, unlisted := range []string{tags, branches} {
		inWorld(t, 0, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: unlisted}) })
			var refs []string
			for i := range maxRefs {
				refs = append(refs, fmt.Sprint(branches, i, strings.Repeat("x", 240), "/", strings.Repeat("y", 240)))
			}
			w.create(refs...)
			v := w.gateway()
			v.Use(w.user("alice"), refs).Save()
			shown, _ := w.advertised(v, w.user("alice"))
			if bytes := advertisedBytes(shown); bytes > 63<<10 || len(shown) < baseRefs {
				t.Errorf("%d refs take %d bytes", len(shown), bytes)
			}
		})
	}
}

func TestSmallRepositoryShowsAPushItsListedRefsAndTheView(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.create("refs/heads/agents/1", "refs/heads/agents/2")
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: "refs/heads/agents/"}) })
		v, alice := w.gateway(), w.user("alice")
		v.Use(alice, []string{"refs/heads/agents/2"}).Save()
		w.wantPush(v, alice, "agents/2", "main", "others/0", "others/1")
		if !v.Strict(w.t.Context(), alice, []string{"refs/heads/others/0"}) || v.Strict(w.t.Context(), alice, []string{"refs/heads/agents/1"}) {
			t.Error("a push must be strict for the refs that everyone is shown, and only for those")
		}
	})
}

func TestSlowShardIsLeftOutAndWaitedForOnce(t *testing.T) {
	for _, branches := range []int{2, 30} {
		inWorld(t, branches, func(w *world) {
			v, alice := w.gateway(), w.user("alice")
			v.Use(alice, []string{"refs/heads/others/1"}).Save()
			w.fail(trunk)
			for _, allowed := range []time.Duration{2 * timeouts.Listing, 0} {
				start := time.Now()
				refs, haves := w.forPush(v, alice)
				if slices.Contains(refs, "main") || !slices.Contains(refs, "others/1") || haves[0] != w.commits[0] {
					t.Errorf("shown %v, and as haves %v", refs, haves)
				}
				if took := time.Since(start); took > allowed {
					t.Errorf("it took %v, not %v", took, allowed)
				}
			}
			w.fail("")
			time.Sleep(timeouts.Listing + probeInterval)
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
		v := New(w.Gateway(ownerlessSlot{shardedStore{w.Refs, w}, slotOf(repo, bobs)}, w.Packs).Store, w, w.isDown)
		v.Use(w.user("alice"), []string{alices}).Save()
		v.Use(w.user("bob"), []string{bobs}).Save()
		w.wantPush(v, w.user("bob"), "main")
		w.wantPush(v, w.user("alice"), alices[len(branches):], "main")
		time.Sleep(maxSkip) // The probe ends.
	})
}

// cutOff is the store of a node that reaches no shard.
type cutOff struct{ refstore.Store }

func (cutOff) Read(_ context.Context, queries ...refstore.Query) []refstore.Result {
	return slices.Repeat([]refstore.Result{{Err: refstore.ErrUnavailable}}, len(queries))
}

func TestANodeThatReachesNoShardShowsAPushNothing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v := New(w.Gateway(cutOff{w.Refs}, w.Packs).Store, w, func(cluster.ShardID) bool { return true })
		if _, err := v.ForPush(w.t.Context(), w.user("alice")); !errors.Is(err, refstore.ErrUnavailable) {
			t.Errorf("the advertisement ended in %v", err)
		}
		time.Sleep(maxSkip) // The probe ends.
	})
}

func TestHavesHoldWhatWasServedAndSamples(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.grow(999)
		v, alice, on := w.gateway(), w.user("alice"), w.Record(trunk).Line.ID
		clones := w.commits[300 : 300+servedCells]
		for _, commit := range append([]object.ID{w.commits[298]}, clones...) {
			time.Sleep(time.Millisecond)
			w.gateway().Served(w.t.Context(), alice, commit, on, true)
		}
		for _, commit := range w.commits[400:451] {
			time.Sleep(time.Millisecond)
			v.Served(w.t.Context(), alice, commit, on, false)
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
		time.Sleep(samplesTTL)
		if _, haves := w.forPush(v, alice); slices.ContainsFunc(haves, func(id object.ID) bool { return id != rewritten }) {
			t.Errorf("history that may be reclaimed is still promised: %v", haves)
		}
	})
}

func TestSharedUserNameIsNoHotSpot(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		gateways, agent := []*Views{w.gateway(), w.gateway(), w.gateway()}, w.user("agent")
		w.setPolicy(func(l *cluster.Listing) { l.Always = []string{"refs/heads/task/"} }) // An unlisted ref is written at once.
		pushes := 0
		pushFor := func(span time.Duration) {
			for range span / time.Millisecond {
				pushes++
				v := gateways[pushes%len(gateways)]
				w.forPush(v, agent)
				v.Use(agent, []string{fmt.Sprint("refs/heads/task/", pushes)}).Save()
				time.Sleep(time.Millisecond)
			}
		}
		pushFor(time.Second)
		keys := w.Refs.Counts().Keys
		got := w.costOf(func() { pushFor(2 * time.Second) })
		if keys = w.Refs.Counts().Keys - keys; got.gets > 30 || got.puts > 30 || keys > 2000*(2+hotRefs) {
			t.Errorf("2000 pushes cost %+v, and read %d refs", got, keys)
		}

		if !gateways[0].Promote(agent, []string{"refs/heads/others/3"}) {
			t.Error("the view does not know that it is hot")
		}
		pushFor(time.Second)
		w.wantPush(gateways[1], agent, "main", "others/3")

		time.Sleep(2 * time.Second)
		gateways[0].Use(agent, []string{"refs/heads/others/4"}).Save()
		w.wantPush(gateways[1], agent, "main", "others/3", "others/4")
	})
}

// Each unlisted ref must be written before its push is answered. That is all that such a push costs the view's nodes.
func TestASharedUserNameCostsAPushOfAnUnlistedRefOneUnhurriedWrite(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		gateways, agent := []*Views{w.gateway(), w.gateway(), w.gateway()}, w.user("agent")
		hurried := 0
		push := func(from, to int) {
			for i := from; i < to; i++ {
				v := gateways[i%len(gateways)]
				w.forPush(v, agent)
				change := v.Use(agent, []string{fmt.Sprint("refs/heads/task/", i)})
				if len(change.entries) != 1 || change.entries[0].Consistency != index.Unhurried {
					hurried++
				}
				change.Save()
				time.Sleep(time.Millisecond)
			}
		}
		push(0, 1000)
		hurried = 0
		keys := w.Refs.Counts().Keys
		got := w.costOf(func() { push(1000, 3000) })
		if keys = w.Refs.Counts().Keys - keys; got.gets > 30 || got.puts > 2000 || hurried > 0 || keys > 2000*(2+hotRefs) {
			t.Errorf("2000 pushes cost %+v, of which %d share no call, and read %d refs", got, hurried, keys)
		}
	})
}

func TestReadOnlyTokenKeepsNoView(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		v, reader := w.gateway(), w.user("ci")
		reader.Who.Access = auth.Read
		got := w.costOf(func() {
			w.wantFetch(v, reader, byName("others/1"), "others/1")
		})
		if got.gets+got.puts > 0 {
			t.Errorf("it cost %+v", got)
		}
	})
}

func (w *world) wantCanaries(v *Views, c Caller, folders ...string) {
	w.t.Helper()
	shown, _ := w.advertised(v, c)
	var got []string
	for _, ref := range shown {
		if folder, _, ok := strings.Cut(ref, canaryName); ok && !strings.Contains(ref, cutMark) {
			got = append(got, folder)
		}
	}
	if !slices.Equal(got, folders) {
		w.t.Errorf("the canaries are in %q; want %q", got, folders)
	}
}

func TestEachFolderThatAPushMayNotSeeInFullHasACanary(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: "refs/heads/agents/"}) })
		v, alice, scoped := w.gateway(), w.user("alice"), w.user("alice")
		scoped.Scope = "refs/heads/agents/"
		w.wantCanaries(v, alice)

		w.fail("refs/heads/others/0")
		w.wantCanaries(v, alice, "", "agents/", "others/0/", "others/", tags)
		w.fail("")

		w.create("refs/heads/agents/7/task")
		v.Use(alice, []string{"refs/heads/agents/7/task"}).Save()
		w.wantCanaries(v, alice, "", "agents/7/", "agents/7/task/", "agents/")
		w.wantCanaries(v, scoped)

		for i := range w.Repo.Listing.Limit {
			w.create(fmt.Sprint("refs/heads/agents/8/", i))
		}
		w.create("refs/notes/commits")
		w.wantCanaries(w.gateway(), alice, "", "agents/7/", "agents/7/task/", "agents/", "others/", "refs/notes/", tags)
		w.wantCanaries(w.gateway(), scoped, "", "others/", "refs/notes/", tags)
		scoped.Scope = allRefs
		w.wantCanaries(v, scoped)
	})
}

func TestANodeThatStartsDuringAnOutageKnowsTheFoldersOnTheLostShard(t *testing.T) {
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) {
				*l = cluster.Listing{Limit: 20, Unlisted: []cluster.Unlisted{{Prefix: branches + "others/"}}}
			})
			v, alice := w.gateway(), w.user("alice")
			for _, folder := range []string{"stale/", "later/"} {
				w.create(branches + folder + "1")
				time.Sleep(2 * sizeTTL)
				w.forPush(v, alice)
				time.Sleep(time.Second)
				w.fail(branches + folder + "1")
				if shown, _ := w.advertised(w.gateway(), alice); !slices.Contains(shown, folder+canaryName) {
					t.Errorf("%s has no canary among %v", folder, shown)
				}
				w.fail("")
			}
		})
	}
}

func TestFoldersThatWereEmptiedCrowdNoLiveOneOutOfTheNotes(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		survey := func() {
			time.Sleep(2 * sizeTTL)
			w.forPush(v, alice)
			time.Sleep(time.Second)
		}
		w.create(branches + "stale/1")
		for i := range 50 {
			ref := fmt.Sprintf("%sjob-%d/1", branches, i)
			w.create(ref)
			survey()
			w.Push(ref, object.ID{}, nil)
		}
		w.fail(branches + "stale/1")
		if shown, _ := w.advertised(w.gateway(), alice); !slices.Contains(shown, "stale/"+canaryName) {
			t.Errorf("stale/ has no canary among %v", shown)
		}
	})
}

// onFewShards moves every slot to one of the first few shards.
func (w *world) onFewShards() {
	for slot, shard := range w.state.Owners {
		if shard > fewShards {
			w.state.Owners[slot] = 1 + shard%fewShards
			delete(w.state.Shards, shard)
		}
	}
}

// wantNoSilentPrune checks that no glob could prune a ref unseen. Either the ref is shown, or it has a canary that
// matches the glob too. A ref that a clone may lack needs the canary in any case.
func (w *world) wantNoSilentPrune(v *Views, c Caller, ref string, mayBeShown bool) {
	w.t.Helper()
	names, _ := w.advertised(v, c)
	for i, name := range names {
		if !strings.HasPrefix(name, allRefs) {
			names[i] = branches + name
		}
	}
	if mayBeShown && slices.Contains(names, ref) {
		return
	}
	for from := range len(ref) + 1 {
		for to := from; to <= len(ref); to++ {
			prefix, suffix := ref[:from], ref[to:]
			if !slices.ContainsFunc(names, func(name string) bool {
				return IsCanary(name) && strings.HasPrefix(name, prefix) && strings.HasSuffix(name[from:], suffix)
			}) {
				w.t.Fatalf("%s*%s matches %s, and no canary", prefix, suffix, ref)
			}
		}
	}
}

func TestEveryGlobThatMatchesAnUnlistedRefOfTheViewMatchesACanary(t *testing.T) {
	const ref = "refs/heads/agents/7/fix"
	for _, others := range []int{2, 30} {
		inWorld(t, others, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: "refs/heads/agents/"}) })
			w.create(ref)
			v, alice := w.gateway(), w.user("alice")
			v.Use(alice, []string{ref}).Save()
			w.wantNoSilentPrune(v, alice, ref, false)
			alice.Scope = ref + "/"
			w.wantNoSilentPrune(v, alice, ref, false)
		})
	}
}

// glob is a refspec's pattern, on either side of its *.
type glob struct{ prefix, suffix string }

func (g glob) matches(name string) bool {
	rest, ok := strings.CutPrefix(name, g.prefix)
	return ok && strings.HasSuffix(rest, g.suffix)
}

// wantNoPrunePastNegatives checks that every glob which matches a ref trips a canary. That must hold beside every negative
// refspec that is made of the ends of the ref's name, and does not match it.
func wantNoPrunePastNegatives(t *testing.T, advertised []string, ref string) {
	t.Helper()
	var left []string
	for _, name := range advertised {
		if !strings.HasPrefix(name, allRefs) {
			name = branches + name
		}
		if IsCanary(name) && !strings.HasPrefix(name, ref+"/") {
			left = append(left, name)
		}
	}
	var globs []glob
	for from := len(allRefs); from <= len(ref); from++ {
		for to := len(allRefs); to <= len(ref); to++ {
			if g := (glob{ref[:from], ref[to:]}); g.matches(ref) {
				globs = append(globs, g)
			} else {
				left = slices.DeleteFunc(left, g.matches)
			}
		}
	}
	for _, g := range globs {
		if !slices.ContainsFunc(left, g.matches) {
			t.Fatalf("%s*%s matches %s, and negative refspecs can exclude all its canaries", g.prefix, g.suffix, ref)
		}
	}
}

func TestNoNegativeRefspecLetsAGlobPruneAnUnlistedRefOfTheView(t *testing.T) {
	for _, view := range []struct{ refs, nameBytes, maxBytes int }{
		{baseRefs, 28, 63 << 10}, {maxRefs, 28, 350 << 10}, {1, maxCutNameBytes, 100 << 10},
	} {
		inWorld(t, 30, func(w *world) {
			refs := make([]string, view.refs)
			for i := range refs {
				refs[i] = fmt.Sprintf("refs/heads/agents/%03d/fix-it", i)
				refs[i] += strings.Repeat("x", view.nameBytes-len(refs[i]))
			}
			w.create(refs...)
			v, alice := w.gateway(), w.user("alice")
			v.Use(alice, refs).Save()
			shown, _ := w.advertised(v, alice)
			if bytes := advertisedBytes(shown); bytes > view.maxBytes {
				t.Errorf("a view of %d refs takes %d bytes", view.refs, bytes)
			}
			for _, ref := range slices.Compact([]string{refs[0], refs[view.refs-1]}) {
				wantNoPrunePastNegatives(t, shown, ref)
				if v.LacksCanaries(alice, ref) {
					t.Errorf("%s may not be deleted", ref)
				}
			}
		})
	}
}

func TestTheCutCanariesOfAFullViewAreBounded(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		refs := make([]string, maxRefs)
		for i := range refs {
			refs[i] = fmt.Sprintf("%s%0*d", branches, maxCutNameBytes-len(branches), i)
		}
		w.create(refs...)
		v, alice := w.gateway(), w.user("alice")
		v.Use(alice, refs).Save()
		if shown, _ := w.advertised(v, alice); advertisedBytes(shown) > 4<<20 {
			t.Errorf("the advertisement takes %d bytes", advertisedBytes(shown))
		}
	})
}

// Over HTTP, Git compares each deletion with every ref that it was shown. It takes seconds over 4,000, and minutes over 30,000.
func TestAMirrorHasFewEnoughCanariesToDeleteWhateverTheNames(t *testing.T) {
	knownbug.Expect(t, "narrow-prune", "a mirror would delete")
	inWorld(t, 0, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) {
			l.Limit = smallRefs
			l.Unlist(cluster.Unlisted{Prefix: branches})
		})
		refs := make([]string, maxRefs)
		for i := range refs {
			refs[i] = fmt.Sprintf("%s%0*d", branches, maxCutNameBytes-len(branches), i)
		}
		w.create(refs...)
		v, alice := w.gateway(), w.user("alice")
		v.Use(alice, refs).Save()
		if shown, _ := w.advertised(v, alice); len(shown) > 8000 {
			t.Errorf("a mirror would delete %d names", len(shown))
		}
	})
}

func TestNoGlobMissesARefOfASmallRepository(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: "refs/heads/agents/"}) })
		w.create("refs/heads/agents/7/fix")
		v, alice := w.gateway(), w.user("alice")
		w.wantNoSilentPrune(v, alice, "refs/heads/agents/7/fix", false)
		w.fail("refs/heads/others/0")
		w.wantNoSilentPrune(v, alice, "refs/heads/others/0", false)
	})
}

func TestOnFewShardsAPushIsShownTheSmallPartOfTheListing(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.onFewShards()
		w.setPolicy(func(l *cluster.Listing) {
			*l = cluster.Listing{Limit: 20, Unlisted: []cluster.Unlisted{{Prefix: branches + "others/"}}}
		})
		v, alice := w.gateway(), w.user("alice")
		w.create("refs/tags/v1")
		w.wantPush(v, alice, "main", "refs/tags/v1")
		w.create("refs/heads/new/1")
		w.wantPush(v, alice, "main", "new/1", "refs/tags/v1")
		w.wantCanaries(v, alice, "", "others/")
		if nearby := v.Nearby(w.t.Context(), alice); !slices.Contains(nearby, "refs/heads/new/1") {
			t.Errorf("a push may rest only on %v", nearby)
		}

		time.Sleep(2 * surveyTTL)
		w.forPush(v, alice)
		w.fail("refs/heads/new/1")
		start := time.Now()
		w.wantNoSilentPrune(v, alice, "refs/heads/new/1", false)
		if took := time.Since(start); took > 0 {
			t.Errorf("a push waited %v for a shard that is down", took)
		}
		w.fail("")

		for i := range smallRefs {
			w.create(fmt.Sprint("refs/tags/many/", i))
		}
		time.Sleep(2 * surveyTTL)
		w.wantPush(v, alice, "main", "new/1")
		w.wantCanaries(v, alice, "", "others/", tags, "refs/tags/many/")
	})
}

func TestPushesStopWaitingForAListingThatLacksASlot(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.onFewShards()
		w.create("refs/tags/v1")
		v, alice := w.gateway(), w.user("alice")
		w.wantPush(v, alice, "main", "refs/tags/v1")

		w.migrating.Store(true)
		w.wantPush(v, alice, "main")
		for range 30 {
			start := time.Now()
			w.wantNoSilentPrune(v, alice, "refs/tags/v1", false)
			if took := time.Since(start); took > timeouts.Listing {
				t.Fatalf("a push waited %v", took)
			}
			time.Sleep(time.Second)
		}
		w.migrating.Store(false)
		time.Sleep(2 * timeouts.ShardCall)
		w.wantPush(v, alice, "main", "refs/tags/v1")
	})
}

func TestAPushDoesNotWaitForAListingThatIsPastItsCeiling(t *testing.T) {
	inWorld(t, 19, func(w *world) {
		w.onFewShards()
		v, alice := w.gateway(), w.user("alice")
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
