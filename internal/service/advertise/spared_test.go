package advertise

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

// settle lets a node unlist any crowd, and sweep up after it. Later pushes go by that policy.
func (w *world) settle(v *Views) {
	w.forFetch(v, w.user("bob"), branches)
	synctest.Wait()
	w.Repo = w.State().Repos[w.Repo.Name]
}

// withCrowd runs a test once mallory's crowd under team/ has been unlisted.
func withCrowd(t *testing.T, test func(w *world, v *Views)) {
	inSmallWorld(t, func(w *world) {
		v := w.gateway()
		w.push(v, batch{"mallory", "team/%[1]d", 120})
		w.settle(v)
		test(w, v)
	})
}

func (w *world) stubs() (n int) {
	for range w.Store.RefDB.Stubs(w.t.Context(), refstore.Range{Repo: w.Repo.ID}) {
		n++
	}
	return n
}

func TestARefThatAnotherMakesUnderACrowdsPrefixStaysListed(t *testing.T) {
	withCrowd(t, func(w *world, v *Views) {
		w.push(v, batch{"alice", "team/fix", 1})
		w.push(v, batch{"mallory", "team/more-%[1]d", 20})
		for _, v := range []*Views{v, w.gateway()} {
			w.wantFetch(v, w.user("bob"), []string{branches}, "main", "team/fix")
		}
		w.fail(branches + "team/fix")
		if got, err := w.forFetch(v, w.user("bob"), branches); err == nil {
			t.Errorf("while its shard is down, the listing is %v", got)
		}
	})
}

// Each of a fleet's tokens becomes a crowd in its turn, and takes nothing from the others' refs.
func TestCrowdsThatFollowACrowdAreUnlistedAndLeaveNoStubs(t *testing.T) {
	withCrowd(t, func(w *world, v *Views) {
		want := []string{"main"}
		for i := range 4 {
			want = append(want, w.push(v, batch{"alice", fmt.Sprint("team/fix-", i), 1})...)
			w.push(v, batch{fmt.Sprint("fleet", i), "team/%[1]d-" + fmt.Sprint(i), 120})
			w.settle(v)
			w.push(v, batch{"mallory", fmt.Sprint("team/again-", i), 1})
			w.wantFetch(v, w.user("bob"), []string{branches}, want...)
		}
		// Those of the last crowd that came after its verdict, by the earlier policy, wait for the next sweep.
		if stubs := w.stubs(); stubs > 4+20 {
			t.Errorf("%d stubs are left", stubs)
		}
	})
}

func TestSparedRefsTakeNoListingToItsCeiling(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		v := w.gateway()
		v.minCeiling = 0
		w.push(v, batch{"mallory", "team/%[1]d", 120})
		w.settle(v)
		w.tryToCreate(v, batch{"another", "team/%[1]d-b", 1100})
		if rule := w.policy().Unlisted[0]; rule.Spares("another") {
			t.Errorf("with no fetch yet, the policy has %+v", rule)
		}
		w.wantFetch(v, w.user("bob"), []string{branches}, "main")
	})
}

// Each would need cut canaries.
func TestAPushIsNotShownAnothersSparedRefs(t *testing.T) {
	withCrowd(t, func(w *world, v *Views) {
		w.state.Shards = map[cluster.ShardID]cluster.Shard{1: {ID: 1}}
		w.push(v, batch{"alice", "team/fix", 1})
		w.push(v, batch{"alice", "topic", 1})
		w.wantPush(v, w.user("bob"), "main", "topic")
	})
}

// lossyStore loses some swaps, and the replies to some others.
type lossyStore struct {
	refstore.Store
	random *rand.Rand
}

func (s lossyStore) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	switch s.random.IntN(4) {
	case 0:
		s.Store.Swap(ctx, txn)
		return 0, refstore.ErrUnknown
	case 1:
		return 0, refstore.ErrUnknown
	}
	return s.Store.Swap(ctx, txn)
}

// The model knows who created each ref, and takes its tip from its record.
func TestSparedRefsAreListedAsTheyAreWhateverBecomesOfTheirSwaps(t *testing.T) {
	withCrowd(t, func(w *world, v *Views) {
		random, bob := rand.New(rand.NewPCG(1, 2)), w.user("bob")
		pusher := w.Gateway(lossyStore{w.Refs, random}, w.Packs).Pusher
		w.grow(3)
		creators, inView := map[string]string{}, []string{branches + "team/3", branches + "team/3-x", branches + "team/6-x"}
		for range 400 {
			ref, by := fmt.Sprint(branches, "team/", random.IntN(12), "-x"), []string{"alice", "mallory"}[random.IntN(2)]
			u := protocol.Update{Ref: ref, Old: w.Record(ref).Tip, New: append(w.commits, object.ID{})[random.IntN(5)]}
			pusher.Push(w.t.Context(), push.Request{Repo: w.Repo, Pusher: by, Commands: []protocol.Update{u}})
			if u.Old.IsZero() {
				creators[ref] = by
			}
			want := map[string]object.ID{}
			for _, ref := range slices.Concat(slices.Collect(maps.Keys(creators)), inView, []string{trunk}) {
				if r := w.Record(ref); r.Exists() && (creators[ref] == "alice" || ref == trunk || slices.Contains(inView, ref)) {
					want[ref] = r.Tip
				}
			}
			v.Use(bob, inView).Save()
			if random.IntN(20) == 0 {
				v = w.gateway()
			}
			var got []string
			for tip, err := range v.Listed(w.t.Context(), bob) {
				if got = append(got, tip.Ref); err != nil || tip.ID != want[tip.Ref] {
					t.Fatalf("%s is listed at %s, not %s: %v", tip.Ref, tip.ID, want[tip.Ref], err)
				}
			}
			if !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
				t.Fatalf("after %v by %s, the listing is %s", u, by, strings.Join(got, " "))
			}
		}
	})
}
