package storetest

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// Holder is what a store under test must use. It gives an entry one pack, on the node whose id is the value's first byte.
func Holder(e refstore.Entry) []refstore.Holding {
	if len(e.Value) == 0 {
		return nil
	}
	hash := sha256.Sum256(e.Value)
	name := packstore.Name{Repo: e.Key.Repo, Slot: e.Key.Slot(), Nonce: [12]byte(hash[:])}
	at := packstore.Location{Name: name, Size: int64(len(e.Value)), Nodes: []cluster.NodeID{cluster.NodeID(e.Value[0])}}
	return []refstore.Holding{{Location: at, Owner: []byte(e.Key.Name)}}
}

// WantCensus fails unless the shards answer a query as a listing of the repository's refs and pins would.
func (f Fixture) WantCensus(q refstore.CensusQuery, shards ...cluster.ShardID) {
	f.Helper()
	var got, want []string
	describe := func(h refstore.Holding) string { return fmt.Sprint(h) }
	for _, e := range slices.Concat(f.List(f.Range()), f.List(refstore.Range{Kind: refstore.KindPin, Repo: f.Repo})) {
		if h := Holder(e)[0]; q.Slots.Has(e.Key.Slot()) && (q.Node == 0 || q.Node == h.Nodes[0]) {
			want = append(want, describe(h))
		}
	}
	covered := 0
	for _, shard := range shards {
		watermarks, err := f.Store.Census(f.Context(), shard, q, func(page []refstore.Holding) error {
			for _, h := range page {
				if h.Name.Repo == f.Repo {
					got = append(got, describe(h))
				}
			}
			return nil
		})
		if err != nil {
			f.Fatal(err)
		}
		covered += len(watermarks)
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) || covered != q.Slots.Len() {
		f.Errorf("the census has %d packs in %d slots, and the records %d in %d", len(got), covered, len(want), q.Slots.Len())
	}
}

func censusFollows(f Fixture, shards []cluster.ShardID) {
	all, some := refstore.CensusQuery{Slots: cluster.AllSlots()}, refstore.CensusQuery{}
	refs := f.Fill("b", 40)
	f.WantCensus(all, shards...)
	f.Set(f.hold("b000000"), string(refs[0].Value)) // Two entries hold one pack, and then only the second.
	f.WantCensus(all, shards...)
	f.Set(refs[0].Key, "")
	for _, value := range []string{"once", "", "moved"} {
		f.Set(refs[1].Key, value)
	}
	f.WantCensus(all, shards...)
	f.WantCensus(refstore.CensusQuery{Slots: all.Slots, Node: 'm'}, shards...)
	some.Slots.Add(refs[1].Key.Slot())
	some.Slots.Add(refs[2].Key.Slot())
	f.WantCensus(some, shards...)
}
