package owners

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/test/knownbug"
)

func withTinyLimits(t *testing.T) {
	set(t, &usualRefs, 4)
	set(t, &sharedRefs, 5)
	set(t, &MaxRows, 8)
	set(t, &MaxOthers, 20)
	set(t, &MaxOwn, 30)
	set(t, &maxReadCredentials, 24)
	set(t, &maxReadNotices, 40)
}

// model is what the user guide says of one listing. It goes by the records alone.
type model struct {
	// own and others are the refs that count, and sizes has how many each credential owns in all.
	own, others map[string]bool
	sizes       map[string]int
	// promised are those of others that must be shown, unless they are over MaxOthers.
	promised map[string]bool
}

func (w *world) modelOf(req Request) model {
	m := model{map[string]bool{}, map[string]bool{}, map[string]int{}, map[string]bool{}}
	holders := map[string][]string{}
	for r, err := range refdb.New(w.Memory, w.db.Cache(), w).Records(w.t.Context(), refstore.Range{Repo: testRepo}) {
		w.must(err)
		for _, owner := range Of(r) {
			if owner.Person == req.Caller.Person {
				m.sizes[owner.Credential]++
				holders[r.Ref()] = append(holders[r.Ref()], owner.Credential)
			}
		}
	}
	for ref, credentials := range holders {
		switch {
		case !req.Within.Contains(ref):
		case slices.Contains(credentials, req.Caller.Credential):
			m.own[ref] = true
		default:
			m.others[ref] = true
			most := map[bool]int{true: MaxOthers, false: MaxOwn}[req.ForPush]
			if slices.ContainsFunc(credentials, func(c string) bool { return m.sizes[c] <= most }) {
				m.promised[ref] = true
			}
		}
	}
	return m
}

// judge returns what is wrong with the outcome of a listing, or "".
func (m model) judge(req Request, inOutage bool, listing Listing, err error) string {
	if !req.Shared && len(m.own) > MaxOwn && (err == nil || !inOutage) {
		return map[bool]string{false: "it is not refused as too long"}[errors.Is(err, ErrTooMany)]
	} else if err != nil {
		return map[bool]string{false: "it fails"}[inOutage]
	}
	shown, others := map[string]bool{}, 0
	for _, tip := range listing.Tips {
		if shown[tip.Ref] || !m.own[tip.Ref] && !m.others[tip.Ref] {
			return "it should not have " + tip.Ref
		} else if shown[tip.Ref] = true; m.others[tip.Ref] {
			others++
		}
	}
	for _, ref := range listing.Unread {
		shown[ref] = true
	}
	lacks := func(refs map[string]bool) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(refs)), func(ref string) bool { return !shown[ref] })
	}
	switch isLarge := slices.ContainsFunc(slices.Collect(maps.Values(m.sizes)), func(size int) bool { return size > MaxRows }); {
	case req.Shared && len(listing.Tips) > sharedRefs:
		return "it is too long for a fleet"
	case req.Shared && (len(listing.Tips) == sharedRefs || inOutage && isLarge):
	case lacks(m.own):
		return "it lacks an own ref"
	case lacks(m.promised) && (others < MaxOthers || !listing.Crowded):
		return "it lacks a ref of another credential"
	}
	return ""
}

func TestEveryListingIsWholeUpToTheStatedCountsOrFailsInAnOutage(t *testing.T) {
	withTinyLimits(t)
	outcomes := map[string]int{}
	for seed := range uint64(24) {
		random, shards := rand.New(rand.NewPCG(seed, 2)), []int{1, 3, 4}[seed%3]
		w, tokens, refs := newWorld(t, shards), numbered("token", []int{2, 5, 12, 60}[seed%4]), numbered("b", 12+random.IntN(60))
		w.countsGroups = seed%8 >= 4
		anyToken := func() refdb.Owner {
			return refdb.Owner{Credential: tokens[random.IntN(1+random.IntN(len(tokens)))], Person: "ann"}
		}
		for step := range 40 {
			for by, pushes := anyToken(), random.IntN(1+random.IntN(20)); pushes > 0; pushes-- {
				_, err := w.update(w.db, w.notifier, by, refs[random.IntN(len(refs))], random.IntN(12) == 0)
				w.must(err)
			}
			if random.IntN(3) == 0 {
				w.must(w.tick())
			}
			for range 6 {
				req := request(anyToken())
				req.ForPush, req.Shared = random.IntN(3) > 0, !w.countsGroups && random.IntN(4) == 0
				if !req.Shared && random.IntN(3) == 0 {
					req.Within = req.Within.Without(refstore.Below(heads + "b1"))
				}
				want, inOutage := w.modelOf(req), random.IntN(3) == 0
				if inOutage {
					w.down.Store(cluster.ShardID(1+random.IntN(shards)), true)
				}
				listing, err := Shown(t.Context(), w.db, req)
				w.down.Clear()
				if wrong := want.judge(req, inOutage, listing, err); wrong != "" {
					t.Fatalf("seed %d, step %d: %s\n%+v, in an outage: %v\nit has %d tips, %v\n%+v", seed, step, wrong, req, inOutage, len(listing.Tips), err, want)
				}
				outcomes[fmt.Sprint(inOutage, err == nil, listing.Crowded)]++
			}
		}
	}
	if len(outcomes) != 6 {
		t.Errorf("some kind of outcome never came up: %v", outcomes)
	}
}

func TestNoSiblingFailsATokenWhoseRefsItCannotChange(t *testing.T) {
	withTinyLimits(t)
	w, mine := newWorld(t, 3), []string{"team1/ann", "team2/ann"}
	w.push(ann, mine...)
	w.push(ann, numbered("team1/eve", 2*MaxOwn)...)
	req := request(ann)
	req.MayChange = &[]cluster.Pattern{heads + "*/ann"}
	w.wantShown(w.db, req, mine...)
	for _, patterns := range [][]cluster.Pattern{*req.MayChange, nil} {
		req.ForPush, req.MayChange = false, &patterns
		if listing, err := Shown(t.Context(), w.db, req); err != nil || listing.Own != 2*len(patterns) || len(listing.Tips) < MaxOthers || !listing.Crowded {
			t.Errorf("a fetch by a token for %v has %+v, %v", patterns, listing, err)
		}
	}
	req.MayChange = &[]cluster.Pattern{heads + "*/eve*"}
	if _, err := Shown(t.Context(), w.db, req); !errors.Is(err, ErrTooMany) {
		t.Errorf("the listing of the token that made them ends in %v", err)
	}
}

func TestAFleetsListingCostsNoMoreWithMoreBusyRefs(t *testing.T) {
	set(t, &sharedRefs, 20)
	w, fleet, branches := newWorld(t, 3), request(ann), numbered("b", 400)
	fleet.Shared = true
	w.push(ann, branches...)
	var listing Listing
	if got := w.cost(func() { listing, _ = Shown(t.Context(), w.db, fleet) }); got != (refstore.Counts{Keys: 4, Labelled: 1}) || len(listing.Tips) != sharedRefs {
		t.Errorf("it costs %+v for %d refs", got, len(listing.Tips))
	}
	w.inEachOutage(func(cluster.ShardID) {
		if listing, err := Shown(t.Context(), w.db, fleet); err != nil || len(listing.Unread) != len(branches)-len(w.up(branches)) {
			t.Errorf("in an outage, %d refs are unread: %v", len(listing.Unread), err)
		}
	})
}

func TestTheURLForOneBranchIsAdvisedOnlyWhereItWorks(t *testing.T) {
	withTinyLimits(t)
	w := newWorld(t, 3)
	w.push(ann, numbered("b", 2*MaxRows)...)
	w.settle()
	for _, shard := range w.shards()[:2] {
		w.down.Store(shard, true)
		_, unlisted := Shown(t.Context(), w.db, request(ann))
		_, unmoved := w.update(w.db, NewNotifier(w.db), ann, w.up(numbered("new", 20))[0], false)
		if unlisted == nil || errors.Is(unlisted, ErrUnknown) != (unmoved == nil) {
			t.Errorf("the listing ends in %v, and the update in %v", unlisted, unmoved)
		}
	}
}

func TestTheLatestNamesAreFoundAmongAnyNumberOfCredentials(t *testing.T) {
	set(t, &setsPerPage, 7)
	for seed := range uint64(8) {
		random, w := rand.New(rand.NewPCG(seed, 3)), newWorld(t, 3)
		var want []string // the latest first
		for step := range 200 {
			who, ref := Namer{testRepo, "ann", fmt.Sprint("token", random.IntN(1+random.IntN(40)))}, fmt.Sprint(heads, random.IntN(150))
			w.must(Names{w.db}.Load(t.Context(), []Name{{who, ref, int64(1 + step)}, {who.Notes("clones"), fmt.Sprint("cloned ", step), 999}}))
			want = slices.Insert(slices.DeleteFunc(want, func(other string) bool { return other == ref }), 0, ref)
		}
		for _, most := range []int{1, 16, refstore.RecentMembers, 999} {
			found, err := Names{w.db}.Recall(t.Context(), NameQuery{Namer: annsLaptop, Own: most, Others: most})
			if got := refsIn(found); err != nil || !slices.Equal(got, want[:min(most, len(want))]) || found.OthersCut != (most < len(want)) {
				t.Fatalf("seed %d: the latest %d are %q, and are cut: %v, %v", seed, most, got, found.OthersCut, err)
			}
			if len(found.Notes) == 0 || slices.ContainsFunc(found.Notes, func(n Name) bool { return strings.HasPrefix(n.Ref, heads) }) {
				t.Fatalf("seed %d: the notes are %v", seed, found.Notes)
			}
		}
	}
}

func TestNamesThatCannotAllBeReadFailTheirReader(t *testing.T) {
	set(t, &setsPerPage, 1)
	w := newWorld(t, 3)
	for _, token := range numbered("token", maxPages+1) {
		w.name(Namer{testRepo, "ann", token}, token)
	}
	if found, err := (Names{w.db}).Recall(t.Context(), NameQuery{Namer: annsLaptop, Others: 99}); !errors.Is(err, ErrTooManyNamers) {
		t.Errorf("it finds %q, %v", refsIn(found), err)
	}
}

func TestAFleetIsShownTheLatestRefsOfItsOtherCredentials(t *testing.T) {
	withTinyLimits(t)
	synctest.Test(t, func(t *testing.T) {
		for _, shards := range []int{1, 3} {
			w, fleet, latest := newWorld(t, shards), request(ann), numbered("new", sharedRefs)
			fleet.Shared = true
			for _, token := range numbered("old", 2*sharedRefs) {
				w.push(refdb.Owner{Credential: token, Person: "ann"}, token)
			}
			time.Sleep(time.Second)
			w.push(refdb.Owner{Credential: "new", Person: "ann"}, latest...)
			w.wantShown(w.db, fleet, latest...)
		}
	})
}

func TestADeadShardStopsOnlyItsOwnRefsOfALargeOwner(t *testing.T) {
	knownbug.Expect(t, "dead-shard-stops-a-large-owner", "cannot say which refs are the caller's")
	set(t, &MaxRows, 40)
	w := newWorld(t, 3)
	w.push(ann, numbered("b", 50)...)
	w.settle()
	w.down.Store(w.shards()[0], true)
	if _, err := Shown(t.Context(), w.db, request(ann)); err != nil {
		t.Error(err)
	}
}
