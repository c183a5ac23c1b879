package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
	"coppice.dev/coppice/internal/store/refstore/storetest"
	"coppice.dev/coppice/internal/support/rowset"
)

func TestLabelsOutlastARestartOfEveryMember(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 3)
	f := r.NewFixture()
	refs := f.Fill("b", derivedKeys+10)
	for i := range 3 {
		r.Groups[1].Stop(i)
	}
	for i := range 3 {
		r.Groups[1].Launch(i)
		r.Serve(1, r.Groups[1].Nodes[i])
	}
	r.leader(1)
	r.NewFixture().WantLabelled(refs)
}

func TestLabelsFollowTheirSlots(t *testing.T) {
	m := newMishap(t)
	m.advance(following) // Both shards now have the refs, and only the source has their changes.
	for i, e := range m.old[:20] {
		m.old[i] = m.Set(e.Key, "copied")
	}
	m.WantLabelled(m.old)
	m.advance(taken)
	for i, e := range m.old[:20] {
		m.old[i] = m.Set(e.Key, "moved")
	}
	m.WantLabelled(m.old)
	m.advance(purged)
	m.WantLabelled(m.old)
}

// Each of four shards is first asked for a part of the limit, but here one has all the refs.
func TestAShardWithMoreThanItsShareOfALabelIsAskedAgain(t *testing.T) {
	t.Parallel()
	f := newRig(t, 4, 1, 1).NewFixture()
	f.WantLabelled(f.Fill("b", 60))
}

func TestACheckFindsALabelThatIsMissingOrLeftOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	ref := f.Fill("b", 3)[0]
	stray := f.Set(f.Key("stray"), "")
	stray.Value = []byte("never stored")
	for _, wrong := range []tables.State{{Entry: ref}, {Entry: stray, Rev: 1}} {
		r.leader(1).meddle(t, func(db *tables.DB) { db.Update([]tables.State{wrong}, db.Cursor) })
		if err := f.Store.CheckLabels(t.Context(), f.Repo, storetest.Labeler); !errors.Is(err, refstore.ErrMislabelled) {
			t.Errorf("the check ended in %v", err)
		}
		grouptest.Await(t, "the table to be built again", func() bool { return f.Store.CheckLabels(t.Context(), f.Repo, storetest.Labeler) == nil })
	}
}

func TestAQueryChoosesAsAScanWouldAndCostsNoMoreWithMoreRefs(t *testing.T) {
	var all cluster.SlotSet
	for slot := range cluster.Slot(cluster.Slots) {
		all.Add(slot)
	}
	q := proto.LabelQuery{Depth: 32, LabelQuery: refstore.LabelQuery{
		Repo: 1, Name: 1, Within: &refstore.Intervals{refstore.Below("refs/")}, Limit: 32, Reserved: 8,
	}}
	for _, groups := range []int{1, 3, 30, 3000} {
		var rows rowset.Set
		var refs []refstore.Labelled
		for i := range 20_000 {
			key := refstore.Key{Repo: 1, Name: fmt.Sprint("refs/", i)}
			q.Group = uint32(i * i % groups)
			row := proto.EncodeRow(key, refstore.Label{Name: 1, Group: q.Group, Time: uint64(i % 1000)})
			rows.Add(row)
			refs = append(refs, proto.DecodeRow(row))
		}
		var got []refstore.Labelled
		allocations := testing.AllocsPerRun(1, func() { got = findLabelled(rows.From, q, &all) }) // Each row that it looks at takes one.
		if !reflect.DeepEqual(got, q.Choose(refs)) || allocations > 1000 {
			t.Errorf("among %d groups it made %v allocations, and chose %v", groups, allocations, got)
		}
	}
}

func TestAQueryChoosesAsAScanWouldThoughGroupsShareTheirRefs(t *testing.T) {
	var all cluster.SlotSet
	for slot := range cluster.Slot(cluster.Slots) {
		all.Add(slot)
	}
	var rows rowset.Set
	var refs []refstore.Labelled
	for group := range uint32(120) {
		key := refstore.Key{Repo: 1, Name: fmt.Sprint("refs/", group/4)}
		row := proto.EncodeRow(key, refstore.Label{Name: 1, Group: 1 + group})
		rows.Add(row)
		refs = append(refs, proto.DecodeRow(row))
	}
	q := proto.LabelQuery{Depth: 32, LabelQuery: refstore.LabelQuery{Repo: 1, Name: 1, Within: &refstore.Intervals{refstore.Below("refs/")}, Limit: 32}}
	if got := findLabelled(rows.From, q, &all); !reflect.DeepEqual(got, q.Choose(refs)) {
		t.Errorf("it chose %d of %d", len(got), len(refs))
	}
}

func TestAQueryLooksOnlySoDeepIntoAnotherGroupForRefsThatCount(t *testing.T) {
	var all cluster.SlotSet
	for slot := range cluster.Slot(cluster.Slots) {
		all.Add(slot)
	}
	var rows rowset.Set
	for i := range uint64(5000) {
		rows.Add(proto.EncodeRow(refstore.Key{Repo: 1, Name: fmt.Sprint("refs/", i)}, refstore.Label{Name: 1, Group: 2, Time: i}))
	}
	q := proto.LabelQuery{Depth: 32, LabelQuery: refstore.LabelQuery{
		Repo: 1, Name: 1, Within: &refstore.Intervals{refstore.Below("refs/")}, Matching: []cluster.Pattern{"refs/0", "refs/4900"}, Limit: 32, Deepest: 100,
	}}
	var got []refstore.Labelled
	if allocations := testing.AllocsPerRun(1, func() { got = findLabelled(rows.From, q, &all) }); len(got) != 1 || allocations > 1000 {
		t.Errorf("it made %v allocations, and chose %v", allocations, got)
	}
	if q.Group = 2; len(findLabelled(rows.From, q, &all)) != 2 {
		t.Error("the query's own group is not read to its end")
	}
}

func TestAQueryByAgeChoosesAsAScanWouldAndCostsNoMoreWithMoreRefs(t *testing.T) {
	var all cluster.SlotSet
	for slot := range cluster.Slot(cluster.Slots) {
		all.Add(slot)
	}
	for _, groups := range []uint32{1, 3, 30, 100} {
		var rows rowset.Set
		var refs []refstore.Labelled
		random := rand.New(rand.NewPCG(1, uint64(groups)))
		for i := range 10_000 {
			key, label := refstore.Key{Repo: 1, Name: fmt.Sprint("refs/", i)}, refstore.Label{Name: 1, Group: random.Uint32N(groups), Time: random.Uint64N(2000)}
			for range 1 + random.IntN(2) {
				label.Group++
				rows.Add(proto.EncodeRow(key, label))
				refs = append(refs, proto.DecodeRow(proto.EncodeRow(key, label)))
			}
		}
		q := proto.LabelQuery{Depth: 32, LabelQuery: refstore.LabelQuery{
			Repo: 1, Name: 1, Within: &refstore.Intervals{refstore.Below("refs/")}, Limit: 32, Group: 1, Reserved: 8, ByAge: true,
		}}
		names := func(refs []refstore.Labelled) (names []string) {
			for _, ref := range refs {
				names = append(names, ref.Key.Name)
			}
			return slices.Compact(slices.Sorted(slices.Values(names)))
		}
		var got []refstore.Labelled
		allocations := testing.AllocsPerRun(1, func() { got = findLabelled(rows.From, q, &all) })
		if !slices.Equal(names(got), names(q.Choose(refs))) || allocations > 3000 {
			t.Errorf("among %d groups it made %v allocations, and chose %v", groups, allocations, names(got))
		}
	}
}
