package proto

import (
	"encoding/binary"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// CensusRequest asks for a page of the census, from a row on.
type CensusRequest struct {
	refstore.CensusQuery
	Start []byte
}

// Fields is the message's schema.
func (r *CensusRequest) Fields(c *message.Codec) {
	message.Int(c, 1, &r.Node)
	message.Bytes(c, 2, &r.Start)
	for i := range r.Slots {
		message.Int(c, message.Number(3+i), &r.Slots[i])
	}
	for i := range r.Kept {
		message.Int(c, message.Number(3+len(r.Slots)+i), &r.Kept[i])
	}
	message.Int(c, message.Number(3+len(r.Slots)+len(r.Kept)), &r.Since)
}

// EncodeHolding returns a holding as a row of the census, which sorts by the pack's name.
func EncodeHolding(h refstore.Holding) []byte {
	name := h.Name.Key()
	row := append(make([]byte, 0, 2*len(name)+len(h.Owner)), name[:]...)
	for _, n := range [...]uint64{uint64(h.Need), uint64(h.Size), uint64(len(h.Nodes))} {
		row = binary.AppendUvarint(row, n)
	}
	for _, id := range h.Nodes {
		row = binary.AppendUvarint(row, uint64(id))
	}
	return append(row, h.Owner...)
}

// DecodeHolding undoes EncodeHolding. It appends to nodes, and the owner is part of the row.
func DecodeHolding(row []byte, nodes []cluster.NodeID) (h refstore.Holding, err error) {
	if len(row) < packstore.NameBytes {
		return h, message.ErrMalformed
	}
	h.Name, row = packstore.NameOfKey([packstore.NameBytes]byte(row)), row[packstore.NameBytes:]
	next := func() uint64 {
		n, bytes := binary.Uvarint(row)
		if bytes <= 0 {
			err = message.ErrMalformed
			return 0
		}
		row = row[bytes:]
		return n
	}
	h.Need, h.Size = refstore.Need(next()), int64(next())
	for left := next(); left > 0 && err == nil; left-- {
		nodes = append(nodes, cluster.NodeID(next()))
	}
	h.Nodes, h.Owner = nodes, row
	return h, err
}
