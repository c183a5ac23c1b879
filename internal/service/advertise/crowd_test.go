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
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/test/knownbug"
)

// series is some refs that are pushed one after another. In both formats, the first argument is the
// ref's number, the second a fiftieth of that, the third a hash of it, and the fourth a thousandth.
type series struct {
	maker, format string
	refs          int
}

type madeRef struct{ name, maker string }

func (b series) ref(i int) madeRef {
	expand := func(format string) string {
		if !strings.Contains(format, "%") {
			return format
		}
		return fmt.Sprintf(format, i, i/50, sha1.Sum(fmt.Append(nil, i)), i/1000)
	}
	return madeRef{name: string(auth.RefPattern(expand(b.format))), maker: expand(b.maker)}
}

var (
	people   = series{"person-%[2]d", "people/%[2]d/fix-%[1]d", 5000}
	releases = series{"releaser", "refs/tags/v1.%[2]d.%[1]d", 2000}
)

func (b series) times(refs int) series { return series{b.maker, b.format, refs} }

func TestWhichCrowdAnAdministratorIsToldOf(t *testing.T) {
	for name, c := range map[string]struct {
		history []series
		want    string
	}{
		"a folder":                   {[]series{people, releases, {"", "bots/%[2]d/%[1]d", 6000}}, "bots/"},
		"inside the people's prefix": {[]series{people, {"", "people/x/%[1]d", 60000}}, "people/x/"},
		"among tags":                 {[]series{people, releases, {"", "refs/tags/build-%[1]d", 6000}}, "refs/tags/build-"},
		"beside other work":          {[]series{{"", "feature/login-%[1]d", 50}, {"", "feature/bot-%[1]d", 10000}}, "feature/bot-"},
		"no longer than it must be":  {[]series{{"", "bots/task-%[1]d", 10000}}, "bots/"},
		"scattered":                  {[]series{{"", "%[3]x/topic", 10001}}, ""},
		"no word":                    {[]series{{"", "%[3]x", 10001}}, ""},
		"not safe in a shell":        {[]series{{"", "bots/a", 1}, {"", "bots/a;b,c/%[1]d", 10001}}, "bots/"},
	} {
		var names []string
		for _, b := range c.history {
			for i := range b.refs {
				names = append(names, b.ref(i).name)
			}
		}
		slices.Sort(names)
		if got := strings.TrimPrefix(largestCrowd(names, 1000), branches); got != c.want {
			t.Errorf("%s: %q, not %q", name, got, c.want)
		}
	}
}

// push creates a series of refs in pushes of ten, as a gateway would.
func (w *world) push(v *Lister, b series) (refs []string) {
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
		test(w)
	})
}

func TestAPusherIsToldTheCommandLongBeforeNewRefsAreRefused(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		const command = "`coppice policy config demo --unlist refs/heads/agents/`"
		v, creation := w.gateway(), []protocol.Update{{Ref: branches + "agents/1", New: w.commits[0]}}
		w.push(v, series{"agents", "agents/%[1]d", 90})
		if advice := v.AdvisePusher(w.Repo, creation); advice != "" {
			t.Errorf("within the limit: %q", advice)
		}
		w.push(v, series{"agents", "agents/more-%[1]d", 10})
		if advice := v.AdvisePusher(w.Repo, creation); !strings.Contains(advice, command) {
			t.Errorf("just past the limit, with no fetch yet: %q", advice)
		}
		if advice := v.AdvisePusher(w.Repo, []protocol.Update{{Ref: trunk, Old: w.commits[0], New: w.commits[0]}}); advice != "" {
			t.Errorf("to a push that makes no ref: %q", advice)
		}
	})
}

func TestAForecastWarnsPastTheLimitAndRefusesPastTheCeiling(t *testing.T) {
	const command = "`coppice policy config demo --unlist refs/pull/`"
	names := func(format string, refs int) (names []string) {
		for i := range refs {
			names = append(names, fmt.Sprintf(format, i))
		}
		return names
	}
	const pull, hidden = "refs/pull/%d/head", branches + "agents/%d"
	for name, c := range map[string]struct {
		there, added   []string
		warns, refuses bool
	}{
		"at the limit":             {added: names(pull, 10_000)},
		"past it with those there": {there: names(tags+"v%d", 10), added: names(pull, 9_991), warns: true},
		"at the ceiling":           {added: names(pull, 100_000), warns: true},
		"past the ceiling":         {added: names(pull, 100_001), refuses: true},
		"unlisted":                 {added: append(names(hidden, 100_001), trunk)},
		"adding no listed ref":     {there: names(pull, 100_001), added: names(hidden, 1)},
	} {
		repo := cluster.NewRepo("demo")
		repo.Listing.Unlist(cluster.Unlisted{Prefix: branches + "agents/"})
		warning, err := Forecast(&repo, c.there, c.added)
		if (warning != "") != c.warns || (err != nil) != c.refuses {
			t.Errorf("%s: %q, %v", name, warning, err)
		} else if (c.warns || c.refuses) && !strings.Contains(fmt.Sprint(warning, err), command) {
			t.Errorf("%s: the command is not in %q, %v", name, warning, err)
		}
	}
}

func TestNoTokenChoosesWhatIsUnlisted(t *testing.T) {
	for name, history := range map[string][]series{
		"under its crowd's prefix":      {{"mallory", "team/%[1]d", 120}, {"alice", "team/fix", 1}},
		"once the limit is used up":     {{"mallory", "people/mallory/%[1]d", 89}, {"alice", "alice/%[1]d", 20}},
		"around another's refs":         {{"alice", "alice/x", 1}, {"mallory", "alice/x%[1]d", 150}, releases.times(20)},
		"with a token for each":         {{"mallory-%[1]d", "team/%[1]d", 150}},
		"under an agent tool's prefix":  {{"alice", "claude/fix", 1}, {"agents", "claude/%[1]d", 150}, {"agents", "agents/%[1]d", 150}},
		"beside a few of an agent tool": {{"alice", "claude/%[1]d", 10}, {"mallory", "claude-%[1]d", 150}},
	} {
		inSmallWorld(t, func(w *world) {
			v, want := w.gateway(), 2 // trunk and HEAD
			for _, b := range history {
				want += len(w.push(v, b))
			}
			if got, err := w.forFetch(v, w.user("bob")); err != nil || len(got) != want {
				w.t.Errorf("%s: %d of %d refs are listed: %v, %+v", name, len(got), want, err, w.policy())
			}
		})
	}
}

func TestACrowdThatStaysListedIsReportedUntilItIsDealtWith(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		const command = "`coppice policy config demo --unlist refs/heads/bots/`"
		v, ctx, bots := w.gateway(), w.t.Context(), w.user("")
		v.minCeiling, bots.Who.Name = 0, "bots"
		w.push(v, series{"bots", "bots/%[1]d", 110})
		if advice := w.gateway().AdviseOnCrowd(ctx, w.Repo); len(v.Crowded()) != 1 || !strings.Contains(advice, command) {
			t.Errorf("%v are crowded, and the advice is %q", v.Crowded(), advice)
		}
		w.tryToCreate(v, series{"bots", "bots/more-%[1]d", 700})
		if err := v.MayCreate(ctx, bots, branches+"bots/last"); err == nil || !strings.Contains(err.Error(), command) {
			t.Errorf("at the soft limit: %v", err)
		}
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: branches + "bots/"}) })
		if advice := v.AdviseOnCrowd(ctx, w.Repo); len(v.Crowded()) > 0 || advice != "" {
			t.Errorf("afterwards %v are crowded, and the advice is %q", v.Crowded(), advice)
		}
		if w.tryToCreate(v, series{"bots", "bots/last", 1}) != 1 {
			t.Error("the command made no room")
		}
	})
}

func TestAListingIsWholeUpToItsCeilingAndThenFails(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		v, bob := w.gateway(), w.user("bob")
		v.minCeiling = 0
		w.push(v, series{"any", "codex/%[1]d", 999})
		if got, err := w.forFetch(v, bob, branches); len(got) != 1000 || err != nil {
			t.Errorf("%d refs are listed: %v", len(got), err)
		}
		w.push(v, series{"any", "codex/more", 1})
		if got, err := w.forFetch(v, bob, branches); !errors.Is(err, ErrTooMany) {
			t.Errorf("%d refs are listed: %v", len(got), err)
		}
		w.wantFetch(v, bob, byName("codex/1"), "codex/1")
		if advice := v.AdviseOnCrowd(w.t.Context(), w.Repo); len(v.Crowded()) != 1 || !strings.Contains(advice, "--unlist refs/heads/codex/") {
			t.Errorf("%v are crowded, and the advice is %q", v.Crowded(), advice)
		}
		w.setPolicy(func(l *cluster.Listing) { l.Unlist(cluster.Unlisted{Prefix: "refs/heads/codex/"}) })
		w.wantFetch(v, w.user("carol"), []string{branches}, "main")
	})
}

// tryToCreate pushes a series as a gateway would, and returns how many of its refs were made.
func (w *world) tryToCreate(v *Lister, b series) (made int) {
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
	inSmallWorld(t, func(w *world) {
		honest := w.push(nil, series{"alice", "people/%[1]d/x", 90})
		gateways := []*Lister{w.gateway(), w.gateway(), w.gateway()}
		for i, v := range gateways {
			v.minCeiling = 0
			w.tryToCreate(v, series{"mallory", "people/%[1]d" + fmt.Sprint(i), 1100})
		}
		if w.tryToCreate(gateways[0], series{"alice", "people/new", 1}) != 1 {
			t.Error("another credential is refused")
		}
		got, err := w.forFetch(gateways[1], w.user("bob"), branches)
		if err != nil || len(got) < 750 || slices.ContainsFunc(honest, func(ref string) bool { return !slices.Contains(got, ref) }) {
			t.Errorf("%d refs are listed: %v", len(got), err)
		}
		w.setPolicy(func(l *cluster.Listing) { l.Limit *= 2 })
		if w.tryToCreate(gateways[0], series{"mallory", "people/more", 1}) != 1 {
			t.Error("a higher limit makes no room")
		}
	})
}

func (w *world) withLowCeiling() *Lister {
	v := w.gateway()
	v.minCeiling = 0
	return v
}

// greedy is the series of one of many credentials. The first would fill a listing alone.
func greedy(i int) series {
	return series{fmt.Sprint("mallory", i), fmt.Sprint("people/", i, "/%[1]d"), max(1000-1000*i, 120)}
}

func TestCredentialsTogetherTakeNoListingToItsCeiling(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		v := w.withLowCeiling()
		for i := range 30 {
			w.tryToCreate(v, greedy(i))
			if i == 3 && w.tryToCreate(v, series{"alice", "people/new", 1}) != 1 {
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
		v := w.withLowCeiling()
		for i := range credentials {
			w.tryToCreate(v, greedy(i))
		}
		if w.tryToCreate(v, series{"alice", "people/new", 1}) != 1 {
			t.Error("another credential is refused")
		}
	})
}

func TestNoListingIsTakenToItsCeilingByPushesThatAreCheckedAtOnce(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		v := w.withLowCeiling()
		var pushing sync.WaitGroup
		for i := range 60 {
			pushing.Go(func() { w.tryToCreate(v, series{"mallory", fmt.Sprint("people/", i, "/%[1]d"), 20}) })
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
		v := w.withLowCeiling()
		w.tryToCreate(v, series{"mallory", "people/%[1]d", v.stateOf(w.Repo).softLimit() + 10})
		for _, surveyed := range []bool{false, true} {
			restarted := w.withLowCeiling()
			if surveyed {
				w.forPush(restarted, w.user("mallory"))
			}
			if made := w.tryToCreate(restarted, series{"mallory", "people/more-%[1]d-" + fmt.Sprint(surveyed), 1}); made > 0 {
				t.Errorf("each start of a node lets another ref by (surveyed: %v)", surveyed)
			}
		}
	})
}

func TestNoListingIsTakenToItsCeilingWhileAShardIsDown(t *testing.T) {
	for _, credentials := range []int{1, 12} {
		inSmallWorld(t, func(w *world) {
			w.setPolicy(func(l *cluster.Listing) { l.ListAlways(branches + "people/") })
			w.push(nil, series{"alice", "people/old/%[1]d", 300})
			time.Sleep(time.Second)
			v, restarted := w.gateway(), w.gateway()
			v.minCeiling, restarted.minCeiling = 0, 0
			w.forFetch(v, w.user("bob"), branches)
			w.fail("refs/heads/elsewhere")
			if made := w.tryToCreate(v, series{"alice", "people/new/%[1]d", 50}); made != 50 {
				t.Errorf("a credential with many old refs made %d of 50", made)
			}
			w.tryToCreate(restarted, series{"mallory0", "people/first/%[1]d", 800})
			for i := range credentials {
				w.tryToCreate(v, greedy(i).times(150))
			}
			if credentials == 1 && w.tryToCreate(v, series{"alice", "people/last", 1}) != 1 {
				t.Error("another credential is refused")
			}
			w.fail("")
			if credentials == 1 && w.tryToCreate(v, series{"mallory0", "people/back", 1}) != 1 {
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

func TestAHeadcountForgetsTheRefsThatHaveSinceBeenUnlisted(t *testing.T) {
	inSmallWorld(t, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.ListAlways(branches + "people/") })
		w.push(nil, series{"admin", "people/%[1]d", 900})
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
		if w.tryToCreate(restarted, series{"alice", "topic", 1}) != 1 {
			t.Error("a listing of one ref is taken to be full")
		}
	})
}

func TestACrowdIsReportedAfterItsRepositoryIsRenamed(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		v, alice := w.gateway(), w.user("alice")
		w.wantFetch(v, alice, []string{branches}, "main")
		state, renamed := *w.state, *w.Repo
		renamed.Name = "renamed"
		state.Repos = cluster.ReposOf(&renamed)
		w.mu.Lock()
		w.state, alice.Repo = &state, &renamed
		w.mu.Unlock()
		for i := range 30 {
			w.create(fmt.Sprint(branches, "agents/", i))
		}
		w.forFetch(v, alice, branches)
		advice := v.AdviseOnCrowd(w.t.Context(), &renamed)
		if !slices.Equal(v.Crowded(), []string{"renamed"}) || !strings.Contains(advice, "config renamed --unlist refs/heads/agents/") {
			t.Errorf("%v are crowded, and the advice is %q", v.Crowded(), advice)
		}
	})
}
