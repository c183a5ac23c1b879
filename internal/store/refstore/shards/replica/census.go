package replica

import (
	"bytes"
	"context"
	"errors"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
	"coppice.dev/coppice/internal/support/limit"
)

// A page of the census ends once it has so many bytes, or has passed over so many rows (I7).
var censusPageBytes, censusPageRows = limit.Of(proto.PageBytes, 16<<10), limit.Of(1<<18, 1<<10)

func (r *replica) serveCensus(ctx context.Context, in []byte, out *proto.Response) error {
	var req proto.CensusRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	// A new member may take longer to build its census than a caller waits. An empty page has that one ask again.
	polling, cancel := context.WithTimeout(ctx, proto.WatchPoll)
	defer cancel()
	var asked int64
	if err := r.withSnapshot(brief, 0, func(v snapshot) error { asked = v.rev; return nil }); err != nil {
		return err
	}
	err := r.withTablesFrom(polling, asked, func(v snapshot, view *tables.View) error {
		p := &proto.Page{Slots: v.table.Owned}
		p.Census, p.Next = censusPage(view.Census(), &req)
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
func censusPage(rows tables.Rows, req *proto.CensusRequest) (chosen [][]byte, next []byte) {
	var last packstore.Name
	var nodes []cluster.NodeID
	size, seen := 0, 0
	for slot := range req.Slots.All {
		first := packstore.Name{Slot: slot}.Key()
		for row := range rows([]byte(max(string(first[:]), string(req.Start))), first[:2]) {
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
