package advertise

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
)

// holder is a caller with a credential of its own.
func (w *world) holder(name, credential string, access auth.Access, address string) Caller {
	c := w.user(name)
	c.Who.ID, c.Who.Name, c.Who.Access, c.Address = credential, credential, access, address
	return c
}

// shared is a caller whose credential is declared as a fleet's.
func (w *world) shared(name string) Caller {
	c := w.holder(name, "fleet", auth.Write, "")
	c.Who.Shared = true
	return c
}

func (w *world) serve(v *Lister, c Caller, commit int, cloned bool) {
	v.Served(c, w.commits[commit], w.Record(trunk).Line.ID, cloned)
	time.Sleep(time.Millisecond)
}

func (w *world) wantHave(v *Lister, c Caller, commit int, want bool) {
	w.t.Helper()
	if _, haves := w.forPush(v, c); slices.Contains(haves, w.commits[commit]) != want || len(haves) > 1+maxServedHaves+maxSamples {
		w.t.Errorf("%s with %s: commit %d should be shown: %v; there are %d haves", c.Who.User, c.Who.ID, commit, want, len(haves))
	}
}

func TestServedCommitsFollowTheNameAcrossTokens(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.grow(999)
		v, renewed := w.gateway(), w.holder("alice", "renewed", auth.Write, "10.0.0.2")
		expired := w.holder("alice", "expired", auth.Write, "10.0.0.1")
		w.serve(w.gateway(), w.holder("alice", "reader", auth.Read, "10.0.0.1"), 100, true)
		w.serve(w.gateway(), expired, 102, true)
		w.serve(w.gateway(), expired, 104, false)
		w.createAs(expired, "mine", 1)
		for _, commit := range []int{100, 102, 104} {
			w.wantHave(v, renewed, commit, true)
			w.wantHave(v, w.holder("bob", "renewed", auth.Write, "10.0.0.1"), commit, false)
		}
		w.wantPush(v, renewed, "main", "mine/0")
		if got := w.costOf(func() { w.forPush(v, renewed) }); got.gets != 1 {
			t.Errorf("an advertisement costs %+v", got)
		}
		if got := w.costOf(func() { w.serve(v, w.holder("alice", "expired", auth.Write, ""), 106, false) }); got.gets != 0 || got.puts != 1 {
			t.Errorf("a fetch costs %+v", got)
		}
	})
}

func TestStrangersCannotPushOutWhatWasServed(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.grow(999)
		v, alice := w.gateway(), w.holder("alice", "writer", auth.Write, "10.0.0.1")
		w.serve(v, w.holder("alice", "reader", auth.Read, "10.0.0.1"), 100, true)
		w.serve(v, alice, 102, true)
		intrude := func(credential string, access auth.Access, address string) {
			for commit := 200; commit < 400; commit++ {
				w.serve(v, w.holder("alice", credential, access, address), commit, commit%2 == 0)
			}
		}
		intrude("reads", auth.Read, "10.0.0.1")
		intrude("writes", auth.Write, "10.0.0.1")
		w.wantHave(v, w.holder("alice", "renewed", auth.Write, "10.0.0.2"), 100, true)

		// Enough tokens fill the name's set, but not the one at her address, nor her own, nor those that her clones have among the names.
		for i := range 10 {
			intrude(fmt.Sprint("gang-", i), auth.Write, "10.6.6.6")
		}
		w.wantHave(v, w.holder("alice", "renewed", auth.Write, "10.0.0.2"), 100, true)
		w.wantHave(v, w.holder("alice", "renewed", auth.Write, "10.0.0.1"), 100, true)
		w.wantHave(v, w.holder("alice", "writer", auth.Write, "10.0.0.2"), 102, true)
	})
}

func TestSharedNameGoesByAddressAndHasDenseSamples(t *testing.T) {
	for _, cloned := range []bool{true, false} {
		inWorld(t, 30, func(w *world) {
			w.grow(999)
			v := w.gateway()
			agent := func(i int) Caller { return w.holder("agent", "fleet", auth.Write, fmt.Sprint("10.0.0.", i)) }
			for i := range 200 {
				w.serve(v, agent(i), i, cloned)
			}
			for i := range 200 {
				w.wantHave(v, agent(i), i, true)
			}
			_, samples := w.forPush(v, agent(255))
			for owned := 200; owned < len(w.commits)-1; owned++ {
				best := owned
				for !slices.Contains(samples, w.commits[best]) {
					best--
				}
				if behind := len(w.commits) - 1 - owned; owned-best > behind/4 {
					t.Fatalf("a client %d behind would send %d commits again", behind, owned-best)
				}
			}
		})
	}
}

// sharingPosts counts no call for what is posted, since a node's posts share theirs.
type sharingPosts struct{ cache.Cache }

func (sharingPosts) Post(...cache.Entry) {}

func TestReadersUnderOneNameAreNoHotSpot(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		v := w.gateway()
		v.cache = sharingPosts{w.Cache}
		got := w.costOf(func() {
			for range 1500 {
				w.serve(v, w.holder("ci", "reader", auth.Read, ""), 0, false)
			}
		})
		if got.gets > 0 || got.puts > 0 {
			t.Errorf("1,500 fetches in 1.5 s cost %+v", got)
		}
	})
}

// A gateway's copy of trunk's record may be older than the tip that it lists.
func TestAServedCommitIsShownThoughAnOldCopyOfTrunkEndsAtIt(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.grow(99)
		v, alice := w.gateway(), w.holder("alice", "writer", auth.Write, "10.0.0.1")
		w.serve(v, alice, 99, true)
		w.wantHave(v, alice, 99, false) // It is listed as trunk.
		w.grow(10)
		w.wantHave(v, alice, 99, true)
	})
}

func TestAServedCommitIsShownForAsLongAsTrunkReachesIt(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.grow(199)
		v, alice := w.gateway(), w.user("alice")
		served := []int{36, 70, 140, 198}
		for _, commit := range served {
			w.serve(v, alice, commit, true)
		}
		for _, tip := range []int{190, 120, 60} {
			w.Push(trunk, w.commits[tip], nil)
			time.Sleep(refdb.CopyTTL)
			for _, alice.Scope = range []string{"", allRefs} {
				for _, commit := range served {
					w.wantHave(v, alice, commit, commit < tip)
				}
			}
		}
	})
}

func TestAServedCommitIsShownAfterARecoveryUnlessItWasLost(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.grow(99)
		r := w.Record(trunk)
		w.grow(100)
		alice := w.user("alice")
		w.serve(w.gateway(), alice, 36, true)
		w.serve(w.gateway(), alice, 140, true)
		w.Recover(refstore.Entry{Key: r.Key, Version: r.Version, Value: r.Encode()})
		w.wantHave(w.gateway(), alice, 36, true)
		w.wantHave(w.gateway(), alice, 140, false)
	})
}

func TestAClonedBranchsCommitIsShownForAsLongAsItOrTrunkReachesIt(t *testing.T) {
	const dev = branches + "dev"
	for event, want := range map[string]bool{
		"moved": true, "amended": true, "merged": true, "forced off": false, "deleted": false, "shard down": false,
	} {
		inWorld(t, 30, func(w *world) {
			commit := func(ref, text string, parent object.ID) object.ID {
				tip := w.client.Commit(pushtest.Files{"dev": text}, parent)
				w.Push(ref, tip, w.client.Pack(tip, parent))
				return tip
			}
			v, alice, cloned := w.gateway(), w.user("alice"), commit(dev, "cloned", w.commits[0])
			v.ClonedBranch(alice, cloned, w.Record(dev).Line.Name)
			commit(dev, "later", cloned)
			w.forPush(v, alice) // The gateway remembers where it found the commit.
			switch event {
			case "amended":
				commit(dev, event, cloned)
			case "forced off":
				commit(dev, event, w.commits[0])
			case "merged":
				commit(trunk, event, cloned)
				w.Push(dev, object.ID{}, nil)
			case "deleted":
				w.Push(dev, object.ID{}, nil)
			case "shard down":
				w.fail(dev)
			}
			time.Sleep(refdb.CopyTTL)
			if _, haves := w.forPush(v, alice); slices.Contains(haves, cloned) != want {
				t.Errorf("%s: the commit should be shown: %v", event, want)
			}
			if want && !slices.Contains(v.Nearby(w.t.Context(), alice), dev) {
				t.Errorf("%s: a push would not look on the branch for what it left out", event)
			}
		})
	}
}

func TestTheNoteOfACloneOutlastsTheCache(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.grow(999)
		w.serve(w.gateway(), w.holder("alice", "reader", auth.Read, ""), 100, true)
		w.Cache.Lose()
		alice := w.user("alice")
		for _, alice.Branch = range []string{"", "topic"} {
			w.wantHave(w.gateway(), alice, 100, true)
		}
		w.wantFetch(w.gateway(), w.user("alice"), []string{branches}, "main")
	})
}
