package advertise

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestFetchByNameAsksOneShardAndIsRemembered(t *testing.T) {
	inWorld(t, 300, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		for name, ref := range map[string]string{"others/1": "others/1", "refs/heads/others/2": "others/2"} {
			got := w.costOf(func() { w.wantFetch(v, alice, byName(name), ref) })
			if want := (cost{reads: 1, shards: 1, remembers: 1}); got != want {
				t.Errorf("%s costs %+v, want %+v", name, got, want)
			}
		}
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")

		w.wantFetch(v, alice, byName("others/3", tags), "others/3")
		got := w.costOf(func() { w.wantFetch(v, alice, byName("others/4", tags), "others/4") })
		if want := (cost{reads: 2, shards: 2, remembers: 1}); got != want {
			t.Errorf("with tags it costs %+v, want %+v", got, want)
		}
	})
}

func TestWhatEachCommandIsShown(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.create("refs/tags/v1", "refs/notes/commits", "refs/heads/team/a", "refs/heads/team/b", "refs/heads/teamwork")
		v := w.gateway()
		for i, c := range []struct {
			command, scope string
			prefixes       []string
			want           string
		}{
			{"clone", "", []string{head, branches, tags}, "HEAD main refs/tags/v1"},
			{"ls-remote", "", nil, "HEAD main refs/notes/commits refs/tags/v1"},
			{"clone -b", "", byName("team/a", branches, tags, head), "HEAD main team/a refs/tags/v1"},
			{"pull", "", []string{branches, "refs/heads/others/1", tags}, "main others/1 refs/tags/v1"},
			{"fetch of a tag", "", byName("v1"), "refs/tags/v1"},
			{"fetch of HEAD", "", byName(head), "HEAD"},
			{"fetch of nothing", "", byName("absent"), ""},
			{"fetch of a directory", "", byName("team"), ""},
			{"fetch of team/*", "", []string{"refs/heads/team/"}, "team/a team/b"},
			{"fetch of team*", "", []string{"refs/heads/team", "refs/heads/team/"}, "team/a team/b teamwork"},
			{"fetch of * and team*", "", []string{branches, "refs/heads/team"}, "main team/a team/b teamwork"},
			{"fetch of notes", "", []string{"refs/notes/"}, "refs/notes/commits"},
			{"clone of /~/team/", "refs/heads/team/", []string{head, branches, tags}, "HEAD main team/a team/b refs/tags/v1"},
			{"ls-remote of /~/m", "refs/heads/m", nil, "HEAD main refs/notes/commits refs/tags/v1"},
			{"fetch by name from /~", allRefs, byName("team/a"), "team/a"},
		} {
			caller := w.user(fmt.Sprint(i))
			caller.Scope = c.scope
			if got, err := w.forFetch(v, caller, c.prefixes...); err != nil || strings.Join(got, " ") != c.want {
				t.Errorf("%s is shown %v, %v; want %s", c.command, got, err, c.want)
			}
		}
	})
}

func TestAGlobIsToldFromAnUpstreamByItsPlace(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const release, v1 = "refs/heads/release", "refs/tags/v1"
		w.create(release, release+"-1", v1, v1+".0")
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: v1}) })
		v, reader := w.gateway(), w.user("ci")
		reader.Who.Access = auth.Read
		w.wantFetch(v, reader, append([]string{release}, byName("release")...), "release", "release-1")
		w.wantFetch(v, reader, byName("release", release, release), "release", "release-1")
		w.wantFetch(v, w.user("new"), []string{branches, v1}, "main", v1, v1+".0")
		w.wantFetch(v, reader, []string{branches, release, trunk, tags}, "main", "release", "release-1")
		w.wantFetch(v, reader, []string{branches, release, tags, tags}, "main", "release", "release-1")
		w.wantFetch(v, w.user("puller"), []string{branches, release, tags, head}, head, "main", "release")

		// A single-branch clone repeats its branch as the upstream, and its pull needs no other shard.
		w.fail(trunk)
		w.wantFetch(v, reader, byName(release, release), "release", "release-"+canaryName)
	})
}

func TestAGlobInLastPlaceIsShownEveryUnlistedRefOrACanary(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const release, canary = "refs/heads/release", "release-" + canaryName
		w.create(release, release+"-1")
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: release + "-"}) })
		v, ci, last := w.gateway(), w.user("ci"), byName(release, release)
		if got := w.costOf(func() { w.wantFetch(v, ci, last, "release", canary) }); got.lists+got.refreshes > 0 {
			t.Errorf("on many shards, what may be a pull cost %+v", got)
		}

		w.onFewShards()
		w.wantFetch(v, ci, last, "release", "release-1")
		for i := range 2 * maxBelowUpstream {
			w.create(fmt.Sprint(release, "-x", i))
		}
		if got, err := w.forFetch(v, ci, last...); err != nil || len(got) > maxBelowUpstream+1 || !slices.Contains(got, canary) {
			t.Errorf("a crowd came back as %v, %v", got, err)
		}
	})
}

func TestAGlobIsCompleteThoughItsCallerHasUsedItsPrefixAsAName(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const prefix = "refs/heads/others/1"
		v, agent, matches := w.gateway(), w.user("agent"), numbered("others", 10, 20)
		for _, name := range numbered("others/1", 0, 2*maxBelowUpstream) {
			name = strings.Replace(name, "1/", "1-", 1)
			w.create(branches + name)
			matches = append(matches, name)
		}
		w.name(v, agent, prefix)
		w.wantFetch(v, agent, byName("others/1"), "others/1")
		w.wantFetch(v, agent, byName(trunk, prefix, tags), besideMain(matches, []string{"others/1"})...)

		w.Push(prefix, object.ID{}, nil)
		w.wantFetch(v, agent, []string{branches, prefix, tags}, besideMain(matches)...)
	})
}

func TestAnUpstreamBringsNoCrowdOfStrangersBranches(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		const upstream = "refs/heads/task/0"
		for i := range keptNames + 1 {
			w.create(fmt.Sprint(upstream, i))
		}
		v, agent, fleet := w.gateway(), w.user("agent"), w.shared("fleet")
		w.createAs(agent, "task", 1)
		v.NotePushed(w.t.Context(), agent, []protocol.Update{{Ref: upstream, New: w.commits[0]}})
		ofAShallowClone, ofAFullClone := byName(trunk, upstream, tags), []string{branches, upstream, tags}
		w.wantFetch(v, agent, ofAShallowClone, "main", "task/0", "task/0-"+canaryName)

		w.Push(upstream, object.ID{}, nil)
		w.forPush(v, agent)
		w.wantFetch(v, agent, ofAFullClone, "main")
		for _, glob := range [][]string{ofAShallowClone, ofAFullClone} {
			if got, err := w.forFetch(v, w.user(fmt.Sprint(glob)), glob...); len(got) != 2+keptNames {
				t.Errorf("a stranger's glob lists %d refs, %v", len(got), err)
			}
		}
		w.createAs(fleet, "task", 1)
		w.wantFetch(v, fleet, ofAShallowClone, "main", "task/0", "task/0-"+canaryName)
	})
}

func TestCompleteListingsFailRatherThanComeShort(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		v, plain, scoped := w.gateway(), w.user("alice"), w.user("alice")
		scoped.Scope = allRefs
		for _, down := range []string{"", "refs/heads/others/50"} {
			w.fail(down)
			mirror, mirrorErr := w.forFetch(v, plain, allRefs, head)
			all, allErr := w.forFetch(v, scoped)
			listing, _ := v.ForPush(w.t.Context(), scoped)
			pushed, pushErr := names(listing.Refs)
			if down == "" && (len(mirror) != 102 || len(all) != 102 || len(pushed) != 101) {
				t.Errorf("listed %d, %d and %d refs", len(mirror), len(all), len(pushed))
			}
			if down != "" && (mirrorErr == nil || allErr == nil || pushErr == nil) {
				t.Errorf("with a shard down: %v, %v, %v", mirrorErr, allErr, pushErr)
			}
		}
	})
}

func TestOutageStopsOnlyFetchesThatNeedItsShard(t *testing.T) {
	for _, others := range []int{3, 30} {
		inWorld(t, others, func(w *world) {
			v, alice := w.gateway(), w.user("alice")
			w.forFetch(v, alice) // A copy from before the outage must not be served during it.
			w.fail(trunk)
			w.wantFetch(v, alice, byName("others/1", head), "others/1")
			for _, needsShard := range [][]string{
				byName("main"), byName("others/1", tags), {head, branches, tags}, {branches, "refs/heads/others/2"}, {tags},
			} {
				if got, err := w.forFetch(v, alice, needsShard...); err == nil {
					t.Errorf("%v came back as %v", needsShard, got)
				}
			}
			w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: tags}) })
			w.wantFetch(v, alice, byName("others/1", tags), "others/1")
		})
	}
}

func TestUnlistedTagsAreListedWhenAskedFor(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		const v1, build = "refs/tags/v1", "refs/tags/build-1"
		w.create(v1, build)
		w.setPolicy(func(l *cluster.Listing) {
			l.Unlist(cluster.Unlisted{Prefix: tags})
			l.ListAlways("refs/tags/v")
		})
		v, reader := w.gateway(), w.user("ci")
		reader.Who.Access = auth.Read
		w.wantFetch(v, reader, []string{branches, tags}, "main", "others/0", v1)
		w.wantFetch(v, reader, byName("main", tags), "main", v1)
		w.wantFetch(v, reader, []string{tags}, v1) // a fetch by id, or ls-remote --tags
		w.wantFetch(v, reader, []string{tags, head}, head, v1)
		w.wantFetch(v, reader, []string{tags, tags}, build, v1) // a fetch of refs/tags/*
		w.wantFetch(v, reader, []string{tags, tags, head}, head, build, v1)
		w.wantFetch(v, reader, []string{"refs/tags/build-", tags}, build, v1)
		w.wantFetch(v, reader, byName("build-1", tags), build, v1)
		w.wantFetch(v, reader, []string{tags}, build, v1) // It has now been named.
		reader = w.user("another")
		reader.Scope = "refs/tags/bu"
		w.wantFetch(v, reader, []string{branches, tags}, "main", "others/0", build, v1)
	})
}

// Each answer is compared with what the store holds, through a gateway that has followed every change.
func TestListingFollowsEveryChange(t *testing.T) {
	defer func(usual int) { chunkRefs = usual }(chunkRefs)
	chunkRefs = 4
	inWorld(t, 0, func(w *world) {
		w.grow(2)
		w.setPolicy(func(l *cluster.Listing) {
			l.Limit = 1000
			l.Unlist(cluster.Unlisted{Prefix: "refs/heads/b", Except: []string{"refs/heads/b17"}})
			l.ListAlways("refs/heads/b2")
		})
		v, alice, random := w.gateway(), w.user("alice"), rand.New(rand.NewPCG(1, 2))
		mine := "refs/heads/b33"
		v.noteFetched(w.t.Context(), alice, []string{mine})
		for round := range 300 {
			for range random.IntN(6) {
				ref := []string{"refs/heads/a", "refs/heads/b", "refs/heads/z", "refs/notes/", tags}[random.IntN(5)]
				ref += fmt.Sprint(10 + random.IntN(30))
				if deletes := round/50%2 == 1; deletes || random.IntN(8) == 0 {
					w.Push(ref, object.ID{}, nil)
				} else {
					w.Push(ref, w.commits[random.IntN(3)], nil)
				}
			}
			alice.Scope = []string{"", "refs/heads/a2", "refs/heads/b1"}[round%3]
			var want, got []refdb.Tip
			for tip := range w.Store.RefDB.List(w.t.Context(), refstore.Range{Repo: w.Repo.ID}) {
				hidden := strings.HasPrefix(tip.Ref, "refs/heads/b") && !strings.HasPrefix(tip.Ref, "refs/heads/b2")
				if !hidden || tip.Ref == "refs/heads/b17" || tip.Ref == mine || round%3 > 0 && strings.HasPrefix(tip.Ref, alice.Scope) {
					want = append(want, tip)
				}
			}
			for tip := range v.Listed(w.t.Context(), alice) {
				got = append(got, tip)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("round %d lists\n%v, not\n%v", round, got, want)
			}
		}
	})
}

func TestRequestsShareARefreshButNeverOneThatBeganBeforeThem(t *testing.T) {
	inWorld(t, 300, func(w *world) {
		v, reader := w.gateway(), w.user("ci")
		reader.Who.Access = auth.Read
		w.wantFetch(v, reader, []string{branches, tags}, "main")
		listed := w.Refs.Counts().Listed
		got := w.costOf(func() {
			var requests sync.WaitGroup
			requests.Go(func() { w.wantFetch(v, reader, []string{branches, tags}, "main") })
			time.Sleep(tripTime / 2)
			w.create("refs/tags/v1", "refs/heads/others/more")
			for range 100 {
				requests.Go(func() { w.wantFetch(v, reader, []string{branches, tags}, "main", "refs/tags/v1") })
			}
			requests.Wait()
		})
		if got.refreshes != 2 || got.lists > 0 || listed > 1 {
			t.Errorf("101 fetches cost %+v, after a scan of %d refs", got, listed)
		}
	})
}

func TestOnlyTheRunThatChangedIsEncodedAgain(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.Limit = 10 * chunkRefs })
		for i := range 4 * chunkRefs {
			w.create(fmt.Sprint("refs/heads/people/", i))
		}
		v := w.gateway()
		encoded := func() (refs int) {
			listing, _ := v.ForFetch(w.t.Context(), w.user("alice"), nil, FetchHooks{})
			for run := range listing.Runs {
				run.Encoded(0, func() []byte { refs += len(run.Tips); return nil })
			}
			return refs
		}
		first, again := encoded(), encoded()
		w.grow(1)
		if moved := encoded(); first != 4*chunkRefs+1 || again != 0 || moved == 0 || moved > chunkRefs {
			t.Errorf("encoded %d refs, then %d, and %d after a push", first, again, moved)
		}
	})
}

func FuzzParseQuery(f *testing.F) {
	f.Add(strings.Join(byName("x", tags, head), " "), "")
	f.Add("refs/remotes/HEAD refs/heads/ refs/heads/x r", "refs/heads/a")
	f.Fuzz(func(t *testing.T, joined, scope string) {
		prefixes := strings.Fields(joined)
		q := parseQuery(prefixes, scope)
		for _, prefix := range slices.Concat(q.complete, strings.Fields(q.upstream), q.wide) {
			if !strings.HasPrefix(prefix, allRefs) {
				t.Errorf("%q would be looked up", prefix)
			}
		}
		NamedRef(prefixes)
	})
}
