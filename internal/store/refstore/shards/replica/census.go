package replica

import (
	"bytes"
	"context"
	"errors"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/rowset"
	"coppice.dev/coppice/internal/support/wait"
)

// censusInterval is long, so that all the swaps of a ref within it cost the census one update. The log is kept for longer.
const censusInterval = proto.History / 6

// A page of the census ends once it has so many bytes, or has passed over so many rows (I7).
var censusPageBytes, censusPageRows = limit.Of(proto.PageBytes, 16<<10), limit.Of(1<<18, 1<<10)

func censusRows(holder refstore.Holder) func(refstore.Entry) [][]byte {
	return func(e refstore.Entry) (rows [][]byte) {
		for _, h := range holder(e) {
			rows = append(rows, proto.EncodeHolding(h))
		}
		return rows
	}
}

// keepCensus keeps a leader's census within reach of the log. Any other member is seldom asked, and does without.
func (r *replica) keepCensus(term context.Context) {
	for pause := time.Duration(0); wait.For(term, pause); pause = censusInterval {
		if !r.leads() {
			r.census.drop()
		} else if err := r.withDerived(term, &r.census, func(snapshot) error { return nil }); err != nil {
			r.log.Debug("the census is behind", "err", r.explain(err))
		}
	}
}

func (r *replica) serveCensus(ctx context.Context, in []byte, out *proto.Response) error {
	var req proto.CensusRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	// A new leader may take longer to build its census than a caller waits. An empty page has that one ask again.
	brief, cancel := context.WithTimeout(ctx, proto.WatchPoll)
	defer cancel()
	err := r.withDerived(brief, &r.census, func(v snapshot) error {
		p := &proto.Page{Slots: v.table.Owned}
		p.Census, p.Next = censusPage(&r.census.rows, &req)
		out.SetPage(p)
		return nil
	})
	if !errors.Is(err, errDeriving) {
		return err
	}
	return r.withSnapshot(lengthy, 0, func(v snapshot) error {
		out.SetPage(&proto.Page{Slots: v.table.Owned, Next: []byte(max(string(req.Start), "\x00"))})
		return nil
	})
}

// censusPage ends between two packs. So a pack that passes from one entry to another is seen in one of them.
func censusPage(rows *rowset.Set, req *proto.CensusRequest) (chosen [][]byte, next []byte) {
	var last packstore.Name
	var nodes []cluster.NodeID
	size, seen := 0, 0
	for slot := range req.Slots.All {
		first := packstore.Name{Slot: slot}.Key()
		for row := range rows.From([]byte(max(string(first[:]), string(req.Start))), first[:2]) {
			h, _ := proto.DecodeHolding(row, nodes[:0]) // This member encoded it.
			full := size >= censusPageBytes || seen >= censusPageRows
			if full && h.Name != last {
				return chosen, bytes.Clone(row[:packstore.NameBytes])
			}
			last, nodes, seen = h.Name, h.Nodes, seen+1
			if req.Chooses(h) {
				chosen, size = append(chosen, bytes.Clone(row)), size+len(row)
			}
		}
	}
	return chosen, nil
}
