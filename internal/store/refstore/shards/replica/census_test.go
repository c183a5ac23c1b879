package replica

import (
	"bytes"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/rowset"
)

var wholeCensus = refstore.CensusQuery{Slots: cluster.AllSlots()}

func TestTheCensusFollowsItsSlots(t *testing.T) {
	m := newMishap(t)
	m.advance(following)
	m.Set(m.old[0].Key, "copied")
	m.WantCensus(wholeCensus, 1, 2)
	m.advance(taken)
	m.Set(m.old[0].Key, "moved")
	m.WantCensus(wholeCensus, 1, 2)
	m.advance(purged)
	m.WantCensus(wholeCensus, 1, 2)
}

func TestTheCensusCatchesUpWithABacklogAndWithALogThatIsGone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f := r.NewFixture()
	f.WantCensus(wholeCensus, 1)
	refs := f.Fill("b", derivedKeys+10)
	f.WantCensus(wholeCensus, 1)
	f.Set(refs[0].Key, "")
	f.Set(refs[1].Key, "moved")
	r.compact(1)
	f.WantCensus(wholeCensus, 1)
}

func TestThePagesOfACensusAreBoundedAndEndBetweenPacks(t *testing.T) {
	var rows rowset.Set
	const packs, owners = 500, 7
	for i := range packs {
		h := refstore.Holding{Location: packstore.Location{Name: packstore.NewName(1, cluster.Slot(i%3), 1)}}
		for owner := range byte(owners) {
			h.Owner = bytes.Repeat([]byte{owner}, 1000)
			rows.Add(proto.EncodeHolding(h))
		}
	}
	seen := 0
	for req, more := (proto.CensusRequest{CensusQuery: wholeCensus}), true; more; more = req.Start != nil {
		var page [][]byte
		page, req.Start = censusPage(rows.From, &req)
		if seen += len(page); len(page)%owners != 0 || (len(page)-owners)*1000 > censusPageBytes {
			t.Fatalf("a page has %d rows", len(page))
		}
	}
	if seen != packs*owners {
		t.Errorf("the pages have %d rows", seen)
	}
}
