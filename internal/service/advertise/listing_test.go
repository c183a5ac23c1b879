package advertise

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
)

func TestAListingHasTheLastChangeOfEachRef(t *testing.T) {
	c, random := policyOf(&cluster.Repo{Trunk: branches + "main"}), rand.New(rand.NewPCG(1, 1))
	l, want := newListing(c, nil), map[string]refdb.Tip{}
	for range 200 {
		var changes []refdb.Tip
		for range random.IntN(60) {
			folder := []string{branches, "refs/notes/", tags}[random.IntN(3)]
			tip := refdb.Tip{Ref: fmt.Sprint(folder, random.IntN(1500)), ID: object.ID{byte(random.IntN(4))}}
			changes, want[tip.Ref] = append(changes, tip), tip
		}
		l = l.with(c, changes)
		for _, tip := range changes {
			if got := l.tip(tip.Ref); got != want[tip.Ref] {
				t.Fatalf("%s is at %s", tip.Ref, got.ID)
			}
		}
		all := existing(slices.Collect(maps.Values(want)))
		for _, prefix := range []string{allRefs, branches, tags} {
			var got []refdb.Tip
			for _, run := range l.runs(prefix) {
				got = append(got, run.Tips...)
			}
			others := func(tip refdb.Tip) bool { return !strings.HasPrefix(tip.Ref, prefix) }
			if !slices.Equal(got, slices.DeleteFunc(slices.Clone(all), others)) || l.refs != len(all) {
				t.Fatalf("of %d refs it counts %d, and lists %d in %s", len(all), l.refs, len(got), prefix)
			}
		}
	}
}

func TestFindingThatThereIsNoSmallPartGathersNoRefs(t *testing.T) {
	var tips []refdb.Tip
	for i := range 20 * smallRefs {
		tips = append(tips, refdb.Tip{Ref: fmt.Sprint([]string{branches, tags}[i%2], i), ID: object.ID{1}})
	}
	l := newListing(policyOf(&cluster.Repo{Trunk: branches + "main"}), existing(tips))
	if allocations := testing.AllocsPerRun(100, func() { l.findSmallPart() }); allocations > 0 {
		t.Errorf("it took %v allocations", allocations)
	}
}
