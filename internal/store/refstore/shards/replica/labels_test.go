package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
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

func TestATableOfLabelsIsRightWhateverHappensAsItIsBuilt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	refs, member := f.Fill("b", derivedKeys+10), r.leader(1)
	// This second replica of the member has no background work, so the test takes each step.
	slow := &replica{etcd: member.etcd, open: true, labels: newLabelTable(storetest.Labeler)}
	rows := func(of *replica) (all []byte) {
		if err := of.withLabels(t.Context(), func(snapshot) error { all = bytes.Join(slices.Collect(of.labels.rows.From(nil, nil)), nil); return nil }); err != nil {
			t.Fatal(err)
		}
		return all
	}
	if seen, err := slow.stepDerived(&slow.labels.derivedTable, nil); seen || err != nil {
		t.Fatalf("after one step the table is complete: %v, %v", seen, err)
	}
	for i, between := range []func(){func() {}, func() { r.compact(1) }} {
		for _, at := range []int{i, derivedKeys + i} { // on both sides of where the scan stands
			f.Set(refs[at].Key, "")
			f.Set(refs[at+2].Key, "moved")
		}
		between()
		if !bytes.Equal(rows(slow), rows(member)) {
			t.Errorf("in round %d two tables of one shard differ", i)
		}
		f.WantLabelled(f.List(f.Range()))
	}
}

func TestACheckFindsALabelThatIsMissingOrLeftOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	ref, table := f.Fill("b", 3)[0], r.leader(1).labels
	stray := ref
	stray.Value = []byte("never stored")
	for _, spoil := range []func(){
		func() { table.replace(ref, refstore.Entry{}) },
		func() { table.replace(refstore.Entry{}, ref); table.replace(refstore.Entry{}, stray) },
	} {
		r.leader(1).withLabels(t.Context(), func(snapshot) error { spoil(); return nil })
		if err := f.Store.CheckLabels(t.Context(), f.Repo, storetest.Labeler); !errors.Is(err, refstore.ErrMislabelled) {
			t.Errorf("the check ended in %v", err)
		}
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
		var table labelTable
		var refs []refstore.Labelled
		for i := range 20_000 {
			key := refstore.Key{Repo: 1, Name: fmt.Sprint("refs/", i)}
			q.Group = uint32(i * i % groups)
			row := proto.EncodeRow(key, refstore.Label{Name: 1, Group: q.Group, Time: uint64(i % 1000)})
			table.rows.Add(row)
			refs = append(refs, proto.DecodeRow(row))
		}
		var got []refstore.Labelled
		allocations := testing.AllocsPerRun(1, func() { got = table.find(q, &all) }) // Each row that it looks at takes one.
		if !reflect.DeepEqual(got, q.Choose(refs)) || allocations > 1000 {
			t.Errorf("among %d groups it made %v allocations, and chose %v", groups, allocations, got)
		}
	}
}

func BenchmarkRowsOfThreeMillionRefs(b *testing.B) {
	const refs, users = 3_000_000, 45_000
	for b.Loop() {
		var set rowset.Set
		for i := range uint64(refs) {
			key := refstore.Key{Repo: 1, Name: fmt.Sprintf("refs/heads/agents/task-%010d", i)}
			set.Add(proto.EncodeRow(key, refstore.Label{Name: rand.Uint64N(users), Time: i}))
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapAlloc)/refs, "bytes/ref")
		runtime.KeepAlive(set)
	}
}
