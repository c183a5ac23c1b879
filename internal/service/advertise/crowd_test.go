package advertise

import (
	"context"
	"crypto/sha1"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/test/knownbug"
)

// batch is some refs that are pushed one after another. In both formats, the first argument is the
// ref's number, the second a fiftieth of that, the third a hash of it, and the fourth a thousandth.
type batch struct {
	maker, format string
	refs          int
}

func (b batch) ref(i int) countedRef {
	expand := func(format string) string {
		if !strings.Contains(format, "%") {
			return format
		}
		return fmt.Sprintf(format, i, i/50, sha1.Sum(fmt.Append(nil, i)), i/1000)
	}
	return countedRef{name: string(auth.RefPattern(expand(b.format))), maker: expand(b.maker)}
}

var (
	people   = batch{"person-%[2]d", "people/%[2]d/fix-%[1]d", 5000}
	imported = batch{"admin", "people/%[2]d/fix-%[1]d", 5000}
	releases = batch{"releaser", "refs/tags/v1.%[2]d.%[1]d", 2000}
	// tokens have patterns, and all other credentials have none.
	tokens = map[string][]cluster.Pattern{
		"agents": {"refs/heads/agents/*"}, "a": {"refs/heads/a*"}, "seven": {"refs/heads/agents/7/*"},
		"rotated": {"refs/heads/agents/*"}, "mallory": {"refs/heads/people/mallory/*"}, "ci": {"refs/tags/*"},
		"bots": {"refs/heads/agents/7/*-bot"},
	}
)

func (b batch) times(refs int) batch { return batch{b.maker, b.format, refs} }

func TestWhichCrowdIsUnlisted(t *testing.T) {
	agents := batch{"agents", "agents/task-%[1]d", 3001}
	for name, c := range map[string]struct {
		history []batch
		want    string
	}{
		"not the largest prefix":           {[]batch{people, releases, agents}, "agents/"},
		"all by one credential":            {[]batch{imported, {"admin", releases.format, 2000}, {"admin", "codex/%[3]x", 3001}}, "codex/"},
		"many small crowds":                {[]batch{people, releases, {"agents", "agents/%[2]d/%[1]d", 3001}}, "agents/"},
		"within the token's pattern":       {[]batch{people, {"seven", "agents/7/%[1]d", 6000}}, "agents/7/"},
		"inside the people's prefix":       {[]batch{people, {"mallory", "people/mallory/%[1]d", 6000}}, "people/mallory/"},
		"the same, with no pattern":        {[]batch{people, {"any", "people/x/%[1]d", 60000}}, "people/x/"},
		"among tags":                       {[]batch{people, releases, {"ci", "refs/tags/build-%[1]d", 3001}}, "refs/tags/build-"},
		"among release tags":               {[]batch{people, releases, {"ci", "refs/tags/v1.0.0-nightly.%[1]d", 3001}}, "refs/tags/v1.0.0-"},
		"beside the maker's own work":      {[]batch{{"admin", "feature/login-%[1]d", 50}, {"admin", "feature/bot-%[1]d", 10000}}, "feature/bot-"},
		"no separator":                     {[]batch{{"alice", "alice/%[1]d", 5}, {"a", "auto%[1]d", 10000}}, "auto"},
		"beside alice":                     {[]batch{{"alice", "alice/%[1]d", 5}, {"a", "a%05[1]d", 10000}}, "a0"},
		"a crowd that looks like releases": {[]batch{releases, {"ci", "refs/tags/v7.0.%[1]d", 10001}}, "refs/tags/v7."},
		"two crowds at once":               {[]batch{people, {"agents", agents.format, 9000}, {"codex", "codex/%[1]d", 8000}}, "agents/ codex/"},
		"a token for each agent":           {[]batch{people, releases, {"agent-%[2]d", "agents/%[2]d/%[1]d", 10400}}, "agents/"},
		"a few tokens, one after another":  {[]batch{people, releases, {"agent-%[4]d", "agents/%[4]d/%[1]d", 12000}}, "agents/"},
		"mixed in with another's":          {[]batch{{"admin", "agents/%[3]x", 4000}, people, {"agents", "agents/%[3]x1", 2000}}, "agents/"},
		"a token after many":               {[]batch{{"agent-%[2]d", "agents/%[3]x", 10200}, {"agents", "agents/x-%[1]d", 2000}}, "agents/"},
		"names meant to fill the policy": {
			[]batch{agents.times(1), {"agents", "agents/" + strings.Repeat("x", 240) + "/%[1]d", 10000}}, "agents/",
		},

		"9,999 and one more":            {[]batch{imported.times(9999), agents.times(2)}, ""},
		"the same, by many":             {[]batch{people.times(9999), {"mallory", "people/mallory/%[1]d", 900}}, ""},
		"filled for a release to cross": {[]batch{people, releases, agents.times(3000), {"releaser", "refs/tags/v2", 1}}, ""},
		"topped up for an import to cross": {
			[]batch{imported.times(9600), agents.times(400), {"admin", "people/more-%[1]d", 400}}, "",
		},
		"filled for people to cross": {[]batch{people, agents.times(5000), {"person-%[1]d", "people/%[1]d/new", 100}}, ""},
		"filled inside their prefix": {
			[]batch{people, {"mallory", "people/mallory/%[1]d", 5000}, {"person-%[1]d", "people/%[1]d/new", 100}}, "",
		},
		"an import that ends with its releases": {[]batch{imported.times(9000), {"admin", releases.format, 2000}}, ""},
		"scattered, and just over":              {[]batch{{"admin", "%[3]x/topic", 10001}}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var got []string
			for _, found := range crowdFinderOf(c.history).crowds() {
				got = append(got, strings.TrimPrefix(found.prefix, branches))
			}
			if strings.Join(got, " ") != c.want {
				t.Errorf("unlisted %q, not %q", got, c.want)
			}
		})
	}
}

func crowdFinderOf(history []batch) *crowdFinder {
	c := &crowdFinder{limit: cluster.DefaultListingLimit, patterns: tokens}
	for _, b := range history {
		for i := range b.refs {
			ref := b.ref(i)
			ref.version = refstore.Version(len(c.refs))
			c.refs = append(c.refs, ref)
		}
	}
	slices.SortFunc(c.refs, func(a, b countedRef) int { return strings.Compare(a.name, b.name) })
	return c
}

// Exceptions for all the old token's refs would keep the listing at its limit, if the policy had room for them.
func TestTokensThatShareAPatternMakeOneCrowd(t *testing.T) {
	crowds := crowdFinderOf([]batch{{"rotated", "agents/%[3]x", 9000}, {"agents", "agents/%[3]x1", 1100}}).crowds()
	if len(crowds) != 1 || crowds[0].prefix != "refs/heads/agents/" || len(crowds[0].makers) != 2 {
		t.Errorf("unlisted %+v", crowds)
	}
}

func TestFlatNamesAreUnlistedByTheirFirstLetters(t *testing.T) {
	for _, maker := range []string{"admin", "another"} {
		honest := []batch{{"admin", "alice/%[1]d", 9}, {"admin", "fix-%[1]d", 9}, {"admin", "dave/%[1]d", 9}, {"admin", "develop", 1}, releases}
		c := crowdFinderOf(append(honest, batch{maker, "%[3]x", 9000}))
		crowds, left := c.crowds(), 0
		for _, ref := range c.refs {
			hidden := slices.ContainsFunc(crowds, func(c crowd) bool { return strings.HasPrefix(ref.name, c.prefix) })
			if flat := len(ref.name) == len(branches)+2*sha1.Size; flat && !hidden {
				left++
			} else if !flat && hidden {
				t.Fatalf("%s is unlisted", ref.name)
			}
		}
		if left > 100 || len(crowds) > 100 {
			t.Errorf("%d prefixes leave %d of the crowd listed", len(crowds), left)
		}
	}
}

// push creates a batch of refs in pushes of ten, as a gateway would.
func (w *world) push(v *Views, b batch) (refs []string) {
	w.t.Helper()
	for from := 0; from < b.refs; from += 10 {
		time.Sleep(time.Second)
		request := push.Request{Repo: w.Repo, Pusher: b.ref(from).maker}
		for i := from; i < min(from+10, b.refs); i++ {
			request.Commands = append(request.Commands, protocol.Update{Ref: b.ref(i).name, New: w.commits[0]})
			refs = append(refs, strings.TrimPrefix(b.ref(i).name, branches))
		}
		for _, result := range w.Pusher.Push(w.t.Context(), request) {
			if result.Err != nil {
				w.t.Fatal(result.Err)
			}
		}
		if v != nil {
			v.NotePushed(w.t.Context(), w.user("pusher"), request.Commands)
		}
	}
	return refs
}

// inSmallWorld runs a test with a limit of 100 refs.
func inSmallWorld(t *testing.T, test func(w *world)) {
	inWorld(t, 0, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.Limit = 100 })
		for name, patterns := range tokens {
			w.credentials = append(w.credentials, &auth.Credential{Name: name, Grant: auth.Grant{Repo: w.Repo.ID, Refs: patterns}})
		}
		test(w)
	})
}

func TestCrowdIsUnlistedAsItFormsAndStaysSo(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		v := w.gateway()
		want := append(w.push(v, imported.times(50)), "main")
		crowd := w.push(v, batch{"agents", "agents/%[1]d", 60})
		if got := w.policy().Unlisted; len(got) != 1 || got[0].Prefix != "refs/heads/agents/" || !strings.Contains(got[0].Reason, "by agents") {
			t.Fatalf("with no fetch yet, the policy has %+v", got)
		}
		for _, ref := range crowd[1:] {
			w.Push(branches+ref, object.ID{}, nil)
		}
		time.Sleep(time.Hour)
		slices.Sort(want)
		w.wantFetch(v, w.user("bob"), []string{branches}, want...)
		w.wantFetch(w.gateway(), w.user("bob"), []string{branches}, want...)
	})
}

// The attacker may push to every name that starts with a, and surrounds alice's with its own.
func TestNoNamesThatATokenChoosesHideAnothersRef(t *testing.T) {
	for _, formats := range [][]string{
		{"alice/x%[1]d"}, {"alice/%[1]d"}, {"a%[3]x"}, {"alice%[1]d", "alice/%[1]d", "ali%[1]d-", "alice/x%[1]d/y"},
		{"a%[2]d/%[1]d", "a-%[3]x", "alice/x-%[1]d", "aé%[1]d"},
	} {
		inSmallWorld(t, func(w *world) {
			v := w.gateway()
			honest := slices.Concat(
				w.push(v, batch{"alice", "alice/x", 1}), w.push(v, batch{"alice", "alice/1%[1]dfix", 9}),
				w.push(v, people.times(50)), w.push(v, releases.times(20)))
			for _, format := range formats {
				w.push(v, batch{"a", format, 150})
				honest = append(honest, w.push(v, batch{"releaser", fmt.Sprint("refs/tags/v2.", len(honest)), 1})...)
			}
			got, err := w.forFetch(w.gateway(), w.user("mirror"))
			if err != nil || len(got) > 115 {
				t.Errorf("after %v, %d refs are listed: %v", formats, len(got), err)
			}
			for _, ref := range honest {
				if !slices.Contains(got, ref) {
					t.Fatalf("%v hid %s: %+v", formats, ref, w.policy())
				}
			}
		})
	}
}

func TestNoTokenHasTheRefsThatAnotherMakesLaterUnlisted(t *testing.T) {
	for name, c := range map[string]struct{ first, later batch }{
		"under its crowd's prefix":  {batch{"mallory", "team/%[1]d", 120}, batch{"alice", "team/fix", 1}},
		"once the limit is used up": {batch{"mallory", "people/mallory/%[1]d", 89}, batch{"alice", "alice/%[1]d", 20}},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "token-unlists-later-refs", "is not listed")
			inSmallWorld(t, func(w *world) {
				v := w.gateway()
				w.push(v, c.first)
				later := w.push(v, c.later)
				if got, err := w.forFetch(v, w.user("bob"), branches); err != nil {
					t.Error(err)
				} else if !slices.Contains(got, later[0]) {
					t.Errorf("%s is not listed", later[0])
				}
			})
		})
	}
}

func TestListingWithNoCrowdIsWholeUpToItsCeilingAndThenFails(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		v, bob := w.gateway(), w.user("bob")
		v.minCeiling = 0
		w.setPolicy(func(l *cluster.Listing) { l.ListAlways("refs/heads/kept/") })
		w.push(v, batch{"any", "kept/%[1]d", 999})
		if got, err := w.forFetch(v, bob, branches); len(got) != 1000 || err != nil {
			t.Errorf("%d refs are listed: %v", len(got), err)
		}
		w.push(v, batch{"any", "kept/more", 1})
		if got, err := w.forFetch(v, bob, branches); !errors.Is(err, ErrTooMany) {
			t.Errorf("%d refs are listed: %v", len(got), err)
		}
		w.wantFetch(v, bob, byName("kept/1"), "kept/1")
		w.setPolicy(func(l *cluster.Listing) { l.Forget("refs/heads/kept/") })
		w.wantFetch(v, w.user("carol"), []string{branches}, "main")
	})
}

// tryToCreate pushes a batch as a gateway would, and returns how many of its refs were made.
func (w *world) tryToCreate(v *Views, b batch) (made int) {
	c := w.user("")
	c.Who.Name = b.maker
	request := push.Request{Repo: w.Repo, Pusher: b.maker}
	request.MayCreate = func(ctx context.Context, ref string) error { return v.MayCreate(ctx, c, ref) }
	for i := range b.refs {
		request.Commands = append(request.Commands, protocol.Update{Ref: b.ref(i).name, New: w.commits[0]})
	}
	return len(slices.DeleteFunc(w.Pusher.Push(w.t.Context(), request), func(r push.Result) bool { return r.Err != nil }))
}

func TestNoOneCredentialTakesAListingToItsCeiling(t *testing.T) {
	long := strings.Repeat("/"+strings.Repeat("n", 220), 2)
	for _, always := range []string{"people/", strings.Repeat("x", cluster.MaxListingBytes-reservedBytes-4<<10)} {
		inSmallWorld(t, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.ListAlways(branches + always) })
			honest := w.push(nil, batch{"alice", "people/%[1]d" + long, 90})
			gateways := []*Views{w.gateway(), w.gateway(), w.gateway()}
			for i, v := range gateways {
				v.minCeiling = 0
				w.tryToCreate(v, batch{"mallory", "people/%[1]d" + fmt.Sprint(i), 1100})
			}
			if w.tryToCreate(gateways[0], batch{"alice", "people/new", 1}) != 1 {
				t.Error("another credential is refused")
			}
			got, err := w.forFetch(gateways[1], w.user("bob"), branches)
			if err != nil || len(got) < 750 || slices.ContainsFunc(honest, func(ref string) bool { return !slices.Contains(got, ref) }) {
				t.Errorf("%d refs are listed: %v", len(got), err)
			}
			w.setPolicy(func(l *cluster.Listing) { l.Limit *= 2 })
			if w.tryToCreate(gateways[0], batch{"mallory", "people/more", 1}) != 1 {
				t.Error("a higher limit makes no room")
			}
		})
	}
}

// listingPeople has people/ always listed, so that no crowd there can be unlisted. It returns a gateway with a low ceiling.
func (w *world) listingPeople() *Views {
	w.setPolicy(func(l *cluster.Listing) { l.ListAlways(branches + "people/") })
	v := w.gateway()
	v.minCeiling = 0
	return v
}

// greedy is the batch of one of many credentials. The first would fill a listing alone.
func greedy(i int) batch {
	return batch{fmt.Sprint("mallory", i), fmt.Sprint("people/", i, "/%[1]d"), max(1000-1000*i, 120)}
}

func TestCredentialsTogetherTakeNoListingToItsCeiling(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		v := w.listingPeople()
		for i := range 30 {
			w.tryToCreate(v, greedy(i))
			if i == 3 && w.tryToCreate(v, batch{"alice", "people/new", 1}) != 1 {
				t.Error("four credentials have had another refused")
			}
			if got, err := w.forFetch(v, w.user("bob"), branches); err != nil {
				t.Fatalf("after %d credentials, %d refs are listed: %v", i+1, len(got), err)
			}
		}
	})
}

func TestCredentialsTogetherLeaveRoomInAListingForAnother(t *testing.T) { createBeside(t, 30) }

func TestAnyNumberOfCredentialsLeaveRoomInAListingForAnother(t *testing.T) {
	knownbug.Expect(t, "shares-are-per-credential", "another credential is refused")
	createBeside(t, 70)
}

// createBeside has so many credentials make all the refs that they can, and then another make one.
func createBeside(t *testing.T, credentials int) {
	inSmallWorld(t, func(w *world) {
		v := w.listingPeople()
		for i := range credentials {
			w.tryToCreate(v, greedy(i))
		}
		if w.tryToCreate(v, batch{"alice", "people/new", 1}) != 1 {
			t.Error("another credential is refused")
		}
	})
}

func TestNoListingIsTakenToItsCeilingByPushesThatAreCheckedAtOnce(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		v := w.listingPeople()
		var pushing sync.WaitGroup
		for i := range 60 {
			pushing.Go(func() { w.tryToCreate(v, batch{"mallory", fmt.Sprint("people/", i, "/%[1]d"), 20}) })
		}
		pushing.Wait()
		if got, err := w.forFetch(v, w.user("bob"), branches); err != nil || len(got) < 750 {
			t.Errorf("%d refs are listed: %v", len(got), err)
		}
	})
}

func TestNoListingIsTakenToItsCeilingThroughNodesThatHaveJustStarted(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		const ceiling = 3 * leewayParts * minCounters // so that a node lets two creations by uncounted
		w.setPolicy(func(l *cluster.Listing) { l.Limit = ceiling / ceilingFactor })
		v := w.listingPeople()
		w.tryToCreate(v, batch{"mallory", "people/%[1]d", v.stateOf(w.Repo).brim() + 10})
		for _, surveyed := range []bool{false, true} {
			restarted := w.listingPeople()
			if surveyed {
				w.forPush(restarted, w.user("mallory"))
			}
			if made := w.tryToCreate(restarted, batch{"mallory", "people/more-%[1]d-" + fmt.Sprint(surveyed), 1}); made > 0 {
				t.Errorf("each start of a node lets another ref by (surveyed: %v)", surveyed)
			}
		}
	})
}

func TestNoListingIsTakenToItsCeilingWhileAShardIsDown(t *testing.T) {
	for _, credentials := range []int{1, 12} {
		inSmallWorld(t, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.ListAlways(branches + "people/") })
			w.push(nil, batch{"alice", "people/old/%[1]d", 300})
			time.Sleep(time.Second)
			v, restarted := w.gateway(), w.gateway()
			v.minCeiling, restarted.minCeiling = 0, 0
			w.forFetch(v, w.user("bob"), branches)
			w.fail("refs/heads/elsewhere")
			if made := w.tryToCreate(v, batch{"alice", "people/new/%[1]d", 50}); made != 50 {
				t.Errorf("a credential with many old refs made %d of 50", made)
			}
			w.tryToCreate(restarted, batch{"mallory0", "people/first/%[1]d", 800})
			for i := range credentials {
				w.tryToCreate(v, greedy(i).times(150))
			}
			if credentials == 1 && w.tryToCreate(v, batch{"alice", "people/last", 1}) != 1 {
				t.Error("another credential is refused")
			}
			w.fail("")
			if credentials == 1 && w.tryToCreate(v, batch{"mallory0", "people/back", 1}) != 1 {
				t.Error("a credential is still refused once the shard is back")
			}
			if got, err := w.forFetch(v, w.user("bob"), branches); err != nil {
				t.Errorf("after %d credentials, %d refs are listed: %v", credentials, len(got), err)
			}
		})
	}
}

func TestANodeThatStartsDuringAnOutageKnowsOfTheRefsOnTheLostShard(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.ListAlways(branches + "people/") })
		const lost = "refs/heads/elsewhere"
		for i, made := 0, 0; made < 700; i++ {
			if ref := fmt.Sprint(branches, "people/lost/", i); shardOf(w.state, w.Repo.ID, ref) == shardOf(w.state, w.Repo.ID, lost) {
				made += len(w.create(ref))
			}
		}
		v, restarted := w.gateway(), w.gateway()
		v.minCeiling, restarted.minCeiling = 0, 0
		w.forFetch(v, w.user("bob"), branches)
		time.Sleep(time.Second)
		w.fail(lost)
		for i := range 5 {
			w.tryToCreate(restarted, greedy(i).times(100))
		}
		w.fail("")
		if got, err := w.forFetch(v, w.user("bob"), branches); err != nil || len(got) < 800 {
			t.Errorf("%d refs are listed: %v", len(got), err)
		}
	})
}

func TestACensusForgetsTheRefsThatHaveSinceBeenUnlisted(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.ListAlways(branches + "people/") })
		w.push(nil, batch{"admin", "people/%[1]d", 900})
		v, restarted := w.gateway(), w.gateway()
		v.minCeiling, restarted.minCeiling = 0, 0
		w.forFetch(v, w.user("bob"), branches)
		time.Sleep(time.Second)
		w.setPolicy(func(l *cluster.Listing) {
			l.Forget(branches + "people/")
			l.Unlist(cluster.Unlisted{Prefix: branches + "people/"})
		})
		w.wantFetch(v, w.user("bob"), []string{branches}, "main")
		time.Sleep(time.Second)
		w.fail("refs/heads/elsewhere")
		if w.tryToCreate(restarted, batch{"alice", "topic", 1}) != 1 {
			t.Error("a listing of one ref is taken to be full")
		}
	})
}

// A token that is now revoked left refs with long names, and its successor makes a crowd among them.
func TestAConfinedCrowdWhoseExceptionsDoNotFitHidesNothingAndFailsNoListing(t *testing.T) {
	long := strings.Repeat("/"+strings.Repeat("n", 220), 2)
	for _, maker := range []string{"seven", "bots"} {
		inSmallWorld(t, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) {
				l.ListAlways(branches + strings.Repeat("x", cluster.MaxListingBytes-reservedBytes-4<<10))
			})
			v := w.gateway()
			v.minCeiling = 0
			others := w.push(nil, batch{"revoked", "agents/7/%[1]d" + long, 80})
			w.tryToCreate(v, batch{maker, "agents/7/%[1]d-bot", 1000})
			if w.tryToCreate(v, batch{"alice", "topic", 1}) != 1 {
				t.Errorf("after a crowd by %s, another credential is refused", maker)
			}
			got, err := w.forFetch(v, w.user("bob"), branches)
			if hidden := slices.DeleteFunc(others, func(ref string) bool { return slices.Contains(got, ref) }); len(hidden) > 0 {
				t.Errorf("after a crowd by %s, %d of another's refs are not listed: %v", maker, len(hidden), err)
			}
		})
	}
}
