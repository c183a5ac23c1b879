package view

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

func TestFetchByNameAsksOneShardAndJoinsTheView(t *testing.T) {
	inWorld(t, 300, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		for name, ref := range map[string]string{"others/1": "others/1", "refs/heads/others/2": "others/2"} {
			got := w.costOf(func() { w.wantFetch(v, alice, byName(name), ref) })
			if want := (cost{reads: 1, shards: 1, puts: 1}); got != want {
				t.Errorf("%s costs %+v, want %+v", name, got, want)
			}
		}
		w.wantPush(w.gateway(), alice, "main", "others/1", "others/2")

		w.wantFetch(v, alice, byName("others/3", tags), "others/3")
		got := w.costOf(func() { w.wantFetch(v, alice, byName("others/4", tags), "others/4") })
		if want := (cost{reads: 1, shards: 1, puts: 1}); got != want {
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
			{"ls-remote", "", nil, "HEAD main refs/tags/v1"},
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
			{"ls-remote of /~/m", "refs/heads/m", nil, "HEAD main refs/tags/v1"},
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
			w.fail(trunk)
			v, alice := w.gateway(), w.user("alice")
			w.wantFetch(v, alice, byName("others/1", tags, head), "others/1")
			for _, needsTrunk := range [][]string{byName("main", tags), {head, branches, tags}, {branches, tags}} {
				if got, err := w.forFetch(v, alice, needsTrunk...); err == nil {
					t.Errorf("%v came back as %v", needsTrunk, got)
				}
			}
			if others > w.Repo.LargeAfter {
				w.wantFetch(v, alice, []string{branches, "refs/heads/others/2", tags}, "others/1", "others/2")
			}
		})
	}
}

func TestLatestTagsAreListed(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		here, there, alice := w.gateway(), w.gateway(), w.user("alice")
		for i := range 2 * maxListedTags {
			w.create(fmt.Sprint("refs/tags/imported-", i))
		}
		check := func(tag string, want bool) {
			t.Helper()
			for _, v := range []*Views{here, there} {
				got, _ := w.forFetch(v, alice, tags)
				if slices.Contains(got, tag) != want || len(got) > maxListedTags || len(got) < maxListedTags-1 {
					t.Errorf("%d tags are listed, and %s is among them: %v", len(got), tag, !want)
				}
				time.Sleep(2 * rosterLife)
			}
		}
		check("refs/tags/imported-0", true)
		here.Moved(w.t.Context(), alice, w.create("refs/tags/v2"))
		check("refs/tags/v2", true)
		w.forFetch(there, alice, tags)
		w.Push("refs/tags/v2", object.ID{}, nil)
		if got, _ := w.forFetch(there, alice, byName("v2", tags)...); slices.Contains(got, "refs/tags/v2") {
			t.Error("a deleted tag was found by name")
		}
		time.Sleep(2 * rosterLife)
		here.Moved(w.t.Context(), alice, []protocol.Update{{Ref: "refs/tags/v2", Old: w.commits[0]}})
		check("refs/tags/v2", false)
		w.wantFetch(there, alice, byName("imported-99"), "refs/tags/imported-99")
	})
}

func FuzzParseQuery(f *testing.F) {
	f.Add(strings.Join(byName("x", tags, head), " "), "")
	f.Add("refs/remotes/HEAD refs/heads/ refs/heads/x r", "refs/heads/a")
	f.Fuzz(func(t *testing.T, joined, scope string) {
		prefixes := strings.Fields(joined)
		q := parseQuery(prefixes, scope)
		for _, prefix := range slices.Concat(q.complete, q.upstreams, q.wide) {
			if !strings.HasPrefix(prefix, allRefs) {
				t.Errorf("%q would be looked up", prefix)
			}
		}
		NamedRef(prefixes)
	})
}
