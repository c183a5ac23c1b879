package storetest

import (
	"bytes"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
)

// Labeler is what a store under test must use. It gives a ref one label: the name is 1, the group is the value's first
// byte, and the time is its length.
func Labeler(e refstore.Entry) []refstore.Label {
	if len(e.Value) == 0 {
		return nil
	}
	return []refstore.Label{{Name: 1, Group: uint32(e.Value[0]), Time: uint64(len(e.Value))}}
}

// Labelled returns in name order the refs that a query for Labeler's name chooses.
func (f Fixture) Labelled(q refstore.LabelQuery) (entries []refstore.Entry) {
	f.Helper()
	q.Repo, q.Name = f.Repo, 1
	if q.Within == nil {
		q.Within = &refstore.Intervals{refstore.Below("refs/")}
	}
	found, err := f.Store.Labelled(f.Context(), q)
	if err != nil {
		f.Fatalf("labelled: %v", err)
	}
	for _, ref := range found {
		entries = append(entries, ref.Entry)
	}
	slices.SortFunc(entries, func(a, b refstore.Entry) int { return a.Key.Compare(b.Key) })
	return entries
}

// WantLabelled fails unless labels find exactly these entries, which are in name order, and agree with a scan.
func (f Fixture) WantLabelled(want []refstore.Entry) {
	f.Helper()
	f.wantChosen(refstore.LabelQuery{Limit: len(want) + 1}, want)
	if err := f.Store.CheckLabels(f.Context(), f.Repo, Labeler); err != nil {
		f.Error(err)
	}
}

func (f Fixture) wantChosen(q refstore.LabelQuery, want ...[]refstore.Entry) {
	f.Helper()
	same := func(a, b refstore.Entry) bool { return a.Key == b.Key && bytes.Equal(a.Value, b.Value) }
	if got, want := f.Labelled(q), slices.Concat(want...); !slices.EqualFunc(got, want, same) {
		f.Errorf("%+v chooses %d refs, and not the %d that it should", q, len(got), len(want))
	}
}

func labelsFollow(f Fixture) {
	f.WantLabelled(nil)
	refs := f.Fill("b", 40)
	f.Set(f.hold("b000000"), "a pin has no label")
	f.WantLabelled(refs)
	f.Set(refs[1].Key, "moved")
	refs[1] = f.Set(refs[1].Key, "and moved again")
	f.Set(refs[0].Key, "")
	f.WantLabelled(refs[1:])
	f.wantChosen(refstore.LabelQuery{Limit: 10, Within: &refstore.Intervals{refstore.Below(f.Key("b00002").Name)}}, refs[20:30])
}

func groupsShare(f Fixture) {
	group := func(letter byte, refs int) (oldestFirst []refstore.Entry) {
		for i := range refs {
			oldestFirst = append(oldestFirst, f.Set(f.Key(fmt.Sprintf("%c%03d", letter, i)), string(bytes.Repeat([]byte{letter}, refs+i))))
		}
		return oldestFirst
	}
	few, some, many := group('a', 2), group('b', 10), group('c', 40)
	f.wantChosen(refstore.LabelQuery{Limit: 30}, few, some, many[22:])
	f.wantChosen(refstore.LabelQuery{Limit: 10}, few, some[6:], many[36:])
	f.wantChosen(refstore.LabelQuery{Limit: 10, Group: 'b', Reserved: 7}, few[1:], some[2:], many[39:])
	f.wantChosen(refstore.LabelQuery{Limit: 30, Matching: []cluster.Pattern{"*a00*", "*b*9"}}, few, some[9:])
	f.wantChosen(refstore.LabelQuery{Limit: 30, Group: 'a', Reserved: 1, ByAge: true}, few[1:], many[11:])
	most := group('d', 200) // Each of three shards has over 40.
	f.wantChosen(refstore.LabelQuery{Limit: 299, Most: 40}, few, some, many)
	f.wantChosen(refstore.LabelQuery{Limit: 299, Most: 40, Group: 'd', Reserved: 299}, few, some, many, most)
}
